from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import Kind, Topic
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.interface import Peer
from loom_mesh.node import network_upkeep
from loom_mesh.node.traffic_window import TrafficWindow
from loom_mesh.overlay.progress import ProgressMonitor
from loom_mesh.overlay.timing import Timing
from loom_mesh.testbed.simulator.config import Fault
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

LIMIT_BYTES = 77_000


class Node:
    def __init__(self, epoch_seconds=12, period_seconds=42):
        self.now, self.tick_seconds = 0.0, min(20, epoch_seconds / 2)
        clock = SimpleNamespace(time=lambda: self.now)
        self.counters = SimpleNamespace(sent_bytes=0, received_bytes=0, count_unsent_bytes=lambda: 0)
        self.budget = TrafficBudget(LIMIT_BYTES, self.counters)
        self.progress = ProgressMonitor(clock, Timing(epoch_seconds, 0, period_seconds / 80, 2000), 5)
        self.window = TrafficWindow(clock, self.budget, self.progress, period_seconds, epoch=5)

    def advance_time(self, seconds, is_stalled=True, has_quorum=False, certified_epoch=5, round_seconds=0):
        end_time = self.now + seconds
        while self.now < end_time:
            self.window.handle_tick(is_stalled, has_quorum, certified_epoch, round_seconds)
            self.now += self.tick_seconds
        self.window.handle_tick(is_stalled, has_quorum, certified_epoch, round_seconds)


def test_paths_stay_funded_beyond_the_ceiling_of_their_account():
    node, account = Node(epoch_seconds=240), TrafficAccount.TRANSPORT
    while byte_count := node.budget.get_available_bytes(account):
        assert node.budget.try_spend(account, byte_count)
    assert not node.budget.try_spend(account, 100)
    node.advance_time(240, is_stalled=False)
    assert node.budget.try_spend(account, 100)


@pytest.mark.parametrize("is_stalled", [False, True])
def test_full_window_renews_after_one_period_once_the_funded_views_have_failed(is_stalled):
    node = Node()
    node.counters.sent_bytes = LIMIT_BYTES
    node.advance_time(36, is_stalled)
    assert not node.budget.is_extended()
    node.advance_time(6, is_stalled)
    assert node.budget.try_spend(TrafficAccount.RETRY, 10_000) == is_stalled


def test_window_with_room_renews_only_in_a_pause():
    node = Node()
    node.advance_time(node.progress.pause_seconds + 30)
    assert not node.budget.is_extended()
    node.advance_time(24)
    assert node.budget.is_extended()


@pytest.mark.parametrize(("epoch_seconds", "period_seconds"), [(0.3, 1), (12, 42), (60, 1.6), (240, 42)])
def test_allowance_renews_at_half_the_permitted_rate_at_most(epoch_seconds, period_seconds):
    node = Node(epoch_seconds, period_seconds)
    for _ in range(100):
        node.counters.sent_bytes = node.budget.get_limit_bytes()
        node.advance_time(epoch_seconds)
        assert node.budget.get_limit_bytes() <= LIMIT_BYTES * (1 + node.now / period_seconds / 2)
    assert node.budget.get_limit_bytes() > 10 * LIMIT_BYTES


def test_missed_epochs_renew_the_allowance_no_faster_than_the_mesh_can_finalize_them():
    node = Node()
    node.advance_time(24, certified_epoch=100)
    assert node.budget.get_limit_bytes() == 2 * LIMIT_BYTES
    node.window.start_window(100)
    assert node.budget.get_limit_bytes() == LIMIT_BYTES


@pytest.mark.parametrize("sent_bytes", [61_000, LIMIT_BYTES, 2 * LIMIT_BYTES])
def test_full_window_accepts_the_votes_of_a_quorum_before_it_funds_downloads_again(sent_bytes):
    node = Node()
    node.budget.set_view_reserve(28_000)
    node.counters.sent_bytes = sent_bytes
    node.advance_time(3 * 42, has_quorum=True)
    assert node.budget.try_spend(TrafficAccount.CONSENSUS, 5000)
    assert node.budget.get_limit_bytes() == LIMIT_BYTES
    node.advance_time(42, has_quorum=True)
    assert node.budget.try_spend(TrafficAccount.RESYNC, 5000)


@pytest.mark.parametrize(("is_overdue", "is_lacking"), [(True, True), (True, False), (False, True)])
def test_nearly_full_window_takes_parts_only_for_an_overdue_vote(is_overdue, is_lacking):
    node = Node()
    budget, is_open = node.budget, is_overdue and is_lacking
    budget.set_view_reserve(30_000)
    node.counters.sent_bytes, budget.is_overdue = LIMIT_BYTES - 15_000, is_overdue
    budget.set_lacking_block_data(is_lacking)
    assert (budget.find_closed_account() > TrafficAccount.BLOCK_DATA) == is_open
    assert budget.try_spend(TrafficAccount.BLOCK_DATA, 1500) == is_open
    node.counters.sent_bytes = LIMIT_BYTES - 9000
    assert not budget.try_spend(TrafficAccount.BLOCK_DATA, 1500)


@pytest.mark.parametrize(("window_count", "is_restarted"), [(0, True), (1, True), (2, False)])
def test_full_window_of_a_restart_votes_a_round_before_it_aggregates_and_relays(window_count, is_restarted):
    node = Node()
    for _ in range(window_count):
        node.window.start_window(node.budget.epoch + 1)
    node.counters.sent_bytes = LIMIT_BYTES
    node.advance_time(60, has_quorum=True, round_seconds=50)
    assert node.budget.try_spend(TrafficAccount.FINALITY, 100)
    assert node.budget.try_spend(TrafficAccount.RELAYING, 100) != is_restarted
    assert (node.budget.find_closed_account() == TrafficAccount.DECISION) == is_restarted
    node.advance_time(48, has_quorum=True, round_seconds=50)
    assert node.budget.try_spend(TrafficAccount.RELAYING, 100)
    assert node.budget.find_closed_account() > TrafficAccount.CONSENSUS


def test_full_window_refuses_votes_until_the_rounds_stop_ending_without_it():
    node = Node()
    node.counters.sent_bytes = LIMIT_BYTES
    for _ in range(2):
        node.window.record_round()
        node.advance_time(48, has_quorum=True)
        assert not node.budget.try_spend(TrafficAccount.DECISION, 1000)
    node.advance_time(18, has_quorum=True)
    assert node.budget.try_spend(TrafficAccount.DECISION, 1000)


def test_full_window_of_a_large_mesh_waits_for_the_default_block_of_the_others():
    node = Node()
    node.counters.sent_bytes = LIMIT_BYTES
    node.advance_time(90, round_seconds=100)
    assert not node.budget.try_spend(TrafficAccount.DECISION, 1000)
    node.advance_time(12, round_seconds=100)
    assert node.budget.try_spend(TrafficAccount.DECISION, 1000)


def test_node_that_is_two_epochs_behind_ends_no_window_early(monkeypatch):
    """Such a window would hold the pushes and votes of three epochs, and count as one."""
    simulation, windows = Simulation(create_small_config(node_count=8)), []
    check_traffic, host = simulation.monitor._check_traffic, simulation.hosts[7]

    def record_window(owner, window):
        windows.extend([window] if window and owner is host else [])
        check_traffic(owner, window)

    monkeypatch.setattr(simulation.monitor, "_check_traffic", record_window)
    assert simulation.run_to_epoch(6)
    epoch_seconds = (simulation.monitor.chain[6].time - simulation.monitor.chain[3].time) / 3
    core, delays = host.process.core, iter([2.6 * epoch_seconds, 0.9 * epoch_seconds])
    finalize_block = core._lifecycle.finalizer._finalize_block

    def finalize_later(*values):
        core.outbox.call_later(next(delays, 0), lambda: finalize_block(*values))

    monkeypatch.setattr(core._lifecycle.finalizer, "_finalize_block", finalize_later)
    monkeypatch.setattr(core.ledger, "record_claims", lambda *epochs: None)  # No poll tells it that it is behind.
    assert simulation.run_to_epoch(14)
    assert max(window.epoch_count for window in windows) > 1
    assert all(window.mesh_epoch_count <= window.epoch_count + 1 for window in windows)


def test_member_that_forges_later_commit_certificates_does_not_keep_a_node_catching_up():
    simulation = Simulation(create_small_config(node_count=8))
    attacker, victim = simulation.hosts[0].process.core, simulation.hosts[7].process.core
    for epoch in range(2, 13):
        assert simulation.run_to_epoch(epoch)
        certificate = simulation.monitor.chain[epoch].entry.certificate
        forged = replace(certificate, topic=replace(certificate.topic, epoch=victim.tip.state.epoch + 4))
        victim.handle_message(Peer(attacker.local.key.transport_key), msgspec.msgpack.encode(forged))
    events = simulation.monitor.records.events
    flags = {fields["epoch"]: fields["is_live"] for _, host, name, fields in events if (host, name) == (7, "finalized")}
    assert all(flags[epoch] for epoch in range(9, 12))


def start_large_mesh(monkeypatch, dropped_topics):
    """Return ten nodes with the rules of a large mesh, and the core of one of them."""
    monkeypatch.setattr(network_upkeep, "MIN_NODE_COUNT", 10)
    simulation, accept_certificate = Simulation(create_small_config(node_count=10)), Consensus._accept_certificate

    def drop_certificates(consensus, certificate, sender=None):
        if certificate.topic not in dropped_topics:
            accept_certificate(consensus, certificate, sender)

    monkeypatch.setattr(Consensus, "_accept_certificate", drop_certificates)
    return simulation, simulation.hosts[0].process.core


def run_to_view(simulation, core, view):
    assert simulation.run_until(lambda: core.tip.state.epoch == 5 and core.consensus.instance.view >= view)


def fill_window(core):
    budget = core.transport.budget
    core.transport.sent_bytes += budget.get_limit_bytes() - budget.count_window_bytes()
    return budget


@pytest.mark.parametrize("view", range(VIEWS_PER_ROUND + 1))
def test_full_node_of_a_large_mesh_refuses_no_vote_but_relays_nothing(monkeypatch, view):
    simulation, core = start_large_mesh(monkeypatch, {Topic(Kind.PREPARE, 6, index) for index in range(4)})
    run_to_view(simulation, core, view)
    budget = fill_window(core)
    assert budget.find_closed_account() is TrafficAccount.RELAYING
    assert budget.try_spend(TrafficAccount.DECISION, 1000) and not budget.try_spend(TrafficAccount.RELAYING, 100)


@pytest.mark.parametrize("follows_stall", [False, True])
def test_full_node_of_a_large_mesh_relays_after_the_default_block_or_after_a_stall(monkeypatch, follows_stall):
    simulation, core = start_large_mesh(monkeypatch, {Topic(Kind.PREPARE, 6, index) for index in range(6)})
    run_to_view(simulation, core, 0)
    core.transport.budget.follows_stall = follows_stall
    run_to_view(simulation, core, 1 if follows_stall else VIEWS_PER_ROUND + 1)
    core._lifecycle._network.handle_tick(False, core.local.timing.epoch_seconds)
    budget = fill_window(core)
    assert budget.find_closed_account() > TrafficAccount.CONSENSUS and budget.try_spend(TrafficAccount.RELAYING, 1000)


def test_reserve_of_a_large_mesh_shrinks_with_each_view_and_ends_with_a_lock(monkeypatch):
    simulation, core = start_large_mesh(monkeypatch, {Topic(Kind.PREPARE, 6, index) for index in range(3)})
    byte_counts = []
    for view in range(VIEWS_PER_ROUND + 1):
        run_to_view(simulation, core, view)
        byte_counts.append(sum(core.transport.budget.node_reserve))
    assert byte_counts[1] > byte_counts[2] > byte_counts[3] > 0 and byte_counts[0] > byte_counts[2]
    assert simulation.run_until(lambda: core.tip.state.epoch == 6 and core.consensus.instance.is_locked())
    assert sum(core.transport.budget.node_reserve) == 0


def test_windows_after_a_stall_may_reopen_more_paths_until_one_ends_on_time():
    node, opening_counts = Node(), []
    for epoch, seconds in ((6, 60), (7, 120), (8, 60), (9, 12)):
        node.advance_time(seconds, is_stalled=False)
        node.budget.is_overdue = seconds > 12
        node.window.start_window(epoch)
        node.budget.is_overdue = True
        opening_counts.append(0)
        while node.budget.can_open_path(TrafficAccount.BLOCK_DATA):
            node.budget.record_opening()
            opening_counts[-1] += 1
    assert opening_counts == [3, 9, 9, 3]


@pytest.mark.parametrize(("min_node_count", "keeps_paths"), [(128, False), (10, True)])
def test_large_mesh_keeps_its_paths_through_a_stall(monkeypatch, min_node_count, keeps_paths):
    monkeypatch.setattr(network_upkeep, "MIN_NODE_COUNT", min_node_count)
    simulation = Simulation(create_small_config(node_count=10))
    assert simulation.run_to_epoch(4)
    simulation.faults.schedule_fault(Fault(simulation.scheduler.now, "partition", (0, 1, 2, 3), 1000))
    endpoint = simulation.hosts[9].process.endpoint
    assert simulation.run_until(lambda: endpoint._paths.is_stalled, 900)
    simulation.advance_time(20)
    assert bool(endpoint._meter.neighbor_keys) == keeps_paths


def test_full_window_keeps_its_limit_while_other_nodes_end_the_rounds_but_not_for_good():
    node = Node()
    node.counters.sent_bytes = LIMIT_BYTES
    for node.now in range(0, 12 * 42, 6):
        node.window.handle_tick(True, True, 5, 0, is_dispensable=True)
    assert not node.budget.try_spend(TrafficAccount.DECISION, 1000)
    node.now += 6
    node.window.handle_tick(True, True, 5, 0, is_dispensable=True)
    assert node.budget.try_spend(TrafficAccount.DECISION, 1000)


@pytest.mark.parametrize(("slow_count", "wait_seconds"), [(0, 42), (1, 42), (2, 18.9)])
def test_delta_outranks_the_cap_sooner_after_several_slow_windows(slow_count, wait_seconds):
    node = Node()
    for epoch, seconds in enumerate([32] * slow_count + [15] * 3, 6):
        node.now += seconds
        node.window.start_window(epoch)
    assert node.window.compute_delta_wait_seconds() == pytest.approx(wait_seconds)


def test_full_nodes_of_a_large_mesh_take_a_late_delta_instead_of_the_default_block(monkeypatch):
    """Half of the nodes have filled their windows before the delta exists."""
    monkeypatch.setattr(network_upkeep, "MIN_NODE_COUNT", 10)
    monkeypatch.setattr(TrafficWindow, "compute_delta_wait_seconds", lambda _: 0.001, raising=False)
    simulation = Simulation(create_small_config({"payload_bytes": 8000}, node_count=10, training_seconds=20))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    simulation.advance_time(1)
    for host in simulation.hosts[::2]:
        fill_window(host.process.core)
    assert simulation.run_to_epoch(6)
    entry = simulation.monitor.chain[6].entry
    assert entry.certificate.topic.index == 0 and entry.manifest


@pytest.mark.parametrize("is_degraded", [False, True])
def test_full_voter_serves_the_parts_of_an_overdue_block_only_near_a_bare_quorum(monkeypatch, is_degraded):
    simulation, core = start_large_mesh(monkeypatch, {Topic(Kind.PREPARE, 6, index) for index in range(3)})
    monkeypatch.setattr(network_upkeep, "MIN_NODE_COUNT", 128)
    run_to_view(simulation, core, 1)
    monkeypatch.setattr(core.consensus._aggregators.vote_tree, "is_degraded", is_degraded)
    core._lifecycle._network.handle_tick(False, core.local.timing.epoch_seconds)
    budget = core.transport.budget
    core.transport.sent_bytes += budget.get_available_bytes(TrafficAccount.RETRY)
    assert budget.try_spend(TrafficAccount.BLOCK_DATA, 500) == is_degraded


def test_full_nodes_of_a_large_mesh_receive_and_push_the_merged_delta_without_credit(monkeypatch):
    """All nodes fill their windows once the merges of the open block have begun."""
    monkeypatch.setattr(network_upkeep, "MIN_NODE_COUNT", 10)
    monkeypatch.setattr(Plan, "is_reserve_short", lambda *_: True)
    monkeypatch.setattr(network_upkeep.NetworkUpkeep, "_unblock_delta", lambda _: None, raising=False)
    mesh = {"payload_bytes": 4000, "group_count": 4, "max_direct_group_count": 1, "max_hostile_fraction": 0}
    mesh["era_epochs"] = 256  # The leases of a new era need credit.
    simulation = Simulation(create_small_config(mesh, node_count=16, training_seconds=20, merge_seconds=3))
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(7))
    cores, events = [host.process.core for host in simulation.hosts], simulation.monitor.records.events
    assert simulation.run_until(lambda: any(item.name == "merged" and item.fields["epoch"] == 8 for item in events))
    for core in cores:
        core.transport.sent_bytes += core.transport.budget.get_available_bytes(TrafficAccount.CONSENSUS)
    assert simulation.run_to_epoch(8)
    chain = simulation.monitor.chain
    assert chain[8].entry.certificate.topic.index == 0 and len(chain[8].entry.manifest) == len(chain[7].entry.manifest)
