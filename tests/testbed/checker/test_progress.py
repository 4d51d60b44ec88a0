import pytest

from loom_mesh.testbed.checker.pauses import EpochConditions
from loom_mesh.testbed.checker.progress import EVICTION_TIMEOUT_EPOCHS, judge_progress
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import run_simulation

NODES = [f"node{index}" for index in range(10)]


@pytest.mark.parametrize(
    ("empty_epoch", "unavailable_count", "hostile_count", "expected_share"),
    [(1, 2, 1, 0.8), (1, 3, 1, 1), (3, 3, 1, 1), (4, 3, 1, 0.5), (1, 0, 2, None)],
)
def test_empty_block_is_excused_only_near_a_disturbed_epoch(
    create_stored_chain, empty_epoch, unavailable_count, hostile_count, expected_share
):
    chain, epochs = create_stored_chain(), range(1, 6)
    for epoch in epochs:
        chain.append_epoch(contributors=[(), ()] if epoch == empty_epoch else None)
    conditions = {epoch: EpochConditions(NODES, unavailable_count * (epoch == 1), frozenset()) for epoch in epochs}
    entries = [(chain.archive.read_entry(epoch), chain.tips[epoch].state) for epoch in epochs]
    verdict = judge_progress(chain.genesis, entries, conditions, NODES[:hostile_count])
    assert (verdict.merged_share, bool(verdict.failures)) == (expected_share, expected_share not in (1, None))


@pytest.mark.parametrize(
    ("empty_epochs", "has_failed"), [(range(1, 31), True), (range(3, 31), True), (range(1, 19), False)]
)
def test_run_whose_faults_excuse_most_epochs_must_recover(create_stored_chain, empty_epochs, has_failed):
    chain, epochs = create_stored_chain(), range(1, 31)
    for epoch in epochs:
        chain.append_epoch(contributors=[(), ()] if epoch in empty_epochs else None)
    conditions = {epoch: EpochConditions(NODES, 10 * (epoch in empty_epochs), frozenset()) for epoch in epochs}
    entries = [(chain.archive.read_entry(epoch), chain.tips[epoch].state) for epoch in epochs]
    assert bool(judge_progress(chain.genesis, entries, conditions, ()).failures) == has_failed


@pytest.mark.parametrize(("eviction_epochs", "has_failed"), [((9, 9), False), ((20, 40), False), ((9, 40), True)])
def test_dead_nodes_must_keep_being_evicted(create_stored_chain, eviction_epochs, has_failed):
    conditions = {}
    for epoch in range(1, 2 * EVICTION_TIMEOUT_EPOCHS):
        dead = [f"dead{index}" for index, last in enumerate(eviction_epochs) if epoch <= last]
        conditions[epoch] = EpochConditions(NODES + dead, len(dead), frozenset(dead))
    assert bool(judge_progress(create_stored_chain().genesis, [], conditions, ()).failures) == has_failed


@pytest.mark.parametrize(("action", "stopped_nodes"), [("crash", {"node6"}), ("partition", set()), ("pause", set())])
def test_conditions_follow_the_injected_faults(action, stopped_nodes):
    simulation = run_simulation(create_small_config(node_count=7, epoch_count=2, faults=(Fault(0, action, (6,)),)))
    assert simulation.monitor.pauses.conditions[2] == (NODES[:7], 1, stopped_nodes)
