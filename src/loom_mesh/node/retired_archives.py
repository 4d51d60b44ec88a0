"""Opens the runs that migrations have left in a data directory, so that the node serves them."""

import contextlib
import logging

from loom_mesh.chain.genesis import INITIAL_UPGRADES
from loom_mesh.chain.transition import ChainRules
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.storage.archive import Archive

logger = logging.getLogger(__name__)


def open_retired_archives(directory: DataDirectory, resources: contextlib.ExitStack) -> dict[bytes, Archive]:
    """Return read-only archives by run id. The node fetches an unreadable run from its peers."""
    archives = {}
    for _ in directory.path.glob("genesis-*.json"):
        if (predecessor := directory.find_predecessor()) is None:
            break
        directory = predecessor
        try:
            if directory.read_genesis_header().version in INITIAL_UPGRADES:
                genesis, store = read_genesis(directory), resources.enter_context(directory.open_store(read_only=True))
                archives[genesis.run_id] = Archive(ChainRules(genesis), store)
        except (OSError, ValueError) as error:
            logger.warning("cannot open the retired run of %s: %s", directory.genesis_path, error)
    return archives
