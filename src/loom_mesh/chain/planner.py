"""Derives group count, gossip rounds and message sizes from the traffic cap. It budgets the worst node."""

import math

from msgspec import Struct

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.thresholds import (
    MAX_ATTESTER_COUNT,
    compute_tail_probability,
    compute_threshold,
    count_hostile_nodes,
)
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.learning.epoch_settings import EpochSettings

BYTES_PER_PARAMETER = 4
UPLINK_BITS_PER_PARAMETER = 20e6 / 1.3e9
SILENT_FRACTION = 0.2
MIN_ATTESTATION_PROBABILITY = 0.99
MAX_DEFAULT_GROUP_COUNT = 64
CAP_BYTES_PER_GROUP = 40_000  # With less, a further group shrinks the sketches by more than its tokens gain.
MAX_PLANNED_DATAGRAM_BYTES = 1280  # The minimum MTU of IPv6.
DATAGRAM_OVERHEAD_BYTES = 48
SHORT_MESSAGE_BYTES = 54  # An offer, request or announcement in its datagram.
SIGNED_MESSAGE_BYTES = 142  # A vote or certificate in its datagram, without the signer bitmap.
SLICE_ENTRY_BYTES = 120  # Upper bound on an encoded SliceEntry without its digests.
ENTRY_HEADER_BYTES = 500  # Upper bound on a block and its certificate, without the signer bitmap.
JOIN_BYTES = 265
CHURN_PER_HOUR = 0.3
MAX_FLAT_COMMITTEE_SIZE = 72  # A root then receives about as many bytes as a lower aggregator would exchange.
SKETCH_SHARE = 0.52
# A node receives and sends its payload once. The rest is room to replace silent peers and to overlap two epochs.
PAYLOAD_HEADROOM = 3.0
MIN_SLICE_BYTES = 256
MAX_PART_CAP_SHARE = 0.08  # Leaves room to transfer a part again.
MAX_PARTS_PER_SLICE = 4
# With one group, the chain grows at this many uplink rates at most: enough to supply a quarter of the nodes.
MAX_SOURCES_PER_FOLLOWER = 3
NODES_PER_SOURCE = 8


class PlanError(ValueError):
    """The configuration cannot keep the promises."""


class Plan(Struct, frozen=True, forbid_unknown_fields=True):
    """Part of the genesis, so that a later planner does not change an existing run."""

    node_count: int
    group_count: int
    fan_ins: tuple[int, ...]  # One per gossip round; their product is the group count. Empty in a direct exchange.
    group_size: int  # Attesters in the largest group.
    threshold: int
    forgery_probability: float  # Per group drawn.
    sketch_slice_bytes: int
    delta_slice_bytes: int
    delta_part_bytes: int  # A slice of the delta is transferred and stored in parts of this size.
    body_bytes: int  # Upper bound on a block's operations.
    chunk_bytes: int  # Size of a snapshot chunk.
    datagram_bytes: int
    traffic_cap_bytes: int
    budget_bytes: dict[str, int]  # Sent plus received by the worst node in one epoch, by purpose.
    uplink_bytes_per_second: float
    exchanged_payload_bytes: int  # Slice bytes that a node receives in one epoch, and sends on average.
    roofline_epoch_seconds: float  # Time that a typical uplink needs for an average node's bytes.
    nominal_epoch_seconds: float  # While finalization pauses, the traffic allowance renews after this time.

    @property
    def min_epoch_seconds(self) -> float:
        """With one group no slice travels. Epochs are then paced, so that a node that is behind can catch up."""
        return self.roofline_epoch_seconds if self.group_count == 1 else 0

    @property
    def control_bytes(self) -> int:
        """The planned traffic of a healthy epoch without its sketches and deltas."""
        excluded = "sketches and deltas", "view changes and serving joiners"
        return sum(byte_count for name, byte_count in self.budget_bytes.items() if name not in excluded)

    @property
    def parts_per_slice(self) -> int:
        return math.ceil(self.delta_slice_bytes / self.delta_part_bytes)

    @property
    def manifest_bytes(self) -> int:
        return self.group_count * (SLICE_ENTRY_BYTES + (DIGEST_BYTES + 2) * self.parts_per_slice)

    @property
    def entry_bytes(self) -> int:
        """The size of a ledger entry with a full body, while the registry has `node_count` nodes."""
        return ENTRY_HEADER_BYTES + self.node_count // 8 + self.manifest_bytes + self.body_bytes

    def split_slice(self, payload: bytes) -> list[bytes]:
        size = math.ceil(len(payload) / self.parts_per_slice)
        return [payload[index * size : (index + 1) * size] for index in range(self.parts_per_slice)]


def create_epoch_settings(config: RunConfig, plan: Plan) -> EpochSettings:
    merged_bytes = plan.delta_slice_bytes if plan.fan_ins else 0
    return EpochSettings(
        group_count=plan.group_count,
        slice_count=math.prod(plan.fan_ins),
        sketch_slice_bytes=plan.sketch_slice_bytes,
        partial_slice_bytes=merged_bytes if len(plan.fan_ins) > 1 else 0,
        delta_slice_bytes=merged_bytes,
        sequence_count=config.training.get_sequence_count(),
        final_epoch=config.mesh.final_epoch,
    )


def factor_group_count(group_count: int, max_fan_in: int) -> tuple[int, ...] | None:
    """Return the fan-in of each round, or None if `group_count` has a prime factor above `max_fan_in`."""
    if group_count <= max_fan_in:
        return (group_count,)
    for fan_in in range(max_fan_in, 1, -1):
        if group_count % fan_in == 0 and (others := factor_group_count(group_count // fan_in, max_fan_in)):
            return (fan_in, *others)
    return None


def _count_attesters(node_count: int, group_count: int) -> int:
    return min(MAX_ATTESTER_COUNT, math.ceil(node_count / group_count))


def _estimate_certificate_bytes(node_count: int) -> int:
    return SIGNED_MESSAGE_BYTES + min(node_count // 8, 25 + node_count // 15)  # Bitmaps are compressed.


def _estimate_flood_bytes(message_bytes: int) -> int:
    return int(2.5 * message_bytes) + 5 * SHORT_MESSAGE_BYTES


def _estimate_body_bytes(node_count: int, group_count: int, cap_bytes: int) -> int:
    """Leave room for receipts, attendance and a Join for each departure, up to an eighth of the cap."""
    epoch_seconds = 15 + node_count / 600  # Simulated at the default uplink; see docs/simulator.md.
    join_bytes = int(JOIN_BYTES * CHURN_PER_HOUR * node_count * epoch_seconds / 3600)
    return 700 + 160 * group_count + min(node_count // 8 + join_bytes, max(node_count // 4, cap_bytes // 8))


def _can_fill_groups(node_count: int, group_count: int, mesh: MeshConfig) -> bool:
    size = min(MAX_ATTESTER_COUNT, node_count // group_count)
    return size > 0 and size >= compute_threshold(node_count, _count_attesters(node_count, group_count), mesh)


def _select_fan_ins(node_count: int, founder_count: int, cap_bytes: int, mesh: MeshConfig) -> tuple[int, ...]:
    if mesh.group_count is not None:
        if fan_ins := factor_group_count(mesh.group_count, mesh.max_fan_in):
            return fan_ins
        raise PlanError(f"{mesh.group_count=} has a prime factor above {mesh.max_fan_in=}")
    max_count = min(MAX_DEFAULT_GROUP_COUNT, cap_bytes // CAP_BYTES_PER_GROUP, node_count)
    if max_count == 2 and _can_fill_groups(founder_count, 3, mesh):
        max_count = 3  # A slow node downloads its own group's sketch too. With two groups, that doubles its download.
    for group_count in range(max_count, 1, -1):
        size = min(MAX_ATTESTER_COUNT, node_count // group_count)
        spare_count = size - compute_threshold(node_count, _count_attesters(node_count, group_count), mesh)
        failure = compute_tail_probability(node_count, max(1, int(SILENT_FRACTION * node_count)), size, spare_count + 1)
        if 1 - failure >= MIN_ATTESTATION_PROBABILITY and (fan_ins := factor_group_count(group_count, mesh.max_fan_in)):
            return fan_ins
    return (1,)


def create_plan(config: RunConfig, genesis_node_count: int) -> Plan:
    mesh = config.mesh
    node_count = mesh.expected_node_count or genesis_node_count
    cap_bytes = int(mesh.traffic_fraction * BYTES_PER_PARAMETER * config.model.parameter_count)
    uplink = (mesh.uplink_bits_per_second or UPLINK_BITS_PER_PARAMETER * config.model.parameter_count) / 8
    fan_ins = _select_fan_ins(node_count, genesis_node_count, cap_bytes, mesh)
    group_count = math.prod(fan_ins)
    if group_count <= mesh.max_direct_group_count:
        fan_ins = ()
    group_size = _count_attesters(node_count, group_count)
    threshold = compute_threshold(node_count, group_size, mesh)
    if threshold > node_count // group_count:
        raise PlanError(f"{group_count=} leaves {node_count // group_count} nodes in a group, below {threshold=}")

    # Short datagrams cost more headers, but a vote waits for one datagram at every hop.
    datagram_bytes = min(MAX_PLANNED_DATAGRAM_BYTES, max(1000, cap_bytes // 100))
    body_bytes = min(2**18, max(cap_bytes // 400, _estimate_body_bytes(node_count, group_count, cap_bytes)))
    chunk_bytes = min(2**20, max(4096, 1 << (cap_bytes // 32).bit_length()))
    stage_count = len(fan_ins) + 1
    part_count = sum(fan_in - 1 for fan_in in fan_ins) + group_count - 1
    if group_count > 1 and not fan_ins:
        part_count = max(part_count, MAX_PARTS_PER_SLICE)
    certificate_bytes = _estimate_certificate_bytes(node_count)
    attestation_bytes = stage_count * _estimate_flood_bytes(SIGNED_MESSAGE_BYTES + group_size // 8)
    typical = {
        "proposal and certificates": _estimate_flood_bytes(300) + 2 * _estimate_flood_bytes(certificate_bytes),
        "attestations": attestation_bytes + 2 * part_count * (240 + group_size // 8),
        "votes": 4 * (stage_count + 4) * SIGNED_MESSAGE_BYTES,
        "offers and requests": 8 * (part_count + 1) * SHORT_MESSAGE_BYTES,
        "block operations": body_bytes,
    }
    budget = typical | {
        "block operations": 2 * body_bytes,
        "aggregator or flood role": min(node_count, 32) * SIGNED_MESSAGE_BYTES + 6 * certificate_bytes,
        "view changes and serving joiners": cap_bytes // 10,
    }

    # Merged slices, which the second and later rounds exchange, have the size of delta slices.
    sketch_share = SKETCH_SHARE if fan_ins else 0
    sketch_slice_count = group_count - group_count // fan_ins[0] if fan_ins else 0
    delta_slice_count = math.prod(fan_ins[1:]) - 1 + group_count - 1
    exchanged_share = (sketch_share * sketch_slice_count + (1 - sketch_share) * delta_slice_count) / group_count
    framing = datagram_bytes / (datagram_bytes - DATAGRAM_OVERHEAD_BYTES)
    # A node that did not train also fetches its own group's slices.
    cost_per_byte = framing * max(PAYLOAD_HEADROOM * exchanged_share, 2 * exchanged_share + 1 / group_count)
    affordable_bytes = int((cap_bytes - sum(budget.values())) / cost_per_byte)
    max_part_bytes = int(MAX_PART_CAP_SHARE * mesh.payload_share * cap_bytes)
    max_part_count = group_count * (1 / sketch_share if fan_ins else MAX_PARTS_PER_SLICE)
    default_bytes = int(min(mesh.payload_share * affordable_bytes, max_part_count * max_part_bytes))
    payload_bytes = max(mesh.payload_bytes or default_bytes, int(MIN_SLICE_BYTES * group_count / (1 - sketch_share)))
    budget["sketches and deltas"] = int(payload_bytes * cost_per_byte)
    if payload_bytes > affordable_bytes:
        largest = max(budget, key=budget.__getitem__)
        raise PlanError(
            f"a node needs {sum(budget.values())} bytes per epoch, but {mesh.traffic_fraction=} allows {cap_bytes}; "
            f"the largest term is {largest!r} with {budget[largest]} bytes"
        )
    sketch_slice_bytes = int(payload_bytes * sketch_share / group_count)
    delta_slice_bytes = payload_bytes // group_count - sketch_slice_bytes
    exchanged_bytes = sketch_slice_count * sketch_slice_bytes + delta_slice_count * delta_slice_bytes
    hostile_count = count_hostile_nodes(node_count, mesh)
    source_count = min(MAX_SOURCES_PER_FOLLOWER, max(1, node_count / NODES_PER_SOURCE))
    uplink_bytes = max(framing * exchanged_bytes + sum(typical.values()) / 2, delta_slice_bytes / source_count)
    return Plan(
        node_count=node_count,
        group_count=group_count,
        fan_ins=fan_ins,
        group_size=group_size,
        threshold=threshold,
        forgery_probability=float(compute_tail_probability(node_count, hostile_count, group_size, threshold)),
        sketch_slice_bytes=sketch_slice_bytes if fan_ins else delta_slice_bytes,
        delta_slice_bytes=delta_slice_bytes,
        delta_part_bytes=math.ceil(delta_slice_bytes / math.ceil(delta_slice_bytes / max_part_bytes)),
        body_bytes=body_bytes,
        chunk_bytes=chunk_bytes,
        datagram_bytes=datagram_bytes,
        traffic_cap_bytes=cap_bytes,
        budget_bytes=budget,
        uplink_bytes_per_second=uplink,
        exchanged_payload_bytes=exchanged_bytes,
        roofline_epoch_seconds=uplink_bytes / uplink,
        nominal_epoch_seconds=cap_bytes / uplink,
    )


def select_group_count(plan: Plan, mesh: MeshConfig, node_count: int) -> int:
    """Return the group count of an era that is drawn from `node_count` nodes."""
    return plan.group_count
