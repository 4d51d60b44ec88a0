"""Connects frozen code to this release's devices and data sources. It changes with them, but its results must not."""

from collections.abc import Sequence
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.interface import Backend, FloatArray
from loom_mesh.exact.machine_limits import count_usable_cores, measure_available_memory_bytes
from loom_mesh.learning.data import dataset
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.config import DataError as DataError
from loom_mesh.learning.data.config import DataUnavailableError as DataUnavailableError
from loom_mesh.learning.data.urls import is_url as is_url
from loom_mesh.learning.exported_weights import WeightsSource
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.stored_runs.interface import ReplayOptions


class TokenStream(Protocol):
    """Tokens that a content hash pins."""

    token_count: int
    content_hash: str

    def read_windows(self, offsets: list[int], length: int) -> NDArray[np.int64]: ...


def convert_model_config(model: msgspec.Struct) -> ModelConfig:
    return msgspec.convert(msgspec.to_builtins(model), ModelConfig)


def convert_data_config(data: msgspec.Struct) -> DataConfig:
    return msgspec.convert(msgspec.to_builtins(data), DataConfig)


def open_token_streams(
    data: msgspec.Struct, vocabulary_size: int, options: ReplayOptions, is_steered: bool
) -> Sequence[TokenStream]:
    """Return one stream for each component. A location in `options` is only a candidate for steered data."""
    locations, timeout = options.data_location, options.outage_timeout_seconds
    config = convert_data_config(data) if is_steered else options.moved_data or convert_data_config(data)
    if is_steered:
        locations = dataset.StoredLocations(dataset.list_overrides(locations))
    return dataset.open_token_streams(
        config, vocabulary_size, locations, options.cache_directory, timeout, timeout * is_steered
    )


def load_initial_weights(
    model: msgspec.Struct, data: msgspec.Struct, weights_hash: str, options: ReplayOptions
) -> dict[str, FloatArray]:
    configs = convert_model_config(model), options.moved_data or convert_data_config(data)
    return WeightsSource(*configs, weights_hash, options.data_location, options.cache_directory).load_weights()


def open_backend(options: ReplayOptions, uses_threads: bool) -> tuple[Backend, int]:
    """Also return the backend's thread count."""
    thread_count = (options.thread_count or count_usable_cores()) if uses_threads else 1
    backend = select_backend(options.device, thread_count)
    if options.thread_count is not None:
        threadpool_limits(options.thread_count)
    return backend, thread_count


def measure_free_device_bytes(backend: Backend, host_bytes: int) -> int:
    """`host_bytes` are reserved in main memory."""
    if backend.name != "cuda":
        return measure_available_memory_bytes() - host_bytes
    from loom_mesh.exact.cuda.backend import measure_free_bytes

    return measure_free_bytes()
