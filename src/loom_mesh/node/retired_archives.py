"""Opens the runs that migrations have left in a data directory, so that the node serves them."""

import contextlib
import logging

import msgspec

from loom_mesh.chain.transition import ChainRules
from loom_mesh.migration.released_archive import ReleasedArchive
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import Store
from loom_mesh.stored_runs.genesis_2 import records

logger = logging.getLogger(__name__)


def _open_archive(directory: DataDirectory, store: Store) -> tuple[bytes, Archive]:
    if directory.read_genesis_header().version != records.RELEASED_VERSION:
        return (genesis := read_genesis(directory)).run_id, Archive(ChainRules(genesis), store)
    released = msgspec.json.decode(directory.genesis_path.read_text(encoding="utf-8-sig"), type=records.Genesis)
    return released.run_id, ReleasedArchive(ChainRules(read_genesis(DataDirectory(directory.path))), store, released)


def open_retired_archives(directory: DataDirectory, resources: contextlib.ExitStack) -> dict[bytes, Archive]:
    """Return read-only archives by run id. The node fetches an unreadable run from its peers."""
    archives = []
    for path in sorted(directory.path.glob(f"genesis-{'[0-9a-f]' * 16}.json")):
        run = DataDirectory(directory.path, bytes.fromhex(path.stem.removeprefix("genesis-")))
        try:
            archives.append(_open_archive(run, resources.enter_context(run.open_store(read_only=True))))
        except (OSError, ValueError) as error:
            logger.warning("cannot open the retired run of %s: %s", path, error)
    return dict(archives)
