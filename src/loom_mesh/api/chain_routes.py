"""The routes that serve the epochs of one run: the node's own, or one that it continues."""

import asyncio
import contextlib
import functools
import re
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import TypeVar

import msgspec

from loom_mesh.api import views
from loom_mesh.api.history import History, NodeView, RetiredRunView
from loom_mesh.api.http_server import BodyStream, HttpError, Response, create_json_response
from loom_mesh.api.restoration import TimeBudget
from loom_mesh.audit.ledger import add_late_credit
from loom_mesh.chain.records import LateProof
from loom_mesh.chain.state import ChainState
from loom_mesh.learning.interface import Learner, count_checkpoint_bytes
from loom_mesh.migration.released_archive import ReleasedArchive

MAX_WEIGHT_TRANSFER_COUNT = 2  # Each one holds a checkpoint in memory.
MAX_HISTORY_REQUEST_COUNT = 16  # Transfers and waiting requests together.

Result = TypeVar("Result")


class ChainRoutes:
    def __init__(self, node: NodeView | RetiredRunView, learner: Learner, budget: TimeBudget) -> None:
        self._node, self._learner, self._genesis = node, learner, node.archive.rules.genesis
        self.history = History(node, learner, budget)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-read")
        # Requests for the latest weights have their own limits, so that those for old epochs cannot block them.
        self._weight_transfers = [asyncio.Semaphore(MAX_WEIGHT_TRANSFER_COUNT) for _ in range(2)]
        self._history_requests = [asyncio.Semaphore(MAX_HISTORY_REQUEST_COUNT) for _ in range(2)]
        self._late_credit: tuple[list[LateProof], ChainState] | None = None  # The finished state with those proofs.

    def close(self) -> None:
        self.history.close()
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def route_request(self, route: list[str], resources: contextlib.AsyncExitStack) -> Response | None:
        """`route` holds the segments of the path, and then the query's values. Return None for another route."""
        state = self._node.state if isinstance(self._node, RetiredRunView) else self._node.tip.state
        if isinstance(archive := self._node.archive, ReleasedArchive) and "parts" not in route:
            if route == ["v1", "genesis"]:
                return await self.run_job(lambda: create_json_response(archive.released_genesis))
            if route[:-1] != ["v1", "ledger"]:
                return None
            first_epoch = self._parse_epoch(route[-1], state)
            page = await self.history.read_restored(first_epoch, functools.partial(archive.read_page, first_epoch))
            return await self.run_job(lambda: Response(msgspec.msgpack.encode(page)))
        match route:
            case ["v1", "genesis"]:
                return await self.run_job(lambda: create_json_response(self._genesis))
            case ["v1", "checkpoints", epoch]:
                return await self._read_checkpoint(self._parse_epoch(epoch, state))
            case ["v1", "checkpoints", epoch, "weights", offset]:
                return await self._load_weights(self._parse_epoch(epoch, state), offset, resources)
            case ["v1", "checkpoints", epoch, "state"]:
                old_state = await self._load_state(self._parse_epoch(epoch, state), state, resources)
                return await self.run_job(lambda: Response(old_state.encode_fields()))
            case ["v1", "checkpoints", epoch, "proof"] if number := self._parse_epoch(epoch, state):
                read_path = functools.partial(self._node.archive.read_history_path, number, state)
                return Response(msgspec.msgpack.encode(await self.history.read_restored(number, read_path)))
            case ["v1", "checkpoints", epoch, "parts", digest] if self._parse_epoch(epoch, state):
                entry = await self.history.restore_entry(self._parse_epoch(epoch, state))
                if digest in map(bytes.hex, await self.run_job(lambda: self._node.archive.list_missing_parts(entry))):
                    await self._admit_history_request(resources)
                    await self.history.restore_delta(entry)
                return await self.run_job(lambda: self._read_blob(digest))
            case ["v1", "blobs", digest]:
                return await self.run_job(lambda: self._read_blob(digest))
            case ["v1", "credits", epoch]:
                old_state = await self._load_state(self._parse_epoch(epoch, state), state, resources)
                old_state = await self.run_job(functools.partial(self.add_late_credit, old_state))
                return await self.run_job(lambda: create_json_response(views.describe_credits(old_state)))
            case ["v1", "late-proofs"]:
                return Response(msgspec.msgpack.encode(await self.run_job(self._node.archive.read_late_proofs)))
        return None

    def add_late_credit(self, state: ChainState) -> ChainState:
        """Call in `run_job`. The proofs are verified again only once they have changed."""
        if not state.is_finished:
            return state
        proofs = self._node.archive.read_late_proofs()
        if self._late_credit is None or self._late_credit[0] != proofs:
            self._late_credit = proofs, add_late_credit(self._node.archive, state)
        return self._late_credit[1]

    def _parse_epoch(self, text: str, state: ChainState) -> int:
        if text == "latest":
            return state.epoch
        if not re.fullmatch("[0-9]{1,12}", text):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"epoch={text[:100]!r} is neither an epoch number nor 'latest'")
        if int(text) > state.epoch:
            message = f"epoch={text} is after this node's finalized_epoch={state.epoch}"
            if isinstance(self._node, RetiredRunView) or self._node.get_status().is_caught_up:
                raise HttpError(HTTPStatus.NOT_FOUND, message)
            message += ", but the node is catching up; retry or ask another node"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
        return int(text)

    async def run_job(self, job: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, job)

    async def _admit_history_request(self, resources: contextlib.AsyncExitStack, is_latest: bool = False) -> None:
        if self._history_requests[is_latest].locked():
            message = f"{MAX_HISTORY_REQUEST_COUNT} requests for weights or missing parts are in progress; retry later"
            raise HttpError(HTTPStatus.TOO_MANY_REQUESTS, message)
        await resources.enter_async_context(self._history_requests[is_latest])

    async def _load_weights(self, epoch: int, offset: str, resources: contextlib.AsyncExitStack) -> Response:
        if not re.fullmatch("[0-9]{1,15}", offset):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"offset={offset[:100]!r} is not a number of bytes")
        is_latest = self._node.tip is not None and epoch == self._node.tip.state.epoch
        await self._admit_history_request(resources, is_latest)
        await resources.enter_async_context(self._weight_transfers[is_latest])
        checkpoint = (await self.history.load_tip(epoch)).checkpoint
        # The encoding of a packed checkpoint is larger than the checkpoint, so only one tensor of it is held at a time.
        byte_count = await self.run_job(lambda: count_checkpoint_bytes(self._learner, checkpoint))
        buffers = _skip_bytes(self._learner.serialize_checkpoint(checkpoint), int(offset))
        byte_count = max(0, byte_count - int(offset))
        body = BodyStream(byte_count, lambda: self.run_job(lambda: next(buffers, None)))
        return Response(body, file_name=f"loom-{self._genesis.run_id.hex()[:12]}-epoch-{epoch}.safetensors")

    async def _read_checkpoint(self, epoch: int) -> Response:
        if epoch == 0:
            return create_json_response(views.CheckpointView(0, self._genesis.run_id.hex()))
        return create_json_response(views.describe_checkpoint(await self.history.restore_entry(epoch)))

    def _read_blob(self, digest: str) -> Response:
        if not re.fullmatch("[0-9a-f]{64}", digest):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"digest={digest[:100]!r} is not 64 lowercase hexadecimal digits")
        blob = self._node.archive.store.read_blob(bytes.fromhex(digest))
        if blob is None:
            raise HttpError(HTTPStatus.NOT_FOUND, f"this node has no intact blob with {digest=}")
        return Response(blob)

    async def _load_state(self, epoch: int, latest: ChainState, resources: contextlib.AsyncExitStack) -> ChainState:
        if epoch == latest.epoch and self._node.tip:
            return latest
        await self._admit_history_request(resources)
        if latest.epoch:
            await self.history.restore_entry(min(epoch + 1, latest.epoch))
        return await self.history.run_throttled_job(self._node.archive.read_state, epoch)


def _skip_bytes(buffers: Iterator[bytes | memoryview], byte_count: int) -> Iterator[memoryview]:
    for view in (memoryview(buffer) for buffer in buffers):
        if byte_count < len(view):
            yield view[byte_count:]
        byte_count = max(0, byte_count - len(view))
