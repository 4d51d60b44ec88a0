"""The routes of a node's read-only HTTP API. They serve finalized data only, and read the disk off the event loop."""

import contextlib
import functools
import re
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from pathlib import Path
from urllib.parse import parse_qsl

from msgspec.structs import replace

from loom_mesh.api import views
from loom_mesh.api.chain_routes import ChainEnd, ChainRoutes
from loom_mesh.api.history import History, NodeReader, TipDownloader, create_node_history
from loom_mesh.api.http_server import HttpError, Response, create_json_response, serve_http
from loom_mesh.api.metrics import METRICS_CONTENT_TYPE, format_metrics
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.restoration import RestorationPendingError, TimeBudget
from loom_mesh.api.status import summarize_data_error
from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError, UnsupportedReadError
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.migration.successor import has_same_content
from loom_mesh.network.interface import Address
from loom_mesh.stored_runs.interface import ReplayOptions

_QUERY_DEFAULTS = {"credits": {"epoch": "latest"}, "weights": {"offset": "0"}}  # By the end of the path.
_DASHBOARD_FILES = {
    "": ("index.html", "text/html; charset=utf-8"),
    "dashboard.css": ("dashboard.css", "text/css; charset=utf-8"),
    **{name: (name, "text/javascript; charset=utf-8") for name in ("dashboard.js", "elements.js", "loss_chart.js")},
}


@contextlib.asynccontextmanager
async def serve_api(
    monitor: Monitor,
    address: Address,
    replay_options: ReplayOptions | None = None,
    is_trusted: Callable[[], bool] = lambda: True,
    download_tip: TipDownloader | None = None,
) -> AsyncIterator[Address]:
    """Serve on the node's event loop until the context exits, and yield the bound address.

    `replay_options` serve to rebuild the weights of retired runs. No epoch is served until `is_trusted` returns True.
    `History` describes `download_tip`.
    """
    with contextlib.closing(_Routes(monitor, replay_options or ReplayOptions(), is_trusted, download_tip)) as routes:
        async with serve_http(routes.handle_request, address) as bound_address:
            yield bound_address


class _Routes:
    def __init__(
        self,
        monitor: Monitor,
        replay_options: ReplayOptions,
        is_trusted: Callable[[], bool],
        download_tip: TipDownloader | None,
    ) -> None:
        self._is_trusted = is_trusted
        self._monitor, self._node, self._genesis = monitor, monitor.node, monitor.node.archive.rules.genesis
        self._replay_options, self._budget = replay_options, TimeBudget()  # All runs share the budget.
        self._reader = NodeReader(monitor.node)
        self._chain_routes = ChainRoutes(create_node_history(self._reader, monitor.learner, self._budget, download_tip))
        self._retired_routes: dict[str, tuple[ChainRoutes, ChainEnd]] = {}  # By run id.

    def close(self) -> None:
        for routes in (self._chain_routes, *(routes for routes, _ in self._retired_routes.values())):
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
        except UnsupportedReadError as error:
            raise HttpError(HTTPStatus.NOT_FOUND, str(error)) from None
        except RestorationPendingError as error:
            raise HttpError(HTTPStatus.TOO_MANY_REQUESTS, str(error)) from None

    async def _route_request(self, path: str, arguments: list[str], resources: contextlib.AsyncExitStack) -> Response:
        state, routes, route = self._node.tip.state, self._chain_routes, path.split("/")[1:] + arguments
        end = ChainEnd(state.epoch, state.history_peaks, None, lambda: self._node.get_status().is_caught_up)
        match route:
            case ["v1", name, *_] if name not in ("status", "genesis") and not self._is_trusted():
                message = (
                    "this observer has yet to verify its chain against --trusted-checkpoint; retry or ask another node"
                )
                raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
            case ["v1", "credits" | "checkpoints", "latest", *_] if not self._node.get_status().is_caught_up:
                message = f"this node is catching up, so its finalized_epoch={state.epoch} may not be the latest"
                raise HttpError(
                    HTTPStatus.SERVICE_UNAVAILABLE,
                    f"{message}; retry, name an epoch or ask another node",
                    is_temporary=True,
                )
            case ["v1", "credits" | "late-proofs", *rest] if self._awaits_late_proofs(state, rest):
                message = (
                    "this node still collects the proofs that arrived after the run's end; retry or ask another node"
                )
                raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
            case ["v1", "status"]:
                status = self._monitor.get_status()
                data_error = status.data_error and summarize_data_error(status.data_error)
                return create_json_response(replace(status, data_error=data_error))
            case ["runs", run_id, "v1", *rest]:
                (routes, end), route = self._get_retired_routes(run_id), ["v1", *rest]
            case ["v1", "overview"]:
                node_id = self._node.get_status().node_id
                return await routes.run_job(lambda: self._read_overview(state, node_id))
            case ["v1", "losses"]:
                return create_json_response(self._monitor.poll_losses(routes.history))
            case ["metrics"]:
                return Response(format_metrics(self._monitor.get_status(), state).encode(), METRICS_CONTENT_TYPE)
            case [name] if name in _DASHBOARD_FILES:
                return await routes.run_job(lambda: _read_dashboard_file(*_DASHBOARD_FILES[name]))
        if response := await routes.route_request(route, end, resources):
            return response
        raise HttpError(HTTPStatus.NOT_FOUND, f"path={path[:100]!r} is not a route of this API")

    def _awaits_late_proofs(self, state: ChainState, epochs: list[str]) -> bool:
        """They count only in the last epoch."""
        is_last = all(text == "latest" or text.lstrip("0") == str(state.epoch) for text in epochs)
        return is_last and state.is_finished and self._node.get_status().awaits_late_proofs

    def _get_retired_routes(self, run_id: str) -> tuple[ChainRoutes, ChainEnd]:
        if run_id not in self._retired_routes:
            run = self._node.find_retired_run(bytes.fromhex(run_id)) if re.fullmatch("[0-9a-f]{64}", run_id) else None
            if run is None:
                status, is_ancestor = self._node.get_status(), run_id in map(bytes.hex, self._genesis.ancestor_run_ids)
                if is_ancestor and status.is_observer:
                    message = f"this node is an observer, which stores no earlier run; ask a member for {run_id=}"
                    raise HttpError(HTTPStatus.NOT_FOUND, message)
                if is_ancestor and status.lacks_history:
                    message = f"this node has asked its peers for the genesis of {run_id=}; retry or ask another node"
                    raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
                raise HttpError(HTTPStatus.NOT_FOUND, f"this node serves no retired run with run_id={run_id[:100]!r}")
            options, data = self._replay_options, self._genesis.config.data
            if has_same_content(run.reader.header.data, data):
                options = options._replace(moved_data=data)
            create_builder = functools.partial(run.reader.create_checkpoint_builder, options)
            routes = ChainRoutes(History(run.reader, create_builder, run.fetch_epoch, self._budget))
            self._retired_routes[run_id] = routes, ChainEnd(run.last_epoch, run.history_peaks, run.last_hash)
        return self._retired_routes[run_id]

    def _read_overview(self, state: ChainState, node_id: int | None) -> Response:
        entries = []
        for epoch in range(state.epoch, 0, -1)[: views.MAX_OVERVIEW_ROW_COUNT]:
            with contextlib.suppress(ChainError):
                entries.append(self._node.archive.read_entry(epoch))
        state = self._reader.add_late_credit(state)
        return create_json_response(views.describe_overview(self._genesis, state, entries, node_id))


def _parse_query(path: str, query: str) -> list[str]:
    """Return the value of each parameter of the route. A parameter that the route would ignore is an error."""
    defaults, pairs = _QUERY_DEFAULTS.get(path.rpartition("/")[2], {}), parse_qsl(query, keep_blank_values=True)
    if path.startswith(("/v1/", "/runs/")) and len(dict(pairs).keys() & defaults.keys()) < len(pairs):
        expected = f"at most one of each of {sorted(defaults)}" if defaults else "no parameters"
        raise HttpError(HTTPStatus.BAD_REQUEST, f"query={query[:100]!r} is invalid; this route takes {expected}")
    return [dict(pairs).get(name, default) for name, default in defaults.items()]


def _read_dashboard_file(name: str, content_type: str) -> Response:
    return Response((Path(__file__).parent / "dashboard" / name).read_bytes(), content_type)
