"""What a behavior reads of its node, and a way to send that ignores the traffic budget."""

import random
from collections.abc import Iterable

import msgspec

from loom_mesh.chain.state import ChainState
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import Message
from loom_mesh.node.core import NodeCore
from loom_mesh.overlay.timing import Timing


class BehaviorContext:
    def __init__(self, core: NodeCore) -> None:
        self._core, self.clock, self.transport, local = core, core.outbox, core.transport, core.local
        self.rules, self.key, self.plan, self.run_id = local.rules, local.key, local.plan, local.run_id
        self.sign_vote, self.sign_operation = local.sign_vote, local.sign_operation
        self.random = random.Random(local.key.transport_secret + repr(self.clock.time()).encode())

    @property
    def state(self) -> ChainState:
        return self._core.local.state

    @property
    def node_id(self) -> int | None:
        return self._core.local.node_id

    @property
    def timing(self) -> Timing:
        return self._core.local.timing

    def send_message(self, node_ids: Iterable[int], message: Message, priority: Priority = Priority.CONTROL) -> None:
        for node_id in dict.fromkeys(node_ids):
            if node_id != self.node_id:
                self.send_to_peer(self._core.local.get_peer(node_id), message, priority)

    def send_to_peer(self, peer: Peer, message: Message, priority: Priority = Priority.CONTROL) -> None:
        self.transport.send_message(peer, msgspec.msgpack.encode(message), priority, introduce=self.node_id is None)
