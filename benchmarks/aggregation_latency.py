"""Runs the product's aggregation alone on modelled home links, and prints how long a quorum's votes take to a root.

python -m benchmarks.aggregation_latency --node-count 4000 --vote-sigma-seconds 1 --stopped-share 0.2

`latency` runs from the vote that completes a quorum to the first certificate. A message can wait for one bulk datagram.
"""

import argparse
import math
import random
import statistics
from types import SimpleNamespace

from loom_mesh.chain.profile_table import ProfileTableCache
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE
from loom_mesh.chain.records import Kind, Profile, Topic
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.vote_tree import VoteTree
from loom_mesh.network.messages import Contribution
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.overlay.aggregation_tree import AggregationTree
from loom_mesh.overlay.route_selector import RouteSelector
from loom_mesh.overlay.timing import Timing
from loom_mesh.testbed.hosts import draw_lognormal
from loom_mesh.testbed.simulator.overlay_network import HomeLinkNetwork

UPLINK_BYTES_PER_SECOND, UPLINK_SIGMA, MIN_UPLINK_SHARE = 1950, 0.5, 0.25
BULK_SHARE, UPPER_BULK_SHARE, BULK_BYTES, LOSS_RATE = 0.7, 0.1, 1280, 0.01
HOSTILE_SHARE, PUBLIC_SHARE, SYMMETRIC_SHARE = 0.1, 0.18, 0.144
LATE_SHARE = 0.12  # These voters need a repair of the broadcast or of the delta.
REPAIR_SECONDS = 2.0
LATE_NEWCOMER_SHARE, NEWCOMER_SECONDS = 0.4, 8.0  # They have no scheduled parents for the delta.
CERTIFICATE_SPREAD_SECONDS = 4.0  # The broadcast of the certificate ends the topic at each node within this time.
TIMEOUT_SECONDS = 120


class VoteNetwork(HomeLinkNetwork):
    """The aggregators above the cells upload no parts."""

    latency_seconds, upper_nodes = 0.07, frozenset()

    def _draw_delay(self, sender, byte_count):
        self._bulk_share = UPPER_BULK_SHARE if sender in self.upper_nodes else BULK_SHARE
        return super()._draw_delay(sender, byte_count)


class VotePhase:
    def __init__(self, options, seed):
        self.options, self.random, self.nodes = options, random.Random(seed), range(options.node_count)
        self.rates = [
            UPLINK_BYTES_PER_SECOND * max(MIN_UPLINK_SHARE, draw_lognormal(self.random, 1, UPLINK_SIGMA))
            for _ in self.nodes
        ]
        shares = [HOSTILE_SHARE, PUBLIC_SHARE, SYMMETRIC_SHARE, 1 - HOSTILE_SHARE - PUBLIC_SHARE - SYMMETRIC_SHARE]
        classes = self.random.choices([None, PUBLIC, OUTBOUND_ONLY, PUNCHABLE], shares, k=len(self.nodes))
        hostile_nodes = [node for node in self.nodes if classes[node] is None]
        self.network = network = VoteNetwork(
            self.rates,
            self.deliver_message,
            self.random,
            bulk_share=BULK_SHARE,
            bulk_bytes=BULK_BYTES,
            loss_rate=LOSS_RATE,
        )
        network.offline_nodes.update(
            self.random.sample(hostile_nodes, round(options.silent_share * len(hostile_nodes)))
        )
        network.offline_nodes.update(self.random.sample(self.nodes, round(options.stopped_share * len(self.nodes))))
        profiles = [Profile(item or PUBLIC, round(rate)) for item, rate in zip(classes, self.rates, strict=True)]
        accounts = tuple(SimpleNamespace(profile=profile) for profile in profiles)
        self.state = SimpleNamespace(
            registry=tuple(self.nodes),
            accounts=accounts,
            profiles=ProfileTableCache().get_table(accounts),
            candidates=SimpleNamespace(nodes=self.nodes),
            assignments=[SimpleNamespace(task_seconds=0)],
            tree_seeds=(b"", self.random.randbytes(8)),
            missed_heartbeats={},
            pace_declarations=(),
            epoch=0,
            attendance_epoch=0,
        )
        relays = [node for node in self.nodes if profiles[node].reachability == PUBLIC]
        self.random.shuffle(relays)
        vote_tree = VoteTree(self.state, self.state.registry, UPLINK_BYTES_PER_SECOND)
        network.upper_nodes = {node for level in vote_tree.levels[2:] for item in level for node in item.aggregators}
        self.tree = AggregationTree(
            vote_tree, relays, Topic(Kind.PREPARE if options.spread_seconds else Kind.COMMIT, 1)
        )
        self.aggregations = list(map(self.create_aggregation, self.nodes))
        self.certificate, self.certificate_time = None, math.inf

    def create_aggregation(self, node_id):
        hop_seconds = self.options.hop_seconds
        local = SimpleNamespace(
            node_id=node_id,
            state=self.state,
            timing=Timing(16, 12, hop_seconds, UPLINK_BYTES_PER_SECOND),
            plan=SimpleNamespace(nominal_epoch_seconds=42),
            verifier=SimpleNamespace(verify_vote=lambda *_: True),
            key=SimpleNamespace(scheme=SimpleNamespace(combine_signatures=max)),
            sign_vote=lambda *_: bytes(48),
        )
        return Aggregation(
            self.network.outboxes[node_id],
            local,
            self.tree,
            RouteSelector(self.state),
            spread_seconds=self.options.spread_seconds,
            threshold=compute_quorum(len(self.nodes)),
            on_certificate=self.handle_certificate,
        )

    def handle_certificate(self, certificate):
        if self.certificate is None:
            self.certificate, self.certificate_time = certificate, self.network.scheduler.now
            for node in self.nodes:
                self.network.schedule_event(
                    node, CERTIFICATE_SPREAD_SECONDS * self.random.random(), self.aggregations[node].close
                )

    def deliver_message(self, sender, receiver, message):
        if isinstance(message, Contribution):
            self.aggregations[receiver].handle_contribution(sender, message)
        else:
            self.aggregations[receiver].handle_acknowledgement(sender, message)

    def measure_phase(self):
        sigma, vote_times = self.options.vote_sigma_seconds, []
        for node in set(self.nodes) - self.network.offline_nodes:
            delay = max(0, self.random.gauss(3 * sigma, sigma))
            delay += (self.random.random() < LATE_SHARE) * REPAIR_SECONDS * (1 + self.random.expovariate(1))
            if node >= (1 - self.options.newcomer_share) * len(self.nodes):
                delay += (self.random.random() < LATE_NEWCOMER_SHARE) * self.random.expovariate(1 / NEWCOMER_SECONDS)
            vote_times.append(delay)
            self.network.schedule_event(node, delay, self.aggregations[node].cast_vote, bytes(32))
        while self.network.scheduler.now < min(TIMEOUT_SECONDS, self.certificate_time + 2 * CERTIFICATE_SPREAD_SECONDS):
            self.network.scheduler.advance_time(1)
        byte_counts = self.network.sent_bytes + self.network.received_bytes
        quorum_times = sorted(vote_times)[compute_quorum(len(self.nodes)) - 1 :]
        return {
            "latency_s": self.certificate_time - quorum_times[0] if quorum_times else math.nan,
            "bitmap_B": len(self.certificate.aggregate.signers) if self.certificate else math.nan,
            "mean_node_B": byte_counts.total() / len(self.nodes),
            "busiest_node_B": max(byte_counts.values()),
        }


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node-count", type=int, default=4000)
    parser.add_argument("--seed-count", type=int, default=5)
    parser.add_argument("--vote-sigma-seconds", type=float, default=1.0, help="of the times at which nodes vote")
    parser.add_argument("--stopped-share", type=float, default=0.02)
    parser.add_argument("--newcomer-share", type=float, default=0.0, help="the highest node ids, which vote later")
    parser.add_argument("--silent-share", type=float, default=1 / 3, help="of the hostile nodes, which are public")
    parser.add_argument("--hop-seconds", type=float, default=0.6, help="as the nodes have measured it")
    parser.add_argument("--spread-seconds", type=float, default=0.0, help="likewise; 0 stands for a commit phase")
    return parser.parse_args(arguments)


def main(arguments=None):
    options = parse_options(arguments)
    rows = [VotePhase(options, seed).measure_phase() for seed in range(options.seed_count)]
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    print(*(f"{name}={statistics.fmean(values):.2f} (max {max(values):.2f})" for name, values in columns.items()))


if __name__ == "__main__":
    main()
