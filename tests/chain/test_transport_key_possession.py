import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation
from loom_mesh.chain.signing import build_operation_message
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
