import csv
import io
import shutil
from pathlib import Path

import pytest

from loom_mesh.chain.records import RemoveKey, hash_public_key
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.main import main
from loom_mesh.cli.steer import SteeringFile
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.archive import LATE_PROOFS_KEY
from tests.api.test_late_proofs import finish_chain
from tests.cli.test_downloaded_run import replace_store_by_downloads
from tests.cli.test_migrate import write_operator_files


def test_migration_credits_no_task_without_a_proof(create_stored_chain, tmp_path, capsys):
    chain, paths = create_stored_chain(), [tmp_path / f"member{index}.json" for index in range(4)]
    for _ in range(2):  # Both groups merge without their commitments, so nobody can prove these tasks.
        chain.append_epoch(contributors=[(1,), (0,)])
    for path, member in zip(paths, chain.genesis.members, strict=True):
        write_json(path, member)

    def read_credits(*options):
        capsys.readouterr()
        assert main(["credits", str(chain.directory.path), *options]) == 0
        return [int(row["credit"]) for row in csv.DictReader(io.StringIO(capsys.readouterr().out))]

    assert main(["migrate", str(chain.directory.path), "--device", "numpy", "--members", *map(str, paths)]) == 0
    assert read_credits() == [0] * 4
    assert read_credits("--last-epoch", "2") == [0] * 4


def test_downloaded_run_has_the_late_credit_that_its_successor_inherited(create_stored_chain, monkeypatch, run_loom):
    chain, proof = finish_chain(create_stored_chain, monkeypatch)
    chain.archive.write_values({LATE_PROOFS_KEY: [proof]})
    write_json(Path("0.json"), chain.genesis.members[0])
    directory = DataDirectory(shutil.copytree(chain.directory.path, Path("ada")))
    expected = run_loom("credits ada").stdout
    assert run_loom("migrate --device numpy ada --members 0.json").exit_status == 0
    assert run_loom(f"credits ada --run-id {chain.run_id}").stdout == expected
    successor_rows = csv.DictReader(io.StringIO(run_loom("credits ada").stdout))  # It has no block yet.
    assert [int(row["credit"]) for row in successor_rows] == [2, 0, 0, 0]
    replace_store_by_downloads(directory)
    assert run_loom(f"credits ada --run-id {chain.run_id}").stdout == expected
    assert [int(row["credit"]) for row in csv.DictReader(io.StringIO(expected))] == [2, 0, 0, 0]


@pytest.mark.parametrize("is_inherited", [False, True])
def test_follower_reports_the_inherited_late_credit_before_its_first_start(
    create_stored_chain, monkeypatch, run_loom, is_inherited
):
    chain, proof = finish_chain(create_stored_chain, monkeypatch)
    write_json(Path("0.json"), chain.genesis.members[0])
    for name, has_proof in (("ada", is_inherited), ("bob", not is_inherited)):
        chain.archive.write_values({LATE_PROOFS_KEY: [proof] * has_proof})
        shutil.copytree(chain.directory.path, name)
    expected = run_loom("credits ada").stdout
    assert run_loom("credits bob").stdout != expected
    assert run_loom("migrate --device numpy ada --members 0.json").exit_status == 0
    assert run_loom("migrate --device numpy bob --genesis ada/genesis.json").exit_status == 0
    assert run_loom(f"credits bob --run-id {chain.run_id}").stdout == expected
    assert run_loom(f"verify bob --device numpy --workers 1 --run-id {chain.run_id}").exit_status == 0


def test_expired_account_is_removed_by_its_listed_key_hash(create_stored_chain, run_loom):
    chain = create_stored_chain().append_epochs(2)
    write_operator_files(chain)
    write_json(Path("0.json"), chain.genesis.members[0])
    shutil.copytree(chain.directory.path, "ada")
    assert run_loom("migrate --device numpy ada --members 0.json").exit_status == 0
    shutil.copy("ada/genesis.json", "genesis.json")
    row = next(row for row in csv.DictReader(io.StringIO(run_loom("credits ada").stdout)) if not row["public_key"])
    assert "needs --source" in run_loom("steer remove --number 1", row["key_hash"]).stderr
    assert "no account has the key hash" in run_loom("steer remove --source ada", "0" * 32).stderr
    result = run_loom("steer remove --source ada --output change.json", row["key_hash"])
    assert result.exit_status == 0, result.stderr
    changes = [RemoveKey(hash_public_key(key.public_key)) for key in chain.keys[1:]]
    assert read_json(Path("change.json"), SteeringFile).steering.change in changes
