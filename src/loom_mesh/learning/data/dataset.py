"""Opening the dataset that a `DataConfig` describes."""

import functools
from pathlib import Path

import msgspec

from loom_mesh.learning.data.config import DataConfig, DataError
from loom_mesh.learning.data.directory import BYTE_VOCABULARY_SIZE, DirectoryDataset
from loom_mesh.learning.data.sampling import Dataset
from loom_mesh.learning.data.synthetic import SyntheticDataset


def open_dataset(config: DataConfig, vocabulary_size: int, location_override: str | Path | None = None) -> Dataset:
    """Open the data at `location_override` or `config.location`, and check it against `config.content_hash`."""
    if config.source == "synthetic":
        return SyntheticDataset(config.seed, vocabulary_size)
    location = str(location_override or config.location)
    if not config.content_hash:
        return DirectoryDataset(Path(location).expanduser(), config.file_suffixes, vocabulary_size)
    return _open_pinned_directory(config, vocabulary_size, location)


def pin_data_config(config: DataConfig) -> DataConfig:
    """Return `config` with an absolute `location` and the `content_hash` of the data there, for a new genesis."""
    if config.source == "synthetic":
        return config
    directory = Path(config.location).expanduser().resolve()
    content_hash = DirectoryDataset(directory, config.file_suffixes, BYTE_VOCABULARY_SIZE).content_hash
    _check_content_hash(config, str(directory), content_hash)
    return msgspec.structs.replace(config, location=str(directory), content_hash=content_hash)


# The hash identifies the content, so nodes in one process, or forked from one, can share a single copy.
@functools.lru_cache(maxsize=1)
def _open_pinned_directory(config: DataConfig, vocabulary_size: int, location: str) -> Dataset:
    dataset = DirectoryDataset(Path(location).expanduser(), config.file_suffixes, vocabulary_size)
    _check_content_hash(config, location, dataset.content_hash)
    return dataset


def _check_content_hash(config: DataConfig, location: str, content_hash: str) -> None:
    if config.content_hash and content_hash != config.content_hash:
        raise DataError(
            f"the data at {location} has hash {content_hash}, but the run requires "
            f"data.content_hash={config.content_hash}; get an unmodified copy from the run's operator"
        )
