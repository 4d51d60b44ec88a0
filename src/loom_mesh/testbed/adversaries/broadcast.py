"""Behaviors of relays in the broadcast tree."""

from collections.abc import Sequence

from loom_mesh.chain.records import Certificate, Kind, Topic
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import (
    FINGERPRINT_BYTES,
    OPERATION_ID_BYTES,
    Announcement,
    BlockTemplate,
    BodyRequest,
    BroadcastRequest,
    BroadcastSubscription,
    DeliveryMode,
    Message,
    OperationAnnouncement,
    OperationPush,
    OperationRequest,
    Proposal,
)
from loom_mesh.overlay.broadcast import create_announcement
from loom_mesh.testbed.adversaries.behavior import Behavior

FALSE_OPERATION_COUNT = 4
OCCUPIED_RELAY_COUNT = 4


class AnnounceFalsely(Behavior):
    """Announces items before they exist, and operations that never will. It delivers nothing."""

    _announced_epoch = 0

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        return not isinstance(message, BroadcastRequest | OperationRequest | BodyRequest)

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if isinstance(message, Certificate | Proposal | BlockTemplate):
            return [create_announcement(message)]
        return [] if isinstance(message, OperationPush) else [message]

    def handle_tick(self) -> None:
        context, epoch = self.context, self.context.state.epoch + 1
        if self._announced_epoch < epoch:
            self._announced_epoch, neighbors = epoch, self.core.consensus.broadcast.get_neighbors()
            ids = tuple(context.random.randbytes(OPERATION_ID_BYTES) for _ in range(FALSE_OPERATION_COUNT))
            for message in (
                Announcement(Topic(Kind.PREPARE, epoch)),
                Announcement(Topic(Kind.COMMIT, epoch)),
                Announcement(Topic(Kind.PROPOSE, epoch, group=1), context.random.randbytes(FINGERPRINT_BYTES)),
                OperationAnnouncement(ids),
            ):
                context.send_message([*neighbors.sources, *neighbors.subscribers], message)


class Eclipse(Behavior):
    """Stays a source by passing on what descends, but drops all operations and whatever its subscribers send.

    It also subscribes to other relays, to displace their children.
    """

    _subscribed_epoch = 0

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        broadcast = self.core.consensus.broadcast
        if isinstance(message, Certificate | Proposal | BlockTemplate | Announcement):
            sender, neighbors = self.context.state.find_node_id(peer.transport_key), broadcast.get_neighbors()
            return sender in neighbors.sources or sender not in neighbors.subscribers
        return not isinstance(message, OperationRequest | BodyRequest)

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        return [] if isinstance(message, OperationPush | OperationAnnouncement) else [message]

    def handle_tick(self) -> None:
        context, state = self.context, self.context.state
        if self._subscribed_epoch <= state.epoch:
            self._subscribed_epoch, relays = state.epoch + 1, state.roster.public_nodes
            victims = context.random.sample(relays, min(OCCUPIED_RELAY_COUNT, len(relays)))
            context.send_message(victims, BroadcastSubscription(DeliveryMode.PUSH, state.epoch + 1, DeliveryMode.PUSH))
