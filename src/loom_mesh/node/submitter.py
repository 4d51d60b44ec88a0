"""Sends this node's operations to the next leader: its registration, receipts, heartbeats, verdicts and evidence."""

from collections.abc import Iterable

from loom_mesh.chain.operations import MAX_MISSED_HEARTBEATS, RECENT_EPOCH_COUNT
from loom_mesh.chain.records import (
    Body,
    Equivocation,
    FalseResult,
    Forgery,
    Identity,
    Join,
    Operation,
    Presence,
    Receipt,
)
from loom_mesh.chain.state import ChainState
from loom_mesh.consensus.operation_pool import OperationPool
from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Submission
from loom_mesh.node.environment import NodeSettings

# When many nodes have cause to write to one leader, each does so with a probability that leaves about this many.
EXPECTED_SENDER_COUNT = 16
MAX_FORWARDED_COUNT = 8


class Submitter:
    def __init__(self, context: NodeContext, settings: NodeSettings, pool: OperationPool) -> None:
        self._context, self._settings, self._pool = context, settings, pool
        # These are repeated with each leader until the chain holds them, because a leader may omit them.
        self._equivocations: dict[int, Equivocation] = {}
        self._receipts: dict[int, Receipt] = {}
        self._forwarded: list[Operation] = []
        self._registration_epoch = -1
        self._has_left = False

    def add_equivocation(self, evidence: Equivocation) -> None:
        self._equivocations[evidence.node_id] = evidence

    def empty_pool(self) -> None:
        """Registrations that came too late for this node's body are passed on, since their authors may lag."""
        operations = self._pool.remove_operations()
        self._forwarded = [item for item in operations if isinstance(item, Join | Presence)]
        del self._forwarded[:-MAX_FORWARDED_COUNT]

    def submit_departure(self) -> None:
        context, state, self._has_left = self._context, self._context.state, True
        if context.node_id in state.registry:
            presence = Presence(context.node_id, state.epoch, self._settings.advertised_address, True, b"")
            self._send_operations(state, [context.sign_operation(presence)])

    def submit_registration(self, state: ChainState) -> None:
        """`state` may be ahead of the tip: by the time its slices have arrived, its leader would have published."""
        self._send_operations(state, self._build_registration(state))

    def submit_operations(self, new_operations: Iterable[Operation], pending: Body) -> None:
        """Send what neither the chain nor `pending`, the bodies that are published but not final, makes redundant."""
        context, state = self._context, self._context.state
        operations, self._forwarded = self._build_registration(state) + self._forwarded, []
        for operation in new_operations:
            if isinstance(operation, Receipt):
                self._receipts[operation.epoch] = operation
            elif not (isinstance(operation, FalseResult) and operation.node_id == context.node_id):
                operations.append(operation)
        self._receipts = {key: item for key, item in self._receipts.items() if state.epoch - key < RECENT_EPOCH_COUNT}
        self._equivocations = {node: item for node, item in self._equivocations.items() if node not in state.banned}
        operations += [*self._receipts.values(), *self._equivocations.values()]
        attester_count, draw = context.plan.group_count * context.plan.group_size, context.random.random()
        holder_counts = {Equivocation: len(state.registry), Forgery: len(state.registry), FalseResult: attester_count}
        operations = [item for item in operations if draw * holder_counts.get(type(item), 1) < EXPECTED_SENDER_COUNT]
        if operations:
            kinds = set(map(type, operations))
            editor = context.rules.create_editor(state, [other for other in pending if type(other) in kinds])
            self._send_operations(state, filter(editor.apply_operation, operations))

    def _build_registration(self, state: ChainState) -> list[Operation]:
        """Return the operation, if any is due, that gets this node into the registry or keeps it there."""
        context, settings, address = self._context, self._settings, self._settings.advertised_address
        node_id = state.find_node_id(context.key.transport_key)
        if self._has_left or state.epoch <= self._registration_epoch or node_id in state.banned:
            return []
        self._registration_epoch = state.epoch
        if node_id is None:
            identity, ticket = (
                Identity(context.key.public_key, context.key.transport_key, settings.name),
                settings.ticket,
            )
            return [context.sign_operation(Join(identity, address, ticket.admission, b""))] if ticket else []
        is_at_risk = state.missed_heartbeats.get(node_id, 0) >= MAX_MISSED_HEARTBEATS // 2
        if is_at_risk:
            suspect_count = sum(count >= MAX_MISSED_HEARTBEATS // 2 for count in state.missed_heartbeats.values())
            is_at_risk = context.random.random() * suspect_count < EXPECTED_SENDER_COUNT
        if is_at_risk or node_id not in state.registry or state.accounts[node_id].address != address:
            return [context.sign_operation(Presence(node_id, state.epoch, address, False, b""))]
        return []

    def _send_operations(self, state: ChainState, operations: Iterable[Operation]) -> None:
        context, leader = self._context, state.accounts[state.next_leader]
        for operation in operations:
            if state.next_leader == context.node_id:
                self._pool.add_operation(context.key.transport_key, operation)
            else:
                context.send_to_peer(Peer(leader.identity.transport_key, leader.address), Submission(operation))
