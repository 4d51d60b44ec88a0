"""Keeps the records with which absent nodes follow the upgrade that has created this run.

They ask public nodes, so one that was restored or has joined later downloads the records, and each collects votes.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import random

import msgspec

from loom_mesh.chain.genesis import Predecessor
from loom_mesh.chain.reachability import is_public
from loom_mesh.migration.last_votes import EndCertificate
from loom_mesh.migration.upgrade import SuccessorStart, verify_successor_start
from loom_mesh.network.address_book import AddressBook
from loom_mesh.network.backoff import Backoff
from loom_mesh.network.interface import Address
from loom_mesh.node.core import NodeCore
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.upgrade_records import (
    BLOCK_KINDS,
    MAX_RETRY_SECONDS,
    PEERS_PER_ROUND,
    RecordKind,
    RecordPeers,
    UpgradeRecords,
)

logger = logging.getLogger(__name__)

POLL_SECONDS = 1.0
VOTE_ROUND_COUNT = 64
_COLLECTED_KIND = "collected"  # An empty file, so that a restart does not repeat those rounds.


class UpgradeProofs:
    def __init__(self, directory: DataDirectory, core: NodeCore, book: AddressBook, peers: RecordPeers) -> None:
        self._directory, self._core, self._book, self._peers = directory, core, book, peers
        self._rules = core.archive.rules

    async def complete_records(self) -> None:
        if not ((predecessor := self._rules.genesis.predecessor) and predecessor.upgraded_version):
            return
        records = UpgradeRecords(self._directory, predecessor.run_id, self._peers)
        for attempt in itertools.count():
            try:
                if await self._try_complete_records(records, predecessor):
                    return
            except OSError as error:
                logger.debug("cannot store the records of the upgrade: %s", error)
            await asyncio.sleep(Backoff().compute_delay(POLL_SECONDS, attempt, MAX_RETRY_SECONDS))

    async def _try_complete_records(self, records: UpgradeRecords, predecessor: Predecessor) -> bool:
        genesis, decode_end = self._rules.genesis, functools.partial(EndCertificate, predecessor, self._rules.scheme)
        if end := await asyncio.to_thread(records.read_record, RecordKind.END, decode_end):
            await asyncio.to_thread(self._store_own_vote, records, end)
        while not self._core.ledger.state.epoch and not genesis.inherited_state.is_finished:
            await asyncio.sleep(POLL_SECONDS)
        has_start = await asyncio.to_thread(self._store_start, records, predecessor)
        while not ((record := self._book.own_record) and is_public(record.reachability)):
            await asyncio.sleep(POLL_SECONDS)
        addresses = self._peers.list_addresses()
        if not end and (end := await records.download_record(RecordKind.END, addresses, genesis, decode_end)):
            await asyncio.to_thread(self._store_own_vote, records, end)
        if not (
            end
            and (has_start or await records.download_record(RecordKind.START, addresses, genesis, self._verify_start))
        ):
            return False
        if not records.get_path(_COLLECTED_KIND).exists():
            await self._collect_votes(records, end)
            await asyncio.to_thread(records.write_record, _COLLECTED_KIND, b"")
        return True

    def _store_own_vote(self, records: UpgradeRecords, end: EndCertificate) -> None:
        end.add_own_vote(self._book.key)
        records.read_record(RecordKind.VOTES, end.add_votes)
        self._store_votes(records, end)

    def _store_votes(self, records: UpgradeRecords, end: EndCertificate) -> None:
        for kind, data in ((RecordKind.VOTES, end.encode_votes()), (RecordKind.END, end.encode_run_end())):
            if records.read_record(kind, bytes) != data:
                records.write_record(kind, data)

    def _store_start(self, records: UpgradeRecords, predecessor: Predecessor) -> bool:
        """The first certificate lets absent nodes follow without weights. Return whether that record is stored."""
        if not records.read_record(RecordKind.START, self._verify_start):
            if not (entry := self._core.archive.find_entry(1)):
                return False
            start = SuccessorStart(predecessor.weights_root, entry.certificate)
            records.write_record(RecordKind.START, msgspec.msgpack.encode(start))
        for kind in BLOCK_KINDS:
            with contextlib.suppress(OSError):  # Windows refuses while the server reads it.
                records.get_path(kind).unlink()
        return True

    def _verify_start(self, data: bytes) -> bool:
        if verify_successor_start(self._rules, data) != self._rules.genesis:
            raise ValueError("the record proves the start of another successor")
        return True

    async def _collect_votes(self, records: UpgradeRecords, end: EndCertificate) -> None:
        """Ask new peers first. Public ones pass on the votes of theirs, so they are asked again."""
        answered: set[Address] = set()
        for _ in range(VOTE_ROUND_COUNT):
            if end.is_complete:
                return
            addresses = sorted(self._peers.list_addresses(), key=lambda item: (item in answered, random.random()))
            received_bytes = 0
            for address in addresses[:PEERS_PER_ROUND]:
                if data := await records.request_record(RecordKind.VOTES, address, end.max_votes_bytes):
                    answered.add(address)
                    received_bytes += len(data)
                    with contextlib.suppress(ValueError):
                        if await asyncio.to_thread(end.add_votes, data):
                            await asyncio.to_thread(self._store_votes, records, end)
            local = self._core.local
            await asyncio.sleep(local.timing.epoch_seconds * max(1, received_bytes / local.plan.upgrade_record_bytes))
