"""Orders the subscribers of a server. Shared equally, its capacity would let none of them finish.

All servers use the same order, and serve each for one turn: this server's share of a whole download. Used turns are
forgiven slowly, so a key that requests without end delays the others once, and then waits behind them.
"""

from dataclasses import dataclass

from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Subscription
from loom_mesh.sync.admission import TicketExchange
from loom_mesh.sync.batches import (
    MAX_SERVER_COUNT,
    SUBSCRIPTION_ROUNDS,
    get_batch_bytes,
    get_max_round_seconds,
)

MAX_SUBSCRIBER_COUNT = 256
MAX_UNKNOWN_SUBSCRIBER_COUNT = 8
TURN_DELTA_COUNT = 32  # A turn covers a compressed checkpoint, the ledger and this many deltas.
SILENT_RELAY_COUNT = 2  # A turn allows for this many relays that serve nothing, which matters in a small mesh.
FORGIVENESS_WINDOWS = 256  # Per turn.
MAX_TURN_COUNT = 3
# A node that stays registered can lack only a few deltas. It gets this many, or one batch per server.
CURRENT_DELTA_COUNT = 8
CURRENT_FORGIVENESS_WINDOWS = 16
# A subscriber that has waited gets a growing share of the cap, even if that slows the epochs.
MAX_GRACE_WINDOWS = 24  # One per relay: a small mesh has too little spare traffic to wait for.
GUARANTEED_SHARE_PER_WINDOW = 0.005
REGISTERED_SHARE = 0.06  # A registered node counts towards the quorum, so it gets this at once.
MAX_GUARANTEED_SHARE = 0.25


@dataclass
class Requester:
    peer: Peer
    subscription: Subscription
    last_time: float
    is_subscribed: bool = True
    is_referred: bool = False  # It has not addressed this node itself.
    waited_windows: int = 0
    offered_bytes: int = 0  # Of the open offer.
    unanswered_count: int = 0
    next_offer_time: float = 0


def _forgive_usage(usage: dict[bytes, float], amount: float) -> dict[bytes, float]:
    return {key: value - amount for key, value in usage.items() if value > amount}


class RequesterQueue:
    def __init__(self, context: NodeContext, tickets: TicketExchange, checkpoint_bytes: int) -> None:
        self._context, self._tickets, self._checkpoint_bytes = context, tickets, checkpoint_bytes
        self._requesters: dict[bytes, Requester] = {}
        self._used_turns: dict[bytes, float] = {}  # Only for accounts and ticket holders.
        self._used_allowances: dict[bytes, float] = {}  # Of nodes that stay registered.

    def start_window(self) -> None:
        self._used_turns = _forgive_usage(self._used_turns, 1 / FORGIVENESS_WINDOWS)
        self._used_allowances = _forgive_usage(self._used_allowances, 1 / CURRENT_FORGIVENESS_WINDOWS)
        oldest_time = self._context.clock.time() - 2 * SUBSCRIPTION_ROUNDS * get_max_round_seconds(self._context.plan)
        self._requesters = {key: item for key, item in self._requesters.items() if item.last_time > oldest_time}
        for requester in self._requesters.values():
            requester.waited_windows += 1

    def add_subscription(self, peer: Peer, subscription: Subscription, is_referred: bool = False) -> None:
        """A requester that has paused briefly keeps its waiting time."""
        key, now = peer.transport_key, self._context.clock.time()
        requester = Requester(peer, subscription, now, is_referred=is_referred, next_offer_time=now)
        previous = self._requesters.get(key)
        if previous and previous.subscription.is_repair == subscription.is_repair:
            requester.waited_windows = previous.waited_windows
        if previous:
            requester.offered_bytes, requester.next_offer_time = previous.offered_bytes, previous.next_offer_time
        self._requesters[key] = requester
        unknown = [item for item in self._requesters.values() if not self.is_known(item.peer.transport_key)]
        if len(unknown) > MAX_UNKNOWN_SUBSCRIBER_COUNT:
            del self._requesters[min(unknown, key=lambda item: item.last_time).peer.transport_key]
        elif len(self._requesters) > MAX_SUBSCRIBER_COUNT:
            del self._requesters[max(self._requesters.values(), key=self._get_sort_key).peer.transport_key]

    def get_requester(self, transport_key: bytes) -> Requester | None:
        return self._requesters.get(transport_key)

    def list_requesters(self) -> list[Requester]:
        """Return the recent requesters in the order of service."""
        return sorted(self._requesters.values(), key=self._get_sort_key)

    def list_subscribers(self) -> list[Requester]:
        return [requester for requester in self.list_requesters() if requester.is_subscribed]

    def is_known(self, transport_key: bytes) -> bool:
        return self._context.state.find_node_id(transport_key) is not None or self._tickets.is_holder(transport_key)

    def count_turns(self, transport_key: bytes) -> int:
        """Return the whole turns that a key has used. Keys without an account or a ticket have used the most."""
        return int(self._used_turns.get(transport_key, 0)) if self.is_known(transport_key) else MAX_TURN_COUNT + 1

    def has_used_allowance(self, transport_key: bytes) -> bool:
        return self._used_allowances.get(transport_key, 0) >= 1

    def is_overdrawn(self, transport_key: bytes) -> bool:
        if self._is_current(transport_key) and self.has_used_allowance(transport_key):
            return True
        return self.count_turns(transport_key) >= MAX_TURN_COUNT - 1

    def is_catching_up(self, requester: Requester) -> bool:
        """Return whether serving `requester` can add a node to the mesh, which is worth a slightly longer epoch."""
        key = requester.peer.transport_key
        return not (requester.subscription.is_repair or self._is_current(key) or self.is_overdrawn(key))

    def _is_current(self, transport_key: bytes) -> bool:
        """Return whether a node has stayed registered for some epochs. One that is far behind would be evicted."""
        state = self._context.state
        node_id = state.find_node_id(transport_key)
        registries = (state.registry, *(merged.assignment.registry for merged in state.recent[:1]))
        is_absent = (
            node_id is not None and state.missed_heartbeats.get(node_id, 0) >= self._context.config.eviction_miss_count
        )
        return not is_absent and all(node_id in registry for registry in registries)

    def charge_bytes(self, transport_key: bytes, byte_count: int, uses_allowance: bool) -> None:
        if not self.is_known(transport_key):
            return
        plan, state = self._context.plan, self._context.state
        delta_bytes = plan.exchange.delta_bytes
        server_count = min(MAX_SERVER_COUNT, max(1, len(state.assignments[-1].relays) - SILENT_RELAY_COUNT))
        if uses_allowance:
            share = byte_count / max(get_batch_bytes(plan) / 2, CURRENT_DELTA_COUNT * delta_bytes / server_count)
            self._used_allowances[transport_key] = min(2, self._used_allowances.get(transport_key, 0) + share)
        ledger_bytes = state.epoch * plan.entry_bytes
        turns = byte_count * server_count / (self._checkpoint_bytes / 2 + ledger_bytes + TURN_DELTA_COUNT * delta_bytes)
        self._used_turns[transport_key] = min(MAX_TURN_COUNT, self._used_turns.get(transport_key, 0) + turns)

    def get_guaranteed_share(self, requester: Requester) -> float:
        key, state = requester.peer.transport_key, self._context.state
        if self.is_overdrawn(key):
            return 0
        if not self.is_catching_up(requester):
            return REGISTERED_SHARE
        grace_windows = min(MAX_GRACE_WINDOWS, len(state.assignments[-1].relays))
        share = GUARANTEED_SHARE_PER_WINDOW * max(0, requester.waited_windows - grace_windows)
        return min(MAX_GUARANTEED_SHARE, share + REGISTERED_SHARE * (state.find_node_id(key) in state.registry))

    def _get_sort_key(self, requester: Requester) -> tuple[int, bool, float, bytes]:
        key, subscription, state = requester.peer.transport_key, requester.subscription, self._context.state
        # Nodes that are behind follow one another. Repairs come after them, and share the remainder equally.
        order = state.epoch + 1 + self._used_turns.get(key, 0) if subscription.is_repair else subscription.start_epoch
        is_urgent = subscription.is_urgent and state.find_node_id(key) in state.registry
        return self.count_turns(key), not is_urgent, order, key
