"""Simulates a scenario, and prints how long the items of the broadcast take and what they cost.

python -m benchmarks.broadcast_latency scenarios/benchmark-512.toml --node-count 256 --epochs 24 [--behavior eclipse]

Latencies run from the first honest holder of an item until a share of the honest nodes that ever get it hold it.
"""

import argparse
import statistics
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.vote_latency import observe_method, sum_bytes
from loom_mesh.chain.records import Certificate
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.membership.machine import Membership
from loom_mesh.overlay.bodies import BodyTransfer
from loom_mesh.overlay.broadcast import Broadcast, create_announcement
from loom_mesh.testbed.simulator.records import Records
from loom_mesh.testbed.simulator.simulation import Simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

FIRST_EPOCH = 6
LABELS = {
    "operations": ("Operation", "BodyRequest"),
    "consensus": ("Certificate", "BlockTemplate", "Proposal", "Announcement", "Broadcast", "ViewStatus"),
}


def get_quantile(values, share):
    return sorted(values)[int(share * (len(values) - 1))]


class BroadcastRecorder:
    def __init__(self, simulation):
        self.simulation, self.windows, self.copy_counts = simulation, [], Counter()
        self.times = defaultdict(dict)  # By kind and item, then by node.
        self.outline_times, self.request_counts = defaultdict(dict), Counter()  # By body digest.
        observe_method(BodyTransfer, "add_outline", self.record_outline)
        observe_method(BodyTransfer, "_send_request", self.record_request)
        observe_method(Broadcast, "publish_message", self.record_message)
        observe_method(Membership, "handle_message", self.record_operation)
        observe_method(Membership, "handle_body", self.record_body)
        observe_method(Records, "update_worst_window", lambda _, item: self.windows.append(item))

    def record_item(self, local, kind, item):
        hosts, node_id = self.simulation.hosts, local.node_id
        if local.state.epoch >= FIRST_EPOCH and node_id is not None and not hosts[node_id].adversary:
            self.times[kind, item].setdefault(node_id, self.simulation.scheduler.now)
            self.copy_counts[kind] += 1

    def record_message(self, broadcast, message, sender=None):
        kind = message.topic.kind.name.lower() if isinstance(message, Certificate) else type(message).__name__
        self.record_item(broadcast._local, kind, create_announcement(message))

    def record_body(self, membership, epoch, body):
        self.record_item(membership._local, "body", (epoch, body))

    def record_operation(self, membership, _, message):
        if operation := getattr(message, "operation", None):
            self.record_item(membership._local, type(operation).__name__, operation)

    def record_outline(self, bodies, epoch, view, digest, *_):
        self.outline_times[digest].setdefault(bodies._local.node_id, self.simulation.scheduler.now)

    def record_request(self, bodies, named, sender):
        self.request_counts[named.digest] += bool(named.missing_ids) and not named.request_count

    def print_bodies(self, chain):
        print("epoch view bytes requesters; seconds from the outline to the body: median, 2/3, 9/10; operations")
        for epoch, item in chain.items():
            body, digest = item.entry.body, item.entry.block.body_digest
            outline_times, body_times = self.outline_times[digest], self.times.get(("body", (epoch, body)), {})
            delays = [time - outline_times[node] for node, time in body_times.items() if node in outline_times] or [0]
            print(
                f"{epoch:5} {item.entry.certificate.topic.index} {len(msgspec.msgpack.encode(body)):5}",
                f"{self.request_counts[digest] / max(1, len(outline_times)):4.0%}",
                *(f"{get_quantile(delays, share):5.2f}" for share in (0.5, 2 / 3, 0.9)),
                dict(Counter(type(operation).__name__ for operation in body)),
            )

    def print_report(self):
        chain = {epoch: item for epoch, item in self.simulation.monitor.chain.items() if epoch > FIRST_EPOCH}
        final_counts = Counter(type(item).__name__ for block in chain.values() for item in block.entry.body)
        honest_count = sum(not host.adversary for host in self.simulation.hosts[: self.simulation.config.node_count])
        print("kind            items final copies/node   2/3 s: median   p90   9/10 s: median   p90")
        for kind in sorted(self.copy_counts):
            items = [sorted(times.values()) for (other, _), times in self.times.items() if other == kind]
            spread = [times for times in items if len(times) > honest_count / 2] or [[0]]
            samples = [[get_quantile(times, share) - times[0] for times in spread] for share in (2 / 3, 0.9)]
            cells = (f"{statistics.median(item):15.2f} {get_quantile(item, 0.9):5.2f}" for item in samples)
            print(
                f"{kind:15} {len(items):5} {final_counts[kind]:5} {self.copy_counts[kind] / honest_count:11.1f}", *cells
            )
        windows = [item for item in self.windows if item.window.epoch >= FIRST_EPOCH and item.window.epoch_count == 1]
        for name, labels in LABELS.items():
            sent = [sum_bytes(item.sent_bytes_by_type, labels) for item in windows]
            print(f"{name} sent: mean {statistics.fmean(sent):.0f}, p99 {get_quantile(sent, 0.99)}, max {max(sent)}")
        sent = sum((Counter(item.sent_bytes_by_type) for item in windows), Counter())
        labels = tuple(label for group in LABELS.values() for label in group)
        print("mean:", {name: count // len(windows) for name, count in sent.most_common() if name.startswith(labels)})
        busiest = max(windows, key=lambda item: sum_bytes(item.sent_bytes_by_type, LABELS["operations"]))
        print("busiest:", dict(Counter(busiest.sent_bytes_by_type).most_common(8)))
        self.print_bodies(chain)
        totals = [item.window.sent_bytes + item.window.received_bytes for item in windows]
        print(
            f"window: mean {statistics.fmean(totals):.0f}, p99 {get_quantile(totals, 0.99)}, max {max(totals)};",
            f"epoch {(chain[max(chain)].time - chain[min(chain)].time) / (len(chain) - 1):.1f} s;",
            f"failed views {sum(item.entry.certificate.topic.index for item in chain.values())};",
            dict(Counter(item.invariant for item in self.simulation.monitor.records.violations)),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--node-count", type=int)
    parser.add_argument("--seed", type=int, default=2)
    parser.add_argument("--epochs", type=int, default=24)
    parser.add_argument("--behavior", action="append", help="replaces the scenario's hostile behaviors")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a line of the scenario")
    options = parser.parse_args()
    settings = ['data={source="synthetic",location=""}', "time_compression=1", *options.set]
    scenario = read_scenario(options.scenario, settings)
    scenario = replace(scenario, node_count=options.node_count or scenario.node_count, seed=options.seed)
    if options.behavior:
        scenario = replace(scenario, hostile=replace(scenario.hostile, behaviors=tuple(options.behavior)))
    simulation = Simulation(convert_scenario(scenario))
    recorder = BroadcastRecorder(simulation)
    simulation.run_to_epoch(options.epochs)
    recorder.print_report()


if __name__ == "__main__":
    main()
