"""The items of one epoch. Each has a bit in the masks that neighbors announce."""

from typing import Final

PROPOSAL: Final = 0  # Plus twice the view, plus 1 for an equivocation.
PREPARE_CERTIFICATE: Final = 4  # Plus the view.
TIMEOUT_CERTIFICATE: Final = 7
COMMIT_CERTIFICATE: Final = 8
TASK_ATTESTATION: Final = 9
MERGE_ATTESTATION: Final = 10
INPUT: Final = 11
DELTA: Final = 28
ATTENDANCE: Final = 40
OPERATION: Final = 41
MAX_OPERATION_COUNT: Final = 20
PROGRESS: Final = (
    61  # Plus a serial number: a stalled root's aggregate, which shows each node whether its votes arrive.
)

CONSENSUS_MASK: Final = (1 << TASK_ATTESTATION) - 1
BLOCK_DATA_MASK: Final = (1 << PROGRESS) - (1 << DELTA)
INPUT_MASK: Final = (1 << DELTA) - (1 << INPUT)
GROUP_MASK: Final = (1 << DELTA) - (1 << TASK_ATTESTATION)  # These stay within one group.
OPERATION_MASK: Final = (1 << OPERATION + MAX_OPERATION_COUNT) - (1 << ATTENDANCE)
GLOBAL_MASK: Final = ~GROUP_MASK

# The kinds of a vote's topic.
TASK: Final = 0
MERGE: Final = 1
PREPARE: Final = 2
COMMIT: Final = 3
TIMEOUT: Final = 4

Topic = tuple[int, int, int]  # The epoch, the kind, and the view or the mask of a merge's inputs.


def is_bulk(bit: int) -> bool:
    return INPUT <= bit < PROGRESS


def list_bits(mask: int) -> list[int]:
    bits = []
    while mask:
        lowest = mask & -mask
        bits.append(lowest.bit_length() - 1)
        mask ^= lowest
    return bits


def get_certificate_bit(topic: Topic) -> int:
    """Return the item that ends the collection of votes on `topic`."""
    _, kind, index = topic
    if kind == PREPARE:
        return PREPARE_CERTIFICATE + index
    if kind <= MERGE:
        return TASK_ATTESTATION + kind
    return COMMIT_CERTIFICATE if kind == COMMIT else TIMEOUT_CERTIFICATE
