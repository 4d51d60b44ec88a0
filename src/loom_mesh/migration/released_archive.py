"""Presents a run of genesis version 2 to the repair and the handover of its successor.

That version has no proofs of single epochs. A node that needs one entry therefore fetches all.
"""

import itertools

import msgspec

from loom_mesh.chain.genesis import Predecessor
from loom_mesh.chain.records import Aggregate, Block, Certificate, Kind, LedgerEntry, SliceEntry, Topic
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.storage.archive import Archive, MissingRecordError
from loom_mesh.storage.interface import Store
from loom_mesh.stored_runs.genesis_2 import records

PAGE_ENTRY_COUNT = 256
_EMPTY_CERTIFICATE = Certificate(Topic(Kind.COMMIT, 0), b"", Aggregate(b"", b""))


class LedgerPage(msgspec.Struct, frozen=True):
    """A response of the API."""

    last_epoch: int  # Of the run.
    entries: tuple[records.LedgerEntry, ...]  # From the requested epoch.


class ReleasedArchive(Archive):
    """Its entries hold only the epoch and the digests of the delta. They need no state and no proof."""

    def __init__(
        self, successor_rules: ChainRules, store: Store, genesis: records.Genesis, end: Predecessor | None = None
    ) -> None:
        """Without `end`, which names the last epoch, it has no entries."""
        super().__init__(ChainRules(msgspec.structs.replace(successor_rules.genesis, predecessor=None)), store)
        self.released_genesis, self.layout.part_bytes = genesis, genesis.plan.delta_part_bytes
        self.last_epoch, self.last_hash = (end.epoch, end.block_hash) if end else (0, genesis.run_id)
        self._placeholder_state = self.rules.create_initial_state()

    def find_released_entry(self, epoch: int) -> records.LedgerEntry | None:
        entry = self.read_value(f"entry/{epoch}", records.LedgerEntry) if 0 < epoch <= self.last_epoch else None
        is_forked = entry and epoch == self.last_epoch and records.hash_record(entry.block) != self.last_hash
        return None if is_forked else entry

    def read_released_entry(self, epoch: int) -> records.LedgerEntry:
        if (entry := self.find_released_entry(epoch)) is None:
            raise MissingRecordError(epoch, "the block or its certificate is missing or corrupt")
        return entry

    def read_page(self, first_epoch: int) -> LedgerPage:
        """It has at least one entry, unless `first_epoch` is 0."""
        first_entries = [self.read_released_entry(first_epoch)] if first_epoch else []
        later_epochs = range(first_epoch + 1, first_epoch + PAGE_ENTRY_COUNT)
        later_entries = itertools.takewhile(bool, map(self.find_released_entry, later_epochs if first_epoch else ()))
        return LedgerPage(self.last_epoch, (*first_entries, *filter(None, later_entries)))

    def find_entry(self, epoch: int) -> LedgerEntry | None:
        if (entry := self.find_released_entry(epoch)) is None:
            return None
        slices = filter(None, entry.manifest)
        manifest = tuple(SliceEntry(0, digest, b"", ()) for item in slices for digest in item.digests)
        return LedgerEntry(Block(epoch, 0, *[b""] * 8), _EMPTY_CERTIFICATE, (), manifest)

    def find_stored_state(self, epoch: int) -> ChainState:
        return self._placeholder_state

    def read_nearest_state(self, epoch: int) -> ChainState:
        return self._placeholder_state

    def read_encoded_state(self, epoch: int) -> bytes:
        return self._placeholder_state.encode_fields()

    def read_ancestor_block(self, state: ChainState, epoch: int) -> Block:
        return self.read_entry(epoch).block

    def read_state(self, epoch: int) -> ChainState:
        raise ChainError(epoch, f"a node cannot recompute a run of genesis version {records.RELEASED_VERSION}")
