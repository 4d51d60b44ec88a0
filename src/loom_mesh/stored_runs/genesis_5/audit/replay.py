"""Replays the tasks of groups in order, and passes each group's residual on until its era ends."""

import dataclasses
from collections.abc import Callable, Container, Iterator
from typing import Generic, TypeVar

from loom_mesh.stored_runs.genesis_5.chain.checkpoints import Tip, create_task
from loom_mesh.stored_runs.genesis_5.chain.genesis import Genesis
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint, Learner, Task, Update
from loom_mesh.stored_runs.genesis_5.storage.archive import Archive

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
