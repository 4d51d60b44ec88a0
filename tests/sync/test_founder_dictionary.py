import zlib

import pytest

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import create_genesis, create_member
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.blob_tree import split_chunks
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.sync.compression import compress_blob
from loom_mesh.sync.founder_dictionary import MARKER, FounderDictionary


@pytest.fixture(scope="module")
def genesis():
    keys = [NodeKey(hash_values("test key", index)) for index in range(200)]
    members = [create_member(key, f"node{index}", ("127.0.0.1", 1000 + index)) for index, key in enumerate(keys)]
    return create_genesis(RunConfig(), keys[0].public_key, members, b"seed")


def test_founders_keys_do_not_travel(genesis):
    data = ChainRules(genesis).create_initial_state().encode_fields()
    chunks = list(map(bytes, split_chunks([data], STATE_CHUNK_BYTES)))
    compressed = list(map(FounderDictionary(genesis).compress_chunk, chunks))
    assert [FounderDictionary(genesis).decompress_chunk(item, STATE_CHUNK_BYTES) for item in compressed] == chunks
    assert sum(map(len, compressed)) < sum(len(compress_blob(chunk)) for chunk in chunks) - 200 * 120


@pytest.mark.parametrize("node_id", [0, 2**32 - 1])
@pytest.mark.parametrize("body", [b"\xff" * 20, zlib.compress(bytes(2**20), wbits=-15)], ids=["malformed", "too long"])
def test_invalid_chunk_is_refused(genesis, node_id, body):
    assert FounderDictionary(genesis).decompress_chunk(MARKER + node_id.to_bytes(4) + body, STATE_CHUNK_BYTES) is None
