import collections
import itertools
import random
from pathlib import Path

import pytest

from loom_mesh.cli.cluster import read_scenario
from loom_mesh.cli.main import main
from loom_mesh.testbed.adversaries.catalog import BEHAVIOR_NAMES
from loom_mesh.testbed.churn import iterate_departures
from loom_mesh.testbed.cluster.demo import create_demo_scenario
from loom_mesh.testbed.cluster.disks import apply_disk_state, back_up_store
from loom_mesh.testbed.cluster.population import Population
from loom_mesh.testbed.scenario import ChurnConfig, HostileConfig, NetworkConfig, Scenario

MINIMAL = "node_count = 8\nseed = 1\nduration_epochs = 2\n"
SCENARIO_PATHS = sorted((Path(__file__).parents[3] / "scenarios").rglob("*.toml"))


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_committed_scenario_is_valid(path):
    scenario = read_scenario(path)
    assert set(scenario.hostile.behaviors) <= set(BEHAVIOR_NAMES)
    assert all(fault.at_epoch < scenario.duration_epochs for fault in scenario.faults)


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_planner_accepts_a_committed_scenario(path):
    scenario = read_scenario(path, ['data={source="synthetic",location=""}', "faults=[]"])
    assert len(Population(scenario).genesis.members) == scenario.node_count


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--node-count", "0"], "node_count=0"),
        (["--set", "churn.rate_per_huor=1"], "did you mean 'rate_per_hour'"),
        (["--set", "network.mode=kernel"], "quote strings"),
        (["--set", "mesh.final_epoch=3"], "duration_epochs"),
        (["--set", 'hostile.behaviors=["forg"]'], "unknown names ['forg']"),
        (["--set", 'faults=[{kind="kill", at_epoch=1, node_count=9}]'], "node_count=9 exceeds node_count=8"),
        (["--machine-index", "1"], "machine_index=1"),
    ],
)
def test_bad_input_is_refused_before_anything_is_written(tmp_path, capsys, arguments, expected_message):
    path = tmp_path / "scénario 1.toml"
    path.write_text(MINIMAL, encoding="utf-8-sig", newline="\r\n")
    assert main(["cluster", "run", str(path), "--output-directory", str(tmp_path / "run"), *arguments]) == 2
    assert expected_message in capsys.readouterr().err
    assert not (tmp_path / "run").exists()


def test_population_depends_on_the_seed_but_not_on_the_attack():
    def create_population(seed, hostile_share):
        network = NetworkConfig(uplink_sigma=1, outbound_only_share=0.25)
        hostile = HostileConfig(share=hostile_share)
        return Population(Scenario(node_count=20, seed=seed, duration_epochs=2, network=network, hostile=hostile))

    first, attacked, other = create_population(1, 0), create_population(1, 0.1), create_population(2, 0)
    assert first.genesis.run_id == attacked.genesis.run_id != other.genesis.run_id
    links = [[profile.link for profile in population.profiles] for population in (first, attacked, other)]
    assert links[0] == links[1] != links[2]
    assert sum(member.address is None for member in first.genesis.members) == 5
    assert sum(bool(profile.adversary) for profile in attacked.profiles) == 2


def test_churn_has_the_configured_rate_and_never_selects_a_node_that_is_down():
    churn = ChurnConfig(rate_per_hour=0.3, crash_share=0.75, disk={"intact": 3, "empty": 1})
    scenario = Scenario(node_count=100, seed=1, duration_epochs=1, time_compression=10, churn=churn)
    departures = list(itertools.takewhile(lambda departure: departure.time < 36_000, iterate_departures(scenario)))
    assert len(departures) == pytest.approx(3000, rel=0.06)
    assert sum(departure.is_crash for departure in departures) / len(departures) == pytest.approx(0.75, abs=0.03)
    assert sum(departure.disk == "empty" for departure in departures) / len(departures) == pytest.approx(0.25, abs=0.03)
    return_times = collections.defaultdict(float)
    for departure in departures:
        assert return_times[departure.slot] < departure.time
        return_times[departure.slot] = departure.return_time


def test_disk_states(tmp_path):
    store_path, generator = tmp_path / "store", random.Random(1)
    store_path.mkdir()
    (path := store_path / "data").write_bytes(b"old")
    back_up_store(store_path)
    path.write_bytes(bytes(10_000))
    apply_disk_state(store_path, "intact", generator)
    assert path.read_bytes() == bytes(10_000)
    apply_disk_state(store_path, "corrupt", generator)
    assert any(path.read_bytes()) and path.stat().st_size == 10_000
    apply_disk_state(store_path, "old", generator)
    assert path.read_bytes() == b"old"
    apply_disk_state(store_path, "empty", generator)
    assert not store_path.exists()


@pytest.mark.parametrize(("core_count", "expected_node_count"), [(1, 12), (2, 12), (8, 16), (32, 24)])
def test_demo_adapts_to_the_core_count(core_count, expected_node_count):
    scenario = create_demo_scenario(core_count, None, 16)
    assert scenario.node_count == expected_node_count
    assert scenario.mesh.group_count >= 3 > scenario.mesh.max_direct_group_count
    assert 1 <= scenario.hostile_node_count < (scenario.node_count - 1) // 3
