"""The progress verdict for real processes and for the simulator: updates merge, and dead nodes are evicted."""

import math
from collections.abc import Collection, Iterator, Sequence

from msgspec import Struct

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.testbed.checker.pauses import EpochConditions

MIN_MERGED_SHARE = 0.9
MIN_UNCHECKED_MERGED_SHARE = 0.5  # Of all epochs, if too few of them count.
MAX_UNAVAILABLE_SHARE = 0.2
REPAIR_EPOCHS = 3
RECOVERY_EPOCH_COUNT = 10
EVICTION_TIMEOUT_EPOCHS = 24  # Twice the misses that an eviction takes.


class ProgressVerdict(Struct, frozen=True):
    counted_epoch_count: int
    merged_share: float | None  # In the counted epochs.
    failures: list[str]


def count_merged_updates(entry: LedgerEntry, state: ChainState) -> tuple[float, int]:
    """Return the updates in a block, each weighted by its share of merged slices, and the group count."""
    slice_count = sum(decode_mask(item.contributors).bit_count() for item in entry.manifest)
    assignment = state.recent[-1].assignment
    return slice_count / assignment.settings.slice_count, assignment.era.group_count * assignment.has_task


def judge_progress(
    genesis: Genesis,
    entries: Sequence[tuple[LedgerEntry, ChainState]],
    conditions: dict[int, EpochConditions],
    hostile_nodes: Collection[str],
) -> ProgressVerdict:
    """An epoch counts unless it or the two before it had too many hostile nodes, or over a fifth unavailable.

    The counted epochs prove progress only if they are half of the run, or include its last `RECOVERY_EPOCH_COUNT`.
    Otherwise most updates of the whole run must have merged too.
    """
    disturbed_epochs = {
        epoch + offset
        for epoch, (registry, unavailable_count, _) in conditions.items()
        if unavailable_count > MAX_UNAVAILABLE_SHARE * len(registry)
        or sum(node in hostile_nodes for node in registry) > genesis.config.mesh.max_hostile_fraction * len(registry)
        for offset in range(REPAIR_EPOCHS)
    }
    counts = [
        count_merged_updates(entry, state) for entry, state in entries if entry.block.epoch not in disturbed_epochs
    ]
    share = _compute_merged_share(counts)
    failures = list(_check_evictions(conditions))[:1]
    if share is not None and share < MIN_MERGED_SHARE:
        failures.append(f"{share:.1%} of the updates merged in {len(counts)} epochs, expected {MIN_MERGED_SHARE:.0%}")
    last_epochs = sorted(entry.block.epoch for entry, _ in entries)[-RECOVERY_EPOCH_COUNT:]
    if 2 * len(counts) < len(entries) and disturbed_epochs.intersection(last_epochs):
        total_share = _compute_merged_share([count_merged_updates(*item) for item in entries])
        if total_share is not None and total_share <= MIN_UNCHECKED_MERGED_SHARE:
            failures.append(
                f"not checked: faults leave {len(counts)} of {len(entries)} epochs to count, "
                f"and {total_share:.1%} of all updates merged"
            )
    return ProgressVerdict(len(counts), share, failures)


def _compute_merged_share(counts: Sequence[tuple[float, int]]) -> float | None:
    return sum(merged for merged, _ in counts) / sum(total for _, total in counts) if any(map(any, counts)) else None


def _check_evictions(conditions: dict[int, EpochConditions]) -> Iterator[str]:
    """A block evicts a limited number, so each removal of a node that stopped no later restarts a node's timeout."""
    stop_epochs: dict[str, int] = {}
    deadlines: dict[str, int] = {}
    for epoch, (registry, _, stopped_nodes) in sorted(conditions.items()):
        removed_stop_epoch = min((stop_epochs[node] for node in stop_epochs.keys() - set(registry)), default=math.inf)
        stop_epochs = {node: stop_epochs.get(node, epoch) for node in sorted(stopped_nodes)}
        for node, stop_epoch in stop_epochs.items():
            if stop_epoch == epoch or stop_epoch + REPAIR_EPOCHS >= removed_stop_epoch:
                deadlines[node] = epoch + EVICTION_TIMEOUT_EPOCHS
            elif epoch >= deadlines[node]:
                yield f"{node} has been down since epoch {stop_epoch} and is still registered in epoch {epoch}"
