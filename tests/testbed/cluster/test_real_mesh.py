"""Small meshes of real processes. Nodes are forked from the test, so a patch that it applies breaks every node."""

import asyncio
import contextlib
import dataclasses
import json
import re
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from loom_mesh.api.restoration import DeltaRestorer
from loom_mesh.chain import thresholds
from loom_mesh.chain.records import list_part_digests
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.cli.main import main
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.node.core import NodeCore
from loom_mesh.node.services import Services
from loom_mesh.testbed.checker.history import (
    ChainEvaluated,
    Counters,
    EntryFetched,
    FaultChanged,
    Finalized,
    HashReported,
    History,
    HistoryFile,
    HoldingsProbed,
    MachineStarted,
    NodeLoaded,
    NodeStarted,
    NodeStopped,
    SignerProbed,
    TaskStarted,
    WeightsEvaluated,
    WindowStarted,
    read_history,
)
from loom_mesh.testbed.checker.recorded_chain import build_chain
from loom_mesh.testbed.checker.report import build_report, list_failures
from loom_mesh.testbed.cluster import node_image
from loom_mesh.testbed.cluster.final_checks import inspection
from loom_mesh.testbed.cluster.itemizer import REMAINDER_LABEL
from loom_mesh.testbed.cluster.launcher import LaunchOptions, run_machine
from loom_mesh.testbed.cluster.sharing.queries import TaskQuery
from loom_mesh.testbed.emulation.links import EncapsulatingSocket
from loom_mesh.testbed.emulation.processes import run_in_background
from loom_mesh.testbed.scenario import CpuConfig, Fault

SCENARIO = """
node_count = 4
seed = 1
duration_epochs = 8
network = {mode = "process", latency_seconds = 0.01}
model = {width = 32, hidden_width = 64, layer_count = 2, head_count = 2, sequence_length = 32}
training = {local_step_count = 2, sequences_per_step = 2}
mesh = {traffic_fraction = 1.0, uplink_bits_per_second = 200_000}
faults = [
    {kind = "partition", at_epoch = 2, duration_seconds = 3},
    {kind = "kill", at_epoch = 5, share = 1.0, duration_seconds = 0.2},
]
"""


@pytest.fixture(scope="module")
def scenario_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("scenario") / "scenario.toml"
    path.write_text(SCENARIO)
    return path


def record_history(scenario_path, output_directory, **changes):
    run_machine(replace(read_scenario(scenario_path), **changes), LaunchOptions(output_directory, core_count=1))
    return read_history([output_directory])


@pytest.fixture(scope="module")
def history(scenario_path):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(node_image, "RESOURCE_SAMPLE_INTERVAL_EPOCHS", 8)
        # The kill can come a block or two late, and a restart of all nodes costs up to four empty blocks.
        return record_history(scenario_path, scenario_path.parent / "run", duration_epochs=13)


def list_broken_promises(history):
    return [promise for promise, is_kept in build_report(history)["promises"].items() if not is_kept]


def replace_observation(history, observation, **changes):
    return History(replace(item, **changes) if item is observation else item for item in history.observations)


def replace_last(history, observation_type, **changes):
    return replace_observation(history, history.select_all(observation_type)[-1], **changes)


def append_interrupted_resync(history, stored_epoch, counters):
    now = history.observations[-1].time
    resync = [
        NodeStarted(now, "joiner", 0, 1, False, "old", Counters(0, 0)),
        NodeLoaded(now, "joiner", stored_epoch),
        NodeStopped(now, "joiner", "killed", counters),
    ]
    return History([*history.observations, *resync])


@pytest.mark.slow
def test_partition_and_kill_of_all_nodes_cost_only_time(history):
    report = build_report(history)
    assert list_failures(report) == []
    assert report["finalized_epoch_count"] == len(report["checkpoint_hashes"]) == len(report["validation_losses"]) > 13
    assert report["validation_losses"][-1] < report["initial_validation_loss"]
    assert 13 <= report["last_merged_epoch"] < report["finalized_epoch_count"]
    has_delta = [bool(entry.manifest) for entry in build_chain(history).entries[:13]]
    assert all(any(has_delta[index : index + 5]) for index in range(13)), has_delta
    assert report["restart_counts"] == {"intact": 4}
    assert min(resource["median"] for resource in report["resource_samples"]["8"].values()) > 0
    assert report["replayed_update_count"] > 0 and report["mean_sent_bytes_per_epoch"] > 0


@pytest.mark.parametrize(("wait_share", "expected"), [(0.01, False), (0.1, True)])
def test_report_says_whether_nodes_waited_for_cores(history, wait_share, expected):
    wait_seconds = wait_share * history.select_all(Finalized)[-1].time
    altered = History(
        replace(item, cpu_wait_seconds=wait_seconds * (item.reason == "run_ended"))
        if isinstance(item, NodeStopped)
        else item
        for item in history.observations
    )
    assert build_report(altered)["is_short_of_cpu"] == expected


def test_node_directories_hold_no_state_of_the_killed_processes(history, scenario_path):
    names = {path.name for path in (scenario_path.parent / "run" / "nodes").rglob("*")}
    assert "index.sqlite3" in names and not names & {"runtime.json", "index.sqlite3-wal"}


def test_earlier_run_is_not_overwritten(history, scenario_path):
    with pytest.raises(FileExistsError, match="earlier run"):
        record_history(scenario_path, scenario_path.parent / "run")


def test_history_of_another_release_is_refused(history):
    with pytest.raises(ValueError, match="release that recorded it"):
        replace_last(history, MachineStarted, run_id="00" * 32)


def test_record_with_a_forged_certificate_breaks_p1(history):
    first, *_, last = (fetched.entry for fetched in history.select_all(EntryFetched))
    forged = replace(last, certificate=replace(last.certificate, aggregate=first.certificate.aggregate))
    altered = replace_last(history, EntryFetched, entry=forged)
    assert "P1" in list_broken_promises(altered)
    assert build_chain(altered, prefix=build_chain(history)).errors == build_chain(altered).errors


@pytest.mark.parametrize(
    ("observation_type", "changes", "expected_promise"),
    [
        (HoldingsProbed, None, "P1"),
        (SignerProbed, {"is_served": False}, "P1"),
        (HashReported, {"epoch": 99}, "P1"),
        (WeightsEvaluated, {"failure": "epoch 3 is missing"}, "P1"),
        (Finalized, {"hash": "00" * 32}, "P2"),
        (HashReported, {"hash": "00" * 32}, "P2"),
        (ChainEvaluated, {"replay_failures": ("epoch 3: mismatch",)}, "P3"),
        (ChainEvaluated, None, "P3"),
        (TaskStarted, {"epoch": 7, "base_epoch": 5, "time": 1e6}, "P4"),
        (TaskStarted, {"epoch": 8, "base_epoch": 4, "time": 0.0}, "P4"),
    ],
)
def test_altered_record_breaks_its_promise(history, observation_type, changes, expected_promise):
    """`changes=None` deletes the first observation of the type."""
    first = history.select_all(observation_type)[0]
    without_first = History(item for item in history.observations if item is not first)
    altered = replace_last(history, observation_type, **changes) if changes else without_first
    assert list_broken_promises(altered) == [expected_promise]


def test_unregistered_node_does_not_count_for_p1(history):
    assert list_broken_promises(replace_observation(history, history.select_all(HoldingsProbed)[0], node="x")) == ["P1"]


@pytest.mark.parametrize(("excess_bytes", "flood_bytes", "expected"), [(-1, 0, []), (0, 0, ["P5"]), (0, 1, [])])
def test_traffic_at_the_cap_breaks_p5(history, excess_bytes, flood_bytes, expected):
    history = History(item for item in history.observations if not isinstance(item, WindowStarted))
    start = history.select_all(Finalized)[-1]
    stop = [event for event in history.select_all(NodeStopped) if event.node == start.node][-1]
    received_bytes = start.counters.received_bytes + history.genesis.plan.traffic_cap_bytes + excess_bytes
    counters = replace(start.counters, received_bytes=received_bytes, flood_bytes=flood_bytes)
    assert list_broken_promises(replace_observation(history, stop, time=start.time, counters=counters)) == expected


@pytest.mark.parametrize(("excess_bytes", "expected"), [(-1, []), (0, ["P5"])])
@pytest.mark.parametrize(("missing_epoch_count", "allowed_epoch_count"), [(8, 8), (3, 3), (1, 1), (0, 1)])
def test_interrupted_resync_gets_one_cap_per_missing_epoch(
    history, missing_epoch_count, allowed_epoch_count, excess_bytes, expected
):
    stored_epoch = history.select_all(EntryFetched)[-1].epoch - missing_epoch_count
    counters = Counters(0, allowed_epoch_count * history.genesis.plan.traffic_cap_bytes + excess_bytes)
    assert list_broken_promises(append_interrupted_resync(history, stored_epoch, counters)) == expected


@pytest.mark.parametrize(("excess_bytes", "expected"), [(-1, []), (0, ["P5"])])
def test_resync_does_not_raise_the_allowance_for_sent_bytes(history, excess_bytes, expected):
    counters = Counters(history.genesis.plan.traffic_cap_bytes + excess_bytes, 0)
    assert list_broken_promises(append_interrupted_resync(history, 0, counters)) == expected


@pytest.mark.parametrize(("partitioned_slots", "is_kept"), [((), False), ((3,), False), ((2, 3), True)])
def test_allowance_renews_in_a_pause_but_not_in_a_slow_epoch(history, partitioned_slots, is_kept):
    plan, observations = history.genesis.plan, list(history.select_all(MachineStarted))
    for slot in range(4):
        observations += [NodeStarted(0, f"node{slot}", slot, 0, False, "intact", Counters(0, 0))]
        observations += [NodeLoaded(0, f"node{slot}", 0)]
    observations += [
        FaultChanged(0, 0, True, partitioned_slots),
        NodeStopped(1.5 * plan.nominal_epoch_seconds, "node0", "killed", Counters(0, plan.traffic_cap_bytes)),
    ]
    assert build_report(History(observations))["promises"]["P5"] is is_kept


def test_record_of_progress_during_a_partition_breaks_p6(history):
    end = next(item for item in history.select_all(FaultChanged) if item.fault_index == 0 and not item.is_active)
    assert list_broken_promises(History(item for item in history.observations if item is not end)) == ["P6"]


def test_report_command_exits_with_1_on_a_broken_promise(history, tmp_path, capsys):
    with contextlib.closing(HistoryFile(tmp_path, 0)) as file:
        for observation in replace_last(history, Finalized, hash="00" * 32).observations:
            file.append_observation(observation)
    with file.path.open("ab") as stream:
        stream.write(b'{"type":"Finalized","ti')
    assert main(["cluster", "report", str(tmp_path), "--output-directory", str(tmp_path)]) == 1
    assert "P2 BROKEN" in capsys.readouterr().out
    assert json.loads((tmp_path / "report.json").read_text())["promises"]["P2"] is False


@pytest.mark.slow
@pytest.mark.parametrize(
    ("holder_names", "can_restore", "expected"),
    [
        ([], True, ["no registered honest node stores the delta of epoch 1"]),
        (["node0"], True, []),
        (
            ["node0"],
            False,
            ["node1 did not obtain the delta of epoch 1", "epoch 1 is served by 1 honest nodes, expected at least 2"],
        ),
    ],
)
def test_nodes_that_discard_an_old_delta_break_p1_unless_they_restore_a_copy(
    scenario_path, tmp_path, monkeypatch, holder_names, can_restore, expected
):
    def create_core(settings, environment):
        def record_event(name, fields):
            if name == "finalized" and fields["epoch"] == 3 and settings.name not in holder_names:
                environment.store.delete_blobs(list_part_digests(core.archive.read_entry(1).manifest))
            environment.record_event(name, fields)

        core = NodeCore(settings, dataclasses.replace(environment, record_event=record_event))
        return core

    monkeypatch.setattr(node_image, "NodeCore", create_core)
    if not can_restore:
        monkeypatch.setattr(DeltaRestorer, "restore_delta", lambda *_: asyncio.sleep(0))
        monkeypatch.setattr("loom_mesh.sync.history.repair.History.handle_tick", lambda *_: None)
    report = build_report(record_history(scenario_path, tmp_path, duration_epochs=3, faults=()))
    assert report["violations"].get("P1", []) == expected


@pytest.mark.slow
def test_probe_makes_no_node_fetch_an_epoch_that_enough_disks_hold(scenario_path, reserve_port, tmp_path, monkeypatch):
    """The first machine has one of its two copies, and both machines together have three."""

    def create_core(settings, environment):
        def record_event(name, fields):
            if name == "finalized" and fields["epoch"] == 3 and settings.name == "node0":
                environment.store.delete_blobs(list_part_digests(core.archive.read_entry(1).manifest))
                core.archive.write_values({"entry/1": None})
            environment.record_event(name, fields)

        core = NodeCore(settings, dataclasses.replace(environment, record_event=record_event))
        return core

    monkeypatch.setattr(node_image, "NodeCore", create_core)
    monkeypatch.setattr("loom_mesh.sync.history.repair.History.handle_tick", lambda *_: None)
    monkeypatch.setattr(NodeCore, "fetch_epoch", lambda *_, **__: (tmp_path / "fetched").touch())
    scenario = replace(read_scenario(scenario_path), duration_epochs=3, faults=())
    options = LaunchOptions(tmp_path, hosts=tuple(("127.0.0.1", reserve_port()) for _ in range(2)), core_count=1)
    with run_in_background(lambda: run_machine(scenario, dataclasses.replace(options, machine_index=1))):
        report = run_machine(scenario, options)
    assert list_failures(report) == [] and not (tmp_path / "fetched").exists()


@pytest.mark.slow
def test_run_that_ends_at_its_target_loss_keeps_p6_only_with_that_loss(scenario_path, tmp_path):
    changes = {"duration_epochs": 1000, "target_losses": (4.9,), "validation_interval_epochs": 2, "faults": ()}
    history = record_history(scenario_path, tmp_path, ends_at_target_loss=True, **changes)
    report = build_report(history)
    assert list_failures(report) == [] and report["time_to_target_seconds"]["4.9"]
    assert report["last_merged_epoch"] < 100 and build_chain(history).states[-1].is_finished
    losses = dict.fromkeys(history.collect_losses(), 4.91)
    assert list_broken_promises(replace_last(history, WeightsEvaluated, validation_losses=losses)) == ["P6"]


@pytest.mark.slow
def test_run_that_ends_at_its_target_loss_does_not_wait_for_its_last_audits(scenario_path, tmp_path):
    changes = {"duration_epochs": 1000, "target_losses": (4.9,), "validation_interval_epochs": 2}
    mesh, faults = (
        replace(read_scenario(scenario_path).mesh, audit_fraction=1.0),
        (Fault("stall_audits", at_epoch=0, share=1.0),),
    )
    report = build_report(
        record_history(scenario_path, tmp_path, ends_at_target_loss=True, mesh=mesh, faults=faults, **changes)
    )
    assert list_failures(report) == [] and report["pending_audit_count"] > 0 == report["dropped_audit_count"]
    assert report["abandoned_audit_count"] == 0
    assert report["finalized_epoch_count"] < report["last_merged_epoch"] + 20


@pytest.mark.slow
def test_nodes_with_a_quorum_of_half_break_p2_and_p6(scenario_path, tmp_path, monkeypatch):
    monkeypatch.setattr(thresholds.compute_quorum, "__code__", (lambda node_count: node_count // 2).__code__)

    def interrupt_once_both_sides_advanced(launcher):
        if (
            min(node.finalized_epoch for node in launcher.supervisor.nodes.values())
            >= 2
            < launcher.observer.state.epoch
        ):
            raise InterruptedError

    faults = (Fault("partition", at_epoch=0),)
    scenario = replace(read_scenario(scenario_path), node_count=4, duration_epochs=100, faults=faults)
    with pytest.raises(InterruptedError):
        run_machine(scenario, LaunchOptions(tmp_path, on_epoch=interrupt_once_both_sides_advanced))
    violations = build_report(read_history([tmp_path]))["violations"]
    assert "reported hash" in violations["P2"][0]
    assert "epoch 2 was finalized while 2 of 4 nodes were connected" in violations["P6"]


@pytest.mark.slow
def test_node_that_trains_before_it_catches_up_breaks_p4(scenario_path, tmp_path, monkeypatch):
    class UnsyncedCore(NodeCore):
        def start(self):
            super().start()
            self.services.trainer.start_next_task()

    monkeypatch.setattr(Services, "is_base_current", lambda services, base_epoch: True)
    monkeypatch.setattr(node_image, "NodeCore", UnsyncedCore)
    faults = (Fault("kill", at_epoch=3, duration_seconds=0.01, disk="empty"),)
    assert list_broken_promises(record_history(scenario_path, tmp_path, duration_epochs=5, faults=faults)) == ["P4"]


@pytest.mark.slow
def test_nodes_that_all_train_on_another_batch_break_p3(scenario_path, tmp_path, monkeypatch):
    def create_core(settings, environment):
        compute_update = environment.learner.compute_update
        environment.learner.compute_update = lambda base, task, residual: compute_update(
            base, dataclasses.replace(task, batch_seed=bytes(32)), residual
        )
        return NodeCore(settings, environment)

    monkeypatch.setattr(node_image, "NodeCore", create_core)
    assert list_broken_promises(record_history(scenario_path, tmp_path, duration_epochs=2, faults=())) == ["P3"]


@pytest.mark.slow
def test_wrong_shared_results_break_p3(scenario_path, tmp_path, monkeypatch):
    decode_task = TaskQuery.decode_task
    monkeypatch.setattr(
        TaskQuery, "decode_task", lambda query: dataclasses.replace(decode_task(query), batch_seed=bytes(32))
    )
    history = record_history(scenario_path, tmp_path, duration_epochs=2, faults=(), cpu=CpuConfig(shares_results=True))
    assert list_broken_promises(history) == ["P3"]


@pytest.mark.slow
def test_update_that_no_machine_replayed_breaks_p3(scenario_path, tmp_path, monkeypatch):
    replay_groups = inspection.replay_groups
    monkeypatch.setattr(inspection, "replay_groups", lambda *arguments: replay_groups(*arguments)[1:])
    violations = build_report(record_history(scenario_path, tmp_path, duration_epochs=2, faults=()))["violations"]
    assert list(violations) == ["P3"] and "no machine has replayed" in violations["P3"][0]


@pytest.mark.slow
def test_nodes_that_start_during_a_mirror_outage_wait_for_its_end(scenario_path, tmp_path):
    assert (
        main(
            ["data", "prepare", str(Path(thresholds.__file__).parents[1]), "--output-directory", str(tmp_path / "data")]
        )
        == 0
    )
    data, faults = DataConfig("shards", str(tmp_path / "data")), (Fault("mirror_outage", 0, 5, share=1),)
    history = record_history(scenario_path, tmp_path / "run", duration_epochs=2, data=data, faults=faults)
    assert list_failures(build_report(history)) == []


@pytest.mark.slow
def test_nodes_that_bypass_their_meter_break_p5(scenario_path, tmp_path, monkeypatch):
    send_datagram, padding_counts = EncapsulatingSocket.send_datagram, iter([20] * 10)

    def send_with_padding(self, data, address):
        send_datagram(self, data, address)
        for _ in range(next(padding_counts, 0)):
            send_datagram(self, bytes(1400), ("10.0.1.1", 1))  # An unused host of the emulated network.

    monkeypatch.setattr(EncapsulatingSocket, "send_datagram", send_with_padding)
    report = build_report(record_history(scenario_path, tmp_path, duration_epochs=2, faults=()))
    assert list(report["violations"]) == ["P5"]
    worst, itemized = report["worst_window"], report["itemized_windows"][0]
    assert (itemized.node, itemized.epoch) == (worst.node, worst.epoch)
    assert next(iter(itemized.sent_bytes)) == REMAINDER_LABEL and len(itemized.sent_bytes) > 1
    assert sum(itemized.received_bytes.values()) >= worst.received_bytes and "public" in itemized.roles


@contextlib.contextmanager
def start_launcher(scenario_path, output_directory, *arguments):
    command = ["cluster", "run", scenario_path, "--output-directory", output_directory, *arguments]
    with subprocess.Popen([sys.executable, "-m", "loom_mesh", *command], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def reserve_hosts(reserve_port):
    return lambda count: ",".join(f"127.0.0.1:{reserve_port()}" for _ in range(count))


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


@pytest.mark.slow
@pytest.mark.skipif(sys.platform != "linux", reason="only Linux ends the children of a killed process")
def test_two_machines_form_one_mesh_and_one_resumes_after_a_kill(scenario_path, reserve_hosts, tmp_path):
    arguments = [
        "--hosts",
        reserve_hosts(2),
        "--set",
        'network.mode="auto"',
        "--set",
        "mesh.era_epochs=4",
        "--machine-index",
    ]
    with start_launcher(scenario_path, tmp_path / "first", *arguments, "0") as first:
        with start_launcher(scenario_path, tmp_path / "second", *arguments, "1") as second:
            assert any("fault: partition" in line for line in second.stdout)
            children = psutil.Process(second.pid).children()
        deadline = time.monotonic() + 60
        while any(map(is_running, children)) and time.monotonic() < deadline:
            time.sleep(0.05)
        assert children and not any(map(is_running, children))
        with start_launcher(scenario_path, tmp_path / "second", *arguments, "1", "--resume") as second:
            assert (first.wait(300), second.wait(300)) == (0, 0)
    assert main(["cluster", "report", str(tmp_path), "--output-directory", str(tmp_path)]) == 0
    report = json.loads((tmp_path / "report.json").read_text())
    assert json.loads((tmp_path / "first" / "report.json").read_text()) == report
    assert (report["machine_count"], report["unfinished_machines"]) == (2, [])
    assert report["finalized_epoch_count"] > 8
    assert len(read_history([tmp_path]).select_all(ChainEvaluated)) == 2


@pytest.mark.slow
def test_sigterm_at_one_of_four_sharing_machines_ends_the_run_with_a_checked_report(
    scenario_path, reserve_hosts, tmp_path
):
    settings = ["faults=[]", "node_count=8", "duration_epochs=1000", "cpu.shares_results=true", "mesh.group_count=2"]
    settings += ["mesh.max_hostile_fraction=0", "validation_interval_epochs=2"]
    arguments = ["--hosts", reserve_hosts(4), *(f"--set={item}" for item in settings)]
    with contextlib.ExitStack() as stack:
        launchers = [
            stack.enter_context(start_launcher(scenario_path, tmp_path / index, *arguments, "--machine-index", index))
            for index in "0123"
        ]
        assert any("  loss " in line for line in launchers[0].stdout)
        # A launcher prints only the latest of the epochs that it fetches together.
        assert any(int(epoch) >= 6 for line in launchers[2].stdout for epoch in re.findall(r"epoch +(\d+)/", line))
        launchers[2].terminate()
        assert [launcher.wait(300) for launcher in launchers] == [1, 0, 0, 0]
    report = json.loads((tmp_path / "0" / "report.json").read_text())
    assert {path.name for path in (tmp_path / "0" / "collected").iterdir()} == {
        f"history-{index}.jsonl.gz" for index in range(4)
    }
    epoch_count = report["finalized_epoch_count"]
    assert report["violations"] == {"P6": [f"finalization stopped at epoch {epoch_count} of 1000"]}
    assert report["replayed_update_count"] >= epoch_count >= 6 and report["validation_losses"][epoch_count - 1]
    assert (report["unfinished_machines"], report["unexpected_exits"]) == ([], [])
