"""One BLS signature proves both the admission of a key and its possession."""

from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace
from pyblst import BlstP2Element

from loom_mesh.chain.admission import Ticket, create_invitation, create_ticket
from loom_mesh.chain.joins import build_join_message, sign_join_fields, verify_possession
from loom_mesh.chain.records import ExpiredAccount, Identity, Profile, hash_public_key
from loom_mesh.chain.state import Account
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS
from loom_mesh.membership.registration import Applicant, create_registration


def test_join_with_a_ticket_has_at_most_230_bytes_besides_its_name_and_nonce(chain):
    assert len(msgspec.msgpack.encode(chain.create_join(""))) <= 230


@pytest.mark.parametrize(
    "change", [{"name": "x"}, {"epoch": 0}, {"nonce": b"x"}, {"profile": Profile(lacks_history=True)}]
)
def test_relay_cannot_change_a_field(chain, change):
    chain.append_block()
    join = replace(chain.create_join("joiner"), **change)
    assert chain.is_accepted(sign_join_fields(join, chain.create_key("joiner")))
    assert not any(map(chain.is_accepted, [join, sign_join_fields(join, chain.create_key("relay"))]))


def test_neither_the_admission_nor_the_proof_of_possession_suffices(chain):
    invitation = create_invitation(chain.genesis.run_id, chain.admission_key, bytes(32), expiry_epoch=9)
    key, join = chain.create_key("joiner"), chain.create_join("joiner", invitation=invitation)
    assert chain.is_accepted(join) and not chain.is_accepted(chain.create_ticket_join(key, None))
    for signature in (invitation.admission, chain.create_ticket_join(key, None).signature):
        assert not chain.is_accepted(sign_join_fields(replace(join, signature=signature), key))


def test_invitation_gives_every_key_the_same_admission_id(chain):
    invitation, parent = create_invitation(chain.genesis.run_id, chain.admission_key, bytes(32), 9), chain.state
    states = (chain.rules.apply_bodies(parent, [(chain.create_join(name, invitation=invitation),)]) for name in "ab")
    first, second = (state.accounts[-1] for state in states)
    assert first.identity != second.identity and first.admission_id == second.admission_id


@pytest.mark.parametrize("kind", ["ticket", "invitation", "new admission key", "expired account"])
def test_light_client_verifies_the_possession_of_each_kind_of_account(chain, kind):
    key, join = chain.create_key("joiner"), chain.create_join("joiner")
    if kind == "invitation":
        invitation = create_invitation(chain.genesis.run_id, chain.admission_key, bytes(32), expiry_epoch=9)
        join = chain.create_join("joiner", invitation=invitation)
    elif kind == "new admission key":
        authority = replace(chain.state.authority, admission_key=chain.keys[0].public_key)
        chain.state, join = replace(chain.state, authority=authority), chain.create_join("joiner", chain.keys[0])
    elif kind == "expired account":
        expired, join = ExpiredAccount(hash_public_key(key.public_key), 1, False), chain.create_ticket_join(key, None)
        chain.state = replace(chain.state, expired_accounts={expired.key_hash[0]: (expired,)})
    account = chain.append_block(join).accounts[-1]
    assert account.identity == join.identity and verify_possession(chain.genesis, chain.scheme, account)
    other = replace(account, identity=replace(account.identity, public_key=chain.keys[1].public_key))
    assert not verify_possession(chain.genesis, chain.scheme, other)


def test_false_admission_key_cannot_cancel_a_rogue_key(chain):
    """The state that a light client checks can name any admission key and message."""
    key, victim = NodeKey(bytes(32)), NodeKey(bytes(range(32)))
    point = BlstP2Element.uncompress(key.public_key) + -BlstP2Element.uncompress(victim.public_key)
    identity = Identity(bytes(point.compress()), key.transport_key, "")
    signature = key.sign_message(message := build_join_message(chain.genesis.run_id, identity))
    assert BLS.verify_signature([identity.public_key, victim.public_key], message, signature)
    account = Account(identity, 0, possession_proof=signature + message + victim.public_key)
    assert not verify_possession(chain.genesis, BLS, account)


def test_bls_aggregate_needs_each_key_with_its_own_message():
    keys, messages = [NodeKey(bytes([index]) * 32) for index in range(2)], (b"first", b"second")
    public_keys, terms = tuple(key.public_key for key in keys), list(map(NodeKey.sign_message, keys, messages))
    assert BLS.verify_aggregate(public_keys, messages, signature := BLS.combine_signatures(terms))
    assert not BLS.verify_aggregate(public_keys, messages[::-1], signature)
    assert not any(BLS.verify_aggregate(public_keys, messages, item) for item in (*terms, b"", bytes(48)))
    assert not BLS.verify_aggregate((public_keys[0], bytes(BlstP2Element().compress())), messages, terms[0])


def test_malformed_admission_raises_no_error(chain):
    key, run_id = NodeKey(bytes(32)), chain.genesis.run_id
    assert not chain.is_accepted(chain.create_ticket_join(key, Ticket(run_id, key.public_key, bytes(48), 0, run_id)))


def test_owner_of_an_expired_account_returns_although_it_still_has_its_ticket(chain):
    key, run_id = chain.create_key("joiner"), chain.genesis.run_id
    ticket = create_ticket(run_id, chain.admission_key, chain.create_join("joiner").identity, 0, run_id)
    expired = ExpiredAccount(hash_public_key(key.public_key), 7, False)
    chain.state = replace(chain.state, expired_accounts={expired.key_hash[0]: (expired,)})
    local, applicant = (
        SimpleNamespace(key=key, run_id=run_id, state=chain.state),
        Applicant("joiner", ticket, Profile()),
    )
    assert chain.append_block(create_registration(local, chain.state, applicant, b"", -1).operation).credits[-1] == 7
