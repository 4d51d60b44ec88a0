"""Decides which departures a block applies, so that the remaining registry can finalize the next one."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from loom_mesh.stored_runs.genesis_5.chain.reachability import is_public
from loom_mesh.stored_runs.genesis_5.chain.state import Account
from loom_mesh.stored_runs.genesis_5.chain.thresholds import compute_quorum

MIN_REGISTRY_SIZE = 4  # The smallest registry that tolerates a fault. One that has reached this size keeps it.
HOSTILE_DIVISOR = 10  # Departures keep this fraction of the earlier registry within a third of the current one.


class DepartureResult(NamedTuple):
    """A leaver in neither list keeps voting, and repeats its departure until a later block can apply it."""

    removed: list[int]
    retained: list[int]  # They may stop, but stay registered, so that their return needs no block.


def has_live_quorum(node_count: int, absent_count: int) -> bool:
    return node_count - absent_count >= compute_quorum(node_count)


def select_public_nodes(accounts: Sequence[Account], node_ids: Set[int]) -> set[int]:
    return {node_id for node_id in node_ids if is_public(accounts[node_id].profile.reachability)}


def _compute_min_size(earlier_size: int) -> int:
    return 3 * (earlier_size // HOSTILE_DIVISOR)


def select_departures(
    accounts: Sequence[Account], registry: Set[int], leavers: Set[int], absent: Set[int], earlier_size: int
) -> DepartureResult:
    """`absent` holds the nodes whose votes cannot be expected: those that are banned or missed the latest heartbeat.

    `earlier_size` is that of the registry `candidates.LAG_EPOCHS` blocks ago.
    """
    staying, absent = registry - leavers, absent & registry
    can_shrink = len(registry) < MIN_REGISTRY_SIZE and not any(accounts[node].profile.lacks_history for node in staying)
    min_size = 1 if can_shrink else MIN_REGISTRY_SIZE
    if len(staying) < compute_quorum(min_size):  # The whole mesh is stopping. Any quorum of it can resume the run.
        return DepartureResult([], sorted(leavers))
    result = DepartureResult([], [])
    has_public_node = any(is_public(accounts[node].profile.reachability) for node in staying if node not in absent)
    if (public_leavers := select_public_nodes(accounts, leavers)) and not has_public_node:
        result.retained.append(min(public_leavers))
    node_count, absent_count = len(registry), len(absent)
    candidates = sorted(leavers - set(result.retained), key=lambda node_id: (node_id not in absent, node_id))
    max_count = min(len(candidates), max(0, node_count - min_size))
    allowed_count = min(max_count, max(0, node_count - _compute_min_size(earlier_size)))
    absent_leaver_count = len(absent & set(candidates))
    counts = (
        count
        for count in range(allowed_count, 0, -1)
        if has_live_quorum(node_count - count, absent_count - min(count, absent_leaver_count))
    )
    result.removed.extend(candidates[: next(counts, min(allowed_count, absent_leaver_count))])
    if len(result.removed) == max_count:
        result.retained.extend(candidates[max_count:])
    return result
