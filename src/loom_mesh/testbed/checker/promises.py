"""One function per promise. Each yields a description of every violation in the history."""

import bisect
import collections
import math
from collections.abc import Iterable, Iterator

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.steering import has_final_weights
from loom_mesh.testbed.checker.history import (
    ChainEvaluated,
    FaultChanged,
    Finalized,
    HashReported,
    History,
    HoldingsProbed,
    NodePaused,
    NodeStarted,
    NodeStopped,
    SignerProbed,
    TaskStarted,
    WeightsEvaluated,
)
from loom_mesh.testbed.checker.pauses import is_quorum
from loom_mesh.testbed.checker.recorded_chain import RecordedChain
from loom_mesh.testbed.checker.windows import MAX_BASE_LAG_EPOCHS, TrafficWindow


def _list_reports(history: History) -> list[Finalized | HashReported]:
    return [*history.select_honest(Finalized), *history.select_honest(HashReported)]


def count_servers(history: History, chain: RecordedChain) -> tuple[collections.Counter[int], collections.Counter[int]]:
    """Count, by epoch, the registered honest nodes that delivered its block and delta, and those that stored both."""
    state = chain.states[-1]
    registered = {state.accounts[node_id].identity.name for node_id in state.registry}
    stored: set[tuple[str, int]] = set()
    restored: set[tuple[str, int]] = set()
    for probe in history.select_honest(HoldingsProbed):
        if probe.node in registered:
            for served, ranges in ((stored, probe.epoch_ranges), (restored, probe.restored_ranges)):
                served.update((probe.node, epoch) for first, last in ranges for epoch in range(first, last + 1))
    server_counts = collections.Counter(epoch for _, epoch in stored | restored)
    return server_counts, collections.Counter(epoch for _, epoch in stored)


def check_durability(history: History, chain: RecordedChain) -> Iterator[str]:
    """P1: whatever an honest node called final has a quorum's signatures, and f + 1 nodes serve it at the end."""
    yield from chain.errors
    latest = max(_list_reports(history), key=lambda report: report.epoch, default=None)
    if latest and latest.epoch > chain.last_epoch:
        yield f"{latest.node} reported epoch {latest.epoch} as final, but the chain ends at epoch {chain.last_epoch}"
    for probe in history.select_honest(SignerProbed):
        if not probe.is_served:
            yield f"{probe.node} signed epoch {probe.epoch} but did not serve its delta"
    for holdings in history.select_honest(HoldingsProbed):
        if holdings.unrestored_epoch:
            yield f"{holdings.node} did not obtain the delta of epoch {holdings.unrestored_epoch}"
    server_counts, copy_counts = count_servers(history, chain)
    for epoch, entry in enumerate(chain.entries, start=1):
        registry_size = len(chain.states[epoch - 1].registry)
        signer_count = decode_mask(entry.certificate.aggregate.signers).bit_count()
        if not is_quorum(signer_count, registry_size):
            yield f"epoch {epoch} has {signer_count=} of {registry_size=}"
        if server_counts[epoch] <= (fault_bound := (registry_size - 1) // 3):
            yield f"epoch {epoch} is served by {server_counts[epoch]} honest nodes, expected at least {fault_bound + 1}"
        if not copy_counts[epoch]:
            yield f"no registered honest node stores the delta of epoch {epoch}"
    for evaluation in history.select_all(WeightsEvaluated):
        if evaluation.failure:
            yield evaluation.failure


def check_single_chain(history: History, chain: RecordedChain) -> Iterator[str]:
    """P2: every hash that an honest node logged or served for an epoch is the same."""
    hashes = {state.epoch: state.block_hash.hex() for state in chain.states}
    for report in _list_reports(history):
        if report.hash != (expected := hashes.setdefault(report.epoch, report.hash)):
            yield f"{report.node} reported hash {report.hash} for epoch {report.epoch}, expected {expected}"


def check_replay(history: History, chain: RecordedChain) -> Iterator[str]:
    """P3: every merged or credited update replays bit-exactly."""
    evaluations = history.select_all(ChainEvaluated)
    for evaluation in evaluations:
        yield from evaluation.replay_failures
    replayed_epoch_count = len(
        {epoch for item in evaluations for epoch in range(item.first_epoch, item.last_replayed_epoch + 1)}
    )
    if replayed_epoch_count < chain.last_epoch:
        yield f"only {replayed_epoch_count} of {chain.last_epoch} epochs were replayed"


def check_base_freshness(history: History, chain: RecordedChain) -> Iterator[str]:
    """P4: no task starts on a base more than two epochs behind the latest epoch that any node has finalized."""
    times = list(chain.finalization_times.values())
    for task in history.select_honest(TaskStarted):
        # The update is merged on top of checkpoint `task.epoch - 1`, so that one counts as well.
        latest_epoch = max(bisect.bisect_right(times, task.time) - 1, task.epoch - 1)
        if latest_epoch - task.base_epoch > MAX_BASE_LAG_EPOCHS:
            yield f"{task.node} trained on base_epoch={task.base_epoch} at {task.time} s, with {latest_epoch=}"


def check_traffic(history: History, windows: Iterable[TrafficWindow]) -> Iterator[str]:
    """P5: each honest node's bytes in each epoch stay under the cap."""
    for window in windows:
        if violation := window.describe_violation(history.genesis.plan.traffic_cap_bytes):
            yield violation


def _list_uptimes(history: History) -> dict[str, list[list[float]]]:
    """Return, by node, the start and end times of the intervals in which its process ran."""
    uptimes: dict[str, list[list[float]]] = {}
    for event in history.select_types(NodeStarted, NodePaused, NodeStopped):
        match event:
            case NodeStarted() | NodePaused(is_paused=False):
                uptimes.setdefault(event.node, []).append([event.time, math.inf])
            case NodeStopped() | NodePaused() if event.node in uptimes:
                uptimes[event.node][-1][1] = min(uptimes[event.node][-1][1], event.time)
    return uptimes


def _list_partitions(history: History) -> Iterator[tuple[float, float, set[str]]]:
    """Yield the interval in which all machines enforced each partition, and the nodes of its first side."""
    for index, fault in enumerate(history.scenario.faults):
        changes = [change for change in history.select_all(FaultChanged) if change.fault_index == index]
        if fault.is_partition and changes:
            yield (
                max(change.time for change in changes if change.is_active),
                min((change.time for change in changes if not change.is_active), default=math.inf),
                history.find_nodes(changes[0].slots),
            )


def _has_ended_at_target(history: History, chain: RecordedChain) -> bool:
    """Return whether certified weights have the lowest target loss, and the chain itself has ended the training."""
    scenario, losses = history.scenario, history.collect_losses().values()
    is_reached = scenario.ends_at_target_loss and min(losses, default=math.inf) <= min(scenario.target_losses)
    return is_reached and has_final_weights(chain.states[-1])


def check_pause_and_resumption(history: History, chain: RecordedChain) -> Iterator[str]:
    """P6: no epoch begins and ends without a quorum of connected, running nodes, and the run reaches its end."""
    uptimes, partitions, times = _list_uptimes(history), list(_list_partitions(history)), chain.finalization_times
    for epoch in range(1, len(times)):
        start_time, end_time, state = times[epoch - 1], times[epoch], chain.states[epoch - 1]
        running = {
            name
            for name in (state.accounts[node_id].identity.name for node_id in state.registry)
            if any(start <= end_time and end >= start_time for start, end in uptimes.get(name, ()))
        }
        connected_count = len(running)
        for start, end, side in partitions:
            if start <= start_time and end_time <= end:
                connected_count = min(connected_count, max(len(running & side), len(running - side)))
        if not is_quorum(connected_count, len(state.registry)):
            yield f"epoch {epoch} was finalized while {connected_count} of {len(state.registry)} nodes were connected"
    if chain.last_epoch < history.scenario.duration_epochs and not _has_ended_at_target(history, chain):
        yield f"finalization stopped at epoch {chain.last_epoch} of {history.scenario.duration_epochs}"
