"""Stores `--training-data`, so that a restart without options, as by a service manager, finds the data."""

import logging
from pathlib import Path

import msgspec

from loom_mesh.learning.data.dataset import StoredLocations
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.files import write_atomic_file

logger = logging.getLogger(__name__)


def store_data_locations(directory: DataDirectory, locations: list[str]) -> None:
    """Only the owner can read the file, because a URL may hold a password."""
    locations = [item if is_url(item) else str(Path(item).expanduser().absolute()) for item in locations]
    try:
        write_atomic_file(directory.data_locations_path, msgspec.json.encode(locations), 0o600)
    except (OSError, UnicodeError) as error:
        logger.warning("cannot store --training-data, so the next start needs it again: %s", error)


def read_data_locations(directory: DataDirectory) -> list[str] | None:
    """Return the stored locations, without directories that no longer exist."""
    path = directory.data_locations_path
    try:
        locations = msgspec.json.decode(path.read_bytes(), type=list[str])
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ValueError(f"{path} is damaged ({error}); delete it, or pass --training-data") from None
    missing = [item for item in locations if not (is_url(item) or Path(item).is_dir())]
    for location in missing:
        logger.warning("ignoring the stored --training-data %s, which is not a directory", location)
    return StoredLocations(item for item in locations if item not in missing) or None
