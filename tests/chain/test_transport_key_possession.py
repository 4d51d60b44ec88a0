import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation
from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.crypto.xeddsa import FIELD_PRIME, verify_transport_signature


def test_join_with_the_transport_key_of_a_newcomer_does_not_block_that_newcomer(chain):
    run_id, honest, hostile = chain.genesis.run_id, chain.create_join("honest"), chain.create_join("hostile")
    invitation = create_invitation(run_id, chain.admission_key, bytes(32), expiry_epoch=9)
    hostile = replace(hostile, transport_signature=honest.transport_signature, admission=invitation.admission)
    identities = replace(hostile.identity, transport_key=honest.identity.transport_key), hostile.identity
    chain.keys.append(chain.create_key("hostile"))
    joins = (replace(hostile, invitation=invitation.sign_identity(run_id, identity)) for identity in identities)
    state = chain.append_block(*(chain.sign_operation(join, chain.keys[-1]) for join in joins))
    assert state.find_node_id(honest.identity.transport_key) is None
    assert chain.is_accepted(chain.create_join("honest"))


def test_join_without_a_transport_signature_is_refused(chain):
    run_id, join = chain.genesis.run_id, replace(chain.create_join("newcomer"), transport_signature=b"")
    invitation = create_invitation(run_id, chain.admission_key, bytes(32), expiry_epoch=9)
    invited = replace(join, admission=invitation.admission, invitation=invitation.sign_identity(run_id, join.identity))
    assert chain.is_accepted(chain.create_join("newcomer"))
    for item in (join, invited):
        assert not chain.is_accepted(chain.sign_operation(item, chain.create_key("newcomer")))


def test_transport_signature_of_genesis_5_is_bound_to_its_key_and_message():
    transport_key, signature = (
        derive_transport_key(bytes(range(32))),
        bytes.fromhex(
            "ca39fed8be0d4ac01590feecb888123ec489588ad0a758bc992ceff8c015ee7e"
            "826ad84c5444edd9efcc41e4a54c092c03a999c119f43ba390ed05ff39b1590e"
        ),
    )
    assert verify_transport_signature(transport_key, b"message", signature)
    assert not verify_transport_signature(transport_key, b"other message", signature)
    assert not verify_transport_signature(derive_transport_key(bytes(32)), b"message", signature)


@pytest.mark.parametrize("coordinate", [0, 1, 2, FIELD_PRIME - 1, FIELD_PRIME, 2**256 - 1])
@pytest.mark.parametrize("signature", [b"", bytes(range(64))])
def test_malformed_transport_key_or_signature_is_refused(coordinate, signature):
    assert not verify_transport_signature(coordinate.to_bytes(32, "little"), b"message", signature)
