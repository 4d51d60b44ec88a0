"""The hosts of a scenario. The simulator and every machine of a real run derive the same ones from the seed.

A slot is one emulated host. The founders come first, then the hosts of `join` faults, then the second copies of hostile
keys. Each new identity on a slot is a new generation, with its own name, key and port.
"""

import math
import random
from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Member, create_member
from loom_mesh.chain.planner import create_plan
from loom_mesh.chain.task_sizes import follow_epoch_duration
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.interface import Address
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES, get_declared_uplink_factor, is_flooding
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.emulation.profile import MTU_BYTES, LinkProfile
from loom_mesh.testbed.emulation.routing import AddressAllocator, Addressing, AddressShares
from loom_mesh.testbed.scenario import Scenario

FIRST_HOST = "10.0.0.1"  # These addresses never appear on a network outside the test bed.
MIN_STALL_TIMEOUT_SECONDS = 120.0
STALL_TIMEOUT_EPOCHS = 10  # Nominal epoch durations, or tasks if those are longer.


def create_random(scenario: Scenario, *purpose: object) -> random.Random:
    """Return an independent stream, so that adding a fault or an attack changes no other draw."""
    return random.Random(hash_values("scenario", scenario.seed, *purpose))


def draw_lognormal(generator: random.Random, mean: float, sigma: float) -> float:
    return mean * generator.lognormvariate(-(sigma**2) / 2, sigma)


def create_run_config(scenario: Scenario) -> RunConfig:
    """Return the settings of the genesis: with compressed link rates, and a task that suits the emulated speed."""
    config = RunConfig(**{name: getattr(scenario, name) for name in RunConfig.__struct_fields__})
    plan, training = create_plan(config, scenario.node_count), config.training
    is_derived = scenario.cpu.tokens_per_second and not training.sequence_count
    if config.mesh.max_task_seconds or (is_derived and not scenario.cpu.task_seconds):
        config = follow_epoch_duration(config, plan)
    if is_derived and (tokens_per_second := scenario.cpu.tokens_per_second):
        task_seconds = scenario.cpu.task_seconds or config.mesh.task_seconds or 0
        sequence_count = tokens_per_second * task_seconds / config.model.sequence_length
        training = replace(training, sequence_count=max(1, round(sequence_count)))
    uplink = 8 * plan.uplink_bytes_per_second * scenario.time_compression
    mesh = replace(config.mesh, uplink_bits_per_second=uplink, final_epoch=scenario.duration_epochs)
    durations = {name: getattr(mesh, name) for name in ("task_seconds", "min_task_seconds", "max_task_seconds")}
    mesh = replace(mesh, **{name: value and value / scenario.time_compression for name, value in durations.items()})
    return replace(config, mesh=mesh, training=training)


class HostProfile(NamedTuple):
    link: LinkProfile
    slowdown: float  # The factor on the durations of its jobs.
    adversary: AdversaryConfig | None
    has_unforwarded_port: bool = False
    tokens_per_second: int = 0  # The emulated speed, if task sizes follow it.

    def get_advertised_address(self, addressing: Addressing, port: int) -> Address | None:
        if addressing.is_outbound_only and not self.has_unforwarded_port:
            return None
        return str(addressing.ipv6_host or addressing.ipv4_host), port

    def create_member(self, key: NodeKey, name: str, port: int) -> Member:
        """Return a founder that declares its class, uplink and speed."""
        member = create_member(key, name, self.get_advertised_address(self.link.addressing, port))
        rate = self.link.uplink_bytes_per_second * (get_declared_uplink_factor(self.adversary) if self.adversary else 1)
        reachability = member.reachability if self.has_unforwarded_port else self.link.addressing.reachability
        member = replace(member, tokens_per_second=self.tokens_per_second)
        return replace(member, reachability=reachability, uplink_bytes_per_second=min(int(rate), 2**31 - 1))


class HostTable:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario, self.run_config = scenario, create_run_config(scenario)
        hostile, network = scenario.hostile, scenario.network
        if unknown := sorted(set(self._create_adversary(None).list_all_behaviors()) - set(BEHAVIOR_NAMES)):
            raise ValueError(f"hostile.behaviors has unknown names {unknown}; expected {', '.join(BEHAVIOR_NAMES)}")
        self._plan = create_plan(self.run_config, scenario.node_count)
        self.key_slots: list[int] = []  # By slot, the slot whose key it uses.
        self._hostile_slots: list[int] = []
        self._outbound_only_slots: list[int] = []
        self._add_slots(scenario.node_count, scenario.hostile_node_count)
        self.joining_slots = {  # By fault index.
            index: self._add_slots(count := scenario.count_affected_nodes(fault), round(hostile.share * count))
            for index, fault in enumerate(scenario.faults)
            if fault.kind == "join"
        }
        unforwarded_count = round(network.unforwarded_port_share * len(self._outbound_only_slots))
        self._unforwarded_slots = set(self._sample_slots(self._outbound_only_slots, unforwarded_count, "unforwarded"))
        self._small_mtu_slots = set(
            self._sample_slots(self.key_slots, round(network.mtu_share * len(self.key_slots)), "mtu")
        )
        shares = AddressShares(
            network.symmetric_nat_share, network.shared_router_share, network.dual_stack_share, network.ipv6_only_share
        )
        self._addresses = AddressAllocator(shares, FIRST_HOST, create_random(scenario, "addresses"))
        self.key_slots += self._hostile_slots[: scenario.hostile_node_count] if hostile.duplicate_keys else []
        self.profiles = list(map(self._draw_profile, range(len(self.key_slots))))

    @property
    def task_seconds(self) -> float | None:
        """The duration of a task at the mean emulated speed. None if nodes run at the machine's speed."""
        scenario, config = self.scenario, self.run_config
        if (tokens_per_second := scenario.cpu.tokens_per_second) is None:
            return None
        return config.training.get_task_token_count(config.model) / tokens_per_second / scenario.time_compression

    @property
    def stall_timeout_seconds(self) -> float:
        epoch_seconds = max(self._plan.nominal_epoch_seconds, self.task_seconds or 0)
        return self.scenario.stall_timeout_seconds or max(
            MIN_STALL_TIMEOUT_SECONDS, STALL_TIMEOUT_EPOCHS * epoch_seconds
        )

    def list_started_slots(self, epoch: int) -> list[int]:
        """Return the founders, and the slots of the `join` faults before `epoch`."""
        earlier = (slots for index, slots in self.joining_slots.items() if self.scenario.faults[index].at_epoch < epoch)
        return [*range(self.scenario.node_count), *(slot for slots in earlier for slot in slots)]

    def select_victims(self, fault_index: int, candidates: Collection[int]) -> frozenset[int]:
        """Draw the slots that a fault affects from those of `candidates` that have its role."""
        fault = self.scenario.faults[fault_index]
        slots = [slot for slot in sorted(candidates) if self._has_role(slot, fault.role)]
        count = min(len(slots), self.scenario.count_affected_nodes(fault, len(slots)))
        chosen = self.joining_slots.get(fault_index) or fault.nodes
        return frozenset(chosen or self._sample_slots(slots, count, "fault", fault_index))

    def _has_role(self, slot: int, role: str) -> bool:
        profile = self.profiles[slot]
        reachability = "outbound_only" if profile.link.addressing.is_outbound_only else "public"
        return role in ("any", "group", reachability, "hostile" if profile.adversary else "honest")

    def _sample_slots(self, slots: Sequence[int], count: int, *purpose: object) -> list[int]:
        return create_random(self.scenario, *purpose).sample(slots, count)

    def _add_slots(self, count: int, hostile_count: int) -> range:
        scenario, slots = self.scenario, range(len(self.key_slots), len(self.key_slots) + count)
        self.key_slots += slots
        self._hostile_slots += self._sample_slots(slots, hostile_count, "hostile")
        candidates = sorted(set(slots).difference(self._hostile_slots if scenario.hostile.is_public else ()))
        outbound_only_count = int(scenario.network.outbound_only_share * len(candidates))
        self._outbound_only_slots += self._sample_slots(candidates, outbound_only_count, "outbound-only")
        return slots

    def _create_adversary(self, rank: int | None) -> AdversaryConfig:
        """A node with a `rank` runs one behavior of each phase."""

        def select_behaviors(behaviors: tuple[str, ...]) -> tuple[str, ...]:
            return (behaviors[rank % len(behaviors)],) if behaviors and rank is not None else behaviors

        hostile = self.scenario.hostile
        return AdversaryConfig(
            behaviors=select_behaviors(hostile.behaviors),
            seed=self.scenario.seed,
            start_epoch=hostile.start_epoch,
            active_fraction=hostile.active_fraction,
            phases=tuple(replace(phase, behaviors=select_behaviors(phase.behaviors)) for phase in hostile.phases),
        )

    def _draw_slowdown(self, slot: int) -> float:
        cpu, generator = self.scenario.cpu, create_random(self.scenario, "cpu", slot)
        if cpu.tokens_per_second:
            return min(cpu.max_slowdown, 1 / draw_lognormal(generator, 1, cpu.slowdown_sigma))
        return min(cpu.max_slowdown, max(1.0, generator.lognormvariate(0, cpu.slowdown_sigma)))

    def _draw_profile(self, slot: int) -> HostProfile:
        scenario, network, adversary = self.scenario, self.scenario.network, None
        if self.key_slots[slot] in self._hostile_slots:
            rank = self._hostile_slots.index(self.key_slots[slot])
            adversary = self._create_adversary(rank if scenario.hostile.is_mixed else None)
        generator = create_random(scenario, "link", slot)
        uplink_share = max(network.min_uplink_share, draw_lognormal(generator, 1, network.uplink_sigma))
        latency_seconds = network.latency_seconds / scenario.time_compression
        link = LinkProfile(
            addressing=self._addresses.allocate_addressing(slot, slot in self._outbound_only_slots),
            uplink_bytes_per_second=uplink_share * self._plan.uplink_bytes_per_second,
            latency_seconds=draw_lognormal(generator, latency_seconds / 2, network.latency_sigma),
            loss_rate=draw_lognormal(generator, network.loss_rate / 2, network.loss_sigma),
            downlink_bytes_per_second=(network.downlink_bits_per_second or 0) * scenario.time_compression / 8,
            mtu_bytes=network.mtu_bytes if slot in self._small_mtu_slots else MTU_BYTES,
            is_flooding=adversary is not None and is_flooding(adversary),
        )
        slowdown, mean_speed = (
            self._draw_slowdown(slot),
            self.run_config.mesh.task_seconds and scenario.cpu.tokens_per_second,
        )
        speed = math.ceil((mean_speed or 0) * scenario.time_compression / slowdown)
        return HostProfile(link, slowdown, adversary, slot in self._unforwarded_slots, speed)
