"""Computes `report.json`. Its main fields are:

promises, violations, progress, unexpected_exits
    The verdicts, which docs/testbed.md defines.
validation_losses, time_to_target_seconds, epoch_durations_seconds
    By block. Those after `last_merged_epoch` only settle credit and audits.
roofline_epoch_seconds
    The longer of one task, and the time in which the actual uplinks send payload, control messages and snapshots.
max_traffic_fraction, max_literal_traffic_fraction
    The worst window, with and without renewals.
itemized_windows
    The largest windows above 90% of the cap, with the node's roles and its bytes by message class.
merged_tokens_per_second, roofline_tokens_per_second
    The roofline has each group at its threshold-th fastest registered honest member.
merged_update_share, credit_per_node_epoch
    The share omits epochs with too many hostile nodes or over a fifth unavailable, and the next two.
rejoin_seconds, unfinished_rejoin_seconds, faults
    The recovery times.
cpu_seconds_per_node_epoch, resource_samples, machine_load
    The cost.
cpu_wait_share, is_short_of_cpu
    The share of the time in which a node's event loop waited for a core. Above `MAX_CPU_WAIT_SHARE`, use a lower
    `time_compression` or more machines.
"""

import collections
import heapq
import itertools
import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, TypeAlias, cast

from msgspec.structs import replace

from loom_mesh.chain.credit import count_credit_delay_epochs
from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.chain.planner import BYTES_PER_PARAMETER
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.chain.state import CreditPeriod
from loom_mesh.testbed.checker import promises
from loom_mesh.testbed.checker.credit import compute_credit_rates
from loom_mesh.testbed.checker.history import (
    ChainEvaluated,
    FaultChanged,
    Finalized,
    History,
    MachineFinished,
    MachineSampled,
    MachineStarted,
    NodeLoaded,
    NodeStarted,
    NodeStopped,
    Observation,
    ResourcesSampled,
    TaskFinished,
    WindowItemized,
)
from loom_mesh.testbed.checker.progress import judge_progress
from loom_mesh.testbed.checker.recorded_chain import RecordedChain, build_chain
from loom_mesh.testbed.checker.roofline import (
    SNAPSHOT_BYTES_PER_PARAMETER,
    compute_link_roofline,
    compute_token_roofline,
)
from loom_mesh.testbed.checker.traffic import replay_history
from loom_mesh.testbed.checker.windows import TrafficWindow
from loom_mesh.testbed.hosts import HostProfile
from loom_mesh.testbed.scenario import DiskState

Report: TypeAlias = dict[str, Any]

REPORT_VERSION = 1
MAX_LISTED_COUNT = 20
MAX_ITEMIZED_COUNT = 1000
MAX_CPU_WAIT_SHARE = 0.05  # Above this, the machines distort the times of a run.
RESOURCE_NAMES = ("private_bytes", "python_block_count", "task_count", "thread_count", "descriptor_count")


def build_report(
    history: History, wait_for_replays: Callable[[], Iterable[Observation]] = tuple, prefix: RecordedChain | None = None
) -> Report:
    """`wait_for_replays` returns the last observations of machines that are still replaying. It is called late."""
    chain = build_chain(history, prefix)
    pauses, windows = replay_history(history, chain)
    violations = {
        "P1": list(promises.check_durability(history, chain)),
        "P2": list(promises.check_single_chain(history, chain)),
        "P3": [],
        "P4": list(promises.check_base_freshness(history, chain)),
        "P5": list(promises.check_traffic(history, windows)),
        "P6": list(promises.check_pause_and_resumption(history, chain)),
    }
    entries = list(zip(chain.entries, chain.states[1:], strict=True))
    progress = judge_progress(history.genesis, entries, pauses.conditions, history.hostile_nodes)
    traffic, rejoins = _summarize_traffic(history, chain, windows), _summarize_rejoins(history)
    membership, credit = _summarize_membership(history, chain), _summarize_credit(history, chain)
    history.append_observations(wait_for_replays())
    violations["P3"], learning = list(promises.check_replay(history, chain)), _summarize_learning(history, chain)
    durations = [round(end - start, 3) for start, end in itertools.pairwise(chain.finalization_times.values())]
    return {
        "version": REPORT_VERSION,
        "promises": {promise: not found for promise, found in violations.items()},
        "violation_counts": {promise: len(found) for promise, found in violations.items() if found},
        "violations": {promise: found[:MAX_LISTED_COUNT] for promise, found in violations.items() if found},
        "has_progress": not progress.failures,
        "progress": progress,
        "node_count": history.scenario.node_count,
        "hostile_node_count": history.scenario.hostile_node_count,
        "parameter_count": history.genesis.config.model.parameter_count,
        "time_compression": history.scenario.time_compression,
        "finalized_epoch_count": chain.last_epoch,
        "median_epoch_seconds": _compute_median(durations[: history.scenario.duration_epochs]),
        "max_epoch_seconds": max(durations, default=None),
        "roofline_epoch_seconds": max(traffic["link_roofline_seconds"], learning["compute_roofline_seconds"]),
        "view_change_count": sum(entry.certificate.topic.index for entry in chain.entries),
        **traffic,
        **membership,
        **credit,
        **_summarize_processes(history, chain),
        **rejoins,
        "faults": _summarize_faults(history, chain),
        **learning,
        "itemized_windows": heapq.nlargest(
            MAX_ITEMIZED_COUNT, history.select_honest(WindowItemized), key=lambda window: window.cap_share
        ),
        "epoch_durations_seconds": durations,
        "checkpoint_hashes": [state.block_hash.hex() for state in chain.states[1:]],
        "run_id": history.genesis.run_id.hex(),
        "plan": history.genesis.plan,
        "scenario": history.scenario,
    }


def list_failures(report: Report) -> list[str]:
    """Return the reasons for exit status 1."""
    failures = [f"{promise}: {text}" for promise, found in report["violations"].items() for text in found[:3]]
    failures += [f"progress: {text}" for text in report["progress"].failures]
    return failures + [f"unexpected exit of {text}" for text in report["unexpected_exits"][:3]]


def _compute_median(values: Sequence[float]) -> float | None:
    return round(statistics.median(values), 3) if values else None


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 4) if denominator else None


def _get_honest_profiles(history: History) -> dict[str, HostProfile]:
    return {start.node: history.hosts.profiles[start.slot] for start in history.select_honest(NodeStarted)}


def _summarize_learning(history: History, chain: RecordedChain) -> Report:
    times = chain.finalization_times
    evaluations, losses = history.select_all(ChainEvaluated), history.collect_losses()
    evaluation = next(iter(evaluations), None)
    update_counts = [len(list_merged_groups(entry.manifest)) for entry in chain.entries]
    assignments = (state.recent[-1].assignment for state in chain.states[1:])
    task_count = sum(assignment.era.group_count for assignment in assignments if assignment.has_task)
    token_count, scenario = chain.states[-1].merged_token_count, history.scenario
    speed = (scenario.cpu.tokens_per_second or 0) * scenario.time_compression
    return {
        "last_merged_epoch": max((entry.block.epoch for entry in chain.entries if entry.manifest), default=0),
        "merged_token_count": token_count,
        "merged_tokens_per_second": _compute_ratio(token_count, max(times.values())),
        "roofline_tokens_per_second": round(
            compute_token_roofline(chain.states[1:], _get_honest_profiles(history), speed), 1
        )
        or None,
        "merged_update_share": _compute_ratio(sum(update_counts), task_count),
        "replayed_update_count": sum(item.replayed_update_count for item in evaluations),
        "invalid_merged_count": sum(len(item.replay_failures) for item in evaluations) if evaluation else None,
        "compute_roofline_seconds": history.hosts.task_seconds or (evaluation.task_seconds if evaluation else 0.0),
        "median_task_seconds": _compute_median([task.seconds for task in history.select_honest(TaskFinished)]),
        "bigram_loss": evaluation.bigram_loss if evaluation else None,
        "time_to_target_seconds": {
            str(target): next((times.get(epoch) for epoch, loss in losses.items() if loss <= target), None)
            for target in history.scenario.target_losses
        },
        "initial_validation_loss": losses[0] if losses else None,
        "validation_losses": [losses.get(epoch) for epoch in range(1, max(losses, default=0) + 1)],
    }


def _summarize_traffic(history: History, chain: RecordedChain, windows: list[TrafficWindow]) -> Report:
    plan = history.genesis.plan
    model_bytes = BYTES_PER_PARAMETER * history.genesis.config.model.parameter_count
    single = [window for window in windows if window.epoch_count == 1 and window.is_complete]
    resyncs = [window for window in windows if window.epoch_count > 1]
    above_cap = [window for window in single if window.total_bytes - window.flood_bytes >= plan.traffic_cap_bytes]
    worst = max(windows, key=lambda window: window.charged_bytes, default=None)
    worst_literal = max(single, key=lambda window: window.total_bytes, default=None)
    mean_sent_bytes = sum(window.sent_bytes for window in single) // max(1, len(single))
    uplinks = [profile.link.uplink_bytes_per_second for profile in history.hosts.profiles]
    snapshot_count = sum(start.disk in ("empty", "new_identity") for start in history.select_all(NodeStarted))
    snapshot_bytes = SNAPSHOT_BYTES_PER_PARAMETER * history.genesis.config.model.parameter_count * snapshot_count
    sources = {machine.traffic_source for machine in history.select_all(MachineStarted)}
    return {
        "traffic_source": "kernel" if sources == {"kernel"} else "process",
        "traffic_cap_bytes": plan.traffic_cap_bytes,
        "max_traffic_fraction": worst.charged_bytes / model_bytes if worst else 0.0,
        "max_literal_traffic_fraction": worst_literal.total_bytes / model_bytes if worst_literal else 0.0,
        "renewed_epoch_count": len({window.epoch for window in above_cap if window.renewal_count}),
        "window_count": len(windows),
        "itemized_window_count": len(history.select_honest(WindowItemized)),
        "worst_window": worst,
        "worst_literal_window": worst_literal,
        "largest_resync_window": max(resyncs, key=lambda window: window.total_bytes, default=None),
        "mean_sent_bytes_per_epoch": mean_sent_bytes,
        "link_roofline_seconds": round(
            compute_link_roofline(plan, uplinks, snapshot_bytes / max(1, chain.last_epoch)), 3
        ),
        "uplink_busy_seconds": round(mean_sent_bytes / plan.uplink_bytes_per_second, 3),
        "payload_share": _compute_ratio(
            sum(window.payload_bytes for window in single), sum(window.total_bytes for window in single)
        ),
    }


def _summarize_membership(history: History, chain: RecordedChain) -> Report:
    state, starts = chain.states[-1], history.select_all(NodeStarted)
    banned = {state.accounts[node_id].identity.name for node_id in state.banned}
    _, delta_counts = promises.count_servers(history, chain)
    first_starts = {start.slot: start for start in reversed(starts)}
    return {
        "final_registry_size": len(state.registry),
        "min_registry_size": min(len(earlier.registry) for earlier in chain.states),
        "genesis_identities_remaining": sum(node_id < len(history.genesis.members) for node_id in state.registry),
        "min_delta_copy_count": min((delta_counts[entry.block.epoch] for entry in chain.entries), default=None),
        "restart_counts": dict(
            collections.Counter(item.disk for item in starts if item is not first_starts[item.slot])
        ),
        "honest_banned_count": len(banned - history.hostile_nodes),
        "hostile_banned_count": len(banned & history.hostile_nodes),
    }


def _list_credited_tasks(chain: RecordedChain) -> Iterator[tuple[str, int]]:
    """Yield node names and epochs. A period stays in many states, and is read again only if it has changed."""
    previous_periods: tuple[CreditPeriod, ...] = ()
    for state in chain.states:
        known = {(period.first_epoch, period.members, period.credited) for period in previous_periods}
        previous_periods = state.credit_periods
        changed = (item for item in previous_periods if (item.first_epoch, item.members, item.credited) not in known)
        for epoch, node_id in iterate_credited_updates(replace(state, credit_periods=tuple(changed))):
            yield state.accounts[node_id].identity.name, epoch


def _summarize_credit(history: History, chain: RecordedChain) -> Report:
    state, credited = chain.states[-1], set(_list_credited_tasks(chain))
    last_epoch = state.epoch - count_credit_delay_epochs(state.assignments[0])
    tasks = [task for task in history.select_honest(TaskFinished) if task.epoch <= last_epoch]
    in_time = {(task.node, task.epoch) for task in tasks if task.in_time}
    return {
        "credit_per_node_epoch": compute_credit_rates(chain.states[1:], _get_honest_profiles(history)),
        "credited_node_count": sum(credit > 0 for credit in state.credits),
        "in_time_task_count": len(in_time),
        "late_task_count": sum(not task.in_time for task in tasks),
        "in_time_credited_share": _compute_ratio(len(in_time & credited), len(in_time)),
        "hostile_credit_count": sum(name in history.hostile_nodes for name, _ in credited),
        "max_audit_backlog": max(len(earlier.audits.pending) for earlier in chain.states),
        "pending_audit_count": len(state.audits.pending),
        "passed_audit_count": state.audits.passed_count,
        "dropped_audit_count": state.audits.dropped_count,
        "abandoned_audit_count": state.audits.abandoned_count,
        "audit_alarm_count": len(state.audits.alarms),
    }


def _summarize_processes(history: History, chain: RecordedChain) -> Report:
    machines = {machine.machine_index: machine for machine in history.select_all(MachineStarted)}
    finished, stops = history.select_all(MachineFinished), history.select_honest(NodeStopped)
    events = cast(list[Finalized | NodeLoaded], history.select_types(Finalized, NodeLoaded))
    last_epochs = {item.node: item.epoch for item in events}
    survivors = [stop.node for stop in stops if stop.reason == "run_ended"]
    lagging = [name for name in survivors if last_epochs.get(name, 0) < chain.last_epoch]
    exits = [f"{stop.node}: {stop.log_tail}" for stop in history.select_all(NodeStopped) if stop.reason == "exited"]
    honest_count = history.scenario.node_count - history.scenario.hostile_node_count
    wait_seconds = sum(stop.cpu_wait_seconds for stop in stops)
    cpu_wait_share = _compute_ratio(wait_seconds, honest_count * max(chain.finalization_times.values()))
    return {
        "machine_count": machines[0].machine_count,
        "unfinished_machines": sorted(set(range(machines[0].machine_count)) - {end.machine_index for end in finished}),
        "cores_per_node": _compute_ratio(
            sum(item.core_count for item in machines.values()), history.scenario.node_count
        ),
        "cpu_seconds_per_node_epoch": _compute_ratio(
            sum(stop.cpu_seconds for stop in stops), honest_count * chain.last_epoch
        ),
        "cpu_wait_share": cpu_wait_share,
        "is_short_of_cpu": (cpu_wait_share or 0) > MAX_CPU_WAIT_SHARE,
        "machine_load": _summarize_load(history.select_all(MachineSampled)),
        "max_router_lag_seconds": max((end.router_lag_seconds for end in finished), default=None),
        "lagging_node_count": len(lagging),
        "lagging_nodes": lagging[:MAX_LISTED_COUNT],
        "unexpected_exit_count": len(exits),
        "unexpected_exits": exits[:MAX_LISTED_COUNT],
        "resource_samples": _summarize_resources(history),
    }


def _summarize_load(samples: list[MachineSampled]) -> Report:
    values = collections.defaultdict(list)
    for sample in samples:
        for name, core_count in sample.busy_cores.items():
            values[f"{name}_cores"].append(core_count)
        values["cpu_wait_share"].append(sample.cpu_wait_share)
        values["used_memory_bytes"].append(sample.used_memory_bytes)
    return {name: {"median": _compute_median(column), "max": max(column)} for name, column in values.items()}


def _summarize_resources(history: History) -> Report:
    """By epoch and resource, the median and the maximum over the honest nodes."""
    values: dict[str, dict[str, list[int]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for sample, name in itertools.product(history.select_honest(ResourcesSampled), RESOURCE_NAMES):
        values[str(sample.epoch)][name].append(getattr(sample, name))
    return {
        epoch: {name: {"median": _compute_median(column), "max": max(column)} for name, column in columns.items()}
        for epoch, columns in values.items()
    }


def _summarize_rejoins(history: History) -> Report:
    """By disk state, the time from a restart to the node's first live finalization, or to its stop without one."""
    restarts: dict[str, NodeStarted] = {}
    used_slots: set[int] = set()
    durations, unfinished_durations = collections.defaultdict(list), collections.defaultdict(list)
    for event in history.select_types(NodeStarted, Finalized, NodeStopped):
        match event:
            case NodeStarted(is_hostile=False):
                if event.slot in used_slots or event.generation:
                    restarts[event.node] = event
                used_slots.add(event.slot)
            case Finalized(is_live=True) if restart := restarts.pop(event.node, None):
                durations[restart.disk].append(round(event.time - restart.time, 3))
            case NodeStopped() if restart := restarts.pop(event.node, None):
                unfinished_durations[restart.disk].append(round(event.time - restart.time, 3))
    return {
        "rejoin_seconds": _summarize_durations(durations),
        "unfinished_rejoin_seconds": _summarize_durations(unfinished_durations),
    }


def _summarize_durations(durations: dict[DiskState, list[float]]) -> Report:
    return {
        disk: {"count": len(seconds), "median": _compute_median(seconds), "max": max(seconds)}
        for disk, seconds in durations.items()
    }


def _summarize_faults(history: History, chain: RecordedChain) -> list[Report]:
    summaries, times = [], list(chain.finalization_times.values())
    intervals = list(itertools.pairwise(times))
    for index, fault in enumerate(history.scenario.faults):
        changes = [change for change in history.select_all(FaultChanged) if change.fault_index == index]
        if changes:
            start_time, end_time = changes[0].time, changes[-1].time
            summary = {
                "kind": fault.kind,
                "node_count": len(changes[0].slots),
                "start_seconds": start_time,
                "end_seconds": end_time,
                "epochs_finalized_during": sum(start_time < time <= end_time for time in times),
                "median_epoch_seconds_before": _compute_median(
                    [end - start for start, end in intervals if end <= start_time]
                ),
                "median_epoch_seconds_during": _compute_median(
                    [end - start for start, end in intervals if start_time < end <= end_time]
                ),
                "next_epoch_seconds": next((round(time - start_time, 3) for time in times if time > start_time), None),
                "recovery_seconds": next((round(time - end_time, 3) for time in times if time > end_time), None),
            }
            summaries.append(summary)
    return summaries
