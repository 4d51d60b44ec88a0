"""The learner of a node that takes its checkpoints and updates from the machine's cache."""

import socket
import time
import weakref
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from loom_mesh.errors import ChainError
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Arrays, Checkpoint, Delta, Learner, Residual, Task, TaskCancelledError, Update
from loom_mesh.testbed.cluster.sharing.framing import encode_frame, receive_frame
from loom_mesh.testbed.cluster.sharing.queries import (
    DeltaQuery,
    DeltaResult,
    Failure,
    HomeQuery,
    Query,
    Result,
    TaskQuery,
    TaskResult,
    encode_task,
)
from loom_mesh.testbed.cluster.sharing.service import ResultService

CANCELLATION_POLL_SECONDS = 0.1


@dataclass(eq=False)
class _ResidualReference(Residual):
    """The tensors stay on the machines that computed them."""

    digest: bytes = b""


class SharingLearner:
    """Each call lasts at least the CPU time of its result over `time_compression`."""

    def __init__(self, learner: Learner, service: ResultService, time_compression: float) -> None:
        self._learner, self._time_compression = learner, time_compression
        self._socket_path, self._evaluator = service.socket_path, service.evaluator
        self._checkpoints, self._digests = service.evaluator.checkpoints, weakref.WeakKeyDictionary[Checkpoint, bytes]()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._learner, name)

    def hash_checkpoint(self, checkpoint: Checkpoint) -> bytes:
        if (digest := self._digests.get(checkpoint)) is None:
            digest = self._digests[checkpoint] = self._evaluator.hash_checkpoint(checkpoint)
        return digest

    def deserialize_checkpoint(self, chunks: Iterable[bytes]) -> Checkpoint:
        return self._map_checkpoint(self._store_checkpoint(self._learner.deserialize_checkpoint(chunks)))

    def apply_delta(
        self, parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> Checkpoint:
        start_time = time.monotonic()
        result = self._send_query(DeltaQuery(self._store_checkpoint(parent), settings, tuple(map(tuple, delta))))
        if not isinstance(result, DeltaResult):
            return self._learner.apply_delta(parent, settings, delta, factors)
        checkpoint = self._map_checkpoint(result.checkpoint)
        self._wait_for_duration(start_time, result.cpu_seconds)
        return checkpoint

    def compute_update(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        if not isinstance(residual, _ResidualReference | None):
            return self._learner.compute_update(base, task, residual)
        start_time, previous = time.monotonic(), residual.digest if residual else None
        query = TaskQuery(self._store_checkpoint(base), encode_task(task), task.group, previous)
        result = self._send_query(HomeQuery(query), task.is_cancelled) or self._send_query(query, task.is_cancelled)
        if isinstance(result, TaskResult):
            self._wait_for_duration(start_time, result.cpu_seconds)
            reference = _ResidualReference(task.epoch, {}, digest=query.digest)
            return Update(result.change_hash, result.slices, reference, task.commitment_salt)
        if residual is None:
            return self._learner.compute_update(base, task, None)
        # The trainer then recomputes its residual from its own archive.
        raise ChainError(task.epoch, f"the cache has lost the inputs of the residual of group {task.group}")

    def _store_checkpoint(self, checkpoint: Checkpoint) -> bytes:
        if (digest := self.hash_checkpoint(checkpoint)) not in self._checkpoints:
            self._checkpoints.write_value(digest, checkpoint)
        return digest

    def _map_checkpoint(self, digest: bytes) -> Checkpoint:
        checkpoint = self._checkpoints.map_value(digest)
        self._digests[checkpoint] = digest
        return checkpoint

    def _send_query(self, query: Query, is_cancelled: Callable[[], bool] = lambda: False) -> Result:
        def check_cancellation() -> None:
            if is_cancelled():
                raise TaskCancelledError

        check_cancellation()
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(self._socket_path)
            connection.sendall(encode_frame(query))
            connection.settimeout(CANCELLATION_POLL_SECONDS)
            result: Result = receive_frame(connection, Result, check_cancellation)
        if isinstance(result, Failure):
            raise RuntimeError(f"the cache could not evaluate a {type(query).__name__}: {result.reason}")
        return result

    def _wait_for_duration(self, start_time: float, cpu_seconds: float) -> None:
        time.sleep(max(0, start_time + cpu_seconds / self._time_compression - time.monotonic()))
