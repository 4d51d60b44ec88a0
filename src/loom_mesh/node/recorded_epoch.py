"""The latest finalized epoch of which a data directory has evidence. Its store can be older, or empty."""

import contextlib

from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_ticket
from loom_mesh.node.known_mesh import read_known_mesh
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.disk import CorruptStoreError
from loom_mesh.storage.interface import VOTE_LOG_KEY
from loom_mesh.storage.record_mirror import read_mirror


def read_recorded_epoch(directory: DataDirectory, counts_last_vote: bool = True) -> int:
    """Return the latest epoch of the run of `directory` that its store, vote log, known-mesh.json or ticket records.

    A vote can be synced before the entry of its parent. Without `counts_last_vote`, that parent does not count, so
    the result exceeds the store's latest epoch only if the node has lost entries or has yet to download them.
    """
    epochs = [0]
    if log := decode_value(read_mirror(directory.store_path / VOTE_LOG_KEY) or b"", VoteLog):
        epochs.append(log.epoch - (1 if counts_last_vote else 2))
    if known := read_known_mesh(directory):
        epochs.append(known.epoch)
    if not directory.is_retired and (ticket := read_ticket(directory)):
        epochs.append(ticket.trusted_epoch)
    with contextlib.suppress(FileNotFoundError, CorruptStoreError), directory.open_store(read_only=True) as store:
        epochs.append(decode_value(store.read_record("latest_epoch") or b"", int) or 0)
    return max(epochs)
