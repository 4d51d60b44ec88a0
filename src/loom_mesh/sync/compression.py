"""Compresses one blob for transfer. The receiver checks the result against the digest of the uncompressed bytes.

The first byte is a word size, or 0 for no compression. DEFLATE codes arrays of words close to their entropy only with
each byte position in a block of its own. 16-bit words are zigzag-coded first, so that the sign is coded once.
"""

import zlib

import numpy as np

WORD_SIZES = (1, 2, 4)
SAMPLE_BYTES = 4096  # This prefix of a blob selects its word size.


def _encode_planes(blob: bytes, word_bytes: int) -> bytes:
    if word_bytes == 2:
        levels = np.frombuffer(blob, "<i2")
        blob = ((levels << 1) ^ (levels >> 15)).astype("<i2").tobytes()
    compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, strategy=zlib.Z_RLE if word_bytes > 1 else zlib.Z_FILTERED)
    planes = (blob[offset::word_bytes] for offset in range(word_bytes))
    return bytes([word_bytes]) + b"".join(
        compressor.compress(plane) + compressor.flush(zlib.Z_SYNC_FLUSH) for plane in planes
    )


def compress_blob(blob: bytes) -> bytes:
    """The result is at most one byte longer than `blob`."""
    sizes = (size for size in WORD_SIZES if len(blob) % size == 0)
    sample = min((_encode_planes(blob[:SAMPLE_BYTES], size) for size in sizes), key=len)
    return min(b"\0" + blob, sample if len(blob) <= SAMPLE_BYTES else _encode_planes(blob, sample[0]), key=len)


def decompress_blob(data: bytes, max_bytes: int) -> bytes | None:
    """Return None if `data` is malformed or expands to more than `max_bytes`."""
    if not data or data[0] not in (0, *WORD_SIZES):
        return None
    word_bytes, blob = data[0] or 1, data[1:]
    try:
        blob = zlib.decompressobj(-zlib.MAX_WBITS).decompress(blob, max_bytes + 1) if data[0] else blob
    except zlib.error:
        return None
    if len(blob) > max_bytes or len(blob) % word_bytes:
        return None
    blob = np.frombuffer(blob, np.uint8).reshape(word_bytes, -1).T.tobytes()
    if word_bytes == 2:
        zigzag = np.frombuffer(blob, "<u2")
        blob = ((zigzag >> 1) ^ -(zigzag & 1)).astype("<u2").tobytes()
    return blob
