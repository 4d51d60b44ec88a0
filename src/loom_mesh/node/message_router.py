"""Decodes an inbound message, and passes it to those receivers of its route that accept its sender."""

import types
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias, TypeVar, get_args

from loom_mesh.membership.banned_senders import BannedSenderFilter
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.limits import MIN_DATAGRAM_BYTES
from loom_mesh.network.messages import Message, Poll, decode_message
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.node.services import Services
from loom_mesh.overlay.effects import IgnoreSender

_HEADER_BYTES = compute_wire_bytes(0, MIN_DATAGRAM_BYTES)

Sender = TypeVar("Sender")
RoutedMessage = TypeVar("RoutedMessage")
Receiver: TypeAlias = Callable[[Peer, RoutedMessage], None]


def create_receiver(
    match_sender: Callable[[Peer], Sender | None], handler: Callable[[Sender, RoutedMessage], object]
) -> Receiver[RoutedMessage]:
    """`handler` gets the messages of the peers for which `match_sender` returns a value, with that value."""

    def receive_message(peer: Peer, message: RoutedMessage) -> None:
        if (sender := match_sender(peer)) is not None:
            handler(sender, message)

    return receive_message


@dataclass(frozen=True)
class _Route:
    account: TrafficAccount | Callable[[Any], TrafficAccount | None] | None
    receivers: tuple[Receiver[Any], ...]
    condition: Callable[[Any], object] | None
    accepts_banned: bool

    def get_account(self, message: Message) -> TrafficAccount:
        return (self.account(message) if callable(self.account) else self.account) or TrafficAccount.CONSENSUS


class MessageRouter:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._routes: dict[type, list[_Route]] = {}
        self._banned_senders = BannedSenderFilter()
        self.ignored_keys: set[bytes] = set()  # Of the accounts that have sent an invalid signature.
        services.effects.subscribe(IgnoreSender, self._ignore_sender)

    def add_route(
        self,
        message_type: type[RoutedMessage] | types.UnionType,
        account: TrafficAccount | Callable[[RoutedMessage], TrafficAccount | None] | None,
        *receivers: Receiver[RoutedMessage],
        condition: Callable[[RoutedMessage], object] | None = None,
        accepts_banned: bool = False,
    ) -> None:
        """A message takes the first route of its type whose `condition` holds.

        The sender needs the receiver's credit for `account`, by default CONSENSUS. A route that `accepts_banned`
        keys revokes no credit, so its receivers must limit their own rate.
        """
        for member_type in get_args(message_type) or (message_type,):
            self._routes.setdefault(member_type, []).append(_Route(account, receivers, condition, accepts_banned))

    def get_account(self, message: Message) -> TrafficAccount:
        return self._get_route(message).get_account(message)

    def route_message(self, peer: Peer, payload: bytes) -> None:
        services, key = self._services, peer.transport_key
        if key == services.local.key.transport_key or services.forks.has_found_fork or key in self.ignored_keys:
            return
        if (message := decode_message(payload)) is None:
            return
        route = self._get_route(message)
        if not route.accepts_banned:
            if self._is_banned(peer, message):
                if isinstance(message, Poll):  # It may have been offline during its ban.
                    services.tickets.send_refusal(peer)
                return
            services.transport.record_request(key, account := route.get_account(message))
            services.traffic_log.record_message("received", message, account, len(payload) + _HEADER_BYTES)
        for receive_message in route.receivers:
            receive_message(peer, message)

    def _get_route(self, message: Message) -> _Route:
        return next(route for route in self._routes[type(message)] if not route.condition or route.condition(message))

    def _is_banned(self, peer: Peer, message: Message) -> bool:
        state = self._services.local.state
        node_id = state.find_node_id(peer.transport_key)
        if node_id is None or node_id not in state.banned or node_id in state.registry:
            return False
        return not self._banned_senders.is_allowed(state, node_id, message)

    def _ignore_sender(self, effect: IgnoreSender) -> None:
        self.ignored_keys.add(self._services.local.get_peer(effect.node_id).transport_key)
        self._services.consensus.broadcast.remove_source(effect.node_id)
