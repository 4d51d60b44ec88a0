"""Keeps the uncredited tasks of an absent node provable after their periods expire, however long the absence lasts.

They are stored by key hash, so they outlive the node's account. See journal/bugs/absent-member-loses-credit.md.
"""

import functools
import itertools
from collections.abc import Iterator

from msgspec.structs import replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, Absentee, ChainState, CreditPeriod, RetainedTask

ABSENCE_MISS_COUNT = 3  # A shorter absence leaves enough of a period's attempts.
CLAIM_BLOCK_COUNT = 48  # A retained task expires once its owner has been present at this many blocks.
MAX_RETAINED_TASK_COUNT = 128  # Per key. One crash leaves at most a period, its attempts and the tasks until eviction.
MIN_ABSENTEE_LIMIT = 256  # The state holds this many absentees, or one per account, and then archives the earliest.

_hash_public_key = functools.lru_cache(maxsize=2**16)(hash_public_key)


def get_key_hash(state: ChainState, node_id: int) -> bytes:
    return _hash_public_key(state.accounts[node_id].identity.public_key)


def get_retained_tasks(state: ChainState, node_id: int | None) -> tuple[RetainedTask, ...]:
    if node_id is None or node_id >= len(state.accounts) or not state.absentees:
        return ()
    absentee = state.absentees.get(get_key_hash(state, node_id))
    return absentee.tasks if absentee else ()


def list_uncredited_epochs(period: CreditPeriod, node_id: int | None) -> list[int]:
    if node_id not in period.members:
        return []
    mask = period.credited[period.members.index(node_id)]
    return [epoch for index, epoch in enumerate(period.epochs) if not mask >> index & 1]


def list_creditable_epochs(state: ChainState, period: CreditPeriod, node_id: int) -> list[int]:
    """Return the uncredited epochs that no ban in `state` voids."""
    ban = state.banned.get(node_id)
    return [epoch for epoch in list_uncredited_epochs(period, node_id) if state.is_creditable(ban, epoch)]


def _select_nodes(state: ChainState, miss_limit: int) -> set[int]:
    """Return the registered nodes with fewer than `miss_limit` misses."""
    return set(state.registry) - {node for node, count in state.missed_heartbeats.items() if count >= miss_limit}


def _iterate_expired_tasks(
    parent: ChainState, state: ChainState, periods: tuple[CreditPeriod, ...]
) -> Iterator[tuple[int, RetainedTask]]:
    """Yield the tasks of the expiring periods that `parent` does not credit, each with its node id."""
    kept = {(period.group, period.first_epoch) for period in periods}
    for earlier, period in zip(parent.credit_periods, state.credit_periods, strict=True):
        for node_id in () if (period.group, period.first_epoch) in kept else period.members:
            for epoch in list_creditable_epochs(state, earlier, node_id):
                is_credited = epoch not in list_uncredited_epochs(period, node_id)
                yield node_id, RetainedTask(epoch, period.group, CLAIM_BLOCK_COUNT, is_credited)


def _find_first_open_epoch(state: ChainState, periods: tuple[CreditPeriod, ...]) -> int:
    return min([state.epoch - RECENT_EPOCH_COUNT, *(period.first_epoch for period in periods)])


def advance_absentees(
    parent: ChainState, state: ChainState, periods: tuple[CreditPeriod, ...]
) -> dict[bytes, Absentee]:
    """`state` is `parent` after the operations of the next block, and `periods` are those that outlast this block."""
    absentees, present = dict(state.absentees), _select_nodes(state, ABSENCE_MISS_COUNT)
    previous = _select_nodes(parent, EVICTION_MISS_COUNT)
    for node_id in sorted(previous - present):
        absentee = absentees.pop(key_hash := get_key_hash(state, node_id), Absentee(0))
        absentees[key_hash] = replace(absentee, last_epoch=parent.assignments[-1].epoch)
    if not absentees:
        return absentees
    present_keys = {get_key_hash(state, node_id) for node_id in present}
    for key_hash in present_keys & absentees.keys() & parent.absentees.keys():
        pairs = zip(parent.absentees[key_hash].tasks, absentees[key_hash].tasks, strict=True)
        tasks = (task for earlier, task in pairs if not earlier.is_credited)
        tasks = (task._replace(remaining_block_count=task.remaining_block_count - 1) for task in tasks)
        kept = tuple(task for task in tasks if task.remaining_block_count or task.is_credited)
        absentees[key_hash] = replace(absentees[key_hash], tasks=kept)
    for node_id, task in _iterate_expired_tasks(parent, state, periods):
        owner = absentees.get(key_hash := get_key_hash(state, node_id), Absentee(0))
        if task.epoch <= owner.last_epoch or task.is_credited:  # No other state would show that credit.
            absentees[key_hash] = replace(owner, tasks=(*owner.tasks, task)[-MAX_RETAINED_TASK_COUNT:])
    first_open_epoch = _find_first_open_epoch(state, periods)
    return {key: item for key, item in absentees.items() if item.tasks or item.last_epoch >= first_open_epoch}


def list_displaced_keys(state: ChainState) -> list[bytes]:
    """Return the earliest absentees beyond the limit, except those with tasks in periods that have not expired."""
    excess_count = len(state.absentees) - max(MIN_ABSENTEE_LIMIT, len(state.accounts))
    first_open_epoch = _find_first_open_epoch(state, state.credit_periods)
    earliest = itertools.islice(state.absentees.items(), max(0, excess_count))
    return [key_hash for key_hash, item in earliest if item.last_epoch < first_open_epoch]
