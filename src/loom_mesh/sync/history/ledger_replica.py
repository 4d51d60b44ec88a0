"""One run's stored ledger as the repair, the inventory and the servers see it: as bytes, whatever its genesis version.

The mountain range in the latest state proves any old block, that block proves the state before it, and that state
verifies the following certificates.
"""

import functools
import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol, TypeAlias

from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.mountain_range import find_leaf
from loom_mesh.errors import ChainError, MissingBlobError
from loom_mesh.storage.archive import iterate_missing_blobs, read_required_blob
from loom_mesh.storage.interface import Store
from loom_mesh.storage.layout import StorageLayout

PARALLEL_ENTRY_COUNT = 16


class StoreBatch(NamedTuple):
    values: dict[str, object]
    blobs: Sequence[bytes] = ()


class EntryImport(Protocol):
    """Verifies downloaded entries, one at a time."""

    @property
    def max_entry_bytes(self) -> int: ...

    def list_next_epochs(self) -> Sequence[int]:
        """Return the epochs to download now, in the order of `add_entry`. They are empty once the import has ended."""

    def add_entry(self, data: bytes) -> StoreBatch:
        """Raise ChainError unless `data` is the entry of the next epoch."""


class MissingProof(NamedTuple):
    digest: bytes  # Of a block, or of an inner node of the mountain range.


class MissingState(NamedTuple):
    epoch: int
    root: bytes


class MissingEntries(NamedTuple):
    entry_import: EntryImport


class VerifiedBatch(NamedTuple):
    """One step of a verification that needs no download."""

    values: dict[str, object]
    invalid_epochs: Sequence[int] = ()  # Their downloaded entries are forged.


MissingLedgerData: TypeAlias = MissingProof | MissingState | MissingEntries | VerifiedBatch


class LedgerReplica(ABC):
    """A `state` parameter supplies only the run's last epoch and its history peaks."""

    def __init__(self, store: Store, layout: StorageLayout, chunk_bytes: int, initial_root: bytes | None) -> None:
        """`initial_root` names the initial weights of a successor run."""
        self.store, self.layout, self.chunk_bytes, self.initial_root = store, layout, chunk_bytes, initial_root

    @abstractmethod
    def find_part_digests(self, epoch: int) -> Sequence[bytes] | None:
        """Return the blobs of the delta, or None if the entry is not stored."""

    @abstractmethod
    def read_served_entry(self, epoch: int) -> bytes:
        """Return what `EntryImport.add_entry` takes. Raises ChainError."""

    @abstractmethod
    def has_state(self, epoch: int) -> bool: ...

    @abstractmethod
    def decode_state_root(self, encoded_block: bytes) -> bytes: ...

    @abstractmethod
    def create_import(self, epochs: range) -> EntryImport:
        """Start at the first of `epochs`, or at an earlier missing entry of their segment."""

    def iterate_part_digests(self, epochs: range) -> Iterator[Sequence[bytes]]:
        """Yield those of each epoch, up to the first whose entry is not stored."""
        found = itertools.takewhile(lambda digests: digests is not None, map(self.find_part_digests, epochs))
        return (digests or () for digests in found)

    def iterate_missing_weight_blobs(self, reads_leaves: bool) -> Iterator[bytes]:
        return iterate_missing_blobs(self.store, self.initial_root, reads_leaves) if self.initial_root else iter(())

    def can_prove_segment(self, state: ChainState, start: int) -> bool:
        """Return whether a peer can fetch from this store what verifies the entries after the epoch `start`."""
        try:
            return not start or bool(self.has_state(start) and self._read_proved_block(state, start + 1))
        except ChainError:
            return False

    def find_missing_data(
        self, state: ChainState, epochs: range, stored_count: int, needs_proofs: bool
    ) -> MissingLedgerData | None:
        """The entries of the first `stored_count` of `epochs` are stored. All `epochs` lie in one segment."""
        start, lacks_entries = self.layout.find_segment_start(epochs.start), stored_count < len(epochs)
        try:
            if start and (start + 1 in epochs or lacks_entries) and not self.has_state(start):
                return MissingState(start, self.decode_state_root(self._read_proved_block(state, start + 1)))
            if lacks_entries:
                return MissingEntries(self.create_import(epochs[stored_count:]))
            for epoch in (epochs.start, *epochs[-2:]) if needs_proofs else ():
                self._read_proved_block(state, epoch)
        except MissingBlobError as error:
            return MissingProof(error.digest)
        return None

    def _read_proved_block(self, state: ChainState, epoch: int) -> bytes:
        read_blob = functools.partial(read_required_blob, self.store, epoch)
        return read_blob(find_leaf(state.history_peaks, state.epoch + 1, epoch, read_blob))
