"""The `LedgerReplica` of a retired run without state roots, so without proofs of single epochs.

A node that needs one entry fetches all. Parent hashes link the blocks backwards from the one that the successor
continues. A certificate needs the registry of its epoch, so a second pass verifies those forwards. Only then does an
entry count as held. Both passes resume.
"""

import contextlib
from collections.abc import Sequence

import msgspec

from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError
from loom_mesh.storage.interface import Store
from loom_mesh.storage.layout import StorageLayout
from loom_mesh.stored_runs.interface import EntrySummary, EntryVerifier, RunLink, RunReader
from loom_mesh.sync.history.ledger_replica import (
    PARALLEL_ENTRY_COUNT,
    MissingEntries,
    MissingLedgerData,
    StoreBatch,
    VerifiedBatch,
)
from loom_mesh.sync.history.retired_replica import RetiredReplica

EPOCHS_PER_STEP = 64


def _get_linked_key(epoch: int) -> str:
    return f"linked_entry/{epoch}"


class _BackwardImport:
    def __init__(self, reader: RunReader, epochs: range, block_hash: bytes) -> None:
        """`epochs` descend, and `block_hash` is that of the first."""
        self._reader, self._epochs, self._block_hash = reader, epochs, block_hash
        self.max_entry_bytes = reader.header.max_entry_bytes

    def list_next_epochs(self) -> Sequence[int]:
        return self._epochs[:PARALLEL_ENTRY_COUNT]

    def add_entry(self, data: bytes) -> StoreBatch:
        entry = self._reader.decode_entry(self._epochs.start, data)
        if entry.block_hash != self._block_hash:
            raise ChainError(entry.epoch, f"the hash is not {self._block_hash.hex()}")
        self._epochs, self._block_hash = self._epochs[1:], entry.parent_hash
        return StoreBatch({_get_linked_key(entry.epoch): msgspec.Raw(entry.encoded_entry)})


class LinkedReplica(RetiredReplica):
    """Only jobs of one queue may call `find_missing_data`, since it advances the passes."""

    def __init__(self, reader: RunReader, store: Store, end: RunLink, successor_layout: StorageLayout) -> None:
        super().__init__(reader, store, end, successor_layout)
        self._reset_passes()

    def can_prove_segment(self, state: ChainState, start: int) -> bool:
        return self.find_entry(self.end.epoch) is not None

    def find_missing_data(
        self, state: ChainState, epochs: range, stored_count: int, needs_proofs: bool
    ) -> MissingLedgerData | None:
        if not self._next_epoch:
            return self._verify_entries()
        return self._link_entries() if stored_count < len(epochs) else None

    def _reset_passes(self) -> None:
        self._next_epoch, self._next_hash = self.end.epoch, self.end.block_hash  # Of the first pass.
        self._verifier: EntryVerifier | None = None  # Of the second.

    def _find_linked_entry(self, epoch: int) -> EntrySummary | None:
        with contextlib.suppress(ChainError):
            return self.reader.decode_entry(epoch, self.store.read_record(_get_linked_key(epoch)) or b"")
        return None

    def _list_stored_entries(self, epoch: int) -> list[EntrySummary]:
        return list(filter(None, (self._find_linked_entry(epoch), self.find_entry(epoch))))

    def _link_entries(self) -> MissingLedgerData:
        for epoch in range(self._next_epoch, 0, -1)[:EPOCHS_PER_STEP]:
            entries = [entry for entry in self._list_stored_entries(epoch) if entry.block_hash == self._next_hash]
            if not entries:
                earlier_epochs = range(epoch - 1, 0, -1)[:EPOCHS_PER_STEP]
                stop = next(filter(self._list_stored_entries, earlier_epochs), earlier_epochs.stop)
                return MissingEntries(_BackwardImport(self.reader, range(epoch, stop, -1), self._next_hash))
            self._next_epoch, self._next_hash = epoch - 1, entries[0].parent_hash
        return VerifiedBatch({})

    def _verify_entries(self) -> VerifiedBatch:
        """An entry with an invalid certificate stays missing, so both passes start again."""
        verifier = self._verifier = self._verifier or self.reader.create_verifier()
        values: dict[str, object] = {}
        invalid_epochs = []
        try:
            for epoch in range(verifier.epoch + 1, self.end.epoch + 1)[:EPOCHS_PER_STEP]:
                linked, stored = self._find_linked_entry(epoch), self.find_entry(epoch)
                if linked is None or (stored and stored.block_hash == linked.block_hash):
                    verifier.append_entry(self.read_served_entry(epoch), checks_certificate=False)
                    continue
                values[_get_linked_key(epoch)] = None
                try:
                    verifier.append_entry(linked.encoded_entry)
                    values[f"entry/{epoch}"] = msgspec.Raw(linked.encoded_entry)
                except ChainError:
                    verifier.append_entry(linked.encoded_entry, checks_certificate=False)
                    values |= {f"entry/{epoch}": None} if stored else {}  # That one belongs to a fork.
                    invalid_epochs.append(epoch)
            is_done = verifier.epoch == self.end.epoch
        except ChainError:  # A record has been damaged since the first pass.
            is_done = True
        if is_done:
            self._reset_passes()
        return VerifiedBatch(values, invalid_epochs)
