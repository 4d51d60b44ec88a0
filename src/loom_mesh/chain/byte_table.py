"""The bytes of one traffic window besides sketches and deltas, by role. They are sent plus received, at IP level.

Failed views move roles to standbys, so every node keeps the busiest role's reserve. The payload gets the rest.
"""

from typing import NamedTuple

VOTE_BYTES = 150  # A vote or a certificate, without the signer bitmap.
PROPOSAL_BYTES = 320
ANNOUNCEMENT_BYTES = 60
ANNOUNCEMENTS_PER_COPY = 2  # Each node subscribes to three sources, of which one pushes.
OPERATION_FACTOR = 1.1  # A usual body is three quarters full, and headers and announcements add half.
OWN_VOTE_COPY_COUNT = 3
UPKEEP_BYTES = 4000  # Attestations, claims, keepalives and a few new paths.
UPKEEP_BYTES_PER_PEER = 250  # Bounds that in a small mesh.
DIRECTORY_BYTES = 4000  # The lookups, polls and first contacts at a public node.
RETRY_BYTES = 12_000  # The repeated votes, queries, polls and new paths of a slow epoch.
FAILED_VIEW_COUNT = 2  # They are funded besides the timeout and the default block.
# The busiest role.
MAX_CONTRIBUTION_COUNT = 48  # Received for one topic: from a cell's voters, or two from three copies of eight ranges.
MAX_REPORT_COUNT = 6  # Sent for it.
MAX_CELL_SIZE, MAX_INNER_RANGE_SIZE = 36, 1296  # Voters. The latter holds below the root of up to 7,776.
MAX_COPY_COUNT, MAX_OPERATION_COPY_COUNT = 6, 3
# How `network.budget` divides a window, and so what the planner can count on.
USABLE_CAP_SHARE = 0.95  # The limit. The rest of the cap absorbs first contacts and keepalives.
MAX_RESERVE_SHARE = 0.38  # Of the limit.
USUAL_SHARE = 0.4  # Of the limit. Uploads for later blocks leave it to the rest of an epoch.
GUARANTEED_UPLOAD_SHARE = 0.1  # Of the limit, for a node with a heavy role.
OPERATION_SHARE = 0.16  # Of the limit. A relay of operations can spend it even if no bytes are spare.
DOWNLOAD_RESERVE_SHARE, SERVING_RESERVE_SHARE = 0.55, 0.8  # Of the reserve, what those accounts leave.


def count_upload_bytes(limit_bytes: int, reserve_bytes: int) -> int:
    """Return the uploads of one window after which those for later blocks wait."""
    return int((1 - USUAL_SHARE) * limit_bytes - SERVING_RESERVE_SHARE * reserve_bytes)


class Role(NamedTuple):
    aggregation_bytes: int  # For two consecutive topics, since aggregators alternate.
    copy_count: int = 1  # Of each proposal and certificate.
    operation_copy_count: int = 1


class ViewReserve(NamedTuple):
    """What one node needs up to the default block. See `view_reserve`."""

    voter_bytes: int = 0  # Its own votes, the proposals and certificates that it receives, and its upkeep meanwhile.
    aggregator_bytes: int = 0  # The votes, reports and acknowledgements of its ranges.


class ByteTable(NamedTuple):
    node_count: int
    body_bytes: int

    def get_busiest_role(self) -> Role:
        """A node has all of its duties only in a small mesh, since aggregators are the last choice for relays."""
        message_count = min(self.node_count, MAX_CONTRIBUTION_COUNT) + MAX_REPORT_COUNT
        # The root only receives its range's bitmap, and a range below it also sends it.
        bit_count = max(self.node_count, 2 * min(self.node_count, MAX_INNER_RANGE_SIZE))
        return Role(message_count * VOTE_BYTES + MAX_REPORT_COUNT * bit_count // 8, *self._count_max_copies())

    def get_cell_role(self) -> Role:
        """Of most aggregators."""
        return Role((min(self.node_count, MAX_CELL_SIZE) + MAX_REPORT_COUNT) * VOTE_BYTES)

    def get_relay_role(self) -> Role:
        """Other nodes relay the operations, with fewer bytes."""
        return Role(0, self._count_max_copies()[0])

    def get_mean_role(self) -> Role:
        """Every vote and every copy that one node sends, another receives."""
        return Role(2 * OWN_VOTE_COPY_COUNT * VOTE_BYTES)

    def list_usual_bytes(self, role: Role) -> dict[str, int]:
        """Return the bytes of an epoch whose first view succeeds, by purpose."""
        return {
            "votes and heartbeats": self._count_vote_bytes(role, topic_count=3),
            "proposals and certificates": self._count_broadcast_bytes(role, proposal_count=1, certificate_count=2),
            "block operations": int((1 + role.operation_copy_count) * OPERATION_FACTOR * self.body_bytes),
            "attestations and paths": min(UPKEEP_BYTES, UPKEEP_BYTES_PER_PEER * self.node_count),
        }

    def count_reserve_bytes(self, limit_bytes: int) -> int:
        """Return what the failed views, the timeout and the default block add. Every node keeps that much."""
        role = self.get_busiest_role()
        vote_bytes = self._count_vote_bytes(role, topic_count=FAILED_VIEW_COUNT + 2)
        broadcast_bytes = self._count_broadcast_bytes(role, FAILED_VIEW_COUNT, certificate_count=1)
        return min(vote_bytes + broadcast_bytes + RETRY_BYTES, int(MAX_RESERVE_SHARE * limit_bytes))

    def _count_max_copies(self) -> tuple[int, int]:
        return min(MAX_COPY_COUNT, self.node_count - 1), min(MAX_OPERATION_COPY_COUNT, self.node_count - 1)

    @property
    def _certificate_bytes(self) -> int:
        return VOTE_BYTES + self.node_count // 8

    def _count_vote_bytes(self, role: Role, topic_count: int) -> int:
        return topic_count * OWN_VOTE_COPY_COUNT * VOTE_BYTES + (topic_count + 1) // 2 * role.aggregation_bytes

    def _count_broadcast_bytes(self, role: Role, proposal_count: int, certificate_count: int) -> int:
        byte_count = proposal_count * PROPOSAL_BYTES + certificate_count * self._certificate_bytes
        byte_count += (proposal_count + certificate_count) * ANNOUNCEMENTS_PER_COPY * ANNOUNCEMENT_BYTES
        return (1 + role.copy_count) * byte_count
