"""Builds the learner of a run on this machine."""

import functools

from loom_mesh.stored_runs import environment
from loom_mesh.stored_runs.environment import DataError, DataUnavailableError
from loom_mesh.stored_runs.genesis_4.learning.data.config import DataConfig
from loom_mesh.stored_runs.genesis_4.learning.data.dataset import open_dataset
from loom_mesh.stored_runs.genesis_4.learning.data.sampling import Dataset
from loom_mesh.stored_runs.genesis_5.chain.config import RunConfig
from loom_mesh.stored_runs.genesis_5.learning.learner import SketchLearner
from loom_mesh.stored_runs.genesis_5.learning.memory import estimate_memory
from loom_mesh.stored_runs.genesis_5.learning.self_test import run_self_test
from loom_mesh.stored_runs.interface import ReplayOptions

MIN_THREADED_WIDTH = 512
MAX_LEARNER_THREAD_COUNT = 8


def create_learner(config: RunConfig, options: ReplayOptions) -> SketchLearner:
    """Raise ValueError if the device fails the self-test or the data differs."""
    try:
        dataset = open_dataset(config.data, config.model.vocabulary_size, options)
    except (DataError, OSError) as error:
        advice = "pass a copy or a mirror of the run's data as --training-data"
        raise DataError(f"cannot use the training data: {error}; {advice}") from error
    backend, thread_count = environment.open_backend(options, config.model.width >= MIN_THREADED_WIDTH)
    run_self_test(backend)
    estimate = estimate_memory(config.model, config.training, config.mesh.pipeline_depth)
    free_bytes = environment.measure_free_device_bytes(backend, estimate.resident_host_bytes)
    load_weights = None
    if weights_hash := config.initial_weights_hash:
        load_weights = functools.partial(
            environment.load_initial_weights, config.model, config.data, weights_hash, options
        )

    @functools.lru_cache(maxsize=2)
    def open_task_data(data: DataConfig) -> Dataset:
        try:
            return open_dataset(data, config.model.vocabulary_size, options, is_steered=True)
        except (DataError, OSError) as error:
            raise DataUnavailableError(f"cannot use the run's new data: {error}") from error

    return SketchLearner(
        config.model,
        config.training,
        config.mesh.pipeline_depth,
        dataset,
        backend,
        recompute_activations=estimate.needs_recomputation(free_bytes),
        thread_count=min(thread_count, MAX_LEARNER_THREAD_COUNT),
        load_initial_weights=load_weights,
        open_task_data=open_task_data,
    )
