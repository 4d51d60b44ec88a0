"""Simulates one voting phase with the real aggregation and flood, about 100 times faster than the full simulator.

Bulk traffic is not simulated: on a busy link, a message waits for a random part of one datagram.
"""

import argparse
import functools
import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import numpy as np

from loom_mesh.chain.records import Certificate, Kind, Topic
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.gossip.aggregation import Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.broadcast import Flood
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.messages import Contribution, ContributionRequest
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler

PLAN = SimpleNamespace(
    datagram_bytes=1000, uplink_bytes_per_second=1955, nominal_epoch_seconds=41.6, traffic_cap_bytes=81_356
)
TOPIC, DIGEST, SIGNATURE = Topic(Kind.PREPARE, 1), bytes(32), bytes(48)
BUSY_FRACTION = 0.7
LATENCY_SECONDS = 0.04
START_SECONDS, FLOOD_SIGMA_SECONDS = 3.0, 0.55  # Arrival of the previous certificate.
# Mean and standard deviation of the arrival of the delta.
DELTA_SECONDS = {"prepare": (0, 5), "commit": (0, 0), "slow prepare": (20, 15)}
BULK_BYTES = 45_000  # In each node's traffic window.


class Phase:
    def __init__(self, node_count, silent_fraction, delta_seconds, seed):
        self.scheduler, self.generator = Scheduler(), random.Random(seed)
        self.clock, self.nodes = ProcessClock(self.scheduler), range(node_count)
        self.byte_counts, self.idle_times, self.arrival_times, self.bitmap_bytes = Counter(), Counter(), {}, 0
        self.busy_nodes = {node for node in self.nodes if self.generator.random() < BUSY_FRACTION}
        self.handlers, self.vote_times = {}, []
        tree = AggregationTree(node_count, self.nodes, TOPIC)
        for node in (node for node in self.nodes if self.generator.random() >= silent_fraction):
            context = self.create_context(node)
            accept = functools.partial(self.accept_certificate, node, True)
            aggregation = Aggregation(context, TOPIC, self.nodes, tree, compute_quorum(node_count), accept)
            self.handlers[node] = aggregation, Flood(context, (), self.nodes)
            delta_time = self.generator.gauss(*delta_seconds)
            self.vote_times.append(max(delta_time, self.generator.gauss(START_SECONDS, FLOOD_SIGMA_SECONDS)))
            self.clock.call_later(self.vote_times[-1], functools.partial(aggregation.cast_vote, DIGEST))

    def create_context(self, node):
        return SimpleNamespace(
            node_id=node,
            clock=self.clock,
            plan=PLAN,
            state=SimpleNamespace(epoch=0, degraded_epoch_count=0, has_many_absent_nodes=False, registry=self.nodes),
            timing=SimpleNamespace(hop_seconds=0.32, latency_seconds=32, has_long_epochs=False),
            round_trips=SimpleNamespace(get_min_timeout=lambda: 0),
            key=SimpleNamespace(scheme=SimpleNamespace(combine_signatures=lambda _: SIGNATURE)),
            verifier=SimpleNamespace(verify_vote=lambda *_: True),
            transport=SimpleNamespace(get_window_bytes=lambda: BULK_BYTES + self.byte_counts[node]),
            random=self.generator,
            is_reachable=lambda _: True,
            sign_vote=lambda *_: SIGNATURE,
            send_message=functools.partial(self.send_message, node),
        )

    def send_message(self, sender, receivers, message):
        size, now = compute_wire_bytes(len(msgspec.msgpack.encode(message)), PLAN.datagram_bytes), self.scheduler.now
        for receiver in (node for node in dict.fromkeys(receivers) if node != sender):
            link_bytes = size + TransportLimits.link_overhead_bytes
            if self.idle_times[sender] < now and sender in self.busy_nodes:
                link_bytes += self.generator.random() * PLAN.datagram_bytes
            self.idle_times[sender] = max(now, self.idle_times[sender]) + link_bytes / PLAN.uplink_bytes_per_second
            self.byte_counts.update({sender: size, receiver: size})
            if receiver in self.handlers:
                deliver = functools.partial(self.deliver_message, sender, receiver, message)
                self.clock.call_later(self.idle_times[sender] + LATENCY_SECONDS - now, deliver)

    def deliver_message(self, sender, receiver, message):
        aggregation, flood = self.handlers[receiver]
        if isinstance(message, Contribution):
            aggregation.handle_contribution(sender, message)
        elif isinstance(message, ContributionRequest):
            aggregation.handle_request(sender, message)
        elif isinstance(message, Certificate):
            self.accept_certificate(receiver, False, message)
        else:
            flood.handle_message(sender, message)

    def accept_certificate(self, node, is_origin, certificate):
        if node not in self.arrival_times:
            self.arrival_times[node], self.bitmap_bytes = self.scheduler.now, len(certificate.aggregate.signers)
            aggregation, flood = self.handlers[node]
            aggregation.close()
            flood.forward_message(certificate, is_origin)

    def measure_phase(self):
        """Times count from the vote that completes the quorum."""
        self.scheduler.advance_time(200)
        start_time = sorted(self.vote_times)[compute_quorum(len(self.nodes)) - 1]
        byte_counts = [self.byte_counts[node] for node in self.handlers]
        seconds = np.percentile(list(self.arrival_times.values()), (0, 80)) - start_time
        return *seconds, self.bitmap_bytes, np.mean(byte_counts), max(byte_counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=4000)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--silent-fraction", type=float, default=0.06)
    options = parser.parse_args()
    for name, delta_seconds in DELTA_SECONDS.items():
        rows = [
            Phase(options.node_count, options.silent_fraction, delta_seconds, seed).measure_phase()
            for seed in range(options.seed_count)
        ]
        template = "{}: certificate {:.2f} s, at 80% of nodes {:.2f} s, bitmap {:.0f} B, mean {:.0f} B, worst {:.0f} B"
        print(template.format(name, *np.mean(rows, axis=0)))


if __name__ == "__main__":
    main()
