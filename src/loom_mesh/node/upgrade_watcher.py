"""Announces the staged release, learns that an upgrade has ended the run, and decides when that release takes over."""

import asyncio
import functools
import logging
import random
from pathlib import Path

import msgspec

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.api.status import STALL_EPOCH_COUNT
from loom_mesh.chain.records import Upgrade, list_part_digests
from loom_mesh.migration.upgrade import (
    BlockRecord,
    LastBlock,
    OutdatedLedgerError,
    encode_run_end,
    verify_run_end,
)
from loom_mesh.network.interface import Address
from loom_mesh.node.core import NodeCore
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.missed_blocks import download_missed_blocks, store_missed_blocks
from loom_mesh.node.releases import ActiveRelease, Release, probe_release, read_staged_release, write_release_file
from loom_mesh.node.upgrade_records import BLOCK_KINDS, MAX_RETRY_SECONDS, RecordKind, RecordPeers, UpgradeRecords

logger = logging.getLogger(__name__)

POLL_SECONDS = 1.0
MIN_IDLE_SECONDS = 5.0
_OUTDATED_NOTICE = (
    "a peer says that an upgrade has ended the run, but this node's ledger is too old to verify that; if the operator "
    "confirms it, follow the successor with `loom migrate --genesis URL --run-id ID` of the new release"
)
_MIGRATED_NOTICE = (
    "a peer says that a successor continues this run; if the operator confirms it, follow that with `loom migrate "
    "--genesis URL --run-id ID`"
)


def explain_upgrade(upgrade: Upgrade | None, staged: Release | None, has_ended: bool) -> str | None:
    staged_text = f"release {staged.version} (protocol {staged.protocol_version}) is staged" if staged else None
    if upgrade is None:
        return staged_text
    cause = f"the run {'has ended for' if has_ended else 'will move to'} protocol {upgrade.protocol_version}"
    if staged and staged.protocol_version == upgrade.protocol_version:
        return f"{cause}; {staged_text}, and takes over by itself"
    return (
        f"{cause}; install loom-mesh {upgrade.release} beside this release, and run `loom stage PATH` with the path of "
        "its `loom`"
    ) + (f"; only {staged_text}" if staged else "")


class UpgradeWatcher:
    def __init__(self, directory: DataDirectory, core: NodeCore, peers: RecordPeers) -> None:
        self._directory, self._core, self._peers, self._rules = directory, core, peers, core.archive.rules
        self._records = UpgradeRecords(directory, self._rules.genesis.run_id, peers)
        self._last = self._records.read_record(RecordKind.END, functools.partial(verify_run_end, self._rules))
        self._unverified_notice: str | None = None
        self._error: str | None = None
        self._staged: Release | None = None
        self.announce_release()

    def announce_release(self) -> None:
        """Call before the first registration, which would otherwise withdraw the readiness."""
        notice, state = self._error, self._core.ledger.state
        try:
            staged = read_staged_release(self._directory)
        except (OSError, ValueError) as error:
            staged, notice = None, str(error)
        self._staged = staged = staged if staged and staged.protocol_version > PROTOCOL_VERSION else None
        self._core.membership.update_profile(protocol_version=staged.protocol_version if staged else 0)
        scheduled = () if state.is_finished else state.pending_steering
        pending = (item.change for item in scheduled if isinstance(item.change, Upgrade))
        upgrade = self._last.upgrade if self._last else state.upgrade or next(pending, None)
        if not self._last and self._count_idle_seconds() > self._get_stall_seconds():
            notice = notice or self._unverified_notice
        has_ended = bool(self._last or state.upgrade)
        self._core.services.reporter.upgrade_notice = notice or explain_upgrade(upgrade, staged, has_ended)

    async def wait_for_takeover(self) -> None:
        """Return once the directory belongs to the staged release."""
        announcer = asyncio.create_task(self._announce_periodically())
        try:
            while not await self._try_hand_over():
                # Nodes in a pause ask their peers at growing intervals.
                is_asking = not (self._last or self._core.ledger.state.is_finished)
                delay = min(MAX_RETRY_SECONDS, self._count_idle_seconds() / 2) if is_asking or self._error else 0
                await asyncio.sleep(max(POLL_SECONDS, delay))
        finally:
            announcer.cancel()

    async def _announce_periodically(self) -> None:
        while True:
            await asyncio.sleep(POLL_SECONDS)
            self.announce_release()

    async def _try_hand_over(self) -> bool:
        """The node serves the ended run for as long as a stall takes to show, so that its peers can reach the end."""
        try:
            is_idle = self._count_idle_seconds() > self._get_stall_seconds()
            self._last = last = self._last or await self._find_last_block(is_idle)
            if last:
                await asyncio.to_thread(self._store_blocks, last)
            if (
                last
                and is_idle
                and (staged := self._staged)
                and staged.protocol_version == last.upgrade.protocol_version
                and await self._try_complete_store(last)
            ):
                await asyncio.to_thread(self._activate_release, staged, self._peers.list_public_addresses())
                return True
        except (OSError, ValueError) as error:
            self._error = f"cannot follow the upgrade: {error}"
        else:
            self._error = None
        return False

    def _count_idle_seconds(self) -> float:
        return self._core.services.progress.count_idle_seconds()

    def _get_stall_seconds(self) -> float:
        return max(MIN_IDLE_SECONDS, STALL_EPOCH_COUNT * self._core.local.timing.epoch_seconds)

    async def _find_last_block(self, is_idle: bool) -> LastBlock | None:
        state, archive = self._core.ledger.state, self._core.archive
        if state.upgrade:
            await self._wait_for_writes()
            entry = archive.read_entry(state.epoch)
            data = encode_run_end(await asyncio.to_thread(archive.read_parent_state, entry.block), entry)
            await asyncio.to_thread(self._records.write_record, RecordKind.END, data)
            return verify_run_end(self._rules, data)
        if state.is_finished or not is_idle:
            return None

        def verify_download(data: bytes) -> LastBlock:
            try:
                return verify_run_end(self._rules, data, trusted=state)
            except OutdatedLedgerError:
                self._unverified_notice = _OUTDATED_NOTICE
                raise

        addresses = self._peers.list_addresses()
        last = await self._records.download_record(RecordKind.END, addresses, self._rules.genesis, verify_download)
        may_ask = addresses and not (last or self._unverified_notice)
        if may_ask and await self._records.request_record(RecordKind.CONTINUED, random.choice(addresses), max_bytes=1):
            self._unverified_notice = _MIGRATED_NOTICE
        return last

    def _store_blocks(self, last: LastBlock) -> None:
        archive = self._core.archive
        for epoch, kind in zip(range(last.state.epoch, 0, -1), BLOCK_KINDS, strict=False):
            entry = None if self._records.get_path(kind).exists() else archive.find_entry(epoch)
            if entry and not archive.list_missing_parts(entry):
                parts = tuple(archive.read_blob(epoch, digest) for digest in list_part_digests(entry.manifest))
                self._records.write_record(kind, msgspec.msgpack.encode(BlockRecord(entry, parts)))

    async def _try_complete_store(self, last: LastBlock) -> bool:
        core, records, addresses = self._core, self._records, self._peers.list_addresses()
        blocks = await download_missed_blocks(records, self._rules, core.tip.state, last, addresses)
        # Only the next release can verify that record. If it is false, that release downloads the blocks.
        if blocks is None and not await records.download_record(
            RecordKind.START, addresses, self._rules.genesis, bytes
        ):
            return False
        store_missed_blocks(core.archive, core.services.writer, core.services.votes, last, blocks or ())
        await self._wait_for_writes()
        return True

    async def _wait_for_writes(self) -> None:
        is_synced = asyncio.Event()
        self._core.services.writer.call_when_synced(is_synced.set)
        await is_synced.wait()

    def _activate_release(self, staged: Release, peer_addresses: list[Address]) -> None:
        release = probe_release(Path(staged.executable))
        if release.protocol_version != staged.protocol_version:
            raise ValueError(f"{staged.executable} now has protocol {release.protocol_version}; repeat `loom stage`")
        active = ActiveRelease(release, self._rules.genesis.seed, tuple(peer_addresses))
        write_release_file(self._directory.active_release_path, active)
