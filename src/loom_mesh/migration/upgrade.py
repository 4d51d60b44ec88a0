"""The one successor of a run that an upgrade has ended, and the proofs of that end and of the successor's start.

The new release derives the successor from the last block alone, so every node gets the same run id. The nodes that the
block counted as ready are its founders. A founder with the last weights and an intact vote log gets the successor's
log, once. Every other node registers with a nonce before it votes.

A release with a new protocol must:
- keep `loom --version`, the options of `loom node`, `network.record_transfer` and the files of `node.releases`;
- freeze the previous rules in `stored_runs`, and add them to `migration.formats`;
- derive the same successor as every other release of that protocol, so the planner is part of the protocol.

The types here are the live ones. With the frozen `rules` of an ended run, states and entries have that version's types.
"""

from types import GenericAlias
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block
from loom_mesh.chain.records import (
    Certificate,
    Digest,
    Identity,
    Kind,
    LedgerEntry,
    Profile,
    Record,
    Upgrade,
    hash_public_key,
)
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import explain_missing_weights
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.errors import ChainError
from loom_mesh.migration.archive_source import convert_record
from loom_mesh.migration.formats import CHAIN_FORMATS
from loom_mesh.migration.successor import (
    create_registry_member,
    derive_successor,
    omit_unreachable_adoption,
    settle_adoption,
)

Value = TypeVar("Value")


class RunEnd(Record, frozen=True):
    entry: LedgerEntry
    encoded_parent_state: bytes


class BlockRecord(Record, frozen=True):
    entry: LedgerEntry
    parts: tuple[bytes, ...]  # Of the delta.


class SuccessorStart(Record, frozen=True):
    """Only the last weights yield `weights_root`. The certificate proves it, since its signature covers the run id."""

    weights_root: Digest
    certificate: Certificate  # Of the successor's first block.


class LastBlock(NamedTuple):
    parent: ChainState
    entry: LedgerEntry
    state: ChainState
    upgrade: Upgrade


class OutdatedLedgerError(ChainError):
    """Too few signers of the last block are in the registry that this node trusts."""


def decode_record(data: bytes, record_type: type[Value]) -> Value:
    try:
        return msgspec.msgpack.decode(data, type=record_type)
    except (UnicodeDecodeError, RecursionError, msgspec.DecodeError) as error:
        raise ValueError(f"the record is malformed: {error}") from None


def _decode_with_entry(version: int, data: bytes, field_type: Any) -> tuple[LedgerEntry, Any]:
    """Return the fields of a `RunEnd` or a `BlockRecord`."""
    record_type: Any = GenericAlias(tuple, (CHAIN_FORMATS[version].entry_type, field_type))
    entry, field = decode_record(data, record_type)
    return entry, field


def encode_run_end(parent: ChainState, entry: LedgerEntry) -> bytes:
    return msgspec.msgpack.encode(RunEnd(entry, parent.encode_fields()))


def decode_run_end(version: int, data: bytes) -> tuple[LedgerEntry, ChainState]:
    """Return the unverified last entry of a run of genesis `version`, and the state that its block names."""
    entry, encoded_parent = _decode_with_entry(version, data, bytes)
    return entry, CHAIN_FORMATS[version].decode_parent_state(entry.block, encoded_parent)


def verify_run_end(rules: ChainRules, data: bytes, trusted: ChainState | None = None) -> LastBlock:
    """Raise ValueError unless `data` proves an upgrade. Omit `trusted` only for a record that this node has stored."""
    entry, parent = decode_run_end(rules.genesis.version, data)
    if trusted and not can_skip_to_block(rules, trusted, parent, CertifiedBlock(entry.block, entry.certificate)):
        raise OutdatedLedgerError(entry.block.epoch, f"the registry of epoch {trusted.epoch} has not certified it")
    rules.verify_entry(parent, entry)
    if (state := rules.apply_entry(parent, entry)).upgrade is None:
        raise ChainError(state.epoch, "the block activates no upgrade")
    return LastBlock(parent, entry, state, state.upgrade)


def verify_block_record(rules: ChainRules, parent: ChainState, data: bytes) -> BlockRecord:
    """Raise ValueError unless `data` holds the certified block after `parent`, and its delta."""
    record = BlockRecord(*_decode_with_entry(rules.genesis.version, data, tuple[bytes, ...]))
    rules.verify_entry(parent, record.entry)
    digests = CHAIN_FORMATS[rules.genesis.version].list_part_digests(record.entry.manifest)
    if list(map(hash_bytes, record.parts)) != digests:
        raise ChainError(parent.epoch + 1, "the parts differ from the manifest of the block")
    return record


def derive_upgraded_genesis(rules: ChainRules, last: LastBlock) -> Genesis:
    """Use nothing but the chain: no late proof, loss or current address. `weights_root` is a placeholder."""
    genesis, state = rules.genesis, last.state
    chain_format = CHAIN_FORMATS[genesis.version]
    inheritance = chain_format.inherit_run(genesis, state)
    banned_hashes = {account.key_hash for account in inheritance.predecessor.accounts if account.is_banned}
    # The last block counts the readiness of its parent, and can withdraw it.
    founder_ids = [
        node_id
        for node_id in chain_format.list_ready_nodes(last.parent, last.upgrade)
        if hash_public_key(last.parent.accounts[node_id].identity.public_key) not in banned_hashes
    ]
    founders = [
        replace(
            create_registry_member(
                convert_record(account.identity, Identity),
                convert_record(account.profile, Profile),
                genesis.founder_addresses,
            ),
            reachability=account.profile.reachability,
        )
        for account in map(last.parent.accounts.__getitem__, founder_ids)
    ]
    founder_keys = {member.identity.transport_key for member in founders if member.address}
    adoption, is_activated = inheritance.predecessor.adoption, state.epoch < state.controls.adoption_epoch
    # Protocol 3 activates an upgrade although a scheduled adoption still waits for its weights.
    if adoption and not is_activated and explain_missing_weights(last.parent, founder_ids, adoption.source_epoch):
        adoption = None
    predecessor = replace(
        inheritance.predecessor,
        adoption=adoption,
        upgraded_version=genesis.version,
        addresses=tuple(item for item in genesis.founder_addresses.items() if item[0] not in founder_keys),
    )
    successor = derive_successor(inheritance._replace(predecessor=predecessor), founders, scheme=rules.scheme)
    successor = omit_unreachable_adoption(successor, inheritance)
    assert successor.predecessor is not None
    successor = replace(successor, predecessor=settle_adoption(successor.predecessor, inheritance.scheduled_adoption))
    # The seed draws the first groups. The last leader could try any number of block hashes, but has one beacon value.
    return replace(successor, seed=hash_values("upgrade", genesis.run_id, state.beacon))


def set_weights_root(successor: Genesis, weights_root: bytes) -> Genesis:
    assert successor.predecessor is not None
    return replace(successor, predecessor=replace(successor.predecessor, weights_root=weights_root))


def verify_successor_start(rules: ChainRules, data: bytes) -> Genesis:
    """Return `rules.genesis` with the `weights_root` that `data` proves, or raise ValueError."""
    start = decode_record(data, SuccessorStart)
    rules = ChainRules(set_weights_root(rules.genesis, start.weights_root), rules.scheme)
    state, topic = rules.create_initial_state(), start.certificate.topic
    verifier, quorum = rules.create_verifier(state), compute_quorum(len(state.registry))
    if topic.kind != Kind.COMMIT or not verifier.verify_certificate(start.certificate, state.registry, quorum):
        raise ChainError(1, f"the founders have not certified run {rules.genesis.run_id.hex()}")
    return rules.genesis
