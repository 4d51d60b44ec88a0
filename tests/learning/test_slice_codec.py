import numpy as np
import pytest
from hypothesis import given, settings, strategies

from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.slice_codec import decode_slice, encode_slice, get_max_length
from loom_mesh.learning.trellis_code import MAX_MAGNITUDE, decode_integers, encode_integers, quantize_values

SETTINGS = EpochSettings(16, 1, 2000, 0, 2000, 1)


def quantize_array(values):
    integers = np.empty(len(values), np.int8)
    quantize_values(np.array(values, np.float32), 1.0, integers)
    return integers


def generate_values(count):
    return np.random.default_rng(0).standard_normal(count, np.float32)


@settings(derandomize=True, deadline=None)
@given(strategies.lists(strategies.integers(-MAX_MAGNITUDE, MAX_MAGNITUDE) | strategies.just(0), max_size=300))
def test_path_is_near_the_values_and_round_trips(values):
    integers = quantize_array(values)
    code, length = encode_integers(integers, 10_000)
    assert len(code) == length
    assert np.abs(integers - values).max(initial=0) <= 2
    np.testing.assert_array_equal(decode_integers(code, len(values)), integers)


@pytest.mark.parametrize(("count", "bits"), [(8000, 0.8), (8000, 1.25), (8000, 3), (300_000, 1.5)])
def test_gaussian_values_are_coded_near_the_rate_distortion_bound(count, bits):
    values, byte_limit = generate_values(count) * 7, int(count * bits / 8)
    epoch_settings = EpochSettings(16, 1, count, 0, count, 1)
    payload = encode_slice(epoch_settings, values, byte_limit)
    decoded = decode_slice(epoch_settings, payload).dequantize()
    assert (0.96 if count > 100_000 else 0.98) * byte_limit < len(payload) <= byte_limit
    assert decoded @ values == pytest.approx(values @ values, rel=0.002)
    assert -0.5 * np.log2(1 - np.corrcoef(values, decoded)[0, 1] ** 2) > bits - 0.17


def test_runs_of_zeros_cost_little():
    values = generate_values(4000) * 2
    padded = np.pad(values.reshape(-1, 500), ((0, 0), (0, 2000))).ravel()
    assert encode_integers(quantize_array(padded), 0)[1] < 1.2 * encode_integers(quantize_array(values), 0)[1]


@pytest.mark.parametrize("byte_limit", [0, 4, 5, 6, 50, 100_000])
@pytest.mark.parametrize("scale", [0, 1e-30, 1, 1e30])
def test_encoding_respects_the_byte_limit(byte_limit, scale):
    for values in generate_values(1), generate_values(20_000), np.ones(500, np.float32):
        payload = encode_slice(SETTINGS, values * np.float32(scale), byte_limit)
        assert len(payload) <= byte_limit
        assert payload == b"" or np.isfinite(decode_slice(SETTINGS, payload).dequantize()).all()


@pytest.mark.parametrize(
    ("unit", "count"), [(np.nan, 5), (np.inf, 5), (-1, 5), (0, 5), (1, 0), (1, get_max_length(SETTINGS) + 1)]
)
def test_malformed_header_is_refused(unit, count):
    assert decode_slice(SETTINGS, np.float16(unit).tobytes() + count.to_bytes(2, "little") + b"code") is None
