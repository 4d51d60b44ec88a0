"""P5 through slow epochs, failed views and pauses."""

import ast
import itertools
from collections import Counter
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

import loom_mesh
from loom_mesh.chain import transition
from loom_mesh.chain.assignment import append_assignment
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.consensus.pacemaker import Pacemaker
from loom_mesh.consensus.vote_log import VIEWS_PER_ROUND
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Contribution, Proposal
from loom_mesh.node.message_sender import MessageSender
from loom_mesh.overlay.broadcast import create_announcement
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.config import HOME_LINK_SETTINGS, Fault, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

CAP_NAMES = {"traffic_cap_bytes", "traffic_fraction", "usable_traffic_bytes", "window_limit_bytes"}
EXCEEDS_CAP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stalled node renews its full window")
BENCHMARK_PATH = Path(__file__).parents[2] / "scenarios" / "benchmark-64.toml"
MAX_EDGE_COPY_COUNTS = {"vote": 1, "report": 8, "broadcast": 2}  # For one topic.
PROTOCOL_PACKAGES = ("audit", "chain", "consensus", "exchange", "membership", "network", "node", "overlay", "sync")


def start_mesh(outbound_only_fraction, seed=0):
    settings = HOME_LINK_SETTINGS | {"outbound_only_fraction": outbound_only_fraction, "seed": seed}
    run = RunConfig(mesh=MeshConfig(payload_bytes=8000))
    simulation = Simulation(SimulationConfig(node_count=24, run=run, **settings))
    assert simulation.run_to_epoch(6)
    return simulation


def test_only_the_budget_and_the_planner_act_on_the_cap():
    root = Path(loom_mesh.__file__).parent
    readers = {
        path.relative_to(root).as_posix()
        for package in PROTOCOL_PACKAGES
        for path in (root / package).rglob("*.py")
        if any(
            isinstance(node, ast.Attribute) and node.attr in CAP_NAMES
            for node in ast.walk(ast.parse(path.read_bytes()))
        )
    }
    budget_modules = {"node/environment.py", "network/endpoint.py", "network/limits.py"}  # They only construct it.
    assert readers == {"chain/planner.py", "node/status_reporter.py", *budget_modules}


@pytest.mark.slow
@pytest.mark.parametrize("action", ["partition", "crash"])
@pytest.mark.parametrize("outbound_only_fraction", [0, 0.8], ids=["public links", "home links"])
def test_pause_of_ten_epochs_needs_no_more_than_one_allowance(outbound_only_fraction, action, request):
    window_bytes = []
    for seed in range(4 if outbound_only_fraction else 1):  # On home links, the draws change the result by a third.
        simulation = start_mesh(outbound_only_fraction, seed)
        chain = simulation.monitor.chain
        duration_seconds = 10 * (chain[6].time - chain[2].time) / 4
        simulation.faults.schedule_fault(Fault(simulation.scheduler.now, action, tuple(range(15)), duration_seconds))
        assert simulation.run_to_epoch(10)
        assert chain[9].time - chain[6].time > duration_seconds
        window_bytes += simulation.monitor.records.window_bytes
    if outbound_only_fraction:
        request.applymarker(EXCEEDS_CAP)
    assert max(window_bytes) < simulation.genesis.plan.traffic_cap_bytes


def drop_locks(monkeypatch, view_count, epochs=(8,)):
    accept_certificate = Consensus._accept_certificate

    def drop_early_locks(consensus, certificate, sender=None):
        topic = certificate.topic
        if topic.kind != Kind.PREPARE or topic.epoch not in epochs or topic.index >= view_count:
            accept_certificate(consensus, certificate, sender)

    monkeypatch.setattr(Consensus, "_accept_certificate", drop_early_locks)


def measure_failed_rounds(monkeypatch, outbound_only_fraction, failure_count, seed):
    """Return the bytes of the fullest window and of the cap, after `failure_count` rounds that fail after voting."""
    simulation = start_mesh(outbound_only_fraction, seed)
    drop_locks(monkeypatch, failure_count * VIEWS_PER_ROUND)
    assert simulation.run_to_epoch(9)
    assert simulation.monitor.chain[8].entry.certificate.topic.index >= failure_count * VIEWS_PER_ROUND
    return max(simulation.monitor.records.window_bytes), simulation.genesis.plan.traffic_cap_bytes


@pytest.mark.slow
@pytest.mark.parametrize(
    ("outbound_only_fraction", "failure_count", "seed", "is_open"),
    [
        (0, 3, 0, False),
        (0.8, 1, 0, False),
        (0, 6, 0, False),
        (0, 6, 1, False),
        (0.8, 3, 4, False),
        (0.8, 3, 0, False),
        (0.8, 3, 3, True),
    ],
)
def test_rounds_that_fail_after_their_votes_need_no_more_than_one_allowance(
    monkeypatch, request, outbound_only_fraction, failure_count, seed, is_open
):
    max_bytes, cap_bytes = measure_failed_rounds(monkeypatch, outbound_only_fraction, failure_count, seed)
    if is_open:
        assert max_bytes < 1.3 * cap_bytes  # The expected failure must not hide a larger excess.
        request.applymarker(EXCEEDS_CAP)
    assert max_bytes < cap_bytes


@pytest.mark.slow
def test_three_rounds_that_fail_behind_nat_exceed_the_cap_by_under_30_percent(monkeypatch):
    max_bytes, cap_bytes = measure_failed_rounds(monkeypatch, outbound_only_fraction=0.8, failure_count=3, seed=9)
    assert max_bytes < 1.3 * cap_bytes


@pytest.mark.slow
@pytest.mark.parametrize(
    ("behavior", "drops_locks"),
    [*itertools.product(("equivocate", "withhold_data"), (True, False)), ("withhold_beacon", False)],
)
def test_epoch_in_which_every_leader_is_hostile_fits_the_cap_on_home_links(monkeypatch, behavior, drops_locks):
    adversary, run = (
        AdversaryConfig((behavior, "withhold_votes"), start_epoch=7),
        RunConfig(mesh=MeshConfig(payload_bytes=8000)),
    )
    config = SimulationConfig(node_count=30, run=run, hostile_fraction=0.1, adversary=adversary, **HOME_LINK_SETTINGS)
    simulation, get_leader = Simulation(config), Assignment.get_leader
    attackers = [host.index for host in simulation.hosts if host.adversary]

    def assign_attacker(genesis, state, previous):
        return append_assignment(
            genesis, replace(state, next_leader=attackers[0]) if previous.epoch == 7 else state, previous
        )

    def select_attacker(assignment, view):
        return attackers[view % len(attackers)] if assignment.epoch == 8 else get_leader(assignment, view)

    assert simulation.run_to_epoch(1)
    monkeypatch.setattr(transition, "append_assignment", assign_attacker)
    monkeypatch.setattr(Assignment, "get_leader", select_attacker)
    if drops_locks:
        drop_locks(monkeypatch, VIEWS_PER_ROUND)
    assert simulation.run_to_epoch(10)
    view = simulation.monitor.chain[8].entry.certificate.topic.index
    may_lock = behavior != "withhold_beacon" and not drops_locks  # A block that is proposed can get a quorum.
    assert view == VIEWS_PER_ROUND or (may_lock and view < VIEWS_PER_ROUND)
    assert simulation.monitor.records.violations == []


def test_node_with_a_full_window_catches_up_after_a_partition():
    simulation = Simulation(create_small_config(node_count=10))
    assert simulation.run_to_epoch(4)
    simulation.faults.schedule_fault(Fault(simulation.scheduler.now, "partition", (0,), 20))
    simulation.advance_time(19)
    simulation.hosts[0].process.endpoint.sent_bytes += int(0.8 * simulation.genesis.plan.traffic_cap_bytes)
    epoch = simulation.monitor.latest_state.epoch
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(epoch), 50)


@pytest.mark.slow
def test_attacker_that_keeps_requesting_in_long_epochs_causes_no_overrun(request):
    settings = {"node_count": 20, "training_seconds": 180, "adversary": AdversaryConfig(("drain_servers",))}
    violations = []
    for seed in range(3):
        simulation = Simulation(SimulationConfig(seed=seed, hostile_fraction=0.1, **settings, **HOME_LINK_SETTINGS))
        assert simulation.run_to_epoch(6)
        violations += simulation.monitor.records.violations
    assert {violation.invariant for violation in violations} <= {"traffic"}
    reason = "P5: its unanswered requests count against the receiver"
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert violations == []


@pytest.mark.slow
def test_attackers_that_drain_credit_cause_no_overrun_and_no_stall():
    adversary, run = AdversaryConfig(("drain_credit",)), RunConfig(mesh=MeshConfig(payload_bytes=8000))
    config = SimulationConfig(node_count=64, run=run, hostile_fraction=0.15, adversary=adversary, **HOME_LINK_SETTINGS)
    simulation = Simulation(config)
    assert simulation.run_to_epoch(12)
    monitor = simulation.monitor
    assert monitor.records.sent_bytes_by_type["transport Grant"] > 0
    assert monitor.records.violations == monitor.judge_progress().failures == []


def simulate_benchmark(node_count):
    overrides = ["time_compression=1", f"node_count={node_count}", 'data={source="synthetic",location=""}']
    overrides += ["duration_epochs=950", "mesh.payload_bytes=8000", "mesh.era_epochs=128"]
    return Simulation(convert_scenario(read_scenario(BENCHMARK_PATH, overrides)))


@pytest.mark.slow
def test_mesh_merges_again_within_two_epochs_of_three_default_blocks(monkeypatch):
    simulation = simulate_benchmark(node_count=96)
    drop_locks(monkeypatch, VIEWS_PER_ROUND, epochs=(8, 9, 10))
    assert simulation.run_to_epoch(17)
    chain, records = simulation.monitor.chain, simulation.monitor.records
    assert [chain[epoch].entry.block.view for epoch in (8, 9, 10)] == [VIEWS_PER_ROUND] * 3
    assert all(len(chain[epoch].entry.manifest) == len(chain[7].entry.manifest) > 0 for epoch in range(13, 18))
    assert chain[17].time - chain[12].time < 5 * (chain[10].time - chain[7].time) / 3 / 2
    assert records.violations == []


def record_consensus_copies(monkeypatch, epoch):
    """Return the counts of the honest nodes' copies by edge and topic, and the first votes that were refused."""
    send_copies, copy_counts, refused_votes = MessageSender._send_copies, Counter(), []

    def count_copies(sender, effect):
        refused, message, node_id = send_copies(sender, effect), effect.message, sender._services.local.node_id
        if isinstance(message, Contribution) and not message.needs_acknowledgement:
            name, topic = "report" if message.level else "vote", message.topic
        elif isinstance(message, Proposal | Certificate):
            name, topic = "broadcast", create_announcement(message).topic
        else:
            return refused
        if topic.epoch == epoch and topic.kind != Kind.HEARTBEAT:
            receivers = set(effect.receivers).difference(refused, [node_id])
            copy_counts.update((name, node_id, receiver, topic, getattr(message, "index", 0)) for receiver in receivers)
            refused_votes.extend(refused if isinstance(message, Contribution) else ())
        return refused

    monkeypatch.setattr(MessageSender, "_send_copies", count_copies)
    return copy_counts, refused_votes


@pytest.mark.slow
def test_large_mesh_keeps_the_cap_through_three_failed_views_without_refusing_a_vote(monkeypatch):
    simulation = simulate_benchmark(node_count=144)
    drop_locks(monkeypatch, VIEWS_PER_ROUND, epochs=(9,))
    copy_counts, refused_votes = record_consensus_copies(monkeypatch, epoch=9)
    assert simulation.run_to_epoch(10)
    assert simulation.monitor.chain[9].entry.certificate.topic.index == VIEWS_PER_ROUND
    assert simulation.monitor.records.violations == refused_votes == []
    for name, max_count in MAX_EDGE_COPY_COUNTS.items():
        assert 0 < max(count for key, count in copy_counts.items() if key[0] == name) <= max_count, name


@pytest.mark.slow
def test_full_windows_finish_the_view_that_repeats_a_locked_block(monkeypatch):
    accept_certificate = Consensus._accept_certificate

    def drop_first_commit_and_second_lock(consensus, certificate, sender=None):
        topic = certificate.topic
        if topic.epoch != 6 or (topic.kind, topic.index) not in ((Kind.COMMIT, 0), (Kind.PREPARE, 1)):
            accept_certificate(consensus, certificate, sender)

    monkeypatch.setattr(Consensus, "_accept_certificate", drop_first_commit_and_second_lock)
    simulation = simulate_benchmark(node_count=256)
    assert simulation.run_to_epoch(7)
    records = simulation.monitor.records
    assert simulation.monitor.chain[6].entry.certificate.topic.index == 2
    assert records.violations == []


@pytest.mark.slow
@pytest.mark.parametrize(("wait_seconds", "is_open"), [(80, False), (240, True)])
def test_epoch_that_waits_long_for_its_first_leader_keeps_the_cap(monkeypatch, request, wait_seconds, is_open):
    compute_deadline, sign_template = Pacemaker._compute_deadline, Consensus.sign_template
    send_proposal = Consensus._send_proposal

    def sign_other_template(consensus, epoch, *arguments):
        if epoch != 7:
            sign_template(consensus, epoch, *arguments)

    def send_other_proposal(consensus, view, block):
        if (consensus.log.epoch, view) != (7, 0):
            send_proposal(consensus, view, block)

    def extend_first_view(pacemaker):
        is_long = (pacemaker.local.state.epoch, pacemaker.view) == (6, 0)
        return max(compute_deadline(pacemaker), is_long * (pacemaker.local.progress.finalization_time + wait_seconds))

    monkeypatch.setattr(Pacemaker, "_compute_deadline", extend_first_view)
    monkeypatch.setattr(Consensus, "sign_template", sign_other_template)
    monkeypatch.setattr(Consensus, "_send_proposal", send_other_proposal)
    simulation = simulate_benchmark(128)
    assert simulation.run_to_epoch(8)
    chain, records = simulation.monitor.chain, simulation.monitor.records
    assert wait_seconds < chain[7].time - chain[6].time < wait_seconds + 30
    assert {violation.invariant for violation in records.violations} <= {"traffic"}
    if is_open:
        reason = "P5: a full node still pays for keepalives and first contacts"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert records.violations == []


def test_node_that_lacks_a_proposal_requests_at_most_two_copies_at_once(monkeypatch):
    """With an inline body, each copy takes 1.6% of the cap among 4,000 nodes, and the margin is 5%."""
    simulation, handle_proposal = Simulation(create_small_config(node_count=10)), Consensus.handle_proposal
    drop_locks(monkeypatch, view_count=2)
    assert simulation.run_to_epoch(6)
    assignment = simulation.hosts[0].process.core.tip.state.get_assignment(8)
    leaders = set(map(assignment.get_leader, range(VIEWS_PER_ROUND)))
    cores = [host.process.core for host in simulation.hosts]
    receiver = next(core for core in cores if core.local.node_id not in leaders)
    peers, senders, is_dropping = [core for core in cores if core is not receiver], [], True

    def record_proposal(consensus, sender, proposal):
        if consensus is not receiver.consensus.instance or (proposal.block.epoch, proposal.view) != (8, 1):
            handle_proposal(consensus, sender, proposal)
        elif not is_dropping:
            senders.append(sender)
            handle_proposal(consensus, sender, proposal)

    def has_voted_in_second_view(core):
        instance = core.consensus.instance
        return instance and (instance.log.epoch, instance.log.prepared_view) == (8, 1)

    def send_early_proposal(consensus, view, block):
        """The third leader's timer can precede the second one's, and some peers would then skip view 1."""
        if view < 2:
            send_proposal(consensus, view, block)

    send_proposal = Consensus._send_proposal
    monkeypatch.setattr(Consensus, "_send_proposal", send_early_proposal)
    monkeypatch.setattr(Consensus, "handle_proposal", record_proposal)
    assert simulation.run_until(lambda: all(map(has_voted_in_second_view, peers)))
    is_dropping = False
    for peer in peers:
        payload = msgspec.msgpack.encode(peer.consensus.instance.create_status())
        receiver.handle_message(Peer(peer.local.key.transport_key), payload)
    assert simulation.run_to_epoch(8)
    assert 0 < len(senders) <= 2
