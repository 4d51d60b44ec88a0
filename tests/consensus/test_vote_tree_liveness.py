"""Meshes that are too large for a flat tree, so that nodes behind NAT aggregate."""

import random

import pytest

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.vote_tree import MAX_FLAT_SIZE, create_vote_tree
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.consensus.voter import Voter
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

NODE_COUNT, FAULT_EPOCH = MAX_FLAT_SIZE + 8, 12

pytestmark = pytest.mark.slow


def start_mesh(seed):
    settings = {"node_count": NODE_COUNT, "outbound_only_fraction": 0.8, "symmetric_nat_fraction": 0.2}
    simulation = Simulation(create_small_config(seed=seed, **settings))
    assert simulation.run_to_epoch(FAULT_EPOCH)
    state = simulation.monitor.latest_state
    tree = create_vote_tree(state, state.registry, simulation.genesis.plan.uplink_bytes_per_second)
    assert any(simulation.hosts[node].link.is_outbound_only for node in tree.roles)
    return simulation, tree


def list_violations_besides_traffic(simulation):
    return [item for item in simulation.monitor.records.violations if item.invariant != "traffic"]


@pytest.mark.parametrize("seed", [0, 1, 2, 5, 9, 12])
def test_bare_quorum_with_one_public_node_finalizes(seed):
    simulation, _ = start_mesh(seed)
    hosts = random.Random(seed).sample(simulation.hosts, NODE_COUNT)
    hosts.sort(key=lambda host: host.link.is_outbound_only)
    for host in hosts[1 : 1 + NODE_COUNT - compute_quorum(NODE_COUNT)]:
        simulation.stop_process(host)
    assert sum(host.is_running and not host.link.is_outbound_only for host in hosts) == 1
    assert simulation.run_to_epoch(FAULT_EPOCH + 3)
    assert list_violations_besides_traffic(simulation) == []


@pytest.mark.parametrize("level", [1, 2], ids=["cell", "root"])
def test_attackers_that_hold_every_role_of_a_range_evict_nobody(level):
    simulation, tree = start_mesh(0)
    for node in max(tree.levels[level], key=lambda item: len(item.voters)).aggregators:
        simulation.replace_adversary(simulation.hosts[node], AdversaryConfig(("hoard_roles",)))
    last_epoch = FAULT_EPOCH + EVICTION_MISS_COUNT + 4
    assert simulation.run_to_epoch(last_epoch)
    state, honest_nodes = (
        simulation.monitor.latest_state,
        [host.index for host in simulation.hosts if not host.adversary],
    )
    assert state.attendance_epoch > FAULT_EPOCH
    assert all(set(item.state.registry).issuperset(honest_nodes) for item in simulation.monitor.chain.values())
    assert list_violations_besides_traffic(simulation) == []


@pytest.mark.parametrize("disk", ["old", "intact"])
def test_restarted_node_checks_its_log_against_aggregators_behind_nat(monkeypatch, disk):
    simulation, tree = start_mesh(0)
    hosts, paused_epoch = simulation.hosts, FAULT_EPOCH + 2
    cell = next(cell for cell in tree.levels[1] if all(hosts[node].link.is_outbound_only for node in cell.list_set(0)))
    host = next(hosts[node] for node in cell.voters if node not in tree.roles)
    accept_certificate, send_vote = Consensus._accept_certificate, Voter.cast_prepare_vote

    def drop_certificates(instance, certificate, sender=None):
        if certificate.topic.epoch < paused_epoch:
            accept_certificate(instance, certificate, sender)

    def take_snapshot(voter, view, digest):
        is_first_vote = voter.log.epoch == paused_epoch and voter.log.prepared_view < 0
        if is_first_vote and voter is host.process.core.consensus.instance.voter:
            host.backup = host.disk.copy()
        send_vote(voter, view, digest)

    monkeypatch.setattr(Consensus, "_accept_certificate", drop_certificates)
    monkeypatch.setattr(Voter, "cast_prepare_vote", take_snapshot)
    assert simulation.run_to_epoch(paused_epoch - 1)
    simulation.advance_time(60)
    log = host.process.core.consensus.instance.log
    assert log.epoch == paused_epoch and log.prepared_view >= 0
    simulation.restart_process(host, disk)
    core = host.process.core
    may_sign = simulation.run_until(lambda: core.consensus.instance and core.consensus.instance.voter.may_sign, 60)
    assert core.ledger.is_caught_up and may_sign == core.services.votes.has_log() == (disk == "intact")
