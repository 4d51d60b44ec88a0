import numpy as np
import pytest

from loom_mesh.exact.backends import select_backend
from loom_mesh.exact.elementwise import download_tensor, map_elements, measure_rms, round_to_codes
from loom_mesh.exact.formulas import clip_values, compute_sqrt

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture(params=["cpu", "cuda"])
def backend(request):
    return request.getfixturevalue("cuda_backend") if request.param == "cuda" else select_backend("cpu")


def apply_every_operation(values, codes, row, column, scalar):
    result = values * row + codes * scalar / (compute_sqrt(abs(column)) + 0.1) - (codes != 0.0)
    return clip_values(-result, 1e30), round_to_codes(result, 32767.0), round_to_codes(values, 127.0)


def generate_values(generator, shape):
    values = (generator.standard_t(2, shape) * 10.0 ** generator.choice([-42, -20, 0, 2], shape)).astype(np.float32)
    values.flat[1:4] = np.nan, np.inf, -np.inf
    return values


@pytest.mark.parametrize("shape", [(7, 1100), (1, 40), (5, 1)])
def test_kernel_equals_the_reference(backend, shape):
    generator = np.random.default_rng(0)
    vectors = [generator.standard_normal(item, np.float32) for item in ((shape[0], 1), (1, shape[1]))]
    operands = generate_values(generator, shape), generator.integers(-3, 3, shape, np.int16), *vectors, 0.3
    expected, actual = (
        [
            (download_tensor(output) + 0).tobytes()
            for output in map_elements(item, apply_every_operation, operands, "float32", "int16", "int8")
        ]
        + [measure_rms(item, operands[0], *vectors)]
        for item in (select_backend("numpy"), backend)
    )
    assert actual == expected


@pytest.mark.parametrize("scale", [1e-9, 1, 1e9])
def test_rms_is_accurate_at_any_scale(backend, scale):
    values = (np.random.default_rng(0).standard_t(3, (9, 300)) * scale).astype(np.float32)
    assert measure_rms(backend, values) == pytest.approx(np.sqrt(np.mean(values.astype(float) ** 2)), rel=1e-3)


def test_codes_saturate_and_nan_has_one_code(backend):
    values = np.float32([[np.nan, np.inf, -np.inf, 1e9, -40_000, 2.5]])
    (codes,) = map_elements(backend, lambda values: (round_to_codes(values, 32767.0),), (values,), "int16")
    assert download_tensor(codes).tolist() == [[-32767, 32767, -32767, 32767, -32767, 2]]
