"""Decides which departures a block applies, so that the remaining registry can finalize the next one."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from loom_mesh.chain.candidates import LAG_EPOCHS
from loom_mesh.chain.reachability import can_connect, is_public, split_levels
from loom_mesh.chain.state import Account
from loom_mesh.chain.thresholds import compute_quorum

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


def _select_secondary_relay(
    accounts: Sequence[Account], staying: Set[int], leavers: Set[int], absent: Set[int]
) -> list[int]:
    """Return one dual-stack public leaver, if the quorum needs members that can connect to no other public node."""
    classes = {node: accounts[node].profile.reachability for node in staying - absent}
    public_classes = set(filter(is_public, classes.values()))
    cut_off = [
        reachability
        for reachability in classes.values()
        if not (split_levels(reachability)[0] or any(can_connect(reachability, other) for other in public_classes))
    ]
    if not cut_off or has_live_quorum(len(staying), len(staying & absent) + len(cut_off)):
        return []
    candidates = sorted(select_public_nodes(accounts, leavers), key=lambda node: (node in absent, node))
    return [node for node in candidates if can_connect(min(cut_off), accounts[node].profile.reachability)][:1]


def _compute_min_size(earlier_size: int) -> int:
    return 3 * (earlier_size // HOSTILE_DIVISOR)


def count_deferral_epochs(registry_size: int) -> int:
    """Return for how many epochs the limit on the rate of departures can defer the last leavers of a registry."""
    epoch_count = 0
    while (registry_size := _compute_min_size(registry_size)) > MIN_REGISTRY_SIZE:
        epoch_count += LAG_EPOCHS + 1
    return epoch_count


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
    deferred = _select_secondary_relay(accounts, staying, leavers, absent)
    has_public_node = deferred or select_public_nodes(accounts, staying - absent)
    if (public_leavers := select_public_nodes(accounts, leavers)) and not has_public_node:
        result.retained.append(min(public_leavers))
    node_count, absent_count = len(registry), len(absent)
    candidates = sorted(leavers - {*deferred, *result.retained}, key=lambda node_id: (node_id not in absent, node_id))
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
