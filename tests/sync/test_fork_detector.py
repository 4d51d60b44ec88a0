"""Two certified hashes for one epoch stop a node, unless their signers have left the registry."""

import contextlib

import msgspec
import pytest

from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.errors import ChainError
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import ChainComparison
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def deliver_certificate(simulation, epoch, signer_count, claimed_signer_count):
    topic, digest = Topic(Kind.COMMIT, epoch), bytes(32)
    message = build_vote_message(simulation.genesis.run_id, topic, digest)
    signatures = [host.settings.key.sign_message(message) for host in simulation.hosts[:signer_count]]
    aggregate = Aggregate(
        encode_mask(2**claimed_signer_count - 1), simulation.rules.scheme.combine_signatures(signatures)
    )
    core = simulation.hosts[-1].process.core
    core.handle_message(core.local.get_peer(0), msgspec.msgpack.encode(Certificate(topic, digest, aggregate)))


@pytest.mark.parametrize("epoch", [1, 5])
def test_node_stops_at_a_second_certified_hash_and_does_not_restart(epoch):
    simulation = Simulation(create_small_config(node_count=4))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    deliver_certificate(simulation, epoch, 2, 3)
    simulation.advance_time(1)
    deliver_certificate(simulation, epoch, 3, 3)
    with pytest.raises(ChainError, match=f"epoch {epoch}: the run has forked"):
        simulation.advance_time(10)
    with pytest.raises(ChainError, match="the run has forked"):
        simulation.restart_process(simulation.hosts[-1], "intact")


def test_founder_on_its_own_chain_stops_and_the_mesh_continues():
    config = create_small_config(node_count=1)
    simulation, other_simulation = Simulation(config), Simulation(config)
    assert simulation.run_to_epoch(5)
    volunteers = [simulation.admit_host() for _ in range(3)]
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(30))
    epoch = volunteers[0].process.core.tip.state.epoch  # The joins precede it, so the chains differ there.
    assert other_simulation.run_to_epoch(epoch)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch + 6))
    cores = volunteers[0].process.core, other_simulation.hosts[0].process.core
    peers = [Peer(core.local.key.transport_key) for core in cores]
    queue = []
    for index, core in enumerate(cores):
        core.outbox.send_to_peer = lambda peer, message, *_, index=index: queue.append((index, message))
    cores[0].services.forks._timers.cancel("comparison")
    cores[0].services.forks.handle_claim(peers[1], epoch, 1.0)

    def exchange_comparisons():
        for _ in range(40):
            messages, queue[:] = list(queue), []
            for index, message in messages:
                if isinstance(message, ChainComparison):
                    cores[1 - index].services.forks.handle_comparison(peers[index], message, 1.0)
                    cores[1 - index].apply_effects()
            simulation.advance_time(0.2)
            other_simulation.advance_time(0.2)

    with pytest.raises(ChainError, match="the run has forked"):
        exchange_comparisons()
    assert [core.services.forks.has_found_fork for core in cores] == [False, True]
    assert any(event.name == "fork_detected" for event in simulation.monitor.records.events)


@pytest.mark.parametrize("trusted_epoch", [0, 3])
def test_newcomer_stops_at_a_second_history_unless_its_checkpoint_excludes_that(trusted_epoch):
    simulation = Simulation(create_small_config(node_count=1))
    assert simulation.run_to_epoch(5)
    for _ in range(3):
        simulation.admit_host()
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(6))
    core = simulation.admit_host().process.core
    core.ledger.trusted_epoch, core.ledger._may_skip = 0, False
    core.membership.submit_registration = lambda *_: None
    assert simulation.run_until(lambda: core.tip.state.epoch >= 6 and len(core.tip.state.registry) == 4)
    core.ledger.trusted_epoch = trusted_epoch
    deliver_certificate(simulation, 2, 1, 1)
    with contextlib.nullcontext() if trusted_epoch else pytest.raises(ChainError, match="a recent invitation"):
        simulation.advance_time(10)
    assert any(event.name == "fork_detected" for event in simulation.monitor.records.events)
