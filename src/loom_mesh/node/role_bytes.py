"""Sums the byte table for this node's roles in the next epoch. Its uploads of parts get what they leave."""

from collections.abc import Sequence

from loom_mesh.chain.broadcast_trees import Stream, create_broadcast_trees
from loom_mesh.chain.byte_table import DIRECTORY_BYTES, VOTE_BYTES, ByteTable, Role, ViewReserve
from loom_mesh.chain.exchange_plan import MERGES_PER_WINDOW
from loom_mesh.chain.planner import MIN_LARGE_MESH_NODE_COUNT
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.view_reserve import NodeLoad, sum_view_reserve
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.overlay.local_state import LocalState

MIN_NODE_COUNT = MIN_LARGE_MESH_NODE_COUNT  # In a smaller mesh, the children of a busy node may find no other parent.
_VOTE_KINDS = Kind.HEARTBEAT, Kind.PREPARE, Kind.COMMIT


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
        topics = [Topic(kind, state.epoch + (kind != Kind.HEARTBEAT)) for kind in _VOTE_KINDS]
        byte_count += sum(sum(vote_tree.count_topic_bytes(node_id, topic)) for topic in topics)
    if node_id in state.roster.public_nodes:
        vote_count = _count_collected_roles(exchange, node_id) * len(state.registry) // plan.topology.group_count
        byte_count += DIRECTORY_BYTES + vote_count * VOTE_BYTES
    return byte_count + int(MERGES_PER_WINDOW * exchange.schedule.count_traffic(node_id).inbound_bytes)


def sum_node_reserve(local: LocalState, topics: Sequence[Topic], path_count: int) -> ViewReserve:
    """While many nodes are absent, the merges and the delta need the aggregators' bytes too."""
    state, node_id, rate = local.state, local.node_id, local.plan.uplink_bytes_per_second
    if node_id is None:
        return ViewReserve()
    trees, is_public = create_broadcast_trees(state, rate), bool(state.profiles.is_public[node_id])
    is_root = node_id in trees.trees[Stream.CONSENSUS].roots
    load = NodeLoad(node_id, path_count, is_public, is_root, trees.count_children(node_id, Stream.CONSENSUS))
    tree = create_vote_tree(state, state.registry, rate)
    reserve = sum_view_reserve(tree, load, local.plan.body_bytes, topics)
    return ViewReserve(reserve.voter_bytes) if tree.is_degraded else reserve


def _count_collected_roles(exchange: EpochExchange, node_id: int) -> int:
    schedule, assignment = exchange.schedule, exchange.assignment
    ranks, roles = set(schedule.list_usual_ranks(assignment.epoch)), range(assignment.era.exchange.topology.role_count)
    return sum(nodes[rank] == node_id for nodes in map(schedule.list_collectors, roles) for rank in ranks)
