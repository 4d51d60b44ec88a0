"""Builds, merges and verifies parts. A part is one slice with the proof that its role's group has attested it."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from loom_mesh.chain.bitmaps import decode_mask, encode_mask
from loom_mesh.chain.records import (
    COMMITMENT_BYTES,
    PROOF_NODE_BYTES,
    Aggregate,
    Bitmap,
    Commitment,
    Record,
    SliceEntry,
    Statement,
)
from loom_mesh.chain.topology import Topology
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.crypto.merkle import build_merkle_tree, compute_merkle_root
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Learner, WeightedSlice

VERSION_BYTES = 2


class Part(Record, frozen=True):
    attestation: Aggregate
    contributors: Bitmap
    commitments: bytes
    proof: bytes
    payload: bytes


class Slice(NamedTuple):
    """The content of a verified part."""

    entry: SliceEntry
    payload: bytes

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
        return [Part(*header, proof, payload) for proof, payload in zip(self.proofs, self.payloads, strict=True)]


def _hash_payload(payload: bytes) -> bytes:
    return hash_bytes(payload)[:PROOF_NODE_BYTES]


def build_result(payloads: Sequence[bytes], contributors: int, commitments: bytes) -> RoleResult:
    root, proofs = build_merkle_tree(list(map(_hash_payload, payloads)))
    return RoleResult(Statement(root, encode_mask(contributors), commitments), payloads, proofs)


def merge_slices(learner: Learner, settings: EpochSettings, inputs: Sequence[Slice], is_last_round: bool) -> RoleResult:
    """The merge of slice `s` passes on the commitments of the groups that equal `s` modulo the slice count."""
    masks = [decode_mask(item.entry.contributors) for item in inputs]
    weighted = [WeightedSlice(item.payload, mask.bit_count()) for item, mask in zip(inputs, masks, strict=True)]
    commitments = sorted(
        (group, commitment)
        for entry, _ in inputs
        for group, commitment in entry.commitments
        if group % settings.slice_count == entry.slice_index
    )
    payload = learner.merge_slices(settings, weighted, is_last_round)
    return build_result([payload], sum(masks), b"".join(commitment for _, commitment in commitments))


def compute_statement(topology: Topology, output: int, part: Part) -> Statement | None:
    """Return what the attestation of `part` must sign, or None if its proof has the wrong length."""
    outputs = topology.list_outputs(topology.get_role(output))
    root = compute_merkle_root(_hash_payload(part.payload), outputs.index(output), len(outputs), part.proof)
    return None if root is None else Statement(root, part.contributors, part.commitments)


def extract_slice(topology: Topology, output: int, part: Part) -> Slice:
    slice_index, role, mask = output % topology.slice_count, topology.get_role(output), decode_mask(part.contributors)
    candidates = (
        [role] if role < topology.group_count else range(slice_index, topology.group_count, topology.slice_count)
    )
    commitments: tuple[tuple[int, Commitment], ...] = tuple(
        (group, part.commitments[index * COMMITMENT_BYTES : (index + 1) * COMMITMENT_BYTES])
        for index, group in enumerate(group for group in candidates if mask >> group & 1)
    )
    return Slice(SliceEntry(slice_index, hash_bytes(part.payload), part.contributors, commitments), part.payload)
