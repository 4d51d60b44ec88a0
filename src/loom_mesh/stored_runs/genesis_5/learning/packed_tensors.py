"""Lossless encodings that halve the stored size of bases and of sparse indices, and that a GPU expands itself."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import download_tensor, map_elements, scatter_elements, upload_tensor
from loom_mesh.exact.interface import Tensor
from loom_mesh.stored_runs.genesis_5.learning.factors import get_basis_spacing
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import StoredTensor, TensorStore, load_tensor
from loom_mesh.stored_runs.genesis_5.learning.weights import expand_codes

_MAX_EXCEPTION_SHARE = 1 / 16


class _PackedBasis(StoredTensor):
    """The codes are multiples of a spacing, and few multiples exceed 8 bits."""

    def __init__(self, store: TensorStore, codes: NDArray[Any], multiples: NDArray[Any], indices: NDArray[Any]) -> None:
        """`indices` are those of the codes that `multiples` do not reproduce."""
        super().__init__(store, codes.shape, codes.dtype)
        self._multiples, self._spacing = store.store_tensor(multiples), get_basis_spacing(len(codes))
        self._exceptions = indices, codes.take(indices)

    def load_values(self) -> Tensor:
        backend = self.store.backend
        operands = load_tensor(backend, self._multiples), float(self._spacing)
        (codes,) = map_elements(backend, expand_codes, operands, "int16")
        scatter_elements(codes, *(upload_tensor(backend, array) for array in self._exceptions))
        return codes

    def read_array(self) -> NDArray[Any]:
        codes: NDArray[Any] = np.multiply(np.asarray(self._multiples), self._spacing, dtype=np.int16)
        codes.put(*self._exceptions)
        return codes


class _PackedIndices(StoredTensor):
    def __init__(self, store: TensorStore, gaps: NDArray[Any]) -> None:
        super().__init__(store, gaps.shape, np.dtype(np.int64))
        self._gaps = store.store_tensor(gaps)

    def load_values(self) -> Tensor:
        return load_tensor(self.store.backend, self._gaps).cumsum(0)

    def read_array(self) -> NDArray[Any]:
        return np.asarray(self._gaps).cumsum(dtype=np.int64)


def store_indices(store: TensorStore | None, indices: NDArray[np.int64]) -> Any:
    """Return a copy of ascending `indices`. A `store` keeps their differences."""
    if store is None:
        return indices.copy()
    gaps = np.diff(indices, prepend=0)
    return _PackedIndices(store, gaps.astype(np.int16) if gaps.max(initial=0) < 2**15 else gaps)


def store_basis(store: TensorStore, values: Tensor) -> Any:
    """Like `store.store_tensor`. It is lossless for any codes."""
    codes, spacing = download_tensor(values), get_basis_spacing(len(values))
    multiples = (codes >> spacing.bit_length() - 1).astype(np.int8)
    indices = np.flatnonzero(np.multiply(multiples, spacing, dtype=np.int16) != codes)
    if len(indices) > _MAX_EXCEPTION_SHARE * codes.size:
        return store.store_tensor(codes)
    return _PackedBasis(store, codes, multiples, indices)
