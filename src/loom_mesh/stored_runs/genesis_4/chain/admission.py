"""Tickets and invitations: the two ways in which the admission key admits a node."""

from typing import Literal

from msgspec import Struct

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.crypto.signatures import SignatureScheme
from loom_mesh.stored_runs.genesis_4.chain.genesis import Genesis
from loom_mesh.stored_runs.genesis_4.chain.records import (
    Digest,
    Identity,
    Index,
    InvitationProof,
    PublicKey,
    Signature,
)
from loom_mesh.stored_runs.genesis_4.chain.state import ChainState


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


def build_admission_message(run_id: bytes, identity: Identity) -> bytes:
    return hash_values("admission", run_id, identity.public_key, identity.transport_key)


def _build_invitation_message(run_id: bytes, public_key: bytes, expiry_epoch: int) -> bytes:
    return hash_values("invitation", run_id, public_key, expiry_epoch)


def explain_unusable_invitation(state: ChainState, invitation: InvitationProof) -> str | None:
    if state.epoch > invitation.expiry_epoch:
        return f"the invitation expired after epoch {invitation.expiry_epoch}"
    if invitation.invitation_id in state.used_invitations:
        return "the invitation was revoked, or another key has used it"
    return None


def verify_admission(
    genesis: Genesis,
    scheme: SignatureScheme,
    state: ChainState,
    identity: Identity,
    admission: bytes,
    invitation: InvitationProof | None,
) -> bool:
    """Return whether the current admission key admits `identity`. Tickets of earlier runs stay valid."""
    message, keys = build_admission_message(genesis.run_id, identity), [state.authority.admission_key]
    if invitation is None:
        run_ids = genesis.ticket_run_ids
        return any(scheme.verify_signature(keys, build_admission_message(run, identity), admission) for run in run_ids)
    invitation_message = _build_invitation_message(genesis.run_id, invitation.public_key, invitation.expiry_epoch)
    return (
        explain_unusable_invitation(state, invitation) is None
        and verify_update_signature(invitation.public_key, message, invitation.signature)
        and scheme.verify_signature(keys, invitation_message, admission)
    )
