"""What a state machine may read about its node. The node replaces it when the state or the timing changes."""

import functools
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import Absence, Presence, Topic, Verdict
from loom_mesh.chain.signing import Verifier, build_operation_message, build_vote_message
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.interface import Peer
from loom_mesh.overlay.progress import ProgressMonitor
from loom_mesh.overlay.timing import Timing

Signed = TypeVar("Signed", Presence, Absence, Verdict)


@dataclass(frozen=True, eq=False)
class LocalState:
    rules: ChainRules
    key: NodeKey
    state: ChainState  # After the latest block that this node has applied.
    timing: Timing
    progress: ProgressMonitor

    @functools.cached_property
    def node_id(self) -> int | None:
        return self.state.find_node_id(self.key.transport_key)

    @functools.cached_property
    def verifier(self) -> Verifier:
        return self.rules.create_verifier(self.state)

    @property
    def plan(self) -> Plan:
        return self.rules.genesis.plan

    @property
    def config(self) -> MeshConfig:
        return self.rules.genesis.config.mesh

    @property
    def run_id(self) -> bytes:
        return self.rules.genesis.run_id

    def get_peer(self, node_id: int) -> Peer:
        return Peer(self.state.accounts[node_id].identity.transport_key)

    def sign_vote(self, topic: Topic, digest: bytes) -> bytes:
        return self.key.sign_message(build_vote_message(self.run_id, topic, digest))

    def sign_operation(self, operation: Signed) -> Signed:
        signature = self.key.sign_message(build_operation_message(self.run_id, operation))
        return msgspec.structs.replace(operation, signature=signature)
