"""The table of open credit: what a `LateProof` needs to credit a task, however long its owner was absent.

A row holds the commitments of one group within one offset window, and the tasks that expired periods left uncredited.
Those belong to a key hash, so they outlive an account and a run. See journal/open-credit-table.md.
"""

import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT, SUSPECT_MISS_COUNT
from loom_mesh.chain.bitmaps import select_members
from loom_mesh.chain.checkpoints import KEY_COMMITMENT_BYTES
from loom_mesh.chain.credit import list_creditable_epochs
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import KEY_HASH_BYTES, RUN_PREFIX_BYTES, Commitment, OpenTasks
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.learning.window import OFFSET_WINDOW_EPOCHS, find_change_start

CURRENT_RUN = b""  # The `run_prefix` of a row until its run has ended.
VISIT_INTERVAL_EPOCHS = 16  # Each block visits this share of the rows.
MAX_PRESENT_VISIT_COUNT = 4  # Tasks expire once so many visits have found their owner present, as a copier is.
# A proof of tasks that the next visit would expire shows that more may wait for room, so it delays all expiry.
# A default block, which has room for none, does too. One of them in every second block sustains the delay.
EXPIRY_DELAY_STEP_EPOCHS, MAX_EXPIRY_DELAY_EPOCHS = 2, 2 * VISIT_INTERVAL_EPOCHS

_COMMITMENT = struct.Struct(f"<B{KEY_COMMITMENT_BYTES}s")  # The epoch minus `first_epoch`, and the commitment's prefix.
_OWNER = struct.Struct(f"<{KEY_HASH_BYTES}sQ")  # Bit i of the mask stands for `first_epoch + i`.
_VISIT_COUNT = struct.Struct(f"<{KEY_HASH_BYTES}sB")


def _unpack_table(layout: struct.Struct, data: bytes) -> dict[Any, Any]:
    return dict(layout.iter_unpack(data))


def _pack_table(layout: struct.Struct, table: Mapping[Any, Any]) -> bytes:
    return b"".join(layout.pack(key, value) for key, value in sorted(table.items()) if value)


def get_window(row: OpenTasks) -> range:
    return range(row.first_epoch, row.first_epoch + OFFSET_WINDOW_EPOCHS)


def read_commitments(row: OpenTasks) -> dict[int, bytes]:
    """Return them by epoch, in ascending order."""
    return {row.first_epoch + offset: commitment for offset, commitment in _COMMITMENT.iter_unpack(row.commitments)}


def read_witnessed_commitments(row: OpenTasks) -> dict[int, bytes]:
    """Return them by epoch."""
    return {row.first_epoch + offset: item for offset, item in _COMMITMENT.iter_unpack(row.witnessed_commitments)}


def pack_commitments(row: OpenTasks, commitments: Mapping[int, bytes]) -> bytes:
    """`commitments` are by epoch."""
    return _pack_table(_COMMITMENT, {epoch - row.first_epoch: item for epoch, item in commitments.items()})


def add_witnessed_commitments(row: OpenTasks, packed: bytes, last_epoch: int, open_epochs: Container[int]) -> OpenTasks:
    """Add those of `open_epochs` before `last_epoch`. The witness could credit these tasks to any key anyway."""
    if len(packed) % _COMMITMENT.size:
        return row
    known = read_commitments(row)
    added = {
        epoch: item
        for epoch, item in read_witnessed_commitments(replace(row, witnessed_commitments=packed)).items()
        if epoch < last_epoch and epoch in open_epochs and epoch not in known
    }
    return replace(row, witnessed_commitments=pack_commitments(row, added | read_witnessed_commitments(row)))


def read_owners(row: OpenTasks) -> dict[bytes, int]:
    """Return the mask of each key hash's tasks."""
    return _unpack_table(_OWNER, row.owners)


def _get_provable_epochs(row: OpenTasks) -> range:
    """A commitment proves the tasks of its row up to its own."""
    return range(row.first_epoch, row.first_epoch + row.commitments[-_COMMITMENT.size] + 1)


def has_commitment(state: ChainState, epoch: int, group: int) -> bool:
    """Return whether a commitment in `state` can prove that task of the current run."""
    rows = (row for row in reversed(state.open_tasks) if row.group == group and row.run_prefix == CURRENT_RUN)
    return any(epoch in _get_provable_epochs(row) for row in rows)


def list_owned_epochs(row: OpenTasks, key_hash: bytes) -> list[int]:
    """Return the epochs of the key's tasks in ascending order."""
    mask = _unpack_table(_OWNER, row.owners).get(key_hash, 0) if key_hash in row.owners else 0
    return list(select_members(mask, get_window(row)))


def iterate_owned_tasks(state: ChainState, key_hash: bytes) -> Iterator[tuple[OpenTasks, list[int]]]:
    for row in state.open_tasks:
        if key_hash in row.owners and (epochs := list_owned_epochs(row, key_hash)):
            yield row, epochs


def get_visit_count(row: OpenTasks, key_hash: bytes) -> int:
    return int(_unpack_table(_VISIT_COUNT, row.visit_counts).get(key_hash, 0))


def count_registered_owners(state: ChainState, rows: Iterable[OpenTasks]) -> int:
    owners = {key_hash for row in rows for key_hash in _unpack_table(_OWNER, row.owners)}
    return sum(state.get_key_hash(node_id) in owners for node_id in state.registry)


def _update_owners(row: OpenTasks, masks: Mapping[bytes, int]) -> OpenTasks:
    """Replace the masks of some keys. An added task restarts the expiry of its owner's tasks in `row`."""
    owners, visit_counts = _unpack_table(_OWNER, row.owners), _unpack_table(_VISIT_COUNT, row.visit_counts)
    visit_counts |= {key_hash: 0 for key_hash, mask in masks.items() if not 0 < mask <= owners.get(key_hash, 0)}
    owners |= masks
    return replace(row, owners=_pack_table(_OWNER, owners), visit_counts=_pack_table(_VISIT_COUNT, visit_counts))


def remove_owned_tasks(
    row: OpenTasks, key_hashes: Iterable[bytes], last_epoch: int
) -> tuple[OpenTasks, Counter[bytes]]:
    """Return the row without the keys' tasks up to `last_epoch`, and how many each key had."""
    if not (key_hashes := [key_hash for key_hash in key_hashes if key_hash in row.owners]):
        return row, Counter()
    owners, removed_mask = read_owners(row), (2 << last_epoch - row.first_epoch) - 1
    masks = {key_hash: owners[key_hash] for key_hash in key_hashes if key_hash in owners}
    counts = Counter({key_hash: (mask & removed_mask).bit_count() for key_hash, mask in masks.items()})
    return _update_owners(row, {key_hash: mask & ~removed_mask for key_hash, mask in masks.items()}), counts


def replace_rows(state: ChainState, rows: Iterable[OpenTasks]) -> ChainState:
    """A row of the current run stays without owners, because a period can need its commitments."""
    return replace(state, open_tasks=tuple(row for row in rows if row.owners or row.run_prefix == CURRENT_RUN))


def add_commitments(state: ChainState, assignment: Assignment, commitments: Mapping[int, Commitment]) -> ChainState:
    """`commitments` are by group."""
    epoch, start_epochs = assignment.epoch, assignment.residual_start_epochs
    return _insert_commitments(
        state, [(group, start_epochs[group], epoch, item) for group, item in commitments.items()]
    )


def add_period_commitments(
    state: ChainState, period: CreditPeriod, commitments: Mapping[int, Commitment]
) -> ChainState:
    """`commitments` are by epoch."""
    items = [(period.group, period.residual_start_epoch, *item) for item in commitments.items()]
    return _insert_commitments(state, items) if items else state


def _insert_commitments(state: ChainState, items: Iterable[tuple[int, int, int, Commitment]]) -> ChainState:
    """Each of `items` has a group, the start of its residual, an epoch and the commitment."""
    rows = {(row.run_prefix, row.group, row.first_epoch): row for row in state.open_tasks}
    for group, residual_start_epoch, epoch, commitment in items:
        key = CURRENT_RUN, group, find_change_start(epoch, residual_start_epoch)
        row = rows.get(key) or OpenTasks(*key, b"", b"")
        table = _unpack_table(_COMMITMENT, row.commitments) | {epoch - row.first_epoch: commitment}
        rows[key] = replace(row, commitments=_pack_table(_COMMITMENT, table))
    return replace(state, open_tasks=tuple(rows.values()))


def _find_last_task_epoch(state: ChainState, node_id: int) -> int:
    """Bound the tasks that a node can have run. It stays in its group until the era ends, even after its removal."""
    # A registry that cannot evict a stopped node keeps counting its misses.
    eviction_epoch = state.epoch + EVICTION_MISS_COUNT - state.missed_heartbeats.get(node_id, 0)
    return state.removal_epochs.get(node_id, eviction_epoch) + len(state.assignments)  # That block assigns it.


def add_period_tasks(state: ChainState, periods: Iterable[CreditPeriod], is_bounded: bool = True) -> ChainState:
    """Give the uncredited tasks of `periods` to their owners. A task that no commitment can prove is dropped.

    With `is_bounded`, so are those after their owner's removal, which would otherwise fill every row of its era.
    """
    tasks: defaultdict[int, list[tuple[bytes, int]]] = defaultdict(list)  # By group: the key hash and the epoch.
    for period in periods:
        for node_id, epoch_mask in zip(period.members, period.credited, strict=True):
            for epoch in list_creditable_epochs(state, period, node_id) if epoch_mask != period.epoch_mask else ():
                if not is_bounded or epoch <= _find_last_task_epoch(state, node_id):
                    tasks[period.group].append((state.get_key_hash(node_id), epoch))

    def add_tasks(row: OpenTasks) -> OpenTasks:
        if row.group not in tasks or row.run_prefix != CURRENT_RUN:
            return row
        epochs = _get_provable_epochs(row)
        if not (added := [task for task in tasks[row.group] if task[1] in epochs]):
            return row
        masks = _unpack_table(_OWNER, row.owners)
        for key_hash, epoch in added:
            masks[key_hash] = masks.get(key_hash, 0) | 1 << epoch - row.first_epoch
        return _update_owners(row, masks)

    return replace(state, open_tasks=tuple(map(add_tasks, state.open_tasks))) if tasks else state


def _prune_commitments(row: OpenTasks) -> OpenTasks:
    """Keep the earliest commitment that proves each task."""
    table, owned_mask, kept, start = _unpack_table(_COMMITMENT, row.commitments), 0, {}, 0
    for _, mask in _OWNER.iter_unpack(row.owners):
        owned_mask |= mask
    for offset, commitment in table.items():
        if owned_mask % (2 << offset) >> start:
            kept[offset] = commitment
        start = offset + 1
    witnessed = {
        offset: item for offset, item in _COMMITMENT.iter_unpack(row.witnessed_commitments) if owned_mask >> offset & 1
    }
    return replace(
        row, commitments=_pack_table(_COMMITMENT, kept), witnessed_commitments=_pack_table(_COMMITMENT, witnessed)
    )


def delay_expiry(state: ChainState) -> ChainState:
    delay_epochs = min(MAX_EXPIRY_DELAY_EPOCHS, state.expiry_delay_epochs + EXPIRY_DELAY_STEP_EPOCHS)
    return replace(state, expiry_delay_epochs=delay_epochs)


def _count_visit(row: OpenTasks, is_present: Callable[[bytes], bool], max_count: int) -> OpenTasks:
    if not (key_hashes := list(filter(is_present, _unpack_table(_OWNER, row.owners)))):
        return row
    counts = _unpack_table(_VISIT_COUNT, row.visit_counts)
    counts |= {key_hash: min(max_count, counts.get(key_hash, 0) + 1) for key_hash in key_hashes}
    expired = {key_hash: 0 for key_hash in key_hashes if counts[key_hash] >= MAX_PRESENT_VISIT_COUNT}
    return _update_owners(replace(row, visit_counts=_pack_table(_VISIT_COUNT, counts)), expired)


def visit_rows(state: ChainState, has_leader: bool) -> ChainState:
    """Expire the tasks of present owners, and the commitments that neither an owner nor a period needs.

    Inherited tasks never expire: all members have some, and they take turns with their proofs.
    """
    registry = set(state.registry)
    delay_epochs = (state if has_leader else delay_expiry(state)).expiry_delay_epochs
    first_open_epochs = {period.group: period.first_epoch for period in reversed(state.credit_periods)}

    def is_present(key_hash: bytes) -> bool:
        node_id = state.find_account_id(key_hash)
        return node_id in registry and state.missed_heartbeats.get(node_id, 0) < SUSPECT_MISS_COUNT

    def visit_row(row: OpenTasks) -> OpenTasks:
        if row.run_prefix != CURRENT_RUN or (state.epoch + row.group) % VISIT_INTERVAL_EPOCHS:
            return row
        row = _count_visit(row, is_present, MAX_PRESENT_VISIT_COUNT - bool(delay_epochs))
        is_open = _get_provable_epochs(row).stop > first_open_epochs.get(row.group, state.epoch)
        return row if is_open else _prune_commitments(row)

    rows = tuple(row for row in map(visit_row, state.open_tasks) if row.commitments)
    return replace(state, open_tasks=rows, expiry_delay_epochs=max(0, delay_epochs - 1))


def void_tasks_of_offenders(parent: ChainState, state: ChainState) -> ChainState:
    """Delete the tasks of the keys that `state` newly bans for an offence, which an expired account does not record."""
    for node_id, ban in state.banned.items():
        if parent.banned.get(node_id) != ban and not state.is_creditable(ban, 0):
            key_hash = state.get_key_hash(node_id)
            rows = (remove_owned_tasks(row, [key_hash], get_window(row)[-1])[0] for row in state.open_tasks)
            state = replace_rows(state, rows)
    return state


def collect_open_tasks(run_id: bytes, state: ChainState) -> ChainState:
    """Move all open credit of a run that gets no further block into the table. A second call changes nothing."""
    state = replace(add_period_tasks(state, state.credit_periods, is_bounded=False), credit_periods=())
    rows = (
        row
        if row.run_prefix
        else replace(_prune_commitments(row), run_prefix=run_id[:RUN_PREFIX_BYTES], visit_counts=b"")
        for row in state.open_tasks
    )
    return replace_rows(state, rows)
