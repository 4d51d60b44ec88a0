"""Ledger entries travel without the four digests that the receiver can compute, which are a sixth of a small entry."""

import msgspec

from loom_mesh.chain.records import (
    MAX_BITMAP_BYTES,
    Aggregate,
    Bitmap,
    Block,
    Body,
    Certificate,
    Digest,
    Index,
    Kind,
    LedgerEntry,
    Manifest,
    OptionalSignature,
    Record,
    Topic,
    hash_block,
)
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules, hash_body, hash_manifest
from loom_mesh.errors import ChainError


class _PackedEntry(Record, frozen=True):
    view: Index
    beacon_signature: OptionalSignature
    slices: Bitmap
    weights_root: Digest
    commit_view: Index
    aggregate: Aggregate
    body: Body
    manifest: Manifest


def count_max_entry_bytes(rules: ChainRules, parent: ChainState) -> int:
    return rules.genesis.plan.entry_bytes + min(MAX_BITMAP_BYTES, len(parent.registry))


def pack_entry(entry: LedgerEntry) -> bytes:
    block, certificate = entry.block, entry.certificate
    header = block.view, block.beacon_signature, block.slices, block.weights_root
    return msgspec.msgpack.encode(
        _PackedEntry(*header, certificate.topic.index, certificate.aggregate, entry.body, entry.manifest)
    )


def unpack_entry(rules: ChainRules, parent: ChainState, data: bytes) -> LedgerEntry:
    """Return the verified successor of `parent`. Raises ChainError."""
    epoch = parent.epoch + 1
    try:
        packed = msgspec.msgpack.decode(data, type=_PackedEntry)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ChainError(epoch, f"the downloaded entry is malformed: {error}") from error
    block = Block(
        epoch,
        packed.view,
        parent.block_hash,
        packed.beacon_signature,
        hash_body(packed.body),
        packed.slices,
        hash_manifest(packed.manifest),
        packed.weights_root,
        parent.state_root,
        parent.history_root,
    )
    certificate = Certificate(Topic(Kind.COMMIT, epoch, packed.commit_view), hash_block(block), packed.aggregate)
    entry = LedgerEntry(block, certificate, packed.body, packed.manifest)
    rules.verify_entry(parent, entry)
    return entry
