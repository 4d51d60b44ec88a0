"""Recomputes the deltas that an archive lacks. They are a function of the ledger and the public training data."""

import itertools
from collections.abc import Iterator, Mapping

from loom_mesh.audit.merges import recompute_parts
from loom_mesh.chain.checkpoints import create_task
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.transition import ChainError
from loom_mesh.learning.interface import Learner, Update
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError


def restore_deltas(archive: Archive, learner: Learner) -> Iterator[int]:
    """After each task or delta, yield the epoch up to which all deltas are stored. Raises ChainError at the end."""
    genesis, tips = archive.rules.genesis, archive.iterate_tips(learner, 0)
    base, replayed_epoch = next(tips), 0
    updates: dict[int, Update] = {}
    for epoch in itertools.count(1):
        entry = archive.read_entry(epoch)
        if archive.list_missing_parts(entry):
            era_start_epoch = archive.read_state(epoch).recent[-1].assignment.era.start_epoch
            for task_epoch in range(max(era_start_epoch, replayed_epoch + 1), epoch + 1):
                while base.state.epoch < task_epoch - genesis.config.mesh.pipeline_depth:
                    base = next(tips)
                    yield epoch - 1
                for group in range(genesis.plan.group_count):
                    residual = updates[group].residual if task_epoch > era_start_epoch else None
                    task = create_task(base.state, task_epoch, group)
                    updates[group] = learner.compute_update(base.checkpoint, task, residual)
                    yield epoch - 1
            replayed_epoch = epoch
            _store_delta(archive, learner, entry, updates)
        yield epoch


def _store_delta(archive: Archive, learner: Learner, entry: LedgerEntry, updates: Mapping[int, Update]) -> None:
    for index in [index for index, item in enumerate(entry.manifest) if item]:
        if (parts := recompute_parts(learner, archive.rules.genesis.plan, entry, index, updates)) is None:
            raise ChainError(entry.block.epoch, f"delta slice {index} does not replay to its digests")
        try:
            archive.store.write_batch({}, parts)
        except StorageError as error:
            raise ChainError(entry.block.epoch, f"the recomputed delta slice {index} was not stored: {error}") from None
