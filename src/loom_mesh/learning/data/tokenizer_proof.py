"""Links a tokenizer to the content hash of a run's shards, for a reader that has no access to them."""

import hashlib
from typing import NamedTuple

from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import DataLocations, list_locations
from loom_mesh.learning.data.file_store import ReplicatedStore
from loom_mesh.learning.data.shard_format import decode_manifest
from loom_mesh.learning.data.shards import ShardDataset
from loom_mesh.learning.data.tokenizer import TokenizerDefinition


class TokenizerProof(NamedTuple):
    """The contents of the first data set's manifest.json and tokenizer.json."""

    manifest: bytes
    tokenizer: bytes


def _get_content_hash(config: DataConfig) -> str:
    return config.mixture[0].content_hash if config.mixture else config.content_hash


def create_tokenizer_proof(config: DataConfig, location_override: DataLocations) -> TokenizerProof | None:
    if config.source != "shards":
        return None
    store = ReplicatedStore(list_locations(config, location_override))
    path_prefix = f"{config.mixture[0].directory}/" if config.mixture else ""
    dataset = ShardDataset(store, path_prefix, _get_content_hash(config))
    return TokenizerProof(dataset.manifest_content, dataset.read_tokenizer_definition().content)


def verify_tokenizer_proof(config: DataConfig, proof: TokenizerProof) -> TokenizerDefinition | None:
    """Return None unless `proof` holds the tokenizer of `config`."""
    if hashlib.sha256(proof.manifest).hexdigest() != _get_content_hash(config):
        return None
    manifest = decode_manifest(proof.manifest)
    if hashlib.sha256(proof.tokenizer).hexdigest() != manifest.tokenizer_hash:
        return None
    return TokenizerDefinition(proof.tokenizer, manifest.separator_token, manifest.separator_token_id)
