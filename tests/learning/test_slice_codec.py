import hashlib

import numpy as np
import pytest

from loom_mesh.exact.random_numbers import generate_uniform
from loom_mesh.learning.slice_codec import BLOCK_SIZE, MalformedSliceError, decode_slice, encode_slice


def generate_normal(count):
    return np.random.default_rng(0).standard_normal(count, np.float32) * np.float32(0.05)


@pytest.mark.parametrize("block_count", [200, 10_000])
@pytest.mark.parametrize("bits", [1, 2, 4])
def test_rate_control_fills_the_limit_near_the_rate_distortion_bound(block_count, bits):
    values = generate_normal(block_count * BLOCK_SIZE)
    byte_limit = len(values) * bits // 8
    payload = encode_slice(values, byte_limit)
    error = decode_slice(payload, len(values)).dequantize() - values
    assert 0.97 * byte_limit <= len(payload) <= byte_limit
    assert np.mean(error**2) < 1.65 * values.var() / 4**bits


@pytest.mark.parametrize("group_count", [1, 2, 3, 4])
@pytest.mark.parametrize("byte_limit", [3300, 3600, 3900])
def test_average_of_few_sketches_fills_the_limit(group_count, byte_limit):
    signal, *noises = generate_normal((group_count + 1) * 25600).reshape(-1, 25600)
    average = np.mean([decode_slice(encode_slice(signal + noise, 4000), 25600).dequantize() for noise in noises], 0)
    payload = encode_slice(average, byte_limit)
    assert len(payload) > 0.9 * byte_limit
    assert np.var(decode_slice(payload, 25600).dequantize() - average) < 0.4 * average.var()


@pytest.mark.parametrize("scale", [0, 1e-30, 1, 1e4, 1e30])
@pytest.mark.parametrize("byte_limit", [0, 7, 16, 100, 10_000])
def test_limit_holds_for_extreme_values(scale, byte_limit):
    payload = encode_slice(generate_normal(256) * np.float32(scale), byte_limit)
    assert len(payload) <= byte_limit
    assert np.isfinite(decode_slice(payload, 256).dequantize()).all()


def test_encoding_matches_stored_digest():
    payload = encode_slice(generate_uniform(0, 0, (4096,)) * generate_uniform(0, 1, (4096,)), 1000)
    assert hashlib.sha256(payload).hexdigest()[:16] == "666462c0a450ae8e"


@pytest.mark.parametrize("payload", [b"\x01", b"\x09\x00\x00abcd", b"\x01\xff\xffabcd", b"\x01\x00\x00" + bytes(4)])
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
