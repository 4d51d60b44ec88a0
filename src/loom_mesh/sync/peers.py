"""Chooses the peers that a node polls and fetches from."""

import random
from collections.abc import Sequence

from loom_mesh.chain.state import ChainState
from loom_mesh.network.interface import Peer

MAX_RESPONSIVE_PEERS = 32


class PeerSelector:
    def __init__(self, own_key: bytes, bootstrap_peers: Sequence[Peer], generator: random.Random) -> None:
        self._own_key, self._random = own_key, generator
        self._bootstrap_peers = [peer for peer in bootstrap_peers if peer.transport_key != own_key]
        self._responsive: dict[bytes, Peer] = {}

    def record_response(self, peer: Peer) -> None:
        """Remember a peer that supplied verified data."""
        self._responsive.pop(peer.transport_key, None)
        self._responsive[peer.transport_key] = peer
        if len(self._responsive) > MAX_RESPONSIVE_PEERS:
            del self._responsive[next(iter(self._responsive))]

    def select_peer(self, state: ChainState, is_state_current: bool) -> Peer | None:
        """The relays of an old state may all have left, so a node that is behind also asks peers known otherwise."""
        relays = state.assignments[-1].relays
        accounts = [state.accounts[node_id] for node_id in self._random.sample(relays, min(2, len(relays)))]
        registered = [
            Peer(account.identity.transport_key, account.address)
            for account in accounts
            if account.identity.transport_key != self._own_key
        ]
        pools = [registered] if is_state_current else [registered, self._bootstrap_peers, [*self._responsive.values()]]
        pools = [pool for pool in pools if pool]
        return self._random.choice(self._random.choice(pools)) if pools else None
