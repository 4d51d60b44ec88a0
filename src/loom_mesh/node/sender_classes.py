"""The classes of senders that a route can accept. Each method returns None for a peer outside its class."""

from loom_mesh.network.interface import Peer
from loom_mesh.node.services import Services


class SenderClasses:
    def __init__(self, services: Services) -> None:
        self._services = services

    def match_any(self, peer: Peer) -> Peer:
        return peer

    def match_account(self, peer: Peer) -> int | None:
        """Return the node id that `peer` has at the tip."""
        return self._services.local.state.find_node_id(peer.transport_key)

    def match_ticket_holder(self, peer: Peer) -> Peer | None:
        return peer if self._services.tickets.is_holder(peer.transport_key) else None

    def match_admitted(self, peer: Peer) -> Peer | None:
        """Accept a ticket holder, or an account of the tip."""
        return peer if self._services.tickets.is_admitted(peer.transport_key) else None

    def match_submitter(self, peer: Peer) -> Peer | None:
        """Accept a ticket holder, or an account of the ledger, which can be ahead of the tip."""
        has_account = self._services.ledger.state.find_node_id(peer.transport_key) is not None
        return peer if has_account else self.match_ticket_holder(peer)

    def match_contact(self, peer: Peer) -> Peer | None:
        """Accept an account of the tip, or a peer whose address this node was given."""
        has_account = self.match_account(peer) is not None
        return peer if has_account or peer.transport_key in self._services.transport.list_contacts() else None

    def match_compared(self, peer: Peer) -> Peer | None:
        """Accept an admitted peer, or one whose chain this node has asked for."""
        return peer if self.match_admitted(peer) or self._services.forks.is_comparing_with(peer) else None
