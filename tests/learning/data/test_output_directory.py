import os
import subprocess
import sys
from pathlib import Path

import pytest

from loom_mesh.learning.data.output_directory import create_output_directory

KILLED_COMMAND = """
import os, pathlib, sys
from loom_mesh.learning.data.output_directory import create_output_directory
with create_output_directory(pathlib.Path(sys.argv[1])) as directory:
    for name in "ab":
        (directory / name).write_text("old")
    if sys.argv[2] == "writing":
        os._exit(9)
    os.rename = lambda *paths, rename=os.rename: (rename(*paths), os._exit(9))
"""


@pytest.mark.parametrize(("is_existing", "phase"), [(False, "writing"), (True, "writing"), (True, "renaming")])
def test_killed_command_can_be_repeated_and_leaves_nothing(tmp_path, is_existing, phase):
    output_directory = tmp_path / "result"
    if is_existing:
        output_directory.mkdir()
    assert subprocess.run([sys.executable, "-c", KILLED_COMMAND, output_directory, phase]).returncode == 9
    with create_output_directory(output_directory) as directory:
        (directory / "c").write_text("new")
    assert sorted(tmp_path.rglob("*")) == [output_directory, output_directory / "c"]


def test_second_command_is_refused_while_the_first_writes(tmp_path):
    with create_output_directory(tmp_path / "result") as directory:
        (directory / "a").write_text("first")
        with pytest.raises(FileExistsError, match="another command"), create_output_directory(tmp_path / "result"):
            pass
    assert (tmp_path / "result" / "a").read_text() == "first"


@pytest.mark.skipif(sys.platform == "win32", reason="Windows cannot sync a directory")
def test_every_file_and_directory_is_synced(tmp_path, monkeypatch):
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))
    with create_output_directory(tmp_path / "parent" / "result") as directory:
        (directory / "shards").mkdir()
        Path(directory, "shards", "a").write_text("tokens")
    assert synced_inodes >= {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))}
