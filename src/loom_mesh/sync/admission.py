"""Lets a node without an account prove that it holds a ticket. Peers then treat its key like a registered one."""

import msgspec

from loom_mesh.chain.admission import Ticket, build_admission_message, verify_admission
from loom_mesh.chain.records import Identity, hash_public_key
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Transport
from loom_mesh.network.messages import AdmissionRefusal, TicketProof, decode_message
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.sync.peers import insert_bounded

MAX_PEER_COUNT = 1024
MAX_KEYS_PER_CREDENTIAL = 2  # An invitation or an expired account can sign any number of transport keys.
MAX_VERIFICATIONS_PER_SECOND = 50  # Each takes about 2 ms of the event loop.


class TicketExchange:
    def __init__(self, outbox: Outbox, transport: Transport, local: LocalState, ticket: Ticket | None) -> None:
        self._outbox, self.local = outbox, local  # The owner replaces `local` at each finalization.
        self._holders: dict[bytes, bytes] = {}  # Transport keys by prefix.
        self._credential_keys: dict[bytes, set[bytes]] = {}  # Transport keys, by the key that has signed them.
        self._verification_second = self._verification_count = 0
        key, credential = local.key, (ticket.admission, ticket.invitation) if ticket else (b"", None)
        signature = key.sign_message(
            build_admission_message(local.run_id, Identity(key.public_key, key.transport_key, ""))
        )
        self._proof = TicketProof(key.public_key, *credential, signature)
        transport.set_introduction(msgspec.msgpack.encode(self._proof))
        # Keys cost nothing, so anyone can use up the quota that unknown keys share.
        transport.set_over_quota_handler(self._handle_over_quota_message)

    def find_holders(self, key_prefix: bytes) -> list[bytes]:
        return [self._holders[key_prefix]] if key_prefix in self._holders else []

    def is_holder(self, transport_key: bytes) -> bool:
        return transport_key in self.find_holders(transport_key[:KEY_PREFIX_BYTES])

    def is_admitted(self, transport_key: bytes) -> bool:
        return self.is_holder(transport_key) or self.local.state.find_node_id(transport_key) is not None

    def handle_claim(self, peer: Peer, claimed_epoch: int, state: ChainState) -> None:
        """Send the proof if the account that this node has in `state` can have expired by `claimed_epoch`.

        `peer` has just answered a poll, so the transport would not introduce this node to it.
        """
        if (node_id := state.find_node_id(self.local.key.transport_key)) is not None:
            absent_epochs = claimed_epoch - state.removal_epochs.get(node_id, state.epoch)
            if absent_epochs >= 2 * self.local.config.era_epochs + EXPIRY_MARGIN_EPOCHS:
                self._outbox.send_to_peer(peer, self._proof, TrafficAccount.RESYNC)

    def handle_proof(self, peer: Peer, proof: TicketProof) -> None:
        local, key, second = self.local, peer.transport_key, int(self._outbox.time())
        if self.is_admitted(key):
            return
        if second != self._verification_second:
            self._verification_second, self._verification_count = second, 0
        self._verification_count += 1
        if self._verification_count > MAX_VERIFICATIONS_PER_SECOND:
            return
        rules, identity = local.rules, Identity(proof.public_key, key, "")
        if expired := local.state.find_expired_account(hash_public_key(proof.public_key)):
            message = build_admission_message(local.run_id, identity)
            is_valid = not expired.is_banned and rules.scheme.verify_signature(
                [proof.public_key], message, proof.signature
            )
        else:
            is_valid = verify_admission(
                rules.genesis, rules.scheme, local.state, identity, proof.admission, proof.invitation
            )
        credential = proof.invitation.public_key if proof.invitation and not expired else proof.public_key
        keys = self._credential_keys.get(credential, set()) | {key}
        if is_valid and len(keys) <= MAX_KEYS_PER_CREDENTIAL:
            insert_bounded(self._credential_keys, credential, keys, MAX_PEER_COUNT)
            insert_bounded(self._holders, key[:KEY_PREFIX_BYTES], key, MAX_PEER_COUNT)
        else:
            self._outbox.send_to_peer(peer, AdmissionRefusal(), TrafficAccount.SYNC)

    def _handle_over_quota_message(self, peer: Peer, payload: bytes) -> None:
        if isinstance(message := decode_message(payload), TicketProof):
            self.handle_proof(peer, message)
