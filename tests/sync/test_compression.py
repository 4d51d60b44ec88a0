import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from loom_mesh.sync.compression import compress_blob, decompress_blob

FLOAT_BLOBS = st.lists(st.floats(width=32), max_size=4).map(lambda values: np.array(values * 64, "<f4").tobytes())


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.binary(max_size=64).map(lambda blob: blob * 16) | st.binary() | FLOAT_BLOBS)
def test_round_trip_keeps_every_bit(blob):
    data = compress_blob(blob)
    assert len(data) <= len(blob) + 1
    assert decompress_blob(data, len(blob)) == blob


@pytest.mark.parametrize("deviation", [20, 200, 2000])
def test_weight_codes_compress_to_within_a_bit_of_their_entropy(deviation):
    levels = np.random.default_rng(0).normal(0, deviation, 2048).astype(int)
    entropy_bits = np.log2(deviation * np.sqrt(2 * np.pi * np.e))
    assert 8 * len(compress_blob(levels.astype("<i2").tobytes())) / len(levels) < entropy_bits + 1


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.binary(min_size=1, max_size=1), st.binary(max_size=80), st.booleans())
def test_arbitrary_input_is_rejected_or_stays_within_max_bytes(encoding, body, is_deflated):
    blob = decompress_blob(encoding + (zlib.compress(body, wbits=-15) if is_deflated else body), 64)
    assert blob is None or len(blob) <= 64


def test_blob_that_expands_beyond_max_bytes_is_rejected():
    assert decompress_blob(compress_blob(bytes(2**20)), 4096) is None
