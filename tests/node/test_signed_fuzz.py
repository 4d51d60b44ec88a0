"""A hostile node can sign whatever it sends, so mutated messages must be harmless beyond the signature check too."""

import random

import pytest

from loom_mesh.chain.records import Equivocation, FalseResult
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.membership.machine import Membership
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.messages import Contribution, decode_message
from loom_mesh.node.message_router import MessageRouter
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.adversaries.mutation import mutate_message
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def create_fuzzed_mesh(monkeypatch, seed, behavior):
    """Return the simulation, its hostile host, and the set that collects the type names of its mutated messages."""
    generator, mutated_types, signed_payloads = random.Random(seed), set(), bytearray()
    config = create_small_config(
        {
            "audit_fraction": 1.0,
            "audit_run_epochs": 1,
            "pipeline_depth": 1 + seed % 2,
            "max_direct_group_count": 4 * (seed % 3 > 0),
        },
        seed=seed,
        node_count=8,
        hostile_fraction=0.125,
        adversary=AdversaryConfig((behavior,)),
        faults=(Fault(30, "join"),),
    )
    simulation = Simulation(config)
    hostile = next(host for host in simulation.hosts if host.adversary)
    endpoint, verify_signature = hostile.process.endpoint, LinearScheme.verify_signature

    def accept_hostile_signature(scheme, public_keys, message, signature):
        is_hostile = list(public_keys) == [hostile.settings.key.public_key] and signature in signed_payloads
        return is_hostile or verify_signature(scheme, public_keys, message, signature)

    def send_mutations(peer, payload, priority, **options):
        message = decode_message(payload)
        if not isinstance(message, Contribution):  # Its signature would invalidate the aggregates that include it.
            signed_payloads.extend(payload)
        for mutation in [mutate_message(message, generator) for _ in range(3)]:
            if decode_message(mutation):
                mutated_types.add(type(message).__name__)
                Endpoint.send_message(endpoint, peer, mutation, priority, **options)
                break
        Endpoint.send_message(endpoint, peer, payload, priority, **options)

    monkeypatch.setattr(LinearScheme, "verify_signature", accept_hostile_signature)
    monkeypatch.setattr(endpoint, "send_message", send_mutations)
    return simulation, hostile, mutated_types


@pytest.mark.parametrize("seed", range(4))
def test_mesh_survives_mutated_messages_with_valid_signatures(seed, monkeypatch):
    simulation, hostile, mutated_types = create_fuzzed_mesh(monkeypatch, seed, "accuse_falsely")
    # Peers can ban or ignore it from epoch 2, before any role makes it submit an operation.
    hostile.process.core.membership.update_profile(prepared_epoch=1)  # So it submits a Presence at once.
    assert simulation.run_to_epoch(24)
    assert {"Contribution", "OperationPush"} <= mutated_types
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(4))
def test_mesh_survives_mutated_messages_of_a_node_that_it_neither_ignores_nor_bans(seed, monkeypatch):
    """Otherwise most peers drop its messages after a few epochs, so that later mutations reach no handler."""
    select_body = Membership.select_body

    def select_body_without_evidence(membership, epoch):
        return tuple(
            item for item in select_body(membership, epoch) if not isinstance(item, Equivocation | FalseResult)
        )

    monkeypatch.setattr(MessageRouter, "_ignore_sender", lambda router, effect: None)
    monkeypatch.setattr(Membership, "select_body", select_body_without_evidence)
    simulation, hostile, mutated_types = create_fuzzed_mesh(monkeypatch, seed, "approve_every_update")
    assert simulation.run_to_epoch(24)
    with monkeypatch.context() as patch:  # Only a view after the first has a Proposal.
        patch.setattr(Consensus, "sign_template", lambda *_: None)
        assert simulation.run_until(lambda: "Proposal" in mutated_types)
    assert simulation.run_until(lambda: "BlockTemplate" in mutated_types)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 2)
    assert all(hostile.index in block.state.registry for block in simulation.monitor.chain.values())
    assert not any(host.process.core.router.ignored_keys for host in simulation.hosts)
    assert {"BlockTemplate", "Certificate", "Claim", "Contribution", "Proposal", "OperationPush"} <= mutated_types
    assert simulation.monitor.records.violations == []
