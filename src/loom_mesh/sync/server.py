"""Serves nodes that are behind, with the link time and the bytes that this node's own epoch leaves.

Equal shares would let every download of a burst fall behind the chain. All servers therefore admit few downloads at a
time, in the same order. The ledger, and the few deltas that a registered node lacks, bypass that order.
"""

import functools
import heapq
from collections import Counter
from typing import NamedTuple

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.interface import Peer, Priority, Transport
from loom_mesh.overlay.chunk_server import ChunkServer
from loom_mesh.overlay.effects import Outbox
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.chunk_source import ChunkSource
from loom_mesh.sync.streams import Stream

ADMITTED_DOWNLOAD_COUNT = 3
MAX_DOWNLOAD_COUNT = 256
IDLE_TIMEOUT_WINDOWS = 2  # An admitted download that sends no request for this long loses its slot.
SNAPSHOT_PIN_WINDOWS = 32
URGENT_QUOTA_EPOCHS = 4  # Of deltas and entries, per requester.
# Shares of a requester's usage that each window subtracts.
URGENT_USAGE_DECAY = 1 / 16
DOWNLOAD_USAGE_DECAY = 1 / 256


class _Download(NamedTuple):
    rank: tuple[int, int, int, bytes]
    key: ChunkKey  # Of its latest request.
    idle_window_count: int = 0


class SyncServer:
    def __init__(self, outbox: Outbox, transport: Transport, archive: Archive) -> None:
        self._archive, self._budget, self._chunks = archive, transport.budget, ChunkSource(archive)
        create_server = functools.partial(ChunkServer[bytes], outbox, transport, TrafficAccount.SYNC, Peer)
        self._urgent_server = create_server(lambda peer, key: self._chunks.read_chunk(key), lambda key: Priority.BULK)
        self._server = create_server(self._read_admitted_chunk, lambda key: Priority.BACKGROUND)
        self._downloads: dict[bytes, _Download] = {}
        self._urgent_bytes: Counter[bytes] = Counter()
        self._download_bytes: Counter[bytes] = Counter()
        self._snapshot_pins: dict[int, int] = {}  # By epoch, the remaining windows.
        self._quota_bytes = archive.layout.snapshot_bytes

    def list_requested_snapshots(self) -> list[int]:
        return sorted(self._snapshot_pins, reverse=True)

    def start_window(self, quota_bytes: int) -> None:
        """A requester that has drawn `quota_bytes` ranks after those that have not."""
        self._quota_bytes = quota_bytes
        self._urgent_bytes = _decay_usage(self._urgent_bytes, URGENT_USAGE_DECAY)
        self._download_bytes = _decay_usage(self._download_bytes, DOWNLOAD_USAGE_DECAY)
        self._snapshot_pins = {epoch: count - 1 for epoch, count in self._snapshot_pins.items() if count}
        for peer in self._list_admitted_peers():
            download = self._downloads.pop(peer)
            if download.idle_window_count + 1 < IDLE_TIMEOUT_WINDOWS:
                self._downloads[peer] = download._replace(idle_window_count=download.idle_window_count + 1)
        for server in (self._urgent_server, self._server):
            server.start_window()
        for peer in self._list_admitted_peers():
            self._server.handle_request(peer, ChunkRequest(self._downloads[peer].key, ChunkAction.QUERY))

    def handle_request(self, peer: bytes, request: ChunkRequest, is_registered: bool) -> bool:
        """Return False if this node lacks the chunk."""
        key = request.key
        if request.action == ChunkAction.CANCEL or (data := self._chunks.read_chunk(key)) is None:
            self._server.handle_request(peer, request)
            return request.action == ChunkAction.CANCEL
        has_quota = self._urgent_bytes[peer] < URGENT_QUOTA_EPOCHS * self._archive.layout.epoch_bytes
        is_bulk = key.stream in (Stream.DELTA, Stream.SNAPSHOT, Stream.HISTORY)
        if has_quota and (not is_bulk or (key.stream == Stream.DELTA and is_registered)):
            self._urgent_bytes[peer] += len(data) * (request.action == ChunkAction.SEND)
            self._urgent_server.handle_request(peer, request)
            return True
        if key.stream == Stream.SNAPSHOT and key.index in self._archive.store.list_snapshots():
            self._snapshot_pins[key.index] = SNAPSHOT_PIN_WINDOWS
        quota_count = self._download_bytes[peer] // self._quota_bytes
        if is_bulk or quota_count:
            # A download that is closer to its end comes first: later deltas, and older snapshots.
            progress = -key.index if key.stream == Stream.DELTA else key.index
            rank = quota_count + (key.stream == Stream.HISTORY), key.stream, progress, peer
            self._downloads[peer] = _Download(rank, key)
            if len(self._downloads) > MAX_DOWNLOAD_COUNT:
                del self._downloads[max(self._downloads, key=self._get_rank)]
                return True
        if self._read_admitted_chunk(peer, key) is not None:  # A query counts too, since it holds a slot.
            self._download_bytes[peer] += len(data)
        self._server.handle_request(peer, request)
        return True

    def _get_rank(self, peer: bytes) -> tuple[int, int, int, bytes]:
        return self._downloads[peer].rank

    def _list_admitted_peers(self) -> list[bytes]:
        return heapq.nsmallest(ADMITTED_DOWNLOAD_COUNT, self._downloads, key=self._get_rank)

    def _read_admitted_chunk(self, peer: bytes, key: ChunkKey) -> bytes | None:
        is_ordered = peer in self._downloads and self._downloads[peer].key == key
        if (is_ordered and peer not in self._list_admitted_peers()) or (data := self._chunks.read_chunk(key)) is None:
            return None
        reserved_bytes = self._archive.layout.part_bytes  # For urgent requests.
        return data if len(data) + reserved_bytes <= self._budget.get_available_bytes(TrafficAccount.SYNC) else None


def _decay_usage(usage: Counter[bytes], share: float) -> Counter[bytes]:
    return +Counter({peer: int(byte_count * (1 - share)) for peer, byte_count in usage.items()})
