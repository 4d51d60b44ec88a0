"""Commands name a file that this user may not write, and the remedy."""

import os
import shutil
import subprocess
import sys

import pytest

pytestmark = pytest.mark.skipif(sys.platform == "win32", reason="it sets POSIX modes and owners")


def run_unprivileged(*arguments):
    """Without these capabilities, file permissions also apply to root."""
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner", "--inh-caps=-all"]
    if os.getuid() == 0 and not shutil.which("setpriv"):
        pytest.skip("root needs setpriv")
    command = [*prefix * (os.getuid() == 0), sys.executable, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    return result.returncode, result.stdout + result.stderr


def run_access_check(directory):
    _, output = run_unprivileged("-m", "loom_mesh", "doctor", "--device=numpy", "--data-directory", directory.path)
    return next(line for line in output.splitlines() if " access " in line)


def open_store(directory):
    code = "import pathlib, sys; from loom_mesh.storage.disk import DiskStore; DiskStore(pathlib.Path(sys.argv[1]))"
    return run_unprivileged("-c", code, directory.store_path)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["events.jsonl", "store/files", "store/index.sqlite3"])
def test_read_only_file_is_named(run_loom, create_stored_chain, name):
    directory = create_stored_chain().directory
    (path := directory.path / name).touch()
    path.chmod(0o500)
    line = run_access_check(directory)
    assert line.startswith("FAIL") and f"{name}: its mode is 500; run `chmod" in line
    if name.startswith("store"):
        exit_status, output = open_store(directory)
        assert exit_status and f"{name}: its mode is 500" in output and "MiB free" not in output


@pytest.mark.slow
@pytest.mark.skipif(sys.platform == "win32" or os.getuid() != 0, reason="only root can change an owner")
def test_foreign_owner_matters_only_for_the_files_of_the_store(run_loom, create_stored_chain):
    directory = create_stored_chain().directory
    (path := directory.store_path / "lost+found").mkdir(0o700)
    os.chown(path, 65534, 65534)
    assert run_access_check(directory).startswith("ok") and open_store(directory)[0] == 0
    os.chown(directory.store_path, 65534, 65534)
    line = run_access_check(directory)
    assert line.startswith("FAIL") and "owner is user 65534" in line and "chown -R 0" in line
    assert "owner is user 65534" in open_store(directory)[1]
