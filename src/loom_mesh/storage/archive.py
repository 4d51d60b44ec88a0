"""The finalized chain in a Store: ledger entries, slices, snapshots, and the reconstruction of any old checkpoint."""

import contextlib
import functools
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec

from loom_mesh.chain.audit_cases import list_audit_base_epochs
from loom_mesh.chain.checkpoints import Tip, adopt_weights, apply_manifest, skip_replaced_weights
from loom_mesh.chain.light_client import decode_parent_state
from loom_mesh.chain.records import AdoptWeights, Block, LateProof, LedgerEntry, list_part_digests
from loom_mesh.chain.state import ChainState, decode_state
from loom_mesh.chain.steering import find_upcoming_adoption, list_prepared_epochs
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.blob_tree import build_index_blobs, parse_index_blob, read_chunks, split_chunks
from loom_mesh.crypto.mountain_range import encode_new_nodes, find_leaf, read_leaf_path
from loom_mesh.errors import ChainError, CorruptRecordError, MissingBlobError, MissingRecordError
from loom_mesh.learning.interface import Checkpoint, Learner
from loom_mesh.learning.window import find_sketch_start
from loom_mesh.storage.interface import Store
from loom_mesh.storage.layout import StorageLayout

MAX_REQUESTED_SNAPSHOT_COUNT = 2  # Older snapshots that are retained while peers download them.
LATE_PROOFS_KEY = "late_proofs"

Value = TypeVar("Value")


def decode_value(data: bytes, value_type: type[Value]) -> Value | None:
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def find_latest_epoch(store: Store) -> int:
    """Return the epoch of the last stored entry. The record `latest_epoch` may be corrupt, so it is only a hint."""
    epoch = decode_value(store.read_record("latest_epoch") or b"", int) or 0
    if epoch <= 0:
        first_epoch = decode_value(store.read_record("first_epoch") or b"", int) or 0
        epoch = max(0, first_epoch, *(item for item in store.list_snapshots() if store.read_record(f"entry/{item}")))
    while store.read_record(f"entry/{epoch + 1}"):
        epoch += 1
    return epoch


def read_required_blob(store: Store, epoch: int, digest: bytes) -> bytes:
    if (blob := store.read_blob(digest)) is None:
        error = MissingBlobError(epoch, f"the delta slice or snapshot chunk {digest.hex()} is missing or corrupt")
        error.digest = digest
        raise error
    return blob


def read_state_record(store: Store, epoch: int) -> bytes:
    if len(data := store.read_record(f"state/{epoch}") or b"") <= 1:  # A pruned state is stored as nil.
        raise MissingRecordError(epoch, "the chain state is missing or corrupt")
    return data


def iterate_missing_blobs(store: Store, root: bytes, reads_leaves: bool) -> Iterator[bytes]:
    """Yield the digests that a download of a tree must fetch next. `reads_leaves` also finds corrupt ones."""
    if (index_blob := store.read_blob(root)) is None:
        yield root
        return
    has_leaves, digests = parse_index_blob(index_blob)
    for digest in digests:
        if not has_leaves:
            yield from iterate_missing_blobs(store, digest, reads_leaves)
        elif store.read_blob(digest) is None if reads_leaves else not store.has_blob(digest):
            yield digest


class Archive:
    """Thread-safe. Reads raise ChainError, naming the epoch, for data that is missing or corrupt."""

    def __init__(self, rules: ChainRules, store: Store) -> None:
        self.rules, self.store, self.layout = rules, store, StorageLayout(rules.genesis.config, rules.genesis.plan)
        self.trusted_checkpoint: tuple[int, bytes] | None = None

    def read_value(self, key: str, value_type: type[Value]) -> Value | None:
        return decode_value(self.store.read_record(key) or b"", value_type)

    def write_values(self, values: Mapping[str, object], blobs: Iterable[bytes] = ()) -> None:
        self.store.write_batch({key: msgspec.msgpack.encode(value) for key, value in values.items()}, blobs)

    def read_latest_epoch(self) -> int:
        """Return the epoch of the last stored entry. During a resync, its slices may not be stored yet."""
        return find_latest_epoch(self.store)

    def read_first_epoch(self) -> int:
        """Return the epoch to which the ledger last skipped. Earlier entries are stored only in part."""
        return self.read_value("first_epoch", int) or 0

    def read_late_proofs(self) -> list[LateProof]:
        """Return the proofs that arrived after the run had finished."""
        return self.read_value(LATE_PROOFS_KEY, list[LateProof]) or []

    def find_late_proofs(self) -> list[LateProof] | None:
        """Return None if the record is damaged. Only a caller that collects the proofs again may continue then."""
        try:
            return self.read_late_proofs()
        except CorruptRecordError:
            return None

    def encode_entry(
        self, parent: ChainState, entry: LedgerEntry, state: ChainState, is_latest: bool = True
    ) -> tuple[dict[str, object], list[bytes]]:
        """Return the values and blobs that store a verified entry, given the states before and after it."""
        values: dict[str, object] = {f"entry/{state.epoch}": entry}
        if is_latest:
            values["latest_epoch"] = state.epoch
        precedes_snapshot = is_latest and (state.epoch + 1) % self.layout.state_interval_epochs == 0
        if precedes_snapshot or state.epoch % self.layout.segment_epochs == 0:
            values |= self.encode_state(state)
            old_epoch = state.epoch - 2 * self.layout.segment_epochs
            if old_epoch > self.read_first_epoch() and old_epoch % self.layout.segment_epochs:
                values[f"state/{old_epoch}"] = None
        inner_nodes = encode_new_nodes(parent.history_peaks, state.epoch, state.block_hash)
        return values, [msgspec.msgpack.encode(entry.block), *inner_nodes]

    def encode_state(self, state: ChainState) -> dict[str, object]:
        return {f"state/{state.epoch}": msgspec.Raw(state.encode_fields())}

    def encode_skip(self, state: ChainState) -> dict[str, object]:
        return self.encode_state(state) | {"first_epoch": state.epoch, "latest_epoch": state.epoch}

    def find_entry(self, epoch: int) -> LedgerEntry | None:
        entry = self.read_value(f"entry/{epoch}", LedgerEntry)
        return entry if entry and 0 < epoch == entry.block.epoch else None

    def read_entry(self, epoch: int) -> LedgerEntry:
        if (entry := self.find_entry(epoch)) is None:
            raise MissingRecordError(epoch, "the block or its certificate is missing or corrupt")
        return entry

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        return read_required_blob(self.store, epoch, digest)

    def read_ancestor_block(self, state: ChainState, epoch: int) -> Block:
        """Return the block of `epoch` that the mountain range of `state` proves."""
        read_blob = functools.partial(self.read_blob, epoch)
        digest = find_leaf(state.history_peaks, state.epoch + 1, epoch, read_blob)
        return msgspec.msgpack.decode(read_blob(digest), type=Block)

    def read_weights_root(self, epoch: int) -> bytes:
        predecessor = self.rules.genesis.predecessor
        return predecessor.weights_root if predecessor and epoch == 0 else self.read_entry(epoch).block.weights_root

    def read_history_path(self, epoch: int, state: ChainState | None = None) -> list[bytes]:
        """Return the inner nodes above `epoch` in the mountain range of `state`, by default the latest."""
        state = state or self.read_state(self.read_latest_epoch())
        return read_leaf_path(state.history_peaks, state.epoch + 1, epoch, functools.partial(self.read_blob, epoch))

    def read_parent_state(self, block: Block) -> ChainState:
        return decode_parent_state(block, self.read_state(block.epoch - 1).encode_fields())

    def list_missing_parts(self, entry: LedgerEntry) -> list[bytes]:
        return [digest for digest in list_part_digests(entry.manifest) if self.store.read_blob(digest) is None]

    def read_encoded_state(self, epoch: int) -> bytes:
        return read_state_record(self.store, epoch)

    def find_stored_state(self, epoch: int) -> ChainState | None:
        if not epoch:
            return self.rules.create_initial_state()
        try:
            state = decode_state(self.store.read_record(f"state/{epoch}") or b"")
        except ValueError:
            return None
        return state if state.epoch == epoch else None

    def read_nearest_state(self, epoch: int) -> ChainState:
        """Return the state of `epoch`, or the one before the first missing entry that it depends on."""
        starts = self.layout.list_state_epochs(epoch)
        if (state := next(filter(None, map(self.find_stored_state, starts)), None)) is None:
            raise MissingRecordError(epoch, "the chain state is missing or corrupt")
        first_entry = self.find_entry(state.epoch + 1) if state.epoch < epoch else None
        if first_entry and first_entry.block.state_root != state.state_root:  # The rules assume a consistent state.
            raise MissingRecordError(epoch, f"the chain state of epoch {state.epoch} or the next block is corrupt")
        while state.epoch < epoch and (entry := self.find_entry(state.epoch + 1)):
            state = self.rules.apply_entry(state, entry)
        return state

    def read_state(self, epoch: int) -> ChainState:
        if (state := self.read_nearest_state(epoch)).epoch < epoch:
            raise MissingRecordError(state.epoch + 1, "the block or its certificate is missing or corrupt")
        return state

    def advance_tip(self, learner: Learner, tip: Tip, adopted: Checkpoint | None = None) -> Tip:
        """`adopted` is the older checkpoint that the next block adopts, if the caller has it."""
        epoch = tip.state.epoch + 1
        entry = self.read_entry(epoch)
        payloads = {digest: self.read_blob(epoch, digest) for digest in list_part_digests(entry.manifest)}
        parent = adopt_weights(tip, lambda change: adopted or self.read_adopted_checkpoint(learner, change))
        checkpoint = apply_manifest(learner, parent, entry.manifest, payloads)
        return Tip(self.rules.apply_entry(tip.state, entry), checkpoint)

    def read_adopted_checkpoint(self, learner: Learner, change: AdoptWeights) -> Checkpoint:
        """Recompute it from the deltas if its snapshot is not stored."""
        epoch = change.source_epoch
        with contextlib.suppress(ChainError):
            return learner.deserialize_checkpoint(
                read_chunks(change.weights_root, functools.partial(self.read_blob, epoch))
            )
        tip = skip_replaced_weights(self.read_nearest_snapshot(learner, epoch), self.read_state(epoch), self.read_state)
        while tip.state.epoch < epoch:
            tip = self.advance_tip(learner, tip)
        return tip.checkpoint

    def read_snapshot(self, learner: Learner, epoch: int) -> Tip:
        chunks = read_chunks(self.read_weights_root(epoch), lambda digest: self.read_blob(epoch, digest))
        return Tip(self.read_state(epoch), learner.deserialize_checkpoint(chunks))

    def read_nearest_snapshot(self, learner: Learner, epoch: int) -> Tip:
        """Return the latest intact snapshot up to `epoch`, or the initial checkpoint."""
        for snapshot_epoch in reversed(self.store.list_snapshots()):
            if snapshot_epoch <= epoch:
                try:
                    return self.read_snapshot(learner, snapshot_epoch)
                except ChainError:
                    continue
        if self.rules.genesis.predecessor:
            return self.read_snapshot(learner, 0)
        return Tip(self.rules.create_initial_state(), learner.create_initial_checkpoint())

    def read_latest_tip(self, learner: Learner) -> Tip:
        """Return the latest tip that the stored snapshots and slices reach."""
        tip = self.read_nearest_snapshot(learner, self.read_latest_epoch())
        with contextlib.suppress(ChainError):
            while True:
                tip = self.advance_tip(learner, tip)
        return tip

    def replace_snapshot(self, learner: Learner, tip: Tip) -> None:
        """Store a snapshot, and delete none of another epoch."""
        chunk_bytes = self.rules.genesis.plan.chunk_bytes
        chunks = map(bytes, split_chunks(learner.serialize_checkpoint(tip.checkpoint), chunk_bytes))
        index_blobs = build_index_blobs(learner.serialize_checkpoint(tip.checkpoint), chunk_bytes)
        self.store.write_snapshot(tip.state.epoch, itertools.chain(chunks, index_blobs))

    def write_snapshot(self, learner: Learner, tip: Tip, requested_epochs: Sequence[int] = ()) -> None:
        """Store a snapshot, and delete old ones but the first `requested_epochs`. The deltas can reproduce them."""
        self.replace_snapshot(learner, tip)
        stored = self.store.list_snapshots()
        retained = {0, *stored[-self.layout.retained_snapshot_count :]}
        depth = self.rules.genesis.config.mesh.pipeline_depth
        for base_epoch in list_audit_base_epochs(tip.state, self.rules.genesis.config.mesh):
            retained.update([epoch for epoch in stored if epoch <= base_epoch][-1:])
        assignment = tip.state.assignments[0]  # After a restart, the trainer replays its group's residual.
        starts = [find_sketch_start(assignment.epoch, item) for item in assignment.residual_start_epochs]
        retained.update([epoch for epoch in stored if epoch <= min(starts) - depth][-1:])
        # The oldest retained snapshot may precede the latest adoption.
        adoptions = filter(None, (find_upcoming_adoption(tip.state), tip.state.controls.adoption))
        retained.update(change.source_epoch for change in adoptions)
        retained.update(list_prepared_epochs(tip.state))  # A withdrawn adoption that is repeated activates at once.
        requested = [epoch for epoch in requested_epochs if epoch in stored and epoch not in retained]
        for epoch in set(stored) - {*retained, *requested[:MAX_REQUESTED_SNAPSHOT_COUNT]}:
            self.store.delete_snapshot(epoch)

    def iterate_missing_blobs(self, root: bytes, reads_leaves: bool = False) -> Iterator[bytes]:
        return iterate_missing_blobs(self.store, root, reads_leaves)

    def delete_loose_tree(self, root: bytes) -> None:
        """Delete the downloaded blobs of a tree. Children go first, so that an interrupted call can be repeated."""
        if index_blob := self.store.read_blob(root):
            has_leaves, digests = parse_index_blob(index_blob)
            for digest in () if has_leaves else digests:
                self.delete_loose_tree(digest)
            self.store.delete_blobs([*digests, root])
