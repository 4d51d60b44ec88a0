"""Replays one group's tasks from a reset, to audit its update, sketch and residual."""

from collections.abc import Callable

from loom_mesh.chain.checkpoints import create_commitment, create_task
from loom_mesh.chain.state import AuditCase
from loom_mesh.learning.interface import Learner
from loom_mesh.storage.archive import Archive


def replay_case(archive: Archive, learner: Learner, case: AuditCase, is_cancelled: Callable[[], bool]) -> bool:
    """Return whether the update of `case` is valid. Raises ChainError if the archive lacks a base checkpoint."""
    depth = archive.rules.genesis.config.mesh.pipeline_depth
    tips = archive.iterate_tips(learner, max(0, case.era_start_epoch - depth))
    base, residual = next(tips), None
    for epoch in range(case.era_start_epoch, case.epoch + 1):
        if base.state.epoch < epoch - depth:
            base = next(tips)
        update = learner.compute_update(
            base.checkpoint, create_task(base.state, epoch, case.group, is_cancelled), residual
        )
        residual = update.residual
    return create_commitment(update) == case.commitment
