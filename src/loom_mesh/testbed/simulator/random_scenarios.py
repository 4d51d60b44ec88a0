"""Draws small meshes with random fault schedules. Every fault ends by `HEALING_SECONDS`."""

import random
from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import DiskState, Fault, FaultAction, SimulationConfig

HEALING_SECONDS = 150.0
SMALL_MESH = MeshConfig(payload_bytes=3000, era_epochs=8, snapshot_interval_epochs=4)
FAULT_ACTIONS: tuple[FaultAction, ...] = ("partition", "drop_outbound", "delay", "crash", "pause", "join", "leave")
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
        adversary=AdversaryConfig(tuple(generator.sample(BEHAVIOR_NAMES, 2)), seed),
        faults=(*_draw_faults(generator, node_count, (*FAULT_ACTIONS, "full_disk")), *disk_losses),
    )


SCENARIO_FAMILIES: dict[str, Callable[[int], SimulationConfig]] = {
    "consensus": draw_consensus_scenario,
    "recovery": draw_recovery_scenario,
}
