"""The position of each weight in a flat vector: the embedding, the other matrices, then the normalization gains."""

import itertools
import math

import numpy as np


class Layout:
    def __init__(self, shapes):
        matrix_shapes = {name: shape for name, shape in shapes.items() if len(shape) == 2 and min(shape) > 1}
        self._shapes = matrix_shapes | shapes
        self._offsets = np.cumsum([math.prod(shape) for shape in self._shapes.values()])
        self.matrix_shapes = list(matrix_shapes.values())
        self.matrix_parameter_count = int(self._offsets[len(matrix_shapes) - 1])
        self.embedding_parameter_count = int(self._offsets[0])
        self.head_offset = int(self._offsets[len(matrix_shapes) - 2])  # The head is the last matrix.
        self.parameter_count = int(self._offsets[-1])

    def create_views(self, vector):
        parts = (vector[start:end] for start, end in itertools.pairwise([0, *self._offsets.tolist()]))
        return {name: part.reshape(shape) for (name, shape), part in zip(self._shapes.items(), parts, strict=True)}

    def split_vector(self, vector):
        """Return a view of each matrix, followed by one view of all gains."""
        matrices = list(self.create_views(vector).values())[: len(self.matrix_shapes)]
        return [*matrices, vector[self.matrix_parameter_count :]]
