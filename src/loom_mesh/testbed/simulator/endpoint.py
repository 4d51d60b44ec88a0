"""The real `Endpoint`, instrumented to report each message and the bytes that actually leave for it."""

import functools
from collections.abc import Callable

from loom_mesh.chain.records import Certificate
from loom_mesh.exchange.streams import is_attestation_stream
from loom_mesh.network import bundles, lookup_datagrams, wire
from loom_mesh.network.chunks import FIRST_EXCHANGE_STREAM, Chunk, ChunkRequest
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Address
from loom_mesh.network.messages import Contribution, Message, OperationPush, decode_message
from loom_mesh.network.pacer import OutboundMessage
from loom_mesh.network.path_messages import decode_path_message


@functools.lru_cache(maxsize=2**14)
def classify_payload(payload: bytes) -> tuple[str, Message | None]:
    message = decode_message(payload)
    label = type(message).__name__
    match message:
        case Certificate() | Contribution():
            label += f" {message.topic.kind.name.lower()}"
        case Chunk(key) if key.stream >= FIRST_EXCHANGE_STREAM:
            label += " attestation" if is_attestation_stream(key.stream) else " part"
        case ChunkRequest():
            label += f" {message.action.name.lower()}"
        case OperationPush():
            label += f" {type(message.operation).__name__}"
    return label, message


class ObservedEndpoint(Endpoint):
    on_datagram_sent: Callable[[str, Message | None, int], None]  # Receives the type, the message and the IP bytes.

    def _try_charge_plain_datagram(self, data: bytes, address: Address) -> bool:
        if is_charged := super()._try_charge_plain_datagram(data, address):
            self.on_datagram_sent("transport plain", None, len(data) + wire.get_ip_header_bytes(address))
        return is_charged

    def _send_fragment(self, message: OutboundMessage, index: int, is_repair: bool) -> None:
        previous_bytes = self.sent_bytes
        super()._send_fragment(message, index, is_repair)
        if message.kind is wire.Kind.MESSAGE:
            first, *others = bundles.split_payload(message.payload)
            first_bytes = max(0, self.sent_bytes - previous_bytes - sum(map(len, others)))
            self.on_datagram_sent(*classify_payload(first), first_bytes)
            for payload in others if first_bytes else ():
                self.on_datagram_sent(*classify_payload(payload), len(payload))
        else:
            is_path = message.kind is wire.Kind.PATH
            name = type(decode_path_message(message.payload)).__name__ if is_path else message.kind.name.lower()
            if message.kind is wire.Kind.HANDSHAKE and message.payload.startswith(lookup_datagrams.MARKER):
                name = "sessionless lookup"
            self.on_datagram_sent(f"transport {name}", None, self.sent_bytes - previous_bytes)
