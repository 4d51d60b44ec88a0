"""The identities and the genesis of a run on real processes. Every machine derives the same ones from the seed."""

from msgspec.structs import replace

from loom_mesh.chain.genesis import Member, create_genesis
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.options import DEFAULT_PORT
from loom_mesh.testbed.hosts import HostTable
from loom_mesh.testbed.scenario import Scenario

COLLUDING_GENERATION_COUNT = 32


class Population(HostTable):
    def __init__(self, scenario: Scenario) -> None:
        super().__init__(scenario)
        self.has_mirror = any(fault.kind == "mirror_outage" for fault in scenario.faults)
        if self.has_mirror and (scenario.data.source != "shards" or is_url(scenario.data.location)):
            raise ValueError("a fault of kind='mirror_outage' requires data.source='shards' in a local directory")
        self.slot_count = len(self.profiles)
        self.colluder_names = frozenset(
            self.get_name(slot, generation)
            for slot, profile in enumerate(self.profiles)
            if profile.adversary
            for generation in range(COLLUDING_GENERATION_COUNT)
        )
        self.admission_key = NodeKey(hash_values("scenario admission key", scenario.seed))
        config = replace(self.run_config, data=pin_data_config(scenario.data))
        members = [self.create_member(slot, 0) for slot in range(scenario.node_count)]
        seed = hash_values("scenario", scenario.seed)
        self.genesis = create_genesis(config, self.admission_key.public_key, members, seed)

    def get_name(self, slot: int, generation: int) -> str:
        return f"node{slot}-{generation}" if generation else f"node{slot}"

    def parse_slot(self, name: str) -> int:
        return int(name.removeprefix("node").partition("-")[0])

    def parse_generation(self, name: str) -> int:
        return int(name.partition("-")[2] or 0)

    def get_port(self, generation: int) -> int:
        return DEFAULT_PORT + generation

    def derive_secret(self, slot: int, generation: int) -> bytes:
        return hash_values("scenario node key", self.scenario.seed, self.key_slots[slot], generation)

    def create_member(self, slot: int, generation: int) -> Member:
        key, name = NodeKey(self.derive_secret(slot, generation)), self.get_name(slot, generation)
        return self.profiles[slot].create_member(key, name, self.get_port(generation))
