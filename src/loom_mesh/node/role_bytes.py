"""Sums the byte table for this node's roles in the next epoch. Its uploads of parts get what they leave."""

from loom_mesh.chain.broadcast_trees import Stream, create_broadcast_trees
from loom_mesh.chain.byte_table import VOTE_BYTES, ByteTable, Role
from loom_mesh.chain.planner import MERGES_PER_WINDOW
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.overlay.local_state import LocalState

MIN_NODE_COUNT = 128  # In a smaller mesh, the children of a busy node may find no other parent.


def count_role_bytes(local: LocalState, exchange: EpochExchange | None) -> int | None:
    """Return a healthy window's bytes besides uploads, or None if no other node can upload in this one's place."""
    state, node_id, rate = local.state, local.node_id, local.plan.uplink_bytes_per_second
    if node_id is None or exchange is None or len(state.registry) < MIN_NODE_COUNT:
        return None
    if (plan := exchange.assignment.era.exchange).relay_factor > 1:
        return None
    trees, vote_tree = create_broadcast_trees(state, rate), create_vote_tree(state, state.registry, rate)
    role = Role(0, trees.count_children(node_id, Stream.CONSENSUS), trees.count_children(node_id, Stream.OPERATIONS))
    byte_count = sum(ByteTable(len(state.registry), local.plan.body_bytes).list_usual_bytes(role).values())
    if node_id in vote_tree.roles:
        topics = (
            Topic(Kind.HEARTBEAT, state.epoch),
            *(Topic(kind, state.epoch + 1) for kind in (Kind.PREPARE, Kind.COMMIT)),
        )
        byte_count += sum(sum(vote_tree.count_topic_bytes(node_id, topic)) for topic in topics)
    schedule, topology = exchange.schedule, plan.topology
    if node_id in state.roster.public_nodes:
        ranks, collectors = (
            set(schedule.list_usual_ranks(exchange.assignment.epoch)),
            map(schedule.list_collectors, range(topology.role_count)),
        )
        role_count = sum(nodes[rank] == node_id for nodes in collectors for rank in ranks)
        byte_count += role_count * len(state.registry) // topology.group_count * VOTE_BYTES
    return byte_count + int(MERGES_PER_WINDOW * schedule.count_traffic(node_id).inbound_bytes)
