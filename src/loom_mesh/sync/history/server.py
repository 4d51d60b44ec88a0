"""Serves old epochs to the nodes that repair them, and limits the traffic of repair in both directions."""

import sys
from collections import Counter

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.sync.chunk_source import ReplicaChunkSource
from loom_mesh.sync.history.custody import compute_custody_proof
from loom_mesh.sync.history.ledger_replica import LedgerReplica
from loom_mesh.sync.history.pieces import count_piece_bytes, select_piece
from loom_mesh.sync.peers import insert_bounded
from loom_mesh.sync.streams import Stream

# Shares of the uplink that do not wait for idle link time. The ledger cannot be recomputed.
GUARANTEED_UPLINK_SHARES: dict[int, float] = {Stream.OLD_LEDGER: 0.25, Stream.HISTORY: 0.05}
OFFERS_PER_WINDOW = 3
MAX_DEFERRED_COUNT = 8
MAX_REQUESTER_COUNT = 16
HANDOVER_RATE_FACTOR = 2  # While a leaver waits, the bytes of repair count this many times less against its limits.
WINDOW_EPOCHS = 1.5  # In a longer epoch, failed views need the rest of the budget.


class HistoryServer:
    def __init__(
        self, outbox: Outbox, transport: Transport, replica: LedgerReplica, local: LocalState, sends_pieces: bool
    ) -> None:
        self._outbox, self._transport, self._store = outbox, transport, replica.store
        self._transport_key, self._plan, self._chunks = local.key.transport_key, local.plan, ReplicaChunkSource(replica)
        self._piece_bytes = count_piece_bytes(local.plan) if sends_pieces else sys.maxsize
        self._server = ChunkServer(outbox, transport, TrafficAccount.SYNC, Peer, self._read_chunk, self._get_priority)
        self._server.estimate_size = self._estimate_affordable_size
        self._server.max_peer_bytes, self._rate_factor = 0, 1
        self._peer_bytes: Counter[bytes] = Counter()
        self._deferred_keys: dict[bytes, ChunkKey] = {}  # By peer. The next window offers them.
        self._sent_bytes: Counter[int] = Counter()  # By stream, in this window.
        self._received_bytes: Counter[int] = Counter()
        self._challengers: set[bytes] = set()
        self.requesters: dict[bytes, None] = {}  # The latest peers that have asked for old epochs.
        self._uplink_bytes = self._end_time = 0.0
        self.uses_only_spare_bytes = False  # A full node then has no quota, and none guarantees link time.

    def start_window(self, epoch_seconds: float, is_handover: bool) -> None:
        self._rate_factor = HANDOVER_RATE_FACTOR if is_handover else 1
        self._server.max_peer_bytes = 2 * self._rate_factor * self._plan.history_peer_bytes  # With offers and refusals.
        self._uplink_bytes = self._transport.uplink_bytes_per_second * epoch_seconds
        self._end_time = self._outbox.time() + WINDOW_EPOCHS * epoch_seconds
        self._sent_bytes, self._received_bytes, self._challengers = Counter(), Counter(), set()
        self._peer_bytes.clear()
        self._server.start_window()
        for peer in list(self._deferred_keys)[:OFFERS_PER_WINDOW]:
            self._server.handle_request(peer, ChunkRequest(self._deferred_keys.pop(peer), ChunkAction.QUERY))

    def record_chunk(self, chunk: Chunk) -> None:
        self._received_bytes[chunk.key.stream] += len(chunk.data)

    def count_reserved_bytes(self, key: ChunkKey) -> int:
        """Return how much of the account a transfer must leave, so that repair takes under half of the spare bytes."""
        totals = self._sent_bytes + self._received_bytes
        used_bytes = Counter({stream: count // self._rate_factor for stream, count in totals.items()})
        is_exhausted = key.stream == Stream.HISTORY and used_bytes[key.stream] >= self._plan.old_delta_bytes
        if is_exhausted or self._outbox.time() > self._end_time:
            return self._transport.budget.get_available_bytes(TrafficAccount.SYNC)
        byte_count = used_bytes[key.stream] if key.stream == Stream.OLD_LEDGER else used_bytes.total()
        if self.uses_only_spare_bytes:
            budget = self._transport.budget
            spare_bytes = budget.count_spare_bytes() + self._plan.urgent_sync_bytes
            byte_count += max(0, budget.get_available_bytes(TrafficAccount.SYNC) - spare_bytes)
        return byte_count

    def handle_request(self, peer: bytes, request: ChunkRequest) -> None:
        key, previous_bytes = request.key, self._server.sent_data_bytes
        if key.stream != Stream.CUSTODY:
            insert_bounded(self.requesters, peer, None, MAX_REQUESTER_COUNT)
            self._server.handle_request(peer, request)
            sent_bytes = self._server.sent_data_bytes - previous_bytes
            self._sent_bytes[key.stream] += sent_bytes
            self._peer_bytes[peer] += sent_bytes
        elif peer not in self._challengers:  # Each proof hashes a slice.
            self._challengers.add(peer)
            if proof := compute_custody_proof(self._store, self._transport_key, key):
                self._outbox.send_to_peer(Peer(peer), Chunk(key, proof), TrafficAccount.SYNC)

    def _read_chunk(self, peer: bytes, key: ChunkKey) -> bytes | None:
        data = self._chunks.read_chunk(_convert_key(key))
        return data and select_piece(data, key, self._piece_bytes)

    def _estimate_affordable_size(self, peer: bytes, key: ChunkKey) -> int | None:
        """Half a delta stays available for voters that are behind."""
        if (size := self._chunks.estimate_size(_convert_key(key))) is None:
            return None
        size = min(size, self._piece_bytes)
        needed_bytes = size + self.count_reserved_bytes(key) + self._plan.exchange.delta_bytes // 2
        is_affordable = needed_bytes <= self._transport.budget.get_available_bytes(TrafficAccount.SYNC)
        if is_affordable and self._peer_bytes[peer] < self._rate_factor * self._plan.history_peer_bytes:
            return size
        insert_bounded(self._deferred_keys, peer, key, MAX_DEFERRED_COUNT)
        return None

    def _get_priority(self, key: ChunkKey) -> Priority:
        is_guaranteed = self._sent_bytes[key.stream] < GUARANTEED_UPLINK_SHARES[key.stream] * self._uplink_bytes
        return Priority.BULK if is_guaranteed and not self.uses_only_spare_bytes else Priority.BACKGROUND


def _convert_key(key: ChunkKey) -> ChunkKey:
    """Return the key of the same data in catch-up."""
    ledger_stream = Stream.STATE if key.index else Stream.SNAPSHOT
    return ChunkKey(Stream.DELTA if key.stream == Stream.HISTORY else ledger_stream, key.index, key.digest)
