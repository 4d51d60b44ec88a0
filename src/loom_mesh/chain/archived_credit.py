"""Keeps uncredited tasks provable for good: those of the earliest absentees, of earlier runs, and of a finished run.

An archived task carries its own commitment and belongs to a key hash, so its `LateProof` needs no period, account or
particular run. See journal/archived-credit.md.
"""

import itertools
import struct
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator

from msgspec.structs import replace

from loom_mesh.chain.checkpoints import KEY_COMMITMENT_BYTES, create_commitment_salt, hash_update_key
from loom_mesh.chain.records import RUN_PREFIX_BYTES, ArchivedTasks, LateProof
from loom_mesh.chain.retained_credit import get_key_hash, list_displaced_keys, list_uncredited_epochs
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature

Task = tuple[bytes, int, int]  # The owner's key hash, the group and the epoch.

# The epoch minus `first_epoch`, and the commitment's prefix. That is zero if the block omitted the update.
_ENTRY = struct.Struct(f"B{KEY_COMMITMENT_BYTES}s")


def list_commitments(tasks: ArchivedTasks) -> dict[int, bytes]:
    """Return the commitment of each task by epoch, in ascending order."""
    return {tasks.first_epoch + offset: commitment for offset, commitment in _ENTRY.iter_unpack(tasks.entries)}


def _iterate_retained_tasks(state: ChainState, key_hashes: Iterable[bytes]) -> Iterator[Task]:
    for key_hash in key_hashes:
        yield from (
            (key_hash, task.group, task.epoch) for task in state.absentees[key_hash].tasks if not task.is_credited
        )


def _archive_tasks(run_id: bytes, state: ChainState, tasks: Iterable[Task]) -> ChainState:
    """A task is dropped unless its own commitment, or that of a later one of `tasks`, can prove it."""
    archive = dict(state.archived_tasks)
    for (key_hash, group), items in itertools.groupby(sorted(set(tasks), reverse=True), key=lambda task: task[:2]):
        entries: defaultdict[int, list[bytes]] = defaultdict(list)  # By first epoch, the latest task first.
        first_epoch = state.epoch + 1
        for _, _, epoch in items:
            commitment = b""
            if result := state.merged_results.get((group, epoch)):
                first_epoch, commitment = result
            if first_epoch <= epoch:
                entries[first_epoch].append(_ENTRY.pack(epoch - first_epoch, commitment))
        for first_epoch, packed in entries.items():
            added = ArchivedTasks(run_id[:RUN_PREFIX_BYTES], group, first_epoch, b"".join(reversed(packed)))
            archive[key_hash] = (*archive.get(key_hash, ()), added)
    return replace(state, archived_tasks=archive)


def archive_displaced_absentees(run_id: bytes, state: ChainState) -> ChainState:
    """Every block visits `state.absentees`, so their number is limited."""
    if not (key_hashes := list_displaced_keys(state)):
        return state
    absentees = {key_hash: item for key_hash, item in state.absentees.items() if key_hash not in key_hashes}
    return replace(_archive_tasks(run_id, state, _iterate_retained_tasks(state, key_hashes)), absentees=absentees)


def archive_open_tasks(run_id: bytes, state: ChainState, settled_tasks: Container[Task] = ()) -> ChainState:
    """Archive every uncredited task of a run that gets no further block. A second call changes nothing."""
    tasks = list(_iterate_retained_tasks(state, state.absentees))
    for period in state.credit_periods:
        for node_id in filter(lambda node_id: node_id not in state.banned, period.members):
            epochs = list_uncredited_epochs(period, node_id)
            tasks += ((get_key_hash(state, node_id), period.group, epoch) for epoch in epochs)
    open_tasks = (task for task in tasks if task not in settled_tasks)
    return replace(_archive_tasks(run_id, state, open_tasks), absentees={}, merged_results={})


def build_late_proof_message(key_hash: bytes) -> bytes:
    """It names no run, because the signing key belongs to one task, and a successor accepts the same proof."""
    return hash_values("late proof", key_hash)


def opens_archived_task(proof: LateProof, tasks: ArchivedTasks) -> bool:
    commitment = list_commitments(tasks).get(proof.epoch) if tasks.group == proof.group else None
    return commitment == hash_update_key(create_commitment_salt(proof.epoch, proof.group), proof.key)


def remove_proved_tasks(state: ChainState, proof: LateProof) -> tuple[ChainState, int] | None:
    """Return `state` without the tasks that `proof` covers, and their count, or None if it is invalid."""
    owned = state.archived_tasks.get(proof.key_hash, ())
    proved = next((tasks for tasks in owned if opens_archived_task(proof, tasks)), None)
    if not (proved and verify_update_signature(proof.key, build_late_proof_message(proof.key_hash), proof.signature)):
        return None
    task_count = sum(epoch <= proof.epoch for epoch in list_commitments(proved))
    remainder = replace(proved, entries=proved.entries[task_count * _ENTRY.size :])
    kept = tuple(item for item in (remainder if item is proved else item for item in owned) if item.entries)
    archive = state.archived_tasks | {proof.key_hash: kept}
    if not kept:
        del archive[proof.key_hash]
    return replace(state, archived_tasks=archive), task_count
