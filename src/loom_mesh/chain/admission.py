"""Tickets and invitations: the two ways in which the admission key admits a node."""

from typing import Literal

from msgspec import Struct

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import Digest, Identity, Index, InvitationProof, PublicKey, Record, Signature
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey, derive_update_key, sign_with_update, verify_update_signature
from loom_mesh.crypto.signatures import SignatureScheme


class Ticket(Struct, frozen=True, forbid_unknown_fields=True):
    """Admits one key to one run. The joiner refuses a chain that lacks `trusted_hash` at `trusted_epoch`."""

    run_id: Digest
    public_key: PublicKey
    admission: Signature
    trusted_epoch: Index
    trusted_hash: Digest
    version: Literal[1] = 1
    invitation: InvitationProof | None = None  # If set, `admission` covers the invitation instead of the node's keys.
    issuer: PublicKey | None = None  # The admission key that signed it; by default that of the genesis.


class Invitation(Record, frozen=True):
    """A single-use signing key. It signs the node's keys and is never sent, so no relay can use it for other keys."""

    secret: Digest
    expiry_epoch: Index
    admission: Signature

    def sign_identity(self, run_id: bytes, identity: Identity) -> InvitationProof:
        signature = sign_with_update(self.secret, build_admission_message(run_id, identity))
        return InvitationProof(derive_update_key(self.secret), self.expiry_epoch, signature)


def build_admission_message(run_id: bytes, identity: Identity) -> bytes:
    return hash_values("admission", run_id, identity.public_key, identity.transport_key)


def _build_invitation_message(run_id: bytes, public_key: bytes, expiry_epoch: int) -> bytes:
    return hash_values("invitation", run_id, public_key, expiry_epoch)


def create_ticket(
    run_id: bytes, admission_key: NodeKey, identity: Identity, trusted_epoch: int, trusted_hash: bytes
) -> Ticket:
    admission = admission_key.sign_message(build_admission_message(run_id, identity))
    return Ticket(run_id, identity.public_key, admission, trusted_epoch, trusted_hash, issuer=admission_key.public_key)


def create_invitation(run_id: bytes, admission_key: NodeKey, secret: bytes, expiry_epoch: int) -> Invitation:
    message = _build_invitation_message(run_id, derive_update_key(secret), expiry_epoch)
    return Invitation(secret, expiry_epoch, admission_key.sign_message(message))


def _find_issuing_run(genesis: Genesis, identity: Identity, invitation: InvitationProof) -> tuple[bytes, int] | None:
    """Return the entry of `genesis.invitation_runs` for which `invitation` has signed `identity`."""
    for run_id, epoch_offset in genesis.invitation_runs:
        if verify_update_signature(
            invitation.public_key, build_admission_message(run_id, identity), invitation.signature
        ):
            return run_id, epoch_offset
    return None


def compute_expiry_epoch(genesis: Genesis, identity: Identity, invitation: InvitationProof) -> int:
    """Return the last epoch of the run of `genesis` in which `invitation` is valid. It can be negative."""
    issuing_run = _find_issuing_run(genesis, identity, invitation)
    return invitation.expiry_epoch - (issuing_run[1] if issuing_run else 0)


def explain_unusable_invitation(state: ChainState, invitation: InvitationProof, expiry_epoch: int) -> str | None:
    if state.epoch > expiry_epoch:
        return f"the invitation expired after epoch {expiry_epoch}" if expiry_epoch >= 0 else "the invitation expired"
    if invitation.invitation_id in state.used_invitations:
        return "the invitation was revoked, or another key has used it"
    return None


def list_admission_messages(
    genesis: Genesis, state: ChainState, identity: Identity, invitation: InvitationProof | None
) -> list[bytes]:
    """The admission key's signature of any of them admits `identity`. Tickets and invitations outlast a migration."""
    if invitation is None:
        return [build_admission_message(run_id, identity) for run_id in genesis.ticket_run_ids]
    if (issuing_run := _find_issuing_run(genesis, identity, invitation)) is None:
        return []
    run_id, epoch_offset = issuing_run
    if explain_unusable_invitation(state, invitation, invitation.expiry_epoch - epoch_offset):
        return []
    return [_build_invitation_message(run_id, invitation.public_key, invitation.expiry_epoch)]


def verify_admission(
    genesis: Genesis,
    scheme: SignatureScheme,
    state: ChainState,
    identity: Identity,
    admission: bytes,
    invitation: InvitationProof | None,
) -> bool:
    """Return whether the current admission key admits `identity`."""
    messages = list_admission_messages(genesis, state, identity, invitation)
    return any(scheme.verify_signature([state.authority.admission_key], message, admission) for message in messages)
