"""The routes of a node's read-only HTTP API. They serve finalized data only, and read the disk off the event loop."""

import asyncio
import contextlib
import functools
import re
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar
from urllib.parse import parse_qsl

import msgspec

from loom_mesh.api import views
from loom_mesh.api.history import History
from loom_mesh.api.http_server import BodyStream, HttpError, Response, create_json_response, serve_http
from loom_mesh.api.metrics import METRICS_CONTENT_TYPE, format_metrics
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.restoration import RestorationPendingError
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import count_checkpoint_bytes
from loom_mesh.network.interface import Address

MAX_WEIGHT_TRANSFER_COUNT = 2  # Each one holds a checkpoint in memory.
MAX_HISTORY_REQUEST_COUNT = 16  # Transfers and waiting requests together.
_QUERY_DEFAULTS = {"credits": {"epoch": "latest"}, "weights": {"offset": "0"}}  # By the end of the path.
_DASHBOARD_FILES = {
    "": ("index.html", "text/html; charset=utf-8"),
    "dashboard.css": ("dashboard.css", "text/css; charset=utf-8"),
    **{name: (name, "text/javascript; charset=utf-8") for name in ("dashboard.js", "elements.js", "loss_chart.js")},
}

Result = TypeVar("Result")


@contextlib.asynccontextmanager
async def serve_api(monitor: Monitor, address: Address) -> AsyncIterator[Address]:
    """Serve on the node's event loop until the context exits, and yield the bound address."""
    with contextlib.closing(_Routes(monitor)) as routes:
        async with serve_http(routes.handle_request, address) as bound_address:
            yield bound_address


class _Routes:
    def __init__(self, monitor: Monitor) -> None:
        self._monitor, node, learner = monitor, monitor.node, monitor.learner
        self._node, self._learner, self._genesis = node, learner, node.archive.rules.genesis
        self._history = History(node, learner)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-read")
        # Requests for the latest weights have their own limits, so that those for old epochs cannot block them.
        self._weight_transfers = [asyncio.Semaphore(MAX_WEIGHT_TRANSFER_COUNT) for _ in range(2)]
        self._history_requests = [asyncio.Semaphore(MAX_HISTORY_REQUEST_COUNT) for _ in range(2)]

    def close(self) -> None:
        self._history.close()
        self._executor.shutdown(wait=False, cancel_futures=True)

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
        state = self._node.tip.state
        match path.split("/")[1:] + arguments:
            case ["v1", "credits" | "checkpoints", "latest", *_] if not self._node.get_status().is_caught_up:
                message = f"this node is catching up, so its finalized_epoch={state.epoch} may not be the latest"
                raise HttpError(
                    HTTPStatus.SERVICE_UNAVAILABLE,
                    f"{message}; retry, name an epoch or ask another node",
                    is_temporary=True,
                )
            case ["v1", "status"]:
                return create_json_response(self._monitor.get_status())
            case ["v1", "genesis"]:
                return await self._run_job(lambda: create_json_response(self._genesis))
            case ["v1", "checkpoints", epoch]:
                return await self._read_checkpoint(self._parse_epoch(epoch, state))
            case ["v1", "checkpoints", epoch, "weights", offset]:
                return await self._load_weights(self._parse_epoch(epoch, state), offset, resources)
            case ["v1", "checkpoints", epoch, "state"]:
                old_state = await self._load_state(self._parse_epoch(epoch, state), state, resources)
                return await self._run_job(lambda: Response(old_state.encode_fields()))
            case ["v1", "checkpoints", epoch, "proof"] if number := self._parse_epoch(epoch, state):
                read_path = functools.partial(self._node.archive.read_history_path, number, state)
                return Response(msgspec.msgpack.encode(await self._history.read_restored(number, read_path)))
            case ["v1", "checkpoints", epoch, "parts", digest] if self._parse_epoch(epoch, state):
                entry = await self._history.restore_entry(self._parse_epoch(epoch, state))
                if digest in map(bytes.hex, await self._run_job(lambda: self._node.archive.list_missing_parts(entry))):
                    await self._admit_history_request(resources)
                    await self._history.restore_delta(entry)
                return await self._run_job(lambda: self._read_blob(digest))
            case ["v1", "blobs", digest]:
                return await self._run_job(lambda: self._read_blob(digest))
            case ["v1", "credits", epoch]:
                old_state = await self._load_state(self._parse_epoch(epoch, state), state, resources)
                return await self._run_job(lambda: create_json_response(views.describe_credits(old_state)))
            case ["v1", "overview"]:
                node_id = self._node.get_status().node_id
                return await self._run_job(lambda: self._read_overview(state, node_id))
            case ["v1", "losses"]:
                return create_json_response(self._monitor.poll_losses(self._history))
            case ["metrics"]:
                return Response(format_metrics(self._monitor.get_status(), state).encode(), METRICS_CONTENT_TYPE)
            case [name] if name in _DASHBOARD_FILES:
                return await self._run_job(lambda: _read_dashboard_file(*_DASHBOARD_FILES[name]))
        raise HttpError(HTTPStatus.NOT_FOUND, f"path={path[:100]!r} is not a route of this API")

    def _parse_epoch(self, text: str, state: ChainState) -> int:
        if text == "latest":
            return state.epoch
        if not re.fullmatch("[0-9]{1,12}", text):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"epoch={text[:100]!r} is neither an epoch number nor 'latest'")
        if int(text) > state.epoch:
            message = f"epoch={text} is after this node's finalized_epoch={state.epoch}"
            if self._node.get_status().is_caught_up:
                raise HttpError(HTTPStatus.NOT_FOUND, message)
            message += ", but the node is catching up; retry or ask another node"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
        return int(text)

    async def _run_job(self, job: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, job)

    async def _admit_history_request(self, resources: contextlib.AsyncExitStack, is_latest: bool = False) -> None:
        if self._history_requests[is_latest].locked():
            message = f"{MAX_HISTORY_REQUEST_COUNT} requests for weights or missing parts are in progress; retry later"
            raise HttpError(HTTPStatus.TOO_MANY_REQUESTS, message)
        await resources.enter_async_context(self._history_requests[is_latest])

    async def _load_weights(self, epoch: int, offset: str, resources: contextlib.AsyncExitStack) -> Response:
        if not re.fullmatch("[0-9]{1,15}", offset):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"offset={offset[:100]!r} is not a number of bytes")
        is_latest = epoch == self._node.tip.state.epoch
        await self._admit_history_request(resources, is_latest)
        await resources.enter_async_context(self._weight_transfers[is_latest])
        checkpoint = (await self._history.load_tip(epoch)).checkpoint
        # The encoding of a packed checkpoint is larger than the checkpoint, so only one tensor of it is held at a time.
        byte_count = await self._run_job(lambda: count_checkpoint_bytes(self._learner, checkpoint))
        buffers = _skip_bytes(self._learner.serialize_checkpoint(checkpoint), int(offset))
        byte_count = max(0, byte_count - int(offset))
        body = BodyStream(byte_count, lambda: self._run_job(lambda: next(buffers, None)))
        return Response(body, file_name=f"loom-{self._genesis.run_id.hex()[:12]}-epoch-{epoch}.safetensors")

    async def _read_checkpoint(self, epoch: int) -> Response:
        if epoch == 0:
            return create_json_response(views.CheckpointView(0, self._genesis.run_id.hex()))
        return create_json_response(views.describe_checkpoint(await self._history.restore_entry(epoch)))

    def _read_blob(self, digest: str) -> Response:
        if not re.fullmatch("[0-9a-f]{64}", digest):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"digest={digest[:100]!r} is not 64 lowercase hexadecimal digits")
        blob = self._node.archive.store.read_blob(bytes.fromhex(digest))
        if blob is None:
            raise HttpError(HTTPStatus.NOT_FOUND, f"this node has no intact blob with {digest=}")
        return Response(blob)

    async def _load_state(self, epoch: int, latest: ChainState, resources: contextlib.AsyncExitStack) -> ChainState:
        if epoch == latest.epoch:
            return latest
        await self._admit_history_request(resources)
        await self._history.restore_entry(epoch + 1)
        return await self._history.run_throttled_job(self._node.archive.read_state, epoch)

    def _read_overview(self, state: ChainState, node_id: int | None) -> Response:
        entries = []
        for epoch in range(state.epoch, 0, -1)[: views.MAX_OVERVIEW_ROW_COUNT]:
            with contextlib.suppress(ChainError):
                entries.append(self._node.archive.read_entry(epoch))
        return create_json_response(views.describe_overview(self._genesis, state, entries, node_id))


def _skip_bytes(buffers: Iterator[bytes | memoryview], byte_count: int) -> Iterator[memoryview]:
    for view in (memoryview(buffer) for buffer in buffers):
        if byte_count < len(view):
            yield view[byte_count:]
        byte_count = max(0, byte_count - len(view))


def _parse_query(path: str, query: str) -> list[str]:
    """Return the value of each parameter of the route. A parameter that the route would ignore is an error."""
    defaults, pairs = _QUERY_DEFAULTS.get(path.rpartition("/")[2], {}), parse_qsl(query, keep_blank_values=True)
    if path.startswith("/v1/") and len(dict(pairs).keys() & defaults.keys()) < len(pairs):
        expected = f"at most one of each of {sorted(defaults)}" if defaults else "no parameters"
        raise HttpError(HTTPStatus.BAD_REQUEST, f"query={query[:100]!r} is invalid; this route takes {expected}")
    return [dict(pairs).get(name, default) for name, default in defaults.items()]


def _read_dashboard_file(name: str, content_type: str) -> Response:
    return Response((Path(__file__).parent / "dashboard" / name).read_bytes(), content_type)
