"""Sends the messages that have their receiver's credit and that their account can pay for."""

import dataclasses

import msgspec

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.exchange.streams import is_attestation_stream
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import FIRST_EXCHANGE_STREAM, Chunk, ChunkLease
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import (
    Announcement,
    BlockTemplate,
    BroadcastMessage,
    BroadcastSubscription,
    Claim,
    Contribution,
    Message,
    OperationPush,
    ResultVote,
)
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.node.consensus_accounts import get_charged_account
from loom_mesh.node.message_router import MessageRouter
from loom_mesh.node.services import Services
from loom_mesh.overlay.effects import SendMessage
from loom_mesh.overlay.timers import Timers

TURNOVER_HOPS = 10  # Between the starts of two nodes' windows, and the grant that follows.
RESERVATION_HOPS = 3  # By then a reply has arrived, and counts as received.


def _outlasts_window(message: Message) -> bool:
    """Return whether `message` is still of use in the next window, and its sender would not repeat it soon."""
    if isinstance(message, Certificate | Contribution):
        return message.topic.kind == (Kind.COMMIT if isinstance(message, Certificate) else Kind.HEARTBEAT)
    return isinstance(message, BlockTemplate | BroadcastSubscription | ChunkLease | Claim | OperationPush | ResultVote)


def _get_priority(effect: SendMessage) -> Priority:
    """Signatures on their way to a certificate or an attestation pass the other control messages."""
    if isinstance(message := effect.message, Chunk):
        is_vote = message.key.stream >= FIRST_EXCHANGE_STREAM and is_attestation_stream(message.key.stream)
    else:
        is_vote = isinstance(message, Contribution | ResultVote)
    return Priority.VOTE if is_vote and effect.priority == Priority.CONTROL else effect.priority


class MessageSender:
    def __init__(self, services: Services, router: MessageRouter) -> None:
        self._services, self._router, self._timers = services, router, Timers(services.outbox)

    def send_message(self, effect: SendMessage, attempt: int = 0) -> None:
        """A commit certificate causes messages while the windows at both ends are at their fullest. These wait."""
        if not (refused := self._send_copies(effect)):
            return
        services, hop_seconds = self._services, self._services.local.timing.hop_seconds
        is_ending = services.ledger.certified_epoch > services.transport.budget.epoch
        has_begun = services.progress.count_idle_seconds() < TURNOVER_HOPS * hop_seconds
        if attempt < TURNOVER_HOPS and (is_ending or has_begun) and _outlasts_window(effect.message):
            rest = dataclasses.replace(effect, receivers=refused)
            services.outbox.call_later(hop_seconds, lambda: self.send_message(rest, attempt + 1))
        elif effect.on_refused:
            for receiver in refused:
                effect.on_refused(receiver)

    def _send_copies(self, effect: SendMessage) -> tuple[int | Peer, ...]:
        """Return the receivers whose copies were refused."""
        local, transport = self._services.local, self._services.transport
        payload, is_unknown = msgspec.msgpack.encode(effect.message), local.node_id is None
        byte_count = compute_wire_bytes(len(payload), local.plan.datagram_bytes)
        credit_account = self._router.get_account(effect.message)
        usual_account = get_charged_account(effect.message, credit_account, effect.account)
        is_broadcast, refused = isinstance(effect.message, BroadcastMessage | Announcement), []
        for receiver in effect.receivers:
            if receiver == local.node_id:
                continue
            peer = local.get_peer(receiver) if isinstance(receiver, int) else receiver
            has_credit = not transport.is_throttled(peer.transport_key, credit_account)
            is_voter = not isinstance(receiver, int) or receiver in local.state.registry
            # A leaver still follows the views, but its copies end no epoch, so they leave the reserve.
            account = usual_account if is_voter or not is_broadcast else TrafficAccount.RETRY
            if has_credit and (effect.is_charged or self._try_pay(effect, account, byte_count)):
                self._services.traffic_log.record_message("sent", effect.message, account, byte_count)
                transport.send_message(
                    peer, payload, _get_priority(effect), tag=effect.tag, introduce=is_unknown, account=credit_account
                )
            else:
                refused.append(receiver)
        return tuple(refused)

    def _try_pay(self, effect: SendMessage, account: TrafficAccount, byte_count: int) -> bool:
        """Each type of request has one reservation, so false announcements cannot close the other accounts."""
        budget, key = self._services.transport.budget, type(effect.message)
        if not effect.reply_bytes:
            return budget.try_spend(account, byte_count)
        self._timers.cancel(key)
        if not (budget.try_reserve(account, key, effect.reply_bytes) and budget.try_spend(account, byte_count)):
            budget.release_reservation(key)
            return False
        seconds = RESERVATION_HOPS * self._services.local.timing.hop_seconds
        self._timers.schedule(key, seconds, lambda: budget.release_reservation(key))
        return True
