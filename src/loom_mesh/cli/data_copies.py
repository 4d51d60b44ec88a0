"""Verifies the local copies of a run's training data for `loom doctor`."""

import contextlib
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import ChangeTraining
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import StoredLocations, list_locations, pin_data_config
from loom_mesh.learning.data.shard_format import MANIFEST_FILE_NAME
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.disk import CorruptStoreError


def verify_data_copies(genesis: Genesis, directory: DataDirectory, overrides: list[str] | None) -> dict[Path, bool]:
    """Return for each local copy whether it could be verified. Raises ValueError or OSError if one is unusable."""
    results = {Path(item).expanduser().resolve(): False for item in overrides or () if not is_url(item)}
    steered = [(data, StoredLocations(overrides or ())) for data in _list_steered_data(genesis, directory)]
    for data, locations in [(genesis.config.data, overrides), *steered]:
        if data.source != "synthetic" and not is_url(location := list_locations(data, locations)[0]):
            pin_data_config(replace(data, location=location, mirrors=(), row_offsets=UNSET), show_progress=True)
            results[Path(location).resolve()] = True
    # A newcomer does not know the steered data yet, so a copy's own manifests can only show damage.
    for path in [path for path, is_verified in results.items() if not is_verified]:
        for manifest_path in path.rglob(MANIFEST_FILE_NAME):
            if (manifest_path.parent / "shards").is_dir():
                pin_data_config(DataConfig("shards", str(manifest_path.parent)), show_progress=True)
    return results


def read_stored_state(genesis: Genesis, directory: DataDirectory) -> ChainState:
    """Return the latest state of the node's store, or the initial one if that is missing or damaged."""
    state = (rules := ChainRules(genesis)).create_initial_state()
    with (
        contextlib.suppress(ChainError, CorruptStoreError, FileNotFoundError),
        directory.open_store(read_only=True) as store,
    ):
        archive = Archive(rules, store)
        state = archive.read_state(archive.read_latest_epoch())
    return state


def _list_steered_data(genesis: Genesis, directory: DataDirectory) -> list[DataConfig]:
    """Return the active and the scheduled data according to the node's store."""
    state = read_stored_state(genesis, directory)
    changes = [item.change for item in state.pending_steering if isinstance(item.change, ChangeTraining)]
    return list(dict.fromkeys(filter(None, [state.controls.data, *(change.data for change in changes)])))
