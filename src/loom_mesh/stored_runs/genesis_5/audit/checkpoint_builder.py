"""The `CheckpointBuilder` of an archive."""

import functools
from collections.abc import Callable, Iterator

from loom_mesh.stored_runs.genesis_5.audit.restore import restore_deltas
from loom_mesh.stored_runs.genesis_5.chain.checkpoints import Tip, skip_replaced_weights
from loom_mesh.stored_runs.genesis_5.learning.interface import Learner
from loom_mesh.stored_runs.genesis_5.storage.archive import Archive


class ArchiveCheckpointBuilder:
    def __init__(self, archive: Archive, create_learner: Callable[[], Learner]) -> None:
        self._archive, self._get_learner = archive, functools.cache(create_learner)

    def get_epoch(self, tip: Tip) -> int:
        return tip.state.epoch

    def get_adopted_epoch(self, tip: Tip) -> int | None:
        change = tip.state.assignments[0].adoption
        return change.source_epoch if change else None

    def read_nearest_snapshot(self, epoch: int) -> Tip:
        return self._archive.read_nearest_snapshot(self._get_learner(), epoch)

    def skip_replaced_weights(self, tip: Tip, epoch: int) -> Tip:
        return skip_replaced_weights(tip, self._archive.read_state(epoch), self._archive.read_state)

    def advance_tip(self, tip: Tip, adopted: Tip | None) -> Tip:
        return self._archive.advance_tip(self._get_learner(), tip, adopted.checkpoint if adopted else None)

    def serialize_checkpoint(self, tip: Tip) -> Iterator[bytes | memoryview]:
        return self._get_learner().serialize_checkpoint(tip.checkpoint)

    def restore_deltas(self, is_cancelled: Callable[[], bool]) -> Iterator[int]:
        return restore_deltas(self._archive, self._get_learner(), is_cancelled)
