"""Verifies a chain from its genesis: certificates, weights roots, and the replay of every update and merge.

A group's residual passes through every epoch of its era, merged or not. Training therefore runs ahead in parallel,
and the sketches follow in epoch order.
"""

import collections
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from loom_mesh.audit.change_pool import Change, LearnerFactory, StagedLearner, SubmitTask, open_change_pool
from loom_mesh.audit.ledger import ChainSource, create_initial_tip, iterate_checkpoints, iterate_ledger
from loom_mesh.audit.merges import list_merged_groups, recompute_slice
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.checkpoints import create_commitment, create_task
from loom_mesh.chain.records import LedgerEntry, hash_block
from loom_mesh.chain.transition import ChainError
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, Update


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


class _PendingEpoch(NamedTuple):
    entry: LedgerEntry
    base: Checkpoint
    starts_era: bool
    tasks: list[Task]
    changes: list[Callable[[], Change]]


def verify_chain(
    source: ChainSource,
    create_learner: LearnerFactory,
    *,
    last_epoch: int | None = None,
    worker_count: int = 1,
    stop_at_failure: bool = True,
    on_epoch: Callable[[int], object] = lambda epoch: None,
) -> Verification:
    """The chain is valid if the result has no `failures`. An invalid or missing record always ends the verification."""
    genesis = source.rules.genesis
    last_epoch = source.read_latest_epoch() if last_epoch is None else last_epoch
    result = Verification(0, genesis.run_id)
    try:
        _check_records(source, last_epoch)
        learner = create_learner()
        with open_change_pool(learner, create_learner, worker_count) as submit_task:
            lookahead = 2 * (worker_count - 1) // genesis.plan.group_count + (worker_count > 1)
            pending_epochs = _read_ahead(_submit_epochs(source, learner, last_epoch, submit_task), lookahead)
            for entry, updates in _sketch_epochs(learner, pending_epochs):
                result.last_epoch, result.last_hash = entry.block.epoch, hash_block(entry.block)
                result.update_count += len(list_merged_groups(entry.manifest))
                result.slice_count += sum(item is not None for item in entry.manifest)
                result.failures += _compare_epoch(learner, genesis.plan.fan_ins, entry, updates)
                if result.failures and stop_at_failure:
                    break
                on_epoch(result.last_epoch)
    except ChainError as error:
        result.failures.append(Failure(error.epoch, None, error.reason))
    return result


def _check_records(source: ChainSource, last_epoch: int) -> None:
    """Find damaged records at once, not after replaying all epochs before them."""
    for entry, state in iterate_ledger(source, last_epoch):
        for item in filter(None, entry.manifest):
            source.read_blob(state.epoch, item.digest)


def _submit_epochs(
    source: ChainSource, learner: Learner, last_epoch: int, submit_task: SubmitTask
) -> Iterator[_PendingEpoch]:
    genesis = source.rules.genesis
    bases = collections.deque([create_initial_tip(source.rules, learner)], genesis.config.mesh.pipeline_depth)
    for entry, tip in iterate_checkpoints(source, learner, bases[0], last_epoch):
        epoch, (state, base) = entry.block.epoch, bases[0]
        bases.append(tip)
        tasks = [create_task(state, epoch, group) for group in range(genesis.plan.group_count)]
        starts_era = state.get_assignment(epoch).era.start_epoch == epoch
        yield _PendingEpoch(entry, base, starts_era, tasks, [submit_task(base, task) for task in tasks])


def _read_ahead(pending_epochs: Iterable[_PendingEpoch], epoch_count: int) -> Iterator[_PendingEpoch]:
    queue: collections.deque[_PendingEpoch] = collections.deque()
    for pending in pending_epochs:
        queue.append(pending)
        if len(queue) > epoch_count:
            yield queue.popleft()
    yield from queue


def _sketch_epochs(
    learner: StagedLearner, pending_epochs: Iterable[_PendingEpoch]
) -> Iterator[tuple[LedgerEntry, Mapping[int, Update]]]:
    updates: dict[int, Update] = {}
    for pending in pending_epochs:
        for group, (task, wait_for_change) in enumerate(zip(pending.tasks, pending.changes, strict=True)):
            residual: Residual | None = None if pending.starts_era else updates[group].residual
            updates[group] = learner.sketch_change(pending.base, task, wait_for_change(), residual)
        yield pending.entry, updates


def _compare_epoch(
    learner: Learner, fan_ins: Sequence[int], entry: LedgerEntry, updates: Mapping[int, Update]
) -> list[Failure]:
    epoch = entry.block.epoch
    failures = [
        Failure(epoch, group, f"the update of group {group} does not replay to its commitment")
        for group, item in enumerate(entry.manifest)
        if item and item.commitment and item.commitment != create_commitment(updates[group])
    ]
    if failures:  # The merges of an invalid update differ too.
        return failures
    for index, item in enumerate(entry.manifest):
        if item is None:
            continue
        mask = decode_mask(item.contributors)
        sketch_slices = {group: update.slices[index] for group, update in updates.items() if mask >> group & 1}
        payload = recompute_slice(learner, fan_ins, epoch, index, sketch_slices)
        if payload is None or mask >> len(updates) or hash_bytes(payload) != item.digest:
            reason = f"delta slice {index} is not the merge of the sketches of groups {list(sketch_slices)}"
            failures.append(Failure(epoch, index, reason))
    return failures
