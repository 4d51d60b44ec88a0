"""The sender's side of loss repair: recently sent messages, and which of their fragments a NACK may obtain."""

from collections import OrderedDict

from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.pacer import OutboundMessage
from loom_mesh.network.sessions import Session
from loom_mesh.network.wire import Nack

_MAX_PENDING_REPAIRS = 1024


class RepairBuffer:
    def __init__(self, limits: TransportLimits) -> None:
        self.retained_bytes = 0
        self._limits = limits
        self._messages: OrderedDict[tuple[Session, int | None], OutboundMessage] = OrderedDict()

    def retain_message(self, message: OutboundMessage) -> None:
        """Record that a fragment of `message` has just left, and release the messages that have been idle longest."""
        key = (message.session, message.sequence)
        previous_message = self._messages.pop(key, None)
        self._messages[key] = message
        if previous_message is message:
            return
        self.retained_bytes += len(message.payload) - (len(previous_message.payload) if previous_message else 0)
        expiry_time = message.last_send_time - self._limits.retention_seconds
        while (
            self.retained_bytes > self._limits.buffer_bytes
            or next(iter(self._messages.values())).last_send_time < expiry_time
        ):
            self.retained_bytes -= len(self._messages.popitem(last=False)[1].payload)

    def get_message(self, session: Session, sequence: int) -> OutboundMessage | None:
        """Return a message unless it was released or cancelled."""
        message = self._messages.get((session, sequence))
        if message is None or (message.next_index < message.fragment_count and not message.queued_bytes):
            return None
        return message


def select_repairs(message: OutboundMessage, nack: Nack) -> list[int]:
    """Return the fragments to resend. A receiver that lies about its losses obtains about half the message again."""
    indices = {index for index in nack.lost_indices if index < message.next_index}
    # While fragments remain unsent, their arrival will reveal any loss before them.
    if message.next_index == message.fragment_count:
        indices.update(range(max(0, message.fragment_count - nack.tail_count), message.fragment_count))
    limit = min(
        message.fragment_count // 2 + 4 - message.repair_count, _MAX_PENDING_REPAIRS - len(message.repair_indices)
    )
    return sorted(indices.difference(message.repair_indices))[:limit]
