import itertools
import random

import pytest

from loom_mesh.crypto.blob_tree import MIN_PARALLEL_CHUNK_BYTES, build_index_blobs, read_chunks, split_chunks
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.merkle import build_merkle_tree, compute_merkle_root


def test_hash_values_separates_domains_and_value_boundaries():
    digests = {hash_values("a", b"bc"), hash_values("ab", b"c"), hash_values("a", b"b", b"c"), hash_values("a", "bc")}
    assert len(digests) == 4


@pytest.mark.parametrize("leaf_count", [1, 2, 3, 4, 5, 16])
def test_merkle_proof_binds_leaf_index_and_depth(leaf_count):
    leaves = [hash_values("leaf", index) for index in range(leaf_count)]
    root, proofs = build_merkle_tree(leaves)
    for index, proof in enumerate(proofs):
        for claimed_index in range(-1, 2 * leaf_count + 1):
            is_valid = compute_merkle_root(leaves[index], claimed_index, leaf_count, proof) == root
            assert is_valid == (claimed_index == index)
        assert compute_merkle_root(bytes(32), index, leaf_count, proof) != root
        assert compute_merkle_root(leaves[index], index, leaf_count, proof + root) is None
    assert (compute_merkle_root(root, 0, leaf_count, b"") == root) == (leaf_count == 1)


@pytest.mark.parametrize("seed", range(20))
def test_chunks_do_not_depend_on_buffer_boundaries(seed):
    generator = random.Random(seed)
    data = generator.randbytes(generator.choice([1, 99, 100, 101, 1000]))
    bounds = [0, *sorted(generator.choices(range(len(data) + 1), k=seed)), len(data)]
    chunks = split_chunks((data[start:end] for start, end in itertools.pairwise(bounds)), 100)
    assert list(map(bytes, chunks)) == [data[start : start + 100] for start in range(0, len(data), 100)]


@pytest.mark.parametrize(
    ("byte_count", "chunk_bytes"),
    [(1, 100), (300, 100), (301, 100), (901, 100), (2 * MIN_PARALLEL_CHUNK_BYTES + 1, MIN_PARALLEL_CHUNK_BYTES)],
)
def test_blob_tree_round_trip(byte_count, chunk_bytes):
    data = random.Random(0).randbytes(byte_count)
    index_blobs = build_index_blobs([data], chunk_bytes)
    blobs = {hash_bytes(blob): bytes(blob) for blob in [*split_chunks([data], chunk_bytes), *index_blobs]}
    assert max(map(len, blobs.values())) <= chunk_bytes
    assert b"".join(read_chunks(hash_bytes(index_blobs[-1]), blobs.__getitem__)) == data
