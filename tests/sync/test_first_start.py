import pytest

from loom_mesh.node.vote_store import VoteStore, create_initial_log
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_many_nodes_with_empty_disks_do_not_confirm_epoch_zero_to_each_other():
    nodes = tuple(range(15))
    faults = (Fault(20, "partition", nodes), Fault(21, "crash", nodes, 1, "empty"))
    simulation = Simulation(create_small_config(node_count=46, faults=faults))
    simulation.advance_time(60)
    assert not any(simulation.hosts[index].process.core.ledger.is_caught_up for index in nodes)
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize("has_initial_log", [True, False])
def test_founders_train_in_the_first_epoch(has_initial_log):
    simulation = Simulation(create_small_config(node_count=46))
    for host in () if has_initial_log else simulation.hosts:
        simulation.stop_process(host)
        host.disk.restore_backup(MemoryStore())
        simulation.start_process(host)
    assert simulation.run_to_epoch(1) and all(simulation.monitor.chain[1].entry.manifest)


def test_nodes_with_empty_disks_do_not_confirm_epoch_zero_to_each_other():
    nodes = (0, 1, 2, 3)
    faults = (Fault(150, "partition", nodes, 200), Fault(160, "crash", nodes, 5, "empty"))
    simulation = Simulation(create_small_config(node_count=13, faults=faults))
    simulation.advance_time(340)
    assert not any(simulation.hosts[index].process.core.ledger.is_caught_up for index in nodes)
    assert simulation.monitor.records.violations == []


def test_late_first_start_signs_only_with_the_initial_log():
    rules, store = Simulation(create_small_config(node_count=4)).rules, MemoryStore()

    def may_sign_after_start():
        votes = VoteStore(Archive(rules, store), b"key")
        votes.enable_signing(mesh_epoch=12, is_voter=True, is_after_start=False)
        return votes.may_sign(13)

    assert not may_sign_after_start()
    create_initial_log(store)
    assert may_sign_after_start()
