"""The holder's side of the chunk transfer. Requests get the link capacity and the bytes that leases leave."""

import contextlib
import itertools
from collections import Counter, deque
from collections.abc import Callable, Hashable, Iterator
from typing import Generic, TypeVar

from msgspec.structs import replace

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import (
    MAX_LEASE_LENGTH,
    Chunk,
    ChunkAction,
    ChunkKey,
    ChunkLease,
    ChunkRequest,
    ChunkStatus,
)
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.timers import Timers

MAX_OPEN_QUERY_COUNT = 64
MAX_QUEUED_CHUNK_COUNT = 2  # A request that would wait for more chunks of its size is refused...
MIN_QUEUE_BYTES = 2000  # ...unless the queue is this short.
URGENT_PEER_SHARE = 1 / 8  # Of `max_peer_bytes`. Further replies do not overtake bulk data.
STATUS_BYTES = 100  # Upper bound on a ChunkStatus at IP level.
MIN_RETRY_SECONDS = 0.1
OFFERS_PER_CHUNK = 3  # For queries that precede the chunk. More would draw requests that must be refused.

PeerId = TypeVar("PeerId", bound=Hashable)
_Push = tuple[tuple[bool, float], PeerId, ChunkKey]  # It starts with its rank.


def estimate_wire_bytes(data_bytes: int) -> int:
    """Return an upper bound on the IP bytes of a Chunk, with the headers of IPv6 and 2% of repairs."""
    return data_bytes + data_bytes // 12 + STATUS_BYTES


class ChunkServer(Generic[PeerId]):
    def __init__(
        self,
        outbox: Outbox,
        transport: Transport,
        account: TrafficAccount,
        get_peer: Callable[[PeerId], Peer],
        read_chunk: Callable[[PeerId, ChunkKey], bytes | None],
        get_priority: Callable[[ChunkKey], Priority],
        count_reserved_bytes: Callable[[ChunkKey], int] = lambda key: 0,
    ) -> None:
        """`read_chunk` returns None for a chunk that this node lacks, or that the peer may not have now.

        `count_reserved_bytes` tells how much of the account a chunk must leave for more urgent transfers.
        """
        self._outbox, self._transport, self._timers = outbox, transport, Timers(outbox)
        self.get_push_account: Callable[[ChunkKey], TrafficAccount] = lambda key: account
        self.get_request_priority = get_priority
        self.estimate_size: Callable[[PeerId, ChunkKey], int | None] = self._read_size  # None: not available.
        self._get_peer, self._read_chunk, self._get_priority = get_peer, read_chunk, get_priority
        self._count_reserved_bytes = count_reserved_bytes
        self._queries: deque[tuple[PeerId, ChunkKey]] = deque(maxlen=MAX_OPEN_QUERY_COUNT)
        self._leases: dict[int, dict[PeerId, tuple[float, list[int]]]] = {}  # By stream: each peer's rank and indices.
        self._deferred_pushes: list[tuple[PeerId, ChunkKey]] = []
        self._cancelled_pushes: deque[tuple[PeerId, ChunkKey]] = deque(maxlen=MAX_OPEN_QUERY_COUNT)
        self._deferred_offers: deque[tuple[PeerId, ChunkKey]] = deque(maxlen=MAX_OPEN_QUERY_COUNT)
        self._batch: list[_Push[PeerId]] | None = None
        self._served_bytes: Counter[PeerId] = Counter()
        self.max_peer_bytes = float("inf")  # Replies to one peer end at this count in a window.
        self.min_queue_bytes = MIN_QUEUE_BYTES
        self.sent_data_bytes = 0

    def start_window(self) -> None:
        """Call when the traffic budget has been renewed."""
        self._served_bytes.clear()
        self._resume_pushes()

    def _resume_pushes(self) -> None:
        pushes, self._deferred_pushes = self._deferred_pushes, []
        self._push_chunks(sorted((push for push in pushes if self._read_chunk(*push)), key=lambda push: push[1].index))

    def list_subscribers(self, stream: int, index: int) -> list[PeerId]:
        """Return the peers whose leases reach `index` or later ones."""
        return [peer for peer, (_, indices) in self._leases.get(stream, {}).items() if indices and indices[-1] >= index]

    def count_leases(self, key: ChunkKey) -> int:
        """Return the number of peers to which the chunk `key` is pushed."""
        return sum(key.index in indices for _, indices in self._leases.get(key.stream, {}).values())

    def add_lease(self, peer: PeerId, lease: ChunkLease, rank: float) -> None:
        """Accept `lease`, which leaves earlier indices leased. Subscribers get a chunk in ascending order of `rank`."""
        stream, first = lease.key.stream, lease.key.index
        leases = self._leases.setdefault(stream, {})
        _, previous = leases.get(peer, (rank, []))
        earlier_indices = [index for index in previous if index < first][-MAX_LEASE_LENGTH:]
        leases[peer] = rank, [*earlier_indices, *range(first, first + lease.length)]
        if lease.length:
            self._answer_lease(peer, replace(lease, is_confirmation=True))
        indices = (index for index in range(first, first + lease.length) if index not in previous)
        for key in (ChunkKey(stream, index) for index in indices):
            if (data := self._read_chunk(peer, key)) is not None:
                self._send_reply(peer, Chunk(key, data), self._get_reply_priority(peer, key))

    def refuse_lease(self, peer: PeerId, lease: ChunkLease) -> None:
        self._answer_lease(peer, ChunkStatus(lease.key, False))

    def _answer_lease(self, peer: PeerId, answer: ChunkLease | ChunkStatus) -> None:
        """The limits on the uploads of the chunk do not apply, since silence would make `peer` replace this node."""
        if self._served_bytes[peer] < self.max_peer_bytes:
            self._served_bytes[peer] += STATUS_BYTES
            self._outbox.send_to_peer(self._get_peer(peer), answer, TrafficAccount.BLOCK_DATA, Priority.CONTROL)

    def expire_leases(self, first_index: int) -> None:
        """Drop the leases that end before `first_index`."""
        self._leases = {
            stream: current
            for stream, leases in self._leases.items()
            if (current := {peer: lease for peer, lease in leases.items() if lease[1] and lease[1][-1] >= first_index})
        }

    @contextlib.contextmanager
    def batch_pushes(self) -> Iterator[list[_Push[PeerId]]]:
        """The chunks that are published within this context leave in the order of their subscribers' ranks."""
        if self._batch is not None:
            yield self._batch
            return
        batch = self._batch = []
        try:
            yield batch
        finally:
            self._batch = None
        self._push_chunks([(peer, key) for _, peer, key in sorted(batch, key=lambda item: item[0])])

    def publish_chunk(self, key: ChunkKey, holder: PeerId | None = None, first: PeerId | None = None) -> None:
        """Push the new chunk `key`. The peer `holder` has it already, and `first` needs it most."""
        leases = self._leases.get(key.stream, {}).items()
        subscribers = {peer: rank for peer, (rank, indices) in leases if key.index in indices and peer != holder}
        with self.batch_pushes() as batch:
            batch += [
                ((peer != first, rank), peer, key)
                for peer, rank in subscribers.items()
                if (peer, key) not in self._cancelled_pushes
            ]
        queries = (
            (peer, queried)
            for peer, queried in reversed(self._queries)
            if (queried.stream, queried.index) == (key.stream, key.index) and peer not in (holder, *subscribers)
            if self._read_chunk(peer, queried) is not None
        )
        for peer, queried in list(itertools.islice(queries, OFFERS_PER_CHUNK)):
            self._queries.remove((peer, queried))
            self._offer_chunk(peer, queried)

    def handle_request(self, peer: PeerId, request: ChunkRequest) -> None:
        key = request.key
        for pending in (self._queries, self._deferred_pushes, self._cancelled_pushes, self._deferred_offers):
            if (peer, key) in pending:
                pending.remove((peer, key))
        if request.action == ChunkAction.CANCEL:
            self._outbox.cancel_messages((peer, key))
            if peer in self.list_subscribers(key.stream, key.index):  # This node may not have the chunk yet.
                self._cancelled_pushes.append((peer, key))
            return
        size, priority = self.estimate_size(peer, key), self._get_reply_priority(peer, key)
        if request.action == ChunkAction.SEND:
            if size is not None and self._count_excess_bytes(priority, size) <= 0:
                self._outbox.cancel_messages((peer, key))  # A copy for a lease may still be queued.
                data = self._read_chunk(peer, key) if self._can_reply(peer, key, estimate_wire_bytes(size)) else None
                if data is not None and self._send_reply(peer, Chunk(key, data), priority):
                    return
                size = None
            self._send_reply(peer, ChunkStatus(key, False), Priority.CONTROL)
        if size is None:
            self._queries.append((peer, key))
        elif self._can_reply(peer, key, estimate_wire_bytes(size)):
            self._offer_chunk(peer, key)

    def _read_size(self, peer: PeerId, key: ChunkKey) -> int | None:
        data = self._read_chunk(peer, key)
        return None if data is None else len(data)

    def _offer_chunk(self, peer: PeerId, key: ChunkKey, pending_bytes: int = 0) -> None:
        """The offer waits behind the queued chunks, so the holder whose link is idle first gets the request.

        It joins only a queue that admits that request. Offers and refusals could otherwise keep the queue full.
        `pending_bytes` are those of the same event, which the transport has not queued yet.
        """
        if (size := self.estimate_size(peer, key)) is None:
            return
        priority = self._get_reply_priority(peer, key)
        if (excess_bytes := self._count_excess_bytes(priority, size) + pending_bytes) <= 0:
            self._send_reply(peer, ChunkStatus(key, True), priority)
        else:
            self._deferred_offers.append((peer, key))
            delay = max(MIN_RETRY_SECONDS, excess_bytes / self._transport.uplink_bytes_per_second)
            self._timers.schedule("offers", delay, self._resume_offers)

    def _resume_offers(self) -> None:
        offers = list(self._deferred_offers)
        self._deferred_offers.clear()
        for index, (peer, key) in enumerate(offers):
            self._offer_chunk(peer, key, index * STATUS_BYTES)

    def _count_excess_bytes(self, priority: Priority, size: int) -> int:
        """Return the queued bytes beyond those behind which a reply with a chunk of `size` may wait."""
        return self._transport.get_queued_bytes(priority) - max(self.min_queue_bytes, MAX_QUEUED_CHUNK_COUNT * size)

    def _get_reply_priority(self, peer: PeerId, key: ChunkKey) -> Priority:
        is_heavy_user = self._served_bytes[peer] > URGENT_PEER_SHARE * self.max_peer_bytes
        return max(self.get_request_priority(key), Priority.BULK if is_heavy_user else Priority.CONTROL)

    def _get_reply_account(self, key: ChunkKey) -> TrafficAccount:
        """Any peer can cause a reply, so none may use the bytes of consensus."""
        return max(self.get_push_account(key), TrafficAccount.BLOCK_DATA)

    def _can_reply(self, peer: PeerId, key: ChunkKey, byte_count: int) -> bool:
        available_bytes = self._transport.budget.get_available_bytes(self._get_reply_account(key))
        return (
            byte_count + self._count_reserved_bytes(key) <= available_bytes
            and self._served_bytes[peer] < self.max_peer_bytes
        )

    def _send_reply(self, peer: PeerId, reply: Chunk | ChunkStatus, priority: Priority) -> bool:
        data_bytes = len(reply.data) if isinstance(reply, Chunk) else 0
        byte_count = estimate_wire_bytes(data_bytes)
        if not self._can_reply(peer, reply.key, byte_count):
            return False
        self._served_bytes[peer] += byte_count
        self.sent_data_bytes += data_bytes
        self._outbox.send_to_peer(
            self._get_peer(peer), reply, self._get_reply_account(reply.key), priority, (peer, reply.key)
        )
        return True

    def _push_chunks(self, pushes: list[tuple[PeerId, ChunkKey]]) -> None:
        """A chunk that this node lacks is announced instead, so that its subscribers ask other holders."""
        queued_bytes = 0  # The budget is charged only after this event.
        for peer, key in pushes:
            data, receiver, account = self._read_chunk(peer, key), self._get_peer(peer), self.get_push_account(key)
            byte_count = estimate_wire_bytes(len(data or b""))
            available_bytes = self._transport.budget.get_available_bytes(account) - queued_bytes
            is_part = account in (TrafficAccount.BLOCK_DATA, TrafficAccount.EXCHANGE)
            is_refused = is_part and self._transport.is_throttled(receiver.transport_key, TrafficAccount.BLOCK_DATA)
            if data is None:
                self._outbox.send_to_peer(receiver, ChunkStatus(key, True), account, self._get_priority(key))
            elif is_refused or byte_count + is_part * self._count_reserved_bytes(key) > available_bytes:
                self._deferred_pushes.append((peer, key))
                if is_refused:  # The receiver's window can start a moment after this node's.
                    delay = max(MIN_RETRY_SECONDS, MIN_QUEUE_BYTES / self._transport.uplink_bytes_per_second)
                    self._timers.schedule("credit", delay, self._resume_pushes)
            else:
                queued_bytes += byte_count
                self.sent_data_bytes += len(data)
                self._outbox.send_to_peer(receiver, Chunk(key, data), account, self._get_priority(key), (peer, key))
