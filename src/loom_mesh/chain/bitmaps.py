"""Sets of committee members: integer masks in memory, little-endian bytes in records."""

import itertools
from collections.abc import Iterable, Sequence
from typing import TypeVar

Member = TypeVar("Member")


def encode_mask(mask: int) -> bytes:
    return mask.to_bytes((mask.bit_length() + 7) // 8, "little")


def decode_mask(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


def build_mask(indices: Iterable[int]) -> int:
    return sum(1 << index for index in set(indices))


def select_members(mask: int, members: Sequence[Member]) -> list[Member]:
    return list(itertools.compress(members, map("1".__eq__, reversed(f"{mask:b}"))))


def has_member(bitmap: bytes, members: Sequence[Member], member: Member) -> bool:
    return member in members and bool(decode_mask(bitmap) >> members.index(member) & 1)
