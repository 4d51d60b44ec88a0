import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a Join does not prove possession of its transport key")
def test_join_with_the_transport_key_of_a_newcomer_does_not_block_that_newcomer(chain):
    run_id, honest, hostile = chain.genesis.run_id, chain.create_join("honest"), chain.create_join("hostile")
    invitation = create_invitation(run_id, chain.admission_key, bytes(32), expiry_epoch=9)
    identity = replace(hostile.identity, transport_key=honest.identity.transport_key)
    proof = invitation.sign_identity(run_id, identity)
    hostile = replace(hostile, identity=identity, admission=invitation.admission, invitation=proof)
    chain.keys.append(chain.create_key("hostile"))
    chain.append_block(chain.sign_operation(hostile, chain.keys[-1]))
    assert chain.is_accepted(chain.create_join("honest"))
