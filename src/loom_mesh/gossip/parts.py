"""Builds, verifies and merges the attested parts of a stage's output."""

import functools
import math
import operator
from collections.abc import Sequence
from typing import NamedTuple

from loom_mesh.chain.bitmaps import decode_mask, encode_mask
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import Certificate, Commitment, Kind, Statement, Topic, hash_statement
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import Assignment
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.merkle import build_merkle_tree, verify_merkle_proof
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Learner, WeightedSlice
from loom_mesh.network.messages import Part

PART_HEADER_BYTES = 280


class StageResult(NamedTuple):
    statement: Statement
    parts: list[tuple[bytes, ...]]
    proofs: list[tuple[bytes, ...]]


def _hash_slices(slices: Sequence[bytes]) -> bytes:
    return hash_values("part", [hash_bytes(payload) for payload in slices])


def count_parts(plan: Plan, stage: int) -> int:
    return (*plan.fan_ins, plan.parts_per_slice)[stage]


def get_part_size(plan: Plan, stage: int) -> int:
    if stage == len(plan.fan_ins):
        return plan.delta_part_bytes + PART_HEADER_BYTES
    slice_bytes = plan.delta_slice_bytes if stage else plan.sketch_slice_bytes
    return math.prod(plan.fan_ins[stage + 1 :]) * slice_bytes + PART_HEADER_BYTES


def build_result(
    plan: Plan, stage: int, slices: Sequence[bytes], contributors: int, commitment: Commitment | None
) -> StageResult:
    if stage == len(plan.fan_ins):
        slices = plan.split_slice(slices[0])
    length = len(slices) // count_parts(plan, stage)
    parts = [tuple(slices[start : start + length]) for start in range(0, len(slices), length)]
    root, proofs = build_merkle_tree([_hash_slices(part) for part in parts])
    return StageResult(Statement(root, encode_mask(contributors), commitment), parts, proofs)


def merge_parts(
    learner: Learner, plan: Plan, settings: EpochSettings, group: int, inputs: Sequence[Part]
) -> StageResult:
    stage, slice_count = inputs[0].item.stage + 1, len(inputs[0].slices)
    masks = [decode_mask(part.statement.contributors) for part in inputs]
    slices = [
        learner.merge_slices(
            settings,
            [WeightedSlice(part.slices[offset], mask.bit_count()) for part, mask in zip(inputs, masks, strict=True)],
            stage == len(plan.fan_ins),
        )
        for offset in range(slice_count)
    ]
    commitment = next((part.statement.commitment for part in inputs if part.item.group == group), None)
    return build_result(plan, stage, slices, functools.reduce(operator.or_, masks), commitment)


def build_attestation(part: Part) -> Certificate:
    topic = Topic(Kind.ATTEST, part.item.epoch, part.item.stage, part.item.group)
    return Certificate(topic, hash_statement(part.statement), part.attestation)


def verify_part(verifier: Verifier, plan: Plan, assignment: Assignment, part: Part) -> bool:
    item = part.item
    leaf, part_count = _hash_slices(part.slices), count_parts(plan, item.stage)
    if not verify_merkle_proof(part.statement.output_root, leaf, item.part_index, part_count, part.proof):
        return False
    return verifier.verify_attestation(assignment, build_attestation(part))
