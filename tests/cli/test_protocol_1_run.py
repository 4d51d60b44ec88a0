"""Real nodes of release 0.2.0 wrote `released_runs/protocol_1`, and that release wrote its export and credits.

Of five founders in two groups, node4 left and node3 was banned. node5 joined with an invitation. The run was steered,
paused and resumed, and its nodes were then killed.
"""

import shutil
from pathlib import Path

import pytest

FINAL_CHECKPOINT = "epoch 104, hash df783e3c305d6aba203e5d7390e5959a9c5c475d6b0fad6d9f0f309072ff9663"


@pytest.fixture(autouse=True)
def copy_run(run_loom):
    shutil.copytree(Path(__file__).parent / "released_runs" / "protocol_1", ".", dirs_exist_ok=True)
    for path in Path().rglob("*.key"):
        path.chmod(0o600)  # Git does not store this mode.


def test_verify_replays_the_run(run_loom):
    result = run_loom("verify --device numpy --workers 1 node0")
    assert result.exit_status == 0, result.stderr
    assert FINAL_CHECKPOINT in result.stdout
    assert "185 updates" in result.stdout


def test_credit_and_bans_are_those_of_the_release(run_loom):
    assert run_loom("credits node0").stdout.splitlines() == Path("credits.csv").read_text().splitlines()


def test_export_has_the_weights_of_the_release(run_loom):
    assert (result := run_loom("export node0 --device numpy --output-directory model")).exit_status == 0, result.stderr
    assert Path("model/model.safetensors").read_bytes() == Path("export/model.safetensors").read_bytes()


def test_export_of_the_release_verifies(run_loom):
    assert (result := run_loom("verify node0 --device numpy --model export")).exit_status == 0, result.stderr
