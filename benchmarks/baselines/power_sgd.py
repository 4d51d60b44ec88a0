"""A NumPy port of hivemind's PowerSGDGradientAverager with Float16Compression, for sweeps without torch."""

import numpy as np


def create_right_factors(matrix_shapes, rank, seed):
    generator = np.random.default_rng(seed)
    return [generator.standard_normal((column_count, rank), dtype=np.float32) for _, column_count in matrix_shapes]


def round_to_float16(values):
    return values.astype(np.float16).astype(np.float32)


class PowerSgdAverager:
    def __init__(self, layout, peer_count, rank, seed):
        self._layout = layout
        self._right_factors = create_right_factors(layout.matrix_shapes, rank, seed)

    def average_vectors(self, vectors):
        """Return the low-rank approximation of the mean of `vectors`, which has one row per peer."""
        mean = vectors.mean(axis=0)
        *matrices, gains = self._layout.split_vector(mean)
        for matrix, right_factor in zip(matrices, self._right_factors, strict=True):
            left_factor = np.linalg.qr(round_to_float16(matrix @ right_factor)).Q
            right_factor[:] = round_to_float16(matrix.T @ left_factor)
            matrix[:] = left_factor @ right_factor.T
        gains[:] = round_to_float16(gains)
        return mean

    def close(self):
        """Nothing to release; `HivemindAverager` stops its processes here."""
