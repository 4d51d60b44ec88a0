"""Finds what an auditor must download before it can replay a case."""

import itertools
from typing import NamedTuple

from loom_mesh.audit.replay import get_base_epoch
from loom_mesh.chain.audit_cases import find_replay_start
from loom_mesh.chain.audit_records import AuditCase
from loom_mesh.chain.records import list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError
from loom_mesh.storage.archive import Archive

MAX_REQUESTED_STRIPE_COUNT = 4  # The requests of clients wait in the same queue.


class MissingBases(NamedTuple):
    entry_epochs: list[int]  # Each stands for the rest of its segment.
    delta_epochs: list[int]  # Each stands for a stripe.
    snapshot_epoch: int | None


def find_missing_bases(archive: Archive, state: ChainState, case: AuditCase) -> MissingBases | None:
    """The replay starts from a served snapshot if that is smaller than the deltas since the latest stored one."""
    layout, genesis = archive.layout, archive.rules.genesis
    base_epoch = get_base_epoch(genesis, find_replay_start(case))
    stored_epoch = max((epoch for epoch in archive.store.list_snapshots() if epoch <= base_epoch), default=0)
    served_epoch = max(layout.list_served_snapshots(state, base_epoch), default=0)
    needs_snapshot = (served_epoch - stored_epoch) * layout.delta_bytes > layout.snapshot_bytes
    start_epoch = served_epoch if needs_snapshot else stored_epoch
    entry_epochs: dict[int, int] = {}  # By segment.
    delta_epochs = set()
    for epoch in range(max(1, start_epoch), max(case.epoch, case.first_draw_epoch) + 1):
        if (entry := archive.find_entry(epoch)) is None:
            entry_epochs.setdefault(layout.find_segment_start(epoch), epoch)
        elif start_epoch < epoch <= get_base_epoch(genesis, case.epoch):
            delta_epochs.update([epoch] * (not all(map(archive.store.has_blob, list_part_digests(entry.manifest)))))
    if not (entry_epochs or delta_epochs or needs_snapshot):
        return _find_missing_state(archive, start_epoch)
    stripes = layout.split_stripes(range(min(delta_epochs, default=0), max(delta_epochs, default=-1) + 1))
    first_epochs = filter(None, (next(filter(delta_epochs.__contains__, stripe), None) for stripe in stripes))
    requested_epochs = list(itertools.islice(first_epochs, MAX_REQUESTED_STRIPE_COUNT))
    return MissingBases(list(entry_epochs.values()), requested_epochs, served_epoch if needs_snapshot else None)


def _find_missing_state(archive: Archive, snapshot_epoch: int) -> MissingBases | None:
    """A replay skips a snapshot without its state, and would need all deltas since an earlier one."""
    try:
        archive.read_state(snapshot_epoch)
    except ChainError:  # The first entry of a segment comes with the state before it.
        return MissingBases([archive.layout.find_segment_start(snapshot_epoch + 1) + 1], [], None)
    return None
