"""Deterministic draws from a beacon value."""

import hashlib
from collections.abc import Sequence

import numpy as np

from loom_mesh.crypto.hashing import hash_values


def shuffle_nodes(node_ids: Sequence[int], *seed: object, salts: Sequence[int] = (0,)) -> tuple[int, ...]:
    """Order nodes by a key that depends only on `seed` and their own id, so that no node can reorder the others.

    If `seed` is known before a node gets its id, `salts` gives each node an unpredictable 16-bit offset of its key.
    """
    if not node_ids:
        return ()
    ids = np.array(node_ids)
    keys = np.frombuffer(hashlib.shake_128(hash_values("shuffle", *seed)).digest(8 * (int(ids.max()) + 1)), "<u8")
    keys = keys[ids] + (np.array(salts, np.uint64) << np.uint64(48))
    return tuple(map(node_ids.__getitem__, np.argsort(keys, kind="stable").tolist()))


def draw_integer(limit: int, *seed: object) -> int:
    return int.from_bytes(hash_values("draw", *seed)) % limit


def build_beacon_message(run_id: bytes, epoch: int) -> bytes:
    return hash_values("beacon", run_id, epoch)
