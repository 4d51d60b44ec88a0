"""Simulate a tenth of the nodes running `steer_draws`, and print their share of the roles and of the registry."""

import argparse
import statistics

from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import HOME_LINK_SETTINGS
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation

RELAY_COUNT = 4


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=60)
    parser.add_argument("--epoch-count", type=int, default=200)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--home-links", action="store_true")
    arguments = vars(parser.parse_args())
    settings = HOME_LINK_SETTINGS if arguments.pop("home_links") else {}
    adversary = AdversaryConfig(("steer_draws",))
    simulation = run_simulation(create_small_config(hostile_fraction=0.1, adversary=adversary, **arguments, **settings))
    hostile = {host.index for host in simulation.hosts if host.adversary}

    def compute_share(node_ids):
        return statistics.fmean(node_id in hostile for node_id in node_ids)

    chain = simulation.monitor.chain.values()
    assignments = [item.state.recent[-1].assignment for item in chain]
    leaders = [
        assignment.get_leader(item.entry.block.view) for assignment, item in zip(assignments, chain, strict=True)
    ]
    print(
        f"{arguments}: {len(chain)} epochs of {simulation.scheduler.now / len(chain):.1f} s; hostile share of the",
        f"candidates {compute_share(assignments[0].candidates.nodes):.3f}, blocks {compute_share(leaders):.3f},",
        f"first relays {compute_share(node for item in assignments for node in item.relays[:RELAY_COUNT]):.3f},",
        f"registry at most {max(compute_share(item.state.registry) for item in chain):.3f};",
        f"most misses {max(max(item.state.missed_heartbeats.values(), default=0) for item in chain)},",
        f"smallest registry {min(len(item.state.registry) for item in chain)};",
        f"violations {sorted({violation.invariant for violation in simulation.monitor.records.violations})}",
    )


if __name__ == "__main__":
    main()
