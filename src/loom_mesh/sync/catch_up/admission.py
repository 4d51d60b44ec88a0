"""Lets a node without an account prove that it holds a ticket. Peers then treat its key like a registered one."""

from dataclasses import dataclass

import msgspec

from loom_mesh.chain import registry
from loom_mesh.chain.admission import Ticket, build_admission_message, explain_unusable_invitation, verify_admission
from loom_mesh.chain.records import Identity, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.keys import KEY_PREFIX_BYTES
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Transport
from loom_mesh.network.messages import (
    AdmissionRefusal,
    InvitationQuery,
    InvitationReport,
    TaskQuery,
    TaskReport,
    TicketProof,
    decode_message,
)
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.sync.peers import insert_bounded

MAX_PEER_COUNT = 1024
MAX_KEYS_PER_CREDENTIAL = 2  # An invitation or an expired account can sign any number of transport keys.
MAX_VERIFICATIONS_PER_SECOND = 50  # Each takes about 2 ms of the event loop.
MAX_REFUSALS_PER_EPOCH = 16  # Any key can cause one, and the SYNC account pays for it.
MIN_IDLE_SECONDS = 10.0  # Before another key of the same credential replaces a holder.


@dataclass
class _Holder:
    transport_key: bytes
    proof: TicketProof
    issuer: bytes  # The result of `_find_issuer` with which the signatures of `proof` were verified.
    credential: bytes  # The public key that has signed `transport_key`.
    receive_time: float


def _find_issuer(state: ChainState, proof: TicketProof) -> bytes | None:
    """Return the public key on which `proof` must rest in `state`, or None if it is banned, revoked or expired."""
    if expired := state.find_expired_account(hash_public_key(proof.public_key)):
        return None if expired.is_banned else proof.public_key
    if state.has_public_key(proof.public_key):  # Its account decides.
        return None
    if proof.invitation and explain_unusable_invitation(state, proof.invitation, proof.invitation.expiry_epoch):
        return None
    return state.authority.admission_key


class TicketExchange:
    def __init__(self, outbox: Outbox, transport: Transport, local: LocalState, ticket: Ticket | None) -> None:
        self._outbox, self.local = outbox, local  # The owner replaces `local` at each finalization.
        self._holders: dict[bytes, _Holder] = {}  # By the prefix of the transport key.
        self._refusal_period, self._refusal_count = (0, 0), 0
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
        holder = self._holders.get(key_prefix)
        is_valid = holder and _find_issuer(self.local.state, holder.proof) == holder.issuer
        return [holder.transport_key] if holder and is_valid else []

    def is_holder(self, transport_key: bytes) -> bool:
        """Call for the sender of a message, which then counts as active."""
        prefix = transport_key[:KEY_PREFIX_BYTES]
        if is_holder := transport_key in self.find_holders(prefix):
            self._holders[prefix].receive_time = self._outbox.time()
        return is_holder

    def is_admitted(self, transport_key: bytes) -> bool:
        return self.is_holder(transport_key) or self.local.state.find_node_id(transport_key) is not None

    def handle_claim(self, peer: Peer, claimed_epoch: int, state: ChainState) -> None:
        """Send the proof if the account that this node has in `state` can have expired by `claimed_epoch`.

        `peer` has just answered a poll, so the transport would not introduce this node to it.
        """
        if (node_id := state.find_node_id(self.local.key.transport_key)) is not None:
            absent_epochs = claimed_epoch - state.removal_epochs.get(node_id, state.epoch)
            if absent_epochs >= 2 * self.local.config.era_epochs + registry.EXPIRY_MARGIN_EPOCHS:
                self._outbox.send_to_peer(peer, self._proof, TrafficAccount.RESYNC)

    def handle_proof(self, peer: Peer, proof: TicketProof) -> None:
        local, key = self.local, peer.transport_key
        if self.is_admitted(key) or not self._try_count_verification():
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
        if not is_valid or (issuer := _find_issuer(local.state, proof)) is None:
            self.send_refusal(peer)
            return
        credential = proof.invitation.public_key if proof.invitation and not expired else proof.public_key
        if self._try_free_slot(credential):
            holder = _Holder(key, proof, issuer, credential, self._outbox.time())
            insert_bounded(self._holders, key[:KEY_PREFIX_BYTES], holder, MAX_PEER_COUNT)

    def _try_count_verification(self) -> bool:
        if (second := int(self._outbox.time())) != self._verification_second:
            self._verification_second, self._verification_count = second, 0
        self._verification_count += 1
        return self._verification_count <= MAX_VERIFICATIONS_PER_SECOND

    def _try_free_slot(self, credential: bytes) -> bool:
        """Each key gets a peer's quota, so one is replaced only after a whole epoch of silence."""
        holders = [holder for holder in self._holders.values() if holder.credential == credential]
        if len(holders) < MAX_KEYS_PER_CREDENTIAL:
            return True
        oldest = min(holders, key=lambda holder: holder.receive_time)
        if self._outbox.time() < oldest.receive_time + max(MIN_IDLE_SECONDS, self.local.timing.epoch_seconds):
            return False
        del self._holders[oldest.transport_key[:KEY_PREFIX_BYTES]]
        return True

    def handle_query(self, peer: Peer, query: InvitationQuery) -> None:
        if not (self._has_reply_quota() and self._try_count_verification()):
            return
        state, rules, key, invitation = self.local.state, self.local.rules, query.public_key, query.invitation
        expired = state.find_expired_account(hash_public_key(key))  # A key can be banned before it joins.
        is_banned = state.is_banned_key(key)
        has_account = not is_banned and (expired is not None or state.has_public_key(key))
        is_used = invitation is not None and invitation.invitation_id in state.used_invitations
        identity = Identity(key, query.transport_key, "")
        is_admitted = not (expired or is_banned) and verify_admission(
            rules.genesis, rules.scheme, state, identity, query.admission, invitation
        )
        self._send_reply(peer, InvitationReport(is_used, has_account, is_admitted, state.is_finished))

    def handle_task_query(self, peer: Peer, _: TaskQuery) -> None:
        assignment, timing = self.local.state.assignments[0], self.local.timing
        if assignment.has_task and timing.is_measured:
            self._send_reply(peer, TaskReport(assignment.settings.sequence_count, round(1000 * timing.epoch_seconds)))

    def send_refusal(self, peer: Peer) -> None:
        self._send_reply(peer, AdmissionRefusal())

    def _has_reply_quota(self) -> bool:
        period = self.local.state.epoch, int(self._outbox.time() / self.local.plan.nominal_epoch_seconds)
        if period != self._refusal_period:
            self._refusal_period, self._refusal_count = period, 0
        return self._refusal_count < MAX_REFUSALS_PER_EPOCH

    def _send_reply(self, peer: Peer, reply: AdmissionRefusal | InvitationReport | TaskReport) -> None:
        if self._has_reply_quota():
            self._refusal_count += 1
            self._outbox.send_to_peer(peer, reply, TrafficAccount.SYNC)

    def _handle_over_quota_message(self, peer: Peer, payload: bytes) -> None:
        if isinstance(message := decode_message(payload), TicketProof):
            self.handle_proof(peer, message)
