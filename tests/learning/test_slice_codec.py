import hashlib

import numpy as np
import pytest

from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.learning.slice_codec import (
    FAST_STATE_BIT_COUNT,
    STATE_BIT_COUNT,
    MalformedSliceError,
    decode_slice,
    encode_slice,
)


def generate_normal(count):
    return np.random.default_rng(0).standard_normal(count, np.float32) * np.float32(0.05)


def compute_error(values, byte_limit, *options):
    return decode_slice(encode_slice(values, byte_limit, *options), len(values)).dequantize() - values


@pytest.mark.parametrize(("state_bit_count", "efficiency"), [(STATE_BIT_COUNT, 0.87), (FAST_STATE_BIT_COUNT, 0.79)])
@pytest.mark.parametrize("count", [25_001, 400_000])
@pytest.mark.parametrize("bits", [0.25, 1, 2])
def test_encoding_fills_the_limit_near_the_rate_distortion_bound(state_bit_count, efficiency, count, bits):
    values, byte_limit = generate_normal(count), int(count * bits / 8)
    assert len(encode_slice(values, byte_limit, state_bit_count)) == byte_limit
    assert np.mean(compute_error(values, byte_limit, state_bit_count) ** 2) < values.var() / 4 ** (bits * efficiency)


def test_blocks_of_different_variance_get_equal_errors_and_zeros_cost_no_bits():
    values = (generate_normal(60_000).reshape(3, -1) * np.float32([[4], [1], [0]])).ravel()
    large, small, zero = np.abs(compute_error(values, 10_000).reshape(3, -1)[:, 1000:-1000]).mean(1)
    assert large == pytest.approx(small, rel=0.2)
    assert small < 0.6 * np.abs(values[20_000:40_000]).mean()
    assert zero == 0


def test_restored_norms_match_the_input():
    values = generate_normal(40_000)
    restored = decode_slice(encode_slice(values, 2500), len(values), restore_norms=True).dequantize()
    assert restored.std() == pytest.approx(values.std(), rel=0.03)


def test_average_over_variants_has_a_smaller_error():
    values = generate_normal(20_000)
    errors = [compute_error(values, 5000, STATE_BIT_COUNT, variant) for variant in range(4)]
    assert np.mean(errors, 0).var() < 0.4 * errors[0].var()


@pytest.mark.parametrize("scale", [0, 1e-30, 1, 1e4, 1e30])
@pytest.mark.parametrize("byte_limit", [0, 3, 7, 16, 100, 10_000])
def test_limit_holds_for_extreme_values(scale, byte_limit):
    payload = encode_slice(generate_normal(256) * np.float32(scale), byte_limit)
    assert len(payload) <= byte_limit
    assert np.isfinite(decode_slice(payload, 256).dequantize()).all()


def test_encoding_matches_stored_digest():
    payload = encode_slice(generate_uniform(0, 0, (4096,)) * generate_uniform(0, 1, (4096,)), 1000)
    assert hashlib.sha256(payload).hexdigest()[:16] == "b1189f730a91ab66"


@pytest.mark.parametrize("payload", [b"\x0a", b"\x0a\xff", b"\x09\x00\x00abcd", b"\x0f\xff\xffabcd", bytes(7)])
def test_malformed_slice_is_rejected(payload):
    with pytest.raises(MalformedSliceError):
        decode_slice(payload, 256)


def test_corrupted_slice_is_rejected_or_bounded():
    payload = encode_slice(generate_normal(256), 80)
    for bit_index in range(8 * len(payload)):
        corrupted = bytearray(payload)
        corrupted[bit_index // 8] ^= 1 << bit_index % 8
        try:
            values = decode_slice(bytes(corrupted), 256).dequantize()
        except MalformedSliceError:
            continue
        assert values.shape == (256,)
        assert np.abs(values).max() < 2**11


@pytest.mark.parametrize("coefficient_count", [1, 7, 5000])
def test_random_payload_of_any_length_is_bounded(coefficient_count):
    generator = np.random.default_rng(0)
    for byte_count in (2, 3, 95, 200, 5000, 40_000):
        payload = bytes([STATE_BIT_COUNT]) + generator.bytes(byte_count)
        assert np.abs(decode_slice(payload, coefficient_count, restore_norms=True).dequantize()).max() < 64
