"""Recomputes the deltas that an archive lacks. They are a function of the ledger and the public training data."""

import functools
import itertools
from collections.abc import Callable, Iterator, Mapping

from loom_mesh.errors import ChainError
from loom_mesh.storage.interface import StorageError
from loom_mesh.stored_runs.genesis_5.audit.merges import recompute_part
from loom_mesh.stored_runs.genesis_5.audit.replay import Replayer, TipCursor, compute_next_update, get_base_epoch
from loom_mesh.stored_runs.genesis_5.chain.epoch_records import Assignment
from loom_mesh.stored_runs.genesis_5.chain.records import LedgerEntry
from loom_mesh.stored_runs.genesis_5.learning.interface import Learner, Update
from loom_mesh.stored_runs.genesis_5.storage.archive import Archive


def restore_deltas(
    archive: Archive, learner: Learner, is_cancelled: Callable[[], bool], first_epoch: int = 1
) -> Iterator[int]:
    """After each task or delta, yield the epoch up to which all deltas are stored. Raises ChainError at the end."""
    genesis, cursor, replayed_epoch = archive.rules.genesis, TipCursor(archive, learner), 0
    cursor_epoch = get_base_epoch(genesis, first_epoch)
    replayer = Replayer(genesis, cursor.read_tip, functools.partial(compute_next_update, learner, is_cancelled))
    for epoch in itertools.count(first_epoch):
        entry = archive.read_entry(epoch)
        if archive.list_missing_parts(entry):
            assignment = archive.read_state(epoch).recent[-1].assignment
            for task_epoch in range(max(assignment.era.start_epoch, replayed_epoch + 1), epoch + 1):
                while cursor_epoch < get_base_epoch(genesis, task_epoch):
                    cursor_epoch += 1
                    cursor.read_tip(cursor_epoch)
                    yield epoch - 1
                updates = {}
                groups = {group for group, start in enumerate(assignment.residual_start_epochs) if start <= task_epoch}
                for group, update in replayer.iterate_updates(task_epoch, groups):
                    updates[group] = update
                    yield epoch - 1
            replayed_epoch = epoch
            _store_delta(archive, learner, assignment, entry, updates)
        yield epoch


def _store_delta(
    archive: Archive, learner: Learner, assignment: Assignment, entry: LedgerEntry, updates: Mapping[int, Update]
) -> None:
    for index, item in enumerate(entry.manifest):
        if (part := recompute_part(learner, assignment, item, updates)) is None:
            raise ChainError(entry.block.epoch, f"delta slice {index} does not replay to its digest")
        try:
            archive.write_values({}, [part])
        except StorageError as error:
            raise ChainError(entry.block.epoch, f"the recomputed delta slice {index} was not stored: {error}") from None
