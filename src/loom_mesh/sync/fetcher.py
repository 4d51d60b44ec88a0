"""Downloads blobs by digest from many peers into the store. A wrong or missing reply costs one more request."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import BlobReply, BlobRequest
from loom_mesh.storage.interface import StorageError, Store

REPLY_HEADER_BYTES = 48
MAX_TIMEOUT_EXTENSIONS = 4


@dataclass
class _Fetch:
    size: int
    callbacks: list[Callable[[bytes], None]]
    peer: Peer | None = None
    failure_count: int = 0


class BlobFetcher:
    def __init__(self, context: NodeContext, store: Store, select_peer: Callable[[], Peer | None]) -> None:
        self._context, self._store, self._select_peer = context, store, select_peer
        self._timers = Timers(context.clock)
        self._fetches: dict[bytes, _Fetch] = {}

    def fetch_blob(self, digest: bytes, size: int, on_stored: Callable[[bytes], None]) -> None:
        """Call `on_stored(digest)` once the blob, of at most `size` bytes, has been downloaded and synced."""
        if digest not in self._fetches:
            self._fetches[digest] = _Fetch(size, [on_stored])
            self._send_request(digest)
        elif on_stored not in self._fetches[digest].callbacks:
            self._fetches[digest].callbacks.append(on_stored)

    def cancel_fetches(self, on_stored: Callable[[bytes], None]) -> None:
        for digest, fetch in list(self._fetches.items()):
            fetch.callbacks = [callback for callback in fetch.callbacks if callback != on_stored]
            if not fetch.callbacks:
                del self._fetches[digest]
                self._timers.cancel(digest)

    def handle_reply(self, peer: Peer, reply: BlobReply) -> None:
        digest = reply.digest
        if (fetch := self._fetches.get(digest)) is None:
            return
        if reply.blob is not None and hash_bytes(reply.blob) == digest:
            self._store_blob(digest, reply.blob)
        elif fetch.peer and fetch.peer.transport_key == peer.transport_key:
            fetch.peer, fetch.failure_count = None, min(16, fetch.failure_count + 1)
            self._timers.cancel(digest)
            delay = 1.5 * (fetch.failure_count - 1) * self._context.timing.hop_seconds
            self._timers.schedule(digest, delay, functools.partial(self._send_request, digest))

    def _store_blob(self, digest: bytes, blob: bytes) -> None:
        self._timers.cancel(digest)
        try:
            self._store.write_batch({}, [blob])
        except StorageError as error:
            self._context.report_storage_error(error)
            retry = functools.partial(self._store_blob, digest, blob)
            self._timers.schedule(digest, self._context.timing.latency_seconds / 2, retry)
            return
        for callback in self._fetches.pop(digest).callbacks:
            callback(digest)

    def _send_request(self, digest: bytes) -> None:
        fetch = self._fetches[digest]
        fetch.peer = self._select_peer()
        if fetch.peer:
            self._context.transport.expect_bytes(fetch.peer.transport_key, fetch.size + REPLY_HEADER_BYTES)
            self._context.send_to_peer(fetch.peer, BlobRequest(digest))
        self._await_reply(digest, None, MAX_TIMEOUT_EXTENSIONS)

    def _await_reply(self, digest: bytes, previous_progress: int | None, extension_count: int) -> None:
        peer = self._fetches[digest].peer
        progress = self._context.transport.get_inbound_progress(peer.transport_key) if peer else 0
        if progress == previous_progress or extension_count == 0:
            if peer:
                self._context.send_to_peer(peer, BlobRequest(digest, is_cancelled=True))
            self._send_request(digest)
        else:
            check = functools.partial(self._await_reply, digest, progress, extension_count - 1)
            self._timers.schedule(digest, self._context.timing.latency_seconds / 5, check)
