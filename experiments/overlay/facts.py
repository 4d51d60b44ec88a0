"""The chain facts from which both ends of an edge derive its bytes, and the sizes of messages at IP level."""

from dataclasses import dataclass
from typing import Final

HEADER_BYTES: Final = 50  # IPv4, UDP, the transport's 18 bytes, and 4 for the credit header. A grant has only these.
STATUS_BYTES: Final = HEADER_BYTES + 8  # A typical status.
VOTE_BYTES: Final = HEADER_BYTES + 88
ATTESTATION_BYTES: Final = HEADER_BYTES + 104
OPERATION_ID_BYTES: Final = 6
TEMPLATE_BYTES: Final = HEADER_BYTES + 136  # Without operation ids.
PROPOSAL_BYTES: Final = HEADER_BYTES + 300  # Without operation ids.
MEAN_OPERATION_BYTES: Final = 280
KEEPALIVE_BYTES: Final = 28
CONTACT_BYTES: Final = 70
PATH_BYTES: Final = 300  # The punch, challenge and response of a new path, in each direction.
INTRODUCER_COUNT: Final = 3


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


@dataclass(frozen=True)
class ChainFacts:
    """The genesis and the era determine every field."""

    node_count: int
    group_count: int
    slice_count: int
    row_count: int  # 0 in a direct exchange.
    part_bytes: tuple[int, ...]  # By stage; the last stage is the delta.
    threshold: int
    cap_bytes: int
    uplink_bytes_per_second: int
    body_bytes: int  # Upper bound on the operations that one block names.
    catch_up_bytes: int  # What the mean node serves to newcomers in one window.

    @property
    def quorum_count(self) -> int:
        return 2 * self.node_count // 3 + 1

    @property
    def group_size(self) -> int:
        return divide_up(self.node_count, self.group_count)

    @property
    def merge_count(self) -> int:
        return (self.row_count + (self.row_count > 1)) * self.slice_count

    @property
    def delta_part_count(self) -> int:
        return self.slice_count * (1 if self.row_count else self.group_count)

    @property
    def certificate_bytes(self) -> int:
        """The signer bitmap of a bare quorum has an entropy of 0.92 bits per node."""
        return VOTE_BYTES + 20 + divide_up(92 * self.node_count, 800)

    @property
    def max_operation_count(self) -> int:
        return divide_up(self.body_bytes, MEAN_OPERATION_BYTES)

    @property
    def pause_seconds(self) -> float:
        """The period after which P5 renews the allowance in a pause."""
        return self.cap_bytes / self.uplink_bytes_per_second

    def get_merge_stage(self, merge: int) -> int:
        """Return the index in `part_bytes` of the inputs of `merge`."""
        return int(merge >= self.row_count * self.slice_count)

    def list_producers(self, merge: int) -> range:
        """Return the groups (stage 0) or merges (stage 1) whose outputs `merge` averages."""
        row, slice_index = divmod(merge, self.slice_count)
        if row < self.row_count:
            return range(row, self.group_count, self.row_count)
        return range(slice_index, self.row_count * self.slice_count, self.slice_count)
