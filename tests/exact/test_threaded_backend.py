import numpy as np
import pytest

from loom_mesh.exact import threaded_backend
from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.reductions import multiply_matrices
from loom_mesh.learning.self_test import run_self_test


@pytest.fixture(params=[2, 3, 8])
def backend(request, monkeypatch):
    monkeypatch.setattr(threaded_backend, "MIN_THREADED_MULTIPLY_COUNT", 1)
    return select_backend("cpu", request.param)


def test_self_test_passes_with_every_product_split(backend):
    assert isinstance(backend, threaded_backend.ThreadedBackend)
    run_self_test(backend)


@pytest.mark.parametrize("bits", [(8, 8), (15, 8), (22, 22)])
@pytest.mark.parametrize(
    ("shape", "column_count"), [((101, 70), 133), ((1, 33), 200), ((200, 64), 1), ((3, 40, 50), 9)]
)
def test_split_product_equals_the_reference(backend, shape, column_count, bits):
    random = np.random.default_rng(0)
    left = random.standard_cauchy(shape).astype(np.float32)
    right = random.standard_cauchy((*shape[:-2], column_count, shape[-1])).astype(np.float32).mT
    np.testing.assert_array_equal(backend.multiply_matrices(left, right, *bits), multiply_matrices(left, right, *bits))
