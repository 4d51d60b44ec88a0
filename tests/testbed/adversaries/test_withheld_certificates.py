"""Hostile aggregators complete prepare certificates in secret, and release each to a quarter of the voters."""

import collections

import pytest

from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.records import Aggregate, Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND, compute_quorum
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.network.messages import Contribution
from loom_mesh.testbed.adversaries.behavior import Behavior
from loom_mesh.testbed.adversaries.catalog import BEHAVIORS
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

NODE_COUNT, ATTACKED_EPOCH = 16, 3


@pytest.mark.parametrize("seed", range(3))
def test_timed_release_of_withheld_certificates_does_not_stall_an_epoch(monkeypatch, seed):
    """The timing is perfect: a victim receives the certificate just before its next prepare vote."""
    signatures, released = collections.defaultdict(dict), set()

    class CollectPrepareVotes(Behavior):
        def accept_inbound(self, peer, message):
            if is_prepare_vote := isinstance(message, Contribution) and message.topic.kind == Kind.PREPARE:
                signatures[message.topic, message.digest][message.index] = message.aggregate.signature
            return not is_prepare_vote

        def rewrite_outbound(self, peer, message):
            return [] if isinstance(message, Contribution | Certificate) else [message]

    def find_certificate(view):
        for (topic, digest), votes in sorted(signatures.items(), key=lambda item: -item[0][0].index):
            votes = votes | {host.index: host.process.core.local.sign_vote(topic, digest) for host in attackers}
            if topic.epoch == ATTACKED_EPOCH and topic.index < view and len(votes) >= compute_quorum(NODE_COUNT):
                signature = simulation.rules.scheme.combine_signatures(list(votes.values()))
                return Certificate(topic, digest, Aggregate(encode_mask(build_mask(votes)), signature))
        return None

    def release_certificate(instance, view, block, vote_prepare=Consensus._vote_prepare):
        is_due = view >= VIEWS_PER_ROUND and instance.local.node_id in victims
        if is_due and (certificate := find_certificate(view)):
            released.add(certificate.topic)
            instance.handle_certificate(attackers[0].index, certificate)
        vote_prepare(instance, view, block)

    def lose_first_round(instance, sender, vote, handle_contribution=Consensus.handle_contribution):
        if (vote.topic.kind, vote.topic.epoch) != (Kind.PREPARE, ATTACKED_EPOCH) or vote.topic.index >= VIEWS_PER_ROUND:
            handle_contribution(instance, sender, vote)

    monkeypatch.setitem(BEHAVIORS, "collect_prepare_votes", CollectPrepareVotes)
    monkeypatch.setattr(Consensus, "_vote_prepare", release_certificate)
    monkeypatch.setattr(Consensus, "handle_contribution", lose_first_round)
    simulation = Simulation(create_small_config(seed=seed, node_count=NODE_COUNT, outbound_only_fraction=0.6))
    attackers = [host for host in simulation.hosts if not host.link.is_outbound_only][:2]
    victims = [host.index for host in simulation.hosts if host.link.is_outbound_only][: NODE_COUNT // 4]
    for host in attackers:
        simulation.replace_adversary(host, AdversaryConfig(("collect_prepare_votes",)))
    assert simulation.run_to_epoch(ATTACKED_EPOCH) and released
    assert {violation.invariant for violation in simulation.monitor.records.violations} <= {"traffic"}
    assert simulation.monitor.chain[ATTACKED_EPOCH].entry.certificate.topic.index < 3 * VIEWS_PER_ROUND
