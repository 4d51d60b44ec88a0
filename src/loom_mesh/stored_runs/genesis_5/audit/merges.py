"""Recomputes a slice of the delta from its contributors' sketches, along the gossip topology."""

from collections.abc import Mapping, Sequence

from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.stored_runs.genesis_5.chain.bitmaps import build_mask, decode_mask
from loom_mesh.stored_runs.genesis_5.chain.epoch_records import Assignment
from loom_mesh.stored_runs.genesis_5.chain.records import SliceEntry
from loom_mesh.stored_runs.genesis_5.chain.topology import Topology
from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings
from loom_mesh.stored_runs.genesis_5.learning.interface import Learner, Update, WeightedSlice


def recompute_slice(
    learner: Learner,
    topology: Topology,
    settings: EpochSettings,
    slice_index: int,
    sketches: Mapping[int, Sequence[bytes]],
) -> bytes | None:
    """`sketches` maps each contributing group to the slices of its sketch. In a direct exchange, there is one."""

    def compute_output(role: int) -> WeightedSlice | None:
        if role < topology.group_count:
            return WeightedSlice(sketches[role][slice_index], 1 << role) if role in sketches else None
        inputs = list(filter(None, (compute_output(topology.get_role(item)) for item in topology.list_inputs(role))))
        if not inputs:
            return None
        payload = learner.merge_slices(settings, inputs, topology.get_stage(role) == topology.round_count)
        return WeightedSlice(payload, sum(item.contributors for item in inputs))

    role = topology.get_role(topology.delta_outputs[slice_index]) if topology.row_count else min(sketches, default=0)
    output = compute_output(role)
    return None if output is None else output.payload


def recompute_part(
    learner: Learner, assignment: Assignment, item: SliceEntry, updates: Mapping[int, Update]
) -> bytes | None:
    """Return the payload of `item`, or None unless the epoch's `updates`, by group, reproduce its digest."""
    if (mask := decode_mask(item.contributors)) & ~build_mask(updates):
        return None
    sketches = {group: update.slices for group, update in updates.items() if mask >> group & 1}
    topology = assignment.era.exchange.topology
    payload = recompute_slice(learner, topology, assignment.settings, item.slice_index, sketches)
    return payload if payload is not None and hash_bytes(payload) == item.digest else None
