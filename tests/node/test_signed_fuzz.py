"""A hostile node can sign whatever it sends, so mutated messages must be harmless beyond the signature check too."""

import random

import pytest

from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.messages import Contribution, decode_message
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.adversaries.mutation import mutate_message
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.modelled_crypto import LinearScheme
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize("seed", range(4))
def test_mesh_survives_mutated_messages_with_valid_signatures(seed, monkeypatch):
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
        adversary=AdversaryConfig(("accuse_falsely",)),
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
    # Peers can ban or ignore it from epoch 2, before any role makes it submit an operation.
    hostile.process.core.membership.update_profile(prepared_epoch=1)  # So it submits a Presence at once.
    assert simulation.run_to_epoch(24)
    assert {"Contribution", "Submission"} <= mutated_types
    assert simulation.monitor.records.violations == []
