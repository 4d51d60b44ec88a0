"""The hosts, identities and genesis of a scenario. Every machine derives the same ones from the seed.

A slot is one emulated host. Each new identity on it is a new generation, with its own name, key and port.
"""

import random

from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Genesis, Member, create_genesis, create_member
from loom_mesh.chain.planner import create_plan
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.network.interface import Address
from loom_mesh.node.options import DEFAULT_PORT
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES, is_flooding
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.emulation.links import LinkProfile
from loom_mesh.testbed.emulation.packets import get_host
from loom_mesh.testbed.scenario import Scenario

COLLUDING_GENERATION_COUNT = 32


def create_random(scenario: Scenario, *purpose: object) -> random.Random:
    """Return an independent stream, so that adding a fault or an attack changes no other draw."""
    return random.Random(hash_values("scenario", scenario.seed, *purpose))


def draw_lognormal(generator: random.Random, mean: float, sigma: float) -> float:
    return mean * generator.lognormvariate(-(sigma**2) / 2, sigma)


class Population:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        node_count, hostile = scenario.node_count, scenario.hostile
        if unknown := sorted(set(hostile.behaviors) - set(BEHAVIOR_NAMES)):
            raise ValueError(f"hostile.behaviors has unknown names {unknown}; expected {', '.join(BEHAVIOR_NAMES)}")
        hostile_slots = self.sample_slots(scenario.hostile_node_count, "hostile")
        self._hostile_ranks = {slot: rank for rank, slot in enumerate(hostile_slots)}
        # By slot, the slot whose key it uses. Those after the genesis slots run the second copies of hostile keys.
        self._key_slots = [*range(node_count), *(hostile_slots if hostile.duplicate_keys else ())]
        self.slot_count = len(self._key_slots)
        outbound_only_count = int(scenario.network.outbound_only_share * node_count)
        self._outbound_only_slots = set(self.sample_slots(outbound_only_count, "outbound-only"))
        self.admission_key = NodeKey(hash_values("scenario admission key", scenario.seed))
        self.genesis = self._create_genesis()
        self.profiles = [self._draw_profile(slot) for slot in range(self.slot_count)]

    def sample_slots(self, slot_count: int, *purpose: object) -> list[int]:
        return create_random(self.scenario, *purpose).sample(range(self.scenario.node_count), slot_count)

    def is_hostile(self, slot: int) -> bool:
        return self._key_slots[slot] in self._hostile_ranks

    def get_name(self, slot: int, generation: int) -> str:
        return f"node{slot}-{generation}" if generation else f"node{slot}"

    def parse_slot(self, name: str) -> int:
        return int(name.removeprefix("node").partition("-")[0])

    def get_address(self, slot: int, generation: int) -> Address:
        return get_host(slot), DEFAULT_PORT + generation

    def derive_secret(self, slot: int, generation: int) -> bytes:
        return hash_values("scenario node key", self.scenario.seed, self._key_slots[slot], generation)

    def create_member(self, slot: int, generation: int) -> Member:
        address = None if slot in self._outbound_only_slots else self.get_address(slot, generation)
        return create_member(NodeKey(self.derive_secret(slot, generation)), self.get_name(slot, generation), address)

    def draw_slowdown(self, slot: int) -> float:
        cpu = self.scenario.cpu
        slowdown = create_random(self.scenario, "cpu", slot).lognormvariate(0, cpu.slowdown_sigma)
        return min(cpu.max_slowdown, max(1.0, slowdown))

    def create_adversary_config(self, slot: int) -> AdversaryConfig:
        hostile, generations = self.scenario.hostile, range(COLLUDING_GENERATION_COUNT)
        return AdversaryConfig(
            behaviors=self.list_behaviors(slot),
            seed=self.scenario.seed,
            start_epoch=hostile.start_epoch,
            active_fraction=hostile.active_fraction,
            colluder_names=tuple(self.get_name(other, index) for other in self._hostile_ranks for index in generations),
        )

    def list_behaviors(self, slot: int) -> tuple[str, ...]:
        behaviors = self.scenario.hostile.behaviors if self.is_hostile(slot) else ()
        if behaviors and self.scenario.hostile.is_mixed:
            return (behaviors[self._hostile_ranks[self._key_slots[slot]] % len(behaviors)],)
        return behaviors

    def _create_genesis(self) -> Genesis:
        scenario = self.scenario
        uplink = 8 * create_plan(scenario, scenario.node_count).uplink_bytes_per_second * scenario.time_compression
        mesh = replace(scenario.mesh, uplink_bits_per_second=uplink, final_epoch=scenario.duration_epochs)
        config = RunConfig(**{name: getattr(scenario, name) for name in RunConfig.__struct_fields__})
        config = replace(config, data=pin_data_config(config.data), mesh=mesh)
        members = [self.create_member(slot, 0) for slot in range(scenario.node_count)]
        return create_genesis(config, self.admission_key.public_key, members, hash_values("scenario", scenario.seed))

    def _draw_profile(self, slot: int) -> LinkProfile:
        network, generator = self.scenario.network, create_random(self.scenario, "link", slot)
        uplink_share = max(network.min_uplink_share, draw_lognormal(generator, 1, network.uplink_sigma))
        latency_seconds = network.latency_seconds / self.scenario.time_compression
        return LinkProfile(
            uplink_bytes_per_second=uplink_share * self.genesis.plan.uplink_bytes_per_second,
            latency_seconds=draw_lognormal(generator, latency_seconds / 2, network.latency_sigma),
            loss_rate=draw_lognormal(generator, network.loss_rate / 2, network.loss_sigma),
            is_outbound_only=slot in self._outbound_only_slots,
            is_flooding=is_flooding(self.list_behaviors(slot)),
        )
