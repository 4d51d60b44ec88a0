"""Tickets and invitations: the two ways in which the admission key admits a node."""

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.crypto.signatures import SignatureScheme
from loom_mesh.stored_runs.genesis_5.chain.genesis import Genesis
from loom_mesh.stored_runs.genesis_5.chain.records import Identity, InvitationProof
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState


def build_admission_message(run_id: bytes, identity: Identity) -> bytes:
    return hash_values("admission", run_id, identity.public_key, identity.transport_key)


def _build_invitation_message(run_id: bytes, public_key: bytes, expiry_epoch: int) -> bytes:
    return hash_values("invitation", run_id, public_key, expiry_epoch)


def _find_issuing_run(genesis: Genesis, identity: Identity, invitation: InvitationProof) -> tuple[bytes, int] | None:
    """Return the entry of `genesis.invitation_runs` for which `invitation` has signed `identity`."""
    for run_id, epoch_offset in genesis.invitation_runs:
        if verify_update_signature(
            invitation.public_key, build_admission_message(run_id, identity), invitation.signature
        ):
            return run_id, epoch_offset
    return None


def explain_unusable_invitation(state: ChainState, invitation: InvitationProof, expiry_epoch: int) -> str | None:
    if state.epoch > expiry_epoch:
        return f"the invitation expired after epoch {expiry_epoch}" if expiry_epoch >= 0 else "the invitation expired"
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
    """Return whether the current admission key admits `identity`. Tickets and invitations outlast a migration."""
    keys = [state.authority.admission_key]
    if invitation is None:
        run_ids = genesis.ticket_run_ids
        return any(scheme.verify_signature(keys, build_admission_message(run, identity), admission) for run in run_ids)
    if (issuing_run := _find_issuing_run(genesis, identity, invitation)) is None:
        return False
    run_id, epoch_offset = issuing_run
    if explain_unusable_invitation(state, invitation, invitation.expiry_epoch - epoch_offset):
        return False
    message = _build_invitation_message(run_id, invitation.public_key, invitation.expiry_epoch)
    return scheme.verify_signature(keys, message, admission)
