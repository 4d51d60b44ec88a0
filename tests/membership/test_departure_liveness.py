"""Clean departures, combined with one other ordinary event, halt neither finalization nor merging."""

import dataclasses

import pytest

from loom_mesh.chain.candidates import LAG_EPOCHS
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.network.interface import Contact
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.membership.public_newcomer import add_public_host, list_public_hosts, replace_public_host


def start_mesh(node_count, public_count=None, **settings):
    fraction = 1 - (public_count or node_count) / node_count
    simulation = Simulation(
        create_small_config({"era_epochs": 256}, node_count=node_count, outbound_only_fraction=fraction, **settings)
    )
    run_epochs(simulation, 20)
    return simulation


def run_epochs(simulation, epoch_count):
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + epoch_count)


def leave_mesh(simulation, *hosts):
    for host in hosts:
        simulation.request_leave(host)
    assert simulation.run_until(
        lambda: all(not host.process or host.process.core.membership.has_left for host in hosts)
    )
    for host in hosts:
        simulation.stop_process(host)


def is_registered(simulation, host):
    state = simulation.monitor.latest_state
    return state.find_node_id(host.settings.key.transport_key) in state.registry


def register_public_host(simulation):
    host = add_public_host(simulation)
    simulation.start_process(host)
    assert simulation.run_until(lambda: is_registered(simulation, host))
    return host


def count_merging_blocks(simulation, epoch_count):
    run_epochs(simulation, epoch_count)
    blocks = list(simulation.monitor.chain.values())[-epoch_count:]
    return sum(bool(list_merged_groups(block.entry.manifest)) for block in blocks)


@pytest.mark.slow
@pytest.mark.parametrize("overlap_epochs", [1, 25])
def test_mesh_finalizes_and_merges_after_its_public_node_is_replaced(overlap_epochs):
    simulation = start_mesh(7, public_count=1)
    (founder,) = list_public_hosts(simulation)
    register_public_host(simulation)
    run_epochs(simulation, overlap_epochs)
    leave_mesh(simulation, founder)
    run_epochs(simulation, 6 + max(0, LAG_EPOCHS - overlap_epochs))  # Only a candidate collects attestations.
    assert not is_registered(simulation, founder)
    assert count_merging_blocks(simulation, 8) >= 6


def test_new_public_node_aggregates_votes_after_the_older_one_crashes():
    simulation = start_mesh(7, public_count=1)
    (founder,) = list_public_hosts(simulation)
    register_public_host(simulation)
    run_epochs(simulation, 4)
    simulation.stop_process(founder)
    run_epochs(simulation, 6)


def test_leaver_that_the_quorum_needs_votes_until_the_crashed_nodes_are_evicted():
    simulation = start_mesh(7)
    for host in simulation.hosts[:2]:
        simulation.stop_process(host)
    assert simulation.run_until(lambda: simulation.monitor.latest_state.missed_heartbeats.keys() >= {0, 1})
    leaver = simulation.hosts[2]
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    run_epochs(simulation, 4)
    assert not is_registered(simulation, leaver)


@pytest.mark.parametrize(("crash_count", "leaver_count"), [(2, 1), (0, 3)])
def test_registered_leavers_outlast_an_outage(crash_count, leaver_count):
    simulation = start_mesh(7)
    for host in simulation.hosts[:crash_count]:
        simulation.stop_process(host)
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.missed_heartbeats) >= crash_count)
    leavers, staying = simulation.hosts[crash_count : crash_count + leaver_count], simulation.hosts[3:]
    for host in staying[:3]:
        simulation.set_paused(host, True)
    for host in leavers:
        simulation.request_leave(host)
    simulation.advance_time(300)
    assert all(host.is_running and "its vote" in host.process.core.get_status().leave_wait_reason for host in leavers)
    for host in staying[:3]:
        simulation.set_paused(host, False)
    assert simulation.run_until(lambda: not any(host.is_running for host in leavers))
    run_epochs(simulation, 4)
    assert not any(is_registered(simulation, host) for host in leavers)


def test_paused_mesh_stops_once_its_nodes_report_that_they_leave():
    simulation = start_mesh(6)
    for host in simulation.hosts[:2]:
        simulation.stop_process(host)
    for host in simulation.hosts[2:]:
        simulation.request_leave(host)
    assert simulation.run_until(lambda: not any(host.is_running for host in simulation.hosts), 300)


def stop_public_node_first(leaver_count):
    simulation = start_mesh(5, public_count=1, symmetric_nat_fraction=1)
    (public_host,) = list_public_hosts(simulation)
    simulation.request_leave(public_host)
    assert simulation.run_until(lambda: not public_host.is_running)
    leavers = [host for host in simulation.hosts if host is not public_host][:leaver_count]
    for host in leavers:
        simulation.request_leave(host)
    simulation.advance_time(300)
    return simulation, public_host, leavers


def test_leavers_behind_symmetric_nats_outlast_a_restart_of_the_only_public_node():
    simulation, public_host, leavers = stop_public_node_first(leaver_count=2)
    assert all("second signal" in host.process.core.get_status().leave_wait_reason for host in leavers)
    simulation.start_process(public_host)
    run_epochs(simulation, 2)
    assert simulation.run_until(lambda: not any(host.is_running for host in leavers))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no leaver can distinguish this from the previous test")
def test_leavers_behind_symmetric_nats_exit_if_the_mesh_stops_public_node_first():
    _, _, leavers = stop_public_node_first(leaver_count=4)
    assert not any(host.is_running for host in leavers)


def test_founders_of_a_run_without_a_block_can_stop():
    simulation = Simulation(create_small_config(node_count=5))
    for host in simulation.hosts[:2]:
        simulation.stop_process(host)
    simulation.advance_time(60)
    for host in simulation.hosts[2:]:
        simulation.request_leave(host)
    assert simulation.run_until(lambda: not any(host.is_running for host in simulation.hosts), 600)


def test_leaver_with_a_full_disk_exits_although_its_tip_registers_it():
    simulation = start_mesh(5)
    (host := simulation.hosts[0]).disk.is_full = True
    run_epochs(simulation, 4)
    simulation.request_leave(host)
    assert simulation.run_until(lambda: not host.is_running, 300)


def test_leaver_that_restarts_in_a_paused_mesh_counts_as_staying():
    simulation = start_mesh(6)
    for host in simulation.hosts[:2]:
        simulation.stop_process(host)
    for host in simulation.hosts[2:5]:
        simulation.request_leave(host)
    simulation.advance_time(120)
    simulation.restart_process(simulation.hosts[2], "intact")
    simulation.advance_time(60)
    simulation.request_leave(simulation.hosts[5])
    simulation.advance_time(120)
    assert all(host.is_running for host in simulation.hosts[2:])


@pytest.mark.slow
def test_last_public_node_stays_registered_and_resumes_a_restarted_mesh():
    simulation = start_mesh(8, public_count=2)
    first, last = list_public_hosts(simulation)
    leave_mesh(simulation, first)
    leave_mesh(simulation, last)
    assert is_registered(simulation, last)
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    run_epochs(simulation, 4)
    assert simulation.run_until(lambda: is_registered(simulation, first))


@pytest.mark.parametrize("founder_count", [1, 2])
def test_volunteer_leaves_a_mesh_of_under_four_nodes(founder_count):
    simulation = start_mesh(founder_count)
    volunteer = register_public_host(simulation)
    run_epochs(simulation, 4)
    leave_mesh(simulation, volunteer)
    run_epochs(simulation, 4)


def test_newcomer_that_leaves_before_its_join_is_final_does_not_stay_registered():
    simulation = start_mesh(5)
    newcomer = simulation.admit_host()
    assert simulation.run_until(lambda: newcomer.process.core.membership._registration_epoch >= 0)
    leave_mesh(simulation, newcomer)
    run_epochs(simulation, 6)
    assert not is_registered(simulation, newcomer)


def test_member_that_opens_a_port_resumes_a_mesh_whose_public_node_is_lost():
    simulation = start_mesh(5, public_count=1)
    (lost,) = list_public_hosts(simulation)
    substitute, *others = (host for host in simulation.hosts if host is not lost)
    for host in simulation.hosts:
        simulation.stop_process(host)
    simulation.change_address(substitute, simulation._addresses.allocate_addressing(len(simulation.hosts), False))
    substitute.settings = dataclasses.replace(substitute.settings, advertised_address=substitute.link.address)
    simulation.start_process(substitute)
    for host in others:
        contact = Contact(substitute.settings.key.transport_key, substitute.link.address)
        host.settings = dataclasses.replace(host.settings, bootstrap_peers=(contact,))
        simulation.start_process(host)
    run_epochs(simulation, 12)
    assert substitute.index in simulation.monitor.latest_state.roster.public_nodes


@pytest.mark.slow
def test_unregistered_public_node_resumes_a_mesh_whose_last_public_node_has_left():
    simulation = start_mesh(8, public_count=2)
    first, last = list_public_hosts(simulation)
    leave_mesh(simulation, first)
    leave_mesh(simulation, last)
    simulation.advance_time(150)
    simulation.start_process(first)
    run_epochs(simulation, 12)
    assert is_registered(simulation, first)


@pytest.mark.parametrize("pause_seconds", [60, 400])
def test_status_names_the_missing_public_node(pause_seconds):
    simulation = start_mesh(5, public_count=1)
    simulation.stop_process(*list_public_hosts(simulation))
    simulation.advance_time(pause_seconds)
    for host in simulation.hosts:
        assert not host.process or "--advertise" in host.process.core.get_status().stall_reason


@pytest.mark.slow
def test_public_newcomer_resumes_a_mesh_whose_public_node_is_lost():
    simulation = start_mesh(5, public_count=1)
    newcomer = replace_public_host(simulation)
    run_epochs(simulation, 4)
    assert simulation.run_until(lambda: is_registered(simulation, newcomer))
    run_epochs(simulation, LAG_EPOCHS + 6)
    assert count_merging_blocks(simulation, 8) >= 6


@pytest.mark.parametrize(("node_count", "symmetric_fraction"), [(5, 1), (7, 0.5)])
def test_public_newcomer_resumes_members_behind_symmetric_nats(node_count, symmetric_fraction):
    simulation = start_mesh(node_count, public_count=1, symmetric_nat_fraction=symmetric_fraction)
    newcomer = replace_public_host(simulation)
    run_epochs(simulation, 2)
    assert simulation.run_until(lambda: is_registered(simulation, newcomer))
    run_epochs(simulation, 4)


@pytest.mark.slow
def test_members_look_up_the_only_public_node_at_an_unregistered_one():
    simulation = start_mesh(6, public_count=1)
    (founder,) = list_public_hosts(simulation)
    successor = register_public_host(simulation)
    run_epochs(simulation, 6)
    leave_mesh(simulation, founder)
    simulation.start_process(founder)
    founder.process.core.membership.submit_registration = lambda state, nonce: None
    books = []
    for host in simulation.hosts:
        if host.link.is_outbound_only:  # It had stopped before it stored the successor's address.
            simulation.restart_process(host, "intact")
            books.append(host.process.endpoint.address_book)
            books[-1].records.clear()
    key = successor.settings.key.transport_key
    assert simulation.run_until(lambda: all(book.list_public_addresses(key) for book in books), 300)
    run_epochs(simulation, 4)
