"""Newcomers download only what `mesh.daily_traffic_bytes` leaves at their server."""

import pytest

from loom_mesh.chain.planner import SECONDS_PER_DAY
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

DAILY_BYTES = 400_000_000


@pytest.mark.slow
def test_sole_founder_stays_within_the_daily_limit_while_newcomers_join():
    mesh_settings = {"daily_traffic_bytes": DAILY_BYTES, "uplink_bits_per_second": 2e6, "expected_node_count": 5}
    simulation = Simulation(create_small_config(mesh_settings, node_count=1, checkpoint_bytes=500_000))
    assert simulation.run_to_epoch(100)
    transport, start_time = simulation.hosts[0].process.core.transport, simulation.scheduler.now
    start_bytes = transport.sent_bytes + transport.received_bytes
    for _ in range(3):
        simulation.admit_host()
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) > 1, timeout_seconds=3000)
    allowed_bytes = DAILY_BYTES * (simulation.scheduler.now - start_time) / SECONDS_PER_DAY
    saved_bytes = simulation.genesis.plan.traffic_cap_bytes  # Of the limit before `start_time`.
    assert transport.sent_bytes + transport.received_bytes - start_bytes <= allowed_bytes + 1.1 * saved_bytes
