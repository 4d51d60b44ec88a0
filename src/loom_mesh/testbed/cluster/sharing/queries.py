"""The inputs and the results of the learner's two expensive functions, with digests in place of large values."""

import dataclasses
from typing import TypeAlias

import msgspec

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Task, WeightedSlice


class DeltaQuery(msgspec.Struct, frozen=True, tag=True, array_like=True):
    parent: bytes
    settings: EpochSettings
    delta: tuple[tuple[WeightedSlice, ...], ...]


class TaskQuery(msgspec.Struct, frozen=True, tag=True, array_like=True):
    base: bytes
    encoded_task: bytes
    group: int
    previous: bytes | None  # The digest of the query that gave the residual.

    @property
    def digest(self) -> bytes:
        return hash_values("task query", self)

    def decode_task(self) -> Task:
        return dataclasses.replace(msgspec.msgpack.decode(self.encoded_task, type=Task), is_cancelled=lambda: False)


class HomeQuery(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """Asks for the result from the group's home machines, and not for a computation on this one."""

    query: TaskQuery


class DeltaResult(msgspec.Struct, frozen=True, tag=True, array_like=True):
    checkpoint: bytes
    cpu_seconds: float  # Includes the hashing.


class TaskResult(msgspec.Struct, frozen=True, tag=True, array_like=True):
    change_hash: bytes
    slices: tuple[bytes, ...]
    cpu_seconds: float


class Failure(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The learner raised an exception."""

    reason: str


Query: TypeAlias = DeltaQuery | TaskQuery | HomeQuery
Result: TypeAlias = DeltaResult | TaskResult | Failure | None  # None if an input is missing.


def encode_task(task: Task) -> bytes:
    """The callbacks do not affect the result."""
    fields = {name: value for name, value in vars(task).items() if not (value is None or callable(value))}
    return msgspec.msgpack.encode(fields)
