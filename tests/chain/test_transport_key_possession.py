import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.records import Identity
from loom_mesh.crypto.keys import derive_transport_key
from loom_mesh.crypto.xeddsa import FIELD_PRIME, verify_transport_signature


def create_join_with_transport_key(chain, transport_key):
    """Its admission and its BLS signature are valid for `transport_key`, whose secret the joiner lacks."""
    key, run_id = chain.create_key("hostile"), chain.genesis.run_id
    key.transport_key = transport_key
    ticket = create_ticket(run_id, chain.admission_key, Identity(key.public_key, transport_key, ""), 0, run_id)
    return chain.create_ticket_join(key, ticket)


def test_join_with_the_transport_key_of_a_newcomer_does_not_block_that_newcomer(chain):
    honest = chain.create_join("honest")
    hostile = create_join_with_transport_key(chain, honest.identity.transport_key)
    chain.append_block(hostile, replace(hostile, transport_signature=honest.transport_signature))
    assert chain.is_accepted(chain.create_join("honest"))


def test_join_without_a_transport_signature_is_refused(chain):
    assert chain.is_accepted(chain.create_join("newcomer"))
    for join in (chain.create_join("newcomer"), create_join_with_transport_key(chain, b"")):
        assert not chain.is_accepted(replace(join, transport_signature=b""))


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
