"""Draws scenarios like the real run: gossip rounds on home links, mixed attackers, churn and full-size snapshots."""

import random
from collections.abc import Sequence
from typing import get_args

from loom_mesh.chain.config import MeshConfig
from loom_mesh.testbed.adversaries.catalog import DRAWN_BEHAVIOR_NAMES
from loom_mesh.testbed.scenario import ChurnConfig, CpuConfig, Fault, FaultKind, HostileConfig, NetworkConfig, Scenario

HOSTILE_SHARE = 0.1
# Small groups are quick to simulate. Their thresholds are safe here, because each attacker runs only one behavior.
MAX_FORGERY_PROBABILITY = 0.01
FAULT_KINDS: tuple[FaultKind, ...] = ("kill", *get_args(FaultKind))


def _draw_fault(generator: random.Random, node_count: int, at_epoch: int, task_seconds: float) -> Fault:
    kind, fault_bound = generator.choice(FAULT_KINDS), (node_count - 1) // 3
    if kind in ("leave", "join", "slow", "degrade_link"):
        count = generator.choice((1, node_count // 8))
    else:
        spare_count = fault_bound - round(HOSTILE_SHARE * node_count)
        count = generator.choice((1, node_count // 10, spare_count, fault_bound + 1, node_count // 2, node_count))
    if kind in ("partition", "one_way_partition", "change_address"):  # Some known address must remain.
        count = min(count, node_count // 2)
    return Fault(
        kind,
        at_epoch,
        duration_seconds=generator.choice((0.3, 1, 2.5, 5, 10)) * 1.4 * task_seconds,
        node_count=count,
        disk=generator.choice(("intact", "old", "empty", "new_identity"))
        if kind == "kill" and count == 1
        else "intact",
        uplink_share=generator.choice((0.5, 1)),
        loss_rate=generator.choice((0.02, 0.1)),
    )


def draw_home_scenario(seed: int, group_counts: Sequence[int], task_durations: Sequence[float]) -> Scenario:
    generator = random.Random(f"home {seed}")
    group_count, task_seconds = generator.choice(group_counts), generator.choice(task_durations)
    node_count = group_count * generator.choice((14, 16, 20))
    fault_epochs = sorted(generator.sample(range(0, 24, 2), generator.randint(1, 3)))
    return Scenario(
        node_count=node_count,
        seed=seed,
        duration_epochs=10**6,
        mesh=MeshConfig(
            group_count=group_count, max_direct_group_count=1, max_forgery_probability=MAX_FORGERY_PROBABILITY
        ),
        network=NetworkConfig(
            outbound_only_share=0.8,
            symmetric_nat_share=0.2,
            shared_router_share=0.05,
            uplink_sigma=0.5,
            loss_rate=0.01,
            dual_stack_share=generator.choice((0, 0.3)),
            unforwarded_port_share=generator.choice((0, 0, 0.05)),
        ),
        cpu=CpuConfig(tokens_per_second=256, task_seconds=task_seconds, slowdown_sigma=0.5),
        hostile=HostileConfig(
            HOSTILE_SHARE, tuple(generator.sample(DRAWN_BEHAVIOR_NAMES, 3)), is_mixed=True, is_public=True
        ),
        churn=ChurnConfig(rate_per_hour=0.3),
        faults=tuple(_draw_fault(generator, node_count, epoch, task_seconds) for epoch in fault_epochs),
    )
