"""The settings of one simulation. Equal settings give an identical trace. Times are in virtual seconds."""

from typing import Annotated, Any, Literal, TypeAlias

from msgspec import Meta, Struct, field

from loom_mesh.chain.config import PositiveInt, RunConfig
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.scenario import Scenario

Fraction: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
NonNegative: TypeAlias = Annotated[float, Meta(ge=0)]
DiskState: TypeAlias = Literal["intact", "old", "empty"]
FaultAction: TypeAlias = Literal["crash", "leave", "join", "pause", "full_disk", "partition", "drop_outbound", "delay"]


HOME_LINK_SETTINGS: dict[str, Any] = {
    "outbound_only_fraction": 0.8,
    "symmetric_nat_fraction": 0.2,
    "shared_router_fraction": 0.05,
    "public_attackers": True,
    "uplink_sigma": 0.5,
    "min_uplink_fraction": 0.25,
    "loss_fraction": 0.01,
    "cpu_sigma": 0.5,
}


class Fault(Struct, frozen=True, forbid_unknown_fields=True):
    """`partition`, `drop_outbound` and `delay` act on the datagrams between `nodes` and all other nodes."""

    start_seconds: NonNegative
    action: FaultAction
    nodes: tuple[int, ...] = ()  # Host indices. `join` takes none and adds one host.
    duration_seconds: NonNegative | None = None  # None: the fault is permanent.
    disk: DiskState = "intact"  # What a node finds when it restarts after `crash` or `leave`.
    delay_seconds: NonNegative = 10.0  # `delay` holds each datagram for a random time up to this.
    is_hostile: bool = False  # Of the host that `join` adds.


class SimulationConfig(Struct, frozen=True, forbid_unknown_fields=True):
    seed: int = 0
    node_count: PositiveInt = 16
    epoch_count: PositiveInt = 10
    stall_seconds: NonNegative = 1500.0  # The run fails after this long without a finalization.
    shard_count: Annotated[int, Meta(gt=0, le=256)] = 1  # Processes; see `shards.open_simulation`.
    run: RunConfig = field(default_factory=RunConfig)
    scenario: Scenario | None = (
        None  # Supplies the hosts, attackers, churn and faults; see `timeline.convert_scenario`.
    )

    # Each gives the product's own component in place of a model. They are off because they take most of the
    # simulator's time; turn them on to check the models. See journal/simulator-design.md.
    real_signatures: bool = False
    real_learner: bool = False
    checkpoint_bytes: Annotated[int, Meta(ge=40)] = 100_000  # Of the modelled learner, which hashes it in each epoch.

    training_seconds: NonNegative = 2.0
    merge_seconds: NonNegative = 0.005
    apply_seconds: NonNegative = 0.05
    cpu_sigma: NonNegative = 0.0  # Of the log-normal factor on a host's job durations.
    slow_fraction: Fraction = 0.0  # Share of the hosts whose jobs take `slow_factor` times longer.
    slow_factor: NonNegative = 10.0
    stall_audits: bool = False  # No audit job ever finishes.

    latency_seconds: NonNegative = 0.04  # Mean one-way delay.
    jitter_seconds: NonNegative = 0.005
    loss_fraction: Fraction = 0.0
    uplink_sigma: NonNegative = 0.0  # Of the log-normal factor, with mean 1, on the planned uplink rate.
    min_uplink_fraction: Fraction = 0.0  # Lower bound on that factor.
    downlink_bits_per_second: NonNegative = 0.0  # 0: unlimited.
    outbound_only_fraction: Fraction = 0.0
    symmetric_nat_fraction: Fraction = 0.0  # Of the outbound-only hosts.
    shared_router_fraction: Fraction = 0.0  # Share of the outbound-only hosts that use the router of an earlier one.
    nat_timeout_seconds: NonNegative = 120.0
    dual_stack_fraction: Fraction = 0.0  # Hosts with IPv4 and IPv6. They advertise their IPv6 address.
    ipv6_only_fraction: Fraction = 0.0
    mtu_bytes: Annotated[int, Meta(ge=576)] = 1500  # Larger packets are dropped without notice.

    hostile_fraction: Fraction = 0.0
    adversary: AdversaryConfig = field(default_factory=AdversaryConfig)
    split_behaviors: bool = False  # Each hostile node runs one of the behaviors, not all of them.
    replenish_hostile: bool = False  # A new hostile identity joins for each banned one.
    public_attackers: bool = False  # `outbound_only_fraction` applies to the honest hosts alone.
    twin_count: Annotated[int, Meta(ge=0)] = 0  # Hostile keys that run on two hosts.

    churn_per_hour: NonNegative = 0.0  # Departures as a share of `node_count`.
    churn_crash_fraction: Fraction = 0.8  # The other departures are clean.
    churn_replacement_fraction: Fraction = 0.4  # Departures after which a new identity joins instead.
    churn_downtime_seconds: NonNegative = 120.0  # Mean.
    faults: tuple[Fault, ...] = ()
