"""Lets a simulated node that has lost its store replay its open tasks and prove them.

See journal/bugs/lost-store-loses-credit.md. Usage: python experiments/lost_store_replay.py CRASH_EPOCH
"""

import functools
import sys

from loom_mesh.audit.replay import Replayer, TipCursor, compute_next_update
from loom_mesh.chain.open_credit import iterate_owned_tasks
from loom_mesh.errors import ChainError
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

OFFLINE_EPOCHS = 30


def main(crash_epoch: int) -> None:
    simulation = Simulation(create_small_config({"group_count": 1, "era_epochs": 256}, node_count=5))
    host, monitor = simulation.hosts[0], simulation.monitor
    simulation.run_to_epoch(crash_epoch)
    assert host.process
    last_task_epoch = max(host.process.core.membership.results)
    simulation.stop_process(host)
    simulation.run_to_epoch(crash_epoch + OFFLINE_EPOCHS)
    simulation.restart_process(host, "empty")
    core, learner = host.process.core, HashLearner(simulation.config.checkpoint_bytes)
    simulation.run_until(lambda: core.tip.state.epoch >= crash_epoch + OFFLINE_EPOCHS)
    while rows := list(iterate_owned_tasks(core.tip.state, core.tip.state.get_key_hash(0))):
        row, epochs = rows[0]
        if epochs[0] > last_task_epoch:
            break
        compute_update = functools.partial(compute_next_update, learner, lambda: False)
        replayer = Replayer(simulation.genesis, TipCursor(core.archive, learner).read_tip, compute_update)
        try:  # The replay takes no simulated time.
            window = range(row.first_epoch, epochs[-1] + 1)
            updates = {epoch: dict(replayer.iterate_updates(epoch, [row.group])) for epoch in window}
        except ChainError as error:
            print(f"epoch {core.tip.state.epoch}: {error}")
            simulation.run_to_epoch(monitor.latest_state.epoch + 4)
            continue
        for epoch in epochs:
            core.membership.record_result(epoch, row.group, updates[epoch][row.group].change_hash)
        computed_count = sum(epoch <= last_task_epoch for epoch in epochs)
        print(f"epoch {core.tip.state.epoch}: {len(window)} replays prove {len(epochs)} tasks; {computed_count=}")
        return
    print(f"epoch {core.tip.state.epoch}: no task from before the crash is open")


if __name__ == "__main__":
    main(int(sys.argv[1]))
