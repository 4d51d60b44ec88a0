import pytest
from msgspec.structs import replace

from loom_mesh.node.vote_store import LOG_KEY, VoteStore, create_initial_log
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def test_founders_train_in_the_first_epoch():
    simulation = Simulation(create_small_config(node_count=46))
    assert simulation.run_to_epoch(1) and all(simulation.monitor.chain[1].state.recent[-1].commitments)


@pytest.mark.parametrize("node_count", [1, 4])
def test_founders_with_empty_disks_do_not_finalize_epoch_one_again(node_count, restart_with_empty_disk):
    simulation = Simulation(create_small_config(node_count=node_count))
    assert simulation.run_to_epoch(3)
    for host in simulation.hosts:
        restart_with_empty_disk(simulation, host)
    simulation.advance_time(120)
    for status in (host.process.core.get_status() for host in simulation.hosts):
        assert (status.finalized_epoch, status.is_caught_up) == (0, False)
        assert "--peer" in status.stall_reason and "--first-start" in status.stall_reason


def test_founders_behind_symmetric_nats_vote_although_the_only_public_node_has_lost_its_disk(restart_with_empty_disk):
    settings = {"outbound_only_fraction": 7 / 8, "symmetric_nat_fraction": 2 / 7, "stall_seconds": 400}
    simulation = Simulation(create_small_config(node_count=8, **settings))
    restart_with_empty_disk(simulation, *(host for host in simulation.hosts if not host.link.is_outbound_only))
    assert simulation.run_to_epoch(3)


def test_founder_whose_log_is_ahead_of_its_ledger_is_not_caught_up():
    simulation = Simulation(create_small_config(node_count=1))
    assert simulation.run_to_epoch(5)
    (host,), store = simulation.hosts, MemoryStore()
    store.write_batch({LOG_KEY: host.disk.read_record(LOG_KEY)})
    host.backup = store
    simulation.restart_process(host, "old")
    simulation.advance_time(60)
    assert not host.process.core.get_status().is_caught_up


@pytest.mark.slow
@pytest.mark.parametrize(
    ("node_count", "partition_time", "crash_time", "downtime_seconds", "end_time"),
    [(13, 150, 160, 5, 340), (46, 20, 21, 1, 60)],
)
def test_nodes_with_empty_disks_do_not_confirm_epoch_zero_to_each_other(
    node_count, partition_time, crash_time, downtime_seconds, end_time
):
    nodes = tuple(range(node_count // 3))
    faults = (Fault(partition_time, "partition", nodes), Fault(crash_time, "crash", nodes, downtime_seconds, "empty"))
    simulation = Simulation(create_small_config(node_count=node_count, faults=faults))
    simulation.advance_time(end_time)
    assert not any(simulation.hosts[index].process.core.ledger.is_caught_up for index in nodes)
    assert simulation.monitor.records.violations == []


def test_late_first_start_signs_only_with_the_initial_log():
    rules, store = Simulation(create_small_config(node_count=4)).rules, MemoryStore()

    def may_sign_after_start():
        votes = VoteStore(Archive(rules, store), b"key", None, None)
        votes.enable_signing()
        return votes.may_sign(13)

    assert not may_sign_after_start()
    create_initial_log(store)
    assert may_sign_after_start()


def list_violations_of_late_founders(config, nodes):
    simulation = Simulation(replace(config, faults=(Fault(0, "partition", nodes),)))
    for index in nodes:
        simulation.stop_process(simulation.hosts[index])
    assert simulation.run_to_epoch(4)
    for index in nodes:
        simulation.start_process(simulation.hosts[index])
    simulation.advance_time(200)
    return simulation.monitor.records.violations


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [19, 37, 46, 76])
def test_late_founders_that_hear_only_each_other_do_not_train_on_checkpoint_zero(node_count):
    config = create_small_config(node_count=node_count)
    assert list_violations_of_late_founders(config, tuple(range(node_count // 3))) == []


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3, 6))
def test_late_founders_do_not_extend_a_weak_confirmation_of_checkpoint_zero_to_a_later_base(seed):
    config = create_small_config({"pipeline_depth": 1}, seed=seed, node_count=16, outbound_only_fraction=14 / 16)
    simulation = Simulation(config)
    assert not simulation.monitor.latest_state.assignments[0].has_task
    public_host, _ = (host for host in simulation.hosts if not host.link.is_outbound_only)
    late_hosts = [public_host, *[host for host in simulation.hosts if host.link.is_outbound_only][:3]]
    for host in late_hosts:
        simulation.stop_process(host)
    assert simulation.run_to_epoch(5)
    for host in late_hosts:
        simulation.start_process(host)
    simulation.advance_time(30)
    assert [item for item in simulation.monitor.records.violations if item.invariant == "stale_base"] == []


@pytest.mark.slow
def test_half_of_the_public_founders_do_not_confirm_checkpoint_zero():
    config = create_small_config(node_count=13, outbound_only_fraction=0.7)
    state = Simulation(config).monitor.latest_state
    public_nodes = state.roster.public_nodes
    assert len(public_nodes) == 4 and state.assignments[0].has_task
    nodes = (*public_nodes[:2], *sorted(set(state.registry) - set(public_nodes))[:2])
    assert list_violations_of_late_founders(config, nodes) == []


@pytest.mark.parametrize(("node_count", "has_task"), [(48, True), (49, False)])
def test_checkpoint_zero_is_no_base_if_its_confirmation_takes_too_many_polls(node_count, has_task):
    state = Simulation(create_small_config(node_count=node_count)).monitor.latest_state
    assert {assignment.has_task for assignment in state.assignments} == {has_task}
