"""Opens a retired run from all stores of a data directory, so with the epochs that its node has downloaded."""

import contextlib
from collections.abc import Mapping

import msgspec

from loom_mesh.audit.run_readers import create_run_reader
from loom_mesh.chain.genesis import Predecessor
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.retired_archives import open_retired_archives
from loom_mesh.storage.archive import Archive, find_latest_epoch
from loom_mesh.storage.interface import Store
from loom_mesh.storage.retired_store import RetiredStore
from loom_mesh.stored_runs.interface import RunReader
from loom_mesh.sync.history.run_summary import create_summary, read_summary, verify_released_summary, verify_summary


class DownloadedStore(RetiredStore):
    """It ends no earlier than the epoch that the successor continues, even if the node holds only some segments."""

    def __init__(self, end: Predecessor, current: Store, earlier: Mapping[bytes, Archive]) -> None:
        stores = {run_id: archive.store for run_id, archive in earlier.items()}
        super().__init__(end.run_id, current, stores, end.late_proofs or ())
        own, self.own_epochs = earlier.get(end.run_id), range(0)  # The node has stored these as a member of that run.
        if own:
            self.own_epochs = range(own.read_first_epoch() + 1, find_latest_epoch(own.store) + 1)
        self._latest_epoch = max(end.epoch, self.own_epochs.stop - 1)

    def read_record(self, key: str) -> bytes | None:
        return msgspec.msgpack.encode(self._latest_epoch) if key == "latest_epoch" else super().read_record(key)


def open_downloaded_run(resources: contextlib.ExitStack, directory: DataDirectory, run_id: str) -> RunReader | None:
    """Return None unless the node has stored the summaries that link `run_id` to its current run."""
    current = resources.enter_context(directory.open_store(read_only=True))
    earlier, end = open_retired_archives(directory, resources), read_genesis(directory).predecessor
    ends = filter(None, (end, *(archive.rules.genesis.predecessor for archive in earlier.values())))
    has_late_proofs = any(item.late_proofs for item in ends) or any(map(Archive.read_late_proofs, earlier.values()))
    while end:
        summary = read_summary(store := DownloadedStore(end, current, earlier))
        if not summary and has_late_proofs and (own := earlier.get(end.run_id)):
            summary = create_summary(own, end) or b""  # The node has not started, and its own proofs may differ.
        is_selected = end.run_id.hex() == run_id
        if is_selected and (released_genesis := verify_released_summary(summary, end)):
            return create_run_reader(released_genesis, store)
        if not (verified := verify_summary(summary, end)):
            break
        if is_selected:
            return create_run_reader(verified[0], store)
        end = verified[0].predecessor
    return None
