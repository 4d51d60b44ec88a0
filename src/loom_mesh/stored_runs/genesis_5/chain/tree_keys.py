"""The keys that order the accounts in the long-lived trees. In each epoch a few accounts get new ones."""

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState

REDRAW_EPOCH_COUNT = 256  # Each node gets new keys once in this many epochs. A role lasts half as long on average.


def advance_tree_seeds(state: ChainState) -> tuple[bytes, ...]:
    """Return the previous and the current seed. Later ones are unknown, so no joiner can select a favorable id."""
    if state.epoch % REDRAW_EPOCH_COUNT:
        return state.tree_seeds
    return state.tree_seeds[-1] if state.tree_seeds else hash_values("tree seed", state.beacon), state.beacon
