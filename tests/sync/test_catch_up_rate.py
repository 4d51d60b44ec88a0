"""Downloads must outrun the chain, whether its epochs are long or short in relation to the links."""

import pytest

from loom_mesh.network.chunks import ChunkRequest
from loom_mesh.sync.catch_up import weights
from loom_mesh.sync.streams import HISTORY_STREAMS, Stream
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.emulation.routing import AddressShares
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def count_epochs_until_registered(simulation, max_epoch_count):
    first_epoch = simulation.monitor.latest_state.epoch
    for epoch_count in range(max_epoch_count):
        assert simulation.run_to_epoch(first_epoch + epoch_count)
        if not simulation.list_lagging_hosts(first_epoch):
            return epoch_count
    return max_epoch_count


def add_newcomers_behind_symmetric_nats(simulation):
    simulation._addresses._shares = AddressShares(1, 0, 0, 0)
    for _ in range(2):
        host = simulation.add_host(simulation._draw_profile(len(simulation.hosts), False, False, True))
        simulation.issue_ticket(host)
        simulation.start_process(host)


@pytest.mark.parametrize("seed", range(3))
def test_newcomer_is_served_in_epochs_that_are_longer_than_the_nominal_one(seed):
    config = create_small_config({"uplink_bits_per_second": 1e7}, seed=seed, node_count=6, training_seconds=2)
    simulation = Simulation(config)
    assert simulation.genesis.plan.nominal_epoch_seconds < config.training_seconds / 10
    assert simulation.run_to_epoch(20)
    simulation.admit_host()
    assert count_epochs_until_registered(simulation, 60) < 20


def test_sole_founder_slows_down_until_its_newcomers_are_registered():
    simulation = Simulation(create_small_config(node_count=1))
    assert simulation.run_to_epoch(30)
    for _ in range(2):
        simulation.admit_host()
    assert count_epochs_until_registered(simulation, 100) < 80


@pytest.mark.slow
def test_sole_public_node_serves_two_newcomers_behind_symmetric_nats():
    simulation = Simulation(create_small_config(node_count=7, outbound_only_fraction=6 / 7))
    assert simulation.run_to_epoch(40)
    add_newcomers_behind_symmetric_nats(simulation)
    assert count_epochs_until_registered(simulation, 50) < 50


@pytest.mark.slow
def test_three_public_nodes_with_a_slow_and_a_hostile_one_serve_newcomers_behind_symmetric_nats():
    simulation = Simulation(create_small_config(node_count=8, outbound_only_fraction=5 / 8))
    assert simulation.run_to_epoch(30)
    hostile, slow, _ = (host for host in simulation.hosts if not host.link.is_outbound_only)
    simulation.replace_adversary(hostile, AdversaryConfig(("withhold_data",)))
    slow.link.uplink_bytes_per_second *= 0.4
    add_newcomers_behind_symmetric_nats(simulation)
    assert count_epochs_until_registered(simulation, 90) < 90


@pytest.fixture(scope="module")
def slow_catch_up_requests():
    """The requests that a newcomer sends before its tip is recent, if its downlink barely keeps up with the chain."""

    def record_datagram(host, message_type, message, byte_count):
        if host is newcomer and isinstance(message, ChunkRequest):
            lag_epochs = simulation.monitor.latest_state.epoch - host.process.core.tip.state.epoch
            keys.extend([message.key] * (lag_epochs > 8))

    simulation, keys = Simulation(create_small_config(node_count=7)), []
    assert simulation.run_to_epoch(70)
    newcomer = simulation.admit_host()
    newcomer.link.downlink_bytes_per_second = 1900
    simulation.monitor.record_datagram = record_datagram
    assert simulation.run_to_epoch(140) and newcomer.process.core.tip.state.epoch > 70
    return keys


@pytest.mark.slow
def test_slow_newcomer_repairs_no_history_before_its_weights(slow_catch_up_requests):
    assert {key.stream for key in slow_catch_up_requests}.isdisjoint(HISTORY_STREAMS)


def test_slow_newcomer_requests_no_delta_before_its_snapshot_is_complete(slow_catch_up_requests):
    streams = [key.stream for key in slow_catch_up_requests]
    assert Stream.SNAPSHOT not in streams[streams.index(Stream.DELTA) :]


def test_catch_up_ends_although_the_size_of_snapshots_is_underestimated(monkeypatch):
    monkeypatch.setattr(weights, "COMPRESSED_SNAPSHOT_SHARE", 0.1)
    simulation = Simulation(create_small_config(node_count=7))
    assert simulation.run_to_epoch(20)
    simulation.admit_host().link.downlink_bytes_per_second = 3000
    assert count_epochs_until_registered(simulation, 80) < 80
