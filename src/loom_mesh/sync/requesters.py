"""Orders the nodes that are catching up. All servers use the same order: shared equally, capacity lets none finish."""

import math
from collections import Counter

from loom_mesh.gossip.context import NodeContext

REQUESTER_MEMORY_EPOCHS = 4
RELAYS_PER_REQUESTER = 12
# A requester that has been first for this many windows is ranked last, so that a hostile one cannot block the rest.
MAX_PREFERRED_WINDOWS = 128


class RequesterRanking:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._request_epochs: dict[bytes, int] = {}  # By key, the tip at its last request.
        # Both by node id. All keys without an account count as one requester, None.
        self._preferred_window_counts: Counter[int | None] = Counter()
        self._demotion_times: dict[int | None, float] = {}

    def start_window(self, is_paused: bool) -> None:
        state = self._context.state
        if self._request_epochs:
            node_id = state.find_node_id(min(self._request_epochs, key=self._get_sort_key))
            self._preferred_window_counts[node_id] += 1
            if self._preferred_window_counts[node_id] >= MAX_PREFERRED_WINDOWS:
                del self._preferred_window_counts[node_id]
                self._demotion_times[node_id] = self._context.clock.time()
        first_epoch = state.epoch + 1 - (0 if is_paused else REQUESTER_MEMORY_EPOCHS)
        self._request_epochs = {key: epoch for key, epoch in self._request_epochs.items() if epoch >= first_epoch}

    def is_current(self, node_id: int | None) -> bool:
        """Return whether the chain shows recent heartbeats of a node, so that it cannot be far behind."""
        state = self._context.state
        registries = (state.registry, *(merged.assignment.registry for merged in state.recent[:1]))
        return node_id not in state.missed_heartbeats and all(node_id in registry for registry in registries)

    def rank_requester(self, transport_key: bytes) -> int:
        """Record a request, and return its sender's rank, which is 0 for the first."""
        self._request_epochs[transport_key] = self._context.state.epoch
        sort_key = self._get_sort_key(transport_key)
        # A small mesh can serve few nodes at a useful rate.
        weight = math.ceil(RELAYS_PER_REQUESTER / len(self._context.state.assignments[-1].relays))
        return weight * sum(self._get_sort_key(other) < sort_key for other in self._request_epochs)

    def _get_sort_key(self, transport_key: bytes) -> tuple[float, bool, bytes]:
        node_id = self._context.state.find_node_id(transport_key)
        return self._demotion_times.get(node_id, -math.inf), node_id is None, transport_key
