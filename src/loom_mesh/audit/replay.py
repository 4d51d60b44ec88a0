"""Replays the tasks of groups in order, and passes each group's residual on until its era ends."""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Generic, TypeVar

from loom_mesh.audit.sampled_merge import read_sketch_leaves
from loom_mesh.chain.audit_cases import find_replay_start
from loom_mesh.chain.audit_records import AuditCase
from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.checkpoints import Tip, create_commitment, create_task, list_slice_digests
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.parts import build_result, restore_statement
from loom_mesh.chain.records import (
    Commitment,
    Forgery,
    Manifest,
    Mismatch,
    SketchOpening,
    Verdict,
    get_commitments,
    hash_merge_input,
)
from loom_mesh.chain.result_proofs import verify_attested_commitment
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState
from loom_mesh.learning.interface import Checkpoint, Learner, Task, Update
from loom_mesh.storage.archive import Archive

Result = TypeVar("Result")  # An update, or the future of one.
_Openings = dict[int, list[tuple[int, SketchOpening]]]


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


def _find_other_sketch(
    assignment: Assignment,
    manifest: Manifest,
    group: int,
    update: Update,
    openings: Iterable[tuple[int, SketchOpening]],
) -> bytes | None:
    """A captured group can attest the true commitment with a forged sketch. Return the hash of such a statement.

    A direct exchange stores the sketches. Gossip rounds store only averages, and `openings` name those of some merges.
    """
    topology = assignment.era.exchange.topology
    if not topology.row_count:
        entries = [item for item in manifest if decode_mask(item.contributors) == 1 << group]
        digests = list_slice_digests(update)
        is_forged = any(item.digest != digests[item.slice_index] for item in entries)
        return hash_merge_input(restore_statement(entries)) if is_forged else None
    expected = hash_merge_input(build_result(update.slices, 1 << group, create_commitment(update)).statement)
    leaves = (read_sketch_leaves(topology, manifest, role, opening).get(group) for role, opening in openings)
    return next((leaf for leaf in leaves if leaf not in (None, expected)), None)


def _read_openings(archive: Archive, case: AuditCase) -> _Openings:
    """Return the role and the unverified opening of each verdict on a merge, by the merge's epoch."""
    openings: _Openings = defaultdict(list)
    for epoch in range(case.first_epoch + 1, case.first_draw_epoch + 1):
        for item in archive.read_entry(epoch).body:
            if isinstance(item, Verdict) and item.opening:
                openings[item.epoch].append((item.role, item.opening))
    return openings


def _find_mismatch(
    archive: Archive, base: ChainState, epoch: int, group: int, update: Update, openings: _Openings
) -> Mismatch | None:
    assignment, manifest = base.get_assignment(epoch), archive.read_entry(epoch).manifest
    commitment = get_commitments(manifest).get(group) or _find_attested_commitment(archive, base, epoch, group)
    if commitment and commitment != create_commitment(update):
        return Mismatch(epoch, assignment.task_id, commitment)
    statement_hash = _find_other_sketch(assignment, manifest, group, update, openings.get(epoch, ()))
    return Mismatch(epoch, assignment.task_id, statement_hash) if statement_hash else None


def replay_case(
    archive: Archive, learner: Learner, case: AuditCase, is_cancelled: Callable[[], bool]
) -> Iterator[Mismatch | None]:
    """Yield once per delta and task: the mismatch if that is an update of `case` that fails replay, or None.

    Raises ChainError for a missing base or block.
    """
    genesis, cursor, residual = archive.rules.genesis, TipCursor(archive, learner), None
    openings, first_base_epoch = _read_openings(archive, case), get_base_epoch(genesis, find_replay_start(case))
    cursor.tip = archive.read_nearest_snapshot(learner, first_base_epoch)
    for epoch in range(cursor.tip.state.epoch + 1, first_base_epoch):
        cursor.read_tip(epoch)
        yield None
    for epoch in range(find_replay_start(case), case.epoch + 1):
        state, checkpoint = cursor.read_tip(get_base_epoch(genesis, epoch))
        task = dataclasses.replace(
            create_task(state, epoch, case.group, is_cancelled), can_release_residual=lambda: True
        )
        update = learner.compute_update(checkpoint, task, residual)
        residual = update.residual
        yield _find_mismatch(archive, state, epoch, case.group, update, openings) if epoch in case.epochs else None
