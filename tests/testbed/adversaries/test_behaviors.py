import numpy as np
import pytest
from msgspec.structs import replace

from loom_mesh.chain.audit_cases import SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.checkpoints import create_task
from loom_mesh.chain.config import RunConfig
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.slice_codec import decode_slice
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import SMALL_MESH, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def run_attack(adversary, **mesh_settings):
    """Return the violations and the messages of the hostile nodes, which include a leader and an aggregator."""
    mesh_settings |= {"audit_fraction": 1.0, "audit_run_epochs": 1, "group_count": 2, "max_hostile_fraction": 0.19}
    simulation, messages = Simulation(create_small_config(mesh_settings, faults=(Fault(10, "join"),))), []
    assignment = simulation.monitor.latest_state.assignments[-1]
    hostile_nodes = {assignment.leader, *assignment.relays[:2]}
    assert len(hostile_nodes) < assignment.era.threshold  # No draw lets them capture a group.
    for host in map(simulation.hosts.__getitem__, sorted(hostile_nodes)):
        simulation.replace_adversary(host, adversary)
        host.process.endpoint.on_datagram_sent = lambda message_type, message, byte_count: messages.append(message)
    simulation.run_to_epoch(assignment.epoch + 5 + SAMPLING_DELAY_EPOCHS)
    return simulation.monitor.records.violations, messages


@pytest.fixture(scope="module")
def honest_messages():
    return run_attack(AdversaryConfig(()))[1]


@pytest.mark.slow
@pytest.mark.parametrize("name", [name for name in BEHAVIOR_NAMES if not name.startswith("forge_merge")])
def test_behavior_changes_messages_but_breaks_no_invariant(name, honest_messages):
    violations, messages = run_attack(AdversaryConfig((name,)))
    assert violations == []
    assert messages != honest_messages


@pytest.mark.slow
@pytest.mark.parametrize("name", ["forge_merge", "forge", "withhold", "equivocate"])
def test_behavior_breaks_no_invariant_in_a_gossip_round(name):
    violations, messages = run_attack(AdversaryConfig((name,)), max_direct_group_count=0)
    assert violations == []
    assert messages != run_attack(AdversaryConfig(()), max_direct_group_count=0)[1]


@pytest.mark.parametrize("settings", [{"start_epoch": 20}, {"active_fraction": 0.0}])
def test_inactive_adversary_is_honest(settings, honest_messages):
    assert run_attack(AdversaryConfig(BEHAVIOR_NAMES, **settings)) == ([], honest_messages)


def test_unknown_behavior_is_refused():
    with pytest.raises(ValueError, match=r"\['forgery'\].*withhold"):
        run_attack(AdversaryConfig(("forgery",)))


def test_banned_forgers_are_replaced():
    simulation = Simulation(create_small_config(node_count=10, hostile_fraction=0.1, replenish_hostile=True))
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.banned) == 2)
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize("job_duration_factor", [0.5, 4], ids=["before the attestation", "after the attestation"])
def test_every_forger_is_banned_for_its_first_result(job_duration_factor):
    simulation = Simulation(create_small_config(training_seconds=1.0))
    simulation.advance_time(0)
    schedule = simulation.hosts[0].process.core.exchange.epochs[1].schedule
    forgers = {schedule.list_collectors(group)[-1] for group in range(2)}  # The first collectors stay honest.
    for host in (simulation.hosts[node_id] for node_id in forgers):
        host.job_duration_factor = job_duration_factor
        simulation.replace_adversary(host, AdversaryConfig(("forge",)))
    assert simulation.run_to_epoch(6)
    assert (set(simulation.monitor.latest_state.banned), simulation.monitor.records.violations) == (forgers, [])


def test_forged_sketches_keep_the_norm_and_colluders_agree():
    run = RunConfig(
        model=MODEL_PRESETS["tiny"],
        training=TrainingConfig(local_step_count=2, sequences_per_step=2),
        mesh=replace(SMALL_MESH, traffic_fraction=0.5),
    )
    simulation = Simulation(create_small_config(node_count=6, run=run, real_learner=True))

    def compute_sketch(host, *behaviors):
        simulation.replace_adversary(host, AdversaryConfig(behaviors))
        core = host.process.core
        update = core.environment.learner.compute_update(core.tip.checkpoint, create_task(core.tip.state, 1, 0), None)
        return decode_slice(core.tip.state.assignments[0].settings, update.slices[0]).dequantize()

    first, second = simulation.hosts[:2]
    honest, forged = compute_sketch(first), compute_sketch(first, "forge")
    assert np.array_equal(forged, compute_sketch(second, "forge"))
    assert forged @ forged == pytest.approx(honest @ honest, rel=0.3)
    assert abs(forged @ honest) < 0.2 * (honest @ honest)
    assert compute_sketch(first, "inner_product") @ honest == pytest.approx(-(honest @ honest), rel=0.2)
    assert compute_sketch(first, "alie").mean() < honest.mean()
    assert compute_sketch(first, "extreme_values").max() > 100 * honest.max()
