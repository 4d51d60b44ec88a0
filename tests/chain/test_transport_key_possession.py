import hashlib
from collections import Counter

import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation
from loom_mesh.chain.signing import build_operation_message
from loom_mesh.crypto import xeddsa
from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.crypto.xeddsa import FIELD_PRIME, sign_with_transport_key, verify_transport_signature


def test_join_with_the_transport_key_of_a_newcomer_does_not_block_that_newcomer(chain):
    run_id, honest, hostile = chain.genesis.run_id, chain.create_join("honest"), chain.create_join("hostile")
    invitation = create_invitation(run_id, chain.admission_key, bytes(32), expiry_epoch=9)
    identity = replace(hostile.identity, transport_key=honest.identity.transport_key)
    proof = invitation.sign_identity(run_id, identity)
    hostile = replace(hostile, identity=identity, admission=invitation.admission, invitation=proof)
    chain.keys.append(chain.create_key("hostile"))
    chain.append_block(chain.sign_operation(hostile, chain.keys[-1]))
    assert chain.is_accepted(chain.create_join("honest"))


def test_join_without_a_transport_signature_is_refused(chain):
    join = replace(chain.create_join("newcomer"), transport_signature=b"")
    signature = chain.create_key("newcomer").sign_message(build_operation_message(chain.genesis.run_id, join))
    assert chain.is_accepted(chain.create_join("newcomer"))
    assert not chain.is_accepted(replace(join, signature=signature))


def test_transport_signature_is_bound_to_its_key_and_message(chain):
    for key, other_key in zip(chain.keys, chain.keys[1:], strict=False):
        signature = sign_with_transport_key(key.transport_secret, b"message")
        assert verify_transport_signature(key.transport_key, b"message", signature)
        assert not verify_transport_signature(key.transport_key, b"other message", signature)
        assert not verify_transport_signature(other_key.transport_key, b"message", signature)


@pytest.mark.parametrize("coordinate", [0, 1, 2, FIELD_PRIME - 1, FIELD_PRIME, 2**256 - 1])
@pytest.mark.parametrize("signature", [b"", bytes(range(64))])
def test_malformed_transport_key_or_signature_is_refused(coordinate, signature):
    assert not verify_transport_signature(coordinate.to_bytes(32, "little"), b"message", signature)


def test_nonces_of_transport_signatures_cover_the_whole_range():
    """A clamped scalar as the nonce lies in one half of the range, after this linear map."""
    secret_key, low_counts = bytes(range(32)), Counter()
    scalar, public_key = xeddsa._clamp_scalar(secret_key), xeddsa._convert_to_edwards(derive_transport_key(secret_key))
    for message in map(int.to_bytes, range(200)):
        signature = sign_with_transport_key(secret_key, message)
        challenge = int.from_bytes(hashlib.sha512(signature[:32] + public_key + message).digest(), "little")
        for sign in (1, -1):
            nonce = int.from_bytes(signature[32:], "little") - sign * challenge * scalar
            low_counts[sign] += (nonce - 2**254) * pow(8, -1, xeddsa.GROUP_ORDER) % xeddsa.GROUP_ORDER < 2**251
    assert all(70 < count < 130 for count in low_counts.values())
