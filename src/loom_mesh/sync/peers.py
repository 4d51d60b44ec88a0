"""Chooses the peers that a node polls and fetches from."""

import random
from collections.abc import Sequence
from typing import TypeVar

from loom_mesh.chain.state import ChainState
from loom_mesh.network.interface import Peer
from loom_mesh.overlay.broadcast import SOURCE_COUNT

MAX_RESPONSIVE_PEERS = 32

Key = TypeVar("Key")
Value = TypeVar("Value")


def insert_bounded(mapping: dict[Key, Value], key: Key, value: Value, max_count: int) -> None:
    """Drop the least recently inserted key beyond `max_count`."""
    mapping.pop(key, None)
    mapping[key] = value
    if len(mapping) > max_count:
        del mapping[next(iter(mapping))]


class PeerSelector:
    def __init__(self, own_key: bytes, bootstrap_peers: Sequence[Peer], generator: random.Random) -> None:
        self._own_key, self._bootstrap_peers, self._random = own_key, bootstrap_peers, generator
        self._responsive: dict[bytes, Peer] = {}

    def record_response(self, peer: Peer) -> None:
        """Remember a peer that answered a poll."""
        insert_bounded(self._responsive, peer.transport_key, peer, MAX_RESPONSIVE_PEERS)

    def select_peers(self, state: ChainState, is_state_current: bool, count: int) -> list[Peer]:
        """The relays of an old state may all have left, so a node that is behind also asks peers known otherwise."""
        relays = state.assignments[-1].relays
        if len(relays) <= SOURCE_COUNT and state.find_node_id(self._own_key) in relays:
            relays = state.registry  # Every outbound-only node keeps its NAT open for this relay.
        others = [] if is_state_current else [*self._bootstrap_peers, *self._responsive.values()]
        node_ids = self._random.sample(relays, min(count + 1 + len(others), len(relays)))
        accounts = map(state.accounts.__getitem__, node_ids)
        registered = [Peer(account.identity.transport_key) for account in accounts]
        candidates = [peer for peer in dict.fromkeys([*registered, *others]) if peer.transport_key != self._own_key]
        return self._random.sample(candidates, min(count, len(candidates)))
