"""The routes that serve the epochs of one run: the node's own, or one that it continues."""

import asyncio
import contextlib
import functools
import re
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any, NamedTuple, TypeVar

import msgspec

from loom_mesh.api import views
from loom_mesh.api.history import History
from loom_mesh.api.http_server import BodyStream, HttpError, Response, create_json_response
from loom_mesh.api.restoration import list_missing_parts
from loom_mesh.api.resumable_work import ResumableWork
from loom_mesh.crypto.mountain_range import read_leaf_path
from loom_mesh.errors import ChainError, MissingRecordError
from loom_mesh.stored_runs.interface import EntrySummary, LedgerPage, get_store

MAX_WEIGHT_TRANSFER_COUNT = 2  # Each one holds a checkpoint in memory.
MAX_HISTORY_REQUEST_COUNT = 16  # Transfers and waiting requests together.
PAGE_ENTRY_COUNT = 256

Result = TypeVar("Result")


class ChainEnd(NamedTuple):
    """The latest epoch that the routes serve."""

    epoch: int
    history_peaks: tuple[bytes, ...]
    block_hash: bytes | None
    is_caught_up: Callable[[], bool] = lambda: True


class ChainRoutes:
    def __init__(self, history: History[Any]) -> None:
        self.history, self._reader, self._header = history, history.reader, history.reader.header
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="api-read")
        # Requests for the latest weights have their own limits, so that those for old epochs cannot block them.
        self._weight_transfers = [asyncio.Semaphore(MAX_WEIGHT_TRANSFER_COUNT) for _ in range(2)]
        self._history_requests = [asyncio.Semaphore(MAX_HISTORY_REQUEST_COUNT) for _ in range(2)]
        self._work = ResumableWork()

    def close(self) -> None:
        self._work.close()
        self.history.close()
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def route_request(
        self, route: list[str], end: ChainEnd, resources: contextlib.AsyncExitStack
    ) -> Response | None:
        """`route` holds the segments of the path, and then the query's values. Return None for another route."""
        reader, has_state_roots = self._reader, self._header.has_state_roots
        match route:
            case ["v1", "genesis"]:
                return await self.run_job(lambda: create_json_response(reader.genesis))
            case ["v1", "ledger", epoch] if not has_state_roots:
                first_epoch = self._parse_epoch(epoch, end)
                page = await self.history.read_restored(first_epoch, lambda: self._read_page(first_epoch, end))
                return await self.run_job(lambda: Response(msgspec.msgpack.encode(page)))
            case ["v1", "checkpoints", epoch]:
                return await self._read_checkpoint(self._parse_epoch(epoch, end), end)
            case ["v1", "checkpoints", epoch, "weights", offset]:
                return await self._load_weights(self._parse_epoch(epoch, end), offset, resources)
            case ["v1", "checkpoints", epoch, "state"] if has_state_roots:
                number = self._parse_epoch(epoch, end)
                return Response(await self._read_from_state(reader.read_encoded_state, number, end, resources))
            case ["v1", "checkpoints", epoch, "proof"] if has_state_roots and (number := self._parse_epoch(epoch, end)):
                read_path = functools.partial(self._read_history_path, number, end)
                return Response(msgspec.msgpack.encode(await self.history.read_restored(number, read_path)))
            case ["v1", "checkpoints", epoch, "parts", digest] if number := self._parse_epoch(epoch, end):
                entry = await self._restore_entry(number, end)
                if digest in map(bytes.hex, await self.run_job(lambda: list_missing_parts(reader, entry))):
                    await self._admit_history_request(resources.enter_context(contextlib.ExitStack()))
                    await self.history.restore_delta(entry)
                return await self.run_job(lambda: self._read_blob(digest))
            case ["v1", "blobs", digest]:
                return await self.run_job(lambda: self._read_blob(digest))
            case ["v1", "credits", epoch] if has_state_roots:
                number = self._parse_epoch(epoch, end)
                nodes = await self._read_from_state(reader.read_credits, number, end, resources)
                return await self.run_job(lambda: create_json_response(views.CreditsView(number, nodes)))
            case ["v1", "late-proofs"]:
                return Response(await self.run_job(reader.read_encoded_late_proofs))
        return None

    def _read_entry(self, epoch: int, end: ChainEnd) -> EntrySummary:
        entry = self._reader.read_entry(epoch)
        if epoch == end.epoch and end.block_hash not in (None, entry.block_hash):
            raise MissingRecordError(epoch, "the stored block is not the one that the successor continues")
        return entry

    async def _restore_entry(self, epoch: int, end: ChainEnd) -> EntrySummary:
        return await self.history.read_restored(epoch, lambda: self._read_entry(epoch, end))

    def _read_page(self, first_epoch: int, end: ChainEnd) -> LedgerPage:
        """It has at least one entry, unless `first_epoch` is 0."""
        entries = [self._read_entry(first_epoch, end)] if first_epoch else []
        with contextlib.suppress(ChainError):
            while 0 < len(entries) < PAGE_ENTRY_COUNT and (epoch := first_epoch + len(entries)) <= end.epoch:
                entries.append(self._read_entry(epoch, end))
        return LedgerPage(end.epoch, tuple(msgspec.Raw(entry.encoded_entry) for entry in entries))

    def _read_history_path(self, epoch: int, end: ChainEnd) -> list[bytes]:
        """Return the inner nodes of the mountain range above the hash of `epoch`."""

        def read_node(digest: bytes) -> bytes:
            if (node := get_store(self._reader).read_blob(digest)) is None:
                raise MissingRecordError(epoch, f"the node {digest.hex()} of its proof is missing or corrupt")
            return node

        return read_leaf_path(end.history_peaks, end.epoch + 1, epoch, read_node)

    def _parse_epoch(self, text: str, end: ChainEnd) -> int:
        if text == "latest":
            return end.epoch
        if not re.fullmatch("[0-9]{1,12}", text):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"epoch={text[:100]!r} is neither an epoch number nor 'latest'")
        if int(text) > end.epoch:
            message = f"epoch={text} is after this node's finalized_epoch={end.epoch}"
            if end.is_caught_up():
                raise HttpError(HTTPStatus.NOT_FOUND, message)
            message += ", but the node is catching up; retry or ask another node"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, is_temporary=True)
        return int(text)

    async def run_job(self, job: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, job)

    async def _admit_history_request(self, resources: contextlib.ExitStack, is_latest: bool = False) -> None:
        if self._history_requests[is_latest].locked():
            message = f"{MAX_HISTORY_REQUEST_COUNT} requests for weights or missing parts are in progress; retry later"
            raise HttpError(HTTPStatus.TOO_MANY_REQUESTS, message)
        await _acquire_semaphore(self._history_requests[is_latest], resources)

    async def _load_weights(self, epoch: int, offset: str, resources: contextlib.AsyncExitStack) -> Response:
        if not re.fullmatch("[0-9]{1,15}", offset):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"offset={offset[:100]!r} is not a number of bytes")

        async def load_tip(work_resources: contextlib.ExitStack) -> Any:
            is_latest = self.history.find_current_tip(epoch) is not None
            await self._admit_history_request(work_resources, is_latest)
            await _acquire_semaphore(self._weight_transfers[is_latest], work_resources)
            return await self.history.load_tip(epoch)

        builder, tip = self.history.get_builder(), await self._work.wait_for_result(epoch, load_tip, resources)
        # The encoding of a packed checkpoint is larger than the checkpoint, so only one tensor of it is held at a time.
        byte_count = await self.run_job(
            lambda: sum(memoryview(item).nbytes for item in builder.serialize_checkpoint(tip))
        )
        buffers = _skip_bytes(builder.serialize_checkpoint(tip), int(offset))
        byte_count = max(0, byte_count - int(offset))
        body = BodyStream(byte_count, lambda: self.run_job(lambda: next(buffers, None)))
        return Response(body, file_name=f"loom-{self._header.run_id.hex()[:12]}-epoch-{epoch}.safetensors")

    async def _read_checkpoint(self, epoch: int, end: ChainEnd) -> Response:
        if epoch == 0:
            return create_json_response(views.CheckpointView(0, self._header.run_id.hex()))
        return create_json_response(views.describe_entry(await self._restore_entry(epoch, end)))

    def _read_blob(self, digest: str) -> Response:
        if not re.fullmatch("[0-9a-f]{64}", digest):
            raise HttpError(HTTPStatus.BAD_REQUEST, f"digest={digest[:100]!r} is not 64 lowercase hexadecimal digits")
        blob = get_store(self._reader).read_blob(bytes.fromhex(digest))
        if blob is None:
            raise HttpError(HTTPStatus.NOT_FOUND, f"this node has no intact blob with {digest=}")
        return Response(blob)

    async def _read_from_state(
        self, read: Callable[[int], Result], epoch: int, end: ChainEnd, resources: contextlib.AsyncExitStack
    ) -> Result:
        if self.history.find_current_tip(epoch):
            return await self.run_job(lambda: read(epoch))

        async def read_old_state(work_resources: contextlib.ExitStack) -> Result:
            await self._admit_history_request(work_resources)
            if end.epoch:
                await self._restore_entry(min(epoch + 1, end.epoch), end)
            try:
                return await self.history.run_throttled_job(read, epoch)
            except MissingRecordError:  # The entry is intact, but not the stored state from which this one follows.
                self.history.request_epoch(min(epoch + 1, end.epoch))
                raise

        return await self._work.wait_for_result((read, epoch), read_old_state, resources)


async def _acquire_semaphore(semaphore: asyncio.Semaphore, resources: contextlib.ExitStack) -> None:
    await semaphore.acquire()
    resources.callback(semaphore.release)


def _skip_bytes(buffers: Iterator[bytes | memoryview], byte_count: int) -> Iterator[memoryview]:
    for view in (memoryview(buffer) for buffer in buffers):
        if byte_count < len(view):
            yield view[byte_count:]
        byte_count = max(0, byte_count - len(view))
