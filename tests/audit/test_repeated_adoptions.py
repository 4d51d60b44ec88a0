"""Each adoption here names an epoch after the previous adoption, and no snapshot is stored."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from loom_mesh.api.history import NodeReader, create_node_history
from loom_mesh.audit.ledger import iterate_checkpoints, load_verified_tip
from loom_mesh.chain.checkpoints import adopt_weights
from loom_mesh.chain.records import AdoptWeights, Presence, Profile, Steering
from loom_mesh.chain.signing import build_operation_message
from loom_mesh.chain.steering import build_steering_message, find_upcoming_adoption


def adopt_next_restore_point(chain):
    chain.append_epoch()
    while not chain.tip.state.restore_points or chain.tip.state.restore_points[-1][0] < chain.tip.state.epoch:
        chain.append_epoch()
    state, run_id = chain.tip.state, chain.genesis.run_id
    steering = Steering(state.steering_count + 1, 0, AdoptWeights(*state.restore_points[-1]))
    body = [replace(steering, signatures=((0, chain.keys[0].sign_message(build_steering_message(run_id, steering))),))]
    for node_id, key in enumerate(chain.keys):
        presence = Presence(node_id, state.epoch, b"", Profile(prepared_epoch=state.epoch))
        body.append(replace(presence, signature=key.sign_message(build_operation_message(run_id, presence))))
    chain.append_epoch(body=tuple(body))
    while find_upcoming_adoption(chain.tip.state):
        chain.tips[-1] = adopt_weights(chain.tip, lambda change: chain.tips[change.source_epoch].checkpoint)
        chain.append_epoch()
    assert chain.tip.state.controls.adoption == steering.change


async def load_served_tip(chain, epoch):
    with contextlib.closing(create_node_history(NodeReader(chain), chain.learner)) as history:
        return await history.load_tip(epoch)


@pytest.mark.slow
def test_deltas_are_applied_at_most_twice(create_stored_chain, monkeypatch):
    chain = create_stored_chain(snapshot_interval_epochs=1000)
    for _ in range(3):
        adopt_next_restore_point(chain)
    archive, learner, epoch = chain.archive, chain.learner, chain.tip.state.epoch
    chain.append_epoch()
    change = AdoptWeights(epoch, archive.read_weights_root(epoch))
    readers = {
        "verify": lambda: list(iterate_checkpoints(archive, learner, chain.tips[0], epoch))[-1][1].checkpoint,
        "export": lambda: load_verified_tip(archive, learner, epoch, lambda _, epochs: epochs).checkpoint,
        "node": lambda: archive.read_adopted_checkpoint(learner, change),
        "api": lambda: asyncio.run(load_served_tip(chain, epoch)).checkpoint,
    }
    monkeypatch.setattr(learner, "apply_delta", Mock(wraps=learner.apply_delta))
    for name, read_checkpoint in readers.items():
        learner.apply_delta.reset_mock()
        assert archive.rules.hash_checkpoint(learner, read_checkpoint()) == change.weights_root, name
        assert learner.apply_delta.call_count <= 2 * epoch, name
