from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def create_simulation(*faults):
    return Simulation(create_small_config(node_count=7, faults=faults))


def wait_for_refusals(simulation, host):
    assert simulation.run_until(lambda: host.process.core.get_status().credit_refusals)
    return host.process.core.get_status()


def test_stall_reason_tells_an_isolated_node_from_a_missing_quorum():
    simulation = create_simulation(Fault(20, "partition", (0,)), Fault(20, "crash", (1, 2)))
    for _ in range(120):
        simulation.advance_time(1)
        reasons = [host.process.core.get_status().stall_reason for host in simulation.hosts if host.process]
    assert "this node's network is down" in reasons[0]
    assert all("5 nodes must be" in reason for reason in reasons[1:]), reasons


def test_wrong_result_is_the_reason_for_missing_credit():
    simulation = create_simulation()
    simulation.replace_adversary(simulation.hosts[0], AdversaryConfig(("copy_update",)))
    assert "result differs" in wait_for_refusals(simulation, simulation.hosts[0]).credit_refusals[1]


def test_joiner_explains_missing_credit_only_after_it_has_synced():
    simulation = create_simulation(Fault(60, "join"))
    simulation.advance_time(61)
    status = wait_for_refusals(simulation, simulation.hosts[-1])
    assert status.is_caught_up
    recent = simulation.hosts[-1].process.core.tip.state.recent
    registries = {merged.assignment.epoch: merged.assignment.registry for merged in recent}
    for epoch, reason in status.credit_refusals.items():
        assert ("did not run the task" if status.node_id in registries[epoch] else "was not registered") in reason


def test_download_of_blocks_is_no_stall():
    simulation = create_simulation(Fault(400, "join"))
    simulation.advance_time(401)
    core, reasons = simulation.hosts[-1].process.core, []
    while core.tip.state.epoch == 0:
        state = core.ledger.state
        assert simulation.run_until(lambda state=state: core.ledger.state is not state)
        reasons.append(core.get_status().stall_reason)
    assert set(reasons) == {None}


def test_paused_node_still_lists_its_missed_epochs_much_later():
    simulation = create_simulation(Fault(20, "pause", (0,), duration_seconds=90))
    simulation.advance_time(110)
    core, resume_epoch = simulation.hosts[0].process.core, simulation.monitor.latest_state.epoch
    pause_epoch = core.tip.state.epoch
    assert simulation.run_to_epoch(resume_epoch + 40)
    status = core.get_status()
    assert min(status.credit_refusals) > pause_epoch - 5 and resume_epoch - 5 in status.credit_refusals
    assert len(status.credit_refusals) == core.tip.state.credits[1] - status.credit
