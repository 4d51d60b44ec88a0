"""A connected quorum finalizes within a few usual epochs after a fault has ended."""

import pytest

from loom_mesh.chain.reachability import PUNCHABLE
from loom_mesh.chain.records import Kind
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

MAX_DELAY_EPOCHS = 8


def start_mesh(node_count=4, seed=0, **settings):
    """Return a mesh with one public node, its hosts with that one first, and the seconds of a usual epoch."""
    config = create_small_config(
        node_count=node_count, seed=seed, outbound_only_fraction=1 - 1 / node_count, **settings
    )
    simulation = Simulation(config)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(10))
    hosts = sorted(simulation.hosts, key=lambda host: host.link.is_outbound_only)
    return simulation, hosts, max(host.process.core.local.timing.epoch_seconds for host in hosts)


def wait_for_block(simulation, timeout_seconds):
    epoch = simulation.monitor.latest_state.epoch
    return simulation.run_until(lambda: simulation.monitor.latest_state.epoch > epoch, timeout_seconds)


@pytest.mark.parametrize("seed", range(3))
def test_restart_of_the_only_aggregator_during_a_pause_does_not_prolong_it(seed):
    simulation, (aggregator, voter, returning, stopped), epoch_seconds = start_mesh(seed=seed)
    simulation.stop_process(stopped)
    simulation.network.add_fault(partition := Fault(0, "partition", (returning.index,)))
    simulation.advance_time(epoch_seconds)
    assert simulation.run_until(lambda: voter.process.core.consensus.instance.has_timed_out)
    simulation.advance_time(4 * epoch_seconds)
    simulation.restart_process(aggregator, "intact")
    simulation.advance_time(2 * epoch_seconds)
    simulation.network.remove_fault(partition)
    assert wait_for_block(simulation, 2 * MAX_DELAY_EPOCHS * epoch_seconds)


def get_lock_view(host):
    return instance.log.lock_view if (instance := host.process.core.consensus.instance) else -1


@pytest.mark.parametrize("outage_epochs", [20, 150, 400])
def test_node_that_could_only_send_gets_the_lock_that_it_has_missed(monkeypatch, outage_epochs):
    simulation, (aggregator, voter, isolated, stopped), epoch_seconds = start_mesh(symmetric_nat_fraction=1)
    simulation.stop_process(stopped)
    outage, faults = Fault(0, "drop_outbound", (aggregator.index, voter.index)), []
    accept_certificate = Consensus._accept_certificate

    def start_outage(consensus, certificate, sender=None):
        if certificate.topic.kind == Kind.PREPARE and sender is None and not faults:
            faults.append(outage)
            simulation.network.add_fault(outage)
        accept_certificate(consensus, certificate, sender)

    monkeypatch.setattr(Consensus, "_accept_certificate", start_outage)
    assert simulation.run_until(lambda: faults)
    simulation.advance_time(outage_epochs * epoch_seconds)
    assert get_lock_view(isolated) < 0 <= get_lock_view(aggregator)
    simulation.network.remove_fault(outage)
    assert wait_for_block(simulation, MAX_DELAY_EPOCHS * epoch_seconds)


def measure_last_round(simulation, host):
    """Return the seconds from the next timeout certificate at `host` to the one after it."""
    times, instance = [], host.process.core.consensus.instance
    for _ in range(2):
        last_view = instance.log.last_view
        assert simulation.run_until(lambda last_view=last_view: instance.log.last_view > last_view)
        times.append(simulation.scheduler.now)
    return times[1] - times[0]


def test_rounds_that_keep_failing_stop_growing_and_an_outage_resets_them():
    simulation, (aggregator, voter, full, stopped), epoch_seconds = start_mesh()
    simulation.stop_process(stopped)
    full.disk.is_full = True  # It still signs timeouts.
    simulation.advance_time(2 * epoch_seconds)
    round_seconds = [measure_last_round(simulation, aggregator) for _ in range(4)]
    assert round_seconds[0] < round_seconds[-1] < 1.05 * round_seconds[-2] < 25 * epoch_seconds
    simulation.network.add_fault(partition := Fault(0, "partition", (voter.index,)))
    simulation.advance_time(2 * round_seconds[-1])
    simulation.network.remove_fault(partition)
    assert measure_last_round(simulation, aggregator) < round_seconds[0]


def test_node_whose_disk_was_full_votes_for_the_default_block_without_a_further_round():
    simulation, (aggregator, _, full, stopped), epoch_seconds = start_mesh()
    simulation.stop_process(stopped)
    full.disk.is_full = True
    simulation.advance_time(2 * epoch_seconds)
    for _ in range(2):
        measure_last_round(simulation, aggregator)
    simulation.advance_time(epoch_seconds / 2)
    full.disk.is_full = False
    assert wait_for_block(simulation, 3 * epoch_seconds)


@pytest.mark.parametrize("seed", range(3))
def test_mesh_continues_while_the_disk_of_its_only_public_node_is_full(seed):
    simulation, (public, *_), epoch_seconds = start_mesh(node_count=5, seed=seed)
    simulation.advance_time(seed * epoch_seconds / 3)
    public.disk.is_full = True
    for _ in range(30):
        assert wait_for_block(simulation, 3 * MAX_DELAY_EPOCHS * epoch_seconds)
    assert simulation.monitor.chain[simulation.monitor.latest_state.epoch].entry.manifest
    public.disk.is_full = False
    epoch = simulation.monitor.latest_state.epoch
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch))


@pytest.mark.parametrize("seed", range(3))
def test_member_behind_a_symmetric_nat_votes_while_the_disk_of_the_only_public_node_is_full(seed):
    simulation, (public, *_), epoch_seconds = start_mesh(node_count=5, symmetric_nat_fraction=0.25, seed=seed)
    public.disk.is_full = True
    for _ in range(20):
        assert wait_for_block(simulation, 6 * MAX_DELAY_EPOCHS * epoch_seconds)
    public.disk.is_full = False
    epoch = simulation.monitor.latest_state.epoch
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch))


def count_empty_blocks(simulation, first_epoch):
    epochs = range(first_epoch, simulation.monitor.latest_state.epoch + 1)
    return sum(not simulation.monitor.chain[epoch].entry.manifest for epoch in epochs)


@pytest.mark.parametrize("seed", range(3))
def test_mesh_without_a_punchable_member_spends_no_epochs_while_the_disk_of_its_public_node_is_full(seed):
    simulation, (public, *_), epoch_seconds = start_mesh(symmetric_nat_fraction=1, seed=seed)
    first_epoch = simulation.monitor.latest_state.epoch + 1
    public.disk.is_full = True
    simulation.advance_time(200 * epoch_seconds)
    assert count_empty_blocks(simulation, first_epoch) == 0
    public.disk.is_full = False
    epoch = simulation.monitor.latest_state.epoch + 10
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch))
    assert simulation.monitor.chain[epoch].entry.manifest


def test_relayed_mesh_pauses_after_the_eviction_of_its_last_punchable_member():
    simulation, (public, *others), epoch_seconds = start_mesh(node_count=7, symmetric_nat_fraction=5 / 6)
    accounts = simulation.monitor.latest_state.accounts
    (punchable,) = (
        host for host in others if accounts[host.process.core.local.node_id].profile.reachability == PUNCHABLE
    )
    node_id = punchable.process.core.local.node_id
    public.disk.is_full = True
    simulation.stop_process(punchable)
    assert simulation.run_until(lambda: node_id not in simulation.monitor.latest_state.registry)
    first_epoch = simulation.monitor.latest_state.epoch + 1
    simulation.advance_time(200 * epoch_seconds)
    assert count_empty_blocks(simulation, first_epoch) <= 2  # Until the next offer.


def test_mesh_whose_punchable_member_is_slow_spends_few_epochs_while_the_disk_of_its_public_node_is_full():
    simulation, (public, *_), epoch_seconds = start_mesh(
        symmetric_nat_fraction=2 / 3, uplink_sigma=0.8, min_uplink_fraction=0.3
    )
    first_epoch = simulation.monitor.latest_state.epoch + 1
    public.disk.is_full = True
    simulation.run_until(lambda: simulation.monitor.latest_state.epoch >= first_epoch + 19, 400 * epoch_seconds)
    assert count_empty_blocks(simulation, first_epoch) <= 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a sole public node offers to relay")
@pytest.mark.parametrize("is_other_crashed", [False, True])
def test_member_behind_a_symmetric_nat_votes_while_neither_of_two_public_nodes_stores_blocks(is_other_crashed):
    simulation = Simulation(create_small_config(node_count=7, outbound_only_fraction=5 / 7, symmetric_nat_fraction=0.2))
    simulation.run_until(lambda: not simulation.list_lagging_hosts(10))
    full, other = (host for host in simulation.hosts if not host.link.is_outbound_only)
    epoch_seconds = full.process.core.local.timing.epoch_seconds
    full.disk.is_full = True
    if is_other_crashed:
        simulation.stop_process(other)
    else:
        other.disk.is_full = True
    for _ in range(5):
        assert wait_for_block(simulation, 12 * MAX_DELAY_EPOCHS * epoch_seconds)


def test_voter_that_lags_by_several_epochs_is_served_once_the_quorum_needs_it():
    """Payloads and traffic windows have their default size, so the first renewal comes late."""
    simulation = Simulation(SimulationConfig(node_count=7))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(6))
    simulation.network.add_fault(partition := Fault(0, "partition", (0,)))
    assert simulation.run_to_epoch(12)
    epoch_seconds = simulation.hosts[1].process.core.local.timing.epoch_seconds
    for host in simulation.hosts[-2:]:
        simulation.stop_process(host)
    simulation.advance_time(3 * epoch_seconds)
    simulation.network.remove_fault(partition)
    assert wait_for_block(simulation, MAX_DELAY_EPOCHS * epoch_seconds)
