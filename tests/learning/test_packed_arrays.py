import tracemalloc

import numpy as np
import pytest

from loom_mesh.learning.packed_arrays import MIN_PACKED_SIZE, PackedArrays

OUTLIERS = [-0.0, 1e-42, 0.1, 32768 * 2.0**-12, -32768 * 2.0**-12, 3e38, np.inf, np.nan]


def create_fixed_point_array():
    return np.random.default_rng(0).integers(-32767, 32768, (MIN_PACKED_SIZE // 64, 64)).astype(np.float32) * 2.0**-12


@pytest.mark.parametrize("kind", ["grid", "outliers", "zeros", "subnormal", "huge", "random bits", "transposed"])
def test_packing_keeps_every_bit(kind):
    array = create_fixed_point_array() * np.float32({"zeros": 0, "subnormal": 2.0**-137, "huge": 2.0**124}.get(kind, 1))
    if kind == "outliers":
        array[::100, : len(OUTLIERS)] = OUTLIERS
    elif kind == "random bits":
        array = np.random.default_rng(1).integers(0, 2**32, array.shape, np.uint32).view(np.float32)
    elif kind == "transposed":
        array = array.T
    np.testing.assert_array_equal(PackedArrays({"weight": array})["weight"].view(np.uint32), array.view(np.uint32))


def test_fixed_point_array_with_outliers_takes_half_the_memory():
    array = create_fixed_point_array()
    array[::100, : len(OUTLIERS)] = OUTLIERS
    packed = PackedArrays({"compiled": array})
    tracemalloc.start()
    packed["weight"] = array.copy()
    retained_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert retained_bytes < 0.51 * array.nbytes


def test_assignment_to_a_copy_leaves_the_original_unchanged():
    array = create_fixed_point_array()
    original = PackedArrays({"weight": array})
    copy = PackedArrays(original)
    copy["weight"] = array + 1
    np.testing.assert_array_equal(original["weight"], array)
    np.testing.assert_array_equal(copy["weight"], array + 1)
