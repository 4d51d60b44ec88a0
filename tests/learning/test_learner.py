import bz2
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
from loom_mesh.learning.ranks import RANK_WARMUP_EPOCHS
from loom_mesh.learning.slice_codec import decode_slice, encode_slice
from loom_mesh.learning.training_config import TrainingConfig

MODEL = msgspec.structs.replace(MODEL_PRESETS["tiny"], layer_count=1)


def create_learner(group_count=2, depth=2, slice_bytes=400, backend=None, is_direct=False, **settings):
    return SketchLearner(
        MODEL,
        TrainingConfig(**{"local_step_count": 2} | settings),
        SketchLayout(group_count, depth, slice_bytes, slice_bytes, is_direct),
        open_dataset(DataConfig(), MODEL.vocabulary_size),
        backend or select_backend("cpu"),
    )


def run_chain(learner, epoch_count):
    """Return the checkpoints from epoch 0, and the updates and the delta of the last epoch."""
    groups = range(learner.layout.group_count)
    checkpoints, residuals = [learner.create_initial_checkpoint()], [None for _ in groups]
    for epoch in range(1, epoch_count + 1):
        base = checkpoints[max(0, epoch - learner.layout.pipeline_depth)]
        tasks = [Task(epoch, bytes([epoch, group]), (True,) * len(groups), group=group) for group in groups]
        updates = list(map(functools.partial(learner.compute_update, base), tasks, residuals))
        residuals = [update.residual for update in updates]
        indices = range(learner.layout.sketch_slice_count)
        inputs = [[WeightedSlice(update.slices[index], 1) for update in updates] for index in indices]
        delta = inputs[0]
        if not learner.layout.is_direct:
            delta = [WeightedSlice(learner.merge_slices(epoch, index, inputs[index]), len(groups)) for index in groups]
        checkpoints.append(learner.apply_delta(checkpoints[-1], epoch, delta))
    return checkpoints, updates, delta


def encode_checkpoint(learner, checkpoint):
    return b"".join(learner.serialize_checkpoint(checkpoint))


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("is_direct", [False, True])
def test_validation_loss_falls(depth, is_direct):
    learner = create_learner(depth=depth, is_direct=is_direct, local_step_count=16)
    checkpoints, _, _ = run_chain(learner, 8)
    losses = [learner.compute_validation_loss(learner.get_weights(checkpoint), 32) for checkpoint in checkpoints[::4]]
    assert losses[0] - 0.5 > losses[1] > losses[2]


@pytest.mark.parametrize("create_backend", [NumpyBackend, lambda: select_backend("cpu")])
@pytest.mark.parametrize(
    ("settings", "expected_digest"),
    [
        ({}, "2c066569e1d528a4"),
        ({"is_direct": True}, "ccc3d8e3c1450af7"),
        (
            {"group_count": 1, "depth": 1, "is_direct": True, "micro_batch_size": 3, "balance_rows": True},
            "ec71d7ffbd67380d",
        ),
    ],
)
def test_chain_matches_stored_digest(create_backend, settings, expected_digest):
    learner = create_learner(backend=create_backend(), **settings)
    checkpoints, updates, _ = run_chain(learner, 4)
    data = encode_checkpoint(learner, checkpoints[-1]) + updates[0].change_hash + updates[0].residual_hash
    assert hashlib.sha256(data).hexdigest()[:16] == expected_digest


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
    assert 0.5 < 8 * slice_bytes / layout.slice_length < 1.3


@pytest.mark.parametrize("depth", [1, 2])
@pytest.mark.parametrize("is_direct", [False, True])
def test_restored_checkpoint_continues_the_same_chain(depth, is_direct):
    learner = create_learner(is_direct=is_direct, depth=depth)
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
    learner = create_learner(depth=1, learning_rate_scale=100)
    (*_, checkpoint), _, delta = run_chain(learner, 1)
    extreme = [WeightedSlice(item.payload[:1] + b"\xff" * 4 + item.payload[5:], 10**9) for item in delta]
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
    expected *= learner.schedule.get_outer_learning_rate(epoch) / learner.schedule.get_outer_learning_rate(1)
    assert np.vdot(actual, expected) / np.vdot(expected, expected) == pytest.approx(expected_share, abs=0.2)


def test_transfers_of_a_wide_model_do_not_amplify():
    model = msgspec.structs.replace(MODEL, width=512, head_count=8)
    dataset = open_dataset(DataConfig(), model.vocabulary_size)
    learner = SketchLearner(model, TrainingConfig(), SketchLayout(1, 2, 20_000, 20_000), dataset, select_backend("cpu"))
    transfers = learner._get_next_subspace(learner.create_initial_checkpoint()).transfers
    assert max(np.linalg.norm(transfer, 2) for transfer in transfers.dense.values()) < 2.5


@pytest.mark.parametrize(("group_count", "slice_bytes"), [(1, 400), (2, 16), (3, 300), (4, 100_000)])
def test_direct_sketch_is_one_slice_within_the_limit_throughout_the_rank_warmup(group_count, slice_bytes):
    learner = create_learner(group_count, 2, slice_bytes, is_direct=True, local_step_count=1)
    checkpoints, updates, _ = run_chain(learner, RANK_WARMUP_EPOCHS + 1)
    assert all(len(update.slices) == 1 and 0 < len(update.slices[0]) <= slice_bytes for update in updates)
    assert len({len(encode_checkpoint(learner, checkpoint)) for checkpoint in checkpoints}) == 1
    assert all(np.isfinite(weight).all() for weight in checkpoints[-1].weights.values())


def test_groups_of_a_direct_exchange_change_disjoint_hidden_units():
    learner = create_learner(depth=1, is_direct=True)
    (parent, _), _, (first, second) = run_chain(learner, 1)
    name, changed_units = "layers.0.down", []
    for delta in ([first, None], [None, second]):
        norms = np.linalg.norm(learner.apply_delta(parent, 1, delta).weights[name] - parent.weights[name], axis=0)
        changed_units.append(set(np.flatnonzero(norms > norms.max() / 4)))
    assert all(len(units) > 1 for units in changed_units)
    assert changed_units[0].isdisjoint(changed_units[1])


@pytest.mark.parametrize("group_count", [2, 3])
def test_one_inflated_direct_sketch_has_bounded_influence(group_count):
    learner = create_learner(group_count, 1, is_direct=True)
    (parent, honest), _, delta = run_chain(learner, 1)
    values = decode_slice(delta[0].payload, learner.core_layout.slice_length).dequantize()
    inflated = WeightedSlice(encode_slice(values * np.float32(100), 400), 1)
    honest_norm = np.linalg.norm(honest.weights["head"] - parent.weights["head"])
    for other_slices in (delta[1:], [None] * (group_count - 1)):
        forged = learner.apply_delta(parent, 1, [inflated, *other_slices])
        assert np.linalg.norm(forged.weights["head"] - parent.weights["head"]) < 6 * honest_norm


@pytest.mark.parametrize("depth", [1, 2])
def test_direct_residual_depends_only_on_the_outcome_of_the_own_sketch(depth):
    learner = create_learner(depth=depth, is_direct=True)
    checkpoints, updates, _ = run_chain(learner, 3)
    all_merged, other_lost, own_lost = (
        learner.compute_update(checkpoints[4 - depth], Task(4, b"", merged_slices, group=1), updates[1].residual)
        for merged_slices in ((True, True), (False, True), (True, False))
    )
    assert all_merged.slices == other_lost.slices != own_lost.slices
    assert all_merged.change_hash == own_lost.change_hash


def test_checkpoint_compresses_to_under_40_percent_of_its_size():
    learner = create_learner(is_direct=True, local_step_count=16)
    data = encode_checkpoint(learner, run_chain(learner, 3)[0][-1])
    assert len(bz2.compress(data)) < 0.4 * len(data)


def test_cooldown_lowers_only_the_late_rates_and_never_stops_training():
    default, cooled = create_learner().schedule, create_learner(cooldown_end_epoch=30).schedule
    ratios = [cooled.get_learning_rate(epoch, 0) / default.get_learning_rate(epoch, 0) for epoch in (10, 25, 30, 1000)]
    assert 1 == ratios[0] > ratios[1] > ratios[2] > 0
    assert ratios[3] == pytest.approx(ratios[2])


def test_micro_batches_give_a_similar_change_with_the_same_bits_on_each_backend():
    def compute_change(micro_batch_size, backend=None):
        learner = create_learner(backend=backend, sequences_per_step=5, micro_batch_size=micro_batch_size)
        return learner.compute_change(learner.create_initial_checkpoint(), Task(1, b"", ()))

    whole, split = compute_change(0), compute_change(2)
    assert compute_change(8).hash == whole.hash != split.hash == compute_change(2, NumpyBackend()).hash
    assert np.corrcoef(whole.coefficients, split.coefficients)[0, 1] > 0.95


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
