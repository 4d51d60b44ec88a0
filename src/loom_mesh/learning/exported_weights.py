"""Reads a run's initial weights: an export of an earlier run, or an imported Hugging Face Llama model."""

import functools
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import safetensors

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import open_store
from loom_mesh.learning.data.file_store import FileStore, HttpStore
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, hash_weights_file
from loom_mesh.learning.model_config import ModelConfig, split_llama_tensors

_RANGE_BYTES = 16 << 20
_MAX_HEADER_BYTES = 4 << 20
_FLOAT_TYPES = ("F32", "F16", "BF16")


def load_exported_weights(
    model: ModelConfig, data: DataConfig, initial_weights_hash: str, data_location_override: str | None = None
) -> dict[str, FloatArray]:
    """Read the weights file that lies beside the training data, on disk or on a mirror, one tensor at a time."""
    max_bytes = 4 * model.parameter_count + _MAX_HEADER_BYTES
    with tempfile.TemporaryDirectory() as directory:
        fetch_file = functools.partial(_fetch_file, Path(directory, WEIGHTS_FILE_NAME), max_bytes, initial_weights_hash)
        tensors = read_llama_tensors(model, [open_store(data, data_location_override).read_verified(fetch_file)])
        weights = {name: np.empty(shape, np.float32) for name, shape in model.weight_shapes.items()}
        targets = split_llama_tensors(model, weights)
        for name, tensor in tensors:
            np.add(tensor, 0.0, out=targets[name], dtype=np.float32)  # The addition removes negative zeros.
    return weights


def _fetch_file(download_path: Path, max_bytes: int, initial_weights_hash: str, store: FileStore) -> Path:
    """Return the path of a verified copy. A download continues where an earlier attempt failed."""
    path = Path(store.location, WEIGHTS_FILE_NAME)
    if isinstance(store, HttpStore):
        path, file_size = download_path, store.read_range(WEIGHTS_FILE_NAME, 0, 1).file_size
        if file_size > max_bytes:
            raise DataError(f"{store.location}/{WEIGHTS_FILE_NAME} has {file_size=}; the model allows {max_bytes=}")
        with path.open("ab") as target:
            for offset in range(target.tell(), file_size, _RANGE_BYTES):
                target.write(store.read_range(WEIGHTS_FILE_NAME, offset, _RANGE_BYTES).content)
    if (actual_hash := hash_weights_file(path)) != initial_weights_hash:
        download_path.unlink(missing_ok=True)
        raise DataError(
            f"{store.location}/{WEIGHTS_FILE_NAME} has SHA-256 {actual_hash}, but the run requires "
            f"{initial_weights_hash=}"
        )
    return path


def read_llama_tensors(model: ModelConfig, paths: Iterable[Path]) -> Iterator[tuple[str, Any]]:
    """Yield each tensor of `model` from safetensors files, in its stored type."""
    import ml_dtypes  # noqa: F401  # Registers bfloat16 with NumPy.

    shapes = {part.llama_name: part.shape for parts in model.weight_parts.values() for part in parts}
    # Some checkpoints store these although they follow from the configuration.
    derived_suffixes = (".rotary_emb.inv_freq", *["lm_head.weight"] * model.tie_embeddings)
    for path in paths:
        try:
            with safetensors.safe_open(path, "numpy") as file:
                for name in file.keys():  # noqa: SIM118
                    if not name.endswith(derived_suffixes):
                        yield name, _read_tensor(file, name, shapes.pop(name, None), f"{name} in {path.name}")
        except safetensors.SafetensorError as error:
            raise DataError(f"{path} is not a safetensors file: {error}") from None
    if shapes:
        raise DataError(f"the weights lack the tensor {min(shapes)}, which the run's model has")


def _read_tensor(file: Any, name: str, expected_shape: tuple[int, ...] | None, origin: str) -> Any:
    shape, dtype = tuple(file.get_slice(name).get_shape()), file.get_slice(name).get_dtype()
    if expected_shape is None:
        raise DataError(f"the weights have the tensor {origin}, which the run's model lacks")
    if shape != expected_shape:
        raise DataError(f"{origin} has shape {shape}; the run's model has {expected_shape}")
    if dtype not in _FLOAT_TYPES:
        raise DataError(f"{origin} has {dtype=}; expected one of {_FLOAT_TYPES}")
    if not np.isfinite(tensor := file.get_tensor(name)).all():
        raise DataError(f"{origin} has values that are not finite")
    return tensor
