"""A scenario for `loom cluster run`, as written in a TOML file."""

from typing import Annotated, Literal, TypeAlias

from msgspec import Meta, Struct, field

from loom_mesh.chain.config import PositiveInt, RunConfig

Share: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
Sigma: TypeAlias = Annotated[float, Meta(ge=0, le=4)]  # Of a log-normal distribution; 0 gives all nodes one value.
PositiveFloat: TypeAlias = Annotated[float, Meta(gt=0, le=1e9)]
DiskState: TypeAlias = Literal["intact", "old", "empty", "corrupt", "new_identity"]
FaultKind: TypeAlias = Literal[
    "kill", "kill_leader", "pause", "pause_leader", "partition", "one_way_partition", "slow", "stall_audits"
]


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
    nat_timeout_seconds: PositiveFloat = 120.0  # An outbound-only node hears a peer for this long after sending to it.


class CpuConfig(Table, frozen=True):
    slowdown_sigma: Sigma = 0.0  # Nodes that draw a slowdown below 1 run at the machine's speed.
    max_slowdown: Annotated[float, Meta(ge=1, le=1000)] = 10.0


class HostileConfig(Table, frozen=True):
    share: Annotated[float, Meta(ge=0, lt=1)] = 0.0
    behaviors: tuple[str, ...] = ("forge",)
    is_mixed: bool = False  # Each node runs one of the behaviors, in rotation, instead of all of them.
    start_epoch: Annotated[int, Meta(ge=0)] = 1
    active_fraction: Share = 1.0  # Share of the epochs in which the nodes deviate.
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
    disk: DiskState = "intact"  # After "kill" or "kill_leader".
    slowdown: Annotated[float, Meta(ge=1, le=1000)] = 10.0  # For "slow".

    def __post_init__(self) -> None:
        if self.share is not None and self.node_count is not None:
            raise ValueError(f"give either share={self.share} or node_count={self.node_count}")

    @property
    def is_partition(self) -> bool:
        return self.kind in ("partition", "one_way_partition")


class Scenario(RunConfig, frozen=True, kw_only=True):
    node_count: Annotated[int, Meta(gt=0, le=20_000)]
    seed: Annotated[int, Meta(ge=0, lt=2**32)]
    duration_epochs: PositiveInt
    # Multiplies link rates and the churn rate, and divides latencies and downtimes. Compute time is not compressed.
    time_compression: PositiveFloat = 1.0
    target_losses: tuple[float, ...] = (0.76, 0.574, 0.512)  # Those of the default model and data in docs/baselines.md.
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
        for index, fault in enumerate(self.faults):
            if (fault.node_count or 0) > self.node_count:
                raise ValueError(f"faults[{index}].node_count={fault.node_count} exceeds node_count={self.node_count}")

    @property
    def hostile_node_count(self) -> int:
        return min(self.node_count - 1, round(self.hostile.share * self.node_count))
