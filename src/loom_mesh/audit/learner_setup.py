"""Builds the learner of a run on this machine."""

import functools
from pathlib import Path

from threadpoolctl import threadpool_limits

from loom_mesh.chain.config import RunConfig
from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.machine_limits import count_usable_cores, measure_available_memory_bytes
from loom_mesh.learning.data.batch_cache import BatchCache
from loom_mesh.learning.data.config import DataConfig, DataError, DataUnavailableError
from loom_mesh.learning.data.dataset import DataLocations, StoredLocations, list_overrides, open_dataset
from loom_mesh.learning.data.sampling import Dataset
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.exported_weights import WeightsSource
from loom_mesh.learning.hyperparameters import count_coefficients
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.learning.memory import estimate_memory, estimate_store
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.self_test import run_self_test
from loom_mesh.learning.tensor_store import TensorStore

MIN_THREADED_WIDTH = 512  # The operations of narrower models are too short to repay the synchronization.
MAX_LEARNER_THREAD_COUNT = 8  # Each holds several copies of one weight matrix while it applies a delta.
NEW_DATA_RETRY_SECONDS = 30
_TYPICAL_SKETCH_DENSITY = 0.02


def select_thread_count(model: ModelConfig, thread_count: int | None = None) -> int:
    return (thread_count or count_usable_cores()) if model.width >= MIN_THREADED_WIDTH else 1


def create_learner(
    config: RunConfig,
    data_location: DataLocations = None,
    device: str = "auto",
    thread_count: int | None = None,
    cache_directory: Path | None = None,
    outage_timeout_seconds: float = 0.0,
    settings: EpochSettings | None = None,
) -> SketchLearner:
    """Raise ValueError if the device fails the self-test or the data differs. `thread_count` limits the process.

    On a GPU, the size of a sketch in `settings` refines the memory budgets.
    """
    try:
        dataset = open_dataset(
            config.data, config.model.vocabulary_size, data_location, cache_directory, outage_timeout_seconds
        )
    except (DataError, OSError) as error:
        advice = "pass a copy or a mirror of the run's data as --training-data"
        raise DataError(f"cannot use the training data: {error}; {advice}") from error
    cpu_thread_count = select_thread_count(config.model, thread_count)
    backend = select_backend(device, cpu_thread_count)
    if thread_count is not None:
        threadpool_limits(thread_count)
    run_self_test(backend)
    estimate = estimate_memory(config.model, config.training, config.mesh.pipeline_depth)
    free_bytes = measure_available_memory_bytes() - estimate.resident_host_bytes
    store, defers_steps = None, False
    if backend.name == "cuda":
        from loom_mesh.exact.cpu.memory import configure_allocator
        from loom_mesh.exact.cuda.backend import measure_free_bytes

        configure_allocator()
        free_bytes, typical_count = measure_free_bytes(), int(_TYPICAL_SKETCH_DENSITY * config.model.parameter_count)
        coefficient_count = count_coefficients(settings) if settings else typical_count
        device_bytes, host_bytes, defers_steps = estimate_store(
            config.model, config.mesh.pipeline_depth, coefficient_count
        ).select_budgets(estimate.count_spare_bytes(free_bytes), measure_available_memory_bytes())
        store = TensorStore(backend, device_bytes, host_bytes, cache_directory)
    load_weights = None
    if weights_hash := config.initial_weights_hash:
        load_weights = WeightsSource(
            config.model, config.data, weights_hash, data_location, cache_directory
        ).load_weights

    @functools.lru_cache(maxsize=2)
    def open_task_data(data: DataConfig) -> Dataset:
        """A mistake in steered data must cost tasks only, so that the mesh can finalize its correction."""
        try:
            locations, timeout = StoredLocations(list_overrides(data_location)), outage_timeout_seconds
            return open_dataset(data, config.model.vocabulary_size, locations, cache_directory, timeout, timeout)
        except (DataError, OSError) as error:
            raise DataUnavailableError(f"cannot use the run's new data: {error}", NEW_DATA_RETRY_SECONDS) from error

    may_use_mirror = config.data.source == "shards"
    return SketchLearner(
        config.model,
        config.training,
        config.mesh.pipeline_depth,
        dataset,
        backend,
        recompute_activations=estimate.needs_recomputation(free_bytes),
        thread_count=min(cpu_thread_count, MAX_LEARNER_THREAD_COUNT),
        load_initial_weights=load_weights,
        open_task_data=open_task_data,
        batch_cache=BatchCache(cache_directory, config.data) if cache_directory and may_use_mirror else None,
        store=store,
        defers_steps=defers_steps,
    )
