"""Draws meshes with random fault schedules. Every fault has an end."""

import random
from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.adversaries.catalog import DRAWN_BEHAVIOR_NAMES
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import DiskState, Fault, FaultAction, SimulationConfig
from loom_mesh.testbed.simulator.home_scenarios import draw_home_scenario
from loom_mesh.testbed.simulator.timeline import convert_scenario

HEALING_SECONDS = 150.0  # Overlapping faults end by this time.
SMALL_MESH = MeshConfig(payload_bytes=3000, era_epochs=8, snapshot_interval_epochs=4)
FAULT_ACTIONS: tuple[FaultAction, ...] = ("partition", "drop_outbound", "delay", "crash", "pause", "join", "leave")
OUTAGE_ACTIONS: tuple[FaultAction, ...] = ("partition", "drop_outbound", "crash", "pause")
LOST_DISK_STATES: tuple[DiskState, ...] = ("old", "empty")
CONSENSUS_BEHAVIORS = (
    "equivocate",
    "double_vote",
    "delay_certificates",
    "propose_empty_block",
    "withhold_votes",
    "withhold_beacon",
    "censor",
    "evict_honest",
    "misreport_epoch",
)
UNEVEN_HOST_SETTINGS = {"uplink_sigma": 0.5, "cpu_sigma": 0.5, "loss_fraction": 0.01, "outbound_only_fraction": 0.25}
FULL_SIZE_MESHES = (
    *[MeshConfig()] * 4,
    MeshConfig(pipeline_depth=1),
    MeshConfig(group_count=1),
    MeshConfig(group_count=1, pipeline_depth=1),
    MeshConfig(group_count=2, max_direct_group_count=1),
)
FULL_SIZE_EPOCH_SECONDS = 14.0


def create_small_config(mesh_settings: dict[str, Any] | None = None, **settings: Any) -> SimulationConfig:
    """Return a configuration whose short slices, tasks and eras make it quick to simulate."""
    run = RunConfig(mesh=replace(SMALL_MESH, **mesh_settings or {}))
    return replace(SimulationConfig(run=run, training_seconds=0.5), **settings)


def _draw_faults(generator: random.Random, node_count: int, actions: Sequence[FaultAction]) -> tuple[Fault, ...]:
    faults = []
    for action in generator.choices(actions, k=generator.randint(3, 8)):
        start = generator.uniform(0, 0.6 * HEALING_SECONDS)
        duration = generator.uniform(0, generator.choice((0.02, 0.4)) * HEALING_SECONDS)
        max_count = generator.choice((1, node_count // 2, node_count))
        count = {"join": 0, "leave": 1}.get(action, generator.randint(1, max_count))
        faults.append(Fault(start, action, tuple(generator.sample(range(node_count), count)), duration))
    return tuple(faults)


def draw_consensus_scenario(seed: int) -> SimulationConfig:
    """f nodes are hostile in consensus, during partitions, delays, restarts and registry changes."""
    generator = random.Random(f"consensus {seed}")
    node_count = generator.choice((4, 5, 7, 7, 8, 10, 10, 13, 16, 28))
    hostile_count = (node_count - 1) // 3
    behaviors = tuple(generator.sample(CONSENSUS_BEHAVIORS, generator.randint(1, 4)))
    return create_small_config(
        {"pipeline_depth": generator.randint(1, 2)},
        seed=seed,
        node_count=node_count,
        loss_fraction=generator.choice((0.0, 0.02)),
        hostile_fraction=hostile_count / node_count,
        adversary=AdversaryConfig(behaviors, seed, active_fraction=generator.choice((0.5, 1.0, 1.0))),
        split_behaviors=generator.random() < 0.5,
        twin_count=generator.choice((0, 0, hostile_count)),
        faults=_draw_faults(generator, node_count, FAULT_ACTIONS),
    )


def draw_recovery_scenario(seed: int) -> SimulationConfig:
    """A tenth of the nodes run any behaviors on uneven hosts, some behind NAT, and disks fill up or are lost."""
    generator = random.Random(f"recovery {seed}")
    node_count = generator.choice((14, 20, 30))
    disk_losses = (
        Fault(generator.uniform(0, 0.7 * HEALING_SECONDS), "crash", (index,), generator.uniform(0, 40), disk)
        for index, disk in zip(generator.sample(range(node_count), 2), LOST_DISK_STATES, strict=True)
    )
    config = draw_consensus_scenario(seed)
    return replace(
        config,
        run=RunConfig(mesh=replace(config.run.mesh, group_count=3 if node_count == 30 else 2)),
        node_count=node_count,
        cpu_sigma=0.5,
        uplink_sigma=0.5,
        outbound_only_fraction=generator.choice((0.0, 0.25)),
        hostile_fraction=0.1,
        adversary=AdversaryConfig(tuple(generator.sample(DRAWN_BEHAVIOR_NAMES, 2)), seed),
        faults=(*_draw_faults(generator, node_count, (*FAULT_ACTIONS, "full_disk")), *disk_losses),
    )


def draw_staggered_scenario(seed: int) -> SimulationConfig:
    """All nodes of an uneven mesh start, or restart after a crash, at random times. Payloads have the default size."""
    generator = random.Random(f"staggered {seed}")
    node_count, spread_seconds = generator.choice((16, 32, 32, 64, 64, 128)), generator.choice((10, 35, 35, 60, 100))
    start = generator.choice((0.0, generator.uniform(35, 50)))
    faults = (Fault(start, "crash", (index,), generator.uniform(0, spread_seconds)) for index in range(node_count))
    return replace(SimulationConfig(seed=seed, node_count=node_count, faults=tuple(faults)), **UNEVEN_HOST_SETTINGS)


def draw_outage_scenario(seed: int) -> SimulationConfig:
    """One fault of an uneven mesh leaves a bare quorum or none. Payloads have the default size."""
    generator = random.Random(f"outage {seed}")
    node_count = generator.choice((16, 32, 32, 64))
    nodes = tuple(generator.sample(range(node_count), int(node_count * generator.uniform(0.28, 0.55))))
    fault = Fault(generator.uniform(50, 70), generator.choice(OUTAGE_ACTIONS), nodes, generator.uniform(10, 100))
    return replace(SimulationConfig(seed=seed, node_count=node_count, faults=(fault,)), **UNEVEN_HOST_SETTINGS)


def draw_mixed_scenario(seed: int, training_seconds: float = 2.0) -> SimulationConfig:
    """Attacks, churn and consecutive faults of critical sizes, under any schedule. Payloads have the default size."""
    generator = random.Random(f"mixed {seed}")
    node_count, hostile_fraction = generator.choice((16, 20, 24, 31, 45, 76)), generator.choice((0.0, 0.1, 0.1))
    fault_bound, epoch_seconds = (node_count - 1) // 3, max(FULL_SIZE_EPOCH_SECONDS, training_seconds)
    spare_count = fault_bound - round(hostile_fraction * node_count)
    faults, start = [], generator.uniform(0, 5) * epoch_seconds
    for action in generator.choices((*FAULT_ACTIONS, "crash", "full_disk"), k=generator.randint(1, 3)):
        count = generator.choice((1, spare_count, fault_bound + 1, node_count // 2, node_count))
        count = {"join": 0, "leave": 1}.get(action, count)
        disk = generator.choice(LOST_DISK_STATES) if action == "crash" and count == 1 else "intact"
        duration = generator.choice((0.3, 1, 2.5, 5, 10)) * epoch_seconds
        faults.append(Fault(start, action, tuple(generator.sample(range(node_count), count)), duration, disk))
        start += duration + generator.uniform(2, 8) * epoch_seconds
    config = SimulationConfig(
        seed=seed,
        node_count=node_count,
        run=RunConfig(mesh=generator.choice(FULL_SIZE_MESHES)),
        training_seconds=training_seconds,
        apply_seconds=training_seconds / 40,
        hostile_fraction=hostile_fraction,
        adversary=AdversaryConfig(tuple(generator.sample(DRAWN_BEHAVIOR_NAMES, generator.randint(1, 2))), seed),
        replenish_hostile=True,
        churn_per_hour=generator.choice((0.0, 0.3)),
        faults=tuple(faults),
    )
    return replace(config, **UNEVEN_HOST_SETTINGS) if generator.random() < 0.5 else config


def draw_long_task_scenario(seed: int) -> SimulationConfig:
    """A mixed scenario with tasks of 30 to 180 s. It has no churn, which could end the quorum during a long fault."""
    return replace(draw_mixed_scenario(seed, (30, 60, 180)[seed % 3]), churn_per_hour=0.0, stall_seconds=4000.0)


SCENARIO_FAMILIES: dict[str, Callable[[int], SimulationConfig]] = {
    "consensus": draw_consensus_scenario,
    "recovery": draw_recovery_scenario,
    "staggered": draw_staggered_scenario,
    "outage": draw_outage_scenario,
    "mixed": draw_mixed_scenario,
    "long_tasks": draw_long_task_scenario,
    "home": lambda seed: convert_scenario(draw_home_scenario(seed, (2, 3, 4), (5, 10))),
    "home_long_tasks": lambda seed: convert_scenario(draw_home_scenario(seed, (2, 3, 4), (30, 60, 180))),
    "many_groups": lambda seed: convert_scenario(draw_home_scenario(seed, (8, 8, 9, 12), (10, 10, 60))),
}
