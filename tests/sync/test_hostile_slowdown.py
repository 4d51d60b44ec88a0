"""A member that requests slow epochs without a cause gets few, and uses up none of another server's."""

import math

import pytest

from loom_mesh.storage.layout import StorageLayout
from loom_mesh.sync.catch_up import backpressure
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def start_mesh(public_count):
    settings = {"node_count": 6, "outbound_only_fraction": 1 - public_count / 6, "checkpoint_bytes": 1000}
    simulation = Simulation(create_small_config({"era_epochs": 256}, **settings))
    assert simulation.run_to_epoch(8)
    assert len(simulation.monitor.latest_state.roster.public_nodes) == public_count
    return simulation


def record_slow_epochs(monkeypatch, simulation, attacker_index, epoch_count):
    """Return for each epoch whether an honest voter delayed its commit vote."""
    observer = next(host for host in simulation.hosts if host.index != attacker_index)
    voter, flags = observer.process.core.services.sync.backpressure, []
    voter._max_token_count, open_epoch = 10, voter.open_epoch

    def record_epoch(local):
        flags.append((time := open_epoch(local)) > -math.inf)
        return time

    monkeypatch.setattr(voter, "open_epoch", record_epoch)
    simulation.replace_adversary(simulation.hosts[attacker_index], AdversaryConfig(("request_slowdown",)))
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + epoch_count)
    assert simulation.monitor.records.violations == []
    return flags


@pytest.mark.slow
def test_hostile_one_of_two_public_nodes_slows_an_eighth_of_the_epochs(monkeypatch):
    simulation = start_mesh(public_count=2)
    flags = record_slow_epochs(monkeypatch, simulation, simulation.monitor.latest_state.roster.public_nodes[0], 48)
    assert sum(flags[:-24]) >= 10 and sum(flags[-24:]) <= 3
    assert all(all(merged.commitments) for merged in simulation.monitor.latest_state.recent)


def test_request_of_a_node_that_is_no_scarce_server_is_ignored(monkeypatch):
    simulation = start_mesh(public_count=3)
    flags = record_slow_epochs(monkeypatch, simulation, simulation.monitor.latest_state.roster.public_nodes[0], 8)
    assert flags and not any(flags)


def test_hostile_requests_leave_the_slow_epochs_of_the_other_server():
    simulation = start_mesh(public_count=2)
    core, config = simulation.hosts[0].process.core, simulation.genesis.config
    voter = backpressure.Backpressure(core.outbox, StorageLayout(config, simulation.genesis.plan))
    local, (hostile_id, honest_id) = core.local, core.local.state.roster.public_nodes
    voter.handle_slowdown_request(local.state, hostile_id)
    delays = [voter.open_epoch(local) - core.outbox.time() for _ in range(10_000)]
    assert 0 < max(delays) <= backpressure.MAX_EPOCH_GROWTH * local.timing.epoch_seconds + 1e-9
    assert sum(delay > 0 for delay in delays[-800:]) == 100
    voter.handle_slowdown_request(local.state, honest_id)
    assert all(voter.open_epoch(local) > -math.inf for _ in range(backpressure.EXTRA_TOKEN_COUNT))
