"""Ordinary events after which a mesh still pauses or recovers slowly."""

import dataclasses

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.network.interface import Contact
from loom_mesh.testbed.simulator.config import SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation


def expect_failure(request, reason):
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def test_two_of_four_nodes_continue_after_the_others_have_left_cleanly(request):
    simulation = run_simulation(create_small_config(node_count=4, stall_seconds=400))
    for host in simulation.hosts[:2]:
        simulation.request_leave(host)
        assert simulation.run_until(lambda host=host: not host.process or host.process.core.membership.has_left, 2000)
        simulation.stop_process(host)
    expect_failure(request, "a registry of four keeps its leavers")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 3)


def test_churn_in_quick_succession_does_not_halt_a_mesh_with_waiting_newcomers(request):
    simulation = run_simulation(create_small_config(node_count=7, epoch_count=3, stall_seconds=400))
    for host in simulation.hosts[:3]:
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 1)
        simulation.stop_process(host)
        simulation.admit_host()
    expect_failure(request, "crashes outrun evictions and joins")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 3)


def test_public_newcomer_resumes_members_behind_symmetric_nats(request):
    settings = {"outbound_only_fraction": 0.8, "symmetric_nat_fraction": 1, "stall_seconds": 400}
    simulation = run_simulation(create_small_config(node_count=5, epoch_count=4, **settings))
    (lost,) = (host for host in simulation.hosts if not host.link.is_outbound_only)
    members = [host for host in simulation.hosts if host is not lost]
    simulation.issue_ticket(newcomer := simulation.add_host(simulation._draw_profile(5, False, False, False)))
    simulation.stop_process(lost)
    simulation.start_process(newcomer)
    contacts = (Contact(newcomer.settings.key.transport_key, newcomer.link.address),)
    for host in members:
        host.settings = dataclasses.replace(host.settings, bootstrap_peers=contacts)
        simulation.restart_process(host, "intact")
    expect_failure(request, "a key without an account relays no votes")
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 2)


def test_merging_resumes_within_three_usual_epochs_after_a_restart_of_all_nodes(request):
    run = RunConfig(mesh=MeshConfig(group_count=1))
    simulation = run_simulation(SimulationConfig(node_count=10, epoch_count=8, run=run, outbound_only_fraction=0.8))
    chain = simulation.monitor.chain
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    simulation.advance_time(3 * (chain[8].time - chain[2].time) / 6)
    expect_failure(request, "the epochs before the reset of the residuals wait for updates that nobody can compute")
    assert any(item.entry.manifest for epoch, item in chain.items() if epoch > 9)
