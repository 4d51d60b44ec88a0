"""Opening the data that a `DataConfig` describes."""

import functools
from pathlib import Path

import msgspec

from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.directory import DirectoryDataset
from loom_mesh.learning.data.file_store import is_url, open_file_store
from loom_mesh.learning.data.sampling import Dataset
from loom_mesh.learning.data.shards import ShardDataset, read_manifest, read_tokenizer_definition
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.data.tokenizer import (
    BYTE_VOCABULARY_SIZE,
    TokenizerDefinition,
    create_byte_tokenizer_definition,
)


def open_dataset(config: DataConfig, vocabulary_size: int, location_override: str | Path | None = None) -> Dataset:
    """Open the data at `location_override` or `config.location`, and check it against `config.content_hash`."""
    if config.source == "synthetic":
        return SyntheticDataset(config.seed, vocabulary_size)
    location = resolve_location(config, location_override)
    if config.source == "directory":
        _check_vocabulary_size(location, BYTE_VOCABULARY_SIZE, vocabulary_size)
        return (_open_pinned_directory if config.content_hash else _open_directory)(config, location)
    store = open_file_store(location)
    manifest, _ = read_manifest(store, config)
    _check_vocabulary_size(location, manifest.vocabulary_size, vocabulary_size)
    return ShardDataset(store, manifest)


def pin_data_config(config: DataConfig, show_progress: bool = False) -> DataConfig:
    """Verify all of the data, and return `config` with its `content_hash` and an absolute `location`."""
    if config.source == "synthetic":
        return config
    location = resolve_location(config, None)
    if config.source == "directory":
        content_hash = _open_directory(config, location).content_hash
    else:
        store = open_file_store(location)
        manifest, content_hash = read_manifest(store, config)
        ShardDataset(store, manifest).verify_shards(show_progress)
    return msgspec.structs.replace(config, location=location, content_hash=content_hash)


def load_tokenizer_definition(
    config: DataConfig, vocabulary_size: int, location_override: str | Path | None = None
) -> TokenizerDefinition:
    """Return the run's tokenizer. Only prepared data is read for it, and only its manifest and tokenizer files."""
    if config.source != "shards":
        return create_byte_tokenizer_definition(vocabulary_size)
    store = open_file_store(resolve_location(config, location_override))
    manifest, _ = read_manifest(store, config)
    return read_tokenizer_definition(store, manifest)


def resolve_location(config: DataConfig, location_override: str | Path | None) -> str:
    location = str(location_override or config.location)
    if not is_url(location):
        return str(Path(location).expanduser().resolve())
    if config.source != "shards":
        raise DataError(f"{location=} is a URL, which requires data.source='shards', not {config.source!r}")
    return location


def _check_vocabulary_size(location: str, data_vocabulary_size: int, vocabulary_size: int) -> None:
    if vocabulary_size < data_vocabulary_size:
        raise DataError(
            f"the data at {location} has a vocabulary of {data_vocabulary_size} tokens, but the model has "
            f"{vocabulary_size=}"
        )


def _open_directory(config: DataConfig, location: str) -> DirectoryDataset:
    dataset = DirectoryDataset(Path(location), config.file_suffixes)
    config.check_content_hash(location, dataset.content_hash)
    return dataset


# A hash identifies the content, so nodes in one process, or forked from one, can share a single copy.
_open_pinned_directory = functools.lru_cache(maxsize=1)(_open_directory)
