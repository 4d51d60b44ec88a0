"""The downloading side of bulk transfers: keeps enough subscriptions open, and assigns blobs to each offer."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from loom_mesh.chain.genesis import is_valid_address
from loom_mesh.chain.state import ChainState
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import MAX_BATCH_BLOBS, BatchOffer, BatchReply, BatchRequest, BlobKey, Subscription
from loom_mesh.sync.allowance import DownloadAllowance
from loom_mesh.sync.batches import (
    BATCH_FRAMING_BYTES,
    MAX_SERVER_COUNT,
    SUBSCRIPTION_ROUNDS,
    get_batch_bytes,
    get_max_round_seconds,
    get_round_seconds,
    insert_bounded,
)
from loom_mesh.sync.budget import SpareBudget
from loom_mesh.sync.compression import decompress_blob

SERVERS_PER_BATCH = 2
MAX_OPEN_BATCHES = 512
MAX_BACKOFF_EXPONENT = 6
EXPECTED_CHUNK_COMPRESSION = 5  # Too high an estimate only lengthens requests by a byte per chunk.
EXPECTED_ENTRY_COMPRESSION = 3  # Bodies are mostly far from full.
MAX_OPEN_BATCHES_PER_SERVER = 3
SETTLING_EPOCHS = 16  # A node that falls behind again within this many live epochs keeps its position at the servers.
MAX_URGENT_SUBSCRIPTION_LAG_EPOCHS = 12  # An eviction takes about this long.
TICK_INTERVAL = 1 / 16  # In rounds.
# In typical reply times.
DUPLICATION_AGE = 3  # With no other work left, a blob that was requested this long ago is requested again.
REQUEST_TIMEOUT = 16


class ChunkPosition(NamedTuple):
    """Names a snapshot chunk in fewer bytes than its digest."""

    index_digest: bytes
    child_index: int


@dataclass(eq=False)
class Fetch:
    key: BlobKey
    size: int  # Upper bound.
    accept: Callable[[bytes], bool]  # Returns whether a blob is valid, and cancels the fetch if so.
    position: ChunkPosition | None = None
    holders: Sequence[Peer] = ()  # Only for old history, which few peers hold and which uses spare traffic.
    request_time: float = -math.inf  # Of its open batch. Infinite while an urgent request is open.
    source: Peer | None = None  # Of the latest blob passed to `accept`.
    failed_keys: list[bytes] = field(default_factory=list)  # The holders that lacked it.

    @property
    def expected_bytes(self) -> int:
        if isinstance(self.key, int):
            return self.size // EXPECTED_ENTRY_COMPRESSION
        return self.size // EXPECTED_CHUNK_COMPRESSION if self.position else self.size

    def list_holders(self) -> list[Peer]:
        return [peer for peer in self.holders if peer.transport_key not in self.failed_keys]


@dataclass
class _Server:
    peer: Peer
    subscription_end_time: float = -math.inf
    backoff_end_time: float = -math.inf
    failure_count: int = 0
    has_delivered: bool = False


class _Batch(NamedTuple):
    server: _Server
    fetches: list[Fetch]
    request_time: float


class SourceDirectory(Protocol):
    state: ChainState
    reported_epoch: int

    def select_sources(self, count: int) -> list[Peer]: ...

    def has_recent_registry(self) -> bool: ...

    def is_participating(self) -> bool: ...


class Subscriber:
    def __init__(
        self, context: NodeContext, sources: SourceDirectory, budget: SpareBudget, allowance: DownloadAllowance
    ) -> None:
        self._context, self._sources, self._budget, self._allowance = context, sources, budget, allowance
        self._timers = Timers(context.clock)
        self._fetches: dict[BlobKey, Fetch] = {}
        self._servers: dict[bytes, _Server] = {}
        self._batches: dict[int, _Batch] = {}
        self._next_nonce = context.random.randrange(2**16)
        self._reply_seconds = get_round_seconds(context) / 8  # A moving average.
        self._start_epoch = self._live_epoch_count = 0  # Of the current catch-up, if any.
        self.snapshot_epoch = 0  # The snapshot that servers should retain, if any.
        self.is_reachable = False

    def add_fetch(self, fetch: Fetch) -> None:
        self._fetches[fetch.key] = fetch
        self._timers.schedule("subscribe", 0, self._subscribe_to_servers)
        self._schedule_tick()

    def remove_fetch(self, key: BlobKey) -> None:
        self._fetches.pop(key, None)

    def count_live_epoch(self) -> None:
        self._live_epoch_count += bool(self._start_epoch)
        if self._live_epoch_count >= SETTLING_EPOCHS:
            self._start_epoch = self._live_epoch_count = 0

    def handle_offer(self, peer: Peer, offer: BatchOffer) -> None:
        context, now = self._context, self._context.clock.time()
        is_known = (
            peer.transport_key in self._servers or self._sources.state.find_node_id(peer.transport_key) is not None
        )
        if not is_known or self._is_uplink_busy(2):
            return
        server, byte_count = self._get_server(peer), min(offer.byte_count, get_batch_bytes(context.plan))
        fetches = self._select_fetches(server, byte_count) if self._is_usable(server) else []
        blob_keys = [fetch.key for fetch in fetches]
        blob_bytes = min(sum(fetch.size for fetch in fetches), max(byte_count, fetches[0].size)) if fetches else 0
        # Entries are always requested, because each one extends the allowance.
        if fetches and isinstance(blob_keys[0], bytes) and not self._allowance.allows_request(blob_keys, blob_bytes):
            fetches = []
        if not fetches:
            if server.subscription_end_time > now:
                context.send_to_peer(peer, BatchRequest())
            server.subscription_end_time = now
            return
        for fetch in fetches:
            fetch.request_time = now
        server.subscription_end_time = now + SUBSCRIPTION_ROUNDS * get_round_seconds(context)
        self._next_nonce = nonce = (self._next_nonce + 1) % 2**16
        insert_bounded(self._batches, nonce, _Batch(server, fetches, now), MAX_OPEN_BATCHES)
        reply_bytes = max(byte_count, fetches[0].size) + BATCH_FRAMING_BYTES
        if fetches[0].holders:
            self._budget.charge_bytes(reply_bytes)
        self._allowance.add_request((peer.transport_key, ("batch", nonce)), blob_keys, blob_bytes)
        context.transport.expect_bytes(peer.transport_key, reply_bytes)
        keys = tuple(fetch.position.child_index if fetch.position else fetch.key for fetch in fetches)
        index_digest = fetches[0].position.index_digest if fetches[0].position else b""
        needs_peer = not self._sources.has_recent_registry()
        context.send_to_peer(peer, BatchRequest(nonce, keys, index_digest, self.snapshot_epoch, needs_peer))

    def handle_reply(self, peer: Peer, reply: BatchReply) -> None:
        batch, now = self._batches.get(reply.nonce), self._context.clock.time()
        if batch is None or batch.server.peer.transport_key != peer.transport_key:
            return
        del self._batches[reply.nonce]
        blob_bytes = sum(map(len, filter(None, reply.blobs)))
        self._allowance.record_reply((peer.transport_key, ("batch", reply.nonce)), blob_bytes)
        sample = min(now - batch.request_time, 4 * self._get_reply_seconds())
        self._reply_seconds += (sample - self._reply_seconds) / 16
        for fetch in batch.fetches:
            if fetch.request_time == batch.request_time:
                fetch.request_time = -math.inf
        server = batch.server
        if all([self._accept_blob(peer, *pair) for pair in zip(batch.fetches, reply.blobs, strict=False)] or [False]):
            server.failure_count, server.has_delivered = 0, True
        else:
            self._back_off(server)
        contact = None if self._sources.has_recent_registry() else reply.contact
        if contact and contact.transport_key not in self._servers and is_valid_address(contact.address):
            self._send_subscription(self._get_server(Peer(contact.transport_key, contact.address)), is_repair=False)

    def suspend_server(self, peer: Peer) -> None:
        server = self._get_server(peer)
        server.failure_count = MAX_BACKOFF_EXPONENT
        self._back_off(server)

    def _accept_blob(self, peer: Peer, fetch: Fetch, data: bytes | None) -> bool:
        if self._fetches.get(fetch.key) is not fetch:
            return True
        # A registry that outgrew the plan makes entries longer than `fetch.size`, and they hardly compress.
        blob = None if data is None else decompress_blob(data, fetch.size + 4 * len(data))
        fetch.source = peer
        if blob is not None and fetch.accept(blob):
            return True
        if data is None:  # Other blobs go first, in case no server holds this one.
            self._fetches[fetch.key] = self._fetches.pop(fetch.key)
        else:
            self.suspend_server(peer)
        if fetch.holders:
            fetch.failed_keys.append(peer.transport_key)
        return False

    def _back_off(self, server: _Server) -> None:
        server.failure_count += 1
        rounds = TICK_INTERVAL * 2 ** min(server.failure_count, MAX_BACKOFF_EXPONENT)
        end_time = self._context.clock.time() + rounds * get_round_seconds(self._context)
        server.backoff_end_time = max(server.backoff_end_time, end_time)

    def _get_server(self, peer: Peer) -> _Server:
        server = self._servers.get(peer.transport_key) or _Server(peer)
        server.peer = peer
        insert_bounded(self._servers, peer.transport_key, server, 4 * MAX_SERVER_COUNT)
        return server

    def _is_usable(self, server: _Server) -> bool:
        """A server that offers batches and withholds them gets only a few at a time."""
        now = self._context.clock.time()
        oldest_time = now - REQUEST_TIMEOUT * self._get_reply_seconds()
        open_count = sum(item.server is server and item.request_time > oldest_time for item in self._batches.values())
        return server.backoff_end_time <= now and open_count < MAX_OPEN_BATCHES_PER_SERVER

    def _is_uplink_busy(self, tick_count: int) -> bool:
        backlog_seconds = self._context.get_backlog_seconds(Priority.CONTROL)
        return backlog_seconds > tick_count * TICK_INTERVAL * get_round_seconds(self._context)

    def _get_reply_seconds(self) -> float:
        seconds = max(self._reply_seconds, TICK_INTERVAL * get_round_seconds(self._context))
        return min(seconds, get_max_round_seconds(self._context.plan) / 4)

    def _iterate_fetches(self, min_age: float) -> Iterator[Fetch]:
        latest_time = self._context.clock.time() - min_age * self._get_reply_seconds()
        return (fetch for fetch in self._fetches.values() if fetch.request_time <= latest_time)

    def _list_repairs(self) -> list[Fetch]:
        if not self._budget.allows_repair():
            return []
        return [fetch for fetch in self._iterate_fetches(REQUEST_TIMEOUT) if fetch.holders]

    def _select_fetches(self, server: _Server, byte_count: int) -> list[Fetch]:
        own = {fetch for batch in self._batches.values() if batch.server is server for fetch in batch.fetches}
        key = server.peer.transport_key
        due = [fetch for fetch in self._iterate_fetches(REQUEST_TIMEOUT) if not fetch.holders]
        late = [fetch for fetch in self._iterate_fetches(DUPLICATION_AGE) if not (fetch.holders or fetch in own)]
        # Entries go first, because they decide which blobs are still needed. A late one blocks all that follow it.
        entries = {fetch.key: fetch for fetch in due + late if isinstance(fetch.key, int)}
        candidates = (
            [entries[epoch] for epoch in sorted(entries)]
            or due
            or late
            or [item for item in self._list_repairs() if any(peer.transport_key == key for peer in item.list_holders())]
        )
        selected: list[Fetch] = []
        for fetch in candidates:
            if byte_count <= 0 or len(selected) == MAX_BATCH_BLOBS:
                break
            if (fetch.position or ())[:1] == (candidates[0].position or ())[:1]:
                byte_count -= fetch.expected_bytes
                if byte_count >= 0 or not selected:
                    selected.append(fetch)
        return selected

    def _schedule_tick(self) -> None:
        self._timers.schedule("tick", TICK_INTERVAL * get_round_seconds(self._context), self._handle_tick)

    def _handle_tick(self) -> None:
        if self._fetches:
            self._schedule_tick()
            self._subscribe_to_servers(min_count=1)

    def _subscribe_to_servers(self, min_count: int = 0) -> None:
        """Subscribe to as many servers as the unassigned work can use, and to `min_count` more if there is any."""
        context, now = self._context, self._context.clock.time()
        if self._is_uplink_busy(1):
            return
        subscribed = {key for key, server in self._servers.items() if server.subscription_end_time > now}
        fetches = [item for item in self._iterate_fetches(DUPLICATION_AGE) if not item.holders]
        if fetches and all(isinstance(item.key, bytes) for item in fetches):
            oldest = min(fetches, key=lambda item: item.request_time)
            if not self._allowance.allows_request([oldest.key], oldest.size):
                return
        byte_count = sum(item.expected_bytes for item in fetches)
        if byte_count:
            needed_count = SERVERS_PER_BATCH * math.ceil(byte_count / get_batch_bytes(context.plan))
            count = max(min_count, min(MAX_SERVER_COUNT, needed_count) - len(subscribed))
            peers = self._sources.select_sources(count + len(subscribed)) if count else []
            if not self._sources.has_recent_registry():
                peers[:0] = [server.peer for server in self._servers.values() if server.has_delivered]
        else:
            peers = [peer for fetch in self._list_repairs()[:1] for peer in fetch.list_holders()]
            count = SERVERS_PER_BATCH - sum(peer.transport_key in subscribed for peer in peers)
            context.random.shuffle(peers)
        for peer in peers:
            if count <= 0 or self._is_uplink_busy(1):
                return
            server = self._get_server(peer)
            if max(server.subscription_end_time, server.backoff_end_time) <= now:
                self._send_subscription(server, is_repair=not byte_count)
                count -= 1

    def _send_subscription(self, server: _Server, is_repair: bool) -> None:
        context = self._context
        server.subscription_end_time = context.clock.time() + SUBSCRIPTION_ROUNDS * get_round_seconds(context)
        start_epoch = max(context.state.epoch, self._sources.reported_epoch)
        if not is_repair:
            start_epoch = self._start_epoch = self._start_epoch or start_epoch
        lag_epochs = self._sources.reported_epoch - context.state.epoch
        is_urgent = not is_repair and lag_epochs <= MAX_URGENT_SUBSCRIPTION_LAG_EPOCHS
        subscription = Subscription(self.snapshot_epoch, is_repair, self.is_reachable, start_epoch, is_urgent)
        context.send_to_peer(server.peer, subscription)
