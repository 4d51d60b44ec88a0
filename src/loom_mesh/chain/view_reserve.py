"""What one node needs from a point of its epoch to the end of the default block, by the byte table and its roles.

Nothing is clipped. Other nodes can relay and upload in its place, so those bytes get only what this sum leaves.
See journal/view-reserve.md.
"""

from collections.abc import Sequence
from typing import NamedTuple

from loom_mesh.chain.byte_table import (
    ANNOUNCEMENT_BYTES,
    ANNOUNCEMENTS_PER_COPY,
    PROPOSAL_BYTES,
    VOTE_BYTES,
    ViewReserve,
)
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.chain.vote_tree import COPY_COUNT, VoteTree, get_set_index

LEADER_VIEW_SECONDS, DEFAULT_PHASE_SECONDS = 24, 9  # The funded duration of each topic.
# Bytes per second: of statuses and polls, of the keepalives of one path, and of all first contacts at a public node.
UPKEEP_RATE, KEEPALIVE_RATE, PUBLIC_UPKEEP_RATE = 50, 2.5, 170
ROOT_PATH_COUNT = 25  # From the origins of certificates, the core and the next leaders.
REPORT_FACTOR = 2  # On a healthy topic's reports. In a later view, the votes arrive over a longer time.
ACKNOWLEDGEMENT_BYTES = 70
OUTLINE_SHARE = 1 / 6  # Of a body, for the ids of its operations.

ROUND_TOPICS = (
    *(Topic(Kind.PREPARE, 0, view) for view in range(VIEWS_PER_ROUND)),
    Topic(Kind.TIMEOUT, 0, VIEWS_PER_ROUND - 1),
    Topic(Kind.PREPARE, 0, VIEWS_PER_ROUND),
    Topic(Kind.COMMIT, 0, VIEWS_PER_ROUND),
)


class NodeLoad(NamedTuple):
    node_id: int
    path_count: int
    is_public: bool
    is_root: bool  # Of the broadcast. It gets a copy from each origin.
    child_count: int = 0  # In the broadcast. Their windows go on filling until they have the commit certificate.


def list_remaining_topics(view: int, lock_view: int, has_timed_out: bool) -> Sequence[Topic]:
    """Return the topics up to the default block, whose `view` is the last one that is funded."""
    if view == lock_view and (view == VIEWS_PER_ROUND or not has_timed_out):
        return (Topic(Kind.COMMIT, 0, view),)
    return ROUND_TOPICS[view + has_timed_out if view < VIEWS_PER_ROUND else view + 1 :]


def sum_view_reserve(tree: VoteTree, node: NodeLoad, body_bytes: int, topics: Sequence[Topic]) -> ViewReserve:
    """The vote in view 0 belongs to a healthy epoch, so it adds nothing."""
    if node.node_id not in tree.cells:
        return ViewReserve()
    roles, vote_bytes = tree.roles.get(node.node_id, ()), tree.cells[node.node_id].copy_count * VOTE_BYTES
    path_count = node.path_count + node.is_root * ROOT_PATH_COUNT
    rate = PUBLIC_UPKEEP_RATE if node.is_public else UPKEEP_RATE + KEEPALIVE_RATE * path_count
    proposal_bytes, voter_bytes, aggregator_bytes = PROPOSAL_BYTES + int(OUTLINE_SHARE * body_bytes), 0, 0
    for topic in (topic for topic in topics if topic.index):
        outbound_bytes, inbound_bytes = tree.count_topic_bytes(node.node_id, topic)
        outbound_bytes = REPORT_FACTOR * (outbound_bytes - vote_bytes)
        voter_bytes += vote_bytes + ANNOUNCEMENTS_PER_COPY * ANNOUNCEMENT_BYTES
        if topic.kind == Kind.PREPARE and topic.index < VIEWS_PER_ROUND:
            seconds, message_bytes = LEADER_VIEW_SECONDS, proposal_bytes
        else:
            seconds, message_bytes = DEFAULT_PHASE_SECONDS, VOTE_BYTES + len(tree.committee) // 8
            senders = (item.list_senders(index) for item, index in roles if index == get_set_index(topic))
            outbound_bytes += ACKNOWLEDGEMENT_BYTES * sum(map(len, senders))
        voter_bytes += int(rate * seconds) + (COPY_COUNT if node.is_root else 1) * message_bytes
        if len(topics) == 1:  # The lock has left. The next epoch's template must not take the room of the commit.
            voter_bytes += node.child_count * message_bytes
        aggregator_bytes += outbound_bytes + inbound_bytes
    template_bytes = bool(voter_bytes) * proposal_bytes  # The next epoch's follows the lock.
    return ViewReserve(voter_bytes + template_bytes, aggregator_bytes)
