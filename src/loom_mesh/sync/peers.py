"""Chooses the peers that a node polls and fetches from."""

import random
from collections.abc import Callable, Sequence, Set
from typing import TypeVar

from loom_mesh.chain.state import ChainState
from loom_mesh.network.interface import Peer
from loom_mesh.overlay.broadcast import SOURCE_COUNT
from loom_mesh.sync.sources import MAX_SCARCE_CLAIMANT_COUNT, MAX_SILENT_SOURCE_COUNT

MAX_RESPONSIVE_PEERS = 32
SILENT_POLL_COUNT = 3
FALLBACK_PEER_COUNT = 2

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
        self._unanswered_counts: dict[bytes, int] = {}  # By transport key, the polls since its latest confirmation.

    def record_poll(self, peer: Peer) -> int:
        """Return how many polls `peer` has been sent since its latest confirmation."""
        count = self._unanswered_counts.get(peer.transport_key, 0) + 1
        insert_bounded(self._unanswered_counts, peer.transport_key, count, 8 * MAX_RESPONSIVE_PEERS)
        return count

    def record_confirmation(self, peer: Peer) -> None:
        self._unanswered_counts.pop(peer.transport_key, None)

    def record_response(self, peer: Peer) -> None:
        """Remember a peer that answered a poll, or sent one."""
        insert_bounded(self._responsive, peer.transport_key, peer, MAX_RESPONSIVE_PEERS)

    def sort_witnesses(
        self, neighbors: list[Peer], others: list[Peer], is_signer: Callable[[Peer], bool]
    ) -> list[Peer]:
        """Signers come first, and among them the peers that have answered. Those need no handshake."""
        peers = dict.fromkeys([*neighbors, *self._responsive.values(), *others])
        return sorted(peers, key=lambda peer: (not is_signer(peer), peer.transport_key in self._unanswered_counts))

    def select_fallback_peers(self, state: ChainState, needed_count: int, confirmed_keys: Set[bytes]) -> list[Peer]:
        """If fewer than `needed_count` relays confirm polls, return the most responsive peer and other nodes."""

        def list_peers(node_ids: Sequence[int]) -> list[Peer]:
            keys = (state.accounts[node_id].identity.transport_key for node_id in node_ids)
            return [Peer(key) for key in keys if key != self._own_key]

        def count_unanswered(peer: Peer) -> int:
            return self._unanswered_counts.get(peer.transport_key, 0)

        relays = list_peers(state.assignments[-1].relays[: 4 * MAX_RESPONSIVE_PEERS])
        if sum(count_unanswered(peer) < SILENT_POLL_COUNT for peer in relays) >= needed_count:
            return []
        members = list_peers(self._random.sample(state.registry, min(len(state.registry), MAX_RESPONSIVE_PEERS)))
        peers = [peer for peer in dict.fromkeys([*members, *self._bootstrap_peers]) if peer not in relays]
        responsive = sorted([*relays, *peers], key=count_unanswered)[:1]
        unconfirmed = sorted((peer for peer in peers if peer.transport_key not in confirmed_keys), key=count_unanswered)
        return list(dict.fromkeys(responsive + unconfirmed[:FALLBACK_PEER_COUNT]))

    def needs_more_peers(self, state: ChainState) -> bool:
        """Return whether a single poll would go to a known peer, and downloads use no others."""
        return self._are_responsive_peers_scarce(len(state.assignments[-1].relays))

    def _are_responsive_peers_scarce(self, relay_count: int) -> bool:
        return len(self._responsive) <= MAX_SCARCE_CLAIMANT_COUNT and relay_count > MAX_SILENT_SOURCE_COUNT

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
        peers = self._random.sample(candidates, min(count, len(candidates)))
        if others and self._are_responsive_peers_scarce(len(relays)):
            # A sample would rarely include the few live peers.
            known = sorted(others, key=lambda peer: self._unanswered_counts.get(peer.transport_key, 0))
            known = [peer for peer in known if peer.transport_key in self._responsive][:1] or known
            peers = [*(peer for peer in known[: (count + 1) // 2] if peer.transport_key != self._own_key), *peers]
        return list(dict.fromkeys(peers))[:count]
