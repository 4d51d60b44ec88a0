"""Deterministic draws from a beacon value."""

import hashlib
import operator
from collections.abc import Sequence

import numpy as np

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.stored_runs.genesis_5.chain.node_ids import create_id_array


def shuffle_nodes(node_ids: Sequence[int], *seed: object) -> tuple[int, ...]:
    """Order nodes by a key that depends only on `seed` and their own id, so that no node can reorder the others."""
    if len(node_ids) < 2:
        return tuple(node_ids)
    ids = create_id_array(node_ids)
    keys = np.frombuffer(hashlib.shake_128(hash_values("shuffle", *seed)).digest(8 * (int(ids.max()) + 1)), "<u8")
    keys = keys[ids]
    order = keys.argsort()
    if not np.diff(keys[order]).all():  # Only a stable sort, which is much slower, orders ties equally on all machines.
        order = keys.argsort(kind="stable")
    return tuple(operator.itemgetter(*order.tolist())(node_ids))


def draw_integer(limit: int, *seed: object) -> int:
    return int.from_bytes(hash_values("draw", *seed)) % limit


def derive_initial_beacon(genesis_seed: bytes) -> bytes:
    return hash_values("initial beacon", genesis_seed)


def build_beacon_message(run_id: bytes, epoch: int) -> bytes:
    return hash_values("beacon", run_id, epoch)
