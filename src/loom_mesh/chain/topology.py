"""The butterfly over replica groups.

A group's index is a mixed-radix number with one digit per gossip round. Stage 0 is training, and its output is the
whole sketch. The output of each stage is cut into one part per partner in the next round. At stage `s >= 1` a group
merges the parts that its digit `s` selects, so after the last stage group `g` holds slice `g` of the delta.
A direct exchange has no round: stage 0 is the last one.
"""

import math
from collections.abc import Sequence


def get_part_index(fan_ins: Sequence[int], stage: int, group: int) -> int:
    """Return which part of its partners' outputs `group` merges at `stage`."""
    return group // math.prod(fan_ins[stage:]) % fan_ins[stage - 1]


def list_partners(fan_ins: Sequence[int], stage: int, group: int) -> list[int]:
    """Return the groups whose outputs `group` merges at `stage`, itself included, in the order of their parts."""
    stride = math.prod(fan_ins[stage:])
    first = group - get_part_index(fan_ins, stage, group) * stride
    return [first + index * stride for index in range(fan_ins[stage - 1])]
