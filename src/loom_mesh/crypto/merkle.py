"""Binary Merkle trees with inclusion proofs. Nodes are as long as leaves, which are padded to a power of two."""

from collections.abc import Sequence

from loom_mesh.crypto.hashing import hash_values


def _hash_children(left: bytes, right: bytes) -> bytes:
    return hash_values("merkle", left, right)[: len(left)]


def build_merkle_tree(leaves: Sequence[bytes]) -> tuple[bytes, list[bytes]]:
    """Return the root and the proof of each leaf, which is the concatenation of its path's siblings."""
    depth = (len(leaves) - 1).bit_length()
    level = [*leaves, *[bytes(len(leaves[0]))] * (2**depth - len(leaves))]
    proofs = [b""] * len(leaves)
    for height in range(depth):
        proofs = [proof + level[(index >> height) ^ 1] for index, proof in enumerate(proofs)]
        level = list(map(_hash_children, level[::2], level[1::2]))
    return level[0], proofs


def compute_merkle_root(leaf: bytes, index: int, leaf_count: int, proof: bytes) -> bytes | None:
    """Return the root of the tree in which `proof` places `leaf` at `index`, or None if there is no such tree."""
    if not 0 <= index < leaf_count or len(proof) != len(leaf) * (leaf_count - 1).bit_length():
        return None
    for height, start in enumerate(range(0, len(proof), len(leaf))):
        sibling = proof[start : start + len(leaf)]
        leaf = _hash_children(sibling, leaf) if index >> height & 1 else _hash_children(leaf, sibling)
    return leaf
