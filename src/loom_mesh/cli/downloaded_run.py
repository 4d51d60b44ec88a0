"""Opens a retired run from all stores of a data directory, so with the epochs that its node has downloaded."""

import contextlib
from collections.abc import Mapping

import msgspec

from loom_mesh.audit.run_readers import open_run_reader
from loom_mesh.errors import CorruptRecordError
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.retired_archives import open_retired_archives
from loom_mesh.storage.archive import LATE_PROOFS_KEY, decode_value, find_latest_epoch
from loom_mesh.storage.interface import Store
from loom_mesh.storage.retired_store import RetiredStore
from loom_mesh.stored_runs.interface import RunLink, RunReader, get_store
from loom_mesh.sync.history.run_summary import create_summary, open_summary, read_summary


class DownloadedStore(RetiredStore):
    """It ends no earlier than the epoch that the successor continues, even if the node holds only some segments."""

    def __init__(self, end: RunLink, current: Store, earlier: Mapping[bytes, RunReader]) -> None:
        stores = {run_id: get_store(reader) for run_id, reader in earlier.items()}
        super().__init__(end.run_id, current, stores, end.encoded_late_proofs)
        own, self.own_epochs = earlier.get(end.run_id), range(0)  # The node has stored these as a member of that run.
        if own:
            self.own_epochs = range(own.read_first_epoch() + 1, find_latest_epoch(get_store(own)) + 1)
        self._latest_epoch = max(end.epoch, self.own_epochs.stop - 1)

    def read_record(self, key: str) -> bytes | None:
        return msgspec.msgpack.encode(self._latest_epoch) if key == "latest_epoch" else super().read_record(key)


def open_downloaded_run(resources: contextlib.ExitStack, directory: DataDirectory, run_id: str) -> RunReader | None:
    """Return None unless the node has stored the summaries that link `run_id` to its current run."""
    current = resources.enter_context(directory.open_store(read_only=True))
    earlier = open_retired_archives(directory, resources)
    end = open_run_reader(directory.genesis_path.read_bytes(), current).header.predecessor
    ends = filter(None, (end, *(reader.header.predecessor for reader in earlier.values())))
    encoded_proofs = [item.encoded_late_proofs for item in ends]
    try:
        encoded_proofs += [get_store(reader).read_record(LATE_PROOFS_KEY) or b"" for reader in earlier.values()]
        has_late_proofs = any(decode_value(data, list) for data in encoded_proofs)
    except CorruptRecordError:  # The successor's genesis has the proofs that count.
        has_late_proofs = True
    while end:
        summary = read_summary(store := DownloadedStore(end, current, earlier))
        if not summary and has_late_proofs and (own := earlier.get(end.run_id)):
            summary = create_summary(own, end) or b""  # The node has not started, and its own proofs may differ.
        if (run := open_summary(summary, end, store)) is None:
            break
        if end.run_id.hex() == run_id:
            return run.reader
        end = run.reader.header.predecessor
    return None
