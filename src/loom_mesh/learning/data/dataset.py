"""Opening the data that a `DataConfig` describes."""

import functools
from collections.abc import Sequence
from pathlib import Path
from typing import TypeAlias

from msgspec import UNSET
from msgspec.structs import replace

from loom_mesh.learning.data.config import DataConfig, DataError, check_content_hash
from loom_mesh.learning.data.directory import DirectoryDataset
from loom_mesh.learning.data.file_store import ReplicatedStore
from loom_mesh.learning.data.mirror_cache import MirrorCache
from loom_mesh.learning.data.mixture import MixtureDataset
from loom_mesh.learning.data.sampling import Dataset
from loom_mesh.learning.data.shards import ShardDataset, has_manifest
from loom_mesh.learning.data.synthetic import SyntheticDataset
from loom_mesh.learning.data.tokenizer import (
    BYTE_VOCABULARY_SIZE,
    TokenizerDefinition,
    create_byte_tokenizer_definition,
)
from loom_mesh.learning.data.urls import create_public_url, is_url, redact_url

DataLocations: TypeAlias = str | Path | Sequence[str] | None  # Of several, the content hash selects one.


class StoredLocations(list[str]):
    """Locations given at an earlier start, or for earlier data. `data.location` remains a fallback."""


def open_dataset(
    config: DataConfig,
    vocabulary_size: int,
    location_override: DataLocations = None,
    cache_directory: Path | None = None,
    outage_timeout_seconds: float = 0.0,
    opening_timeout_seconds: float = 0.0,
) -> Dataset:
    """Open the data at `location_override` or `config.location`, and check it against the hashes in `config`.

    Reads from a mirror are kept in `cache_directory`, from which the data later opens without a request.
    While the mirrors are down, this call waits for `opening_timeout_seconds`, and a read for `outage_timeout_seconds`.
    """
    if config.source == "synthetic":
        return SyntheticDataset(config.seed, vocabulary_size)
    streams = open_token_streams(
        config, vocabulary_size, location_override, cache_directory, outage_timeout_seconds, opening_timeout_seconds
    )
    return MixtureDataset(streams, [item.weight for item in config.mixture]) if config.mixture else streams[0]


def open_token_streams(
    config: DataConfig,
    vocabulary_size: int,
    location_override: DataLocations,
    cache_directory: Path | None,
    outage_timeout_seconds: float,
    opening_timeout_seconds: float,
) -> Sequence[DirectoryDataset | ShardDataset]:
    """Return one stream for each component of data that is not synthetic."""
    locations = list_locations(config, location_override)
    if config.source == "directory":
        _check_vocabulary_size(locations[0], BYTE_VOCABULARY_SIZE, vocabulary_size)
        return [(_open_pinned_directory if config.content_hash else _open_directory)(config, locations[0])]
    store = ReplicatedStore(locations)
    store.outage_timeout_seconds = opening_timeout_seconds
    cache = MirrorCache(cache_directory) if cache_directory and is_url(store.location) else None
    datasets = _open_shards(config, store, cache)
    for dataset in datasets:
        _check_vocabulary_size(store.location, dataset.manifest.vocabulary_size, vocabulary_size)
        if not dataset.is_cached:
            dataset.probe_shards()
    store.outage_timeout_seconds = outage_timeout_seconds
    return datasets


def list_locations(config: DataConfig, location_override: DataLocations) -> list[str]:
    """Return the locations of the data, in the order in which a read tries them."""
    if config.source == "synthetic" or _is_mandatory(location_override):  # Mirrors must not hide a typo.
        location = list_overrides(location_override)[0] if _is_mandatory(location_override) else config.location
        return list(dict.fromkeys([_check_location(resolve_location(config, location)), *config.mirrors]))
    usable = [item for item in list_overrides(location_override) if config.source == "shards" or not is_url(item)]
    overrides = [_check_location(resolve_location(config, item)) for item in usable]
    default = resolve_location(config, config.location)
    if config.source == "directory":
        return [next((item for item in overrides if _has_data(config, item)), None) or _check_location(default)]
    has_directory = not is_url(default) and Path(default).is_dir()
    results = {item: _has_data(config, item) for item in [*overrides, *[default] * has_directory]}
    locations = [
        *(item for item, has_data in results.items() if has_data),
        *(item for item, has_data in results.items() if has_data is None),
        *[default] * is_url(default),
        *config.mirrors,
        *filter(is_url, overrides),  # Their data may be cached, or arrive later.
        *[default] * has_directory,
    ]
    return list(dict.fromkeys(locations)) or [_check_location(default)]


def _check_location(location: str) -> str:
    if not (is_url(location) or Path(location).is_dir()):
        raise FileNotFoundError(f"{location} is not a directory")
    return location


def _has_data(config: DataConfig, location: str) -> bool | None:
    """Return whether `location` has the hashes of `config`, or None for a mirror that fails."""
    try:
        if config.source == "directory":
            _open_pinned_directory(config, location)
            return True
        store = ReplicatedStore([location])
        return all(has_manifest(store, *item) for item in _get_manifest_hashes(config).items())
    except (DataError, OSError):
        return None if is_url(location) else False


def _get_manifest_hashes(config: DataConfig) -> dict[str, str]:
    """Return the content hashes by path prefix."""
    return {f"{item.directory}/": item.content_hash for item in config.mixture} or {"": config.content_hash}


def _open_shards(config: DataConfig, store: ReplicatedStore, cache: MirrorCache | None = None) -> list[ShardDataset]:
    hashes = _get_manifest_hashes(config)
    datasets = [ShardDataset(store, path_prefix, content_hash, cache) for path_prefix, content_hash in hashes.items()]
    if len({dataset.manifest.tokenizer_hash for dataset in datasets}) > 1:
        raise DataError(
            f"the components {list(hashes)} of data.mixture have different tokenizers; prepare all with the same "
            "--tokenizer, and all or none with --fill-in-middle-rate"
        )
    for dataset in datasets:
        dataset.row_offset = dict(config.row_offsets or ()).get(dataset.content_hash, 0)
    return datasets


def pin_data_config(config: DataConfig, show_progress: bool = False) -> DataConfig:
    """Verify all data at `location`, and return `config` with hashes, an absolute `location` and no credentials."""
    if config.row_offsets is not UNSET:
        raise DataError("data.row_offsets is set only by the chain; remove it")
    if config.source == "synthetic":
        return config
    location = resolve_location(config, config.location)
    if config.source == "directory":
        return replace(config, location=location, content_hash=_open_directory(config, location).content_hash)
    datasets = _open_shards(config, ReplicatedStore([location]))
    for dataset in datasets:
        dataset.read_tokenizer_definition()
        dataset.verify_shards(show_progress)
    return replace(
        config,
        location=create_public_url(location) if is_url(location) else location,
        mirrors=tuple(map(create_public_url, config.mirrors)),
        content_hash="" if config.mixture else datasets[0].content_hash,
        mixture=tuple(
            replace(item, content_hash=datasets[index].content_hash) for index, item in enumerate(config.mixture)
        ),
    )


def check_data_fits_model(config: DataConfig, vocabulary_size: int, sequence_length: int) -> None:
    """Raise DataError unless both splits of every component hold a sequence. Otherwise tasks fail on every node."""
    for index in range(len(config.mixture) or 1):
        mixture = config.mixture[index : index + 1]
        dataset = open_dataset(replace(config, mixture=mixture), vocabulary_size)
        try:
            dataset.sample_batch(b"", 1, sequence_length)
            dataset.get_validation_batch(1, sequence_length)
        except DataError as error:
            raise DataError("".join(f"data.mixture {item.directory!r}: " for item in mixture) + str(error)) from None


def count_training_tokens(config: DataConfig) -> list[int]:
    """Return the size of each component's training split. Synthetic data is unbounded, and has none."""
    if config.source == "synthetic":
        return []
    locations = list_locations(config, None)
    if config.source == "directory":
        return [_open_directory(config, locations[0]).training_token_count]
    return [dataset.training_token_count for dataset in _open_shards(config, ReplicatedStore(locations))]


def load_tokenizer_definition(
    config: DataConfig, vocabulary_size: int, location_override: DataLocations = None
) -> TokenizerDefinition:
    """Return the run's tokenizer. Only prepared data is read for it, and only its manifest and tokenizer files."""
    if config.source != "shards":
        return create_byte_tokenizer_definition(vocabulary_size)
    try:
        return _open_shards(config, ReplicatedStore(list_locations(config, location_override)))[
            0
        ].read_tokenizer_definition()
    except OSError as error:
        advice = "pass a mirror, or a directory with the run's manifest.json and tokenizer.json, as --training-data"
        raise DataError(f"cannot read the tokenizer: {error}; {advice}") from error


def list_overrides(location_override: DataLocations) -> list[str]:
    locations = [location_override] if isinstance(location_override, str | Path) else location_override or ()
    return [str(location) for location in locations if location]


def _is_mandatory(location_override: DataLocations) -> bool:
    return len(list_overrides(location_override)) == 1 and not isinstance(location_override, StoredLocations)


def resolve_location(config: DataConfig, location: str) -> str:
    if not is_url(location):
        return str(Path(location).expanduser().resolve())
    if config.source != "shards":
        raise DataError(f"the URL {redact_url(location)} requires data.source='shards', not {config.source!r}")
    return location


def _check_vocabulary_size(location: str, data_vocabulary_size: int, vocabulary_size: int) -> None:
    if vocabulary_size < data_vocabulary_size:
        raise DataError(
            f"the data at {location} has a vocabulary of {data_vocabulary_size} tokens, but the model has "
            f"{vocabulary_size=}"
        )


def _open_directory(config: DataConfig, location: str) -> DirectoryDataset:
    dataset = DirectoryDataset(Path(location), config.file_suffixes)
    check_content_hash(location, dataset.content_hash, config.content_hash)
    dataset.row_offset = dict(config.row_offsets or ()).get(dataset.content_hash, 0)
    return dataset


# A hash identifies the content, so nodes in one process, or forked from one, can share a single copy.
_open_pinned_directory = functools.lru_cache(maxsize=1)(_open_directory)
