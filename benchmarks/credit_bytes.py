"""Counts the receipts and proofs of a simulated mesh whose credit periods are as long as those of 4,000 nodes.

    python -m benchmarks.credit_bytes scenarios/benchmark-4000.toml --node-count 128 --epochs 125 \\
        --set mesh.group_count=2

Two groups of 128 nodes are as large as those of that mesh, which has 32 times as many.
"""

from collections import Counter

import msgspec

from benchmarks.epoch_time import create_config, parse_options
from loom_mesh.chain import credit
from loom_mesh.chain.credit_status import iterate_credited_updates
from loom_mesh.chain.records import LateProof, Receipt
from loom_mesh.membership import pool
from loom_mesh.testbed.simulator.simulation import Simulation

PERIOD_EPOCHS = 27
SETTLING_EPOCHS = 70  # Later tasks can still await their credit.


def print_operations(simulation):
    counts, byte_counts = Counter(), Counter()
    for block in simulation.monitor.chain.values():
        for operation in block.entry.body:
            if isinstance(operation, Receipt | LateProof):
                is_proof = isinstance(operation, LateProof)
                kind = "proofs" if is_proof else "first receipts" if operation.attestation else "further receipts"
                counts[kind] += 1
                byte_counts[kind] += len(msgspec.msgpack.encode(operation))
    for kind, count in sorted(counts.items()):
        print(f"{count} {kind}: {byte_counts[kind]} bytes")
    print(f"{counts.total()} operations: {byte_counts.total()} bytes")


def print_uncredited_tasks(simulation):
    """The id of a founder equals its host's index."""
    monitor = simulation.monitor
    founders = simulation.hosts[: simulation.config.node_count]
    indices = {host.index for host in founders if host.process and host.start_count == 1 and not host.adversary}
    events = (event for event in monitor.records.events if event.name == "task_finished")
    tasks = {(event.fields["epoch"], event.host_index) for event in events if event.host_index in indices}
    tasks = {task for task in tasks if task[0] <= monitor.latest_state.epoch - SETTLING_EPOCHS}
    credited = {update for block in monitor.chain.values() for update in iterate_credited_updates(block.state)}
    print(f"{len(tasks - credited)} of {len(tasks)} tasks of honest founders that kept running lack their credit")


def main():
    options = parse_options(__doc__)
    credit.count_period_epochs = pool.count_period_epochs = lambda assignment: PERIOD_EPOCHS
    simulation = Simulation(create_config(options))
    simulation.run_to_epoch(options.epochs)
    print_operations(simulation)
    print_uncredited_tasks(simulation)


if __name__ == "__main__":
    main()
