"""The hooks through which a behavior alters an otherwise honest node. They are called only in active epochs."""

from collections.abc import Iterator, Sequence

from loom_mesh.chain.beacon import draw_integer
from loom_mesh.chain.records import Aggregate, Body, Kind, Operation, Topic
from loom_mesh.exchange.attestation import Attestation
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.exchange.streams import decode_chunk, get_attestation_stream
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Checkpoint, Learner, Residual, Task, Update
from loom_mesh.network.chunks import Chunk
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Contribution, Message, OperationPush, ResultVote
from loom_mesh.node.core import NodeCore
from loom_mesh.node.environment import JobQueue
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.adversaries.context import BehaviorContext


class Behavior:
    """Every hook's default is the honest action. The learning hooks run on job threads."""

    blocked_queue: JobQueue | None = None  # Jobs of this queue are discarded.
    is_flooding = False  # Whether it sends bytes that the receiver can neither prevent nor budget.
    is_abstaining = False  # Whether it sends no consensus votes.
    proposes_late = False  # Whether it selects its block only once the parent is final.
    is_reflecting = False  # Whether it claims the address of a bystander.
    declared_uplink_factor = 1  # Applies to the genesis.

    def __init__(self, core: NodeCore, learner: Learner, config: AdversaryConfig) -> None:
        """`learner` is the unaltered one."""
        self.core, self.context, self.learner, self.config = core, BehaviorContext(core), learner, config
        self.initialize_state()

    def initialize_state(self) -> None:
        pass

    def replace_training(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update | None:
        """Return an update to use instead of running `task`."""
        return None

    def alter_update(self, base: Checkpoint, task: Task, update: Update) -> Update:
        return update

    def alter_committed_sketch(self, settings: EpochSettings, slices: Sequence[bytes]) -> Sequence[bytes]:
        """Called on the event loop. The update's commitment still covers `slices`."""
        return slices

    def handle_submitted_update(self, exchange: EpochExchange, group: int, update: Update) -> None:
        """Called on the event loop, after the node has passed `update` to `exchange`."""

    def alter_merged_slice(self, settings: EpochSettings, payload: bytes) -> bytes:
        return payload

    def alter_body(self, epoch: int, body: Body) -> Body:
        return body

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        return True

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        """Return what to send to `peer` instead of `message`."""
        return [message]

    def handle_tick(self) -> None:
        """Called several times per epoch."""

    def draw_shared_integer(self, limit: int, *values: object) -> int:
        """Return an integer below `limit` on which all colluders agree."""
        return draw_integer(limit, type(self).__name__, self.config.seed, *values)

    def is_colluder(self, peer: Peer) -> bool:
        state = self.context.state
        node_id = state.find_node_id(peer.transport_key)
        return node_id is not None and state.accounts[node_id].identity.name in self.config.colluder_names

    def filter_operation(self, peer: Peer, operation: Operation) -> bool:
        """Return whether to accept `operation`. The node still completes the bodies of others with it, and so votes."""
        self.core.consensus.broadcast.bodies.handle_operation(operation)
        return self.is_colluder(peer)

    def create_vote(self, topic: Topic, digest: bytes, committee_index: int) -> Contribution:
        aggregate = Aggregate(b"\1", self.context.sign_vote(topic, digest))
        return Contribution(topic, digest, 0, committee_index, aggregate)

    def send_training_vote(self, exchange: EpochExchange, group: int, digest: bytes) -> None:
        epoch, task_id = exchange.assignment.epoch, exchange.assignment.task_id
        signature = self.context.sign_vote(Topic(Kind.ATTEST, epoch, 0, group), digest + task_id)
        self.context.send_message(exchange.schedule.list_collectors(group), ResultVote(epoch, group, digest, signature))


def find_attested_digest(message: Message) -> tuple[int, int, bytes] | None:
    """Return the epoch, role and result digest of a vote or an attestation."""
    if isinstance(message, ResultVote):
        return message.epoch, message.role, message.digest
    if isinstance(message, Chunk) and (attestation := decode_chunk(message.data, Attestation)):
        return message.key.index, (message.key.stream - get_attestation_stream(0)) // 2, attestation.digest
    return None


class OperationSender(Behavior):
    """Submits its own operations to each upcoming leader."""

    _submitted_epoch = -1

    def create_operations(self, node_id: int) -> Iterator[Operation]:
        raise NotImplementedError

    def handle_tick(self) -> None:
        state, node_id = self.context.state, self.context.node_id
        if node_id is not None and self._submitted_epoch < state.epoch:
            self._submitted_epoch = state.epoch
            for operation in self.create_operations(node_id):
                self.context.send_message([state.next_leader], OperationPush(operation))
