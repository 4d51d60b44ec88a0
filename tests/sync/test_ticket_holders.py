"""For how long peers admit a key that has proved a ticket or an invitation."""

import dataclasses

import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_invitation
from loom_mesh.chain.records import ExpiredAccount, Identity, hash_public_key
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import TicketProof
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

EXPIRY_EPOCH = 1000


@pytest.fixture
def simulation():
    return Simulation(create_small_config(node_count=4))


def submit_proof(simulation, name):
    run_id, key = simulation.genesis.run_id, simulation._create_key(name)
    invitation = create_invitation(run_id, simulation._admission_key, bytes(32), EXPIRY_EPOCH)
    proof = invitation.sign_identity(run_id, Identity(key.public_key, key.transport_key, ""))
    tickets = simulation.hosts[0].process.core.services.tickets
    tickets.handle_proof(Peer(key.transport_key), TicketProof(key.public_key, invitation.admission, proof))
    return key, proof


@pytest.mark.parametrize("change", ["revoke", "remove", "expiry", "admission key"])
def test_holder_loses_access_with_its_credential(simulation, change):
    core, (key, proof) = simulation.hosts[0].process.core, submit_proof(simulation, "newcomer")
    tickets, state, key_hash = core.services.tickets, core.local.state, hash_public_key(key.public_key)
    assert tickets.is_admitted(key.transport_key)
    fields = {
        "revoke": {"used_invitations": {proof.invitation_id: EXPIRY_EPOCH}},
        "remove": {"expired_accounts": {key_hash[0]: (ExpiredAccount(key_hash, 0, True),)}},
        "expiry": {"epoch": EXPIRY_EPOCH + 1},
        "admission key": {"authority": replace(state.authority, admission_key=core.local.key.public_key)},
    }[change]
    tickets.local = dataclasses.replace(core.local, state=replace(state, **fields))
    submit_proof(simulation, "newcomer")
    assert not tickets.is_admitted(key.transport_key)
    assert core.find_transport_keys(key.transport_key[:4]) == []


def test_third_key_of_an_invitation_replaces_only_a_silent_one(simulation):
    tickets = simulation.hosts[0].process.core.services.tickets
    active, abandoned = (submit_proof(simulation, name)[0] for name in ("active", "abandoned"))
    simulation.advance_time(60)
    assert tickets.is_admitted(active.transport_key)
    third, fourth = (submit_proof(simulation, name)[0] for name in ("third", "fourth"))
    results = [tickets.is_admitted(key.transport_key) for key in (active, abandoned, third, fourth)]
    assert results == [True, False, True, False]
