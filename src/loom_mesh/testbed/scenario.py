"""A scenario for real processes and for the simulator, as written in a TOML file.

It also takes the tables of `RunConfig`. Unlike `loom init`, it does not tune the payload and the task.
`adversaries.catalog` lists the values of `hostile.behaviors`.
"""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct, field

from loom_mesh.chain.config import PositiveInt, RunConfig
from loom_mesh.learning.data.sampling import VALIDATION_SEQUENCE_COUNT
from loom_mesh.testbed.adversaries.config import AttackPhase

MAX_NODE_COUNT = 20_000

Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Sigma: TypeAlias = Annotated[float, Meta(ge=0, le=4)]  # Of a log-normal distribution; 0 gives all nodes one value.
PositiveFloat: TypeAlias = Annotated[float, Meta(gt=0, le=1e9)]
DiskState: TypeAlias = Literal["intact", "old", "empty", "corrupt", "new_identity"]
FaultKind: TypeAlias = Literal[
    "kill",  # SIGKILL, then a restart with `disk`.
    "kill_leader",
    "leave",  # SIGTERM, then a restart with `disk`.
    "join",  # Adds hosts.
    "pause",  # SIGSTOP.
    "pause_leader",
    "partition",  # Drops datagrams in both directions.
    "one_way_partition",  # Drops only the outbound ones.
    "slow",
    "stall_audits",  # The nodes start no audit.
    "degrade_link",
    "change_address",  # Renumbers the hosts, and clears their NAT mappings.
    "mirror_outage",  # The mirror of `data.source = "shards"` answers 503.
]
# An "impairment", such as delayed datagrams or a lost data mirror, concerns only the progress verdict.
OutageKind: TypeAlias = Literal["partition", "suspension", "full_disk", "impairment"]
_OUTAGE_KINDS: dict[FaultKind, OutageKind] = {
    "partition": "partition",
    "one_way_partition": "partition",
    "pause": "suspension",
    "pause_leader": "suspension",
    "mirror_outage": "impairment",
}


class Table(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class NetworkConfig(Table, frozen=True):
    # "kernel" needs root on Linux. "auto" falls back to "process" where network namespaces are not permitted.
    mode: Literal["auto", "kernel", "process"] = "auto"
    uplink_sigma: Sigma = 0.0  # The mean is mesh.uplink_bits_per_second.
    min_uplink_share: Annotated[float, Meta(gt=0, le=1)] = 0.25  # Of the mean.
    latency_seconds: Annotated[float, Meta(ge=0, le=60)] = 0.04  # Mean, one way, between two nodes.
    latency_sigma: Sigma = 0.5
    loss_rate: Share = 0.0  # Mean, per datagram, between two nodes.
    loss_sigma: Sigma = 1.0
    outbound_only_share: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    # The next three are shares of the outbound-only nodes.
    symmetric_nat_share: Share = 0.0
    shared_router_share: Share = 0.0  # These use the router of another node.
    unforwarded_port_share: Share = 0.0  # These advertise their router's address nevertheless.
    dual_stack_share: Share = 0.0  # With IPv4 and IPv6. These advertise their IPv6 address.
    ipv6_only_share: Share = 0.0
    downlink_bits_per_second: Annotated[float, Meta(gt=0, le=1e12)] | None = None  # By default unlimited.
    mtu_bytes: Annotated[int, Meta(ge=576, le=1500)] = 1500  # Larger packets are dropped without notice.
    mtu_share: Share = 1.0  # The links that have `mtu_bytes`.
    nat_timeout_seconds: PositiveFloat = 120.0  # An outbound-only node hears a peer for this long after sending to it.


class CpuConfig(Table, frozen=True):
    tokens_per_second: PositiveFloat | None = None  # The emulated mean speed. It sizes the task.
    task_seconds: PositiveFloat | None = None  # Fixes the task size. By default it follows the epoch and the speeds.
    slowdown_sigma: Sigma = 0.0  # Without `tokens_per_second`, a slowdown below 1 gives the machine's speed.
    max_slowdown: Annotated[float, Meta(ge=1, le=1000)] = 10.0
    # Nodes reuse each other's checkpoints, updates and signature checks, which saves most of their CPU time. It is off
    # because they are then less independent; turn it on when cores limit a large run. See journal/testbed-at-scale.md.
    shares_results: bool = False

    def __post_init__(self) -> None:
        if self.task_seconds and not self.tokens_per_second:
            raise ValueError(f"task_seconds={self.task_seconds} requires tokens_per_second")


class HostileConfig(Table, frozen=True):
    share: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    behaviors: tuple[str, ...] = ("forge",)
    is_mixed: bool = False  # Each node runs one of the behaviors, in rotation, instead of all of them.
    start_epoch: Annotated[int, Meta(ge=0)] = 1
    active_fraction: Share = 1.0  # Share of the epochs in which the nodes deviate.
    phases: tuple[AttackPhase, ...] = ()  # Each replaces `behaviors` from its start.
    is_public: bool = False  # `network.outbound_only_share` applies to the honest nodes alone.
    replenish: bool = True  # A banned node is replaced by a new identity with a ticket.
    duplicate_keys: bool = False  # Each hostile key runs on two nodes.


class ChurnConfig(Table, frozen=True):
    rate_per_hour: Annotated[float, Meta(ge=0, le=1000)] = 0.0  # Departures, as a share of node_count.
    rate_sigma: Sigma = 1.0  # Spread of the departure rate between nodes, which makes uptimes heavy-tailed.
    crash_share: Share = 0.8  # The other departures are clean.
    downtime_seconds: PositiveFloat = 120.0  # Mean.
    downtime_sigma: Sigma = 1.0
    disk: dict[DiskState, PositiveFloat] = field(  # Relative frequencies of the state on return.
        default_factory=lambda: {"intact": 4.0, "old": 1.0, "empty": 1.0, "new_identity": 4.0}
    )

    def __post_init__(self) -> None:
        if not self.disk:
            raise ValueError("disk must name at least one state")


class Fault(Table, frozen=True):
    kind: FaultKind
    at_epoch: Annotated[int, Meta(ge=0)]  # The fault starts when this epoch is finalized.
    duration_seconds: PositiveFloat | None = None  # Wall-clock time. By default until the end of the run.
    # The affected nodes, or the first side of a partition. By default one node, or half of them in a partition.
    share: Share | None = None
    node_count: PositiveInt | None = None
    # The nodes among which `share` or `node_count` are drawn. "group" is the first group of the next epoch.
    role: Literal["any", "honest", "hostile", "public", "outbound_only", "group"] = "any"
    nodes: tuple[Annotated[int, Meta(ge=0)], ...] = ()  # Indices of founders, instead of a draw.
    disk: DiskState = "intact"  # After "kill", "kill_leader" or "leave".
    slowdown: Annotated[float, Meta(ge=1, le=1000)] = 10.0  # For "slow".
    uplink_share: Annotated[float, Meta(gt=0, le=1)] = 1.0  # For "degrade_link": of the node's usual rate.
    loss_rate: Share = 0.0  # For "degrade_link": added in both directions.

    def __post_init__(self) -> None:
        if (self.share is not None) + (self.node_count is not None) + bool(self.nodes) > 1:
            raise ValueError(f"give one of share={self.share}, node_count={self.node_count} and nodes={self.nodes}")
        if self.kind == "join" and self.nodes:
            raise ValueError(f"kind='join' takes share or node_count, not nodes={self.nodes}")

    @property
    def outage_kind(self) -> OutageKind | None:
        return _OUTAGE_KINDS.get(self.kind)

    @property
    def is_partition(self) -> bool:
        return self.outage_kind == "partition"

    @property
    def is_on_leader(self) -> bool:
        return self.kind in ("kill_leader", "pause_leader")


class Scenario(RunConfig, frozen=True, kw_only=True):
    node_count: Annotated[int, Meta(gt=0, le=MAX_NODE_COUNT)]
    seed: Annotated[int, Meta(ge=0, lt=2**32)]
    duration_epochs: PositiveInt
    # Multiplies link rates and the churn rate, and divides latencies and downtimes. Compute time is not compressed.
    time_compression: PositiveFloat = 1.0
    target_losses: tuple[float, ...] = (0.76, 0.574, 0.512)  # What AdamW reaches after 1M, 4M and 16M tokens.
    # Real processes steer `final_epoch` to the first validated epoch with the lowest of those losses. It is off because
    # it makes the length of a run vary; turn it on to save the remaining epochs. See journal/final-checks.md.
    # Such a run also stops once only audits are pending, which saves up to an era. See journal/end-of-run.md.
    ends_at_target_loss: bool = False
    validation_sequence_count: Annotated[int, Meta(gt=0, le=2**16)] = VALIDATION_SEQUENCE_COUNT
    validation_interval_epochs: PositiveInt = 1  # The other epochs have no loss in the report.
    # The run fails if no epoch is finalized for this long outside a timed fault. By default derived from the plan.
    stall_timeout_seconds: PositiveFloat | None = None
    network: NetworkConfig = field(default_factory=NetworkConfig)
    cpu: CpuConfig = field(default_factory=CpuConfig)
    hostile: HostileConfig = field(default_factory=HostileConfig)
    churn: ChurnConfig = field(default_factory=ChurnConfig)
    faults: tuple[Fault, ...] = ()

    def __post_init__(self) -> None:
        if self.mesh.final_epoch is not None:
            raise ValueError(f"set duration_epochs instead of mesh.final_epoch={self.mesh.final_epoch}")
        if self.node_tokens_per_second:
            raise ValueError("set cpu.tokens_per_second instead of node_tokens_per_second")
        if self.ends_at_target_loss and not (self.target_losses and self.validation_interval_epochs > 1):
            raise ValueError("ends_at_target_loss requires target_losses, and validation_interval_epochs above 1")
        for index, fault in enumerate(self.faults):
            if fault.kind != "join" and (fault.node_count or 0) > self.node_count:
                raise ValueError(f"faults[{index}].node_count={fault.node_count} exceeds node_count={self.node_count}")
            if max(fault.nodes, default=0) >= self.node_count:
                raise ValueError(f"faults[{index}].nodes={fault.nodes} must be below node_count={self.node_count}")
        joiner_count = sum(self.count_affected_nodes(fault) for fault in self.faults if fault.kind == "join")
        if self.node_count + joiner_count > MAX_NODE_COUNT:
            raise ValueError(f"node_count={self.node_count} and {joiner_count=} exceed {MAX_NODE_COUNT} together")

    def is_validated(self, epoch: int) -> bool:
        return (epoch - self.duration_epochs) % self.validation_interval_epochs == 0

    def count_affected_nodes(self, fault: Fault, candidate_count: int | None = None) -> int:
        candidate_count = self.node_count if candidate_count is None else candidate_count
        default_count = candidate_count // 2 if fault.is_partition else 1
        return fault.node_count or (default_count if fault.share is None else round(fault.share * candidate_count))

    @property
    def hostile_node_count(self) -> int:
        return min(self.node_count - 1, round(self.hostile.share * self.node_count))
