"""Fills the caches of the next state while the node waits for the certificates of its block.

Finalization would otherwise compute them in one event, and the messages that this node relays would wait for it.
"""

from collections.abc import Callable

from loom_mesh.chain.broadcast_trees import create_broadcast_trees
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.vote_tree import create_vote_tree
from loom_mesh.network.interface import Clock
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

MIN_REGISTRY_SIZE = 256  # In a smaller one, a timer costs about as much as a step.
PHASE_COUNT = 1.25  # The steps are spread over this many vote phases. The commit certificate needs two.
OFFSET_COUNT = 16  # Nodes that share a machine take their steps at different times.


def _list_steps(state: ChainState, rate: float) -> list[Callable[[], object]]:
    """`rate` is that of the planned uplink."""
    latest = state.assignments[-1]
    return [
        lambda: (state.state_root, state.peer_table),
        lambda: create_vote_tree(state, state.registry, rate),
        lambda: create_broadcast_trees(state, rate),
        lambda: create_vote_tree(state, state.assignments[0].registry, rate),
        lambda: (latest.find_group(None), latest.relays),
    ]


class Precomputation:
    def __init__(self, clock: Clock) -> None:
        self._timers, self._block_hash = Timers(clock), b""

    def prepare_state(self, local: LocalState, state: ChainState) -> None:
        """`state` follows that of `local` if the block that this node has voted for is finalized."""
        if len(state.registry) < MIN_REGISTRY_SIZE or state.block_hash == self._block_hash:
            return
        self._block_hash, steps = state.block_hash, _list_steps(state, local.plan.uplink_bytes_per_second)
        interval_seconds = PHASE_COUNT * local.timing.estimate_phase_seconds(len(state.registry)) / len(steps)
        offset = int.from_bytes(local.key.transport_key) % OFFSET_COUNT / OFFSET_COUNT
        for index, step in enumerate(steps):
            self._timers.cancel(index)
            self._timers.schedule(index, (index + offset) * interval_seconds, step)
