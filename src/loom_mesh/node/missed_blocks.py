"""The last blocks of an upgraded run, for a node that lacks them. The successor may need its vote to start."""

import asyncio
import functools
from collections.abc import Sequence
from typing import NamedTuple

from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.migration.upgrade import BlockRecord, LastBlock, verify_block_record
from loom_mesh.network.interface import Address
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.node.upgrade_records import BLOCK_KINDS, UpgradeRecords
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.storage.archive import Archive


class MissedBlock(NamedTuple):
    parent: ChainState
    record: BlockRecord
    state: ChainState


async def download_missed_blocks(
    records: UpgradeRecords, rules: ChainRules, state: ChainState, last: LastBlock, addresses: Sequence[Address]
) -> list[MissedBlock] | None:
    """Return the blocks after `state`, none if it is too old for the records, or None if no peer has supplied one."""
    missing_count, blocks = last.state.epoch - state.epoch, []
    for kind in reversed(BLOCK_KINDS[:missing_count] if 0 < missing_count <= len(BLOCK_KINDS) else ()):
        verify_block = functools.partial(verify_block_record, rules, state)
        record = await asyncio.to_thread(records.read_record, kind, verify_block)
        if (record := record or await records.download_record(kind, addresses, rules.genesis, verify_block)) is None:
            return None
        parent, state = state, rules.apply_entry(state, record.entry)
        blocks.append(MissedBlock(parent, record, state))
    return blocks


def store_missed_blocks(
    archive: Archive, writer: StoreWriter, votes: VoteStore, last: LastBlock, blocks: Sequence[MissedBlock]
) -> None:
    """Each certificate can reveal a rolled-back log, which must be discarded before the store has the last weights."""
    for parent, record, _ in blocks:
        votes.inspect_entry(parent, record.entry)
    votes.inspect_entry(last.parent, last.entry)
    for parent, record, state in blocks:
        values, blobs = archive.encode_entry(parent, record.entry, state)
        writer.write_values(values, [*blobs, *record.parts])
