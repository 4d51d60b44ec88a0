"""Presents a run of genesis version 2 to the repair and the handover of its successor.

That version has no proofs of single epochs. Its whole ledger therefore travels as one document, and only deltas are
repaired by epoch.
"""

import msgspec

from loom_mesh.chain.records import Aggregate, Block, Certificate, Kind, LedgerEntry, SliceEntry, Topic
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.migration import records
from loom_mesh.migration.ledger import Ledger
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import Store

_EMPTY_CERTIFICATE = Certificate(Topic(Kind.COMMIT, 0), b"", Aggregate(b"", b""))


class ReleasedLedger(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    genesis: records.Genesis
    entries: tuple[records.LedgerEntry, ...]  # From epoch 1.

    def compute_last_hash(self) -> bytes:
        return records.hash_record(self.entries[-1].block) if self.entries else self.genesis.run_id

    def verify_entries(self) -> bool:
        ledger = Ledger(self.genesis)
        try:
            for entry in self.entries:
                ledger.append_entry(entry)
        except ChainError:
            return False
        return True


class ReleasedArchive(Archive):
    """Its entries hold only the epoch and the digests of the delta. They need no state and no proof."""

    def __init__(self, successor_rules: ChainRules, store: Store, ledger: ReleasedLedger) -> None:
        super().__init__(ChainRules(msgspec.structs.replace(successor_rules.genesis, predecessor=None)), store)
        self.ledger, self.layout.part_bytes = ledger, ledger.genesis.plan.delta_part_bytes
        self._placeholder_state = self.rules.create_initial_state()

    def find_entry(self, epoch: int) -> LedgerEntry | None:
        if not 0 < epoch <= len(self.ledger.entries):
            return None
        slices = filter(None, self.ledger.entries[epoch - 1].manifest)
        manifest = tuple(SliceEntry(0, digest, b"", ()) for item in slices for digest in item.digests)
        return LedgerEntry(Block(epoch, 0, *[b""] * 8), _EMPTY_CERTIFICATE, (), manifest)

    def find_stored_state(self, epoch: int) -> ChainState:
        return self._placeholder_state

    def read_encoded_state(self, epoch: int) -> bytes:
        return self._placeholder_state.encode_fields()

    def read_ancestor_block(self, state: ChainState, epoch: int) -> Block:
        return self.read_entry(epoch).block

    def read_state(self, epoch: int) -> ChainState:
        raise ChainError(epoch, f"a node cannot recompute a run of genesis version {records.RELEASED_VERSION}")
