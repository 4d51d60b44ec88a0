"""Compresses one blob for transfer. The receiver checks the result against the digest of the uncompressed bytes.

The first byte selects the encoding. Weights are float32 multiples of a power of two, which DEFLATE codes close to their
entropy only as integers, with each byte position in a block of its own.
"""

import zlib
from collections.abc import Sequence

import numpy as np

STORED = 0
DEFLATED = 1
BYTE_PLANES = 2
GRID_BIAS = 152  # Any other first byte, less this, is the binary exponent of the grid.
MAX_GRID_LEVEL = 2**24
WORD_BYTES = 4


def _deflate_blocks(encoding: int, blocks: Sequence[bytes]) -> bytes:
    pieces = [bytes([encoding])]
    for block in blocks:
        candidates = []
        for strategy in (zlib.Z_RLE, zlib.Z_HUFFMAN_ONLY):
            compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, strategy=strategy)
            candidates.append(compressor.compress(block) + compressor.flush(zlib.Z_SYNC_FLUSH))
        pieces.append(min(candidates, key=len))
    return b"".join(pieces)


def _split_planes(words: bytes) -> list[bytes]:
    return [words[offset::WORD_BYTES] for offset in range(WORD_BYTES)]


def _encode_grid(blob: bytes) -> bytes | None:
    with np.errstate(invalid="ignore"):
        values = np.frombuffer(blob, "<f4").astype(np.float64)
    if not np.isfinite(values).all() or not values.any() or np.signbit(values[values == 0]).any():
        return None
    fractions, exponents = np.frexp(values[values != 0])
    mantissas = (fractions * MAX_GRID_LEVEL).astype(np.int64)
    exponent = int((np.frexp((mantissas & -mantissas) / MAX_GRID_LEVEL)[1] - 1 + exponents).min())
    scaled = np.ldexp(values, -exponent)
    if exponent + GRID_BIAS > 255 or abs(scaled).max() >= MAX_GRID_LEVEL:
        return None
    levels = scaled.astype(np.int32)
    zigzag = (levels << 1) ^ (levels >> 31)
    return _deflate_blocks(exponent + GRID_BIAS, _split_planes(zigzag.astype("<i4").tobytes()))


def compress_blob(blob: bytes) -> bytes:
    """The result is at most one byte longer than `blob`."""
    candidates = [bytes([STORED]) + blob]
    has_words = len(blob) % WORD_BYTES == 0
    if has_words and (encoded := _encode_grid(blob)):
        return min(*candidates, encoded, key=len)
    if has_words:
        candidates.append(_deflate_blocks(BYTE_PLANES, _split_planes(blob)))
    return min(*candidates, _deflate_blocks(DEFLATED, [blob]), key=len)


def decompress_blob(data: bytes, max_bytes: int) -> bytes | None:
    """Return None if `data` is malformed or expands to more than `max_bytes`."""
    if not data:
        return None
    encoding, blob = data[0], data[1:]
    try:
        if encoding != STORED:
            blob = zlib.decompressobj(-zlib.MAX_WBITS).decompress(blob, max_bytes + 1)
    except zlib.error:
        return None
    if len(blob) > max_bytes or (encoding > DEFLATED and len(blob) % WORD_BYTES):
        return None
    if encoding <= DEFLATED:
        return blob
    words = np.frombuffer(blob, np.uint8).reshape(WORD_BYTES, -1).T.tobytes()
    if encoding == BYTE_PLANES:
        return words
    zigzag = np.frombuffer(words, "<i4")
    with np.errstate(over="ignore"):
        values = np.ldexp(((zigzag >> 1) ^ -(zigzag & 1)).astype(np.float64), encoding - GRID_BIAS)
        return bytes(values.astype("<f4").data)
