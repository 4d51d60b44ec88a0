"""Sets of committee members: integer masks in memory, bytes in records.

A plain bitmap is the little-endian mask and never ends with a zero byte. A compressed bitmap, used where it is shorter,
is a big-endian bit string followed by a zero byte:

    a leading 1; the Rice parameter (3 bits); the number of 32-member blocks less one (10 bits)
    one bit per block, set if the block has a member
    the Rice codes of the lengths of the runs of members in those blocks; one non-member separates two runs
"""

import functools
import itertools
import re
from collections.abc import Iterable, Sequence
from typing import TypeVar

Member = TypeVar("Member")

BLOCK_BITS = 32
_HEADER_BITS = 14


def encode_plain_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(bitmap: bytes) -> int:
    """A malformed bitmap gives the empty set."""
    return _decompress_mask(bitmap) if bitmap.endswith(b"\0") else int.from_bytes(bitmap, "little")


@functools.lru_cache(maxsize=64)
def _decompress_mask(bitmap: bytes) -> int:
    code = f"{int.from_bytes(bitmap[:-1]):b}"
    if len(code) <= _HEADER_BITS:
        return 0
    parameter, runs_start = int(code[1:4], 2), _HEADER_BITS + int(code[4:_HEADER_BITS], 2) + 1
    runs = [
        (len(quotient) - 1 << parameter) + int(remainder, 2)
        for quotient, remainder in re.findall(f"(0*)(1.{{{parameter}}}|)", code[runs_start:])
        if remainder
    ]
    flags = code[_HEADER_BITS:runs_start]
    if not 0 < sum(runs) + len(runs) - 1 <= BLOCK_BITS * flags.count("1"):
        return 0
    bits = "0".join("1" * run for run in runs)
    blocks = (bits[start : start + BLOCK_BITS] for start in itertools.count(0, BLOCK_BITS))
    mask = int("".join(next(blocks) if flag == "1" else "0" * BLOCK_BITS for flag in flags)[::-1], 2)
    # A relay must not be able to lengthen a certificate.
    return mask if len(bitmap) < len(encode_plain_mask(mask)) else 0


def build_mask(indices: Iterable[int]) -> int:
    return sum(1 << index for index in set(indices))


def select_members(mask: int, members: Sequence[Member]) -> list[Member]:
    return list(itertools.compress(members, map("1".__eq__, reversed(f"{mask:b}"))))
