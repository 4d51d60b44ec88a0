"""Creates and verifies the two signatures of a `Join`. See journal/operation-bytes.md.

The BLS signature is the sum of the admission and of the joiner's proof of possession. That proof covers only the run
and the two keys, so a ticket determines the sum, and with it the admission id. The transport key signs the rest.
"""

import contextlib

from msgspec.structs import replace

from loom_mesh.chain.admission import Ticket, build_admission_message, list_admission_messages
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import Identity, Join, Profile, hash_join
from loom_mesh.chain.state import Account, ChainState
from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.schnorr import create_recoverable_signature, derive_transport_scalar
from loom_mesh.crypto.signatures import SIGNATURE_BYTES, SignatureScheme


def build_join_message(run_id: bytes, identity: Identity) -> bytes:
    return hash_values("join", run_id, identity.public_key, identity.transport_key)


def _create_bls_signature(run_id: bytes, key: NodeKey, ticket: Ticket | None) -> bytes:
    signature = key.sign_message(build_join_message(run_id, Identity(key.public_key, key.transport_key, "")))
    if ticket:
        with contextlib.suppress(ValueError):  # The chain refuses a malformed `ticket.admission` like a false one.
            return key.scheme.combine_signatures([signature, ticket.admission])
    return signature


def sign_join_fields(join: Join, key: NodeKey) -> Join:
    signature = create_recoverable_signature(derive_transport_scalar(key.transport_secret), hash_join(join))
    return replace(join, transport_signature=signature)


def create_join(
    run_id: bytes, key: NodeKey, name: str, ticket: Ticket | None, epoch: int, profile: Profile, nonce: bytes = b""
) -> Join:
    """`ticket` must be None for an expired account."""
    signature, invitation = _create_bls_signature(run_id, key, ticket), ticket.invitation if ticket else None
    return sign_join_fields(Join(key.public_key, name, signature, b"", profile, nonce, epoch, invitation), key)


def get_credential(join: Join) -> bytes:
    """Return the value from which the admission id derives. An invitation precedes the keys, so it alone decides."""
    return join.invitation.invitation_id if join.invitation else join.signature


def derive_credential(run_id: bytes, key: NodeKey, ticket: Ticket | None) -> bytes:
    """Return `get_credential` of every Join of `key` with `ticket`, or empty bytes without one."""
    return get_credential(create_join(run_id, key, "", ticket, 0, Profile())) if ticket else b""


def create_possession_proof(
    genesis: Genesis, scheme: SignatureScheme, state: ChainState, join: Join, needs_admission: bool
) -> bytes | None:
    """Return the `Account.possession_proof` that `join` yields, or None if a signature is invalid.

    The admission's message and key follow the signature, as far as `verify_possession` cannot derive them.
    """
    identity, admission_key = join.identity, state.authority.admission_key
    message = build_join_message(genesis.run_id, identity)
    if not identity.transport_key:
        return None
    if not needs_admission:
        return join.signature if scheme.verify_signature([join.public_key], message, join.signature) else None
    for admission_message in list_admission_messages(genesis, state, identity, join.invitation):
        if scheme.verify_aggregate((join.public_key, admission_key), (message, admission_message), join.signature):
            if admission_key != genesis.admission_key:
                return join.signature + admission_message + admission_key
            is_derivable = admission_message == build_admission_message(genesis.run_id, identity)
            return join.signature if is_derivable else join.signature + admission_message
    return None


def verify_possession(genesis: Genesis, scheme: SignatureScheme, account: Account) -> bool:
    """The admission's key and message need no trust: a valid sum over distinct messages has a valid term for each."""
    identity, signature = account.identity, account.possession_proof[:SIGNATURE_BYTES]
    message, suffix = build_join_message(genesis.run_id, identity), account.possession_proof[SIGNATURE_BYTES:]
    public_keys = identity.public_key, suffix[DIGEST_BYTES:] or genesis.admission_key
    messages = message, suffix[:DIGEST_BYTES] or build_admission_message(genesis.run_id, identity)
    is_valid_sum = scheme.verify_aggregate(public_keys, messages, signature)
    return is_valid_sum or scheme.verify_signature([identity.public_key], message, signature)
