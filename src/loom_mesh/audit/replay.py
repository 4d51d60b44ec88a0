"""Replays the tasks of groups in order, and passes each group's residual on until its era ends."""

import dataclasses
import functools
from collections.abc import Callable, Iterator
from typing import Generic, TypeVar

from loom_mesh.chain.checkpoints import Tip, create_commitment, create_task
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.state import AuditCase
from loom_mesh.learning.interface import Checkpoint, Learner, Task, Update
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

    def iterate_updates(self, epoch: int, only_group: int | None = None) -> Iterator[tuple[int, Result]]:
        """Yield each group with its update of `epoch`.

        The sketches and residuals are the chain's only if the preceding calls covered all earlier epochs of the era.
        """
        state, checkpoint = self._read_tip(get_base_epoch(self._genesis, epoch))
        for group, start_epoch in enumerate(state.get_assignment(epoch).residual_start_epochs):
            if start_epoch == epoch:
                self._previous.pop(group, None)
            if only_group in (None, group):
                task = create_task(state, epoch, group)
                self._previous[group] = self._compute_update(checkpoint, task, self._previous.get(group))
                yield group, self._previous[group]


class TipCursor:
    """Reads old tips of an archive. It keeps the last one, so ascending reads apply each delta once."""

    def __init__(self, archive: Archive, learner: Learner) -> None:
        self._archive, self._learner = archive, learner
        self._tip: Tip | None = None

    def read_tip(self, epoch: int) -> Tip:
        if self._tip is None or self._tip.state.epoch > epoch:
            self._tip = self._archive.read_nearest_snapshot(self._learner, epoch)
        while self._tip.state.epoch < epoch:
            self._tip = self._archive.advance_tip(self._learner, self._tip)
        return self._tip

    def release_tip(self) -> None:
        self._tip = None


def compute_next_update(
    learner: Learner, is_cancelled: Callable[[], bool], base: Checkpoint, task: Task, previous: Update | None
) -> Update:
    task = dataclasses.replace(task, is_cancelled=is_cancelled)
    return learner.compute_update(base, task, previous.residual if previous else None)


def replay_case(archive: Archive, learner: Learner, case: AuditCase, is_cancelled: Callable[[], bool]) -> bool:
    """Return whether the update of `case` is valid. Raises ChainError if the archive lacks a base checkpoint."""
    genesis, cursor = archive.rules.genesis, TipCursor(archive, learner)
    replayer = Replayer(genesis, cursor.read_tip, functools.partial(compute_next_update, learner, is_cancelled))
    for epoch in range(case.residual_start_epoch, case.epoch + 1):
        updates = dict(replayer.iterate_updates(epoch, case.group))
    return case.group in updates and create_commitment(updates[case.group]) == case.commitment
