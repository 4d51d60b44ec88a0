"""Lets the nodes of one machine reuse each other's signature checks."""

import functools
import time
from collections.abc import Sequence
from multiprocessing.sharedctypes import RawArray

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.signatures import BlsScheme

SIGNATURE_COUNT = 2**16
RECENT_CHECK_COUNT = 256  # As in `BlsScheme`, a node repeats these at no cost.
MIN_SLEEP_SECONDS = 0.001  # A shorter sleep would last much longer than requested.


class SharedScheme(BlsScheme):
    """Create it before the nodes are forked."""

    def __init__(self, time_compression: float) -> None:
        self._time_compression, self._owed_seconds = time_compression, 0.0
        self._valid_hashes, self._seconds = RawArray("Q", SIGNATURE_COUNT), RawArray("d", SIGNATURE_COUNT)
        self._verify_once = functools.lru_cache(RECENT_CHECK_COUNT)(self._verify_shared)

    def verify_signature(self, public_keys: Sequence[bytes], message: bytes, signature: bytes) -> bool:
        return self._verify_once(tuple(public_keys), message, signature)

    def verify_aggregate(self, public_keys: tuple[bytes, ...], messages: tuple[bytes, ...], signature: bytes) -> bool:
        return self._verify_once(public_keys, messages, signature)

    def _verify_shared(
        self, public_keys: tuple[bytes, ...], message: bytes | tuple[bytes, ...], signature: bytes
    ) -> bool:
        digest = hash_values("verification", hash(public_keys), message, signature)  # Forks have one hash seed.
        index, short_hash = int.from_bytes(digest[8:]) % SIGNATURE_COUNT, int.from_bytes(digest[:8])
        if self._valid_hashes[index] == short_hash:
            self._owed_seconds += self._seconds[index] / self._time_compression
            if self._owed_seconds >= MIN_SLEEP_SECONDS:
                owed_seconds, self._owed_seconds = self._owed_seconds, 0.0
                time.sleep(owed_seconds)
            return True
        start_time = time.thread_time()
        if isinstance(message, bytes):
            is_valid = super().verify_signature(public_keys, message, signature)
        else:
            is_valid = super().verify_aggregate(public_keys, message, signature)
        if is_valid:
            self._seconds[index], self._valid_hashes[index] = time.thread_time() - start_time, short_hash
        return is_valid
