"""A double vote bans its signer, and no crash makes an honest node cast one."""

import functools
import random

import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import Aggregate, Kind
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import CONSENSUS_BEHAVIORS, create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize(("kind", "delay_seconds"), [(Kind.PREPARE, 0), (Kind.COMMIT, 0), (Kind.COMMIT, 20)])
def test_double_vote_bans_its_signer(kind, delay_seconds, monkeypatch):
    send_contribution = Aggregation._send_contribution

    def send_two_votes(aggregation, vote, *arguments):
        if (aggregation._local.node_id, vote.topic.kind, vote.level) == (6, kind, 0):
            aggregate = Aggregate(b"\1", aggregation._local.sign_vote(vote.topic, bytes(32)))
            other_vote = replace(vote, digest=bytes(32), aggregate=aggregate)
            send_other_vote = functools.partial(send_contribution, aggregation, other_vote, *arguments)
            if delay_seconds:
                aggregation._outbox.call_later(delay_seconds, send_other_vote)
            else:
                send_other_vote()
        send_contribution(aggregation, vote, *arguments)

    monkeypatch.setattr(Aggregation, "_send_contribution", send_two_votes)
    simulation = Simulation(create_small_config(node_count=7))
    for host in simulation.hosts[:2]:  # A certificate now needs the vote of node 6.
        simulation.stop_process(host)
    assert simulation.run_until(lambda: (state := simulation.monitor.latest_state).banned or state.epoch >= 12)
    assert set(simulation.monitor.latest_state.banned) == {6}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_crashes_and_a_lost_disk_cause_no_double_vote(seed, monkeypatch):
    digests, sign_vote = {}, LocalState.sign_vote

    def record_vote(local, topic, digest):
        if topic.kind in (Kind.PREPARE, Kind.COMMIT):
            digests.setdefault((local.node_id, topic), set()).add(digest)
        return sign_vote(local, topic, digest)

    monkeypatch.setattr(LocalState, "sign_vote", record_vote)
    generator = random.Random(seed)
    adversary = AdversaryConfig(tuple(generator.sample(CONSENSUS_BEHAVIORS, 3)), seed)
    simulation = Simulation(create_small_config(seed=seed, node_count=7, hostile_fraction=1 / 7, adversary=adversary))
    hosts = [host for host in simulation.hosts if not host.adversary]
    for _ in range(300):
        simulation.advance_time(generator.uniform(0, 3))
        host = generator.choice(hosts)
        simulation.restart_process(host, "empty" if host is hosts[0] and generator.random() < 0.2 else "intact")
    vote_counts = [len(values) for (node_id, _), values in digests.items() if simulation.hosts[node_id] in hosts]
    assert len(vote_counts) > 100 and max(vote_counts) == 1
    assert not {host.index for host in hosts} & set(simulation.monitor.latest_state.banned)
