"""The keys that order the accounts in the long-lived trees. In each epoch a few accounts get new ones."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_values

REDRAW_EPOCH_COUNT = 256  # Each node gets new keys once in this many epochs. A role lasts half as long on average.
REDRAW_STRIDE = 99  # Coprime to that count, so that adjacent ids get their keys in distant epochs.


def advance_tree_seeds(state: ChainState) -> tuple[bytes, ...]:
    """Return the previous and the current seed. Later ones are unknown, so no joiner can select a favorable id."""
    if state.epoch % REDRAW_EPOCH_COUNT:
        return state.tree_seeds
    return state.tree_seeds[-1] if state.tree_seeds else hash_values("tree seed", state.beacon), state.beacon


def draw_tree_keys(state: ChainState, *purpose: object) -> NDArray[np.uint64]:
    """Return a key for each account. It changes once per `REDRAW_EPOCH_COUNT`, in an epoch that depends on the id."""
    count = len(state.accounts)
    previous, current = (
        np.frombuffer(hashlib.shake_128(hash_values("tree keys", seed, *purpose)).digest(8 * count), "<u8")
        for seed in state.tree_seeds
    )
    is_redrawn = np.arange(count) * REDRAW_STRIDE % REDRAW_EPOCH_COUNT <= state.epoch % REDRAW_EPOCH_COUNT
    return np.where(is_redrawn, current, previous)
