"""Simulates a scenario, and prints per epoch how long certificates take and what votes cost the busiest node.

python -m benchmarks.vote_latency scenarios/benchmark-512.toml --stopped-share 0.2 --behavior hoard_roles
python -m benchmarks.vote_latency scenarios/benchmark-512.toml --node-count 256 --hostile-leaders --behavior equivocate

`up` runs from the vote that completes a quorum to the first certificate, and `down` from there until 70% of the running
honest nodes hold it. `votes` are the bytes of contributions and acknowledgements, and `paths` those of path messages.
"""

import argparse
import math
import random
import statistics
from collections import defaultdict
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.chain import transition
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import Kind
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.testbed.simulator.records import Records
from loom_mesh.testbed.simulator.simulation import Simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

HOLDER_SHARE = 0.7
VOTE_LABELS = ("Contribution", "Acknowledgement")
PATH_LABELS = ("transport Lookup", "transport Connect", "transport Challenge", "transport Response")
RECEIVED_BYTES_FACTOR = 1.5  # The simulator itemizes only the payload of received messages.


def observe_method(owner, name, observe):
    original = getattr(owner, name)
    setattr(owner, name, lambda *arguments: (observe(*arguments), original(*arguments))[1])


def sum_bytes(byte_counts, labels):
    return sum(count for label, count in byte_counts.items() if label.startswith(labels))


class VoteRecorder:
    def __init__(self, simulation):
        self.simulation, self.windows = simulation, defaultdict(list)
        self.vote_times, self.certificate_times = defaultdict(dict), defaultdict(dict)  # By topic, then by node.
        observe_method(Aggregation, "cast_vote", self.record_vote)
        observe_method(Consensus, "_apply_certificate", self.record_certificate)
        observe_method(Records, "update_worst_window", lambda _, item: self.windows[item.window.epoch].append(item))

    def record_vote(self, aggregation, _):
        adversary = self.find_adversary(aggregation._local)
        if not (adversary and {"withhold", "withhold_votes", "hoard_roles"} & set(adversary.behaviors)):
            self.vote_times[aggregation._topic].setdefault(aggregation._local.node_id, self.simulation.scheduler.now)

    def record_certificate(self, instance, certificate):
        if not self.find_adversary(instance.local):
            self.certificate_times[certificate.topic].setdefault(instance.local.node_id, self.simulation.scheduler.now)

    def find_adversary(self, local):
        hosts = self.simulation.hosts
        return hosts[local.node_id].adversary if local.node_id is not None and local.node_id < len(hosts) else None

    def measure_phase(self, topic, quorum):
        votes, holders = (sorted(times[topic].values()) for times in (self.vote_times, self.certificate_times))
        if len(votes) < quorum or not holders:
            return math.nan, math.nan
        return holders[0] - votes[quorum - 1], holders[int(HOLDER_SHARE * len(holders))] - holders[0]

    def measure_epoch(self, epoch):
        chain = self.simulation.monitor.chain
        start_time, _, parent = chain.get(epoch - 1) or (0, None, self.simulation.rules.create_initial_state())
        topic, quorum = chain[epoch].entry.certificate.topic, compute_quorum(len(parent.registry))
        windows = [item for item in self.windows[epoch] if item.window.epoch_count == 1]
        vote_bytes = [
            sum_bytes(item.sent_bytes_by_type, VOTE_LABELS)
            + RECEIVED_BYTES_FACTOR * sum_bytes(item.received_bytes_by_type, VOTE_LABELS)
            for item in windows
        ] or [0]
        charged_bytes = [item.window.charged_bytes for item in windows] or [0]
        row = {"view": topic.index, "seconds": chain[epoch].time - start_time}
        row["prepare_up"], row["prepare_down"] = self.measure_phase(replace(topic, kind=Kind.PREPARE), quorum)
        row["commit_up"], row["commit_down"] = self.measure_phase(topic, quorum)
        return row | {
            "votes_mean_kB": statistics.fmean(vote_bytes) / 1000,
            "votes_max_kB": max(vote_bytes) / 1000,
            "paths_sent_kB": sum(sum_bytes(item.sent_bytes_by_type, PATH_LABELS) for item in windows)
            / (1000 * len(vote_bytes)),
            "window_max_kB": max(charged_bytes) / 1000,
            "overruns": sum(count >= self.simulation.genesis.plan.traffic_cap_bytes for count in charged_bytes),
            "missed": len(chain[epoch].state.missed_heartbeats),
        }


def assign_hostile_leaders(simulation, epoch):
    attackers = [host.index for host in simulation.hosts if host.adversary]
    append_assignment, get_leader = transition.append_assignment, Assignment.get_leader

    def assign_attacker(genesis, state, previous):
        is_attacked = previous and previous.epoch == epoch - 1
        return append_assignment(genesis, replace(state, next_leader=attackers[0]) if is_attacked else state, previous)

    transition.append_assignment = assign_attacker
    Assignment.get_leader = lambda item, view: (
        attackers[view % len(attackers)] if item.epoch == epoch else get_leader(item, view)
    )


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--node-count", type=int, default=256)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--epochs", type=int, default=12)
    parser.add_argument("--first-epoch", type=int, default=5, help="earlier epochs are the warm-up")
    parser.add_argument("--fault-epoch", type=int, default=7)
    parser.add_argument("--stopped-share", type=float, default=0, help="honest nodes that stop, of all nodes")
    parser.add_argument("--hostile-leaders", action="store_true", help="attackers lead every view of the fault's epoch")
    parser.add_argument("--behavior", action="append", help="every attacker runs these instead of the scenario's")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def main():
    options = parse_options()
    overrides = ["time_compression=1", f"seed={options.seed}", 'data={source="synthetic",location=""}']
    overrides += [f"node_count={options.node_count}", *options.set]
    overrides += [f"hostile.behaviors={options.behavior}", "hostile.is_mixed=false"] if options.behavior else []
    simulation = Simulation(convert_scenario(read_scenario(options.scenario, overrides)))
    recorder = VoteRecorder(simulation)
    if options.hostile_leaders:
        assign_hostile_leaders(simulation, options.fault_epoch)
    simulation.run_to_epoch(options.fault_epoch - 1)
    hosts = [host for host in simulation.hosts if host.is_running and not host.adversary]
    for host in random.Random(options.seed).sample(hosts, round(options.stopped_share * options.node_count)):
        simulation.stop_process(host)
    simulation.run_to_epoch(options.epochs + 1)
    epochs = range(options.first_epoch, min(options.epochs, simulation.monitor.latest_state.epoch) + 1)
    rows = {epoch: recorder.measure_epoch(epoch) for epoch in epochs}
    names = list(next(iter(rows.values()), ()))
    rows["mean"] = {
        name: statistics.fmean([row[name] for row in rows.values() if not math.isnan(row[name])] or [math.nan])
        for name in names
    }
    print("epoch", *names)
    for epoch, row in rows.items():
        print(f"{epoch:>5}", *(f"{row[name]:{len(name)}.2f}" for name in names))
    violations = simulation.monitor.records.violations
    print("violations besides traffic:", [item for item in violations if item.invariant != "traffic"])


if __name__ == "__main__":
    main()
