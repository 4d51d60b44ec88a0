"""The codes of a matrix in successive checkpoints, as the oldest codes in use and the sparse steps that follow them.

A node holds up to `pipeline_depth + 1` checkpoints, and a step needs a tenth of the memory of its result. In return,
each use of the codes repeats their steps on the device.
"""

import weakref
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import download_tensor
from loom_mesh.exact.interface import Tensor
from loom_mesh.exact.streams import reserve_workspace, use_side_stream
from loom_mesh.stored_runs.genesis_5.learning.packed_tensors import store_indices
from loom_mesh.stored_runs.genesis_5.learning.shared_step import WeightStep
from loom_mesh.stored_runs.genesis_5.learning.tensor_store import StoredTensor, TensorStore, load_tensor


@dataclass(eq=False)
class _Version:
    owner: "weakref.ref[DeferredCodes]"  # Dead once no checkpoint has this version.
    source: (
        "tuple[_Version, WeightStep] | tuple[None, Any]"  # Or the stored codes. One field, so it changes atomically.
    )


class DeferredCodes(StoredTensor):
    def __init__(
        self, store: TensorStore, shape: tuple[int, ...], max_step_count: int, source: tuple[Any, Any]
    ) -> None:
        super().__init__(store, shape, np.dtype(np.int16))
        self._max_step_count, self._version = max_step_count, _Version(weakref.ref(self), source)

    def add_step(self, step: WeightStep) -> "DeferredCodes":
        if len(self._list_versions()) > 2 * self._max_step_count:  # A replay may apply many deltas without a use.
            with reserve_workspace(self.store.backend, self.shape):
                self.load_values()
        step = step._replace(
            indices=store_indices(self.store, step.indices), values=self.store.store_tensor(step.values)
        )
        return DeferredCodes(self.store, self.shape, self._max_step_count, (self._version, step))

    def load_values(self) -> Tensor:
        """Also store the oldest version that is in use and at most `max_step_count` steps back, without its history."""
        (first, stored_codes), *steps = self._list_versions()
        is_stored = first.owner() is not None and len(steps) <= self._max_step_count
        codes = load_tensor(self.store.backend, stored_codes)
        for index, (version, step) in enumerate(steps, 1):
            codes = step.apply_to_codes(self.store.backend, codes)
            if not is_stored and version.owner() is not None and len(steps) - index <= self._max_step_count:
                version.source, is_stored = (None, self.store.store_tensor(codes)), True
        return codes

    def read_array(self) -> NDArray[Any]:
        parent, stored_codes = self._version.source
        if parent is None:
            return np.asarray(stored_codes)
        with use_side_stream(self.store.backend), reserve_workspace(self.store.backend, self.shape):
            return download_tensor(self.load_values())

    def _list_versions(self) -> list[tuple[_Version, Any]]:
        """Return the version with the stored codes, and each later one with its step."""
        versions: list[tuple[_Version, Any]] = []
        version: _Version | None = self._version
        while version:
            parent, content = version.source
            versions.append((version, content))
            version = parent
        return versions[::-1]


def defer_codes(store: TensorStore, codes: Tensor, max_step_count: int) -> DeferredCodes:
    return DeferredCodes(store, tuple(codes.shape), max_step_count, (None, store.store_tensor(codes)))
