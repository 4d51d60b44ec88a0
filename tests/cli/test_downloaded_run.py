"""Commands on the directory of a node that joined after a migration."""

import shutil
from pathlib import Path

import pytest

from loom_mesh.cli.files import write_json
from loom_mesh.node.data_directory import DataDirectory


@pytest.mark.parametrize("command", ["verify ada", "export ada --output-directory model", "credits ada"])
def test_retired_run_without_a_store_is_no_mismatch(run_loom, create_stored_chain, command):
    chain = create_stored_chain().append_epochs(1)
    retired_run = DataDirectory(shutil.copytree(chain.directory.path, Path("ada")), chain.genesis.run_id)
    write_json(Path("0.json"), chain.genesis.members[0])
    assert run_loom("migrate --device numpy ada --members 0.json").exit_status == 0
    shutil.rmtree(retired_run.store_path)
    retired_run.genesis_path.unlink()
    result = run_loom(f"{command} --run-id {chain.genesis.run_id.hex()}")
    assert result.exit_status == 2 and "use the URL" in result.stderr
    assert run_loom(f"{command} --run-id {'0' * 64}").exit_status == 1
