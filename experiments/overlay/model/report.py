"""What a finished run measured."""

import math
import statistics
from collections import Counter
from dataclasses import dataclass

from experiments.overlay.byte_table import MessageClass
from experiments.overlay.model import items
from experiments.overlay.model.exchange import PIPELINE_DEPTH
from experiments.overlay.model.node import CATCH_UP_OVERHEAD_BYTES
from experiments.overlay.model.port import LINK_BYTES
from experiments.overlay.model.world import World


@dataclass(frozen=True)
class Report:
    epoch_seconds: list[float]  # Between the commit certificates of consecutive epochs.
    views: list[int]
    period_seconds: float  # The mean of `epoch_seconds` once the pipeline is full.
    merged_shares: list[float]  # By epoch with tasks: the share of the sketches' slices in its block.
    median_window_bytes: int
    max_window_bytes: int
    overrun_count: int  # Windows over the cap, without any allowance for pauses or catching up.
    max_renewed_bytes: int  # The largest window, divided by one plus its renewals by timer.
    max_unsolicited_bytes: int
    lagging_count: int  # Working nodes that lack the data of a block more than two epochs old.
    max_miss_count: int  # The most consecutive attendances without one node that is working at the end.
    catch_up_bytes_per_second: int  # Per working node.
    roofline_seconds: float  # The time that the mean uplink needs for the mean node's bytes of one epoch.


def get_quorum_time(world: World, epoch: int, bit: int) -> float:
    times = world.item_times.get((epoch, bit), [])
    return times[world.facts.quorum_count - 1] if len(times) >= world.facts.quorum_count else math.inf


def compute_merged_share(world: World, epoch: int) -> float:
    facts = world.facts
    parts = items.list_bits((world.get_block(epoch, -1) & world.get_delta_mask(epoch)) >> items.DELTA)

    def count_sketches(merge: int) -> int:
        inputs = [facts.list_producers(merge)[index] for index in items.list_bits(world.attested_inputs[epoch, merge])]
        return sum(map(count_sketches, inputs)) if facts.get_merge_stage(merge) else len(inputs)

    first_merge = facts.merge_count - facts.slice_count
    count = sum(count_sketches(first_merge + part) for part in parts) if facts.row_count else len(parts)
    return count / (facts.group_count * facts.slice_count)


def count_max_misses(world: World) -> int:
    masks, max_count = [mask for _, mask in sorted(world.attendances.items())], 0
    for host in world.list_working_hosts():
        flags = "".join(str(mask >> host.index & 1) for mask in masks)
        max_count = max(max_count, *map(len, flags.split("1")))
    return max_count


def create_report(world: World) -> Report:
    epochs, hosts = sorted(world.commit_views), world.list_working_hosts()
    times = [0.0] + [world.certificate_times[epoch, items.COMMIT, world.commit_views[epoch]] for epoch in epochs]
    durations = [round(times[epoch] - times[epoch - 1], 1) for epoch in epochs]
    windows = [window for host in world.hosts if not host.is_hostile for window in host.windows]
    steady_windows = [window for window in windows if PIPELINE_DEPTH < window.epoch <= len(epochs)] or windows
    catch_up_bytes = sum(window.class_bytes[MessageClass.CATCH_UP] for window in steady_windows)
    catch_up_bytes -= catch_up_bytes * CATCH_UP_OVERHEAD_BYTES // world.settings.datagram_bytes
    steady_sent_bytes = statistics.fmean(
        window.sent_bytes + LINK_BYTES * window.sent_count for window in steady_windows
    )
    return Report(
        epoch_seconds=durations,
        views=[world.commit_views[epoch] for epoch in epochs],
        period_seconds=round(statistics.fmean(durations[PIPELINE_DEPTH:] or [math.inf]), 1),
        merged_shares=[round(compute_merged_share(world, epoch), 2) for epoch in epochs[PIPELINE_DEPTH - 1 :]],
        median_window_bytes=int(statistics.median(window.total_bytes for window in steady_windows)),
        max_window_bytes=max(window.total_bytes for window in windows),
        overrun_count=sum(window.total_bytes >= world.facts.cap_bytes for window in windows),
        max_renewed_bytes=max(window.total_bytes // (1 + window.renewal_count) for window in windows),
        max_unsolicited_bytes=max(window.class_bytes[MessageClass.UNSOLICITED] for window in windows),
        lagging_count=sum(host.node.consensus.applied_epoch < len(epochs) - 2 for host in hosts if host.node),
        max_miss_count=count_max_misses(world),
        catch_up_bytes_per_second=int(catch_up_bytes / sum(window.seconds for window in steady_windows)),
        roofline_seconds=round(steady_sent_bytes / statistics.fmean(host.rate for host in hosts), 1),
    )


def format_details(world: World) -> str:
    """Return each epoch's stages, in seconds after the previous commit certificate, and the bytes by class."""
    lines, start_time = [], 0.0
    for epoch in range(1, len(world.commit_views) + 2):
        view = world.commit_views.get(epoch, 0)
        attestations = [list(world.attestation_times.get((epoch, stage), {}).values()) for stage in range(3)]
        spans = [
            f"{statistics.median(times) - start_time:.0f}/{max(times) - start_time:.0f}"
            for times in attestations
            if times
        ]
        times = {
            "delta": get_quorum_time(world, epoch, -1),
            "leader": world.item_times.get((epoch, items.PROPOSAL), [math.inf])[0],
            "proposal": get_quorum_time(world, epoch, items.PROPOSAL),
            "prepare_up": world.certificate_times.get((epoch, items.PREPARE, view), math.inf),
            "prepare_down": get_quorum_time(world, epoch, items.PREPARE_CERTIFICATE + view),
            "commit_up": world.certificate_times.get((epoch, items.COMMIT, view), math.inf),
            "commit_down": get_quorum_time(world, epoch, items.COMMIT_CERTIFICATE),
        }
        stages = " ".join(f"{name}={time - start_time:.1f}" for name, time in times.items())
        attendance_count = world.attendances.get(epoch, 0).bit_count()
        lines.append(f"{epoch=} {view=} attested={','.join(spans)} {stages} {attendance_count=}")
        start_time = times["commit_up"]
    windows = [(window, host) for host in world.hosts if not host.is_hostile for window in host.windows]
    steady_windows = [window for window, _ in windows if PIPELINE_DEPTH < window.epoch <= len(world.commit_views)]
    totals: Counter[str] = Counter()
    for window in steady_windows:
        totals.update({item.name: window.class_bytes[item] for item in MessageClass})
    lines.append(f"mean { {name: count // len(steady_windows) for name, count in totals.items()} }")
    worst, host = max(windows, key=lambda pair: pair[0].total_bytes)
    duties = world.get_era(worst.epoch).roles[host.index].name
    lines.append(f"worst {duties} reachability={host.reachability} weight={host.weight:.1f} {worst}")
    lines.append(f"refusals={dict(world.refusals)} contacts={dict(world.contact_counts)}")
    lines.append(f"duplicates={world.duplicate_count} operation_backlog={world.operation_backlog_bytes:.0f}")
    return "\n".join(lines)
