"""Derives each era's group count, gossip rounds and payload from its registry and the traffic cap.

The payload gets what all windows of `role_windows` leave. See journal/exchange-planning.md.
"""

import math

from msgspec import Struct
from msgspec.structs import replace

from loom_mesh.stored_runs.genesis_5.chain.byte_table import (
    USABLE_CAP_SHARE,
    ByteTable,
)
from loom_mesh.stored_runs.genesis_5.chain.config import MeshConfig, RunConfig
from loom_mesh.stored_runs.genesis_5.chain.exchange_plan import (
    ExchangePlan,
)
from loom_mesh.stored_runs.genesis_5.chain.forgery_budget import (
    choose_group_count,
    compute_scheduled_limit,
)
from loom_mesh.stored_runs.genesis_5.chain.records import COMMITMENT_BYTES
from loom_mesh.stored_runs.genesis_5.chain.role_windows import sum_windows
from loom_mesh.stored_runs.genesis_5.chain.topology import Topology
from loom_mesh.stored_runs.genesis_5.learning.epoch_settings import EpochSettings

BYTES_PER_PARAMETER = 4
UPLINK_BITS_PER_PARAMETER = 20e6 / 1.3e9
USUAL_MAX_GROUP_COUNT, MAX_GROUP_COUNT = 64, 256
SLICE_ENTRY_BYTES = 62  # Upper bound on an encoded SliceEntry without contributors and commitments.
ENTRY_HEADER_BYTES = 600  # Upper bound on a block and its certificate, without the signer bitmap.
MIN_SLICE_BYTES = 128
MIN_RELAYED_PAYLOAD_BYTES = 1000  # Where few nodes supply all others, the payload shrinks, down to this size.
MAX_SLICE_COUNT = 32
TARGET_PART_BYTES = 2**18  # A relay forwards only whole parts, so larger ones lengthen every hop.
MAX_PART_CAP_SHARE = 1 / 32
DELTA_PART_FACTOR = 1.4  # Parts of the delta take the most hops, so they are smaller than that bound by this factor.
MAX_MERGE_CAP_SHARE = 1 / 7  # For the inputs of one group's merges.
# A payload is worthwhile up to the fixed costs of an epoch: its round trips, and several times its control bytes.
PAYLOAD_SECONDS = 2
PAYLOAD_BASE_BYTES = 8000
# Times `payload_share`. After an outage, half of the nodes send the others two deltas in one window, besides their own.
MAX_DELTA_CAP_SHARE = 0.13
# Among mostly outbound-only nodes, the public ones also pay for the others' paths and votes. Smaller meshes have few.
SCARCE_PUBLIC_DELTA_BYTES, MIN_SCARCE_PUBLIC_NODE_COUNT = 4000, 16


class Plan(Struct, frozen=True, forbid_unknown_fields=True):
    """The limits of a run, and the era that its expected registry would get."""

    node_count: int
    exchange: ExchangePlan
    group_size: int  # Attesters in the largest group.
    threshold: int
    forgery_probability: float  # Per group drawn.
    max_group_count: int
    delta_part_bytes: int  # Upper bound on a part, in any era.
    body_bytes: int  # Upper bound on a block's operations.
    chunk_bytes: int  # Size of a snapshot chunk.
    datagram_bytes: int
    traffic_cap_bytes: int
    uplink_bytes_per_second: float
    roofline_epoch_seconds: float  # Time that a typical uplink needs for an average node's bytes.
    min_epoch_seconds: float  # Keeps the daily traffic limit.
    nominal_epoch_seconds: float  # While finalization pauses, the traffic allowance renews after this time.

    @property
    def group_count(self) -> int:
        return self.exchange.topology.group_count

    @property
    def usable_traffic_bytes(self) -> int:
        """The limit of a window. The rest of the cap is for bytes that are already under way."""
        return int(USABLE_CAP_SHARE * self.traffic_cap_bytes)

    def count_reserve_bytes(self, node_count: int) -> int:
        """Return what each of `node_count` registered nodes keeps free for failed views."""
        return ByteTable(node_count, self.body_bytes).count_reserve_bytes(self.usable_traffic_bytes)

    @property
    def manifest_bytes(self) -> int:
        """An upper bound, in any era."""
        entry_bytes = SLICE_ENTRY_BYTES + self.max_group_count // 8
        return MAX_SLICE_COUNT * entry_bytes + (COMMITMENT_BYTES + 4) * max(MAX_SLICE_COUNT, self.max_group_count)

    @property
    def entry_bytes(self) -> int:
        """An upper bound on a ledger entry, while the registry has `node_count` nodes."""
        return ENTRY_HEADER_BYTES + self.node_count // 8 + self.manifest_bytes + self.body_bytes


def create_epoch_settings(config: RunConfig, plan: ExchangePlan) -> EpochSettings:
    counts, sequence_count = (
        (plan.topology.group_count, plan.topology.slice_count),
        config.training.get_sequence_count(),
    )
    return EpochSettings(*counts, *plan.slice_bytes, sequence_count, final_epoch=config.mesh.final_epoch)


def _compute_cap_bytes(config: RunConfig) -> int:
    return int(config.mesh.traffic_fraction * BYTES_PER_PARAMETER * config.model.parameter_count)


def _compute_uplink_rate(config: RunConfig) -> float:
    return (config.mesh.uplink_bits_per_second or UPLINK_BITS_PER_PARAMETER * config.model.parameter_count) / 8


def _limit_group_count(mesh: MeshConfig) -> int:
    """Return the most groups that a direct exchange or two rounds can merge."""
    return max(mesh.max_fan_in**2, mesh.max_direct_group_count)


def _count_groups(node_count: int, mesh: MeshConfig, max_group_count: int) -> int:
    """Of a run's first era."""
    return choose_group_count(node_count, mesh, compute_scheduled_limit(mesh), max_group_count)


def _select_topology(
    config: RunConfig, group_count: int, payload_bytes: int, relay_factor: float
) -> ExchangePlan | None:
    """Return the plan with the fewest rounds, then slices, then inputs, whose parts and merges are small enough."""
    mesh, cap_bytes = config.mesh, _compute_cap_bytes(config)
    if group_count <= mesh.max_direct_group_count:
        shapes = [(slice_count, 0) for slice_count in range(1, MAX_SLICE_COUNT // group_count + 1)]
    else:
        row_counts = range(math.ceil(group_count / mesh.max_fan_in), min(group_count, mesh.max_fan_in) + 1)
        balanced_counts = sorted(row_counts, key=lambda rows: max(rows, math.ceil(group_count / rows)))
        shapes = [(slice_count, rows) for slice_count in range(2, MAX_SLICE_COUNT + 1) for rows in balanced_counts]
    max_part_bytes = min(MAX_PART_CAP_SHARE * cap_bytes, max(TARGET_PART_BYTES, 2 * payload_bytes / MAX_SLICE_COUNT))
    for shape in sorted(shapes, key=lambda shape: shape[1] > 1):
        plan = ExchangePlan(Topology(group_count, *shape), payload_bytes, relay_factor)
        if (
            plan.slice_bytes[0] >= MIN_SLICE_BYTES
            and max(*plan.part_bytes, DELTA_PART_FACTOR * plan.part_bytes[-1]) <= max_part_bytes
            and plan.merge_inbound_bytes <= MAX_MERGE_CAP_SHARE * cap_bytes
        ):
            return plan
    return None


def _fit_exchange(
    config: RunConfig, table: ByteTable, group_count: int, relay_factor: float, max_delta_bytes: float
) -> ExchangePlan | None:
    """Return the plan with the configured payload, or with the largest smaller one that fits every role's window."""
    mesh, cap_bytes = config.mesh, _compute_cap_bytes(config)
    worthwhile_bytes = int(PAYLOAD_BASE_BYTES + PAYLOAD_SECONDS * _compute_uplink_rate(config))
    if group_count == 1:
        worthwhile_bytes //= 2  # Late members download the whole sketch, as all do with two groups.
    payload_bytes = mesh.payload_bytes or mesh.max_payload_bytes or int(min(worthwhile_bytes, max_delta_bytes))
    payload_bytes = min(payload_bytes, cap_bytes)
    if relay_factor > 1 and (plan := _fit_exchange(config, table, group_count, 1, max_delta_bytes)):
        payload_bytes = max(int(plan.payload_bytes / relay_factor), min(payload_bytes, MIN_RELAYED_PAYLOAD_BYTES))
    limit_bytes, share = int(USABLE_CAP_SHARE * cap_bytes), 1 if mesh.payload_bytes else mesh.payload_share
    while payload_bytes >= MIN_SLICE_BYTES:
        if plan := _select_topology(config, group_count, payload_bytes, relay_factor):
            windows = sum_windows(table, plan, cap_bytes)
            if plan.delta_bytes <= max_delta_bytes and all(window.is_within(limit_bytes, share) for window in windows):
                spare_bytes = (limit_bytes - windows.uploader.total_bytes) // 2
                return replace(plan, spare_bytes=min(spare_bytes, plan.max_upload_bytes))
        payload_bytes = payload_bytes * 31 // 32
    return None


def plan_exchange(
    config: RunConfig,
    body_bytes: int,
    node_count: int,
    relay_factor: float = 1.0,
    is_mostly_public: bool = True,
    max_group_count: int | None = None,
) -> ExchangePlan:
    """Return the exchange of an era of `node_count` nodes. If nothing fits the cap, return the smallest one."""
    mesh, table = config.mesh, ByteTable(node_count, body_bytes)
    max_delta_bytes = MAX_DELTA_CAP_SHARE * mesh.payload_share * _compute_cap_bytes(config)
    if mesh.payload_bytes:
        max_delta_bytes = math.inf
    elif not is_mostly_public and node_count >= MIN_SCARCE_PUBLIC_NODE_COUNT:
        max_delta_bytes -= min(max_delta_bytes / 2, SCARCE_PUBLIC_DELTA_BYTES)
    group_count = max_group_count or _count_groups(node_count, mesh, USUAL_MAX_GROUP_COUNT)
    group_count = min(group_count, _limit_group_count(mesh))
    while group_count:
        if plan := _fit_exchange(config, table, group_count, relay_factor, max_delta_bytes):
            return plan
        group_count //= 2
    return ExchangePlan(Topology(1, 1, 0), MIN_SLICE_BYTES, relay_factor)
