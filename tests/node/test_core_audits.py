import pytest

from loom_mesh.audit import auditor
from loom_mesh.chain.audit_cases import MAX_PENDING_CASES, SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.audit_records import AuditCase
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.node.environment import JobQueue
from loom_mesh.sync.history import scan
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.simulator.jobs import VirtualJobRunner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation


def count_undecided_cases(simulation):
    audits = simulation.monitor.latest_state.audits
    return audits.dropped_count + audits.abandoned_count


@pytest.mark.slow
@pytest.mark.parametrize("run_epoch_count", [1, 12])
def test_audit_of_a_captured_group_raises_an_alarm_and_bans_its_signers(run_epoch_count):
    simulation = Simulation(
        create_small_config({"audit_run_epochs": run_epoch_count, "audit_fraction": 0.5, "era_epochs": 1000})
    )
    members = simulation.monitor.latest_state.assignments[0].era.groups[0]
    for node_id in members:
        # They are also the whole jury of the other group, so their verdicts would ban honest nodes.
        simulation.replace_adversary(simulation.hosts[node_id], AdversaryConfig(("forge", "stall_audits")))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.alarms)
    alarm = simulation.monitor.latest_state.audits.alarms[0]
    assert alarm.members == members
    assert simulation.run_until(
        lambda: len(simulation.monitor.latest_state.banned) >= simulation.genesis.plan.threshold
    )
    honest_core = next(host.process.core for host in simulation.hosts if not host.adversary)
    assert simulation.run_until(lambda: alarm.epoch in honest_core.get_status().audit_alarm_epochs)
    invariants = {violation.invariant for violation in simulation.monitor.records.violations}
    assert invariants == {"invalid_merge"}  # These forgers run the real task, so their credit keys replay.


def test_false_accusation_reaches_a_jury_that_dismisses_it():
    adversary = AdversaryConfig(("accuse_falsely",))
    simulation = Simulation(
        create_small_config({"audit_fraction": 0.5, "audit_run_epochs": 1}, hostile_fraction=0.15, adversary=adversary)
    )

    def list_jury_cases():
        return {(case.epoch, case.group) for case in simulation.monitor.latest_state.audits.pending if case.is_jury}

    assert simulation.run_until(list_jury_cases)
    accused_cases = list_jury_cases()
    assert simulation.run_until(lambda: accused_cases.isdisjoint(list_jury_cases()))
    audits = simulation.monitor.latest_state.audits
    assert (audits.alarms, count_undecided_cases(simulation), simulation.monitor.records.violations) == ((), 0, [])


def test_stalled_audits_neither_block_finalization_nor_accumulate():
    config = create_small_config(
        {"audit_fraction": 1.0, "audit_run_epochs": 1}, node_count=6, epoch_count=45, stall_audits=True
    )
    simulation = run_simulation(config)
    assert simulation.monitor.records.violations == []
    assert len(simulation.monitor.latest_state.audits.pending) == MAX_PENDING_CASES
    queues = JobQueue.AUDIT, JobQueue.LATE_AUDIT
    assert max(sum(map(host.process.jobs.count_jobs, queues)) for host in simulation.hosts) == 1


def slow_down_audits(monkeypatch, factor):
    """Return a set that collects the queues of all jobs."""
    submit_job, queues = VirtualJobRunner.submit_job, set()

    def submit_slow_job(runner, queue, job, on_done):
        def run_job():
            result = job()
            runner._learner.cost.seconds *= factor if queue is JobQueue.AUDIT else 1
            return result

        queues.add(queue)
        submit_job(runner, queue, run_job, on_done)

    monkeypatch.setattr(VirtualJobRunner, "submit_job", submit_slow_job)
    return queues


@pytest.mark.slow
def test_audits_on_saturated_cores_are_not_dropped(monkeypatch):
    slow_down_audits(monkeypatch, 20)
    settings = {"audit_fraction": 1.0, "era_epochs": 4, "group_count": 2, "max_direct_group_count": 4}
    simulation = run_simulation(create_small_config(settings, node_count=8, epoch_count=100, training_seconds=20))
    assert count_undecided_cases(simulation) == 0


def test_run_finishes_only_after_its_last_audits():
    simulation = Simulation(create_small_config({"audit_fraction": 1.0, "final_epoch": 10, "era_epochs": 256}))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished)
    state = simulation.monitor.latest_state
    assert (state.audits.pending, count_undecided_cases(simulation)) == ((), 0)
    assert state.audits.passed_count >= state.assignments[0].era.group_count


def test_departed_auditor_is_replaced_before_the_deadline():
    simulation = Simulation(create_small_config({"audit_fraction": 1.0, "final_epoch": 10, "era_epochs": 256}))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.pending)
    case = simulation.monitor.latest_state.audits.pending[0]
    simulation.stop_process(simulation.hosts[case.auditors[0]])
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished)
    state = simulation.monitor.latest_state
    assert (state.audits.pending, count_undecided_cases(simulation)) == ((), 0) and state.epoch < case.deadline_epoch


def test_stopped_auditor_that_the_smallest_registry_retains_is_replaced():
    settings = {"audit_fraction": 1.0, "final_epoch": 10, "era_epochs": 256}
    simulation = Simulation(create_small_config(settings, node_count=4))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.pending)
    case = simulation.monitor.latest_state.audits.pending[0]
    simulation.stop_process(simulation.hosts[case.auditors[0]])
    assert simulation.run_until(lambda: simulation.monitor.latest_state.is_finished, 600)
    state = simulation.monitor.latest_state
    assert case.auditors[0] in state.registry and (state.audits.pending, count_undecided_cases(simulation)) == ((), 0)


def test_stopped_member_of_the_smallest_registry_gets_no_new_case():
    simulation = Simulation(create_small_config({"audit_fraction": 1.0, "era_epochs": 4}, node_count=4))
    simulation.stop_process(simulation.hosts[0])
    assert simulation.run_to_epoch(40)
    assert not any(0 in case.auditors for case in simulation.monitor.latest_state.audits.pending)


@pytest.mark.slow
def test_case_with_unreadable_data_causes_a_notice_and_blocks_no_later_case(monkeypatch):
    replay_case = auditor.replay_case

    def fail_in_first_era(archive, learner, case, is_cancelled):
        if case.first_epoch == 1:
            raise DataUnavailableError("the mirror is down", 5)
        return replay_case(archive, learner, case, is_cancelled)

    monkeypatch.setattr(auditor, "replay_case", fail_in_first_era)
    settings = {"audit_fraction": 1.0, "era_epochs": 6, "group_count": 1}
    epoch_count = 109 + SAMPLING_DELAY_EPOCHS
    config = create_small_config(settings, node_count=4, epoch_count=epoch_count, training_seconds=0.2)
    simulation = run_simulation(config)
    audits = simulation.monitor.latest_state.audits
    assert (audits.dropped_count, audits.abandoned_count) == (0, 1) and audits.passed_count >= 16
    assert simulation.hosts[0].process.core.get_status().abandoned_audit_epochs == (6,)


def test_replay_that_becomes_late_repeats_no_task(monkeypatch):
    replay_case, started_cases, queues = auditor.replay_case, [], slow_down_audits(monkeypatch, 4)

    def record_replay(archive, learner, case, is_cancelled):
        started_cases.append((id(archive), case.epoch, case.group))
        return replay_case(archive, learner, case, is_cancelled)

    monkeypatch.setattr(auditor, "replay_case", record_replay)
    settings = {"audit_fraction": 1.0, "era_epochs": 4, "group_count": 1}
    run_simulation(create_small_config(settings, node_count=4, epoch_count=24, training_seconds=20))
    assert JobQueue.LATE_AUDIT in queues and len(started_cases) == len(set(started_cases))


@pytest.mark.slow
@pytest.mark.parametrize("snapshot_bytes", [10**9, 1000], ids=["deltas", "snapshot"])
def test_auditor_fetches_the_bases_that_precede_its_registration(monkeypatch, snapshot_bytes):
    for name in ("list_ledger_share", "list_extra_entries", "list_extra_deltas", "iterate_holdings"):
        monkeypatch.setattr(scan, name, lambda *_: [])  # In a large mesh, a newcomer holds only some segments.
    settings = {"audit_fraction": 1.0, "audit_run_epochs": 12, "era_epochs": 12, "snapshot_interval_epochs": 4}
    simulation = Simulation(create_small_config(settings | {"group_count": 1}, node_count=4, checkpoint_bytes=30_000))
    assert simulation.run_until(lambda: simulation.monitor.latest_state.audits.passed_count)
    for host in simulation.hosts:
        host.has_stalled_audits = True
    assert simulation.run_to_epoch(40)
    newcomer = simulation.admit_host().process.core
    newcomer.archive.layout.snapshot_bytes = snapshot_bytes

    def list_approved_cases():
        """The newcomer can also be drawn for later cases, which need no download and may be approved first."""
        pending = simulation.monitor.latest_state.audits.pending
        return [case for case in pending if case.valid_count and case.first_epoch < newcomer.ledger.first_epoch]

    assert simulation.run_until(lambda: list_approved_cases() or simulation.monitor.latest_state.epoch > 150, 3000)
    (case,) = list_approved_cases()
    assert case.verdict_authors == (4,)


@pytest.mark.parametrize(
    ("missing_kind", "expected_requests"),
    [("entry", [(13, False), (17, False)]), ("state", [(1, False)]), ("delta", [(13, True), (15, True)])],
)
def test_auditor_requests_all_that_it_lacks_at_once_and_nothing_else(monkeypatch, missing_kind, expected_requests):
    """The case covers epochs 17 to 20, and its replay starts from the snapshot of epoch 12."""
    monkeypatch.setattr("loom_mesh.storage.layout.MAX_STRIPE_EPOCHS", 2)
    settings = {"era_epochs": 16, "snapshot_interval_epochs": 2, "group_count": 1, "audit_fraction": 0}
    simulation = Simulation(create_small_config(settings, node_count=4))
    assert simulation.run_to_epoch(21)
    core, requests = simulation.hosts[0].process.core, []
    archive, node_auditor = core.archive, core.services.auditor
    monkeypatch.setattr(archive.store, "list_snapshots", lambda: [12])
    if missing_kind == "entry":
        archive.write_values({f"entry/{epoch}": None for epoch in range(13, 21)})
    elif missing_kind == "state":
        monkeypatch.setattr(archive, "find_stored_state", lambda _: None)
    else:
        manifests = [archive.read_entry(epoch).manifest for epoch in range(13, 17)]
        archive.store.delete_blobs([item.digest for manifest in manifests for item in manifest])
    node_auditor._request_epoch = lambda *request: requests.append(request)
    case = AuditCase(17, 20, 0, 17, ())
    node_auditor._request_bases(case, next(node_auditor._replay_merged_updates(case)))
    assert requests == expected_requests


def test_copier_earns_nothing():
    adversary = AdversaryConfig(("copy_update",))
    simulation = run_simulation(create_small_config(hostile_fraction=0.15, adversary=adversary))
    assert simulation.monitor.latest_state.banned == {}
    assert all(bool(simulation.get_credit(host)) == (host.adversary is None) for host in simulation.hosts)
