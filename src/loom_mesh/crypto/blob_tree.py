"""A byte stream as a tree of content-addressed blobs, so that each chunk can be fetched and verified alone.

Leaves are chunks of the stream. An index blob is one byte with its height, followed by its children's digests.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_bytes

MIN_PARALLEL_CHUNK_BYTES = 2**18
HASH_THREAD_COUNT = 8

Buffer = bytes | memoryview


def split_chunks(buffers: Iterable[Buffer], chunk_bytes: int) -> Iterator[Buffer]:
    """Yield chunks of `chunk_bytes`, and a shorter last one. Only chunks that span two buffers are copied."""
    remainder = b""
    for buffer in buffers:
        view = memoryview(buffer).cast("B")
        offset = -len(remainder) % chunk_bytes
        remainder += view[:offset]
        if len(view) < offset:
            continue
        if remainder:
            yield remainder
        end = len(view) - (len(view) - offset) % chunk_bytes
        for start in range(offset, end, chunk_bytes):
            yield view[start : start + chunk_bytes]
        remainder = bytes(view[end:])
    if remainder:
        yield remainder


def build_index_blobs(buffers: Iterable[Buffer], chunk_bytes: int) -> list[bytes]:
    """Return the index blobs of a non-empty stream. The last one is the root."""
    chunks = split_chunks(buffers, chunk_bytes)
    digests: list[bytes] = []
    if chunk_bytes < MIN_PARALLEL_CHUNK_BYTES:
        digests.extend(map(hash_bytes, chunks))
    else:
        with ThreadPoolExecutor(HASH_THREAD_COUNT) as pool:
            pending: Iterable[bytes] = ()
            while batch := list(itertools.islice(chunks, 8 * HASH_THREAD_COUNT)):
                previous, pending = pending, pool.map(hash_bytes, batch)  # It runs while the next batch is read.
                digests.extend(previous)
            digests.extend(pending)
    return build_index_over_digests(digests, chunk_bytes)


def build_index_over_digests(digests: list[bytes], chunk_bytes: int) -> list[bytes]:
    blobs: list[bytes] = []
    fan_out = (chunk_bytes - 1) // DIGEST_BYTES
    for height in itertools.count(1):
        starts = range(0, len(digests), fan_out)
        level = [bytes([height]) + b"".join(digests[start : start + fan_out]) for start in starts]
        blobs += level
        if len(level) <= 1:
            break
        digests = [hash_bytes(blob) for blob in level]
    return blobs


def parse_index_blob(blob: bytes) -> tuple[bool, list[bytes]]:
    """Return whether the children are leaves, and their digests."""
    return blob[0] == 1, [blob[start : start + DIGEST_BYTES] for start in range(1, len(blob), DIGEST_BYTES)]


def read_chunks(root: bytes, read_blob: Callable[[bytes], bytes]) -> Iterator[bytes]:
    has_leaves, children = parse_index_blob(read_blob(root))
    for digest in children:
        if has_leaves:
            yield read_blob(digest)
        else:
            yield from read_chunks(digest, read_blob)
