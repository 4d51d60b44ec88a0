import dataclasses
import hashlib
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from loom_mesh.exact.backends import count_cuda_devices, select_backend
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.factors import get_basis_spacing
from loom_mesh.learning.hyperparameters import count_coefficients
from loom_mesh.learning.interface import Task, TaskCancelledError, WeightedSlice
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.memory import estimate_store
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.learning.packed_tensors import store_basis, store_indices
from loom_mesh.learning.tensor_store import ExtentAllocator, TensorStore, load_tensor
from loom_mesh.learning.training_config import TrainingConfig

DEPTH = 3
TINY_MODEL = MODEL_PRESETS["tiny"]


@pytest.fixture(autouse=True)
def use_formats_of_large_models(monkeypatch):
    monkeypatch.setattr("loom_mesh.learning.hyperparameters.LARGE_PARAMETER_COUNT", 1)
    monkeypatch.setattr("loom_mesh.learning.factors.WIDTH_PER_BASIS_SLICE", 32)
    monkeypatch.setattr("loom_mesh.learning.factors.EARLY_STEP_COUNT", 0)


def create_learner(model=TINY_MODEL, budgets=None, device="cpu", **options):
    backend, training = select_backend(device), TrainingConfig(sequence_count=4, micro_batch_size=1)
    store = budgets and TensorStore(backend, *budgets)
    dataset = SyntheticDataset(0, model.vocabulary_size)
    return SketchLearner(model, training, DEPTH, dataset, backend, store=store, **options)


def create_task(learner, epoch, **fields):
    settings = EpochSettings(1, 2, learner.model.parameter_count // 800, 0, 0, 4)
    return Task(epoch, 0, b"%d" % epoch, settings, **{"can_release_residual": lambda: True} | fields)


def hash_checkpoint(learner, checkpoint):
    return hashlib.sha256(b"".join(learner.serialize_checkpoint(checkpoint))).digest()


def apply_slices(learner, parent, slices):
    delta = [[WeightedSlice(payload, 1)] for payload in slices]
    return learner.apply_delta(parent, create_task(learner, 1).settings, delta)


def run_node(learner, epoch_count, is_concurrent=False):
    """Return every update and checkpoint hash. As in a node, a delta is applied while the next task may run."""
    checkpoints, residual, results, hashes = {0: learner.create_initial_checkpoint()}, None, [], {}

    def finalize_epoch(epoch, slices):
        checkpoints[epoch] = apply_slices(learner, checkpoints[epoch - 1], slices)
        return hash_checkpoint(learner, checkpoints[epoch])

    with ThreadPoolExecutor(1) as finalizer:
        for epoch in range(1, epoch_count + 1):
            if future := hashes.get(epoch - (DEPTH if is_concurrent else 1)):
                future.result()
            checkpoints.pop(epoch - DEPTH - 1, None)
            update = learner.compute_update(checkpoints[max(0, epoch - DEPTH)], create_task(learner, epoch), residual)
            residual, hashes[epoch] = update.residual, finalizer.submit(finalize_epoch, epoch, update.slices)
            results.append((update.change_hash, update.slices))
    return results, [future.result() for future in hashes.values()]


@pytest.mark.parametrize("defers_steps", [False, True])
@pytest.mark.parametrize("host_bytes", [0, 150_000, 10**7])
def test_budgets_and_deferred_steps_keep_the_bits(host_bytes, defers_steps):
    learner = create_learner(budgets=(0, host_bytes), defers_steps=defers_steps, thread_count=3)
    assert run_node(learner, 9, is_concurrent=True) == run_node(create_learner(), 9)
    assert bool(learner.store.written_file_bytes) == (host_bytes < 10**7)


@pytest.mark.skipif(not count_cuda_devices(), reason="no NVIDIA GPU")
@pytest.mark.parametrize("options", [{}, {"defers_steps": True, "recompute_activations": True}])
def test_concurrent_cuda_jobs_keep_the_bits_in_every_tier(options):
    model = MODEL_PRESETS["10m"]
    learner = create_learner(model, (30_000_000, 60_000_000), "cuda", thread_count=8, **options)
    with ThreadPoolExecutor(2) as nodes:
        runs = [nodes.submit(run_node, learner, 14, is_concurrent=True) for _ in range(2)]
        expected = run_node(create_learner(model, thread_count=4), 14)
    assert [run.result() for run in runs] == [expected] * 2
    assert learner.store.device_extents.peak_bytes
    assert learner.store.written_file_bytes


def test_node_with_deferred_steps_stays_within_its_estimate():
    model, peaks = MODEL_PRESETS["1m"], {}
    for defers_steps in (False, True):
        learner = create_learner(model, (0, 10**8), defers_steps=defers_steps)
        run_node(learner, 7)
        peaks[defers_steps] = learner.store.host_extents.peak_bytes
    estimate = estimate_store(model, DEPTH, count_coefficients(create_task(learner, 1).settings))
    first_step_bytes = learner._codec.byte_count - 2 * model.parameter_count  # Each of these has new bases.
    assert 0.9 * estimate.node_bytes < peaks[True] < estimate.node_bytes + first_step_bytes
    assert peaks[False] - peaks[True] > 2 * 2 * model.parameter_count


def test_replay_without_hashes_and_a_retained_checkpoint_keep_the_bits_and_bound_the_memory():
    reference, learner = create_learner(), create_learner(budgets=(0, 10**7), defers_steps=True)
    slices = reference.compute_update(reference.create_initial_checkpoint(), create_task(learner, 1), None).slices
    hashes, peaks = [], []
    for item in (reference, learner):
        checkpoint = retained = apply_slices(item, item.create_initial_checkpoint(), slices)
        for _ in range(60):
            checkpoint = apply_slices(item, checkpoint, slices)
            peaks.append(learner.store.host_extents.peak_bytes)
        hashes.append([hash_checkpoint(item, checkpoint), hash_checkpoint(item, retained)])
    assert hashes[0] == hashes[1]
    assert peaks[-1] < 1.1 * peaks[-30]


def test_other_learners_and_processes_read_stored_checkpoints():
    reference, learner = create_learner(device="numpy"), create_learner(budgets=(0, 60_000), defers_steps=True)
    base = learner.create_initial_checkpoint()
    slices = learner.compute_update(base, create_task(learner, 1), None).slices
    checkpoint = apply_slices(learner, base, slices)
    expected = hash_checkpoint(learner, apply_slices(learner, checkpoint, slices))
    reloaded = learner.deserialize_checkpoint(learner.serialize_checkpoint(checkpoint))
    for parent in (checkpoint, reloaded, pickle.loads(pickle.dumps(checkpoint))):
        for item in (reference, learner):
            assert hash_checkpoint(item, apply_slices(item, parent, slices)) == expected
        np.testing.assert_equal(dict(reference.get_weights(parent)), dict(learner.get_weights(checkpoint)))


def test_residual_is_released_only_by_a_task_that_may_and_that_finishes():
    learner = create_learner(budgets=(0, 10**7))
    base = learner.create_initial_checkpoint()
    residual, task = learner.compute_update(base, create_task(learner, 1), None).residual, create_task(learner, 2)
    expected = learner.compute_update(base, dataclasses.replace(task, can_release_residual=lambda: False), residual)
    with pytest.raises(TaskCancelledError):
        learner.compute_update(base, dataclasses.replace(task, is_cancelled=iter([False, True]).__next__), residual)
    assert learner.compute_update(base, task, residual).slices == expected.slices
    assert residual.is_released
    with pytest.raises(ValueError, match="has released the residual of epoch 1"):
        learner.compute_update(base, task, residual)


def test_shared_batch_runs_between_the_micro_batches_of_a_task():
    learner = create_learner(recompute_activations=True)
    checkpoint = learner.create_initial_checkpoint()
    base = apply_slices(learner, checkpoint, learner.compute_update(checkpoint, create_task(learner, 1), None).slices)
    factors = []

    def refresh_in_other_thread():
        settings = create_task(learner, 1).settings
        thread = threading.Thread(target=lambda: factors.append(learner.refresh_factors(base, settings)), daemon=True)
        thread.start()
        thread.join(30)
        return thread.is_alive()

    learner.compute_update(base, create_task(learner, 1 + DEPTH, is_cancelled=refresh_in_other_thread), None)
    assert len(factors) == 3


@pytest.mark.parametrize(("exception_count", "expected_bytes"), [(0, 4096), (200, 4096), (4096, 8192)])
def test_packed_basis_is_lossless_for_any_codes(exception_count, expected_bytes):
    store, generator = TensorStore(select_backend("cpu"), 0, 10**5), np.random.default_rng(0)
    codes = generator.integers(-128, 128, (64, 64), np.int16) * get_basis_spacing(64)
    codes.flat[:exception_count] = generator.integers(-(2**15), 2**15, exception_count)
    stored = store_basis(store, codes)
    np.testing.assert_array_equal(np.asarray(stored), codes, strict=True)
    np.testing.assert_array_equal(load_tensor(store.backend, stored), codes, strict=True)
    assert store.host_extents.peak_bytes == expected_bytes


@pytest.mark.parametrize("indices", [[], [0], [32767, 65534, 65535], [5, 2**15 + 5, 2**33]])
def test_packed_indices_are_lossless(indices):
    store, indices = TensorStore(select_backend("cpu"), 0, 10**5), np.array(indices, np.int64)
    stored = store_indices(store, indices)
    np.testing.assert_array_equal(np.asarray(stored), indices, strict=True)
    np.testing.assert_array_equal(load_tensor(store.backend, stored), indices, strict=True)


def test_delta_in_several_batches_keeps_the_bits(monkeypatch):
    expected = run_node(create_learner(), 2)
    monkeypatch.setattr("loom_mesh.learning.learner._MAX_SELECTED_COUNT", 50)
    assert run_node(create_learner(), 2) == expected


def test_view_keeps_its_extent():
    store = TensorStore(select_backend("numpy"), 0, 1024)
    view = np.asarray(store.store_tensor(np.ones((16, 16), np.float32)))[1:].data.cast("B")
    store.store_tensor(np.zeros((16, 16), np.float32))
    assert np.frombuffer(view, np.float32).all()
    assert store.written_file_bytes == 1024
    del view
    store.store_tensor(np.zeros((16, 16), np.float32))
    assert store.written_file_bytes == 1024


def test_tensor_stays_in_memory_if_the_file_cannot_be_created(tmp_path):
    (tmp_path / "cache").touch()
    values = np.arange(6, dtype=np.int16).reshape(2, 3)
    assert TensorStore(select_backend("numpy"), 0, 0, tmp_path / "cache").store_tensor(values) is values


def test_extents_never_overlap_and_merge_again():
    allocator, owners, generator = ExtentAllocator(2**16), {}, np.random.default_rng(0)
    for _ in range(2000):
        if extent := allocator.allocate_extent(int(generator.integers(1, 8000))):
            assert extent[1] <= 2**16
            assert all(end <= extent[0] or extent[1] <= start for start, end in owners)
            owners[extent] = np.empty(0)
            allocator.bind_extent(extent, owners[extent])
        else:
            del owners[list(owners)[generator.integers(len(owners))]]
    owners.clear()
    assert allocator.allocate_extent(2**16) == (0, 2**16)
