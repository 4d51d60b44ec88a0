"""The peaks of a Merkle mountain range: one perfect tree per set bit of the leaf count, the largest first."""

from collections.abc import Callable

import msgspec

from loom_mesh.crypto.hashing import hash_bytes, hash_values


def encode_new_nodes(peaks: tuple[bytes, ...], leaf_index: int, leaf: bytes) -> list[bytes]:
    """Return the inner nodes that a leaf completes, from the bottom up. Each is a blob whose digest is its hash."""
    nodes: list[bytes] = []
    while leaf_index >> len(nodes) & 1:
        right = hash_bytes(nodes[-1]) if nodes else leaf
        nodes.append(msgspec.msgpack.encode(("mountain", peaks[-1 - len(nodes)], right)))
    return nodes


def append_leaf(peaks: tuple[bytes, ...], leaf_index: int, leaf: bytes) -> tuple[bytes, ...]:
    nodes = encode_new_nodes(peaks, leaf_index, leaf)
    return (*peaks[: len(peaks) - len(nodes)], hash_bytes(nodes[-1]) if nodes else leaf)


def find_leaf(peaks: tuple[bytes, ...], leaf_count: int, leaf_index: int, read_blob: Callable[[bytes], bytes]) -> bytes:
    """Descend from a peak. `read_blob` must return only the blob that has the given digest."""
    height = (leaf_count ^ leaf_index).bit_length() - 1
    digest = peaks[(leaf_count >> height + 1).bit_count()]
    for level in reversed(range(height)):
        _, left, right = msgspec.msgpack.decode(read_blob(digest), type=tuple[str, bytes, bytes])
        digest = right if leaf_index >> level & 1 else left
    return digest


def read_leaf_path(
    peaks: tuple[bytes, ...], leaf_count: int, leaf_index: int, read_blob: Callable[[bytes], bytes]
) -> list[bytes]:
    """Return the inner nodes from a peak down to the leaf."""
    nodes = []

    def read_node(digest: bytes) -> bytes:
        nodes.append(read_blob(digest))
        return nodes[-1]

    find_leaf(peaks, leaf_count, leaf_index, read_node)
    return nodes


def hash_peaks(peaks: tuple[bytes, ...]) -> bytes:
    return hash_values("peaks", peaks)
