import functools
import hashlib
import pickle

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.numpy_backend import NumpyBackend
from loom_mesh.learning.checkpoint import CheckpointFormatError
from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.interface import SketchLayout, Task, TaskCancelledError, WeightedSlice
from loom_mesh.learning.learner import Change, SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.training_config import TrainingConfig

MODEL = msgspec.structs.replace(MODEL_PRESETS["tiny"], layer_count=1)


def create_learner(group_count=2, depth=2, slice_bytes=400, backend=None, **settings):
    return SketchLearner(
        MODEL,
        TrainingConfig(**{"local_step_count": 2} | settings),
        SketchLayout(group_count, depth, slice_bytes, slice_bytes),
        open_dataset(DataConfig(), MODEL.vocabulary_size),
        backend or select_backend("cpu"),
    )


def run_chain(learner, epoch_count):
    """Return the checkpoints from epoch 0, and the updates and the delta of the last epoch."""
    groups = range(learner.layout.group_count)
    checkpoints, residuals = [learner.create_initial_checkpoint()], [None for _ in groups]
    for epoch in range(1, epoch_count + 1):
        base = checkpoints[max(0, epoch - learner.layout.pipeline_depth)]
        tasks = [Task(epoch, bytes([epoch, group]), (True,) * len(groups)) for group in groups]
        updates = list(map(functools.partial(learner.compute_update, base), tasks, residuals))
        residuals = [update.residual for update in updates]
        inputs = [[WeightedSlice(update.slices[index], 1) for update in updates] for index in groups]
        delta = [WeightedSlice(learner.merge_slices(epoch, index, inputs[index]), len(groups)) for index in groups]
        checkpoints.append(learner.apply_delta(checkpoints[-1], epoch, delta))
    return checkpoints, updates, delta


def encode_checkpoint(learner, checkpoint):
    return b"".join(learner.serialize_checkpoint(checkpoint))


@pytest.mark.parametrize("depth", [1, 2])
def test_validation_loss_falls(depth):
    learner = create_learner(depth=depth, local_step_count=16)
    checkpoints, _, _ = run_chain(learner, 8)
    losses = [learner.compute_validation_loss(learner.get_weights(checkpoint), 32) for checkpoint in checkpoints[::4]]
    assert losses[0] - 0.5 > losses[1] > losses[2]


@pytest.mark.parametrize("create_backend", [NumpyBackend, lambda: select_backend("cpu")])
def test_chain_matches_stored_digest(create_backend):
    learner = create_learner(backend=create_backend())
    checkpoints, updates, _ = run_chain(learner, 4)
    data = encode_checkpoint(learner, checkpoints[-1]) + updates[0].change_hash + updates[0].residual_hash
    assert hashlib.sha256(data).hexdigest()[:16] == "a49d066b2409ffd3"


@pytest.mark.parametrize(("group_count", "slice_bytes"), [(1, 16), (1, 100_000), (3, 300), (40, 16)])
def test_slices_respect_the_byte_limits(group_count, slice_bytes):
    learner = create_learner(group_count, 1, slice_bytes, local_step_count=1)
    checkpoints, updates, delta = run_chain(learner, 1 if group_count > 4 else 3)
    payloads = [payload for update in updates for payload in update.slices] + [item.payload for item in delta]
    assert len(payloads) == group_count * (group_count + 1)
    assert 0 < max(map(len, payloads)) <= slice_bytes
    assert all(np.isfinite(weight).all() for weight in checkpoints[-1].weights.values())


@pytest.mark.parametrize("preset", ["1m", "1.3b"])
def test_ranks_follow_the_byte_limits(preset):
    slice_bytes = MODEL_PRESETS[preset].parameter_count // 400
    layout = CoreLayout(MODEL_PRESETS[preset], SketchLayout(4, 2, slice_bytes, 2 * slice_bytes))
    assert 0.7 < 8 * slice_bytes / layout.slice_length < 2


@pytest.mark.parametrize("depth", [1, 2])
def test_restored_checkpoint_continues_the_same_chain(depth):
    learner = create_learner(depth=depth)
    checkpoints, updates, delta = run_chain(learner, 4)

    def restore_checkpoint(checkpoint):
        data = encode_checkpoint(learner, checkpoint)
        return learner.deserialize_checkpoint(data[start : start + 1001] for start in range(0, len(data), 1001))

    for parent in (restore_checkpoint(checkpoints[3]), pickle.loads(pickle.dumps(checkpoints[3]))):
        actual = learner.apply_delta(parent, 4, delta)
        assert encode_checkpoint(learner, actual) == encode_checkpoint(learner, checkpoints[4])
    replayed = learner.compute_update(restore_checkpoint(checkpoints[4 - depth]), Task(4, b"\4\0", (True,) * 2), None)
    assert replayed.change_hash == updates[0].change_hash
    assert replayed.slices != updates[0].slices
    assert replayed.residual_hash != updates[0].residual_hash


def test_checkpoint_is_a_safetensors_file():
    learner = create_learner()
    checkpoint = learner.create_initial_checkpoint()
    tensors = safetensors.numpy.load(encode_checkpoint(learner, checkpoint))
    assert {name for name in tensors if not name.startswith("state/")} == set(MODEL.weight_shapes)
    assert learner.compute_validation_loss(tensors, 4) == learner.compute_validation_loss(checkpoint.weights, 4)


def test_invalid_checkpoint_encoding_is_rejected():
    learner = create_learner()
    data = encode_checkpoint(learner, learner.create_initial_checkpoint())
    with_nan = data.replace(np.float32(1).tobytes(), np.float32("nan").tobytes())
    for invalid in (data[:-1], data + b"\0", data.replace(b"embedding", b"Embedding", 1), with_nan):
        with pytest.raises(CheckpointFormatError):
            learner.deserialize_checkpoint([invalid])


@pytest.mark.parametrize("depth", [1, 2])
def test_missing_and_malformed_slices_leave_the_weights_unchanged(depth):
    learner = create_learner(depth=depth)
    parent = run_chain(learner, 2)[0][-1]
    assert learner.merge_slices(3, 0, [WeightedSlice(b"garbage", 1)]) == learner.merge_slices(3, 0, []) == b""
    checkpoint = learner.apply_delta(parent, 3, [None, WeightedSlice(b"garbage", 2)])
    assert all(np.array_equal(checkpoint.weights[name], weight) for name, weight in parent.weights.items())


def test_training_stays_finite_after_extreme_deltas():
    learner = create_learner(depth=1)
    (*_, checkpoint), _, delta = run_chain(learner, 1)
    extreme = [WeightedSlice(item.payload[:1] + b"\xff\x0a" + item.payload[3:], 10**9) for item in delta]
    for epoch in range(2, 12):
        checkpoint = learner.apply_delta(checkpoint, epoch, extreme)
    assert 10 < np.abs(checkpoint.weights["head"]).max() < np.inf
    assert np.isfinite(learner.compute_change(checkpoint, Task(12, b"", ())).coefficients).all()


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize(
    ("residual_decay", "is_merged", "expected_share"), [(1, False, 1), (1, True, 0), (0, False, 0)]
)
def test_lost_sketch_is_sent_again(depth, residual_decay, is_merged, expected_share):
    # At full rank, a change of subspace loses almost nothing.
    learner = create_learner(1, depth, 100_000, residual_decay=residual_decay)
    checkpoints, (update,), delta = run_chain(learner, 1)
    expected = checkpoints.pop().weights["head"] - checkpoints[0].weights["head"]
    zero_change = Change(np.zeros(learner.core_layout.vector_length, np.float32), b"")
    for epoch in range(2, depth + 2):
        checkpoints.append(learner.apply_delta(checkpoints[-1], epoch - 1, [None]))
        task = Task(epoch, b"", (is_merged,))
        update = learner.sketch_change(checkpoints[epoch - depth], task, zero_change, update.residual)
    delta = [WeightedSlice(update.slices[0], 1)]
    actual = learner.apply_delta(checkpoints[-1], epoch, delta).weights["head"] - checkpoints[0].weights["head"]
    expected *= learner.training.get_outer_learning_rate(epoch, depth) / learner.training.get_outer_learning_rate(
        1, depth
    )
    assert np.vdot(actual, expected) / np.vdot(expected, expected) == pytest.approx(expected_share, abs=0.2)


def test_transfers_of_a_wide_model_do_not_amplify():
    model = msgspec.structs.replace(MODEL, width=512, head_count=8)
    dataset = open_dataset(DataConfig(), model.vocabulary_size)
    learner = SketchLearner(model, TrainingConfig(), SketchLayout(1, 2, 20_000, 20_000), dataset, select_backend("cpu"))
    transfers = learner._get_next_subspace(learner.create_initial_checkpoint()).transfers
    assert max(np.linalg.norm(transfer, 2) for transfer in transfers.values()) < 2.5


def test_cancelled_task_raises():
    learner = create_learner()
    with pytest.raises(TaskCancelledError):
        learner.compute_update(learner.create_initial_checkpoint(), Task(1, b"", (), lambda: True), None)


def test_wrong_base_is_rejected():
    learner = create_learner()
    with pytest.raises(ValueError, match=r"task\.epoch=3 does not train on base\.epoch=0"):
        learner.compute_update(learner.create_initial_checkpoint(), Task(3, b"", ()), None)


@pytest.mark.parametrize(
    "settings", [{"local_step_count": 0}, {"residual_decay": 1.5}, {"learning_rate_scale": float("nan")}, {"steps": 1}]
)
def test_invalid_training_settings_name_the_field(settings):
    with pytest.raises(msgspec.ValidationError, match=next(iter(settings))):
        msgspec.convert(settings, TrainingConfig)
