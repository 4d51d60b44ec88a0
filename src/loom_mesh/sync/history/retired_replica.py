"""The `LedgerReplica` of a retired run. Only its `RunReader` knows the format of the records."""

import contextlib
from collections.abc import Sequence

import msgspec

from loom_mesh.crypto.mountain_range import encode_new_nodes
from loom_mesh.errors import ChainError
from loom_mesh.storage.archive import read_state_record
from loom_mesh.storage.interface import Store
from loom_mesh.storage.layout import StorageLayout
from loom_mesh.stored_runs.interface import EntrySummary, EntryVerifier, RunLink, RunReader
from loom_mesh.sync.history.ledger_replica import PARALLEL_ENTRY_COUNT, LedgerReplica, StoreBatch


class _ForwardImport:
    def __init__(self, reader: RunReader, verifier: EntryVerifier, last_epoch: int) -> None:
        self._verifier, self._last_epoch, self._segment_epochs = verifier, last_epoch, reader.header.segment_epochs
        self.max_entry_bytes = reader.header.max_entry_bytes

    def list_next_epochs(self) -> Sequence[int]:
        return range(self._verifier.epoch + 1, self._last_epoch + 1)[:PARALLEL_ENTRY_COUNT]

    def add_entry(self, data: bytes) -> StoreBatch:
        peaks = self._verifier.history_peaks
        entry = self._verifier.append_entry(data)
        values: dict[str, object] = {f"entry/{entry.epoch}": msgspec.Raw(entry.encoded_entry)}
        if entry.epoch % self._segment_epochs == 0:
            values[f"state/{entry.epoch}"] = msgspec.Raw(self._verifier.encode_state())
        return StoreBatch(values, [entry.encoded_block, *encode_new_nodes(peaks, entry.epoch, entry.block_hash)])


class RetiredReplica(LedgerReplica):
    def __init__(self, reader: RunReader, store: Store, end: RunLink, successor_layout: StorageLayout) -> None:
        """`store` is the source of `reader`."""
        self.reader, self.end, header = reader, end, reader.header
        layout = successor_layout.replace_sizes(header.segment_epochs, header.part_bytes)
        initial_root = header.predecessor.weights_root if header.predecessor else None
        super().__init__(store, layout, header.chunk_bytes, initial_root)

    def find_entry(self, epoch: int) -> EntrySummary | None:
        """The node's own store of the run can end with blocks that the successor has discarded."""
        with contextlib.suppress(ChainError):
            if 0 < epoch <= self.end.epoch:
                entry = self.reader.read_entry(epoch)
                return entry if epoch < self.end.epoch or entry.block_hash == self.end.block_hash else None
        return None

    def find_part_digests(self, epoch: int) -> Sequence[bytes] | None:
        return entry.part_digests if (entry := self.find_entry(epoch)) else None

    def read_served_entry(self, epoch: int) -> bytes:
        if (entry := self.find_entry(epoch)) is None:
            raise ChainError(epoch, "the block or its certificate is missing or corrupt")
        return entry.encoded_entry

    def has_state(self, epoch: int) -> bool:
        with contextlib.suppress(ChainError):
            return bool(read_state_record(self.store, epoch)) and self.reader.resume_verifier(epoch).epoch == epoch
        return False

    def decode_state_root(self, encoded_block: bytes) -> bytes:
        return self.reader.decode_block_roots(encoded_block).state_root

    def create_import(self, epochs: range) -> _ForwardImport:
        verifier = self.reader.resume_verifier(epochs.start - 1)
        return _ForwardImport(self.reader, verifier, epochs[-1])
