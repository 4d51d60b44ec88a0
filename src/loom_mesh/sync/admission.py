"""Lets a node without an account prove that it holds a ticket. Peers then treat its key like a registered one."""

import msgspec

from loom_mesh.chain.admission import Ticket, verify_admission
from loom_mesh.chain.records import Identity
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import TicketProof, decode_message
from loom_mesh.sync.batches import insert_bounded

MAX_PEER_COUNT = 1024
MAX_VERIFICATIONS_PER_SECOND = 50  # Each takes about 2 ms of the event loop.


class TicketExchange:
    def __init__(self, context: NodeContext, ticket: Ticket | None) -> None:
        self._context = context
        self._holders: dict[bytes, bytes] = {}  # Transport keys by prefix.
        self._verification_second = self._verification_count = 0
        if ticket:
            proof = TicketProof(ticket.public_key, ticket.admission, ticket.invitation)
            context.transport.set_introduction(msgspec.msgpack.encode(proof))
        # Keys cost nothing, so anyone can use up the quota that unknown keys share.
        context.transport.set_over_quota_handler(self._handle_over_quota_message)

    def find_holders(self, key_prefix: bytes) -> list[bytes]:
        return [self._holders[key_prefix]] if key_prefix in self._holders else []

    def is_holder(self, transport_key: bytes) -> bool:
        return transport_key in self.find_holders(transport_key[:KEY_PREFIX_BYTES])

    def handle_proof(self, peer: Peer, proof: TicketProof) -> None:
        context, key, second = self._context, peer.transport_key, int(self._context.clock.time())
        if self.is_holder(key) or context.state.find_node_id(key) is not None:
            return
        if second != self._verification_second:
            self._verification_second, self._verification_count = second, 0
        self._verification_count += 1
        if self._verification_count > MAX_VERIFICATIONS_PER_SECOND:
            return
        rules, identity = context.rules, Identity(proof.public_key, key, "")
        if verify_admission(rules.genesis, rules.scheme, context.state, identity, proof.admission, proof.invitation):
            insert_bounded(self._holders, key[:KEY_PREFIX_BYTES], key, MAX_PEER_COUNT)

    def _handle_over_quota_message(self, peer: Peer, payload: bytes) -> None:
        if isinstance(message := decode_message(payload), TicketProof):
            self.handle_proof(peer, message)
