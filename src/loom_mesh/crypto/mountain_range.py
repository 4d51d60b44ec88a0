"""The peaks of a Merkle mountain range: one perfect tree per set bit of the leaf count, the largest first."""

from loom_mesh.crypto.hashing import hash_values


def hash_children(left: bytes, right: bytes) -> bytes:
    return hash_values("mountain", left, right)


def append_leaf(peaks: tuple[bytes, ...], leaf_index: int, leaf: bytes) -> tuple[bytes, ...]:
    while leaf_index & 1:
        peaks, leaf, leaf_index = peaks[:-1], hash_children(peaks[-1], leaf), leaf_index >> 1
    return (*peaks, leaf)


def hash_peaks(peaks: tuple[bytes, ...]) -> bytes:
    return hash_values("peaks", peaks)
