"""Verifies a chain from its genesis: certificates, weights roots, and the replay of every update and merge.

An update that was not merged is replayed only if its residual passes into a merged one.
"""

import collections
import functools
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import NamedTuple

from loom_mesh.audit.ledger import (
    ChainSource,
    iterate_checkpoints,
    iterate_ledger,
    load_verified_state,
    load_verified_tip,
)
from loom_mesh.audit.light_client import LightClient
from loom_mesh.audit.merges import recompute_part
from loom_mesh.audit.replay import Replayer, get_base_epoch
from loom_mesh.audit.update_pool import LearnerFactory, SubmitUpdate, open_update_pool
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.checkpoints import Tip, create_commitment
from loom_mesh.chain.credit import MAX_OMITTED_EPOCHS, is_valid_period_key, list_attested_periods
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import Commitment, LedgerEntry, hash_block, list_merged_groups, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.errors import ChainError
from loom_mesh.learning.interface import Learner, Update
from loom_mesh.learning.window import find_sketch_start
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.interface import ProgressTracker
from loom_mesh.stored_runs.progress import ProgressLog


class Failure(NamedTuple):
    epoch: int
    group: int | None  # The group whose update or merge differs; None for an invalid or missing record.
    reason: str


@dataclass
class Verification:
    last_epoch: int  # The last epoch replayed.
    last_hash: bytes
    update_count: int = 0  # Merged updates replayed.
    slice_count: int = 0
    failures: list[Failure] = field(default_factory=list)
    record_error: ChainError | None = None  # The cause of the failure without a group.


class _PendingEpoch(NamedTuple):
    entry: LedgerEntry
    state: ChainState
    updates: dict[int, Future[Update]]  # By group.

    def wait_for_updates(self) -> dict[int, Update]:
        return {group: future.result() for group, future in self.updates.items()}


def verify_chain(
    source: ChainSource,
    create_learner: LearnerFactory,
    *,
    last_epoch: int | None = None,
    replayed_epochs: range | None = None,
    worker_count: int = 1,
    stop_at_failure: bool = True,
    on_epoch: Callable[[int], object] = lambda epoch: None,
) -> Verification:
    """The chain is valid if the result has no `failures`. An invalid or missing record always ends the verification.

    `replayed_epochs` limits the replay to whole eras, so that several machines can share the work.
    """
    genesis = source.rules.genesis
    last_epoch = source.read_latest_epoch() if last_epoch is None else last_epoch
    result = Verification(0, genesis.run_id)
    change_hashes: dict[int, dict[int, bytes]] = {}
    try:
        list_groups = functools.partial(_list_used_groups, _check_records(source, last_epoch))
        learner = create_learner()
        epochs = replayed_epochs or range(1, last_epoch + 1)
        tip = load_verified_tip(source, learner, get_base_epoch(genesis, epochs.start), lambda _, items: items)
        parent = load_verified_state(source, epochs.start - 1)
        with open_update_pool(learner, create_learner, worker_count) as submit_update:
            pending_epochs = _submit_epochs(source, learner, tip, epochs, submit_update, list_groups)
            for pending in _read_ahead(pending_epochs, worker_count):
                entry, updates = pending.entry, pending.wait_for_updates()
                result.last_epoch, result.last_hash = entry.block.epoch, hash_block(entry.block)
                result.update_count += len(list_merged_groups(entry.manifest))
                result.slice_count += len(entry.manifest)
                result.failures += _compare_epoch(learner, parent.assignments[0], entry, updates)
                change_hashes[result.last_epoch] = {group: update.change_hash for group, update in updates.items()}
                result.failures += _compare_credit(parent, pending.state, epochs, change_hashes)
                parent = pending.state
                if result.failures and stop_at_failure:
                    return result
                on_epoch(result.last_epoch)
        for _, state in iterate_ledger(source, last_epoch, parent):
            result.failures += _compare_credit(parent, state, epochs, change_hashes)
            parent = state
    except ChainError as error:
        result.record_error = error
        result.failures.append(Failure(error.epoch, None, error.reason))
    return result


def find_merging_epoch(source: ChainSource, epoch: int, group: int) -> int:
    """Return the epoch of the merged update into which the residual of an omitted one passes, or else `epoch`."""
    parent = load_verified_state(source, epoch - 1)
    start_epochs = parent.assignments[0].residual_start_epochs[group : group + 1]
    last_epoch = min(epoch + MAX_OMITTED_EPOCHS, source.read_latest_epoch())
    for entry, state in iterate_ledger(source, last_epoch, parent):
        is_same_residual = state.recent[-1].assignment.residual_start_epochs[group : group + 1] == start_epochs
        if is_same_residual and group in list_merged_groups(entry.manifest):
            return state.epoch
    return epoch


def replay_update(
    source: ChainSource,
    create_learner: LearnerFactory,
    epoch: int,
    group: int,
    *,
    worker_count: int = 1,
    track_progress: ProgressTracker = lambda description, epochs: epochs,
) -> tuple[Commitment, Commitment]:
    """Return the chain's commitment to an update, and the replayed one.

    If the block lacks the slice with the commitment, return instead the digests of a slice that averages the update.
    """
    entry, state = LightClient(source).read_epoch(epoch)
    merged = state.recent[-1]
    if group >= (group_count := len(merged.commitments)):
        raise ValueError(f"{group=} must be below the {group_count=} of {epoch=}")
    if group not in (merged_groups := list(list_merged_groups(entry.manifest))):
        raise ValueError(f"{epoch=} has no merged update of {group=}; it has those of groups {merged_groups}")
    commitment, start_epochs = merged.commitments[group], merged.assignment.residual_start_epochs
    groups = [group] if commitment else merged_groups
    epochs = range(min(find_sketch_start(epoch, start_epochs[item]) for item in groups), epoch + 1)

    def list_groups(assignment: Assignment) -> set[int]:
        return {item for item in groups if start_epochs[item] <= assignment.epoch}

    learner = create_learner()
    base_epoch = get_base_epoch(source.rules.genesis, epochs[0])
    tip = load_verified_tip(source, learner, base_epoch, track_progress)
    with open_update_pool(learner, create_learner, min(worker_count, len(epochs))) as submit_update:
        pending_epochs = _read_ahead(
            _submit_epochs(source, learner, tip, epochs, submit_update, list_groups), worker_count
        )
        for _, pending in zip(track_progress("Replaying", epochs), pending_epochs, strict=True):
            updates = pending.wait_for_updates()
    if commitment:
        return commitment, create_commitment(updates[group])
    part = next(item for item in entry.manifest if decode_mask(item.contributors) >> group & 1)
    return part.digest, hash_bytes(recompute_part(learner, merged.assignment, part, updates) or b"")


def check_snapshots(archive: Archive, last_epoch: int) -> None:
    """Raise ChainError if a stored snapshot up to `last_epoch` does not hash to its block's `weights_root`."""
    for epoch in [epoch for epoch in archive.store.list_snapshots() if epoch <= last_epoch]:
        root = archive.read_weights_root(epoch)
        try:
            collections.deque(read_chunks(root, functools.partial(archive.read_blob, epoch)), maxlen=0)
        except ChainError:
            if epoch in archive.store.list_snapshots():  # A running node deletes old snapshots.
                raise ChainError(epoch, f"the stored snapshot does not match weights_root={root.hex()}") from None


def _check_records(source: ChainSource, last_epoch: int) -> dict[tuple[int, int], int]:
    """Find damaged records before any replay. Return the last merged epoch, by group and residual start epoch."""
    last_merged_epochs = {}
    parent = source.rules.create_initial_state()
    progress = ProgressLog("checked the blocks and deltas up to epoch %d of %d; the replay follows", last_epoch)
    for entry, state in iterate_ledger(source, last_epoch):
        if entry.block.beacon_signature and not source.rules.is_valid_header(parent, entry.block):
            raise ChainError(state.epoch, "the beacon_signature is not that of the block's leader")
        committed_groups = {group for item in entry.manifest for group, _ in item.commitments}
        used_groups = committed_groups.union(list_merged_groups(entry.manifest))
        for group, start_epoch in enumerate(parent.assignments[0].residual_start_epochs):
            if group in used_groups:
                last_merged_epochs[group, start_epoch] = state.epoch
        parent = state
        for digest in list_part_digests(entry.manifest):
            source.read_blob(state.epoch, digest)
        progress.report_epoch(state.epoch)
    return last_merged_epochs


def _list_used_groups(last_merged_epochs: Mapping[tuple[int, int], int], assignment: Assignment) -> set[int]:
    """A credit period ends at a merged update and spans no reset, so the result covers all credited tasks too."""
    return {
        group
        for group, start_epoch in enumerate(assignment.residual_start_epochs)
        if assignment.epoch <= last_merged_epochs.get((group, start_epoch), 0)
    }


def _submit_epochs(
    source: ChainSource,
    learner: Learner,
    first_base: Tip,
    epochs: range,
    submit_update: SubmitUpdate,
    list_groups: Callable[[Assignment], Container[int]],
) -> Iterator[_PendingEpoch]:
    genesis, tips = source.rules.genesis, collections.deque([first_base])

    def read_tip(epoch: int) -> Tip:
        while tips[0].state.epoch < epoch:
            tips.popleft()
        return tips[0]

    replayer = Replayer(genesis, read_tip, submit_update)
    for entry, tip in iterate_checkpoints(source, learner, first_base, epochs.stop - 1):
        tips.append(tip)
        if entry.block.epoch in epochs:
            groups = list_groups(tip.state.recent[-1].assignment)
            yield _PendingEpoch(entry, tip.state, dict(replayer.iterate_updates(entry.block.epoch, groups)))


def _read_ahead(pending_epochs: Iterable[_PendingEpoch], worker_count: int) -> Iterator[_PendingEpoch]:
    """Submit up to two tasks per worker before yielding the oldest epoch."""
    queue: collections.deque[_PendingEpoch] = collections.deque()
    for pending in pending_epochs:
        queue.append(pending)
        while queue and (
            (len(queue) - 1) * len(pending.updates) >= 2 * (worker_count - 1)
            or all(update.done() for update in queue[0].updates.values())
        ):
            yield queue.popleft()
    yield from queue


def _compare_credit(
    parent: ChainState, state: ChainState, epochs: range, change_hashes: dict[int, dict[int, bytes]]
) -> list[Failure]:
    """Check the periods in `epochs` that the block of `state` credits first. Hashes are by epoch and group."""
    first_epoch = min([state.epoch - MAX_OMITTED_EPOCHS, *(period.first_epoch for period in state.credit_periods)])
    for epoch in [epoch for epoch in change_hashes if epoch < first_epoch]:
        del change_hashes[epoch]
    return [
        Failure(
            period.first_epoch,
            period.group,
            f"the credited updates of group {period.group} up to epoch {period.last_epoch} do not replay",
        )
        for period in list_attested_periods(parent, state)
        if period.first_epoch in epochs
        if not is_valid_period_key(period, {epoch: change_hashes[epoch][period.group] for epoch in period.epochs})
    ]


def _compare_epoch(
    learner: Learner, assignment: Assignment, entry: LedgerEntry, updates: Mapping[int, Update]
) -> list[Failure]:
    epoch = entry.block.epoch
    failures = [
        Failure(epoch, group, f"the update of group {group} does not replay to its commitment")
        for group, commitment in sorted({pair for item in entry.manifest for pair in item.commitments})
        if group not in updates or commitment != create_commitment(updates[group])
    ]
    if failures:  # The merges of an invalid update differ too.
        return failures
    for index, item in enumerate(entry.manifest):
        if recompute_part(learner, assignment, item, updates) is None:
            groups = [group for group in updates if decode_mask(item.contributors) >> group & 1]
            reason = f"delta slice {index} is not the merge of the sketches of groups {groups}"
            failures.append(Failure(epoch, index, reason))
    return failures
