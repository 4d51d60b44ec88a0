"""Simulates a scenario, and prints its throughput, the critical path of its epochs and the duration of each stage.

python -m benchmarks.epoch_time scenarios/benchmark-512.toml --node-count 256 --epochs 30 --set mesh.payload_bytes=8000
python -m benchmarks.epoch_time home_long_tasks --seed 3 --timeline
"""

import argparse
import math
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.testbed.simulator import monitor
from loom_mesh.testbed.simulator.random_scenarios import SCENARIO_FAMILIES
from loom_mesh.testbed.simulator.shards import open_simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

QUORUM_QUANTILE = 0.69  # Of the honest nodes. Most attackers vote too.
ATTESTATION_QUANTILE = 0.3  # Of a group's members: enough of them hold the attestation to send their parts.
TIMELINE_COLUMNS = ("released", "attested0", "merged1", "attested1", "merged2", "attested2", "delta_ready", "finalized")

monitor.TRACED_HOST_COUNT = 2**20  # At import, so that it applies to every shard.


def get_quantile(values, share):
    values = sorted(values)
    return values[min(len(values) - 1, int(share * len(values)))] if values else -math.inf


class EpochAnalysis:
    def __init__(self, simulation, first_epoch):
        self.simulation, self.chain = simulation, simulation.monitor.chain
        self.epochs = range(first_epoch, max(self.chain) + 1)
        self.host_indices = {host.settings.key.transport_key: host.index for host in simulation.hosts}
        self.events = defaultdict(dict)  # By name and epoch, then by host: the time and fields of the latest event.
        for time, host, name, fields in simulation.monitor.records.events:
            self.events[f"{name}{fields.get('stage', '')}", fields.get("epoch")][host] = time, fields

    def get_assignment(self, epoch):
        return self.chain[epoch].state.recent[-1].assignment

    def list_attesters(self, epoch, group):
        accounts, attesters = self.chain[epoch].state.accounts, self.get_assignment(epoch).era.get_attesters(group)
        return [self.host_indices.get(accounts[node_id].identity.transport_key) for node_id in attesters]

    def list_merged_shares(self, epoch):
        masks = [decode_mask(item.contributors) for item in self.chain[epoch].entry.manifest]
        settings = self.get_assignment(epoch).settings
        return [
            sum(mask >> group & 1 for mask in masks) / settings.slice_count for group in range(settings.group_count)
        ]

    def list_times(self, name, epoch, hosts=None):
        events = self.events[name, epoch]
        return sorted(events[host][0] for host in (events if hosts is None else hosts) if host in events)

    def get_time(self, name, epoch, share=QUORUM_QUANTILE, hosts=None):
        return get_quantile(self.list_times(name, epoch, hosts), share)

    def get_deciding_time(self, name, stage, epoch, group):
        """Return the time of the event at the last member before the attestation. Hostile members record no events."""
        members = self.list_attesters(epoch, group)
        attestation_time = self.get_time(f"attested{stage}", epoch, 0, members)
        times = self.list_times(name, epoch, members)[: self.get_assignment(epoch).era.threshold]
        return max((time for time in times if time < attestation_time), default=-math.inf)

    def get_attestation_time(self, stage, epoch, group):
        return self.get_time(f"attested{stage}", epoch, ATTESTATION_QUANTILE, self.list_attesters(epoch, group))

    def get_sketch_time(self, epoch, group):
        release_time = self.get_time("released", epoch, 0.5, self.list_attesters(epoch, group))
        return max(release_time, self.get_attestation_time(0, epoch, group))

    def list_milestones(self, epoch):
        """Return the last merged group, and each exchange stage with its start time, from the last to the first."""
        topology, shares = self.get_assignment(epoch).era.exchange.topology, self.list_merged_shares(epoch)
        groups, milestones = range(topology.group_count), []
        for stage in range(topology.round_count, 0, -1):
            time, group = max((self.get_attestation_time(stage, epoch, group), group) for group in groups)
            milestones.append(("delta" if stage == topology.round_count else "partial averages", time))
            milestones.append(
                (f"attestation of merge {stage}", self.get_deciding_time(f"merged{stage}", stage, epoch, group))
            )
        time, group = max(
            (self.get_sketch_time(epoch, item), item) for item in groups if shares[item] or not any(shares)
        )
        return group, [*milestones, ("sketches" if min(shares) == 1 else "sketches and an omission", time)]

    def trace_critical_path(self):
        """Walk back from the last block along the latest dependency. Return the seconds per epoch by cause."""
        totals, start_time = Counter(), self.chain[self.epochs[0] - 1].time
        epoch, time = self.epochs[-1], self.chain[self.epochs[-1]].time

        def charge_time(cause, earlier_time):
            nonlocal time
            if -math.inf < earlier_time < time:
                totals[cause] += max(time, start_time) - max(earlier_time, start_time)
                time = earlier_time

        while epoch >= self.epochs[0]:
            delta_time, parent_time = self.get_time("delta_ready", epoch), self.get_time("finalized", epoch - 1)
            is_first_view = self.chain[epoch].entry.certificate.topic.index == 0
            charge_time("consensus" if is_first_view else "failed views", max(delta_time, parent_time))
            if delta_time <= parent_time:
                epoch -= 1
                continue
            group, milestones = self.list_milestones(epoch)
            for cause, milestone_time in milestones:
                charge_time(cause, milestone_time)
            if self.get_attestation_time(0, epoch, group) < self.get_sketch_time(epoch, group):
                epoch -= 1
                while epoch >= self.epochs[0] and self.chain[epoch].time > time:
                    epoch -= 1
                charge_time("release", self.get_time("finalized", epoch, 0.5))
                continue
            charge_time("attestation of training", self.get_deciding_time("task_finished", 0, epoch, group))
            epoch = self.trace_training(epoch, group, charge_time)
        return {cause: round(seconds / len(self.epochs), 1) for cause, seconds in totals.most_common() if seconds}

    def trace_training(self, epoch, group, charge_time):
        """Follow the deciding member back to a task that waited for its base. Return the epoch of that base."""
        finish_time, events = (
            self.get_deciding_time("task_finished", 0, epoch, group),
            self.events["task_finished", epoch],
        )
        host = next(
            (host for host in self.list_attesters(epoch, group) if events.get(host, [0])[0] == finish_time), None
        )
        while event := self.events["task_finished", epoch].get(host):
            start_time = self.events["task_started", epoch].get(host, [event[0] - event[1]["seconds"]])[0]
            charge_time("training", start_time)
            if start_time - self.events["task_finished", epoch - 1].get(host, [-math.inf])[0] > 0.2:
                break
            epoch -= 1
        base_epoch = epoch - self.simulation.genesis.config.mesh.pipeline_depth
        charge_time("task start", self.get_time("finalized", base_epoch, 0.5))
        return base_epoch

    def describe_stages(self):
        """Return the median and the mean duration of each stage, whether or not it is on the critical path."""
        samples = defaultdict(list)
        for epoch in self.epochs:
            end_time = self.get_time("delta_ready", epoch)
            vote_time = max(end_time, self.get_time("finalized", epoch - 1))
            samples["consensus"].append(self.get_time("finalized", epoch) - vote_time)
            for cause, time in self.list_milestones(epoch)[1]:
                samples[cause].append(end_time - time)
                end_time = time
        samples = {name: list(filter(math.isfinite, values)) for name, values in samples.items()}
        return {
            name: f"{statistics.median(values):.1f}/{statistics.fmean(values):.1f}"
            for name, values in samples.items()
            if values
        }

    def format_summary(self):
        chain, records, genesis = self.chain, self.simulation.monitor.records, self.simulation.genesis
        periods = [chain[epoch].time - chain[epoch - 1].time for epoch in self.epochs]
        first, last = chain[self.epochs[0] - 1].state, chain[self.epochs[-1]].state
        trained = [epoch for epoch in self.epochs if self.get_assignment(epoch).has_task]
        resets = {
            (group, start_epoch)
            for assignment in map(self.get_assignment, trained)
            for group, start_epoch in enumerate(assignment.residual_start_epochs)
            if start_epoch > max(assignment.era.start_epoch, self.epochs[0])
        }
        return (
            f"RESULT epochs={self.epochs[0]}-{self.epochs[-1]} mean={statistics.fmean(periods):.1f} "
            f"median={statistics.median(periods):.1f} p99={get_quantile(periods, 0.99):.0f} max={max(periods):.0f} "
            f"tokens/s={(last.merged_token_count - first.merged_token_count) / sum(periods):.0f} "
            f"merged={statistics.fmean([statistics.fmean(self.list_merged_shares(e)) for e in trained] or [0]):.3f} "
            f"task={statistics.fmean(self.get_assignment(epoch).task_seconds for epoch in self.epochs):.1f} "
            f"failed_views={sum(chain[epoch].entry.certificate.topic.index for epoch in self.epochs)} "
            f"resets={len(resets)} window={max(records.window_bytes) / genesis.plan.traffic_cap_bytes:.2f} "
            f"{dict(Counter(item.invariant for item in records.violations))}"
        )

    def print_timeline(self):
        """Each cell has the 10th, 50th and 90th percentile of an event, in seconds from the first finalization."""
        columns = [name for name in TIMELINE_COLUMNS if any(self.events[name, epoch] for epoch in self.chain)]
        print("epoch   time period view  merged nodes", *(f"{name:>14}" for name in columns))
        for epoch, (time, entry, state) in self.chain.items():
            shares = self.list_merged_shares(epoch)
            cells = (
                " ".join(f"{get_quantile(times, share) - time:.0f}" for share in (0.1, 0.5, 0.9)) if times else "-"
                for times in (self.list_times(name, epoch) for name in columns)
            )
            print(
                f"{epoch:4}{'*' if self.get_assignment(epoch).era.start_epoch == epoch else ' '} {time:6.0f}",
                f"{time - (self.chain[epoch - 1].time if epoch > 1 else 0):6.1f} {entry.certificate.topic.index:4}",
                f"{sum(shares):4.3g}/{len(shares):<2} {len(state.registry):5}",
                *(f"{cell:>14}" for cell in cells),
            )

    def print_report(self):
        simulation, records = self.simulation, self.simulation.monitor.records
        honest_count = sum(host.adversary is None for host in simulation.hosts[: simulation.config.node_count])
        divisor = honest_count * len(self.chain)
        sent_bytes = {name: count // divisor for name, count in records.sent_bytes_by_type.most_common(20)}
        print(f"sent per node and epoch: {records.sent_bytes_by_type.total() // divisor} B, {sent_bytes}")
        print(
            records.worst_window, *records.violations[:2], self.get_assignment(self.epochs[-1]).era.exchange, sep="\n"
        )
        print("stages, median/mean s:", self.describe_stages())
        print("critical path, s/epoch:", self.trace_critical_path())
        print(self.format_summary())


def parse_options(description=__doc__):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", help="TOML file, or a family of the campaign")
    parser.add_argument("--epochs", type=int, default=32)
    parser.add_argument("--first-epoch", type=int, default=14, help="earlier epochs are the warm-up")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--node-count", type=int)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--timeline", action="store_true")
    return parser.parse_args()


def create_config(options):
    if options.scenario in SCENARIO_FAMILIES:
        return SCENARIO_FAMILIES[options.scenario](options.seed)
    overrides = ["time_compression=1", f"seed={options.seed}", 'data={source="synthetic",location=""}', *options.set]
    overrides += [f"node_count={options.node_count}"] if options.node_count else []
    return convert_scenario(read_scenario(Path(options.scenario), overrides))


def main():
    options = parse_options()
    with open_simulation(replace(create_config(options), shard_count=options.shard_count)) as simulation:
        simulation.run_to_epoch(options.epochs)
    analysis = EpochAnalysis(simulation, max(2, min(options.first_epoch, len(simulation.monitor.chain))))
    if options.timeline:
        analysis.print_timeline()
    analysis.print_report()


if __name__ == "__main__":
    main()
