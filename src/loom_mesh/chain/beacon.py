"""Deterministic draws from a beacon value."""

import hashlib
from collections.abc import Sequence

import numpy as np

from loom_mesh.crypto.hashing import hash_values


def shuffle_nodes(node_ids: Sequence[int], *seed: object) -> tuple[int, ...]:
    """Order nodes by a key that depends only on `seed` and their own id, so that no node can reorder the others."""
    if not node_ids:
        return ()
    ids = np.array(node_ids)
    keys = np.frombuffer(hashlib.shake_128(hash_values("shuffle", *seed)).digest(8 * (int(ids.max()) + 1)), "<u8")
    return tuple(map(node_ids.__getitem__, np.argsort(keys[ids], kind="stable").tolist()))


def draw_integer(limit: int, *seed: object) -> int:
    return int.from_bytes(hash_values("draw", *seed)) % limit


def derive_initial_beacon(genesis_seed: bytes) -> bytes:
    return hash_values("initial beacon", genesis_seed)


def build_beacon_message(run_id: bytes, epoch: int) -> bytes:
    return hash_values("beacon", run_id, epoch)
