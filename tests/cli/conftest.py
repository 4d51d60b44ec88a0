from typing import NamedTuple

import pytest

from loom_mesh.cli.main import main

TINY_CONFIG = """\
name = "tiny run"
[model]
width = 32
hidden_width = 64
layer_count = 2
head_count = 2
sequence_length = 32
[training]
local_step_count = 2
sequences_per_step = 2
[mesh]
traffic_fraction = 0.8
payload_bytes = 2000
uplink_bits_per_second = 400_000
group_count = 1
era_epochs = 4
"""


class CommandResult(NamedTuple):
    exit_status: int
    stdout: str
    stderr: str


@pytest.fixture
def run_loom(capsys, monkeypatch, tmp_path):
    """Return a function that runs a command in a directory with a non-ASCII name and a `run.toml`."""
    directory = tmp_path / "données de l'été"
    directory.mkdir()
    (directory / "run.toml").write_text(TINY_CONFIG)
    monkeypatch.chdir(directory)
    monkeypatch.setenv("LOOM_DATA_DIRECTORY", str(directory / "default"))
    monkeypatch.delenv("LOOM_DEBUG", raising=False)

    def run(command, *arguments):
        try:
            exit_status = main([*command.split(), *map(str, arguments)])
        except SystemExit as system_exit:
            exit_status = system_exit.code
        return CommandResult(exit_status, *capsys.readouterr())

    return run
