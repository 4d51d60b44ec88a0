import contextlib
import dataclasses
import functools
import hashlib
from unittest.mock import Mock

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.checkpoint import CheckpointFormatError
from loom_mesh.learning.data.config import DataConfig, DataUnavailableError
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.epoch_settings import EpochSettings, split_payload
from loom_mesh.learning.interface import Checkpoint, Task, TaskCancelledError, WeightedSlice
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.model_config import MODEL_PRESETS, ModelConfig
from loom_mesh.learning.offline import OfflineRun, merge_sketches, train_offline
from loom_mesh.learning.slice_codec import decode_slice, encode_slice, get_max_length
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.learning.window import find_change_start, find_sketch_start

TINY_MODEL = MODEL_PRESETS["tiny"]
TIED_MODEL = replace(TINY_MODEL, tie_embeddings=True, key_value_head_count=1)
UNALIGNED_MODEL = ModelConfig(
    vocabulary_size=50, width=12, hidden_width=1, layer_count=1, head_count=3, sequence_length=9
)


def create_learner(device="cpu", model=TINY_MODEL, depth=2, thread_count=1, **training):
    dataset, backend = open_dataset(DataConfig(), model.vocabulary_size), select_backend(device, thread_count)
    return SketchLearner(
        model, TrainingConfig(sequence_count=8, **training), depth, dataset, backend, thread_count=thread_count
    )


def create_settings(group_count=2, round_count=0, slice_count=2, payload_bytes=2000, **fields):
    sizes = split_payload(payload_bytes, group_count, slice_count, round_count)
    return EpochSettings(group_count, slice_count, *sizes, **{"sequence_count": 8} | fields)


def train_model(learner, settings, epoch_count):
    return list(train_offline(lambda: learner, OfflineRun(settings, learner.pipeline_depth, epoch_count)))


def encode_checkpoint(learner, checkpoint):
    return b"".join(learner.serialize_checkpoint(checkpoint))


def compute_loss(learner, checkpoint):
    return learner.compute_validation_loss(learner.get_weights(checkpoint), 64)


def run_epoch(learner, checkpoint, settings, residual=None):
    """Return the next checkpoint and the update of a single group at depth 1."""
    update = learner.compute_update(
        checkpoint, Task(checkpoint.epoch + 1, 0, b"%d" % checkpoint.epoch, settings), residual
    )
    return learner.apply_delta(checkpoint, settings, merge_sketches(learner, settings, {0: update.slices})), update


@pytest.mark.slow
def test_more_groups_reach_a_lower_loss():
    learner = create_learner(depth=3)
    losses = [
        compute_loss(learner, train_model(learner, create_settings(count, rounds, final_epoch=30), 30)[-1])
        for count, rounds in ((2, 0), (6, 1), (18, 2))
    ]
    assert compute_loss(learner, learner.create_initial_checkpoint()) - 1 > losses[0] > losses[1] > losses[2]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("model", "settings"),
    [
        (TINY_MODEL, create_settings(4, payload_bytes=100_000)),
        (TINY_MODEL, create_settings(1, sequence_count=300)),
        (TINY_MODEL, create_settings(17, 2, sequence_count=1)),
        (TIED_MODEL, create_settings(3)),
    ],
)
def test_defaults_train_at_extreme_settings_without_a_final_epoch(model, settings):
    learner = create_learner(model=model, depth=3)
    losses = [compute_loss(learner, checkpoint) for checkpoint in train_model(learner, settings, 31)[::10]]
    assert losses[0] - 1 > losses[2] > losses[3]


@pytest.mark.parametrize("model", [TINY_MODEL, UNALIGNED_MODEL, TIED_MODEL])
def test_backends_and_threads_give_the_same_checkpoint(model, monkeypatch):
    if model is TIED_MODEL:  # Also take the paths of large models.
        monkeypatch.setattr("loom_mesh.learning.hyperparameters.LARGE_PARAMETER_COUNT", 1)
        monkeypatch.setattr("loom_mesh.learning.local_training.RMS_SAMPLE_SIZE", 500)
        monkeypatch.setattr("loom_mesh.learning.factors.WIDTH_PER_BASIS_SLICE", 8)
        monkeypatch.setattr("loom_mesh.learning.factors.EARLY_STEP_COUNT", 2)
    learners = (
        create_learner("numpy", model),
        create_learner("cpu", model),
        create_learner("cpu", model, thread_count=3),
    )
    assert len({encode_checkpoint(item, train_model(item, create_settings(3, 1), 5)[-1]) for item in learners}) == 1


def test_larger_vocabulary_gives_the_output_layer_larger_steps():
    def measure_relative_step(vocabulary_size):
        learner = create_learner(model=replace(TINY_MODEL, vocabulary_size=vocabulary_size), depth=1, warmup_epochs=1)
        initial = learner.create_initial_checkpoint()
        checkpoint = run_epoch(learner, initial, create_settings(1, payload_bytes=400_000))[0]
        before, after = learner.get_weights(initial), learner.get_weights(checkpoint)
        head_step, layer_step = ((after[name] - before[name]).std() for name in ("head", "layers.0.down"))
        return head_step / layer_step

    assert measure_relative_step(4096) > 1.25 * measure_relative_step(256)


def test_checkpoint_has_the_recorded_digest():
    learner = create_learner(depth=3)
    data = encode_checkpoint(learner, train_model(learner, create_settings(4, 2), 17)[-1])
    assert hashlib.sha256(data).hexdigest()[:16] == "a00465c0e2198af7"


@pytest.mark.slow
def test_worker_processes_give_the_same_checkpoint():
    learner, run = create_learner(), OfflineRun(create_settings(3), 2, 5, era_epochs=3, missing_share=0.2)
    checkpoints = [
        list(
            train_offline(
                functools.partial(SketchLearner, learner.model, learner.training, 2, learner.dataset, learner.backend),
                run,
                count,
            )
        )[-1]
        for count in (1, 2)
    ]
    assert encode_checkpoint(learner, checkpoints[0]) == encode_checkpoint(learner, checkpoints[1])


@pytest.mark.slow
def test_replay_needs_only_the_window():
    """The payload is so small that most periods exceed the window."""
    learner, settings = create_learner(model=UNALIGNED_MODEL, depth=3), create_settings(1, 0, 1, 7)
    last_epoch, group = 200, 0
    bases = [learner.create_initial_checkpoint(), *train_model(learner, settings, last_epoch)]

    def replay_from(first_epoch):
        update = None
        for epoch in range(first_epoch, last_epoch + 1):
            task = Task(epoch, group, b"%d" % epoch, settings)
            update = learner.compute_update(bases[max(0, epoch - 3)], task, update and update.residual)
        return update.change_hash, update.slices, [item.tobytes() for item in update.residual.tensors.values()]

    expected, change_start, sketch_start = (
        replay_from(1),
        find_change_start(last_epoch, 1),
        find_sketch_start(last_epoch, 1),
    )
    assert 1 < sketch_start < change_start
    assert replay_from(sketch_start) == replay_from(sketch_start - 5) == expected != replay_from(sketch_start + 1)
    newcomer = replay_from(change_start)
    assert newcomer[0] == expected[0] != replay_from(change_start + 1)[0]
    assert newcomer[1:] != expected[1:]


def test_inputs_are_not_modified():
    learner, settings = create_learner(depth=1), create_settings()
    checkpoint, update = run_epoch(learner, learner.create_initial_checkpoint(), settings)
    tensors = [*checkpoint.tensors.values(), *update.residual.tensors.values()]
    expected = [tensor.tobytes() for tensor in tensors]
    run_epoch(learner, checkpoint, settings, update.residual)
    assert [tensor.tobytes() for tensor in tensors] == expected


def test_settings_can_change_in_every_epoch():
    learner, update = create_learner(depth=1), None
    checkpoint = initial = learner.create_initial_checkpoint()
    choices = (
        create_settings(1),
        create_settings(5, 1, 3, 900, sequence_count=1),
        create_settings(1, 0, 7, 10**6, final_epoch=30),
    )
    for settings in choices * 7:
        checkpoint, update = run_epoch(learner, checkpoint, settings, update and update.residual)
        assert len(update.slices) == settings.slice_count
        assert all(0 < len(payload) <= settings.sketch_slice_bytes for payload in update.slices)
    assert compute_loss(learner, checkpoint) < compute_loss(learner, initial) - 1


@pytest.mark.parametrize("epoch_count", [0, 1, 3])
def test_reloaded_checkpoint_continues_with_the_same_bits(epoch_count):
    learner, other, settings = create_learner(depth=1), create_learner(depth=1), create_settings()
    checkpoint = [learner.create_initial_checkpoint(), *train_model(learner, settings, epoch_count)][-1]
    data = encode_checkpoint(learner, checkpoint)
    assert safetensors.numpy.load(data)["epoch"] == epoch_count
    reloaded = other.deserialize_checkpoint(data[start : start + 999] for start in range(0, len(data), 999))
    expected, actual = run_epoch(learner, checkpoint, settings)[0], run_epoch(other, reloaded, settings)[0]
    assert encode_checkpoint(learner, actual) == encode_checkpoint(learner, expected)


def test_malformed_checkpoints_are_refused():
    learner = create_learner()
    checkpoint = learner.create_initial_checkpoint()
    data, units = encode_checkpoint(learner, checkpoint), checkpoint.tensors["head/0/units"]
    poisoned = dataclasses.replace(checkpoint, tensors={**checkpoint.tensors, "head/0/units": units * np.nan})
    for invalid in data[:-1], data + b"\0", b"\1" + data[1:], encode_checkpoint(learner, poisoned):
        with pytest.raises(CheckpointFormatError):
            learner.deserialize_checkpoint([invalid])


def test_empty_and_malformed_deltas_keep_the_weights_and_read_no_data():
    learner, settings = create_learner(), create_settings(6, 1)
    learner.dataset = None
    parent = learner.create_initial_checkpoint()
    assert (
        learner.merge_slices(settings, [WeightedSlice(b"\xff" * 9, 1)], True)
        == learner.merge_slices(settings, [], True)
        == b""
    )
    for delta in (), [[], [WeightedSlice(b"\xff" * 9, 2)]]:
        checkpoint = learner.apply_delta(parent, settings, delta)
        assert checkpoint.epoch == 1
        np.testing.assert_equal(dict(learner.get_weights(checkpoint)), dict(learner.get_weights(parent)))


def test_deltas_need_no_data_after_a_prefetch():
    learner, voter, settings = create_learner(depth=1), create_learner(depth=1), create_settings()
    expected = actual = learner.create_initial_checkpoint()
    voter.prefetch_batches(actual, settings)
    voter.dataset = None
    for _ in range(20):
        expected, update = run_epoch(learner, expected, settings)
        delta = merge_sketches(voter, settings, {0: update.slices})
        actual = voter.apply_delta(actual, settings, delta, voter.refresh_factors(actual, settings))
    assert encode_checkpoint(voter, actual) == encode_checkpoint(learner, expected)


@pytest.mark.slow
@pytest.mark.parametrize("epoch_count", [70, 300, 600])
def test_deltas_apply_during_a_mirror_outage_of_over_64_epochs(monkeypatch, epoch_count):
    learner, settings = create_learner(depth=1), create_settings()
    checkpoint = learner.create_initial_checkpoint()
    delta = merge_sketches(learner, settings, {0: run_epoch(learner, checkpoint, settings)[1].slices})
    learner.prefetch_batches(checkpoint, settings)
    monkeypatch.setattr(learner, "dataset", Mock(sample_batch=Mock(side_effect=DataUnavailableError("status 503"))))
    with contextlib.suppress(DataUnavailableError):
        for _ in range(epoch_count):
            checkpoint = learner.apply_delta(checkpoint, settings, delta)
    assert checkpoint.epoch == epoch_count


@pytest.mark.parametrize(("step_index", "expected_step"), [(264, 264), (268, 12)])
def test_shared_batches_repeat(monkeypatch, step_index, expected_step):
    learner = create_learner(depth=1)
    tensors = {**learner.create_initial_checkpoint().tensors, "step_count": np.array([step_index])}
    monkeypatch.setattr(learner, "dataset", Mock(wraps=learner.dataset))
    learner.refresh_factors(Checkpoint(step_index, tensors), create_settings())
    assert [call.args[0] for call in learner.dataset.sample_batch.call_args_list] == [b"shared/0/%d" % expected_step]


def test_inflated_sketch_takes_a_bounded_step():
    learner, settings = create_learner(depth=1), create_settings(1)
    parent = train_model(learner, settings, 8)[-1]
    honest, update = run_epoch(learner, parent, settings)
    inflated = [
        encode_slice(settings, 500 * decode_slice(settings, item).dequantize(), len(item)) for item in update.slices
    ]
    forged = learner.apply_delta(parent, settings, merge_sketches(learner, settings, {0: inflated}))
    start, honest_head, forged_head = (learner.get_weights(item)["head"] for item in (parent, honest, forged))
    assert 0 < np.linalg.norm(forged_head - start) < 4 * np.linalg.norm(honest_head - start)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("magnitude", [0, 1023])
def test_diverged_run_with_random_deltas_stays_reloadable_and_equal_on_backends(magnitude):
    def run_diverged(device):
        learner, generator = create_learner(device, depth=1, learning_rate_scale=100), np.random.default_rng(0)
        settings, residual, results = create_settings(1, learning_rate_scale=100), None, []
        weights = {
            name: generator.choice(np.float32([-1, 1]), shape) * magnitude
            for name, shape in TINY_MODEL.weight_shapes.items()
        }
        checkpoint = learner.create_checkpoint(weights, 0)
        for unit in 4096, 2**-14, 1, 4096:
            update = learner.compute_update(checkpoint, Task(checkpoint.epoch + 1, 0, b"", settings), residual)
            noise = np.float16(unit).tobytes() + get_max_length(settings).to_bytes(2, "little") + generator.bytes(300)
            delta = [[WeightedSlice(update.slices[0], 1)], [WeightedSlice(noise, 2**100 - 1)]]
            data, residual = (
                encode_checkpoint(learner, learner.apply_delta(checkpoint, settings, delta)),
                update.residual,
            )
            checkpoint = learner.deserialize_checkpoint([data])
            results += update.change_hash, data
        return results

    assert run_diverged("cpu") == run_diverged("numpy")


def test_invalid_arguments_are_refused():
    learner, settings = create_learner(), create_settings()
    base, task = learner.create_initial_checkpoint(), Task(1, 0, b"", settings)
    with pytest.raises(ValueError, match="does not train on"):
        learner.compute_update(base, dataclasses.replace(task, epoch=3), None)
    with pytest.raises(ValueError, match="is not the epoch before"):
        learner.compute_update(base, task, learner.compute_update(base, task, None).residual)
    with pytest.raises(TaskCancelledError):
        learner.compute_update(base, dataclasses.replace(task, is_cancelled=lambda: True), None)
    with pytest.raises(ValueError, match="has 2 slices"):
        learner.apply_delta(base, replace(settings, slice_count=3), [[], []])
    with pytest.raises(ValueError, match="'head' has the magnitude nan"):
        learner.create_checkpoint({**learner.get_weights(base), "head": learner.get_weights(base)["head"] * np.nan}, 0)


@pytest.mark.parametrize(("contributors", "expected_share"), [(0b010, 3 / 4), (0b110, 5 / 6)])
def test_merge_weights_each_input_by_the_roots_of_its_task_sizes(contributors, expected_share):
    settings = create_settings(3, 1, payload_bytes=8000, task_sizes=(2, 18, 8))
    signs = np.random.default_rng(0).choice(np.float32([-1, 1]), (2, 500))
    payloads = [encode_slice(settings, row, settings.sketch_slice_bytes) for row in signs]
    inputs = [WeightedSlice(payloads[0], 0b001), WeightedSlice(payloads[1], contributors)]
    merged = decode_slice(settings, create_learner().merge_slices(settings, inputs, True)).dequantize()
    shares = np.linalg.lstsq(signs.T, merged[:500])[0]
    assert shares == pytest.approx([1 - expected_share, expected_share], abs=0.02)
