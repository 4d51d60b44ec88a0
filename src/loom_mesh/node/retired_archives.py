"""Opens the runs that migrations have left in a data directory, so that the node serves them."""

import contextlib
import logging

from loom_mesh.audit.run_readers import open_run_reader
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.stored_runs.interface import RunReader

logger = logging.getLogger(__name__)


def open_retired_archives(directory: DataDirectory, resources: contextlib.ExitStack) -> dict[bytes, RunReader]:
    """Return read-only runs by run id. The node fetches an unreadable run from its peers."""
    readers = []
    for path in sorted(directory.path.glob(f"genesis-{'[0-9a-f]' * 16}.json")):
        run = DataDirectory(directory.path, bytes.fromhex(path.stem.removeprefix("genesis-")))
        try:
            store = resources.enter_context(run.open_store(read_only=True))
            readers.append(open_run_reader(path.read_bytes(), store))
        except (OSError, ValueError) as error:
            logger.warning("cannot open the retired run of %s: %s", path, error)
    return {reader.header.run_id: reader for reader in readers}
