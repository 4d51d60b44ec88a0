from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.interface import WeightedSlice
from loom_mesh.testbed.cluster.shared_work import SharedScheme, create_sharing_learner
from loom_mesh.testbed.proxy import create_proxy
from loom_mesh.testbed.simulator.modelled_learner import HashLearner


def test_checkpoint_is_reused_only_for_equal_inputs(tmp_path):
    learner, calls = HashLearner(1000), []

    def apply_delta(*arguments):
        calls.append(arguments)
        return learner.apply_delta(*arguments)

    for payload in (b"first", b"first", b"second"):
        node_learner = create_sharing_learner(create_proxy(learner, apply_delta=apply_delta), tmp_path, 1)
        arguments = learner.create_initial_checkpoint(), None, [[WeightedSlice(payload, 1)]]
        actual, expected = (item.apply_delta(*arguments) for item in (node_learner, learner))
        assert list(learner.serialize_checkpoint(actual)) == list(learner.serialize_checkpoint(expected))
    assert len(calls) == 2


def test_valid_signature_does_not_validate_another_message_or_key():
    scheme, key, other_key = SharedScheme(1), NodeKey(bytes(32)), NodeKey(b"\1" * 32)
    signature = key.sign_message(b"first")
    cases = [(key, b"first"), (key, b"first"), (key, b"second"), (other_key, b"first")]
    results = [scheme.verify_signature([signer.public_key], message, signature) for signer, message in cases]
    assert results == [True, True, False, False]
