"""Runs the broadcast of certificates alone, on the links of `scenarios/benchmark-4000.toml`, and prints its latency.

python -m benchmarks.broadcast_tree [--certificate-bytes 500] [--silent-share 0.1 --false-rates]

Each uplink sends one datagram at a time. A relay's first one waits for the rest of a bulk datagram with the probability
`--bulk-share`. The times run from the first origin until a share of the running honest nodes hold the certificate.
"""

import argparse
import random
import statistics
from types import SimpleNamespace

import numpy as np

from loom_mesh.chain.broadcast_trees import BroadcastTrees
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Profile, Topic
from loom_mesh.chain.vote_tree import MIN_FASTEST_UPLINK_SHARE
from loom_mesh.overlay.broadcast import Broadcast
from loom_mesh.overlay.timing import Timing
from loom_mesh.testbed.simulator.overlay_network import HomeLinkNetwork

RATE, BULK_BYTES = 1955, 1000
AGGREGATOR_SHARE, ORIGIN_COUNT, ORIGIN_SPREAD_SECONDS = 0.2, 3, 0.6
CHURN_PER_EPOCH, ABSENCE_EPOCHS = 0.0011, 5
TIMING = Timing(epoch_seconds=13, task_seconds=10, hop_seconds=0.6, uplink_bytes_per_second=RATE)
PLAN = SimpleNamespace(body_bytes=3700, datagram_bytes=HomeLinkNetwork.datagram_bytes, is_reserve_short=lambda _: True)


class Mesh:
    def __init__(self, options):
        self.options, self.random, nodes = options, random.Random(options.seed), range(options.node_count)
        self.rates = [RATE * max(0.25, self.random.lognormvariate(-0.125, 0.5)) for _ in nodes]
        classes = self.random.choices([PUBLIC, PUNCHABLE, OUTBOUND_ONLY], [0.28, 0.576, 0.144], k=len(nodes))
        self.profiles = {node: Profile(classes[node], round(self.rates[node])) for node in nodes}
        public_nodes = [node for node in nodes if classes[node] == PUBLIC]
        self.silent_nodes = set(self.random.sample(public_nodes, round(options.silent_share * len(nodes))))
        if options.false_rates:
            self.profiles |= dict.fromkeys(self.silent_nodes, Profile(PUNCHABLE, 100 * RATE))
        candidates = [node for node in nodes if classes[node] == PUNCHABLE and self.rates[node] > 0.6 * RATE]
        self.origins = [node for node in candidates if self.rates[node] > MIN_FASTEST_UPLINK_SHARE * RATE][
            :ORIGIN_COUNT
        ]
        candidates = [node for node in candidates if self.rates[node] < MIN_FASTEST_UPLINK_SHARE * RATE]
        self.aggregators = {*self.origins, *self.random.sample(candidates, round(AGGREGATOR_SHARE * len(nodes)))}
        self.keys, self.stop_epochs, self.epoch = [int(2**53 * self.random.random()) for _ in nodes], {}, 0
        links = {"bulk_share": options.bulk_share, "bulk_bytes": BULK_BYTES, "loss_rate": options.loss_rate}
        self.network = HomeLinkNetwork(self.rates, self.deliver_message, self.random, **links)
        self.scheduler, self.arrival_times, trees = self.network.scheduler, {}, self.create_trees()
        self.broadcasts = [
            Broadcast(self.network.outboxes[node], self.create_local_state(node), trees) for node in nodes
        ]

    def create_trees(self):
        absent_nodes = {node for node, epoch in self.stop_epochs.items() if self.epoch >= epoch + ABSENCE_EPOCHS}
        classes, rates = np.array(
            [(item.reachability, item.uplink_bytes_per_second) for item in self.profiles.values()]
        ).T
        return BroadcastTrees(list(self.profiles), classes, rates / RATE, self.keys, self.aggregators, absent_nodes)

    def create_local_state(self, node):
        key, state = (
            SimpleNamespace(transport_secret=node.to_bytes(32)),
            SimpleNamespace(epoch=self.epoch, assignments=(), registry=self.profiles),
        )
        return SimpleNamespace(node_id=node, timing=TIMING, plan=PLAN, key=key, state=state)

    def deliver_message(self, sender, node, message):
        if not isinstance(message, Certificate):
            self.broadcasts[node].handle_message(sender, message)
            return
        if node not in self.silent_nodes and node not in self.stop_epochs:
            self.arrival_times.setdefault(node, self.scheduler.now)
        if sender is not None:
            self.broadcasts[node].record_delivery(sender, message)
        self.broadcasts[node].publish_message(message, sender)

    def run_epoch(self, phase_seconds=40):
        """Return, for each certificate, the sorted arrival times."""
        trees, results = self.create_trees(), []
        self.network.sent_bytes.clear()
        self.network.sent_messages.clear()
        self.network.silent_nodes = {*self.silent_nodes, *self.stop_epochs}
        for node, broadcast in enumerate(self.broadcasts):
            self.network.run_event(node, broadcast.handle_finalization, self.create_local_state(node), trees)
            if self.random.random() < CHURN_PER_EPOCH and node not in self.origins:
                self.stop_epochs.setdefault(node, self.epoch)
        self.scheduler.advance_time(3)
        nodes = sorted(trees.relays)
        full_nodes = [
            node for node in nodes if random.Random(f"{self.epoch} {node}").random() < self.options.full_share
        ]
        self.network.silent_nodes.update(self.stop_epochs, full_nodes)
        for kind in (Kind.PREPARE, Kind.COMMIT):
            aggregate = Aggregate(bytes(self.options.certificate_bytes - 100), bytes(48))
            certificate, start_time = Certificate(Topic(kind, self.epoch + 1), bytes(32), aggregate), self.scheduler.now
            for index, node in enumerate(self.origins):
                delay = index * ORIGIN_SPREAD_SECONDS * self.random.random()
                self.network.schedule_event(node, delay, self.deliver_message, None, node, certificate)
            self.arrival_times = {}
            self.scheduler.advance_time(phase_seconds)
            missing_count = len(self.broadcasts) - len({*self.silent_nodes, *self.stop_epochs, *self.arrival_times})
            results.append(sorted(time - start_time for time in self.arrival_times.values()) + [99] * missing_count)
        self.epoch += 1
        return results


def create_parser(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node-count", type=int, default=4000)
    parser.add_argument("--epochs", type=int, default=10)
    parser.add_argument("--first-epoch", type=int, default=3, help="earlier epochs are the warm-up")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--certificate-bytes", type=int, default=540, help="without headers")
    parser.add_argument("--bulk-share", type=float, default=0.5)
    parser.add_argument("--loss-rate", type=float, default=0.01)
    parser.add_argument("--silent-share", type=float, default=0.017, help="public nodes that relay nothing")
    parser.add_argument("--false-rates", action="store_true", help="they declare the fastest uplinks behind NAT")
    parser.add_argument("--full-share", type=float, default=0, help="relays that drop their copies in an epoch")
    return parser


def main():
    options = create_parser(__doc__).parse_args()
    mesh, results, sent_bytes = Mesh(options), [], []
    for epoch in range(options.epochs):
        times = mesh.run_epoch()
        if epoch >= options.first_epoch:
            results += times
            sent_bytes += mesh.network.sent_bytes.values()
    for share in (0.7, 0.9, 0.99):
        seconds = [times[int(share * len(times))] for times in results]
        print(f"{share:.0%}: mean {statistics.fmean(seconds):.2f} s, worst {max(seconds):.2f};", end=" ")
    node_epoch_count = options.node_count * (options.epochs - options.first_epoch)
    print(f"bytes sent per epoch: mean {sum(sent_bytes) / node_epoch_count:.0f}, most {max(sent_bytes)}")


if __name__ == "__main__":
    main()
