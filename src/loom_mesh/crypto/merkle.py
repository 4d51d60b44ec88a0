"""Binary Merkle trees with inclusion proofs. Leaves are padded to a power of two."""

from collections.abc import Sequence

from loom_mesh.crypto.hashing import hash_values


def build_merkle_tree(leaves: Sequence[bytes]) -> tuple[bytes, list[tuple[bytes, ...]]]:
    """Return the root and the proof of each leaf."""
    depth = (len(leaves) - 1).bit_length()
    level = [*leaves, *[b""] * (2**depth - len(leaves))]
    proofs: list[tuple[bytes, ...]] = [()] * len(leaves)
    for height in range(depth):
        proofs = [(*proof, level[(index >> height) ^ 1]) for index, proof in enumerate(proofs)]
        level = [hash_values("merkle", *level[index : index + 2]) for index in range(0, len(level), 2)]
    return level[0], proofs


def verify_merkle_proof(root: bytes, leaf: bytes, index: int, leaf_count: int, proof: Sequence[bytes]) -> bool:
    if not 0 <= index < leaf_count or len(proof) != (leaf_count - 1).bit_length():
        return False
    for height, sibling in enumerate(proof):
        leaf = hash_values("merkle", *((sibling, leaf) if index >> height & 1 else (leaf, sibling)))
    return leaf == root
