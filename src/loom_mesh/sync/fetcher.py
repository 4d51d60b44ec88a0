"""Downloads ledger entries and blobs from many peers. A wrong or missing reply costs one more request."""

import functools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import BlobKey, BlobReply, BlobRequest, Urgency
from loom_mesh.storage.interface import StorageError, Store

REPLY_HEADER_BYTES = 48
MAX_CHECK_COUNT = 5
MAX_BACKOFF_HOPS = 16
CANDIDATE_COUNT = 8
FAILED_PEER_COUNT = 32


def get_urgent_timeout(context: NodeContext) -> float:
    """Return the seconds after which an urgent request without any reply goes to another peer."""
    return max(context.timing.latency_seconds / 6, context.plan.nominal_epoch_seconds / 10)


@dataclass
class _Fetch:
    size: int
    accept: Callable[[bytes], bool]
    is_backfill: bool
    peer: Peer | None = None
    start_progress: int = 0
    failure_count: int = 0
    deferral_count: int = 0


class Fetcher:
    """Repeats each request with other peers until a reply is accepted."""

    def __init__(
        self, context: NodeContext, select_peers: Callable[[int], list[Peer]], is_urgent: Callable[[], bool]
    ) -> None:
        self._context, self._select_peers, self._is_urgent = context, select_peers, is_urgent
        self._timers = Timers(context.clock)
        self._fetches: dict[BlobKey, _Fetch] = {}
        self._failed_peers: deque[Peer] = deque(maxlen=FAILED_PEER_COUNT)

    def start_fetch(self, key: BlobKey, size: int, accept: Callable[[bytes], bool], is_backfill: bool = False) -> None:
        """`accept` returns whether a reply is valid. It must end the fetch with `cancel_fetch` if so."""
        if key not in self._fetches:
            self._fetches[key] = _Fetch(size, accept, is_backfill)
            self._send_request(key)

    def cancel_fetch(self, key: BlobKey) -> None:
        self._timers.cancel(key)
        if (fetch := self._fetches.pop(key, None)) and fetch.peer:
            self._context.send_to_peer(fetch.peer, BlobRequest(key, is_cancelled=True))

    def handle_reply(self, peer: Peer, reply: BlobReply) -> None:
        fetch = self._fetches.get(reply.key)
        if not (fetch and fetch.peer and fetch.peer.transport_key == peer.transport_key):
            if fetch and reply.blob is not None and isinstance(reply.key, bytes):
                fetch.accept(reply.blob)  # A late reply is as good as any if it matches its digest.
            return
        source, fetch.peer = fetch.peer, None
        self._timers.cancel(reply.key)
        if reply.blob is None or not fetch.accept(reply.blob):
            self._failed_peers.append(source)
            hop_count = fetch.failure_count if self._is_urgent() else MAX_BACKOFF_HOPS * fetch.failure_count
            delay = min(MAX_BACKOFF_HOPS, hop_count) * self._context.timing.hop_seconds
            if reply.rank:
                delay *= 2 ** min(reply.rank, 2 * fetch.deferral_count) * self._context.random.uniform(0.5, 1.5)
                fetch.deferral_count += 1
            fetch.failure_count += 1
            self._timers.schedule(reply.key, delay, functools.partial(self._send_request, reply.key))

    def _send_request(self, key: BlobKey) -> None:
        context, transport, fetch = self._context, self._context.transport, self._fetches[key]
        urgency = Urgency.BACKFILL if fetch.is_backfill else Urgency.LIVE if self._is_urgent() else Urgency.CATCH_UP
        backlog_seconds = transport.get_queued_bytes(Priority.CONTROL) / transport.uplink_bytes_per_second
        if backlog_seconds > get_urgent_timeout(context) / 2:  # The request would time out in this node's own queue.
            fetch.peer = None
            self._timers.schedule(key, backlog_seconds, functools.partial(self._send_request, key))
            return
        avoided_peers = [*self._failed_peers, *(other.peer for other in self._fetches.values())]
        fetch.peer = min(self._select_peers(CANDIDATE_COUNT), key=avoided_peers.count, default=None)
        if fetch.peer:
            self._context.transport.expect_bytes(fetch.peer.transport_key, fetch.size + REPLY_HEADER_BYTES)
            self._context.send_to_peer(fetch.peer, BlobRequest(key, urgency))
        fetch.start_progress = self._get_progress(fetch)
        timeout = get_urgent_timeout(context) if urgency == Urgency.LIVE else context.timing.latency_seconds
        self._schedule_check(key, 0, backlog_seconds + timeout, 1)

    def _get_progress(self, fetch: _Fetch) -> int:
        return self._context.transport.get_inbound_progress(fetch.peer.transport_key) if fetch.peer else 0

    def _schedule_check(self, key: BlobKey, received_bytes: int, delay: float, check_count: int) -> None:
        self._timers.schedule(key, delay, functools.partial(self._check_transfer, key, received_bytes, check_count))

    def _check_transfer(self, key: BlobKey, previous_bytes: int, check_count: int) -> None:
        """Switching peers discards the bytes received, so a transfer that has started gets more time."""
        fetch = self._fetches[key]
        received_bytes = self._get_progress(fetch) - fetch.start_progress
        if received_bytes > previous_bytes and check_count < MAX_CHECK_COUNT:
            delay = max(get_urgent_timeout(self._context), self._context.timing.latency_seconds / 2)
            self._schedule_check(key, received_bytes, delay, check_count + 1)
            return
        if fetch.peer:
            self._failed_peers.append(fetch.peer)
            self._context.send_to_peer(fetch.peer, BlobRequest(key, is_cancelled=True))
        self._send_request(key)


class BlobFetcher:
    """Downloads blobs by digest into the store."""

    def __init__(self, context: NodeContext, store: Store, fetcher: Fetcher) -> None:
        self._context, self._store, self._fetcher = context, store, fetcher
        self._timers = Timers(context.clock)
        self._callbacks: dict[bytes, dict[Callable[[bytes], None], None]] = {}

    def fetch_blob(
        self, digest: bytes, size: int, on_stored: Callable[[bytes], None], is_backfill: bool = False
    ) -> None:
        """Call `on_stored(digest)` once the blob, of at most `size` bytes, has been downloaded and synced."""
        if digest not in self._callbacks:
            self._fetcher.start_fetch(digest, size, functools.partial(self._accept_blob, digest), is_backfill)
        self._callbacks.setdefault(digest, {})[on_stored] = None

    def cancel_fetches(self, on_stored: Callable[[bytes], None]) -> None:
        for digest, callbacks in list(self._callbacks.items()):
            callbacks.pop(on_stored, None)
            if not callbacks:
                del self._callbacks[digest]
                self._fetcher.cancel_fetch(digest)
                self._timers.cancel(digest)

    def _accept_blob(self, digest: bytes, blob: bytes) -> bool:
        if hash_bytes(blob) != digest:
            return False
        self._fetcher.cancel_fetch(digest)
        self._store_blob(digest, blob)
        return True

    def _store_blob(self, digest: bytes, blob: bytes) -> None:
        try:
            self._store.write_batch({}, [blob])
        except StorageError as error:
            self._context.report_storage_error(error)
            retry = functools.partial(self._store_blob, digest, blob)
            self._timers.schedule(digest, self._context.timing.latency_seconds / 2, retry)
            return
        for callback in self._callbacks.pop(digest):
            callback(digest)
