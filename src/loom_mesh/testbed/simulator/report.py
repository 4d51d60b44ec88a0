"""Summarizes a simulation. All figures concern honest nodes."""

import itertools
import statistics
from collections import Counter, defaultdict

import numpy as np
from msgspec import Struct

from loom_mesh.chain.credit import count_credit_delay_epochs
from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.interface import count_checkpoint_bytes
from loom_mesh.testbed.checker.credit import CreditRates, compute_credit_rates
from loom_mesh.testbed.checker.progress import ProgressVerdict, count_merged_updates
from loom_mesh.testbed.checker.roofline import compute_link_roofline, compute_token_roofline
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.monitor import Monitor
from loom_mesh.testbed.simulator.records import ItemizedWindow, Violation, WindowSum

WARM_UP_EPOCHS = 2  # They fill the pipeline, and are left out of medians.
TIMELINE_PERCENTILES = (10, 50, 90)
WINDOW_PERCENTILES = (50, 99, 100)
MAX_LISTED_VIOLATIONS = 4  # Per invariant.


class WindowSummary(Struct, frozen=True):
    count: int
    percentile_bytes: list[float]
    mean_bytes_by_type: dict[str, tuple[float, float]]  # Sent and received, as in `ItemizedWindow`.


class Report(Struct, frozen=True):
    node_count: int
    group_count: int  # In the last epoch.
    registry_size: int
    banned_count: int
    epoch_durations_seconds: list[float]
    views: list[int]
    median_epoch_seconds: float
    mean_epoch_seconds: float
    roofline_epoch_seconds: float  # See `checker.roofline`.
    uplink_busy_seconds: float  # Mean bytes sent per node and epoch, over the planned uplink rate.
    merged_tokens_per_second: float
    roofline_tokens_per_second: float  # See `checker.roofline`.
    merged_fraction: float  # Share of the groups' sketch slices that reached a finalized delta.
    credited_fraction: float | None  # Share of the tasks finished in time that were credited.
    credit_rates: CreditRates
    max_busy_fraction: float  # The largest share of the time that a running node spent on signatures.
    catch_up_seconds: list[float]  # From each later start to the node's first live finalization.
    lagging_seconds: list[float]  # The same for nodes that had none by the end of the run.
    traffic_cap_bytes: int
    max_window_bytes: int
    mean_window_bytes: float
    worst_window: ItemizedWindow | None
    windows: dict[str, WindowSummary]  # See `Records.window_sums`.
    sent_bytes_by_type: dict[str, float]  # At IP level, per node and epoch.
    timeline_seconds: dict[str, list[float]]  # Percentiles, counted from the first finalization of the previous epoch.
    violations: list[Violation]
    has_progress: bool
    progress: ProgressVerdict
    trace_digest: str


def compute_credited_fraction(mesh: Mesh) -> float | None:
    monitor, credited = mesh.monitor, defaultdict[int, set[int]](set)
    for item in monitor.chain.values():
        for epoch, node_id in iterate_credited_updates(item.state):
            credited[epoch].add(node_id)
    state = monitor.latest_state
    outcomes = [
        state.find_node_id(mesh.hosts[event.host_index].settings.key.transport_key) in credited[event.fields["epoch"]]
        for event in monitor.records.events
        if event.name == "task_finished" and event.fields["in_time"]
        if event.fields["epoch"] <= state.epoch - count_credit_delay_epochs(state.assignments[0])
    ]
    return statistics.fmean(outcomes) if outcomes else None


def measure_catch_ups(mesh: Mesh) -> tuple[list[float], list[float]]:
    """Return the durations of the finished and of the unfinished catch-ups."""
    start_times: dict[int, float] = {}
    durations = []
    for time, host_index, name, fields in mesh.monitor.records.events:
        if name == "started" and time > 0:
            start_times[host_index] = time
        elif name == "stopped":
            start_times.pop(host_index, None)
        elif name == "finalized" and fields["is_live"] and host_index in start_times:
            durations.append(time - start_times.pop(host_index))
    return durations, [mesh.scheduler.now - time for time in start_times.values()]


def compute_timeline(monitor: Monitor) -> dict[str, list[float]]:
    offsets = defaultdict(list)
    for time, _, name, fields in monitor.records.events:
        previous = monitor.chain.get(fields.get("epoch", 0) - 1)
        if previous and previous.state.epoch >= WARM_UP_EPOCHS and previous.state is not monitor.latest_state:
            offsets[f"{name} {fields['stage']}" if "stage" in fields else name].append(time - previous.time)
    rows = {name: np.percentile(values, TIMELINE_PERCENTILES).tolist() for name, values in offsets.items()}
    return dict(sorted(rows.items(), key=lambda row: row[1][1]))


def summarize_windows(window_sum: WindowSum) -> WindowSummary:
    count, sent, received = (
        len(window_sum.total_bytes),
        window_sum.sent_bytes_by_type,
        window_sum.received_bytes_by_type,
    )
    return WindowSummary(
        count=count,
        percentile_bytes=np.percentile(window_sum.total_bytes, WINDOW_PERCENTILES).tolist(),
        mean_bytes_by_type={name: (sent[name] / count, received[name] / count) for name in sent + received},
    )


def create_report(mesh: Mesh) -> Report:
    monitor, records, plan = mesh.monitor, mesh.monitor.records, mesh.genesis.plan
    chain = list(monitor.chain.values())
    durations = [end - start for start, end in itertools.pairwise([0.0, *(item.time for item in chain)])]
    steady_durations = durations[WARM_UP_EPOCHS:] or durations or [mesh.scheduler.now]
    honest_count = sum(host.adversary is None for host in mesh.hosts[: mesh.config.node_count])
    node_epoch_count = max(1, honest_count * len(chain))
    update_counts = [count_merged_updates(item.entry, item.state) for item in chain]
    uplinks = [host.link.uplink_bytes_per_second for host in mesh.hosts[: mesh.config.node_count]]
    snapshot_count = sum(
        name == "started" and time > 0 and not fields["epoch"] for time, _, name, fields in records.events
    )
    snapshot_bytes = (
        snapshot_count
        * count_checkpoint_bytes(mesh.learner, mesh.learner.create_initial_checkpoint())
        / max(1, len(chain))
    )
    profiles = {host.name: host.profile for host in mesh.hosts if not host.adversary}
    busy_seconds = [host.process.clock.busy_seconds for host in mesh.hosts if host.process]
    speed = mesh.config.run.training.get_task_token_count(mesh.config.run.model) / (
        mesh.config.training_seconds or np.inf
    )
    progress = monitor.judge_progress()
    catch_up_seconds, lagging_seconds = measure_catch_ups(mesh)
    return Report(
        node_count=mesh.config.node_count,
        group_count=monitor.latest_state.assignments[0].era.group_count,
        registry_size=len(monitor.latest_state.registry),
        banned_count=len(monitor.latest_state.banned),
        epoch_durations_seconds=durations,
        views=[item.entry.certificate.topic.index for item in chain],
        median_epoch_seconds=statistics.median(steady_durations),
        mean_epoch_seconds=statistics.fmean(steady_durations),
        roofline_epoch_seconds=compute_link_roofline(plan, uplinks, snapshot_bytes),
        uplink_busy_seconds=records.sent_bytes_by_type.total() / node_epoch_count / plan.uplink_bytes_per_second,
        merged_tokens_per_second=monitor.latest_state.merged_token_count / (sum(durations) or 1),
        roofline_tokens_per_second=compute_token_roofline((item.state for item in chain), profiles, speed),
        merged_fraction=sum(merged for merged, _ in update_counts) / max(1, sum(total for _, total in update_counts)),
        credited_fraction=compute_credited_fraction(mesh),
        credit_rates=compute_credit_rates((item.state for item in chain), profiles),
        max_busy_fraction=max(busy_seconds, default=0) / (mesh.scheduler.now or 1),
        catch_up_seconds=catch_up_seconds,
        lagging_seconds=lagging_seconds,
        traffic_cap_bytes=plan.traffic_cap_bytes,
        max_window_bytes=max(records.window_bytes, default=0),
        mean_window_bytes=statistics.fmean(records.window_bytes or [0]),
        worst_window=records.worst_window,
        windows={name: summarize_windows(window_sum) for name, window_sum in sorted(records.window_sums.items())},
        sent_bytes_by_type={name: count / node_epoch_count for name, count in records.sent_bytes_by_type.most_common()},
        timeline_seconds=compute_timeline(monitor),
        violations=records.violations,
        has_progress=not progress.failures,
        progress=progress,
        trace_digest=hash_values("trace", records.events).hex(),
    )


def _format_window(itemized: ItemizedWindow) -> list[str]:
    sent, received = Counter(itemized.sent_bytes_by_type), Counter(itemized.received_bytes_by_type)
    return [
        f"worst window: {itemized.window.charged_bytes:.0f} bytes per allowance in {itemized.window}",
        f"  {'':24}{'sent':>8}{'received':>10}",
        *(f"  {name:24}{sent[name]:8}{received[name]:10}" for name, _ in (sent + received).most_common()),
    ]


def _format_window_summaries(summaries: dict[str, WindowSummary]) -> list[str]:
    totals: defaultdict[str, float] = defaultdict(float)
    for summary in summaries.values():
        for name, pair in summary.mean_bytes_by_type.items():
            totals[name] += sum(pair)
    rows = {
        "mean bytes sent/received": [f"{name} ({summary.count})" for name, summary in summaries.items()],
        f"  kB, percentiles {WINDOW_PERCENTILES}": [
            "/".join(f"{value / 1000:.0f}" for value in summary.percentile_bytes) for summary in summaries.values()
        ],
    }
    for name in sorted(totals, key=totals.__getitem__, reverse=True):
        pairs = (summary.mean_bytes_by_type.get(name, (0, 0)) for summary in summaries.values())
        rows[f"  {name}"] = [f"{sent:.0f}/{received:.0f}" for sent, received in pairs]
    return [f"{name:34}" + "".join(f"{cell:>20}" for cell in cells) for name, cells in rows.items()]


def format_report(report: Report) -> str:
    median, credited = report.median_epoch_seconds, report.credited_fraction
    durations = zip(report.epoch_durations_seconds, report.views, strict=True)
    violations = defaultdict(list)
    for invariant, time, text in report.violations:
        violations[invariant].append(f"  {time:.2f} s {invariant}: {text}")
    lines = [
        f"simulated: {report.node_count} nodes, {report.group_count} groups, {report.registry_size} registered, "
        f"{report.banned_count} banned, trace {report.trace_digest[:12]}",
        "epoch seconds (/view): "
        + " ".join(f"{value:.1f}" + (f"/{view}" if view else "") for value, view in durations),
        f"median epoch {median:.2f} s, mean {report.mean_epoch_seconds:.2f} s",
        f"  {median / report.roofline_epoch_seconds:.2f} x link roofline of {report.roofline_epoch_seconds:.2f} s",
        f"  {median / (report.uplink_busy_seconds or np.nan):.2f} x sent bytes / uplink of "
        f"{report.uplink_busy_seconds:.2f} s",
        f"{report.merged_tokens_per_second:.0f} merged tokens/s, roofline {report.roofline_tokens_per_second:.0f}",
        f"merged {report.merged_fraction:.1%}, credited {'n/a' if credited is None else f'{credited:.1%}'}",
        f"credit per node and epoch: {report.credit_rates.mean}",
        f"  by CPU decile  {report.credit_rates.by_cpu_decile}",
        f"  by link decile {report.credit_rates.by_link_decile}",
        f"busiest event loop: {report.max_busy_fraction:.1%}",
        f"{len(report.catch_up_seconds)} catch-ups: median {statistics.median(report.catch_up_seconds or [0]):.0f} s, "
        f"longest {max(report.catch_up_seconds, default=0):.0f} s; {len(report.lagging_seconds)} unfinished, "
        f"longest {max(report.lagging_seconds, default=0):.0f} s",
        f"traffic per epoch: worst {report.max_window_bytes}, mean {report.mean_window_bytes:.0f}, "
        f"cap {report.traffic_cap_bytes} bytes",
        f"seconds since the previous finalization, percentiles {TIMELINE_PERCENTILES}:",
        *(f"  {name:24}" + "".join(f"{x:8.2f}" for x in row) for name, row in report.timeline_seconds.items()),
        *_format_window_summaries(report.windows),
        *(_format_window(report.worst_window) if report.worst_window else ()),
        f"progress: {'; '.join(report.progress.failures) or 'yes'} ({report.progress.counted_epoch_count} epochs)",
        f"violations: {dict(Counter(violation.invariant for violation in report.violations)) or 0}",
        *(line for texts in violations.values() for line in texts[:MAX_LISTED_VIOLATIONS]),
    ]
    return "\n".join(lines)
