"""Scenarios of `loom cluster run`, in the simulator."""

import contextlib
import io
import json
import tomllib
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.cli.main import main
from loom_mesh.learning.hyperparameters import count_shared_sequences
from loom_mesh.testbed.hosts import HostTable
from loom_mesh.testbed.scenario import CpuConfig, Scenario
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import Simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario

REGRESSION_DIRECTORY = Path(__file__).parents[3] / "scenarios" / "regressions"
SCENARIO = """
node_count = 10
seed = 1
duration_epochs = 30
model = {width = 32, hidden_width = 64, layer_count = 2, head_count = 2, sequence_length = 32}
mesh = {traffic_fraction = 1.0, uplink_bits_per_second = 20_000, payload_bytes = 3000}
cpu.tokens_per_second = 100
cpu.task_seconds = 14.72
"""


def parse_scenario(*lines):
    return msgspec.convert(tomllib.loads("\n".join([SCENARIO, *lines])), Scenario)


def create_simulation(*lines):
    return Simulation(convert_scenario(parse_scenario(*lines)))


def test_speed_sizes_the_task_and_compression_only_shortens_it():
    tables = [HostTable(parse_scenario(f"time_compression = {factor}")) for factor in (1, 4)]
    assert {table.run_config.training.get_task_token_count(table.run_config.model) for table in tables} == {1472}
    assert [table.task_seconds for table in tables] == [14.72, 3.68]


def measure_last_epochs(cpu, epoch_count, seed, **mesh_settings):
    """Return the mean duration of the last ten epochs, and their merged tokens per group and second."""
    scenario = replace(parse_scenario(), cpu=cpu, duration_epochs=epoch_count, seed=seed)
    simulation = Simulation(convert_scenario(replace(scenario, mesh=replace(scenario.mesh, **mesh_settings))))
    assert simulation.run_to_epoch(epoch_count)
    first, last = simulation.monitor.chain[epoch_count - 10], simulation.monitor.chain[epoch_count]
    token_count, seconds = last.state.merged_token_count - first.state.merged_token_count, last.time - first.time
    return seconds / 10, token_count / last.state.recent[-1].assignment.era.group_count / seconds


def assert_tasks_fill_epochs(first_seconds, seed):
    network_seconds, _ = measure_last_epochs(CpuConfig(tokens_per_second=1000, task_seconds=0.1), 15, seed)
    cpu = CpuConfig(tokens_per_second=1000)
    seconds, tokens_per_second = measure_last_epochs(cpu, 55, seed, task_seconds=first_seconds, max_task_seconds=60)
    assert seconds < 1.25 * network_seconds
    assert tokens_per_second > 850


@pytest.mark.slow
@pytest.mark.parametrize(("first_seconds", "seed"), [(0.7, 1), (8, 1), (0.7, 26)])
def test_tasks_fill_the_epochs_without_lengthening_them(first_seconds, seed):
    assert_tasks_fill_epochs(first_seconds, seed)


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/bugs/short-tasks-stay-small.md")
def test_tasks_of_a_few_seconds_lengthen_the_epochs_on_no_seed():
    """The seeds that have exceeded the limit come first."""
    for seed in dict.fromkeys([5, 11, 36, *range(45)]):
        assert_tasks_fill_epochs(0.7, seed)


def test_victims_are_chosen_by_role_or_index():
    hosts = HostTable(
        parse_scenario(
            "network.outbound_only_share = 0.5",
            "hostile = {share = 0.2, is_public = true}",
            *(
                f"[[faults]]\nkind = 'kill'\nat_epoch = 1\n{selection}"
                for selection in ("role = 'hostile'\nshare = 1", "role = 'public'\nshare = 1", "nodes = [3, 4]")
            ),
        )
    )
    hostile, public, listed = (hosts.select_victims(index, range(10)) for index in range(3))
    assert (len(hostile), len(public), listed) == (2, 6, {3, 4})
    assert hostile < public


def test_attack_changes_by_phase():
    phases = "[{start_epoch = 5, behaviors = []}, {start_epoch = 9, behaviors = ['censor', 'withhold']}]"
    hosts = HostTable(parse_scenario(f"hostile = {{share = 0.2, is_mixed = true, phases = {phases}}}"))
    adversaries = [profile.adversary for profile in hosts.profiles if profile.adversary]
    behaviors = [sorted(item.list_active_behaviors(epoch) for item in adversaries) for epoch in (4, 5, 9)]
    assert behaviors == [[("forge",), ("forge",)], [(), ()], [("censor",), ("withhold",)]]


def test_join_and_new_identity_change_the_registry():
    replacement = "{kind = 'leave', at_epoch = 1, nodes = [2], duration_seconds = 1, disk = 'new_identity'}"
    simulation = create_simulation(f"faults = [{{kind = 'join', at_epoch = 1, share = 0.2}}, {replacement}]")
    assert simulation.run_until(lambda: set(simulation.monitor.latest_state.registry) == set(range(13)) - {2})


@pytest.mark.parametrize(
    "kind", ["'pause'", "'kill'", "'partition'", "'one_way_partition'", "'degrade_link', loss_rate = 1"]
)
def test_fault_of_half_the_nodes_stops_finalization_until_it_ends(kind):
    simulation = create_simulation(f"faults = [{{kind = {kind}, at_epoch = 2, share = 0.5, duration_seconds = 200}}]")
    assert simulation.run_to_epoch(3)
    assert simulation.monitor.chain[3].time - simulation.monitor.chain[2].time > 200


def test_command_simulates_a_scenario_file(tmp_path, capsys):
    (path := tmp_path / "scenario.toml").write_text(SCENARIO)
    assert main(["cluster", "simulate", str(path), "--duration-epochs", "3", "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["has_progress"]


def list_regression_failures(capsys, name):
    main(["cluster", "simulate", str(REGRESSION_DIRECTORY / f"{name}.toml"), "--json"])
    report = json.loads(capsys.readouterr().out)
    return {invariant for invariant, *_ in report["violations"]} | (set() if report["has_progress"] else {"progress"})


@pytest.mark.slow
@pytest.mark.parametrize("name", sorted(path.stem for path in REGRESSION_DIRECTORY.glob("*.toml")))
def test_regression_scenario_keeps_the_promises_and_progress(name, capsys):
    assert list_regression_failures(capsys, name) == set()


@pytest.fixture(scope="module")
def uneven_link_report():
    arguments = ["cluster", "simulate", str(REGRESSION_DIRECTORY / "uneven-links-with-joiners.toml"), "--json"]
    with contextlib.redirect_stdout(io.StringIO()) as output:
        main([*arguments, "--seed=49"])
    report = json.loads(output.getvalue())
    assert {invariant for invariant, *_ in report["violations"]} <= {"traffic"}
    return report


@pytest.mark.slow
def test_uneven_links_with_joiners_keep_the_cap_on_another_seed(uneven_link_report):
    assert uneven_link_report["violations"] == []


def test_uneven_links_with_joiners_keep_progress_on_another_seed(uneven_link_report):
    assert uneven_link_report["has_progress"]


@pytest.mark.slow
def test_slow_group_gets_smaller_tasks_and_lengthens_neither_epochs_nor_other_tasks():
    """The slowdown is too small for a new declaration of speed."""
    scenario = replace(parse_scenario(), cpu=CpuConfig(tokens_per_second=1000), node_count=12, duration_epochs=70)
    mesh = replace(scenario.mesh, group_count=12, max_hostile_fraction=0)
    simulation = Simulation(convert_scenario(replace(scenario, mesh=mesh)))
    assert simulation.run_to_epoch(25)
    first = simulation.monitor.latest_state.assignments[-1]
    simulation.hosts[first.era.groups[0][0]].job_duration_factor = 1.3
    assert simulation.run_to_epoch(65)
    last = simulation.monitor.latest_state.assignments[-1]
    slow_size, *sizes = last.settings.task_sizes
    assert last.task_seconds < 1.25 * first.task_seconds
    assert 0.6 < slow_size / max(sizes) < 0.85 < min(sizes) / max(sizes)


def test_report_compares_the_merged_tokens_with_the_roofline_of_the_processors():
    simulation = create_simulation()
    assert simulation.run_to_epoch(10)
    report = create_report(simulation)
    assert report.roofline_tokens_per_second == pytest.approx(100 * report.group_count)
    config, settings = simulation.genesis.config, simulation.monitor.latest_state.assignments[0].settings
    shared_count = count_shared_sequences(config.model, config.training)  # Each of the first epochs has a shared batch.
    roofline = (1 - shared_count / settings.sequence_count) * report.roofline_tokens_per_second
    assert 0.9 < report.merged_tokens_per_second / roofline <= 1
