"""Lets the nodes of one machine reuse the results that all of them would compute: checkpoints and signature checks.

A node that reuses a result still waits for the CPU time that it took, divided by the time compression.
"""

import contextlib
import fcntl
import os
import struct
import time
from collections.abc import Sequence
from multiprocessing.sharedctypes import RawArray
from pathlib import Path
from typing import BinaryIO

from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.signatures import BlsScheme
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Arrays, Checkpoint, Delta, Learner
from loom_mesh.testbed.proxy import create_proxy

CHECKPOINT_FILE_COUNT = 64
SIGNATURE_COUNT = 2**16
FILE_HEADER = struct.Struct("32sd")  # The hash of the inputs, and the CPU seconds.
LOCK_POLL_SECONDS = 0.02
LOCK_TIMEOUT_SECONDS = 3.0  # The holder may be paused.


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


def create_sharing_learner(learner: Learner, directory: Path, time_compression: float) -> Learner:
    def apply_delta(
        parent: Checkpoint, settings: EpochSettings, delta: Delta, factors: Arrays | None = None
    ) -> Checkpoint:
        start_time, path = time.monotonic(), directory / str(parent.epoch % CHECKPOINT_FILE_COUNT)
        digest = hash_values("delta", hash_bytes(b"".join(learner.serialize_checkpoint(parent))), settings, delta)
        with os.fdopen(os.open(path, os.O_RDWR | os.O_CREAT, 0o644), "r+b", buffering=0) as file:
            if not _try_lock_file(file):
                return learner.apply_delta(parent, settings, delta, factors)
            if not (content := file.read()).startswith(digest):
                cpu_start_time = time.thread_time()
                checkpoint = learner.apply_delta(parent, settings, delta, factors)
                header = FILE_HEADER.pack(digest, time.thread_time() - cpu_start_time)
                # The header is written last, because this process can be killed at any time.
                os.pwrite(file.fileno(), b"".join([bytes(len(header)), *learner.serialize_checkpoint(checkpoint)]), 0)
                os.pwrite(file.fileno(), header, 0)
                return checkpoint
        checkpoint = learner.deserialize_checkpoint([content[FILE_HEADER.size :]])
        time.sleep(max(0, start_time + FILE_HEADER.unpack_from(content)[1] / time_compression - time.monotonic()))
        return checkpoint

    directory.mkdir(exist_ok=True)
    return create_proxy(learner, apply_delta=apply_delta)
