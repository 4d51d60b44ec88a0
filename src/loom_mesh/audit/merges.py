"""Recomputes a slice of the delta from its contributors' sketches, along the gossip topology."""

from collections.abc import Mapping, Sequence

from loom_mesh.chain.bitmaps import build_mask, decode_mask
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import LedgerEntry, Manifest
from loom_mesh.chain.topology import list_partners
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Learner, Update, WeightedSlice


def list_merged_groups(manifest: Manifest) -> tuple[int, ...]:
    """Return the groups that contribute to at least one slice."""
    masks = {decode_mask(item.contributors) for item in manifest if item}
    return tuple(group for group in range(len(manifest)) if any(mask >> group & 1 for mask in masks))


def recompute_slice(
    learner: Learner,
    fan_ins: Sequence[int],
    settings: EpochSettings,
    slice_index: int,
    sketches: Mapping[int, Sequence[bytes]],
) -> bytes | None:
    """`sketches` maps each contributing group to the slices of its sketch."""

    def compute_output(stage: int, group: int) -> WeightedSlice | None:
        if stage == 0:
            return WeightedSlice(sketches[group][slice_index if fan_ins else 0], 1) if group in sketches else None
        outputs = [compute_output(stage - 1, partner) for partner in list_partners(fan_ins, stage, group)]
        inputs = [output for output in outputs if output is not None]
        if not inputs:
            return None
        payload = learner.merge_slices(settings, inputs, stage == len(fan_ins))
        return WeightedSlice(payload, sum(item.weight for item in inputs))

    output = compute_output(len(fan_ins), slice_index)
    return None if output is None else output.payload


def recompute_parts(
    learner: Learner,
    plan: Plan,
    settings: EpochSettings,
    entry: LedgerEntry,
    slice_index: int,
    updates: Mapping[int, Update],
) -> list[bytes] | None:
    """Return the parts of a slice of `entry`, or None unless the epoch's `updates`, by group, reproduce its digests."""
    item = entry.manifest[slice_index]
    if item is None or (mask := decode_mask(item.contributors)) & ~build_mask(updates):
        return None
    sketches = {group: update.slices for group, update in updates.items() if mask >> group & 1}
    payload = recompute_slice(learner, plan.fan_ins, settings, slice_index, sketches)
    if payload is None or tuple(map(hash_bytes, parts := plan.split_slice(payload))) != item.digests:
        return None
    return parts
