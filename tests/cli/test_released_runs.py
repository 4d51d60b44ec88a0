"""Every release must open the data directories of the earlier ones. Add directories per format; never regenerate one.

Real nodes of genesis version 2 wrote those in `released_runs`, and that release computed each `expected.json`. The runs
include joins, evictions, audits and bans. Their keys are for tests only.
"""

import contextlib
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.genesis import create_member
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.files import write_json
from loom_mesh.cli.sources import open_any_source
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.exact.numpy_backend import NumpyBackend
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import use_vote_log
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.key_file import create_key_file
from loom_mesh.storage.interface import VOTE_LOG_KEY
from loom_mesh.stored_runs.genesis_2 import released_run
from loom_mesh.stored_runs.genesis_2.reader import Genesis2Reader
from loom_mesh.stored_runs.genesis_2.records import Attendance, LedgerEntry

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
        ledger = run.run.load_ledger(run.read_latest_epoch())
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


def test_node_names_the_migration(directory, run_loom):
    result = run_loom("node --data-directory", directory.path)
    assert result.exit_status == 2 and "loom migrate" in result.stderr


@ALL_RUNS
def test_successor_keeps_weights_keys_and_credit_and_the_old_run_stays_whole(directory, expected, run_loom):
    result = run_loom("migrate --device numpy", directory.path)
    assert result.exit_status == 0, result.stderr
    assert "needs no migration" in run_loom("migrate", directory.path).stdout
    with open_any_source(str(directory.path), expected["run_id"]) as run:
        old_keys = [account.identity[0] for account in run.run.load_ledger(run.read_latest_epoch()).accounts]
    genesis = read_genesis(directory)
    assert [member.identity.public_key for member in genesis.members] == [old_keys[i] for i in expected["registry"]]
    accounts = list_all_accounts(ChainRules(genesis).create_initial_state())
    assert {item.key_hash: (item.credit, item.is_banned) for item in accounts} == {
        hash_public_key(key): (expected["credits"][i], i in expected["banned"]) for i, key in enumerate(old_keys)
    }
    assert export_weight_hash(run_loom, directory) == expected["weight_hashes"][-1]
    old_weights = safetensors.numpy.load_file("model/model.safetensors")
    export_weight_hash(run_loom, directory, f"--run-id {genesis.run_id.hex()}")
    for name, weight in safetensors.numpy.load_file("model/model.safetensors").items():
        assert np.abs(weight - old_weights[name]).max() <= np.abs(weight).max() / 2**11  # Rounding to 16 bits.


@pytest.mark.slow
def test_migration_that_crashes_at_any_sync_loses_nothing_and_can_be_repeated(
    directory, expected, run_loom, monkeypatch
):
    genesis_ids = set()
    for crash_index in itertools.count():
        copy, sync_indices = (
            DataDirectory(shutil.copytree(directory.path, Path(f"node{crash_index}"))),
            itertools.count(),
        )
        crashed = DataDirectory(Path(f"crashed{crash_index}"))

        def copy_at_crash(descriptor, copy=copy, crashed=crashed, sync_indices=sync_indices, crash_index=crash_index):
            if next(sync_indices) == crash_index:
                shutil.copytree(copy.path, crashed.path)

        with monkeypatch.context() as patch:
            patch.setattr(os, "fsync", copy_at_crash)
            assert run_loom("migrate --device numpy", copy.path).exit_status == 0
        if not crashed.path.exists():
            break
        assert export_weight_hash(run_loom, crashed) == expected["weight_hashes"][-1]
        uninterrupted_genesis, has_store = read_genesis(copy), any(crashed.path.glob("store-*"))
        shutil.rmtree(copy.path)
        crashed.path.rename(copy.path)
        assert run_loom("migrate --device numpy", copy.path).exit_status == 0
        genesis = read_genesis(copy)  # Each copy has its own seed, and nothing else may differ.
        assert genesis.run_id == uninterrupted_genesis.run_id or not has_store
        weight_hash = export_weight_hash(run_loom, copy, f"--run-id {genesis.run_id.hex()}")
        genesis_ids.add((msgspec.structs.replace(genesis, seed=b"").run_id, weight_hash))
    assert crash_index >= 6 and len(genesis_ids) == 1


@pytest.mark.parametrize("command", ["credits", "steer show"])
def test_successor_without_a_block_shows_its_inherited_state(directory, run_loom, command):
    assert run_loom("migrate --device numpy", directory.path).exit_status == 0
    assert (result := run_loom(command, directory.path)).exit_status == 0, result.stderr


def test_node_that_stopped_earlier_can_replace_its_own_successor(directory, run_loom):
    behind = DataDirectory(shutil.copytree(directory.path, Path("behind")))
    with behind.open_store() as store:
        store.write_batch({"latest_epoch": msgspec.msgpack.encode(6), "entry/7": b""})
    for item in (directory, behind):
        assert run_loom("migrate --device numpy", item.path).exit_status == 0
    assert read_genesis(behind) != read_genesis(directory)
    result = run_loom("migrate --device numpy behind --genesis", directory.genesis_path)
    assert "will download" in result.stdout and read_genesis(behind) == read_genesis(directory)


@pytest.mark.slow
@pytest.mark.parametrize("has_vote_logs", [True, False])
def test_successor_after_a_lost_quorum_trains_on_although_a_founder_lacks_the_weights(
    stored_chain, run_loom, reserve_port, has_vote_logs
):
    """A key without a log may be the backup of a founder that has voted in the successor, so it needs --first-start."""
    directories = [stored_chain.directory, DataDirectory(Path("empty"))]
    write_json(directories[1].genesis_path, stored_chain.genesis)
    directories[1].open_store().close()
    for index, directory in enumerate(directories):
        key = NodeKey(create_key_file(directory.key_path, hash_values("stored chain", index)))
        if has_vote_logs:
            with directory.open_store() as store, use_vote_log(directory, store):
                store.write_batch({VOTE_LOG_KEY: msgspec.msgpack.encode(VoteLog(7))})
        write_json(Path(f"{index}.json"), create_member(key, f"node{index}", ("127.0.0.1", reserve_port())))
    result = run_loom("migrate --config run.toml --device numpy", directories[0].path, "--members", "0.json", "1.json")
    assert result.exit_status == 0, result.stderr
    results = [result, run_loom("migrate --device numpy empty --genesis", directories[0].genesis_path)]
    for directory, result in zip(directories, results, strict=True):
        assert (result.exit_status, "--first-start" in result.stdout) == (0, not has_vote_logs)
        if not has_vote_logs:
            assert run_loom("keygen --reuse-key --first-start --data-directory", directory.path).exit_status == 0
    with contextlib.ExitStack() as cleanup:
        for directory in directories:
            options = ["--no-api", "--device", "numpy", "--threads", "1", "--data-directory", directory.path]
            process = cleanup.enter_context(subprocess.Popen([sys.executable, "-m", "loom_mesh", "node", *options]))
            cleanup.callback(process.kill)
        genesis, deadline = read_genesis(directories[0]), time.monotonic() + 120
        archive = cleanup.enter_context(open_any_source("empty", genesis.run_id.hex())).archive
        while archive.read_latest_epoch() < 4:
            assert time.monotonic() < deadline and process.poll() is None
            time.sleep(0.1)
        checkpoint = archive.read_snapshot(create_learner(genesis.config, device="numpy"), 0).checkpoint
    np.testing.assert_equal(dict(checkpoint.tensors), dict(stored_chain.tip.checkpoint.tensors))
    assert run_loom("verify empty --last-epoch 3 --device numpy --workers 1").exit_status == 0


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("directory", ["diverged"], indirect=True)
def test_overflow_is_not_reported_as_a_mismatch(directory, run_loom, monkeypatch):
    monkeypatch.setattr(released_run, "OverflowBackend", NumpyBackend)  # As for a run from another kind of device.
    result = run_loom("verify --device numpy", directory.path)
    assert (result.exit_status, "epoch 2 cannot be replayed" in result.stderr) == (2, True)
    assert run_loom("verify --device numpy --last-epoch 1", directory.path).exit_status == 0


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("directory", ["diverged", "diverged_update"], indirect=True)
def test_verify_replays_an_overflow(directory, run_loom):
    result = run_loom("verify --device numpy", directory.path)
    assert result.exit_status == 0 and "12 certificates" in result.stdout, result.stderr
    assert run_loom("export --device numpy --epoch 3 --output-directory model", directory.path).exit_status == 0


def test_weights_of_a_diverged_run_are_saturated(directory, run_loom, monkeypatch, caplog):
    load_weights = Genesis2Reader.load_weights

    def load_diverged_weights(*arguments):
        result = load_weights(*arguments)
        weights = {name: item.copy() for name, item in result.weights.items()}
        next(iter(weights.values())).flat[:2] = 1.8e9, float("nan")
        return result._replace(weights=weights)

    monkeypatch.setattr(Genesis2Reader, "load_weights", load_diverged_weights)
    assert (result := run_loom("migrate --device numpy", directory.path)).exit_status == 0, result.stderr
    assert "2 weights are limited" in caplog.text
