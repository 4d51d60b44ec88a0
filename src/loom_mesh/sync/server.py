"""Serves nodes that are behind, with the link time and the bytes that this node's own epoch leaves.

Equal shares would let every download of a burst fall behind the chain. All servers therefore admit few downloads at a
time, in the same order. A node with an account that lacks few epochs bypasses that order.
"""

import functools
import heapq
from collections import Counter
from dataclasses import dataclass

from loom_mesh.chain.state import ChainState
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.overlay.effects import Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.chunk_source import ChunkSource
from loom_mesh.sync.downloads import MAX_SOURCE_COUNT
from loom_mesh.sync.streams import Stream

MAX_ADMITTED_COUNT = 3
NODES_PER_ADMISSION = 32  # A smaller mesh cannot feed two downloads faster than its chain grows.
MAX_DOWNLOAD_COUNT = 256
IDLE_TIMEOUT_WINDOWS = 3  # An admitted download that sends no request for this long yields its slot.
RETENTION_WINDOWS = 32  # Of an idle download's rank, and of its snapshot.
MAX_VOTER_LAG_EPOCHS = 3
MAX_URGENT_LAG_EPOCHS = 16
URGENT_QUOTA_EPOCHS = 4  # Of deltas and entries, per requester.
QUOTA_DOWNLOAD_COUNT = 4  # A requester ranks lower once it has drawn this server's share of this many downloads.
# Even if no link is ever idle, downloads get this multiple of the chain's growth, and this share of each uplink.
GUARANTEED_GROWTH_FACTOR = 2
GUARANTEED_UPLINK_SHARE = 0.25
LOW_RANK_COST_FACTOR = 5  # History, and requesters beyond their quota, are guaranteed only a fifth of that.
# Shares of a requester's usage that each window subtracts.
URGENT_USAGE_DECAY = 1 / 16
DOWNLOAD_USAGE_DECAY = 1 / 256


@dataclass
class _Download:
    start_index: int  # The snapshot interval of its first request, on which servers mostly agree.
    key: ChunkKey  # Of its latest request.
    idle_window_count: int = 0


class SyncServer:
    def __init__(self, outbox: Outbox, transport: Transport, archive: Archive, state: ChainState) -> None:
        self._archive, self._transport, self._chunks, self._state = archive, transport, ChunkSource(archive), state
        create_server = functools.partial(ChunkServer[bytes], outbox, transport, TrafficAccount.SYNC, Peer)
        self._urgent_server = create_server(self._read_affordable_chunk, self._get_urgent_priority)
        self._idle_server = create_server(self._read_admitted_chunk, lambda key: Priority.BACKGROUND)
        self._downloads: dict[bytes, _Download] = {}
        self._urgent_bytes: Counter[bytes] = Counter()
        self._download_bytes: Counter[bytes] = Counter()
        self._snapshot_pins: dict[int, int] = {}  # By epoch, the remaining windows.
        self._quota_bytes = archive.layout.snapshot_bytes
        self._guaranteed_bytes, self._is_overdue = 0.0, False

    def list_requested_snapshots(self) -> list[int]:
        return sorted(self._snapshot_pins, reverse=True)

    def start_window(self, state: ChainState, epoch_seconds: float, checkpoint_bytes: int) -> None:
        self._is_overdue = state is self._state and not state.is_finished and state.epoch > 0
        self._state, layout = state, self._archive.layout
        server_count = min(MAX_SOURCE_COUNT, len(state.registry))
        download_bytes = checkpoint_bytes + layout.segment_epochs * layout.epoch_bytes
        self._quota_bytes = QUOTA_DOWNLOAD_COUNT * download_bytes // server_count
        self._guaranteed_bytes = min(0, self._guaranteed_bytes)
        self._guaranteed_bytes += GUARANTEED_UPLINK_SHARE * self._transport.uplink_bytes_per_second * epoch_seconds
        self._guaranteed_bytes += GUARANTEED_GROWTH_FACTOR * layout.epoch_bytes / server_count
        self._urgent_bytes = _decay_usage(self._urgent_bytes, URGENT_USAGE_DECAY)
        self._download_bytes = _decay_usage(self._download_bytes, DOWNLOAD_USAGE_DECAY)
        self._snapshot_pins = {epoch: count - 1 for epoch, count in self._snapshot_pins.items() if count}
        admitted = self._list_admitted_peers()
        for peer, download in list(self._downloads.items()):
            download.idle_window_count += peer in admitted or download.idle_window_count >= IDLE_TIMEOUT_WINDOWS
            if download.idle_window_count > RETENTION_WINDOWS:
                del self._downloads[peer]
        for server in (self._urgent_server, self._idle_server):
            server.start_window()
        for peer in self._list_admitted_peers():  # Their queries may have backed off for a long time.
            self._answer_request(peer, ChunkRequest(self._downloads[peer].key, ChunkAction.QUERY))

    def handle_request(self, peer: bytes, request: ChunkRequest) -> bool:
        """Return False if this node lacks the chunk."""
        key = request.key
        if request.action == ChunkAction.CANCEL or (data := self._chunks.read_chunk(key)) is None:
            self._idle_server.handle_request(peer, request)
            return request.action == ChunkAction.CANCEL
        if key.stream == Stream.SNAPSHOT and key.index in self._archive.store.list_snapshots():
            self._snapshot_pins[key.index] = RETENTION_WINDOWS
        if not self._bypasses_order(peer, key):
            start_index = self._state.epoch // self._archive.layout.state_interval_epochs
            download = self._downloads.setdefault(peer, _Download(start_index, key))
            download.key, download.idle_window_count = key, 0
            if len(self._downloads) > MAX_DOWNLOAD_COUNT:
                del self._downloads[max(self._downloads, key=self._get_rank)]
            if peer in self._list_admitted_peers():  # A query counts too, since it holds a slot.
                self._download_bytes[peer] += len(data)
        self._answer_request(peer, request)
        return True

    def _answer_request(self, peer: bytes, request: ChunkRequest) -> None:
        key, is_admitted = request.key, peer in self._list_admitted_peers()
        is_urgent = self._bypasses_order(peer, key) or (is_admitted and self._is_urgent(peer, key))
        server = self._urgent_server if is_urgent or (is_admitted and self._guaranteed_bytes > 0) else self._idle_server
        previous_bytes, balance = server.sent_data_bytes, self._guaranteed_bytes
        server.handle_request(peer, request)
        sent_bytes = server.sent_data_bytes - previous_bytes
        if is_urgent:
            self._urgent_bytes[peer] += sent_bytes
        elif sent_bytes:  # Idle time adds no debt beyond one chunk.
            cost = sent_bytes * (LOW_RANK_COST_FACTOR if self._get_rank(peer)[0] else 1)
            self._guaranteed_bytes = min(balance, max(0, balance) - cost)

    def _get_urgent_priority(self, key: ChunkKey) -> Priority:
        """With one group no sketch travels, so votes fill the links and would starve any lower priority."""
        return Priority.CONTROL if self._state.assignments[0].era.group_count == 1 else Priority.BULK

    def _is_urgent(self, peer: bytes, key: ChunkKey) -> bool:
        is_recent = key.stream == Stream.DELTA and key.index > self._state.epoch - MAX_URGENT_LAG_EPOCHS
        has_quota = self._urgent_bytes[peer] < URGENT_QUOTA_EPOCHS * self._archive.layout.epoch_bytes
        return has_quota and (is_recent or key.stream in (Stream.ENTRY, Stream.STATE, Stream.BLOCK, Stream.CUSTODY))

    def _bypasses_order(self, peer: bytes, key: ChunkKey) -> bool:
        return self._is_urgent(peer, key) and self._state.find_node_id(peer) is not None

    def _get_rank(self, peer: bytes) -> tuple[int, int, bytes]:
        download, quota_count = self._downloads[peer], self._download_bytes[peer] // self._quota_bytes
        node_id = self._state.find_node_id(peer)
        is_voting = node_id in self._state.registry and node_id not in self._state.missed_heartbeats
        return quota_count + (is_voting or download.key.stream == Stream.HISTORY), download.start_index, peer

    def _list_admitted_peers(self) -> list[bytes]:
        count = min(MAX_ADMITTED_COUNT, 1 + len(self._state.registry) // NODES_PER_ADMISSION)
        peers = (peer for peer, item in self._downloads.items() if item.idle_window_count < IDLE_TIMEOUT_WINDOWS)
        return heapq.nsmallest(count, peers, key=self._get_rank)

    def _read_admitted_chunk(self, peer: bytes, key: ChunkKey) -> bytes | None:
        return self._read_affordable_chunk(peer, key) if peer in self._list_admitted_peers() else None

    def _read_affordable_chunk(self, peer: bytes, key: ChunkKey) -> bytes | None:
        """Leave half of a delta, or in an overdue epoch everything, for failed views and voters that lack little."""
        budget, data = self._transport.budget, self._chunks.read_chunk(key)
        spare_bytes = budget.get_available_bytes(TrafficAccount.SYNC)
        if not (key.index > self._state.epoch - MAX_VOTER_LAG_EPOCHS and self._bypasses_order(peer, key)):
            if self._is_overdue and not budget.is_extended():
                return None
            spare_bytes -= 0 if key.stream == Stream.ENTRY else self._archive.layout.delta_bytes // 2
        return data if data is not None and len(data) <= spare_bytes else None


def _decay_usage(usage: Counter[bytes], share: float) -> Counter[bytes]:
    return +Counter({peer: int(byte_count * (1 - share)) for peer, byte_count in usage.items()})
