"""The linear maps between a core and its block of a weight, on the backend's device."""

from collections.abc import Sequence

from loom_mesh.exact.interface import Backend, Tensor
from loom_mesh.stored_runs.genesis_2.learner.basis import Bases, Selection
from loom_mesh.stored_runs.genesis_2.learner.core_layout import Core


class DenseCoreMap:
    def __init__(self, backend: Backend, core: Core, left: Tensor, right: Tensor) -> None:
        self.core, self._multiply, self._left, self._right = core, backend.multiply_matrices, left, right

    def project_gradient(self, gradient: Tensor) -> Tensor:
        return self._multiply(self._left.T, self._multiply(gradient[self.core.rows], self._right))

    def add_change(self, coefficients: Tensor, weight: Tensor) -> None:
        block = weight[self.core.rows]
        block += self._multiply(self._multiply(self._left, coefficients * self.core.scale), self._right.T)


class SelectionCoreMap:
    def __init__(self, backend: Backend, core: Core, left: Selection, right: Tensor) -> None:
        self.core, self._backend, self._right = core, backend, right
        self._indices = left.indices[: core.shape[0]].astype(int)
        self._row_count = int(self._indices.max()) + 1
        self._scales = backend.upload_array(left.scales[: core.shape[0], None])

    def project_gradient(self, gradient: Tensor) -> Tensor:
        block = gradient.T if self.core.role.is_transposed else gradient[self.core.rows]
        return self._backend.multiply_matrices(block[: self._row_count], self._right)[self._indices] * self._scales

    def add_change(self, coefficients: Tensor, weight: Tensor) -> None:
        is_transposed = self.core.role.is_transposed
        block = weight[:, : self._row_count] if is_transposed else weight[self.core.rows][: self._row_count]
        factor = self._backend.create_zeros((self._row_count, self.core.shape[1]))
        factor[self._indices] = coefficients * (self._scales * self.core.scale)
        block += self._backend.multiply_matrices(
            *((self._right, factor.T) if is_transposed else (factor, self._right.T))
        )


def create_core_maps(backend: Backend, cores: Sequence[Core], bases: Bases) -> list[DenseCoreMap | SelectionCoreMap]:
    """Return the maps of the cores of one weight, which share their right basis."""
    right = bases.dense[cores[0].right_basis].upload_matrix(backend, cores[0].shape[1])
    return [
        DenseCoreMap(backend, core, bases.dense[core.left_basis].upload_matrix(backend, core.shape[0]), right)
        if not core.role.has_selection
        else SelectionCoreMap(backend, core, bases.selections[core.left_basis], right)
        for core in cores
    ]
