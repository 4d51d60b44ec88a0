import shutil
from pathlib import Path

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import create_plan
from loom_mesh.cli.files import write_json
from loom_mesh.cli.forecast import estimate_run


# The simulated medians of journal/exchange-planning.md.
@pytest.mark.parametrize(
    ("node_count", "payload_bytes", "measured_seconds"),
    [(64, 8000, 11), (512, 6000, 13.5), (512, 8000, 17), (1400, 4000, 16.6), (4000, 3000, 24)],
)
def test_forecast_does_not_understate_measured_epoch_times(node_count, payload_bytes, measured_seconds):
    config = RunConfig(mesh=MeshConfig(payload_bytes=payload_bytes, task_seconds=8))
    assert 0.9 < estimate_run(config, create_plan(config, node_count)).epoch_seconds / measured_seconds < 1.2


@pytest.mark.parametrize(("node_count", "setting"), [(512, "payload_bytes = 12000"), (4000, "")])
def test_plan_and_init_refuse_settings_that_exceed_the_cap_in_simulations(run_loom, node_count, setting):
    Path("large.toml").write_text(f"[mesh]\nexpected_node_count = {node_count}\n{setting}\n")
    assert run_loom("keygen --name ada --data-directory ada --advertise 192.0.2.1:7000").exit_status == 0
    for command in ("plan large.toml", "init large.toml ada/member.json --output-directory large"):
        result = run_loom(command)
        assert result.exit_status == 2 and "raise mesh.traffic_fraction" in result.stderr
    assert not Path("large").exists()


@pytest.mark.parametrize("node_count", [1, 64, 512, 1400])
def test_plan_accepts_the_defaults(run_loom, node_count):
    Path("default.toml").write_text("")
    assert run_loom(f"plan default.toml --node-count {node_count}").exit_status == 0


def test_migrate_refuses_a_config_that_overfills_the_window(run_loom, create_stored_chain):
    chain = create_stored_chain().append_epochs(1)
    shutil.copytree(chain.directory.path, "ada")
    write_json(Path("0.json"), chain.genesis.members[0])
    settings = Path("run.toml").read_text().replace("traffic_fraction = 0.8", "traffic_fraction = 0.245")
    Path("large.toml").write_text(settings + "expected_node_count = 1000\n")
    result = run_loom("migrate --device numpy ada --members 0.json --config large.toml")
    assert result.exit_status == 2 and "the busiest of 1000 nodes" in result.stderr
    assert Path("ada/genesis.json").read_bytes() == chain.directory.genesis_path.read_bytes()
