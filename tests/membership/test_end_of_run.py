"""A run ends a few blocks after its last task, and every finished task earns its credit."""

import pytest

from tests.membership.test_late_credit import read_credit, start_simulation
from tests.sync.test_long_chain import list_event_epochs

FINAL_EPOCH = 10


def finish_run(simulation, hosts):
    assert simulation.run_until(lambda: all(host.process.core.tip.state.is_finished for host in hosts))
    return simulation.monitor.latest_state.epoch - FINAL_EPOCH


def test_stopped_member_does_not_delay_the_end():
    simulation = start_simulation(FINAL_EPOCH)
    *hosts, stopped = simulation.hosts
    assert simulation.run_to_epoch(FINAL_EPOCH - 2)
    simulation.stop_process(stopped)
    assert finish_run(simulation, hosts) <= 4
    assert [simulation.get_credit(host) for host in hosts] == [FINAL_EPOCH] * len(hosts)


@pytest.mark.parametrize("slowdown", [2, 200])
def test_last_task_of_a_slow_member_earns_credit_even_after_the_end(slowdown):
    simulation = start_simulation(FINAL_EPOCH, training_seconds=5)
    observer, slow = simulation.hosts[0], simulation.hosts[-1]
    assert simulation.run_until(lambda: FINAL_EPOCH - 1 in list_event_epochs(simulation, slow, "task_started"))
    slow.job_duration_factor = slowdown
    assert finish_run(simulation, simulation.hosts) <= 4
    assert simulation.run_until(lambda: read_credit(observer, slow) == FINAL_EPOCH, 1200)
