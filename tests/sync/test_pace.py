"""The chain's pace bounds a node's evidence for a base, whatever epoch duration the node itself estimates."""

import dataclasses

import pytest

from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.chain.records import MAX_PACE_MILLISECONDS, PaceDeclaration
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def scale_estimate(host, factor):
    estimator = host.process.core.services.estimator
    timing = estimator.estimate_timing()
    estimator.estimate_timing = lambda: dataclasses.replace(timing, min_epoch_seconds=factor * timing.min_epoch_seconds)
    host.process.core.services.publish_timing()


@pytest.mark.parametrize(
    ("epoch", "own_factor", "other_factor"),
    [
        (16, 10, 1),
        (16, 1, 0.01),
        *((epoch, 10, 1) for epoch in range(2, 6)),
    ],
)
def test_cut_off_node_confirms_no_base_that_is_three_epochs_behind(epoch, own_factor, other_factor):
    simulation = Simulation(create_small_config(node_count=7, training_seconds=20))
    host, *other_hosts = simulation.hosts
    core = host.process.core
    assert simulation.run_until(lambda: core.tip.state.epoch == epoch) and core.services.is_base_current(epoch)
    core.handle_message = lambda peer, payload: None
    scale_estimate(host, own_factor)
    for other in other_hosts:
        scale_estimate(other, other_factor)
        other.job_duration_factor = other_factor
    assert simulation.run_to_epoch(epoch + 3)
    assert not core.services.is_base_current(epoch)


@pytest.mark.parametrize(("epoch", "restart_count"), [(16, 1), (16, 3), (4, 3)])
def test_restarted_quorum_does_not_outrun_the_evidence_of_a_cut_off_node(epoch, restart_count):
    simulation = Simulation(create_small_config(node_count=4, training_seconds=120))
    host, *other_hosts = simulation.hosts
    core = host.process.core
    assert simulation.run_until(lambda: core.tip.state.epoch == epoch, 10_000) and core.services.is_base_current(epoch)
    core.handle_message = lambda peer, payload: None
    for index in range(3):
        for other in other_hosts if index < restart_count else ():
            other.job_duration_factor = 0.01
            simulation.restart_process(other, "intact")
        assert simulation.run_until(lambda index=index: simulation.monitor.latest_state.epoch > epoch + index, 10_000)
    assert not core.services.is_base_current(epoch)


def test_three_of_seven_declarations_do_not_move_the_pace():
    rules = Simulation(create_small_config(node_count=4)).rules
    initial_state, bodies = rules.create_initial_state(), [(PaceDeclaration(2000),)] * 7
    state = rules.apply_bodies(initial_state, bodies)
    for milliseconds, expected_seconds in ((1, 1), (MAX_PACE_MILLISECONDS, 4)):
        false_body = (PaceDeclaration(milliseconds),) * 7
        assert get_pace_seconds(rules.apply_bodies(state, [false_body] * 3)) == 2
        assert get_pace_seconds(rules.apply_bodies(state, [false_body] * 4)) == expected_seconds


def test_leader_that_its_group_outpaces_declares_the_pace_of_the_mesh():
    simulation = Simulation(create_small_config(node_count=7, training_seconds=2, slow_fraction=0.15))
    cores = [host.process.core for host in simulation.hosts]
    for epoch in range(1, 13):
        assert simulation.run_to_epoch(epoch)
        *other_cores, slow_core = sorted(cores, key=lambda core: core.local.timing.task_seconds)
        max_seconds = max(core.membership._estimate_pace_seconds(epoch + 2) for core in other_cores)
        assert slow_core.membership._estimate_pace_seconds(epoch + 2) < 1.5 * max_seconds
    assert slow_core.local.timing.task_seconds > 3 * max_seconds
