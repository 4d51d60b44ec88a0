"""Sums the byte table and an exchange for each heavy role, and for the mean node."""

from typing import NamedTuple

from loom_mesh.stored_runs.genesis_5.chain.byte_table import (
    DOWNLOAD_RESERVE_SHARE,
    GUARANTEED_UPLOAD_SHARE,
    SERVING_RESERVE_SHARE,
    USABLE_CAP_SHARE,
    ByteTable,
    Role,
)
from loom_mesh.stored_runs.genesis_5.chain.exchange_plan import ExchangePlan
from loom_mesh.stored_runs.genesis_5.chain.forgery_budget import (
    count_attesters,
)

SIGNED_MESSAGE_BYTES = 142  # A vote or certificate in its datagram, without the signer bitmap.
MEAN_LOAD_FACTOR = 1.25  # With repairs, and without the fifth of the nodes that aggregate.
URGENT_SYNC_CAP_SHARE = 0.085


class Window(NamedTuple):
    """One role's bytes in a traffic window, by purpose."""

    role_name: str
    fixed_bytes: dict[str, int]
    exchange_bytes: dict[str, int]

    @property
    def total_bytes(self) -> int:
        return sum(self.fixed_bytes.values()) + sum(self.exchange_bytes.values())

    def is_within(self, limit_bytes: int, exchange_share: float) -> bool:
        """Return whether the exchange needs at most `exchange_share` of what the fixed bytes leave."""
        return sum(self.exchange_bytes.values()) <= exchange_share * (limit_bytes - sum(self.fixed_bytes.values()))


class RoleWindows(NamedTuple):
    upper_aggregator: Window
    cell_aggregator: Window
    relay: Window
    collector: Window
    uploader: Window
    mean_node: Window


def sum_windows(table: ByteTable, exchange: ExchangePlan, cap_bytes: int) -> RoleWindows:
    """A node has one heavy role, and must still download. Others upload in its place, which the mean node bounds."""
    limit_bytes = int(USABLE_CAP_SHARE * cap_bytes)

    def list_fixed_bytes(role: Role, reserve_share: float = DOWNLOAD_RESERVE_SHARE) -> dict[str, int]:
        reserve_bytes = int(reserve_share * table.count_reserve_bytes(limit_bytes))
        return table.list_usual_bytes(role) | {"reserve for failed views": reserve_bytes}

    mean_bytes, group_count = int(exchange.mean_transfer_bytes), exchange.topology.group_count
    merger_bytes = {
        "delta": exchange.delta_inbound_bytes,
        "merge inputs": exchange.merge_inbound_bytes,
        "queries and leases": exchange.upkeep_bytes,
        "uploads": min(mean_bytes, int(GUARANTEED_UPLOAD_SHARE * limit_bytes)),
    }
    plain_bytes, attester_count = list_fixed_bytes(Role(0)), count_attesters(table.node_count, group_count)
    collector_bytes = plain_bytes | {"attestation votes": SIGNED_MESSAGE_BYTES * attester_count}
    uploader_bytes = merger_bytes | {"uploads": exchange.max_upload_bytes}
    # A failed view stops the parts of the next epoch, so those can use the reserve.
    early_bytes = exchange.max_traffic_bytes + exchange.upkeep_bytes - sum(uploader_bytes.values())
    uploader_bytes["early parts beyond the reserve"] = max(0, early_bytes - plain_bytes["reserve for failed views"])
    upper_role = Role(table.get_busiest_role().aggregation_bytes)
    return RoleWindows(
        # Fewer than 1% of the nodes have this role, so their groups can merge without them.
        Window("upper vote aggregator", list_fixed_bytes(upper_role), merger_bytes | {"merge inputs": 0}),
        Window("vote aggregator", list_fixed_bytes(table.get_cell_role()), merger_bytes),
        Window("broadcast relay", list_fixed_bytes(table.get_relay_role()), merger_bytes),
        Window("attestation collector", collector_bytes, merger_bytes),
        Window("node with the most uploads", plain_bytes, uploader_bytes),
        Window(
            "mean node",
            list_fixed_bytes(table.get_mean_role(), SERVING_RESERVE_SHARE)
            | {"catch-up of others": int(URGENT_SYNC_CAP_SHARE * cap_bytes)},
            {
                "downloads": mean_bytes,
                "queries and leases": exchange.upkeep_bytes // 2,
                "uploads": int(MEAN_LOAD_FACTOR * mean_bytes),
            },
        ),
    )
