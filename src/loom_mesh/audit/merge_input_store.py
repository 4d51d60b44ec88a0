"""Retains the inputs of this node's merges while an audit can need them.

They are on disk too, because lost inputs prevent the audit, and all members of a group can restart at once.
The node's own sketches only replace lost or withheld inputs, so they stay in memory.
"""

import itertools
from collections.abc import Sequence

import msgspec

from loom_mesh.audit.sampled_merge import MergeInput
from loom_mesh.chain.audit_cases import SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.parts import Part, Slice, list_input_leaves
from loom_mesh.chain.records import Record
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.merkle import build_merkle_tree
from loom_mesh.network.chunks import MERGE_INPUT_STREAM, ChunkKey
from loom_mesh.overlay.effects import Outbox
from loom_mesh.storage.archive import Archive

MAX_DAMAGED_SLOT_COUNT = 64  # A damaged record can read as absent, so only so many in a row show the end of the slots.


class _RetainedMerge(Record, frozen=True):
    epoch: int
    chunks: dict[bytes, bytes]  # Each encoded `MergeInput`, by the digest of its chunk key.


def create_input_key(epoch: int, input_root: bytes, slice_index: int, position: int) -> ChunkKey:
    """The merges of different slices of the same sketches have the same `input_root`."""
    return ChunkKey(MERGE_INPUT_STREAM, epoch, input_root + bytes([slice_index, position]))


def create_sketch_key(epoch: int, group: int, slice_index: int) -> ChunkKey:
    return ChunkKey(MERGE_INPUT_STREAM, epoch, bytes([group, slice_index]))


def _can_be_audited(state: ChainState, epoch: int) -> bool:
    is_sampled = any(case.merge_role and case.epoch == epoch for case in state.audits.pending)
    return is_sampled or epoch > state.epoch - SAMPLING_DELAY_EPOCHS


def _get_record_key(slot: int) -> str:
    return f"merge_inputs/{slot}"


class MergeInputStore:
    def __init__(self, outbox: Outbox, archive: Archive) -> None:
        self._outbox = outbox
        self._merges: dict[int, _RetainedMerge] = {}  # By slot.
        self._sketches: dict[ChunkKey, Part] = {}
        slot = end_slot = 0
        while slot < end_slot + MAX_DAMAGED_SLOT_COUNT:
            if merge := archive.read_value(_get_record_key(slot), _RetainedMerge):
                self._merges[slot], end_slot = merge, slot + 1
            slot += 1

    def add_merge(self, state: ChainState, epoch: int, inputs: Sequence[Slice | None]) -> None:
        """Overwrite the first slot whose merge can no longer be sampled, and has no pending case."""
        self._merges = {slot: item for slot, item in self._merges.items() if _can_be_audited(state, item.epoch)}
        input_root, proofs = build_merkle_tree(list_input_leaves(inputs))
        chunks = {}
        for position, (item, proof) in enumerate(zip(inputs, proofs, strict=True)):
            if item:
                key = create_input_key(epoch, input_root, item.entry.slice_index, position)
                chunks[key.digest] = msgspec.msgpack.encode(MergeInput(item.part, proof))
        slot = next(itertools.filterfalse(self._merges.__contains__, itertools.count()))
        self._merges[slot] = _RetainedMerge(epoch, chunks)
        self._outbox.write_values({_get_record_key(slot): self._merges[slot]})

    def add_sketch(self, state: ChainState, epoch: int, group: int, parts: Sequence[Part]) -> None:
        self._sketches = {key: part for key, part in self._sketches.items() if _can_be_audited(state, key.index)}
        self._sketches |= {create_sketch_key(epoch, group, index): part for index, part in enumerate(parts)}

    def read_sketch(self, key: ChunkKey) -> bytes | None:
        return msgspec.msgpack.encode(self._sketches[key]) if key in self._sketches else None

    def read_chunk(self, key: ChunkKey) -> bytes | None:
        chunks = (item.chunks.get(key.digest) for item in self._merges.values() if item.epoch == key.index)
        return next(filter(None, chunks), None)
