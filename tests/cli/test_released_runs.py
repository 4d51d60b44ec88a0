"""Every release must open the data directories of the earlier ones. Add directories per format; never regenerate one.

Real nodes of genesis version 2 wrote those in `released_runs`, and that release computed each `expected.json`. The runs
include joins, evictions, audits and bans. Their keys are for tests only.
"""

import hashlib
import json
import shutil
from pathlib import Path

import msgspec
import pytest
import safetensors.numpy

from loom_mesh.cli.sources import open_any_source
from loom_mesh.migration.records import Attendance, LedgerEntry
from loom_mesh.node.data_directory import DataDirectory

ALL_RUNS = pytest.mark.parametrize("directory", ["direct_exchange", "gossip_rounds", "one_group"], indirect=True)


@pytest.fixture
def directory(request, tmp_path):
    source = Path(__file__).parent / "released_runs" / getattr(request, "param", "direct_exchange")
    directory = DataDirectory(shutil.copytree(source, tmp_path / "node"))
    directory.key_path.chmod(0o600)  # Git does not store this mode.
    return directory


@pytest.fixture
def expected(directory):
    return json.loads((directory.path / "expected.json").read_text())


def export_weight_hash(run_loom, directory, options=""):
    shutil.rmtree("model", ignore_errors=True)
    result = run_loom(f"export --device numpy --output-directory model {options}", directory.path)
    assert result.exit_status == 0, result.stderr
    tensors = safetensors.numpy.load_file("model/model.safetensors")
    return hashlib.sha256(b"".join(tensors[name].tobytes() for name in sorted(tensors))).hexdigest()[:16]


@ALL_RUNS
def test_verify_replays_the_run(directory, expected, run_loom):
    result = run_loom(f"verify --device numpy --workers 1 --run-id {expected['run_id']}", directory.path)
    assert result.exit_status == 0, result.stderr
    assert f"epoch {len(expected['weight_hashes']) - 1}, hash {expected['final_hash']}" in result.stdout
    assert f" {expected['update_count']} updates" in result.stdout


@ALL_RUNS
def test_ledger_has_the_released_registry_bans_and_credit(directory, expected):
    with open_any_source(str(directory.path), None) as run:
        ledger = run.load_ledger(run.read_latest_epoch())
    assert (ledger.registry, sorted(ledger.banned)) == (expected["registry"], expected["banned"])
    assert [account.credit for account in ledger.accounts] == expected["credits"]


@ALL_RUNS
def test_export_gives_the_released_weights(directory, expected, run_loom):
    hashes = expected["weight_hashes"]
    for epoch in (0, 3, len(hashes) - 2, len(hashes) - 1):
        assert export_weight_hash(run_loom, directory, f"--epoch {epoch}") == hashes[epoch]


@pytest.mark.parametrize("field", ["block", "body", "certificate"])
def test_verify_names_the_epoch_of_an_altered_entry(directory, run_loom, field):
    with directory.open_store() as store:
        entry, other = (msgspec.msgpack.decode(store.read_record(f"entry/{i}"), type=LedgerEntry) for i in (6, 1))
        if field == "certificate":
            entry.certificate.aggregate = other.certificate.aggregate
        elif field == "block":
            entry.block.weights_root = other.block.weights_root
        else:
            entry.body += (Attendance(1, other.certificate.aggregate),)
        store.write_batch({"entry/6": msgspec.msgpack.encode(entry)})
    result = run_loom("verify --device numpy", directory.path)
    assert result.exit_status == 1 and "epoch 6: " in result.stderr
