"""Downloads ledger entries and blobs from many peers. A wrong or missing reply costs one more request.

A node that takes part in the current epoch asks for what it lacks directly. Every other download is a bulk transfer.
"""

import functools
import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import BlobKey, BlobReply, BlobRequest
from loom_mesh.storage.interface import StorageError, Store
from loom_mesh.sync.allowance import DownloadAllowance
from loom_mesh.sync.budget import SpareBudget
from loom_mesh.sync.subscriber import ChunkPosition, Fetch, SourceDirectory, Subscriber

REPLY_HEADER_BYTES = 48
MAX_CHECK_COUNT = 5
# After this many refusals, the blob may also come in a bulk transfer, for which peers queue requests...
SUBSCRIPTION_REFUSAL_COUNT = 2
MAX_REFUSAL_COUNT = 6  # ...and after this many, only in one.
CANDIDATE_COUNT = 8
FAILED_PEER_COUNT = 32


def get_urgent_timeout(context: NodeContext) -> float:
    """Return the seconds after which an urgent request without any reply goes to another peer."""
    return max(context.timing.latency_seconds / 6, context.plan.nominal_epoch_seconds / 10)


@dataclass
class _Request:
    fetch: Fetch
    peer: Peer | None = None
    start_progress: int = 0
    failure_count: int = 0


class Fetcher:
    """Repeats each request with other peers until a reply is accepted."""

    def __init__(self, context: NodeContext, sources: SourceDirectory, budget: SpareBudget) -> None:
        self._context, self._sources, self.allowance = context, sources, DownloadAllowance(context, budget)
        self._timers = Timers(context.clock)
        self._requests: dict[BlobKey, _Request] = {}
        self._failed_peers: deque[Peer] = deque(maxlen=FAILED_PEER_COUNT)
        self.subscriber = Subscriber(context, sources, budget, self.allowance)

    def start_fetch(self, fetch: Fetch) -> None:
        if fetch.key not in self._requests:
            self._requests[fetch.key] = _Request(fetch)
            self._send_request(fetch.key)

    def cancel_fetch(self, key: BlobKey) -> None:
        self._timers.cancel(key)
        self.subscriber.remove_fetch(key)
        if (request := self._requests.pop(key, None)) and request.peer:
            self._context.send_to_peer(request.peer, BlobRequest(key, is_cancelled=True))

    def report_invalid_blob(self, fetch: Fetch) -> None:
        """The blob that `fetch` accepted has failed a later check."""
        if fetch.source:
            self._failed_peers.append(fetch.source)
            self.subscriber.suspend_server(fetch.source)

    def handle_reply(self, peer: Peer, reply: BlobReply) -> None:
        self.allowance.record_reply((peer.transport_key, reply.key), len(reply.blob or b""))
        request = self._requests.get(reply.key)
        if not (request and request.peer and request.peer.transport_key == peer.transport_key):
            if request and reply.blob is not None and isinstance(reply.key, bytes):
                request.fetch.accept(reply.blob)  # A late reply is as good as any if it matches its digest.
            return
        source, request.peer = request.peer, None
        request.fetch.source, request.fetch.request_time = source, -math.inf
        self._timers.cancel(reply.key)
        if reply.blob is None or not request.fetch.accept(reply.blob):
            self._failed_peers.append(source)
            delay = request.failure_count * self._context.timing.hop_seconds
            request.failure_count += 1
            if request.failure_count >= SUBSCRIPTION_REFUSAL_COUNT:
                self.subscriber.add_fetch(request.fetch)
            self._timers.schedule(reply.key, delay, functools.partial(self._send_request, reply.key))

    def _send_request(self, key: BlobKey) -> None:
        context, transport, request = self._context, self._context.transport, self._requests[key]
        request.peer, fetch = None, request.fetch
        is_bulk = fetch.holders or fetch.position or request.failure_count >= MAX_REFUSAL_COUNT
        if is_bulk or not self._sources.is_participating():
            self.subscriber.add_fetch(fetch)
            return
        backlog_seconds = context.get_backlog_seconds(Priority.CONTROL)
        if backlog_seconds > get_urgent_timeout(context) / 2:  # The request would time out in this node's own queue.
            self._timers.schedule(key, backlog_seconds, functools.partial(self._send_request, key))
            return
        is_part = isinstance(key, bytes) and fetch.size >= context.plan.delta_part_bytes
        is_in_batch = context.clock.time() < fetch.request_time + get_urgent_timeout(context)
        if is_in_batch or (is_part and not self.allowance.allows_request([key], fetch.size)):
            self._timers.schedule(key, get_urgent_timeout(context) / 4, functools.partial(self._send_request, key))
            return
        busy_peers = [other.peer for other in self._requests.values()]
        request.peer = min(
            self._sources.select_sources(CANDIDATE_COUNT),
            key=lambda peer: 2 * busy_peers.count(peer) + self._failed_peers.count(peer),
            default=None,
        )
        if request.peer:
            transport.expect_bytes(request.peer.transport_key, fetch.size + REPLY_HEADER_BYTES)
            context.send_to_peer(request.peer, BlobRequest(key))
            fetch.request_time = math.inf
            self.allowance.add_request((request.peer.transport_key, key), [key], fetch.size)
        request.start_progress = self._get_progress(request)
        timeout = max(get_urgent_timeout(context), context.round_trips.get_min_timeout())
        self._schedule_check(key, 0, backlog_seconds + timeout, 1)

    def _get_progress(self, request: _Request) -> int:
        return self._context.transport.get_inbound_progress(request.peer.transport_key) if request.peer else 0

    def _schedule_check(self, key: BlobKey, received_bytes: int, delay: float, check_count: int) -> None:
        self._timers.schedule(key, delay, functools.partial(self._check_transfer, key, received_bytes, check_count))

    def _check_transfer(self, key: BlobKey, previous_bytes: int, check_count: int) -> None:
        """Switching peers discards the bytes received, so a transfer that has started gets more time."""
        request = self._requests[key]
        received_bytes = self._get_progress(request) - request.start_progress
        if received_bytes > previous_bytes and check_count < MAX_CHECK_COUNT:
            delay = max(get_urgent_timeout(self._context), self._context.timing.latency_seconds / 2)
            self._schedule_check(key, received_bytes, delay, check_count + 1)
            return
        if request.peer:
            self._failed_peers.append(request.peer)
            self._context.send_to_peer(request.peer, BlobRequest(key, is_cancelled=True))
            request.fetch.request_time = -math.inf
            request.failure_count += 1
        self._send_request(key)


class BlobFetcher:
    """Downloads blobs by digest into the store."""

    def __init__(self, context: NodeContext, store: Store, fetcher: Fetcher) -> None:
        self._context, self._store, self._fetcher = context, store, fetcher
        self._timers = Timers(context.clock)
        self._callbacks: dict[bytes, dict[Callable[[bytes], None], None]] = {}

    def fetch_blob(
        self,
        digest: bytes,
        size: int,
        on_stored: Callable[[bytes], None],
        position: ChunkPosition | None = None,
        holders: Sequence[Peer] = (),
    ) -> None:
        """Call `on_stored(digest)` once the blob, of at most `size` bytes, has been downloaded and synced."""
        if digest not in self._callbacks:
            self._fetcher.start_fetch(
                Fetch(digest, size, functools.partial(self._accept_blob, digest), position, holders)
            )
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
