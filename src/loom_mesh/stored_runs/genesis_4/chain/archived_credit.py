"""Keeps uncredited tasks provable for good: those of the earliest absentees, of earlier runs, and of a finished run.

An archived task belongs to a key hash, so its `LateProof` needs no period, account or particular run. The members of a
group share its commitments, so a key adds a constant number of bytes. See journal/archived-credit.md.
"""

import itertools
import struct
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.stored_runs.genesis_4.chain.checkpoints import (
    KEY_COMMITMENT_BYTES,
    create_commitment_salt,
    hash_update_key,
)
from loom_mesh.stored_runs.genesis_4.chain.records import KEY_HASH_BYTES, RUN_PREFIX_BYTES, ArchivedTasks, LateProof
from loom_mesh.stored_runs.genesis_4.chain.result_proofs import (
    mark_credited_tasks,
    opens_commitment,
    select_proved_tasks,
)
from loom_mesh.stored_runs.genesis_4.chain.retained_credit import (
    get_key_hash,
    list_creditable_epochs,
    list_displaced_keys,
)
from loom_mesh.stored_runs.genesis_4.chain.state import ChainState

Task = tuple[bytes, int, int]  # The owner's key hash, the group and the epoch.

_COMMITMENT = struct.Struct(f"<B{KEY_COMMITMENT_BYTES}s")  # The epoch minus `first_epoch`, and the commitment's prefix.
# Bit i stands for `first_epoch + i`. A result depends on up to 64 tasks.
_OWNER = struct.Struct(f"<{KEY_HASH_BYTES}sQ")


def _unpack_table(layout: struct.Struct, data: bytes) -> dict[Any, Any]:
    return dict(layout.iter_unpack(data))


def _pack_table(layout: struct.Struct, table: Mapping[Any, Any]) -> bytes:
    return b"".join(layout.pack(key, value) for key, value in sorted(table.items()) if value)


def list_owned_epochs(tasks: ArchivedTasks, key_hash: bytes) -> list[int]:
    """Return the epochs of the key's tasks in ascending order."""
    mask = _unpack_table(_OWNER, tasks.owners).get(key_hash, 0) if key_hash in tasks.owners else 0
    return [tasks.first_epoch + offset for offset in range(mask.bit_length()) if mask >> offset & 1]


def _remove_owned_tasks(tasks: ArchivedTasks, key_hash: bytes, mask: int) -> ArchivedTasks:
    if key_hash not in tasks.owners:
        return tasks
    owners = _unpack_table(_OWNER, tasks.owners)
    return replace(tasks, owners=_pack_table(_OWNER, owners | {key_hash: owners.get(key_hash, 0) & ~mask}))


def iterate_owned_tasks(state: ChainState, key_hash: bytes) -> Iterator[tuple[ArchivedTasks, list[int]]]:
    for tasks in state.archived_tasks:
        if key_hash in tasks.owners and (epochs := list_owned_epochs(tasks, key_hash)):
            yield tasks, epochs


def _iterate_retained_tasks(state: ChainState, key_hashes: Iterable[bytes]) -> Iterator[Task]:
    for key_hash in key_hashes:
        yield from (
            (key_hash, task.group, task.epoch) for task in state.absentees[key_hash].tasks if not task.is_credited
        )


def _archive_tasks(run_id: bytes, state: ChainState, tasks: Iterable[Task]) -> ChainState:
    """A task is dropped unless its own commitment, or that of a later one of `tasks`, can prove it."""
    masks: defaultdict[tuple[int, int], Counter[bytes]] = defaultdict(Counter)  # By group and first epoch, and by key.
    commitments: defaultdict[tuple[int, int], dict[int, bytes]] = defaultdict(dict)
    for (key_hash, group), items in itertools.groupby(sorted(set(tasks), reverse=True), key=lambda task: task[:2]):
        first_epochs: list[int] = []  # Of the later results. The key of a period of protocol 1 covers only that period.
        for _, _, epoch in items:
            if (result := state.merged_results.get((group, epoch))) and not result.awaits_period_key:
                first_epochs.append(result.first_epoch)
                commitments[group, result.first_epoch][epoch - result.first_epoch] = result.commitment
            if (first_epoch := next((item for item in reversed(first_epochs) if item <= epoch), None)) is not None:
                masks[group, first_epoch][key_hash] |= 1 << epoch - first_epoch
    archive = {(item.run_prefix, item.group, item.first_epoch): item for item in state.archived_tasks}
    for window, added_masks in masks.items():
        key = run_id[:RUN_PREFIX_BYTES], *window
        previous = archive.get(key) or ArchivedTasks(*key, b"", b"")
        owners = _unpack_table(_OWNER, previous.owners)
        owners |= {key_hash: mask | owners.get(key_hash, 0) for key_hash, mask in added_masks.items()}
        known_commitments = _unpack_table(_COMMITMENT, previous.commitments) | commitments[window]
        archive[key] = ArchivedTasks(*key, _pack_table(_COMMITMENT, known_commitments), _pack_table(_OWNER, owners))
    return replace(state, archived_tasks=tuple(archive.values()))


def archive_displaced_absentees(run_id: bytes, state: ChainState) -> ChainState:
    """Every block visits `state.absentees`, so their number is limited."""
    if not (key_hashes := list_displaced_keys(state)):
        return state
    absentees = {key_hash: item for key_hash, item in state.absentees.items() if key_hash not in key_hashes}
    return replace(_archive_tasks(run_id, state, _iterate_retained_tasks(state, key_hashes)), absentees=absentees)


def void_tasks_of_offenders(parent: ChainState, state: ChainState) -> ChainState:
    """Delete the tasks of the keys that `state` newly bans for an offence, which an expired account does not record."""
    for node_id, ban in state.banned.items():
        if node_id in parent.banned or state.is_creditable(ban, 0):
            continue
        key_hash = get_key_hash(state, node_id)
        archive = (_remove_owned_tasks(tasks, key_hash, ~0) for tasks in state.archived_tasks)
        state = replace(
            state,
            absentees={key: item for key, item in state.absentees.items() if key != key_hash},
            archived_tasks=tuple(tasks for tasks in archive if tasks.owners),
        )
    return state


def archive_open_tasks(run_id: bytes, state: ChainState, settled_tasks: Container[Task] = ()) -> ChainState:
    """Archive every uncredited task of a run that gets no further block. A second call changes nothing."""
    tasks = list(_iterate_retained_tasks(state, state.absentees))
    for period in state.credit_periods:
        for node_id in period.members:
            epochs = list_creditable_epochs(state, period, node_id)
            tasks += ((get_key_hash(state, node_id), period.group, epoch) for epoch in epochs)
    open_tasks = (task for task in tasks if task not in settled_tasks)
    return replace(_archive_tasks(run_id, state, open_tasks), absentees={}, merged_results={})


def build_late_proof_message(key_hash: bytes) -> bytes:
    """It names no run, because the signing key belongs to one task, and a successor accepts the same proof."""
    return hash_values("late proof", key_hash)


def opens_archived_task(proof: LateProof, tasks: ArchivedTasks) -> bool:
    commitment = _unpack_table(_COMMITMENT, tasks.commitments).get(proof.epoch - tasks.first_epoch)
    salt = create_commitment_salt(proof.epoch, proof.group)
    return tasks.group == proof.group and commitment == hash_update_key(salt, proof.key)


def _has_valid_signature(proof: LateProof) -> bool:
    return verify_update_signature(proof.key, build_late_proof_message(proof.key_hash), proof.signature)


def _credit_retained_tasks(state: ChainState, proof: LateProof) -> tuple[ChainState, int] | None:
    """A removed key cannot send a `ResultProof` once its account has expired."""
    absentee, result = state.absentees.get(proof.key_hash), state.merged_results.get((proof.group, proof.epoch))
    if not (absentee and result and opens_commitment(proof, result)):
        return None
    if not ((tasks := select_proved_tasks(absentee.tasks, proof, result)) and _has_valid_signature(proof)):
        return None
    return mark_credited_tasks(state, proof.key_hash, tasks), len(tasks)


def remove_proved_tasks(state: ChainState, proof: LateProof) -> tuple[ChainState, int] | None:
    """Return `state` without the open tasks that `proof` covers, and their count, or None if it is invalid."""
    owned = (tasks for tasks, epochs in iterate_owned_tasks(state, proof.key_hash) if proof.epoch in epochs)
    if (proved := next((tasks for tasks in owned if opens_archived_task(proof, tasks)), None)) is None:
        return _credit_retained_tasks(state, proof)
    if not _has_valid_signature(proof):
        return None
    proved_mask = _unpack_table(_OWNER, proved.owners)[proof.key_hash] & ((2 << proof.epoch - proved.first_epoch) - 1)
    remainder = _remove_owned_tasks(proved, proof.key_hash, proved_mask)
    archive = (remainder if tasks is proved else tasks for tasks in state.archived_tasks)
    return replace(state, archived_tasks=tuple(tasks for tasks in archive if tasks.owners)), proved_mask.bit_count()
