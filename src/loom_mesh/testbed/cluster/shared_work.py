"""Lets the nodes of one machine reuse each other's checkpoints, updates and signature checks.

A node that reuses a result still waits for the CPU time that it took, divided by the time compression.
"""

import contextlib
import fcntl
import os
import pickle
import struct
import time
import weakref
from collections.abc import Callable, Sequence
from multiprocessing.sharedctypes import RawArray
from pathlib import Path
from typing import BinaryIO, TypeVar, cast

from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.signatures import BlsScheme
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Arrays, Checkpoint, Delta, Learner, Residual, Task, Update
from loom_mesh.testbed.proxy import create_proxy

FILES_PER_GROUP = 5
MIN_FILE_COUNT = 64
SIGNATURE_COUNT = 2**16
FILE_HEADER = struct.Struct("32sd")  # The hash of the inputs, and the CPU seconds.
LOCK_POLL_SECONDS = 0.02
LOCK_TIMEOUT_SECONDS = 3.0  # The holder may be paused.

Result = TypeVar("Result")


class SharedScheme(BlsScheme):
    """Create it before the nodes are forked."""

    def __init__(self, time_compression: float) -> None:
        self._time_compression = time_compression
        self._valid_hashes, self._seconds = RawArray("Q", SIGNATURE_COUNT), RawArray("d", SIGNATURE_COUNT)

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        digest = hash_values("verification", b"".join(public_keys), message, signature)
        index, short_hash = int.from_bytes(digest[8:]) % SIGNATURE_COUNT, int.from_bytes(digest[:8])
        if self._valid_hashes[index] == short_hash:
            time.sleep(self._seconds[index] / self._time_compression)
            return True
        start_time = time.thread_time()
        if is_valid := super().verify_signature(public_keys, message, signature):
            self._seconds[index], self._valid_hashes[index] = time.thread_time() - start_time, short_hash
        return is_valid


def _try_lock_file(file: BinaryIO) -> bool:
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        time.sleep(LOCK_POLL_SECONDS)
    return False


class SharedResults:
    """A direct-mapped cache of files in memory. Create it before the fork."""

    def __init__(self, group_count: int, time_compression: float) -> None:
        self._time_compression = time_compression
        self._descriptors = [os.memfd_create("result") for _ in range(MIN_FILE_COUNT + FILES_PER_GROUP * group_count)]
        # The hash of a checkpoint's encoding, or of the inputs that gave a residual.
        self._digests = weakref.WeakKeyDictionary[Checkpoint | Residual, bytes]()

    def close(self) -> None:
        for descriptor in self._descriptors:
            os.close(descriptor)

    def wrap_learner(self, learner: Learner) -> Learner:
        def hash_checkpoint(checkpoint: Checkpoint) -> bytes:
            if checkpoint not in self._digests:
                self._digests[checkpoint] = hash_bytes(b"".join(learner.serialize_checkpoint(checkpoint)))
            return self._digests[checkpoint]

        def apply_delta(
            parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
        ) -> Checkpoint:
            def compute_checkpoint() -> tuple[Checkpoint, bytes]:
                checkpoint = learner.apply_delta(parent, settings, delta, factors)
                return checkpoint, hash_checkpoint(checkpoint)

            inputs_digest = hash_values("delta", hash_checkpoint(parent), settings, delta)
            checkpoint, self._digests[checkpoint] = self._get_result(inputs_digest, compute_checkpoint)
            return checkpoint

        def compute_update(base: Checkpoint, task: Task, residual: Residual | None) -> Update:
            if residual and residual not in self._digests:
                return learner.compute_update(base, task, residual)
            inputs = (
                [value for value in vars(task).values() if not callable(value)],
                residual and self._digests[residual],
            )
            digest = hash_values("update", hash_checkpoint(base), *inputs)
            update = self._get_result(digest, lambda: learner.compute_update(base, task, residual))
            self._digests[update.residual] = digest
            return update

        return create_proxy(learner, apply_delta=apply_delta, compute_update=compute_update)

    def _get_result(self, digest: bytes, compute: Callable[[], Result]) -> Result:
        descriptor, start_time = self._descriptors[int.from_bytes(digest) % len(self._descriptors)], time.monotonic()
        with Path(f"/proc/self/fd/{descriptor}").open("r+b", buffering=0) as file:  # A lock belongs to one opening.
            if not _try_lock_file(file):
                return compute()
            if not (header := file.read(FILE_HEADER.size)).startswith(digest):
                cpu_start_time = time.thread_time()
                result = compute()
                header = FILE_HEADER.pack(digest, time.thread_time() - cpu_start_time)
                # The header is valid last, because this process can be killed at any time.
                for content, offset in (bytes(len(header)), 0), (pickle.dumps(result, 5), len(header)), (header, 0):
                    os.pwrite(descriptor, content, offset)
                return result
            content = file.read()
        result = cast(Result, pickle.loads(content))
        time.sleep(max(0, start_time + FILE_HEADER.unpack(header)[1] / self._time_compression - time.monotonic()))
        return result
