"""Transfers a chunk of a retired run in pieces, since its plan can have larger chunks than the successor's accepts.

A piece shorter than `piece_bytes` is the last. Only the whole chunk can be verified, so its pieces come from one source
for as long as that answers.
"""

import functools
import operator
from collections.abc import Callable
from dataclasses import dataclass, field

from loom_mesh.chain.planner import Plan
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.overlay.resolver import Resolver
from loom_mesh.sync.downloads import Channel
from loom_mesh.sync.peers import insert_bounded
from loom_mesh.sync.streams import Stream

SOURCE_TIMEOUT_TICKS = 4  # Without a piece from its source for this long, a transfer continues with any source.
MAX_TRANSFER_COUNT = 32  # Cancelled ones keep their pieces.


class PieceKey(ChunkKey, frozen=True):
    """Names a piece after the first, which has the key of its chunk. A `PieceMessage` carries it."""

    piece_index: int = 0


def count_piece_bytes(plan: Plan) -> int:
    """A compressed blob of `plan` itself fits one piece."""
    return max(plan.delta_part_bytes, plan.chunk_bytes) + 2


def select_piece(data: bytes, key: ChunkKey, piece_bytes: int) -> bytes:
    start = piece_bytes * key.piece_index if isinstance(key, PieceKey) else 0
    return data[start : start + piece_bytes]


@dataclass
class _Transfer:
    key: ChunkKey
    max_bytes: int
    accept: Callable[[bytes, bytes], bool]
    pieces: list[bytes] = field(default_factory=list)
    contributors: list[bytes] = field(default_factory=list)  # The source of each piece.
    idle_tick_count: int = 0

    @property
    def next_key(self) -> ChunkKey:
        key = self.key
        return PieceKey(key.stream, key.index, key.digest, len(self.pieces)) if self.pieces else key


class PieceChannel(Channel):
    def __init__(self, resolver: Resolver[bytes], stream: Stream, piece_bytes: int) -> None:
        super().__init__(resolver, stream)
        self._piece_bytes = piece_bytes
        self._transfers: dict[ChunkKey, _Transfer] = {}  # Those with several pieces, by the key of the chunk.

    def fetch_chunk(self, epoch: int, digest: bytes, max_bytes: int, accept: Callable[[bytes, bytes], bool]) -> None:
        key = ChunkKey(self._stream, epoch, digest)
        transfer = self._transfers.get(key) or _Transfer(key, max_bytes, accept)
        transfer.max_bytes, transfer.accept = max_bytes, accept
        self._fetch_piece(transfer, transfer.contributors[-1:])

    def handle_tick(self) -> None:
        for transfer in [item for item in self._transfers.values() if item.next_key in self._fetches]:
            transfer.idle_tick_count += 1
            if transfer.idle_tick_count % SOURCE_TIMEOUT_TICKS == 0:
                self.cancel_fetches(functools.partial(operator.eq, transfer.next_key))
                if not transfer.key.digest:  # The certificates of an entry differ between honest sources.
                    transfer.pieces, transfer.contributors = [], []
                self._fetch_piece(transfer, [])

    def _fetch_piece(self, transfer: _Transfer, sources: list[bytes]) -> None:
        """Empty `sources` stand for all."""
        max_bytes = min(transfer.max_bytes, self._piece_bytes)
        needs_request = not transfer.key.digest or max_bytes == self._piece_bytes
        add_piece = functools.partial(self._add_piece, transfer)
        self._fetch_key(transfer.next_key, max_bytes, sources or self._sources, add_piece, needs_request)

    def _add_piece(self, transfer: _Transfer, source: bytes, piece: bytes) -> bool:
        if not transfer.pieces and len(piece) < self._piece_bytes:
            self._transfers.pop(transfer.key, None)
            return transfer.accept(source, piece)
        transfer.pieces.append(piece)
        transfer.contributors.append(source)
        insert_bounded(self._transfers, transfer.key, transfer, MAX_TRANSFER_COUNT)
        for other in self._transfers.values():
            if other.contributors[-1:] == [source]:
                other.idle_tick_count = 0
        self.on_progress()
        is_oversized = sum(map(len, transfer.pieces)) > transfer.max_bytes
        if len(piece) == self._piece_bytes and not is_oversized:
            self._fetch_piece(transfer, [source])
            return True
        del self._transfers[transfer.key]
        if is_oversized or not transfer.accept(source, b"".join(transfer.pieces)):
            self._restart_transfer(transfer)
        return True

    def _restart_transfer(self, invalid: _Transfer) -> None:
        """Of several contributors, any can be honest, so they are avoided only until the next timeout."""
        if len(suspects := set(invalid.contributors)) == 1:
            self.exclude_source(*suspects)
        transfer = self._transfers[invalid.key] = _Transfer(invalid.key, invalid.max_bytes, invalid.accept)
        self._fetch_piece(transfer, [source for source in self._sources if source not in suspects])
