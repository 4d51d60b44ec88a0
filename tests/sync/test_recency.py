"""A node trains only with evidence that its base is current, and gets that evidence again after an outage."""

from collections import Counter

import pytest

from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def list_task_times(simulation, host):
    events = simulation.monitor.records.events
    return [event.time for event in events if (event.host_index, event.name) == (host.index, "task_started")]


@pytest.mark.parametrize("reachable_count", [1, 2])
def test_only_running_relay_resumes_training_after_a_pause(reachable_count):
    simulation = Simulation(create_small_config(node_count=4, outbound_only_fraction=1 - reachable_count / 4))
    relay, *other_relays = (host for host in simulation.hosts if not host.link.is_outbound_only)
    simulation.run_to_epoch(4)
    for host in other_relays:
        simulation.stop_process(host)
    resume_time = relay.process.clock.resume_time = simulation.scheduler.now + 100
    assert simulation.run_until(lambda: list_task_times(simulation, relay)[-1] > resume_time)


@pytest.mark.slow
def test_cut_off_peers_do_not_vouch_for_a_restarted_node():
    faults = (Fault(20, "partition", (0, 1, 2, 3)), Fault(20, "crash", (0,), 80))
    simulation = Simulation(create_small_config(node_count=14, faults=faults))
    simulation.advance_time(200)
    assert simulation.hosts[0].process.core.ledger.is_caught_up
    assert list_task_times(simulation, simulation.hosts[0])[-1] < 20


def test_node_behind_a_slow_path_does_not_train_on_late_certificates():
    simulation = Simulation(create_small_config(node_count=6, faults=(Fault(20, "delay", (0,), delay_seconds=60),)))
    simulation.advance_time(200)
    assert simulation.hosts[0].process.core.tip.state.epoch < simulation.monitor.latest_state.epoch - 2
    assert simulation.monitor.records.violations == []


def create_mesh_with_false_replies(seed):
    """Return the simulation, and the indices of four honest hosts."""
    adversary = AdversaryConfig(("misreport_epoch",), seed)
    simulation = Simulation(create_small_config(seed=seed, node_count=16, hostile_fraction=5 / 16, adversary=adversary))
    honest_nodes = tuple(host.index for host in simulation.hosts if not host.adversary)
    return simulation, honest_nodes[:4]


@pytest.mark.parametrize(("action", "seed"), [("pause", 5), ("pause", 7), ("partition", 5)])
def test_false_replies_of_f_peers_do_not_confirm_an_old_tip_after_an_outage(action, seed):
    simulation, nodes = create_mesh_with_false_replies(seed)
    simulation.faults.schedule_fault(Fault(16, action, nodes, 25))
    simulation.advance_time(60)
    assert simulation.monitor.records.violations == []
    assert simulation.monitor.latest_state.epoch > 4


@pytest.mark.parametrize("seed", [5, 7])
def test_false_replies_of_f_peers_do_not_confirm_a_tip_that_is_four_epochs_old(seed):
    simulation, nodes = create_mesh_with_false_replies(seed)
    simulation.advance_time(16)
    for index in nodes:
        simulation.set_paused(simulation.hosts[index], True)
    assert simulation.run_to_epoch(epoch := simulation.monitor.latest_state.epoch + 4)
    for index in nodes:
        simulation.set_paused(simulation.hosts[index], False)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch + 2))
    assert simulation.monitor.records.violations == []


def test_founder_that_is_suspended_during_its_first_task_does_not_start_the_second_on_checkpoint_zero():
    simulation = Simulation(create_small_config(node_count=8))
    assert simulation.run_until(lambda: list_task_times(simulation, simulation.hosts[0]))
    simulation.faults.schedule_fault(Fault(simulation.scheduler.now, "pause", (0,), 55))
    simulation.advance_time(100)
    assert simulation.monitor.latest_state.epoch > 5
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
@pytest.mark.parametrize("training_seconds", [0.2, 6])
@pytest.mark.parametrize("uplink_bits_per_second", [3e5, 5e6])
@pytest.mark.parametrize("pipeline_depth", [2, 3])
def test_run_planned_for_fast_links_trains_from_its_start_and_after_a_restart_of_all_nodes(
    uplink_bits_per_second, training_seconds, pipeline_depth
):
    mesh_settings = {"uplink_bits_per_second": uplink_bits_per_second, "pipeline_depth": pipeline_depth}
    config = create_small_config(
        mesh_settings, training_seconds=training_seconds, latency_seconds=0.07, uplink_sigma=0.5
    )
    simulation = Simulation(config)
    assert simulation.run_to_epoch(4)
    for nodes, downtime_seconds in [(range(8), 2), (range(8, 16), 10)]:
        simulation.faults.schedule_fault(Fault(simulation.scheduler.now, "crash", tuple(nodes), downtime_seconds))
    assert simulation.run_to_epoch(14)
    events = simulation.monitor.records.events
    task_counts = Counter(event.fields["epoch"] for event in events if event.name == "task_started")
    assert simulation.monitor.records.violations == []
    assert min(task_counts[epoch] for epoch in (1, 2, 3, *range(9, 14))) >= 14
