"""The `LedgerReplica` of the node's own run, whose entries travel packed."""

from collections.abc import Sequence

import msgspec

from loom_mesh.chain.records import Block, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.entries import count_max_entry_bytes, pack_entry, unpack_entry
from loom_mesh.sync.history.ledger_replica import PARALLEL_ENTRY_COUNT, LedgerReplica, StoreBatch


class _PackedImport:
    def __init__(self, archive: Archive, parent: ChainState, last_epoch: int) -> None:
        self._archive, self._parent, self._last_epoch = archive, parent, last_epoch

    @property
    def max_entry_bytes(self) -> int:
        return count_max_entry_bytes(self._archive.rules, self._parent)

    def list_next_epochs(self) -> Sequence[int]:
        return range(self._parent.epoch + 1, self._last_epoch + 1)[:PARALLEL_ENTRY_COUNT]

    def add_entry(self, data: bytes) -> StoreBatch:
        rules, parent = self._archive.rules, self._parent
        entry = unpack_entry(rules, parent, data)
        self._parent = rules.apply_entry(parent, entry)
        return StoreBatch(*self._archive.encode_entry(parent, entry, self._parent, is_latest=False))


class LiveReplica(LedgerReplica):
    def __init__(self, archive: Archive) -> None:
        self._archive, genesis = archive, archive.rules.genesis
        initial_root = genesis.predecessor.weights_root if genesis.predecessor else None
        super().__init__(archive.store, archive.layout, genesis.plan.chunk_bytes, initial_root)

    def find_part_digests(self, epoch: int) -> Sequence[bytes] | None:
        entry = self._archive.find_entry(epoch)
        return list_part_digests(entry.manifest) if entry else None

    def read_served_entry(self, epoch: int) -> bytes:
        return pack_entry(self._archive.read_entry(epoch))

    def has_state(self, epoch: int) -> bool:
        return self._archive.find_stored_state(epoch) is not None

    def decode_state_root(self, encoded_block: bytes) -> bytes:
        return msgspec.msgpack.decode(encoded_block, type=Block).state_root

    def create_import(self, epochs: range) -> _PackedImport:
        return _PackedImport(self._archive, self._archive.read_nearest_state(epochs.start - 1), epochs[-1])
