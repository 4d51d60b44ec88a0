import numpy as np
import pytest

from loom_mesh.exact.numpy_backend import NumpyBackend
from loom_mesh.learning.matrix_functions import compute_inverse_root, orthogonalize_matrices


def generate_orthonormal(row_count, column_count):
    return np.linalg.qr(np.random.default_rng(0).standard_normal((row_count, column_count)))[0]


@pytest.mark.parametrize("scale", [1e-10, 1e-6, 1e3])
def test_orthogonalization_gives_the_polar_factor(scale):
    left, right = generate_orthonormal(100, 20), generate_orthonormal(20, 20)
    matrix = (left * np.geomspace(scale, scale / 300, 20) @ right).astype(np.float32)
    np.testing.assert_allclose(orthogonalize_matrices(NumpyBackend(), matrix, 7, 2, 15), left @ right, atol=0.005)
    np.testing.assert_allclose(orthogonalize_matrices(NumpyBackend(), matrix.T, 7, 2, 15).T, left @ right, atol=0.005)


@pytest.mark.parametrize("scale", [1e-8, 1, 1e3])
def test_balancing_equalizes_all_but_the_smallest_rows(scale):
    matrix = np.random.default_rng(0).choice([-scale, scale], (40, 8))
    matrix = (matrix * np.array([0, 1e-3, 4, *[1] * 37])[:, None]).astype(np.float32)
    balanced, transposed = (
        orthogonalize_matrices(NumpyBackend(), values, 0, 0, 8, balance_rows=True) for values in (matrix, matrix.T)
    )
    row_norms = np.linalg.norm(balanced, axis=1)
    np.testing.assert_allclose(row_norms / row_norms[-1], [0, 0, *[1] * 38], atol=0.05)
    np.testing.assert_array_equal(transposed.T, balanced)
    assert np.linalg.norm(balanced) == pytest.approx(1, abs=1e-3)


def test_inverse_root_matches_the_eigendecomposition():
    vectors, values = generate_orthonormal(40, 40), np.geomspace(50, 0.5, 40)
    actual = compute_inverse_root(NumpyBackend(), (vectors * values @ vectors.T).astype(np.float32), 4)
    ridge = 3e-4 * np.linalg.norm(values)
    np.testing.assert_allclose(actual, vectors * (values + ridge) ** -0.5 @ vectors.T, atol=0.01)


@pytest.mark.parametrize("value", [0, 1e-20, 1e-9, 1])
def test_singular_input_gives_finite_results(value):
    matrix = np.full((8, 8), value, np.float32)
    assert np.isfinite(compute_inverse_root(NumpyBackend(), matrix, 4)).all()
    assert np.isfinite(orthogonalize_matrices(NumpyBackend(), matrix, 7, 1, 8)).all()
    assert np.isfinite(orthogonalize_matrices(NumpyBackend(), matrix, 7, 1, 8, balance_rows=True)).all()
