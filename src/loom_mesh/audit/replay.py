"""Replays the tasks of groups in order, and passes each group's residual on until its era ends."""

import dataclasses
import functools
from collections.abc import Callable, Container, Iterator
from typing import Generic, TypeVar

from loom_mesh.audit.merges import recompute_part
from loom_mesh.chain.audit_cases import find_replay_start, list_merge_replay_epochs
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.checkpoints import Tip, create_commitment, create_task, list_slice_digests
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import Commitment, Forgery, Manifest, Mismatch, get_commitments
from loom_mesh.chain.result_proofs import verify_attested_commitment
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, Assignment, AuditCase, ChainState
from loom_mesh.learning.interface import Checkpoint, Learner, Task, Update
from loom_mesh.learning.window import find_sketch_start
from loom_mesh.storage.archive import Archive

Result = TypeVar("Result")  # An update, or the future of one.


def get_base_epoch(genesis: Genesis, epoch: int) -> int:
    return max(0, epoch - genesis.config.mesh.pipeline_depth)


class Replayer(Generic[Result]):
    def __init__(
        self,
        genesis: Genesis,
        read_tip: Callable[[int], Tip],
        compute_update: Callable[[Checkpoint, Task, Result | None], Result],
    ) -> None:
        """The last argument of `compute_update` is the group's previous result, or None after a reset."""
        self._genesis, self._read_tip, self._compute_update = genesis, read_tip, compute_update
        self._previous: dict[int, Result] = {}

    def iterate_updates(self, epoch: int, groups: Container[int] | None = None) -> Iterator[tuple[int, Result]]:
        """Yield each of `groups`, by default all, with its update of `epoch`.

        The sketches and residuals are the chain's only if earlier calls covered the group's epochs since its reset.
        """
        state, checkpoint = self._read_tip(get_base_epoch(self._genesis, epoch))
        for group, start_epoch in enumerate(state.get_assignment(epoch).residual_start_epochs):
            if start_epoch == epoch:
                self._previous.pop(group, None)
            if groups is None or group in groups:
                task = create_task(state, epoch, group)
                self._previous[group] = self._compute_update(checkpoint, task, self._previous.get(group))
                yield group, self._previous[group]


class TipCursor:
    """Reads old tips of an archive. It keeps the last one, so ascending reads apply each delta once."""

    def __init__(self, archive: Archive, learner: Learner) -> None:
        self._archive, self._learner = archive, learner
        self.tip: Tip | None = None

    def read_tip(self, epoch: int) -> Tip:
        snapshot_epoch = max((stored for stored in self._archive.store.list_snapshots() if stored <= epoch), default=0)
        if self.tip is None or not snapshot_epoch - 1 <= self.tip.state.epoch <= epoch:
            self.tip = self._archive.read_nearest_snapshot(self._learner, epoch)
        while self.tip.state.epoch < epoch:
            self.tip = self._archive.advance_tip(self._learner, self.tip)
        return self.tip


def compute_next_update(
    learner: Learner, is_cancelled: Callable[[], bool], base: Checkpoint, task: Task, previous: Update | None
) -> Update:
    task = dataclasses.replace(task, is_cancelled=is_cancelled)
    return learner.compute_update(base, task, previous.residual if previous else None)


def _find_attested_commitment(archive: Archive, base: ChainState, epoch: int, group: int) -> Commitment | None:
    """Search the later bodies for a commitment that the manifest of `epoch` lacks."""
    verifier, assignment = archive.rules.create_verifier(base), base.get_assignment(epoch)
    for entry in filter(None, map(archive.find_entry, range(epoch + 1, epoch + 1 + RECENT_EPOCH_COUNT))):
        for item in entry.body:
            if (
                isinstance(item, Forgery)
                and item.attestation.topic.group == group
                and verify_attested_commitment(verifier, assignment, item)
            ):
                return item.statement.commitments
    return None


def _has_other_slice(assignment: Assignment, manifest: Manifest, group: int, update: Update) -> bool:
    """A captured group can attest the true commitment with a forged sketch. Gossip rounds store only averages."""
    digests = list_slice_digests(update)
    return not assignment.era.exchange.topology.row_count and any(
        item.digest != digests[item.slice_index] for item in manifest if decode_mask(item.contributors) == 1 << group
    )


def _find_forged_merge(
    archive: Archive, learner: Learner, case: AuditCase, is_cancelled: Callable[[], bool]
) -> Mismatch | None:
    """Any contributor or merger can have forged a slice of gossip rounds, so the result names no commitment."""
    genesis, cursor, start_epoch = archive.rules.genesis, TipCursor(archive, learner), find_replay_start(case)
    base = archive.read_state(get_base_epoch(genesis, case.first_epoch))
    first = base.get_assignment(case.first_epoch)
    needs_earlier_base = any(
        find_sketch_start(first.epoch, *item) < start_epoch for item in enumerate(first.residual_start_epochs)
    )
    if needs_earlier_base:  # A juror that cannot confirm a mismatch would refute it.
        return None
    replayer = Replayer(genesis, cursor.read_tip, functools.partial(compute_next_update, learner, is_cancelled))
    for epoch in list_merge_replay_epochs(case, first.era):
        updates = dict(replayer.iterate_updates(epoch))
        assignment = cursor.read_tip(get_base_epoch(genesis, epoch)).state.get_assignment(epoch)
        manifest = archive.read_entry(epoch).manifest if epoch in case.epochs else ()
        if any(recompute_part(learner, assignment, item, updates) is None for item in manifest):
            return Mismatch(epoch, assignment.task_id, b"")
    return None


def replay_case(
    archive: Archive, learner: Learner, case: AuditCase, is_cancelled: Callable[[], bool]
) -> Mismatch | None:
    """Return the earliest update of `case`, or else slice, that fails replay. Raises ChainError for a missing base."""
    genesis, cursor, residual = archive.rules.genesis, TipCursor(archive, learner), None
    for epoch in range(find_replay_start(case), case.epoch + 1):
        state, checkpoint = cursor.read_tip(get_base_epoch(genesis, epoch))
        update = learner.compute_update(checkpoint, create_task(state, epoch, case.group, is_cancelled), residual)
        assignment, residual = state.get_assignment(epoch), update.residual
        if epoch not in case.epochs:
            continue
        group, manifest = case.group, archive.read_entry(epoch).manifest
        commitment = get_commitments(manifest).get(group) or _find_attested_commitment(archive, state, epoch, group)
        if commitment and (
            commitment != create_commitment(update) or _has_other_slice(assignment, manifest, group, update)
        ):
            return Mismatch(epoch, assignment.task_id, commitment)
    return _find_forged_merge(archive, learner, case, is_cancelled)
