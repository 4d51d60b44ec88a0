"""Downloads the entries of a retired run of genesis version 2, which has no proofs of single epochs.

Parent hashes link the blocks backwards from the one that the successor continues. A certificate needs the registry of
its epoch, so a second pass verifies those forwards. Only then does an entry count as held. Both passes resume.
"""

import functools
from collections.abc import Callable

from loom_mesh.chain.transition import ChainError
from loom_mesh.migration.released_archive import ReleasedArchive
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.storage.archive import decode_value
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.stored_runs.genesis_2.ledger import Ledger
from loom_mesh.sync.downloads import Channel

PARALLEL_ENTRY_COUNT = 16
EPOCHS_PER_STEP = 64
MAX_BYTES_WITHOUT_BODY = 1 << 17  # Of an entry. Its manifest has a few digests for each of up to 256 slices.


def _get_linked_key(epoch: int) -> str:
    return f"linked_entry/{epoch}"


def _is_linked(entry: records.LedgerEntry, block_hash: bytes) -> bool:
    block = entry.block
    return records.hash_record(block) == entry.certificate.digest == block_hash and records.has_valid_digests(entry)


class ReleasedLedgerDownload:
    def __init__(self, outbox: Outbox, archive: ReleasedArchive, channel: Channel, on_done: Callable[[], None]) -> None:
        self._outbox, self._archive, self._channel, self._on_done = outbox, archive, channel, on_done
        self._is_active = self._is_waiting = False  # It waits for its next step, a job or a sync.
        self._replies: dict[int, tuple[bytes, bytes] | None] = {}  # By requested epoch: the source and its data.
        self._sources: dict[int, bytes] = {}  # By epoch, until its certificate is verified.
        self._reset_passes()

    def start(self) -> None:
        self._is_active = True
        self._continue_download()

    def cancel(self) -> None:
        """The owner cancels the fetches of the channel."""
        self._is_active = False
        self._replies = {epoch: reply for epoch, reply in self._replies.items() if reply}

    def _reset_passes(self) -> None:
        self._next_epoch, self._next_hash = self._archive.last_epoch, self._archive.last_hash  # Of the first pass.
        self._ledger: Ledger | None = None  # Of the second.

    def _continue_download(self) -> None:
        if self._is_waiting or not self._is_active:
            return
        if self._next_epoch:
            self._link_entries()
        else:
            self._is_waiting, self._ledger = True, (ledger := self._ledger or Ledger(self._archive.released_genesis))
            job = functools.partial(self._verify_entries, ledger)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, self._store_entries)

    def _wait_for_sync(self) -> None:
        def resume_download() -> None:
            self._is_waiting = False
            self._continue_download()

        self._is_waiting = True
        self._outbox.call_when_synced(resume_download)

    def _read_linked_entry(self, epoch: int) -> records.LedgerEntry | None:
        return self._archive.read_value(_get_linked_key(epoch), records.LedgerEntry)

    def _list_stored_entries(self, epoch: int) -> list[records.LedgerEntry]:
        return list(filter(None, (self._archive.find_released_entry(epoch), self._read_linked_entry(epoch))))

    def _take_next_entry(self) -> records.LedgerEntry | None:
        epoch, block_hash = self._next_epoch, self._next_hash
        if epoch not in self._replies:
            return next((entry for entry in self._list_stored_entries(epoch) if _is_linked(entry, block_hash)), None)
        if (reply := self._replies[epoch]) is None:
            return None
        source, data = reply
        if (entry := decode_value(data, records.LedgerEntry)) and _is_linked(entry, block_hash):
            del self._replies[epoch]
            self._sources[epoch] = source
            self._outbox.write_values({_get_linked_key(epoch): entry})
            return entry
        self._channel.exclude_source(source)
        self._replies = {key: item for key, item in self._replies.items() if not item or item[0] != source}
        return None

    def _link_entries(self) -> None:
        for _ in range(min(EPOCHS_PER_STEP, self._next_epoch)):
            if (entry := self._take_next_entry()) is None:
                self._request_entries()
                return
            self._next_epoch, self._next_hash = self._next_epoch - 1, entry.block.parent_hash
            self._channel.on_progress()
        self._wait_for_sync()

    def _request_entries(self) -> None:
        max_bytes = MAX_BYTES_WITHOUT_BODY + self._archive.released_genesis.plan.body_bytes
        for epoch in range(self._next_epoch, 0, -1)[:PARALLEL_ENTRY_COUNT]:
            if epoch not in self._replies and (epoch == self._next_epoch or not self._list_stored_entries(epoch)):
                self._replies[epoch] = None
                self._channel.fetch_chunk(epoch, b"", max_bytes, functools.partial(self._add_reply, epoch))

    def _add_reply(self, epoch: int, source: bytes, data: bytes) -> bool:
        self._replies[epoch] = source, data
        self._continue_download()
        return True

    def _verify_entries(self, ledger: Ledger) -> dict[int, records.LedgerEntry | None] | None:
        """Return the downloaded entries of the next epochs, each or None if its certificate is invalid.

        Return None if a record has been damaged since the first pass.
        """
        results: dict[int, records.LedgerEntry | None] = {}
        for epoch in range(ledger.epoch + 1, self._archive.last_epoch + 1)[:EPOCHS_PER_STEP]:
            linked, verified = self._read_linked_entry(epoch), self._archive.find_released_entry(epoch)
            if (entry := linked or verified) is None or entry.block.parent_hash != ledger.block_hash:
                return None
            if not verified or verified.block != entry.block:
                try:
                    ledger.verify_entry(entry)
                    results[epoch] = entry
                except ChainError:
                    results[epoch] = None
            ledger.apply_entry(entry)
        return results

    def _store_entries(self, results: dict[int, records.LedgerEntry | None] | None) -> None:
        """An entry with an invalid certificate stays missing, so the owner starts both passes again."""
        values: dict[str, object] = {}
        for epoch, entry in (results or {}).items():
            values[_get_linked_key(epoch)] = None
            if entry or self._archive.find_released_entry(epoch):  # A stored one belongs to a fork.
                values[f"entry/{epoch}"] = entry
            if (source := self._sources.pop(epoch, None)) and entry is None:
                self._channel.exclude_source(source)
        self._outbox.write_values(values)
        is_done = results is None or (self._ledger is not None and self._ledger.epoch == self._archive.last_epoch)
        self._wait_for_sync()
        if is_done:
            self._reset_passes()
        if self._is_active:
            self._channel.on_progress()
            if is_done:
                self._on_done()
