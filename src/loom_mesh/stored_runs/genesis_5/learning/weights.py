"""Weights as 16-bit codes with one constant power-of-two unit per row. They saturate, and so stay finite."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import allocate_tensor, map_elements, round_to_codes
from loom_mesh.exact.formulas import Values, compute_step
from loom_mesh.exact.interface import Backend, FloatArray, Tensor
from loom_mesh.exact.numpy_backend import NumpyBackend
from loom_mesh.stored_runs.genesis_4.learning.matrices import Matrix, split_weights
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig
from loom_mesh.stored_runs.genesis_5.learning.hyperparameters import get_width_scale
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import load_tensor

MAX_CODE = 32767.0
MAX_WEIGHT = 1023.0
HEADROOM = 2.0  # A row's range is at least this multiple of its largest initial weight,
MIN_RANGE = 7.0  # and at least this at the reference width.


def encode_weights(model: ModelConfig, matrix: Matrix, weight: FloatArray) -> dict[str, NDArray[Any]]:
    """Return the checkpoint tensors that hold the rows of `matrix` in `weight`."""
    values = weight.reshape(-1, matrix.columns.length)[matrix.row_range]
    magnitudes = np.abs(values).max(1, keepdims=True)
    if not magnitudes.max() <= MAX_WEIGHT:
        raise ValueError(f"weight {matrix.weight_name!r} has the magnitude {magnitudes.max()}, above {MAX_WEIGHT=}")
    ranges = (magnitudes * HEADROOM).clip(MIN_RANGE * get_width_scale(model, matrix.role), MAX_WEIGHT)
    units = compute_step(ranges, 16)
    codes = round_to_codes(values / units, MAX_CODE).astype(np.int16)
    return {f"{matrix.name}/codes": codes, f"{matrix.name}/units": units}


def expand_codes(codes: Values, unit: Values) -> tuple[Values]:
    return (codes * unit,)


class WeightView(Mapping[str, Tensor]):
    """The weights in `tensors`. Each lookup converts one to float32, so a large model never exists in that type."""

    def __init__(self, model: ModelConfig, backend: Backend, tensors: Mapping[str, Tensor]) -> None:
        self.model, self.tensors = model, tensors
        self._matrices, self._backend = split_weights(model), backend

    def __getitem__(self, name: str) -> Tensor:
        last = self._matrices[name][-1]
        weight = allocate_tensor(self._backend, (last.row_range.stop, last.columns.length), "float32")
        for matrix in self._matrices[name]:
            operands = (
                load_tensor(self._backend, self.tensors[f"{matrix.name}/codes"]),
                self.tensors[f"{matrix.name}/units"],
            )
            map_elements(self._backend, expand_codes, operands, weight[matrix.row_range])
        return weight[0] if last.role == "gain" else weight

    def __contains__(self, name: object) -> bool:
        return name in self._matrices

    def __iter__(self) -> Iterator[str]:
        return iter(self._matrices)

    def __len__(self) -> int:
        return len(self._matrices)


def view_weights(model: ModelConfig, tensors: Mapping[str, NDArray[Any]]) -> Mapping[str, FloatArray]:
    """Return the weights in a checkpoint's `tensors` as NumPy arrays."""
    return WeightView(model, NumpyBackend(), tensors)
