"""Verifies a stored run of genesis version 2, and rebuilds the weights of any of its epochs."""

import functools
import math
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from loom_mesh.crypto.blob_tree import build_index_blobs, read_chunks
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.keys import derive_update_key
from loom_mesh.errors import ChainError, MissingBlobError, MissingRecordError
from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.interface import FloatArray
from loom_mesh.storage.interface import Store
from loom_mesh.stored_runs.environment import load_initial_weights
from loom_mesh.stored_runs.genesis_2.learner.checkpoint import SketchCheckpoint
from loom_mesh.stored_runs.genesis_2.learner.initialization import create_initial_weights
from loom_mesh.stored_runs.genesis_2.learner.interface import SketchLayout, Task, WeightedSlice
from loom_mesh.stored_runs.genesis_2.learner.learner import SketchLearner, Update
from loom_mesh.stored_runs.genesis_2.learner.overflow_backend import OverflowBackend
from loom_mesh.stored_runs.genesis_2.ledger import Ledger
from loom_mesh.stored_runs.genesis_2.records import Commitment, Genesis, LedgerEntry
from loom_mesh.stored_runs.genesis_4.chain.bitmaps import decode_mask
from loom_mesh.stored_runs.genesis_4.learning.data.dataset import open_dataset
from loom_mesh.stored_runs.genesis_4.storage.archive import find_latest_epoch
from loom_mesh.stored_runs.interface import ReplayOptions

Result = TypeVar("Result")


class ReplayedEpoch(NamedTuple):
    block_hash: bytes
    update_count: int
    slice_count: int


class ReleasedRun:
    """Reads raise ChainError for data that is missing, corrupt or not certified."""

    def __init__(self, genesis: Genesis, store: Store) -> None:
        self.genesis, self.store = genesis, store

    def read_latest_epoch(self) -> int:
        return find_latest_epoch(self.store)

    def read_entry(self, epoch: int) -> LedgerEntry:
        try:
            return msgspec.msgpack.decode(self.store.read_record(f"entry/{epoch}") or b"", type=LedgerEntry)
        except msgspec.DecodeError:
            raise MissingRecordError(epoch, "the block or its certificate is missing or corrupt") from None

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        if (blob := self.store.read_blob(digest)) is None:
            error = MissingBlobError(epoch, f"the delta slice or snapshot chunk {digest.hex()} is missing or corrupt")
            error.digest = digest
            raise error
        return blob

    def read_snapshot(self, epoch: int) -> Iterator[bytes]:
        return read_chunks(self.read_entry(epoch).block.weights_root, lambda digest: self.read_blob(epoch, digest))

    def load_ledger(self, epoch: int) -> Ledger:
        ledger = Ledger(self.genesis)
        while ledger.epoch < epoch:
            ledger.append_block(self.read_entry(ledger.epoch + 1))
        return ledger


class ReleasedReplayer:
    def __init__(self, run: ReleasedRun, options: ReplayOptions) -> None:
        self._run, self._options = run, options
        self._config, self._plan = config, plan = run.genesis.config, run.genesis.plan
        slice_sizes = plan.sketch_slice_bytes, plan.delta_slice_bytes
        layout = SketchLayout(plan.group_count, config.mesh.pipeline_depth, *slice_sizes, not plan.fan_ins)
        dataset = open_dataset(config.data, config.model.vocabulary_size, options)
        self._learner = SketchLearner(config.model, config.training, layout, dataset, select_backend(options.device))
        self._overflow_learner = SketchLearner(config.model, config.training, layout, dataset, OverflowBackend())

    def load_weights(self, epoch: int) -> Mapping[str, FloatArray]:
        """Return the certified weights of `epoch`."""
        self._run.load_ledger(epoch)  # Verifies the blocks that name the roots of the snapshots and deltas.
        checkpoint = next(self._iterate_intact_snapshots(epoch), None) or self._create_initial_checkpoint()
        while checkpoint.epoch < epoch:
            entry = self._run.read_entry(checkpoint.epoch + 1)
            checkpoint = self._run_step(functools.partial(self._apply_delta, checkpoint, entry), checkpoint)
        return checkpoint.weights

    def replay_epochs(self, last_epoch: int) -> Iterator[ReplayedEpoch]:
        """Verify every certificate, weights root, stored snapshot, credited update and merge."""
        ledger, depth = Ledger(self._run.genesis), self._config.mesh.pipeline_depth
        bases = [(self._create_initial_checkpoint(), [0] * self._plan.group_count)] * depth
        updates: dict[int, Update] = {}
        replayed: dict[int, dict[int, Commitment]] = {}
        for epoch in range(1, last_epoch + 1):
            ledger.append_block(entry := self._run.read_entry(epoch))
            masks = [decode_mask(item.contributors) if item else 0 for item in entry.manifest]
            checkpoints = [checkpoint for checkpoint, _ in bases]
            apply_delta = functools.partial(self._apply_delta, checkpoints[-1], entry)
            bases.append((self._run_step(apply_delta, *checkpoints), masks))
            if epoch in self._run.store.list_snapshots():
                sum(map(len, self._run.read_snapshot(epoch)))
            replayed = {recent: commitments for recent, commitments in replayed.items() if recent in ledger.epochs}
            replay_tasks = functools.partial(self._replay_tasks, ledger, *bases.pop(0), updates, replayed)
            updates = self._run_step(replay_tasks, *checkpoints)
            self._compare_merges(entry, masks, updates)
            update_count = sum(any(mask >> group & 1 for mask in masks) for group in updates)
            yield ReplayedEpoch(ledger.block_hash, update_count, sum(item is not None for item in entry.manifest))

    def _run_step(self, step: Callable[[], Result], *checkpoints: SketchCheckpoint) -> Result:
        """After a mismatch, repeat `step` with the slower backend that also reproduces overflows, and keep that one."""
        with np.errstate(all="ignore"):
            try:
                return step()
            except ChainError as error:
                if self._learner is self._overflow_learner or isinstance(error, MissingBlobError):
                    raise
            self._learner = self._overflow_learner
            for checkpoint in checkpoints:
                checkpoint.subspace_cache.clear()
            return step()

    def _replay_tasks(
        self,
        ledger: Ledger,
        base: SketchCheckpoint,
        base_masks: list[int],
        previous: Mapping[int, Update],
        replayed: dict[int, dict[int, Commitment]],
    ) -> dict[int, Update]:
        """Return the updates of the ledger's epoch by group, and add their commitments to `replayed`."""
        epoch, record, updates = ledger.epoch, ledger.epochs[ledger.epoch], {}
        for group in range(self._plan.group_count):
            seed = hash_values("batch", record.batch_seed, group)
            task = Task(epoch, group, seed, tuple(bool(mask >> group & 1) for mask in base_masks))
            residual = previous[group].residual if epoch > record.era.start_epoch else None
            updates[group] = self._learner.compute_update(base, task, residual)
        replayed[epoch] = {group: _create_commitment(update) for group, update in updates.items()}
        try:
            _compare_commitments(ledger, replayed)
        except ChainError:
            is_finite = all(np.isfinite(update.residual.error).all() for update in updates.values())
            self._check_overflow(epoch, _has_overflow(base) or not is_finite)
            raise
        return updates

    def _check_overflow(self, epoch: int, has_overflow: bool) -> None:
        """A mismatch after an overflow shows no forgery."""
        if has_overflow and self._learner is self._overflow_learner:
            raise ValueError(
                f"epoch {epoch} cannot be replayed: the training diverged and overflowed, where only the results of "
                f"release 0.1.0 on an x86 CPU are reproduced; verify with --last-epoch {epoch - 1}, or export that "
                f"epoch or one of the snapshots {self._run.store.list_snapshots()}"
            )

    def _create_initial_checkpoint(self) -> SketchCheckpoint:
        config = self._config
        return self._learner.create_initial_checkpoint(
            load_initial_weights(config.model, config.data, config.initial_weights_hash, self._options)
            if config.initial_weights_hash
            else create_initial_weights(config.model, config.training)
        )

    def _iterate_intact_snapshots(self, last_epoch: int) -> Iterator[SketchCheckpoint]:
        for epoch in reversed(self._run.store.list_snapshots()):
            try:
                if 0 < epoch <= last_epoch:
                    yield self._learner.codec.decode_checkpoint(b"".join(self._run.read_snapshot(epoch)))
            except ChainError:
                continue

    def _read_slice(self, entry: LedgerEntry, index: int) -> WeightedSlice | None:
        if (item := entry.manifest[index]) is None:
            return None
        payload = b"".join(self._run.read_blob(entry.block.epoch, digest) for digest in item.digests)
        return WeightedSlice(payload, decode_mask(item.contributors).bit_count())

    def _apply_delta(self, parent: SketchCheckpoint, entry: LedgerEntry) -> SketchCheckpoint:
        block, slices = entry.block, [self._read_slice(entry, index) for index in range(len(entry.manifest))]
        checkpoint = self._learner.apply_delta(parent, block.epoch, slices)
        encoding = self._learner.codec.encode_checkpoint(checkpoint)
        if hash_bytes(build_index_blobs(encoding, self._plan.chunk_bytes)[-1]) != block.weights_root:
            self._check_overflow(block.epoch, _has_overflow(checkpoint))
            raise ChainError(block.epoch, f"the weights do not match weights_root={block.weights_root.hex()}")
        return checkpoint

    def _compare_merges(self, entry: LedgerEntry, masks: list[int], updates: Mapping[int, Update]) -> None:
        epoch, fan_ins = entry.block.epoch, self._plan.fan_ins

        def merge_stage(index: int, stage: int, group: int) -> WeightedSlice | None:
            if stage == 0:
                payload = updates[group].slices[index if fan_ins else 0]
                return WeightedSlice(payload, 1) if masks[index] >> group & 1 else None
            stride = math.prod(fan_ins[stage:])
            outputs = (merge_stage(index, stage - 1, group + digit * stride) for digit in range(fan_ins[stage - 1]))
            if not (inputs := [output for output in outputs if output]):
                return None
            return WeightedSlice(self._learner.merge_slices(epoch, index, inputs), sum(item.weight for item in inputs))

        for index in range(len(masks)):
            if merge_stage(index, len(fan_ins), 0 if fan_ins else index) != self._read_slice(entry, index):
                raise ChainError(epoch, f"delta slice {index} is not the merge of its contributors' sketches")


def _has_overflow(checkpoint: SketchCheckpoint) -> bool:
    steps = np.array([basis.step for basis in checkpoint.bases.dense.values()])
    return not all(np.isfinite(array).all() for array in (steps, checkpoint.overlap, *checkpoint.weights.values()))


def _create_commitment(update: Update) -> Commitment:
    sketch_hash = hash_values("sketch", list(map(hash_bytes, update.slices)), update.residual_hash)
    return derive_update_key(update.change_hash), sketch_hash


def _compare_commitments(ledger: Ledger, replayed: Mapping[int, Mapping[int, Commitment]]) -> None:
    """A later block can credit an omitted update, so all recent epochs are compared."""
    for epoch, commitments in replayed.items():
        record = ledger.epochs[epoch]
        for group, commitment in (record.commitments | record.omitted_commitments).items():
            if commitments[group] != commitment:
                raise ChainError(epoch, f"the update of group {group} does not replay to its commitment")
