import contextlib
import json
import sqlite3
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli import steer
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.node.key_file import create_key_file
from loom_mesh.storage.disk import DATABASE_NAME


@pytest.fixture(params=["directory", "url"])
def source(request, stored_chain, start_api):
    return start_api(stored_chain) if request.param == "url" else stored_chain.directory.path


def flip_stored_bit(chain, table, content):
    with contextlib.closing(sqlite3.connect(chain.directory.store_path / DATABASE_NAME)) as database, database:
        ((row_id, value),) = database.execute(f"SELECT rowid, value FROM {table} WHERE instr(value, ?)", (content,))
        damaged = value.replace(content, content[:-1] + bytes([content[-1] ^ 1]))
        database.execute(f"UPDATE {table} SET value = ? WHERE rowid = ?", (damaged, row_id))


@pytest.mark.slow
def test_intact_chain_verifies_replays_and_exports(run_loom, stored_chain, source):
    result = run_loom("verify --device numpy --workers 1", source, "--run-id", stored_chain.run_id)
    assert (result.exit_status, "12 updates" in result.stdout) == (0, True)
    result = run_loom("replay --device numpy --workers 1 --epoch 3 --group 1 --sketch", source)
    assert stored_chain.archive.read_entry(3).manifest[1].commitments[0][1].hex() in result.stdout
    for epoch in (0, 3, 5):
        run_loom(f"export --device numpy --epoch {epoch} --output-directory model{epoch}", source)
        head = safetensors.numpy.load_file(f"model{epoch}/model.safetensors")["lm_head.weight"]
        np.testing.assert_array_equal(
            head, stored_chain.learner.get_weights(stored_chain.tips[epoch].checkpoint)["head"]
        )


def test_verify_names_the_epoch_of_a_changed_certificate(run_loom, stored_chain, source):
    store, signature = stored_chain.archive.store, stored_chain.archive.read_entry(3).certificate.aggregate.signature
    if isinstance(source, Path):
        flip_stored_bit(stored_chain, "records", signature)
    else:  # An honest node does not serve a record with an invalid checksum.
        changed = signature[:-1] + bytes([signature[-1] ^ 1])
        store.write_batch({"entry/3": store.read_record("entry/3").replace(signature, changed)})
    result = run_loom("verify --device numpy", source)
    assert (result.exit_status, "error: epoch 3: " in result.stderr) == (1, True)


def test_verify_names_the_epoch_of_a_changed_delta(run_loom, stored_chain, source, monkeypatch):
    part = stored_chain.archive.read_blob(5, stored_chain.archive.read_entry(5).manifest[1].digest)
    if isinstance(source, Path):
        flip_stored_bit(stored_chain, "blobs", part)
    else:  # An honest node would recompute a part that is damaged on its disk.
        read_blob, changed = stored_chain.archive.store.read_blob, part[:-1] + bytes([part[-1] ^ 1])
        monkeypatch.setattr(stored_chain.archive.store, "read_blob", lambda key: read_blob(key).replace(part, changed))
    result = run_loom("verify --device numpy", source)
    assert (result.exit_status, "error: epoch 5: " in result.stderr) == (1, True)
    assert ("verify its URL" in result.stderr) == isinstance(source, Path)


def test_verify_does_not_take_a_corrupt_database_for_an_empty_one(run_loom, stored_chain):
    stored_chain.archive.store.close()
    path = stored_chain.directory.store_path / DATABASE_NAME
    path.write_bytes(path.read_bytes()[:4096].ljust(path.stat().st_size, b"\xff"))  # The first page holds the schema.
    result = run_loom("verify --device numpy", stored_chain.directory.path)
    assert (result.exit_status, "is corrupt; `loom node` replaces it" in result.stderr) == (2, True)


def test_verify_names_the_epoch_of_a_changed_snapshot(run_loom, stored_chain):
    (path,) = (stored_chain.directory.store_path / "files").iterdir()
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    result = run_loom("verify --device numpy", stored_chain.directory.path)
    assert (result.exit_status, "error: epoch 4: the stored snapshot" in result.stderr) == (1, True)


@pytest.mark.parametrize("command", ["verify", "replay --epoch 2 --group 1"])
def test_forged_update_fails(run_loom, create_stored_chain, command):
    chain = create_stored_chain().append_epochs(1)
    chain.append_epoch(forged_group=1)
    result = run_loom(f"{command} --device numpy --workers 1", chain.directory.path)
    assert result.exit_status == 1
    assert "error: epoch 2: " in result.stderr and "group 1" in result.stderr


def test_requests_outside_the_chain_are_refused(run_loom, stored_chain):
    for command, exit_status, expected in [
        ("verify --run-id 00", 1, f"holds run {stored_chain.run_id}"),
        ("verify --last-epoch 7", 2, "epoch=7 is after the source's finalized_epoch=6"),
        ("replay --group 2", 2, "group=2 must be below the group_count=2 of epoch=6"),
    ]:
        result = run_loom(command, stored_chain.directory.path)
        assert (result.exit_status, expected in result.stderr) == (exit_status, True), result


def test_successor_run_starts_from_the_exported_weights(run_loom, stored_chain):
    weights_hash = run_loom(
        "export --device numpy --output-directory data", stored_chain.directory.path
    ).stdout.split()[-1]
    Path("data/code.py").write_text("value = 1\n" * 10_000)
    data_table = '[data]\nsource = "directory"\nlocation = "data"\n'
    config = f'initial_weights_hash = "{weights_hash}"\n{Path("run.toml").read_text()}{data_table}'
    run_loom("keygen --advertise 127.0.0.1:7470")
    for old, new, expected in [
        (weights_hash, "0" * 64, f"has SHA-256 {weights_hash}"),
        ("hidden_width = 64", "hidden_width = 96", "has shape (32, 64); the run's model has (32, 96)"),
        ("layer_count = 2", "layer_count = 1", "which the run's model lacks"),
        (data_table, "", "requires a data.location"),
    ]:
        Path("run.toml").write_text(config.replace(old, new))
        assert expected in run_loom("init run.toml default/member.json").stderr
    Path("run.toml").write_text(config)
    assert run_loom("init run.toml default/member.json").exit_status == 0
    Path("data").rename("copy")
    learner = create_learner(read_json(Path("genesis.json"), Genesis).config, "copy", "numpy")
    np.testing.assert_equal(
        dict(learner.get_weights(learner.create_initial_checkpoint())),
        dict(learner.get_weights(stored_chain.tip.checkpoint)),
    )


def test_port_above_65535_does_not_wrap_around(run_loom, create_stored_chain, start_api):
    origin, _, port = start_api(create_stored_chain()).rpartition(":")
    assert "Port out of range" in run_loom("status", f"{origin}:{int(port) + 2**16}").stderr


def test_status_explains_a_stall_and_escapes_control_characters(run_loom, create_stored_chain, start_api):
    chain = create_stored_chain()
    chain.status_fields = {"name": "\x1b[2Jada", "stall_reason": "no quorum", "credit_refusals": {4: "too late"}}
    chain.status_fields |= {"votes_held": 2, "votes_needed": 3}
    url = start_api(chain)
    output = run_loom("status", url).stdout
    for expected in (r"\x1b[2Jada", "no quorum", "epoch 4: too late", "2 held, 3 needed"):
        assert expected in output
    assert json.loads(run_loom("status --json", url).stdout)["votes_held"] == 2


def test_interrupted_submission_says_that_the_change_stays_active(run_loom, stored_chain, monkeypatch):
    def interrupt_wait(seconds):
        raise KeyboardInterrupt

    write_json(Path("genesis.json"), stored_chain.genesis)
    create_key_file(Path("admission.key"))
    monkeypatch.setattr(steer, "explain_refusal", lambda *arguments: None)
    monkeypatch.setattr(steer, "time", SimpleNamespace(monotonic=lambda: 0, sleep=interrupt_wait))
    assert run_loom("steer pause --number 1").exit_status == 0
    result = run_loom("steer submit steering-1.json --data-directory", stored_chain.directory.path)
    assert (result.exit_status, stored_chain.directory.steering_path.exists()) == (130, True)
    assert "can still take effect" in result.stderr
