import contextlib
from unittest.mock import Mock

import pytest

from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task, WeightedSlice
from loom_mesh.testbed.cluster.shared_work import SharedResults, SharedScheme
from loom_mesh.testbed.simulator.modelled_learner import HashLearner

LEARNER = HashLearner(1000)
SETTINGS = EpochSettings(1, 1, 100, 100, 100, 1, 1.0, None)


@pytest.fixture
def results():
    with contextlib.closing(SharedResults(1, 1)) as results:
        yield results


def test_checkpoint_is_reused_only_for_equal_inputs(results):
    spy = Mock(wraps=LEARNER)
    for payload in (b"first", b"first", b"second"):
        arguments = LEARNER.create_initial_checkpoint(), SETTINGS, [[WeightedSlice(payload, 1)]]
        actual, expected = (learner.apply_delta(*arguments) for learner in (results.wrap_learner(spy), LEARNER))
        assert list(LEARNER.serialize_checkpoint(actual)) == list(LEARNER.serialize_checkpoint(expected))
    assert spy.apply_delta.call_count == 2


def test_update_is_reused_only_for_an_equal_residual(results):
    spy, base = Mock(wraps=LEARNER), LEARNER.create_initial_checkpoint()

    def compute_second_update(learner, first_seed):
        residual = learner.compute_update(base, Task(1, 0, first_seed, SETTINGS), None).residual
        return learner.compute_update(base, Task(2, 0, b"seed", SETTINGS), residual).slices

    for seed in (b"first", b"first", b"second"):
        assert compute_second_update(results.wrap_learner(spy), seed) == compute_second_update(LEARNER, seed)
    assert spy.compute_update.call_count == 4


def test_valid_signature_does_not_validate_another_message_or_key():
    scheme, key, other_key = SharedScheme(1), NodeKey(bytes(32)), NodeKey(b"\1" * 32)
    signature = key.sign_message(b"first")
    cases = [(key, b"first"), (key, b"first"), (key, b"second"), (other_key, b"first")]
    results = [scheme.verify_signature([signer.public_key], message, signature) for signer, message in cases]
    assert results == [True, True, False, False]
