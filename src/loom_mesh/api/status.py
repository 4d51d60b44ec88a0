"""What a node reports about itself."""

from typing import Literal

from msgspec import Struct

from loom_mesh.network.interface import NetworkStatus

Phase = Literal["syncing", "registering", "training", "exchanging", "voting", "finished", "banned"]


class NodeStatus(Struct, frozen=True):
    name: str
    node_id: int | None
    public_key: str
    run_id: str
    phase: Phase
    finalized_epoch: int
    finalized_hash: str
    is_caught_up: bool
    is_registered: bool
    registry_size: int
    group: int | None
    view: int
    leader_id: int
    votes_held: int  # Most votes on one topic of the current view that this node has seen aggregated.
    votes_needed: int
    stall_reason: str | None
    seconds_since_finalization: float
    sync_target_epoch: int
    sync_eta_seconds: float | None
    epoch_traffic_bytes: int
    traffic_cap_bytes: int
    sent_bytes: int
    received_bytes: int
    payload_bytes: int  # Slice bytes among the sent and received ones.
    credit: int
    credit_refusals: dict[int, str]  # Recent epochs without credit, with the reason.
    pending_audit_count: int
    audit_alarm_epochs: list[int]
    network: NetworkStatus = NetworkStatus()
