"""Most nodes of a mesh leave at once, and none stops while the quorum needs its vote."""

import pytest

from loom_mesh.chain.departures import count_deferral_epochs
from loom_mesh.cli.node import LEAVE_EPOCH_COUNT
from loom_mesh.node.participation import compute_departure_reserves
from loom_mesh.sync.history.handover import Handover
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

STAYING_COUNT = 4


def start_mesh(node_count):
    simulation = Simulation(create_small_config({"era_epochs": 256}, node_count=node_count))
    assert simulation.run_to_epoch(6)
    return simulation


def check_remaining_mesh(simulation):
    assert simulation.run_until(lambda: not any(host.is_running for host in simulation.hosts[STAYING_COUNT:]))
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 4)
    assert len(simulation.monitor.latest_state.registry) == STAYING_COUNT


def leave_at_daily_limit(simulation):
    """Take the steps of `loom node`. Each epoch counts as a whole traffic cap, the most that it may cost."""
    reserves = compute_departure_reserves(LEAVE_EPOCH_COUNT, 1, len(simulation.hosts))
    leavers = simulation.hosts[STAYING_COUNT:]
    for host in leavers:
        simulation.request_leave(host)
    for remaining_cap_count in range(reserves.handover_bytes - 1, reserves.stop_bytes - 1, -1):
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 1)
        for host in leavers:
            if host.process and remaining_cap_count < reserves.deregistration_bytes:
                host.process.clock.call_later(0, host.process.core.request_deregistration)
    for host in leavers:
        simulation.stop_process(host)


@pytest.mark.parametrize(
    ("registry_size", "expected_count"), [(1, 0), (19, 0), (20, 17), (69, 17), (70, 34), (4000, 85)]
)
def test_deferral_grows_with_the_logarithm_of_the_registry_size(registry_size, expected_count):
    assert count_deferral_epochs(registry_size) == expected_count


@pytest.mark.slow
def test_reserve_of_the_daily_limit_outlasts_deferred_departures():
    leave_at_daily_limit(simulation := start_mesh(20))
    check_remaining_mesh(simulation)


def test_unfinished_handover_leaves_no_registered_node_at_the_daily_limit(monkeypatch):
    monkeypatch.setattr(Handover, "_check_custody", lambda handover: None)
    leave_at_daily_limit(simulation := start_mesh(8))
    check_remaining_mesh(simulation)


@pytest.mark.slow
@pytest.mark.parametrize("outage_seconds", [0, 300])
def test_leavers_that_the_departure_rate_defers_outlast_an_outage(outage_seconds):
    simulation = start_mesh(20)
    for host in simulation.hosts[STAYING_COUNT:]:
        simulation.request_leave(host)
    assert simulation.run_until(lambda: sum(host.is_running for host in simulation.hosts) == 6)
    for is_paused in (True, False):
        for host in simulation.hosts[:3]:
            simulation.set_paused(host, is_paused)
        simulation.advance_time(outage_seconds * is_paused)
    check_remaining_mesh(simulation)
