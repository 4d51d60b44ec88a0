"""Builds, merges and verifies parts. A part is one slice with the proof that its role's group has attested it."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from loom_mesh.chain.bitmaps import decode_mask, encode_mask
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import (
    COMMITMENT_BYTES,
    PROOF_NODE_BYTES,
    Aggregate,
    Bitmap,
    Certificate,
    Commitment,
    Kind,
    Record,
    ShortDigest,
    SliceEntry,
    Statement,
    Topic,
    hash_merge_input,
    hash_statement,
)
from loom_mesh.chain.topology import Topology
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.crypto.merkle import build_merkle_tree, compute_merkle_root
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Learner, WeightedSlice

VERSION_BYTES = 2
ABSENT_LEAF = bytes(PROOF_NODE_BYTES)


class Part(Record, frozen=True):
    attestation: Aggregate
    contributors: Bitmap
    commitments: bytes
    proof: bytes
    payload: bytes
    input_root: ShortDigest = b""


class Slice(NamedTuple):
    """A verified part."""

    entry: SliceEntry
    statement: Statement
    part: Part

    @property
    def payload(self) -> bytes:
        return self.part.payload

    @property
    def version(self) -> bytes:
        """Tells apart the outputs of a merge that was attested with different inputs. It is never zero."""
        digest = hash_bytes(msgspec.msgpack.encode(self.entry))
        return bytes([digest[0] | 1]) + digest[1:VERSION_BYTES]


class RoleResult(NamedTuple):
    statement: Statement
    payloads: Sequence[bytes]
    proofs: list[bytes]

    def list_parts(self, attestation: Aggregate) -> list[Part]:
        header = attestation, self.statement.contributors, self.statement.commitments
        pairs = zip(self.proofs, self.payloads, strict=True)
        return [Part(*header, proof, payload, self.statement.input_root) for proof, payload in pairs]


def _hash_payload(payload: bytes) -> bytes:
    return hash_bytes(payload)[:PROOF_NODE_BYTES]


def build_result(
    payloads: Sequence[bytes], contributors: int, commitments: bytes, input_root: bytes = b""
) -> RoleResult:
    root, proofs = build_merkle_tree(list(map(_hash_payload, payloads)))
    return RoleResult(Statement(root, encode_mask(contributors), commitments, input_root), payloads, proofs)


def list_input_leaves(inputs: Sequence[Slice | None]) -> list[bytes]:
    return [hash_merge_input(item.statement) if item else ABSENT_LEAF for item in inputs]


def merge_slices(
    learner: Learner, settings: EpochSettings, inputs: Sequence[Slice | None], is_last_round: bool
) -> RoleResult:
    """`inputs` has one item per input of the role, which is None if that is absent.

    The merge of slice `s` passes on the commitments of the groups that equal `s` modulo the slice count.
    """
    slices = list(filter(None, inputs))
    masks = [decode_mask(item.entry.contributors) for item in slices]
    weighted = [WeightedSlice(item.payload, mask) for item, mask in zip(slices, masks, strict=True)]
    commitments = sorted(
        (group, commitment)
        for item in slices
        for group, commitment in item.entry.commitments
        if group % settings.slice_count == item.entry.slice_index
    )
    payload = learner.merge_slices(settings, weighted, is_last_round)
    input_root, _ = build_merkle_tree(list_input_leaves(inputs))
    return build_result([payload], sum(masks), b"".join(commitment for _, commitment in commitments), input_root)


def parse_part(topology: Topology, output: int, part: Part) -> Slice | None:
    """Return None if `part` is malformed. The caller must verify that its attestation signs the result's statement."""
    slice_index, role, mask = output % topology.slice_count, topology.get_role(output), decode_mask(part.contributors)
    outputs = topology.list_outputs(role)
    root = compute_merkle_root(_hash_payload(part.payload), outputs.index(output), len(outputs), part.proof)
    candidates = (
        [role] if role < topology.group_count else range(slice_index, topology.group_count, topology.slice_count)
    )
    groups = [group for group in candidates if mask >> group & 1]
    if root is None or len(part.commitments) != len(groups) * COMMITMENT_BYTES:
        return None
    commitments: tuple[tuple[int, Commitment], ...] = tuple(
        (group, part.commitments[index * COMMITMENT_BYTES : (index + 1) * COMMITMENT_BYTES])
        for index, group in enumerate(groups)
    )
    entry = SliceEntry(slice_index, hash_bytes(part.payload), part.contributors, commitments, part.input_root)
    return Slice(entry, Statement(root, part.contributors, part.commitments, part.input_root), part)


def create_topic(assignment: Assignment, role: int) -> Topic:
    if (merge := role - assignment.era.group_count) < 0:
        return Topic(Kind.ATTEST, assignment.epoch, 0, role)
    return Topic(Kind.ATTEST, assignment.epoch, role, assignment.mergers[merge])


def create_attestation(assignment: Assignment, output: int, item: Slice) -> Certificate:
    topic = create_topic(assignment, assignment.era.exchange.topology.get_role(output))
    return Certificate(topic, hash_statement(item.statement), item.part.attestation)


def restore_statement(entries: Sequence[SliceEntry]) -> Statement:
    """Return the statement of the role whose outputs, in order, a manifest lists as `entries`."""
    root, _ = build_merkle_tree([entry.digest[:PROOF_NODE_BYTES] for entry in entries])
    commitments = b"".join(commitment for _, commitment in entries[0].commitments)
    return Statement(root, entries[0].contributors, commitments, entries[0].input_root)
