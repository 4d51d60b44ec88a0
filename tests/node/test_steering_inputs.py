"""What a node declares and submits must follow its store and its steering file."""

from types import SimpleNamespace
from unittest.mock import Mock

from msgspec.structs import replace

from loom_mesh.chain.records import AdoptWeights, Authority, ChangeTraining, Presence, Profile, Steering
from loom_mesh.chain.signing import build_operation_message
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.cli.files import write_json
from loom_mesh.node.steering_inputs import SteeringInputs
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def sign_change(key, genesis, *fields):
    steering = Steering(*fields)
    return replace(steering, signatures=((0, key.sign_message(build_steering_message(genesis.run_id, steering))),))


def test_weights_of_a_withdrawn_adoption_stay_stored_while_the_chain_counts_nodes_as_ready(create_stored_chain):
    chain = create_stored_chain(snapshot_interval_epochs=1, audit_fraction=0.0).append_epochs(2)
    change, keys = AdoptWeights(2, chain.archive.read_weights_root(2)), chain.keys
    body = [sign_change(keys[0], chain.genesis, 1, 1000, change)]
    for node_id, key in enumerate(keys):
        presence = Presence(node_id, 2, b"", Profile(prepared_epoch=2))
        message = build_operation_message(chain.genesis.run_id, presence)
        body.append(replace(presence, signature=key.sign_message(message)))
    chain.append_epoch(body=tuple(body))
    rotation = Authority(keys[1].public_key, (keys[1].public_key,), 1)
    chain.append_epoch(body=(sign_change(keys[0], chain.genesis, 2, 0, rotation),))
    assert chain.append_epochs(12).tip.state.pending_steering == ()
    chain.append_epoch(body=(sign_change(keys[1], chain.genesis, 3, 0, change),))
    assert chain.tip.state.controls.adoption == change
    assert {2, 3} & set(chain.archive.store.list_snapshots()) == {2}


def test_node_without_the_snapshot_withdraws_its_readiness_and_stores_it_again(stored_chain, tmp_path):
    chain, core = stored_chain, Mock(archive=stored_chain.archive)
    core.environment = SimpleNamespace(learner=chain.learner)
    core.outbox.time.return_value = 0
    core.outbox.submit_job = lambda queue, job, on_done: on_done(job())
    inputs = SteeringInputs(core, tmp_path / "steering.json")
    adoption = Steering(1, 1000, AdoptWeights(2, chain.archive.read_weights_root(2)))

    def finalize_block(*pending):
        core.tip = SimpleNamespace(state=replace(chain.tip.state, pending_steering=pending))
        inputs.handle_finalization()
        return core.membership.update_profile.call_args.kwargs["prepared_epoch"]

    assert (finalize_block(adoption), finalize_block()) == (2, 2)
    chain.archive.store.delete_snapshot(2)
    assert (finalize_block(), finalize_block(adoption)) == (0, 2)
    assert 2 in chain.archive.store.list_snapshots()


def test_deleted_steering_file_is_no_longer_submitted(tmp_path):
    simulation = Simulation(create_small_config(node_count=4))
    core, path = simulation.hosts[0].process.core, tmp_path / "steering.json"
    inputs = SteeringInputs(core, path)

    def submit_file(number, last_epoch):
        change = ChangeTraining(learning_rate_scale=number / 4)
        write_json(path, sign_change(simulation._admission_key, simulation.genesis, number, 0, change))
        for epoch in range(core.tip.state.epoch + 1, last_epoch + 1):
            inputs.handle_finalization()
            assert simulation.run_to_epoch(epoch)
        path.unlink()

    submit_file(2, last_epoch=3)  # No block can hold it before change 1.
    assert simulation.run_to_epoch(10)
    submit_file(1, last_epoch=20)
    assert core.tip.state.steering_count == 1


def test_weights_of_a_second_adoption_stay_stored(create_stored_chain, tmp_path):
    chain = create_stored_chain(snapshot_interval_epochs=1, audit_fraction=0.0).append_epochs(16)
    first, second = (AdoptWeights(epoch, chain.archive.read_weights_root(epoch)) for epoch in (4, 2))
    controls = replace(chain.tip.state.controls, adoption=first, adoption_epoch=6)
    state = replace(chain.tip.state, controls=controls, pending_steering=(Steering(2, 0, second),))
    core = Mock(
        archive=chain.archive, environment=SimpleNamespace(learner=chain.learner), tip=SimpleNamespace(state=state)
    )
    assert 2 not in chain.archive.store.list_snapshots()
    assert (
        SteeringInputs(core, tmp_path / "steering.json")._store_weights(second) in chain.archive.store.list_snapshots()
    )
