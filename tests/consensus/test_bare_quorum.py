"""Exactly a quorum votes, and only one of the five public nodes is honest and running."""

import pytest

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.network.messages import Acknowledgement
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import HOME_LINK_SETTINGS, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

NODE_COUNT, FAULT_EPOCH, LAST_EPOCH = 16, 6, 9
MAX_EPOCH_SECONDS = 60  # The usual epoch takes about 12 s.


def measure_slowest_epoch(seed):
    adversary = AdversaryConfig(behaviors=("withhold_votes",))
    simulation = Simulation(
        SimulationConfig(
            seed=seed, node_count=NODE_COUNT, hostile_fraction=0.1, adversary=adversary, **HOME_LINK_SETTINGS
        )
    )
    assert simulation.run_to_epoch(FAULT_EPOCH)
    honest_hosts = sorted(
        (host for host in simulation.hosts if not host.adversary), key=lambda host: host.link.is_outbound_only
    )
    for host in honest_hosts[1 : 1 + len(honest_hosts) - compute_quorum(NODE_COUNT)]:
        simulation.stop_process(host)
    assert simulation.run_to_epoch(LAST_EPOCH)
    chain = simulation.monitor.chain
    return max(chain[epoch + 1].time - chain[epoch].time for epoch in range(FAULT_EPOCH, LAST_EPOCH))


def test_epochs_of_a_bare_quorum_with_one_honest_public_node_take_under_a_minute():
    assert measure_slowest_epoch(2) < MAX_EPOCH_SECONDS


@pytest.mark.slow
def test_epochs_of_such_a_bare_quorum_take_under_a_minute_on_sixteen_seeds():
    assert max(map(measure_slowest_epoch, range(16))) < MAX_EPOCH_SECONDS


@pytest.mark.slow
def test_epochs_take_under_a_minute_although_the_only_honest_public_node_is_slow(request):
    seconds = measure_slowest_epoch(18)
    reason = "every certificate needs the slowest voter, whose views differ from those of the others"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert seconds < MAX_EPOCH_SECONDS


@pytest.mark.parametrize(
    ("attempts", "is_retrying"),
    [((0, 1, 2), False), ((0, 0, 0), True), ((2, 4, 8), True)],
    ids=["first round", "three retried rounds", "one retried round"],
)
def test_statuses_go_to_each_aggregator_that_has_acknowledged_a_vote(monkeypatch, attempts, is_retrying):
    """The latest one may withhold the lock."""
    simulation, receivers = Simulation(create_small_config(node_count=16)), []
    assert simulation.run_to_epoch(2)
    consensus = simulation.hosts[0].process.core.services.consensus
    topic = Topic(Kind.PREPARE, consensus.instance.log.epoch)
    for sender in (3, 7, 7):
        consensus.handle_message(sender, Acknowledgement(topic, 0, 0, 1))
    monkeypatch.setattr(consensus, "_select_status_receivers", lambda *_: [])
    monkeypatch.setattr(consensus, "_request_missing_messages", receivers.append)
    monkeypatch.setattr(consensus.instance, "is_retrying_round", lambda: is_retrying)
    for attempt in attempts:
        consensus._send_status(attempt)
    assert receivers == [[7], [3], [7]]
