"""Times the steps of one node whose cost grows with the registry. Each block changes five profiles and evicts nobody.

python -m benchmarks.registry_cpu scenarios/benchmark-4000.toml [--set node_count=10000]
"""

import argparse
import gc
import random
import statistics
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.broadcast_trees import create_broadcast_trees
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import Aggregate, Block, BlockContent, Certificate, Kind, Presence, Topic
from loom_mesh.chain.schedule import TrafficSchedule
from loom_mesh.chain.signing import build_operation_message
from loom_mesh.chain.state import decode_state
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainRules
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.testbed.cluster.population import Population

PRESENCE_COUNT = 5
EVICTION_BUFFER = np.zeros(2**23)  # A node sleeps before each step, and other processes then replace its CPU caches.


class Benchmark:
    def __init__(self, population):
        self.population, self.rules, self.random = population, ChainRules(population.genesis), random.Random(1)
        self.state, self.milliseconds = self.rules.create_initial_state(), defaultdict(list)

    def measure_step(self, name, function, *arguments):
        np.add(EVICTION_BUFFER, 1, out=EVICTION_BUFFER)
        start_time = time.thread_time()
        result = function(*arguments)
        self.milliseconds[name].append(1000 * (time.thread_time() - start_time))
        return result

    def create_presence(self, node_id):
        profile = replace(self.state.accounts[node_id].profile, tokens_per_second=self.random.randrange(100, 400))
        presence = Presence(node_id=node_id, epoch=self.state.epoch, profile=profile, nonce=b"", signature=b"")
        key = NodeKey(self.population.derive_secret(node_id, 0))
        return replace(
            presence, signature=key.sign_message(build_operation_message(self.rules.genesis.run_id, presence))
        )

    def measure_certificate(self, name, signer_count):
        """The signature is a valid point, so the check fails only at its end."""
        registry = self.state.registry
        signers = encode_mask(build_mask(self.random.sample(range(len(registry)), signer_count)))
        aggregate = Aggregate(signers, self.rules.genesis.members[self.state.epoch].possession_proof)
        certificate = Certificate(Topic(Kind.COMMIT, self.state.epoch), self.random.randbytes(32), aggregate)
        self.measure_step(name, self.rules.create_verifier(self.state).verify_certificate, certificate, registry, 1)

    def run_epoch(self):
        measure_step, rules, parent = self.measure_step, self.rules, self.state
        body = tuple(map(self.create_presence, self.random.sample(parent.registry, PRESENCE_COUNT)))
        rules.apply_bodies(parent, [body])  # Gossip has verified the signatures.
        measure_step("pending state", rules.apply_bodies, parent, [body])
        measure_step("editor", lambda: StateEditor(rules.genesis, rules.scheme, parent).apply_body(body))
        state_root = measure_step("state root", lambda: parent.state_root)
        digests = dict.fromkeys(("body_digest", "slices", "manifest_digest", "weights_root", "history_root"), b"")
        block = Block(
            parent.epoch + 1, 0, parent.block_hash, self.random.randbytes(48), state_root=state_root, **digests
        )
        state = self.state = measure_step("transition", rules.apply_block, parent, BlockContent(block, body, ()))
        measure_step("peer table", lambda: state.peer_table)
        assignment, rate = state.assignments[-1], rules.genesis.plan.uplink_bytes_per_second
        measure_step("draws", lambda: (assignment.find_group(0), assignment.get_leader(1), assignment.relays))
        measure_step("vote tree", create_vote_tree, state, state.registry, rate)
        measure_step("broadcast trees", create_broadcast_trees, state, rate)
        self.measure_certificate("certificate", compute_quorum(len(state.registry)))
        self.measure_certificate("attendance", int(0.98 * len(state.registry)))
        measure_step("full garbage collection", gc.collect)

    def run_rare_steps(self):
        assignment = self.state.assignments[-1]
        self.measure_step(
            "exchange trees of an era", TrafficSchedule(assignment.era, assignment.mergers).list_neighbors, 0
        )
        self.measure_step("decoding a state", decode_state, self.state.encode_fields())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--epochs", type=int, default=20)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    scenario = read_scenario(options.scenario, ['data={source="synthetic",location=""}', *options.set])
    benchmark = Benchmark(Population(scenario))
    gc.freeze()
    gc.disable()
    for _ in range(options.epochs):
        benchmark.run_epoch()
    for _ in range(3):
        benchmark.run_rare_steps()
    for name, values in benchmark.milliseconds.items():
        print(f"{name:>26}: median {statistics.median(values):6.1f} ms, max {max(values):6.1f}")


if __name__ == "__main__":
    main()
