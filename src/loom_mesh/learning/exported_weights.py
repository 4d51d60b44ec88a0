"""Reads a run's initial weights: an export of an earlier run, or an imported Hugging Face Llama model."""

import contextlib
import tempfile
import threading
import time
from collections.abc import Generator, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import safetensors

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.dataset import DataLocations, list_locations
from loom_mesh.learning.data.file_store import FileRange, ReplicatedStore, combine_errors
from loom_mesh.learning.data.urls import is_url
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, hash_weights_file
from loom_mesh.learning.model_config import ModelConfig, split_llama_tensors
from loom_mesh.learning.weights import MAX_WEIGHT

_RANGE_BYTES = 16 << 20
_MIN_RANGE_BYTES = 1 << 16
_RANGE_SECONDS = 2.0  # Ranges grow while they take less time.
_MAX_HEADER_BYTES = 4 << 20
_DOWNLOAD_RETRY_COUNT = 2  # After a wrong hash. It is small, because a mirror may hold another file of gigabytes.
_FLOAT_TYPES = ("F32", "F16", "BF16")


class WeightsSource:
    """The weights file beside the training data, on disk or on a mirror. Threads may share it."""

    def __init__(
        self,
        model: ModelConfig,
        data: DataConfig,
        initial_weights_hash: str,
        data_location_override: DataLocations = None,
        cache_directory: Path | None = None,
    ) -> None:
        """A download resumes and stays in `cache_directory`."""
        self._model, self._hash, self._cache_directory = model, initial_weights_hash, cache_directory
        self._stores = [ReplicatedStore([location]) for location in list_locations(data, data_location_override)]
        self._lock = threading.Lock()

    def load_weights(self) -> dict[str, FloatArray]:
        """Read one tensor at a time."""
        with self._lock, contextlib.ExitStack() as cleanup:
            path = self._fetch_file(cleanup)
            weights = {name: np.empty(shape, np.float32) for name, shape in self._model.weight_shapes.items()}
            targets = split_llama_tensors(self._model, weights)
            for name, tensor in read_llama_tensors(self._model, [path]):
                np.add(tensor, 0.0, out=targets[name], dtype=np.float32)  # The addition removes negative zeros.
                if not (magnitude := float(np.abs(targets[name]).max())) <= MAX_WEIGHT:
                    raise DataError(f"{name} in {WEIGHTS_FILE_NAME} has a weight of {magnitude=}, above {MAX_WEIGHT=}")
        return weights

    def _fetch_file(self, cleanup: contextlib.ExitStack) -> Path:
        """Return the path of a verified copy. Each range comes from the mirror that is expected to finish first."""
        errors = []
        remaining_seconds = {self._read_location(store, cleanup): 0.0 for store in self._stores}
        while remaining_seconds:
            download = min(remaining_seconds, key=remaining_seconds.__getitem__)
            try:
                remaining_seconds[download] = next(download)
            except StopIteration as end:
                return Path(end.value)
            except (OSError, DataError) as error:
                errors.append(error)
                del remaining_seconds[download]
        raise combine_errors(errors)

    def _read_location(self, store: ReplicatedStore, cleanup: contextlib.ExitStack) -> Generator[float, None, Path]:
        """Yield the expected remaining seconds after each range."""
        if not is_url(store.location):
            return self._verify_file(store, Path(store.location, WEIGHTS_FILE_NAME))
        directory = self._cache_directory or Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        for _ in range(_DOWNLOAD_RETRY_COUNT):
            with contextlib.suppress(DataError):
                return (yield from self._download_file(store, directory))
        return (yield from self._download_file(store, directory))

    def _download_file(self, store: ReplicatedStore, directory: Path) -> Generator[float, None, Path]:
        """Only the whole file has a hash, so each mirror has a partial file of its own."""

        def read_range(offset: int, length: int) -> FileRange:
            return store.read_verified(lambda mirror: mirror.read_range(WEIGHTS_FILE_NAME, offset, length))

        if (path := directory / self._hash).is_file() and hash_weights_file(path) == self._hash:
            return path
        file_size, max_bytes = read_range(0, 1).file_size, 4 * self._model.parameter_count + _MAX_HEADER_BYTES
        if file_size > max_bytes:
            raise DataError(f"{store.location}/{WEIGHTS_FILE_NAME} has {file_size=}; the model allows {max_bytes=}")
        directory.mkdir(exist_ok=True)
        (partial_path := path.with_suffix(f".{self._stores.index(store)}")).touch()
        offset, length = partial_path.stat().st_size, min(_MIN_RANGE_BYTES, _RANGE_BYTES)
        while offset < file_size:
            start_time = time.monotonic()
            with partial_path.open("ab") as target:
                byte_count = target.write(read_range(offset, length).content)  # A mirror may shorten a range.
            if not byte_count:  # The file ends early, so its hash differs.
                break
            offset, seconds = offset + byte_count, time.monotonic() - start_time
            yield seconds * max(0, file_size - offset) / byte_count
            length = min(2 * length if seconds < _RANGE_SECONDS else max(length // 2, _MIN_RANGE_BYTES), _RANGE_BYTES)
        try:
            self._verify_file(store, partial_path).replace(path)
        finally:
            partial_path.unlink(missing_ok=True)
        for partial_path in directory.glob(f"{self._hash}.*"):
            partial_path.unlink()
        return path

    def _verify_file(self, store: ReplicatedStore, path: Path) -> Path:
        if (actual_hash := hash_weights_file(path)) != self._hash:
            raise DataError(
                f"{store.location}/{WEIGHTS_FILE_NAME} has SHA-256 {actual_hash}, but the run requires "
                f"initial_weights_hash={self._hash!r}"
            )
        return path


def load_exported_weights(
    model: ModelConfig, data: DataConfig, initial_weights_hash: str, data_location_override: DataLocations = None
) -> dict[str, FloatArray]:
    return WeightsSource(model, data, initial_weights_hash, data_location_override).load_weights()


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
