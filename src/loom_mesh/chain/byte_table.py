"""The bytes of one traffic window besides sketches and deltas, by role. They are sent plus received, at IP level.

A node keeps its role's reserve free for failed views. The planner can give the payload what the busiest role leaves.
"""

from typing import NamedTuple

VOTE_BYTES = 150  # A vote or a certificate, without the signer bitmap.
PROPOSAL_BYTES = 320
ANNOUNCEMENT_BYTES = 60
ANNOUNCEMENTS_PER_COPY = 2  # Each node subscribes to three sources, of which one pushes.
OWN_VOTE_COPY_COUNT = 3
UPKEEP_BYTES = 4000  # Attestations, claims, keepalives and a few new paths.
RETRY_BYTES = 12_000  # The repeated votes, queries, polls and new paths of a slow epoch.
FAILED_VIEW_COUNT = 2  # They are funded besides the timeout and the default block.
# The busiest role.
MAX_CONTRIBUTION_COUNT = 48  # Received for one topic: from a cell's voters, or two from three copies of eight ranges.
MAX_REPORT_COUNT = 6  # Sent for it.
MAX_COPY_COUNT = 4


class Role(NamedTuple):
    aggregation_bytes: int  # For two consecutive topics, since aggregators alternate.
    copy_count: int  # Of each broadcast message.


class ByteTable(NamedTuple):
    node_count: int
    body_bytes: int

    def get_busiest_role(self) -> Role:
        message_count = min(self.node_count, MAX_CONTRIBUTION_COUNT) + MAX_REPORT_COUNT
        bitmap_bytes = 2 * MAX_REPORT_COUNT * self.node_count // 8  # Each way, a range has at most all voters.
        return Role(message_count * VOTE_BYTES + bitmap_bytes, MAX_COPY_COUNT)

    def list_usual_bytes(self, role: Role) -> dict[str, int]:
        """Return the bytes of an epoch whose first view succeeds, by purpose. Its body is half full."""
        return {
            "votes and heartbeats": self._count_vote_bytes(role, topic_count=3),
            "proposals and certificates": self._count_broadcast_bytes(role, proposal_count=1, certificate_count=2),
            "block operations": (1 + role.copy_count) * self.body_bytes // 2,
            "attestations and paths": UPKEEP_BYTES,
        }

    def count_reserve_bytes(self, role: Role) -> int:
        """Return what the failed views, the timeout and the default block add."""
        vote_bytes = self._count_vote_bytes(role, topic_count=FAILED_VIEW_COUNT + 2)
        return vote_bytes + self._count_broadcast_bytes(role, FAILED_VIEW_COUNT, certificate_count=1) + RETRY_BYTES

    @property
    def _certificate_bytes(self) -> int:
        return VOTE_BYTES + self.node_count // 8

    def _count_vote_bytes(self, role: Role, topic_count: int) -> int:
        return topic_count * OWN_VOTE_COPY_COUNT * VOTE_BYTES + (topic_count + 1) // 2 * role.aggregation_bytes

    def _count_broadcast_bytes(self, role: Role, proposal_count: int, certificate_count: int) -> int:
        byte_count = proposal_count * PROPOSAL_BYTES + certificate_count * self._certificate_bytes
        byte_count += (proposal_count + certificate_count) * ANNOUNCEMENTS_PER_COPY * ANNOUNCEMENT_BYTES
        return (1 + role.copy_count) * byte_count
