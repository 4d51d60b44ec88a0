"""Maps between one group's coefficients and those of all groups, which train different hidden units."""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from loom_mesh.exact.interface import FloatArray, Tensor
from loom_mesh.stored_runs.genesis_2.learner.basis import Bases, Selection
from loom_mesh.stored_runs.genesis_2.learner.core_layout import CoreLayout

PARTITION_GAIN = 0.92


def select_group_bases(bases: Bases, layout: CoreLayout, group: int) -> Bases:
    """Return `bases` with only the entries of each partitioned selection that `group` trains."""
    selections, entries = dict(bases.selections), slice(group % layout.partition_count, None, layout.partition_count)
    for core in itertools.chain(*layout.cores.values()):
        if core.role.is_partitioned:
            indices, scales = selections[core.left_basis]
            selections[core.left_basis] = Selection(indices[entries], scales[entries])
    return Bases(bases.dense, selections)


class EpochLayouts(NamedTuple):
    """A group's vector holds every `partition_count`-th row of each partitioned core of the union's vector."""

    group: CoreLayout
    union: CoreLayout

    def _pair_views(self, vector: Tensor, union_vector: Tensor, group: int) -> Iterator[tuple[Tensor, Tensor]]:
        yield self.group.select_gains(vector), self.union.select_gains(union_vector)
        for name, cores in self.group.cores.items():
            for core, union_core in zip(cores, self.union.cores[name], strict=True):
                stride = union_core.shape[0] // core.shape[0]
                yield (
                    core.select_coefficients(vector),
                    union_core.select_coefficients(union_vector)[group % stride :: stride],
                )

    def scatter_vector(self, vector: Tensor, group: int) -> Tensor:
        if self.group.partition_count == 1:
            return vector
        union_vector = np.zeros(self.union.vector_length, vector.dtype)
        for source, target in self._pair_views(vector, union_vector, group):
            target[:] = source
        return union_vector

    def gather_vector(self, union_vector: FloatArray, group: int) -> FloatArray:
        if self.group.partition_count == 1:
            return union_vector
        vector = np.zeros(self.group.vector_length, union_vector.dtype)
        for target, source in self._pair_views(vector, union_vector, group):
            target[:] = source
        return vector

    def amplify_partitions(self, union_vector: FloatArray) -> None:
        """Changes of disjoint units overlap less than those of shared units, so their mean is too short."""
        for core in itertools.chain(*self.union.cores.values()):
            if core.role.is_partitioned and self.union.partition_count > 1:
                core.select_coefficients(union_vector)[:] *= PARTITION_GAIN * math.sqrt(self.union.partition_count)
