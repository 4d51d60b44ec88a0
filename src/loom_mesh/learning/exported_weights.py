"""Reads an exported model back, as the initial weights of a successor run."""

import hashlib

import numpy as np
import safetensors.numpy

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import resolve_location
from loom_mesh.learning.data.file_store import FileStore, open_file_store
from loom_mesh.learning.export import WEIGHTS_FILE_NAME
from loom_mesh.learning.model_config import ModelConfig

_RANGE_BYTES = 16 << 20  # A failed request to a mirror repeats one range.
_MAX_HEADER_BYTES = 4 << 20


def load_exported_weights(
    model: ModelConfig, data: DataConfig, initial_weights_hash: str, data_location_override: str | None = None
) -> dict[str, FloatArray]:
    """Read the weights file that lies beside the training data, on disk or on a mirror."""
    store = open_file_store(resolve_location(data, data_location_override))
    path = f"{store.location}/{WEIGHTS_FILE_NAME}"
    content = _read_file(store, 4 * model.parameter_count + _MAX_HEADER_BYTES)
    if (actual_hash := hashlib.sha256(content).hexdigest()) != initial_weights_hash:
        raise DataError(f"{path} has SHA-256 {actual_hash}, but the run requires {initial_weights_hash=}")
    try:
        tensors = safetensors.numpy.load(content)
    except (safetensors.SafetensorError, KeyError) as error:
        raise DataError(f"{path} is not a float32 safetensors file: {error}") from None
    del content

    weights = {}
    for name, parts in model.weight_parts.items():
        for part_name, _, expected_shape in parts:
            if (actual_shape := np.shape(tensors.get(part_name, ()))) != expected_shape:
                raise DataError(f"{part_name} in {path} has shape {actual_shape}; the run's model has {expected_shape}")
        # The addition removes negative zeros.
        weights[name] = np.concatenate([tensors.pop(part.llama_name) for part in parts], dtype=np.float32) + 0.0
        if not np.isfinite(weights[name]).all():
            raise DataError(f"weight {name!r} in {path} has values that are not finite")
    if tensors:
        raise DataError(f"{path} has the tensor {min(tensors)}, which the run's model lacks")
    return weights


def _read_file(store: FileStore, max_bytes: int) -> bytes:
    file_size = store.read_range(WEIGHTS_FILE_NAME, 0, 1).file_size
    if file_size > max_bytes:
        raise DataError(f"{store.location}/{WEIGHTS_FILE_NAME} has {file_size=}; the run's model allows {max_bytes=}")
    offsets = range(0, file_size, _RANGE_BYTES)
    return b"".join(store.read_range(WEIGHTS_FILE_NAME, offset, _RANGE_BYTES).content for offset in offsets)
