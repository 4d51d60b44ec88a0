"""The routes of a node's read-only HTTP API. They serve finalized data only, and read the disk off the event loop."""

import contextlib
import functools
import re
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from pathlib import Path
from typing import TypeAlias, cast
from urllib.parse import parse_qsl

from msgspec.structs import replace

from loom_mesh.api import views
from loom_mesh.api.chain_routes import ChainRoutes
from loom_mesh.api.http_server import HttpError, Response, create_json_response, serve_http
from loom_mesh.api.metrics import METRICS_CONTENT_TYPE, format_metrics
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.restoration import RestorationPendingError, TimeBudget
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import Learner
from loom_mesh.migration.successor import has_same_content
from loom_mesh.network.interface import Address

_QUERY_DEFAULTS = {"credits": {"epoch": "latest"}, "weights": {"offset": "0"}}  # By the end of the path.
_DASHBOARD_FILES = {
    "": ("index.html", "text/html; charset=utf-8"),
    "dashboard.css": ("dashboard.css", "text/css; charset=utf-8"),
    **{name: (name, "text/javascript; charset=utf-8") for name in ("dashboard.js", "elements.js", "loss_chart.js")},
}

LearnerFactory: TypeAlias = Callable[[RunConfig], Learner]


@contextlib.asynccontextmanager
async def serve_api(
    monitor: Monitor, address: Address, create_learner: LearnerFactory | None = None
) -> AsyncIterator[Address]:
    """Serve on the node's event loop until the context exits, and yield the bound address.

    `create_learner` serves the retired runs whose training settings differ from the node's.
    """
    with contextlib.closing(_Routes(monitor, create_learner)) as routes:
        async with serve_http(routes.handle_request, address) as bound_address:
            yield bound_address


class _LazyLearner:
    """Opens its training data at the first use, on a job's thread. Stored entries and deltas need no such data."""

    def __init__(self, create_learner: Callable[[], Learner]) -> None:
        self._get_learner = functools.cache(create_learner)

    def __getattr__(self, name: str) -> object:
        return getattr(self._get_learner(), name)


class _Routes:
    def __init__(self, monitor: Monitor, create_learner: LearnerFactory | None) -> None:
        self._monitor, self._node, self._genesis = monitor, monitor.node, monitor.node.archive.rules.genesis
        self._create_learner, self._budget = create_learner, TimeBudget()  # All runs share the budget.
        self._chain_routes = ChainRoutes(monitor.node, monitor.learner, self._budget)
        self._retired_routes: dict[str, ChainRoutes] = {}  # By run id.

    def close(self) -> None:
        for routes in (self._chain_routes, *self._retired_routes.values()):
            routes.close()

    async def handle_request(self, target: str, resources: contextlib.AsyncExitStack) -> Response:
        path, _, query = target.partition("?")
        try:
            return await self._route_request(path, _parse_query(path, query), resources)
        except ChainError as error:
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, f"{error}; ask another node") from None
        except (DataError, DataUnavailableError):  # Its message names this node's paths and mirrors.
            message = "this node cannot read the training data that rebuilding the epoch needs; ask another node"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message) from None
        except RestorationPendingError as error:
            raise HttpError(HTTPStatus.TOO_MANY_REQUESTS, str(error)) from None

    async def _route_request(self, path: str, arguments: list[str], resources: contextlib.AsyncExitStack) -> Response:
        state, routes, route = self._node.tip.state, self._chain_routes, path.split("/")[1:] + arguments
        match route:
            case ["v1", "credits" | "checkpoints", "latest", *_] if not self._node.get_status().is_caught_up:
                message = f"this node is catching up, so its finalized_epoch={state.epoch} may not be the latest"
                raise HttpError(
                    HTTPStatus.SERVICE_UNAVAILABLE,
                    f"{message}; retry, name an epoch or ask another node",
                    is_temporary=True,
                )
            case ["v1", "status"]:
                return create_json_response(self._monitor.get_status())
            case ["runs", run_id, "v1", *rest]:
                routes, route = self._get_retired_routes(run_id), ["v1", *rest]
            case ["v1", "overview"]:
                node_id = self._node.get_status().node_id
                return await routes.run_job(lambda: self._read_overview(state, node_id))
            case ["v1", "losses"]:
                return create_json_response(self._monitor.poll_losses(routes.history))
            case ["metrics"]:
                return Response(format_metrics(self._monitor.get_status(), state).encode(), METRICS_CONTENT_TYPE)
            case [name] if name in _DASHBOARD_FILES:
                return await routes.run_job(lambda: _read_dashboard_file(*_DASHBOARD_FILES[name]))
        if response := await routes.route_request(route, resources):
            return response
        raise HttpError(HTTPStatus.NOT_FOUND, f"path={path[:100]!r} is not a route of this API")

    def _get_retired_routes(self, run_id: str) -> ChainRoutes:
        if run_id not in self._retired_routes:
            run = self._node.find_retired_run(bytes.fromhex(run_id)) if re.fullmatch("[0-9a-f]{64}", run_id) else None
            if run is None:
                if run_id in map(bytes.hex, self._genesis.ancestor_run_ids) and self._node.get_status().lacks_history:
                    message = f"this node has asked its peers for the genesis of {run_id=}; retry or ask another node"
                    raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
                raise HttpError(HTTPStatus.NOT_FOUND, f"this node serves no retired run with run_id={run_id[:100]!r}")
            config, learner = run.archive.rules.genesis.config, self._monitor.learner
            if has_same_content(config.data, self._genesis.config.data):  # The data may have moved.
                config = replace(config, data=self._genesis.config.data)
            if self._create_learner and _get_learner_settings(config) != _get_learner_settings(self._genesis.config):
                learner = cast(Learner, _LazyLearner(functools.partial(self._create_learner, config)))
            self._retired_routes[run_id] = ChainRoutes(run, learner, self._budget)
        return self._retired_routes[run_id]

    def _read_overview(self, state: ChainState, node_id: int | None) -> Response:
        entries = []
        for epoch in range(state.epoch, 0, -1)[: views.MAX_OVERVIEW_ROW_COUNT]:
            with contextlib.suppress(ChainError):
                entries.append(self._node.archive.read_entry(epoch))
        state = self._chain_routes.add_late_credit(state)
        return create_json_response(views.describe_overview(self._genesis, state, entries, node_id))


def _get_learner_settings(config: RunConfig) -> tuple[object, ...]:
    return config.model, config.data, config.training, config.mesh.pipeline_depth, config.initial_weights_hash


def _parse_query(path: str, query: str) -> list[str]:
    """Return the value of each parameter of the route. A parameter that the route would ignore is an error."""
    defaults, pairs = _QUERY_DEFAULTS.get(path.rpartition("/")[2], {}), parse_qsl(query, keep_blank_values=True)
    if path.startswith(("/v1/", "/runs/")) and len(dict(pairs).keys() & defaults.keys()) < len(pairs):
        expected = f"at most one of each of {sorted(defaults)}" if defaults else "no parameters"
        raise HttpError(HTTPStatus.BAD_REQUEST, f"query={query[:100]!r} is invalid; this route takes {expected}")
    return [dict(pairs).get(name, default) for name, default in defaults.items()]


def _read_dashboard_file(name: str, content_type: str) -> Response:
    return Response((Path(__file__).parent / "dashboard" / name).read_bytes(), content_type)
