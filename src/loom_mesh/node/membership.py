"""Decides which operations a node sends to the next leader, its own registration among them."""

from collections.abc import Sequence

from loom_mesh.chain.operations import MAX_MISSED_HEARTBEATS
from loom_mesh.chain.records import Body, Equivocation, Forgery, Identity, Join, Operation, Presence
from loom_mesh.gossip.context import NodeContext
from loom_mesh.node.environment import NodeSettings

# When many nodes have cause to write to one leader, each does so with a probability that leaves about this many.
EXPECTED_SENDER_COUNT = 16


def build_registration(context: NodeContext, settings: NodeSettings) -> list[Operation]:
    """Return the operation, if any is due, that gets this node into the registry or keeps it there."""
    state, node_id, address = context.state, context.node_id, settings.advertised_address
    if node_id is None:
        identity = Identity(context.key.public_key, context.key.transport_key, settings.name)
        return (
            [context.sign_operation(Join(identity, address, settings.ticket.admission, b""))] if settings.ticket else []
        )
    suspects = [suspect for suspect, count in state.missed_heartbeats.items() if count >= MAX_MISSED_HEARTBEATS // 2]
    is_at_risk = node_id in suspects and context.random.random() * len(suspects) < EXPECTED_SENDER_COUNT
    if is_at_risk or node_id not in state.registry or state.accounts[node_id].address != address:
        return [context.sign_operation(Presence(node_id, state.epoch, address, False, b""))]
    return []


def select_submissions(context: NodeContext, operations: Sequence[Operation], pending: Body) -> list[Operation]:
    """Drop the operations that the chain, or a body that is published but not final, has made redundant."""
    if not operations:
        return []
    kinds = set(map(type, operations))
    editor = context.rules.create_editor(context.state, [other for other in pending if type(other) in kinds])
    is_reporter = context.random.random() * len(context.state.registry) < EXPECTED_SENDER_COUNT
    return [
        operation
        for operation in operations
        if (is_reporter or not isinstance(operation, Equivocation | Forgery)) and editor.apply_operation(operation)
    ]
