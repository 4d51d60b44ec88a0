"""Sets of committee members: integer masks in memory, bytes in records.

A plain bitmap is the little-endian mask and never ends with a zero byte. A compressed bitmap, used where it is shorter,
is a big-endian bit string followed by a zero byte:

    a leading 1; the Rice parameter (3 bits); the number of 32-member blocks less one (10 bits)
    one bit per block, set if the block has a member. If all have one, the bits are omitted and that number is 0
    the Rice codes of the lengths of the runs of members in those blocks; one non-member separates two runs
"""

import bisect
import functools
import itertools
import re
from collections.abc import Iterable, Sequence
from typing import TypeVar

Member = TypeVar("Member")

BLOCK_BITS = 32
_MIN_COMPRESSED_BITS = 129
_MAX_COMPRESSED_BITS = BLOCK_BITS << 10
_HEADER_BITS = 14
_DIGIT_VALUES = bytes.maketrans(b"01", b"\0\1")


def encode_plain_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def encode_mask(mask: int) -> bytes:
    plain = encode_plain_mask(mask)
    if _MIN_COMPRESSED_BITS <= mask.bit_length() <= _MAX_COMPRESSED_BITS:
        return min(plain, _compress_mask(mask), key=len)
    return plain


def decode_mask(bitmap: bytes) -> int:
    """A malformed bitmap gives the empty set."""
    return _decompress_mask(bitmap) if bitmap.endswith(b"\0") else int.from_bytes(bitmap, "little")


def _compress_mask(mask: int) -> bytes:
    bits = f"{mask:b}"[::-1]
    blocks = [bits[start : start + BLOCK_BITS] for start in range(0, len(bits), BLOCK_BITS)]
    runs = list(map(len, "".join(block for block in blocks if "1" in block).split("0")))
    parameter = min(range(8), key=lambda shift: shift * len(runs) + sum(run >> shift for run in runs))
    flags = "".join("01"["1" in block] for block in blocks)
    header = f"1{parameter:03b}" + (f"{len(blocks) - 1:010b}{flags}" if "0" in flags else f"{0:010b}")
    code = header + "".join("0" * (run >> parameter) + f"{1 << parameter | run % (1 << parameter):b}" for run in runs)
    return int(code, 2).to_bytes((len(code) + 7) // 8) + b"\0"


@functools.lru_cache(maxsize=64)
def _decompress_mask(bitmap: bytes) -> int:
    code = f"{int.from_bytes(bitmap[:-1]):b}"
    if len(code) <= _HEADER_BITS:
        return 0
    parameter, last_block = int(code[1:4], 2), int(code[4:_HEADER_BITS], 2)
    runs_start = _HEADER_BITS + last_block + bool(last_block)
    runs = [
        (len(quotient) - 1 << parameter) + int(remainder, 2)
        for quotient, remainder in re.findall(f"(0*)(1.{{{parameter}}}|)", code[runs_start:])
        if remainder
    ]
    flags = code[_HEADER_BITS:runs_start]
    if not 0 < sum(runs) + len(runs) - 1 <= (BLOCK_BITS * flags.count("1") if flags else _MAX_COMPRESSED_BITS):
        return 0
    bits = "0".join("1" * run for run in runs)
    blocks = (bits[start : start + BLOCK_BITS] for start in itertools.count(0, BLOCK_BITS))
    mask = int(("".join(next(blocks) if flag == "1" else "0" * BLOCK_BITS for flag in flags) or bits)[::-1], 2)
    # A relay must not be able to lengthen a certificate.
    return mask if len(bitmap) < len(encode_plain_mask(mask)) else 0


def build_mask(indices: Iterable[int]) -> int:
    return sum(1 << index for index in set(indices))


def select_members(mask: int, members: Sequence[Member]) -> list[Member]:
    return list(itertools.compress(members, f"{mask:b}".encode()[::-1].translate(_DIGIT_VALUES)))


def has_member(bitmap: bytes, registry: Sequence[int], node_id: int | None) -> bool:
    """`registry` is ascending."""
    index = len(registry) if node_id is None else bisect.bisect_left(registry, node_id)
    return index < len(registry) and registry[index] == node_id and bool(decode_mask(bitmap) >> index & 1)
