"""The finalized chain in a Store: ledger entries, slices, snapshots, and the reconstruction of any old checkpoint."""

import contextlib
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import TypeVar

import msgspec

from loom_mesh.chain.checkpoints import Tip, apply_manifest
from loom_mesh.chain.records import LedgerEntry, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.crypto.blob_tree import build_index_blobs, read_chunks, split_chunks
from loom_mesh.learning.interface import Learner
from loom_mesh.storage.interface import Store

RETAINED_SNAPSHOT_COUNT = 2  # The latest of those that peers may fetch.
MAX_REQUESTED_SNAPSHOT_COUNT = 3  # Further ones that are retained while peers download them.
# Snapshots of small models are cheap, so more of them are written to shorten a restart and a download.
MAX_SMALL_PARAMETER_COUNT = 50_000_000
SMALL_SNAPSHOT_INTERVAL_EPOCHS = 4

Value = TypeVar("Value")


class Archive:
    """Thread-safe. Reads raise ChainError, naming the epoch, for data that is missing or corrupt."""

    def __init__(self, rules: ChainRules, store: Store) -> None:
        self.rules, self.store = rules, store
        self._interval = rules.genesis.config.mesh.snapshot_interval_epochs
        self._is_small = rules.genesis.config.model.parameter_count <= MAX_SMALL_PARAMETER_COUNT

    def read_value(self, key: str, value_type: type[Value]) -> Value | None:
        try:
            return msgspec.msgpack.decode(self.store.read_record(key) or b"", type=value_type)
        except msgspec.DecodeError:
            return None

    def write_values(self, values: Mapping[str, object], blobs: Iterable[bytes] = ()) -> None:
        self.store.write_batch({key: msgspec.msgpack.encode(value) for key, value in values.items()}, blobs)

    def read_latest_epoch(self) -> int:
        """Return the epoch of the last stored entry. During a resync, its slices may not be stored yet."""
        return self.read_value("latest_epoch", int) or 0

    def append_entry(self, entry: LedgerEntry, state: ChainState) -> None:
        """Store a verified entry, given the state after it."""
        values: dict[str, object] = {f"entry/{state.epoch}": entry, "latest_epoch": state.epoch}
        if state.epoch % self._interval == 0:
            values[f"state/{state.epoch}"] = state
        self.write_values(values)

    def replace_entry(self, entry: LedgerEntry) -> None:
        self.write_values({f"entry/{entry.block.epoch}": entry})

    def read_entry(self, epoch: int) -> LedgerEntry:
        entry = self.read_value(f"entry/{epoch}", LedgerEntry)
        if entry is None:
            raise ChainError(epoch, "the block or its certificate is missing or corrupt")
        return entry

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        blob = self.store.read_blob(digest)
        if blob is None:
            raise ChainError(epoch, f"the delta slice or snapshot chunk {digest.hex()} is missing or corrupt")
        return blob

    def list_missing_parts(self, entry: LedgerEntry) -> list[bytes]:
        return [digest for digest in list_part_digests(entry.manifest) if self.store.read_blob(digest) is None]

    def read_state(self, epoch: int) -> ChainState:
        starts = range(epoch - epoch % self._interval, 0, -self._interval)
        stored = (self.read_value(f"state/{start}", ChainState) for start in starts)
        state = next(filter(None, stored), None) or self.rules.create_initial_state()
        while state.epoch < epoch:
            state = self.rules.apply_entry(state, self.read_entry(state.epoch + 1))
        return state

    def advance_tip(self, learner: Learner, tip: Tip) -> Tip:
        epoch = tip.state.epoch + 1
        entry = self.read_entry(epoch)
        payloads = {digest: self.read_blob(epoch, digest) for digest in list_part_digests(entry.manifest)}
        checkpoint = apply_manifest(learner, tip, entry.manifest, payloads)
        return Tip(self.rules.apply_entry(tip.state, entry), checkpoint)

    def read_snapshot(self, learner: Learner, epoch: int) -> Tip:
        chunks = read_chunks(self.read_entry(epoch).block.weights_root, lambda digest: self.read_blob(epoch, digest))
        return Tip(self.read_state(epoch), learner.deserialize_checkpoint(chunks))

    def read_nearest_snapshot(self, learner: Learner, epoch: int) -> Tip:
        """Return the latest intact snapshot up to `epoch`, or the initial checkpoint."""
        for snapshot_epoch in reversed(self.store.list_snapshots()):
            if snapshot_epoch <= epoch:
                try:
                    return self.read_snapshot(learner, snapshot_epoch)
                except ChainError:
                    continue
        return Tip(self.rules.create_initial_state(), learner.create_initial_checkpoint())

    def read_latest_tip(self, learner: Learner) -> Tip:
        """Return the latest tip that the stored snapshots and slices reach."""
        tip = self.read_nearest_snapshot(learner, self.read_latest_epoch())
        with contextlib.suppress(ChainError):
            while True:
                tip = self.advance_tip(learner, tip)
        return tip

    def get_served_snapshot_epoch(self, epoch: int) -> int:
        """Return the latest epoch up to `epoch` of which all nodes write a snapshot."""
        intervals = (self._interval, SMALL_SNAPSHOT_INTERVAL_EPOCHS) if self._is_small else (self._interval,)
        return epoch - min(epoch % interval for interval in intervals)

    def is_snapshot_due(self, state: ChainState) -> bool:
        is_era_base = self._is_small and state.epoch == self._get_era_base_epoch(state)
        return is_era_base or state.epoch == self.get_served_snapshot_epoch(state.epoch)

    def _get_era_base_epoch(self, state: ChainState) -> int:
        """Return the epoch from which a residual of the latest era is recomputed."""
        return state.assignments[-1].era.start_epoch - self.rules.genesis.config.mesh.pipeline_depth

    def write_snapshot(self, learner: Learner, tip: Tip, requested_epochs: Sequence[int] = ()) -> None:
        """Store a snapshot, and delete old ones but the first `requested_epochs`. The deltas can reproduce them."""
        chunk_bytes = self.rules.genesis.plan.chunk_bytes
        chunks = map(bytes, split_chunks(learner.serialize_checkpoint(tip.checkpoint), chunk_bytes))
        index_blobs = build_index_blobs(learner.serialize_checkpoint(tip.checkpoint), chunk_bytes)
        self.store.write_snapshot(tip.state.epoch, itertools.chain(chunks, index_blobs))
        stored = self.store.list_snapshots()
        served = [epoch for epoch in stored if epoch == self.get_served_snapshot_epoch(epoch)]
        retained = {*served[-RETAINED_SNAPSHOT_COUNT:], stored[-1]}
        # Residuals and pending audits are replayed from the start of their eras.
        depth, state = self.rules.genesis.config.mesh.pipeline_depth, tip.state
        oldest_cases = sorted(case.residual_start_epoch - depth for case in state.audits.pending)[:1]
        previous_bases = [merged.assignment.era.start_epoch - depth for merged in state.recent[:1]]
        for base_epoch in (self._get_era_base_epoch(state), *previous_bases, *oldest_cases):
            retained.update([epoch for epoch in stored if epoch <= base_epoch][-1:])
        requested = [epoch for epoch in requested_epochs if epoch in stored and epoch not in retained]
        for epoch in set(stored) - {*retained, *requested[:MAX_REQUESTED_SNAPSHOT_COUNT]}:
            self.store.delete_snapshot(epoch)
