"""Commands on the directory of a node that has not caught up after a restore."""

import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from loom_mesh.chain.records import list_part_digests
from loom_mesh.cli import steer
from loom_mesh.cli.files import write_json
from loom_mesh.cli.sources import open_stored_run
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.key_file import create_key_file
from loom_mesh.node.known_mesh import KnownMesh, _add_checksum

MIGRATE = "migrate --device numpy"
EXPORT = "export ada --device numpy --output-directory model"


def copy_directory(chain):
    """Create `ada`, and make the working directory that of the operator."""
    write_json(Path("genesis.json"), chain.genesis)
    write_json(Path("0.json"), chain.genesis.members[0])
    create_key_file(Path("admission.key"), hash_values("stored chain", 0))
    return DataDirectory(shutil.copytree(chain.directory.path, Path("ada")))


def record_epoch(directory, epoch):
    known = KnownMesh(read_genesis(directory).seed, epoch, bytes(32), ())
    directory.known_mesh_path.write_bytes(msgspec.json.encode(_add_checksum(known)))


OPERATOR_COMMANDS = ["invite --source ada", "admit 0.json --source ada", "steer show ada", "steer pause --source ada"]
READING_COMMANDS = [EXPORT, "credits ada", "verify ada --device numpy --workers 1"]


@pytest.mark.parametrize("command", READING_COMMANDS)
def test_store_that_lacks_recorded_epochs_has_no_latest_epoch(run_loom, create_stored_chain, command):
    directory = copy_directory(create_stored_chain().append_epochs(2))
    record_epoch(directory, 40)
    result = run_loom(command)
    assert result.exit_status == 2 and "epoch 40 was finalized" in result.stderr and not result.stdout
    record_epoch(directory, 2)
    assert (result := run_loom(command)).exit_status == 0, result.stderr


@pytest.mark.parametrize("command", OPERATOR_COMMANDS)
@pytest.mark.parametrize("epoch_count", [0, 2])
def test_operator_command_refuses_an_empty_store_and_warns_of_a_slow_copy(
    run_loom, create_stored_chain, command, epoch_count
):
    record_epoch(copy_directory(create_stored_chain().append_epochs(epoch_count)), 40)
    result = run_loom(command)
    assert (result.exit_status, bool(result.stdout)) == ((0, True) if epoch_count else (2, False))
    assert "epoch 40 was finalized" in result.stderr


@pytest.mark.parametrize("command", READING_COMMANDS)
@pytest.mark.parametrize("names_run", [False, True])
def test_retired_run_opens_after_its_later_epochs_were_discarded(run_loom, create_stored_chain, command, names_run):
    record_epoch(copy_directory(chain := create_stored_chain().append_epochs(2)), 40)
    assert run_loom(f"{MIGRATE} ada --members 0.json --discard-later-epochs").exit_status == 0
    assert (result := run_loom(command + f" --run-id {chain.run_id}" * names_run)).exit_status == 0, result.stderr


def test_only_a_stored_epoch_can_be_named(run_loom, create_stored_chain):
    record_epoch(copy_directory(create_stored_chain().append_epochs(2)), 40)
    assert "epoch 40 was finalized" in run_loom(f"{EXPORT} --epoch 30").stderr
    assert "epoch 2," in run_loom(f"{EXPORT} --epoch 2").stdout


def test_successor_that_lost_its_store_does_not_open_the_old_run_instead(run_loom, create_stored_chain):
    directory = copy_directory(chain := create_stored_chain().append_epochs(2))
    assert run_loom(f"{MIGRATE} ada --members 0.json").exit_status == 0
    record_epoch(directory, 40)
    assert "epoch 40 was finalized" in run_loom(EXPORT).stderr
    assert "epoch 2," in run_loom(f"{EXPORT} --run-id {chain.run_id}").stdout


def test_submission_waits_for_a_syncing_node_and_then_checks_the_number(run_loom, create_stored_chain, monkeypatch):
    directory = copy_directory(create_stored_chain().append_epochs(2))
    assert run_loom("steer pause --source ada --output pause.json").exit_status == 0
    monkeypatch.setattr(steer, "fetch_status", lambda *arguments: SimpleNamespace(phase="syncing"))
    result = run_loom("steer submit pause.json --data-directory ada --timeout 1")
    assert result.exit_status == 2 and "still syncing" in result.stderr and not directory.steering_path.exists()
    phases = iter(["syncing", "voting"])
    monkeypatch.setattr(steer, "fetch_status", lambda *arguments: SimpleNamespace(phase=next(phases)))
    monkeypatch.setattr(steer, "POLL_INTERVAL_SECONDS", 0)
    record_epoch(directory, 40)
    assert "epoch 40 was finalized" in run_loom("steer submit pause.json --data-directory ada").stderr
    assert next(phases, None) is None


def create_catching_up_directory(chain, weights_epoch):
    """The node has skipped to the snapshot of epoch 4, and has the entries up to 7."""
    chain.append_epochs(7)
    shutil.copytree(chain.directory.path, "complete")
    archive = chain.archive
    for epoch in (1, 2, 3, *range(weights_epoch + 1, 8)):
        archive.store.delete_blobs(list_part_digests(archive.read_entry(epoch).manifest))
    skip = archive.encode_skip(chain.tips[3].state) | {"latest_epoch": 7}
    archive.write_values(skip | {f"entry/{epoch}": None for epoch in (1, 2, 3)})
    if not weights_epoch:
        archive.store.delete_snapshot(4)
    return copy_directory(chain)


@pytest.mark.slow
@pytest.mark.parametrize("weights_epoch", [4, 5])
def test_survivor_whose_ledger_is_ahead_migrates_with_its_latest_weights(run_loom, create_stored_chain, weights_epoch):
    chain = create_stored_chain(era_epochs=64, snapshot_interval_epochs=4)
    directory = create_catching_up_directory(chain, weights_epoch)
    result = run_loom(f"{MIGRATE} ada --members 0.json")
    assert result.exit_status == 2 and f"weights only up to epoch {weights_epoch}" in result.stderr, result.stderr
    assert read_genesis(directory) == chain.genesis
    result = run_loom(f"{MIGRATE} ada --members 0.json --discard-later-epochs")
    assert result.exit_status == 0 and f"adopted from epoch {weights_epoch}" in result.stdout, result.stderr
    assert read_genesis(directory).predecessor.block_hash == chain.tip.state.block_hash  # With its keys and credit.
    assert "stored" in run_loom(f"{MIGRATE} complete --genesis ada/genesis.json").stdout
    for path in ("ada", "complete"):
        with open_stored_run(DataDirectory(Path(path))) as archive:
            weights = chain.learner.get_weights(archive.archive.read_snapshot(chain.learner, 0).checkpoint)
        np.testing.assert_equal(dict(weights), dict(chain.learner.get_weights(chain.tips[weights_epoch].checkpoint)))


def test_follower_with_later_weights_replaces_the_successor_of_a_lagging_survivor(run_loom, create_stored_chain):
    chain = create_stored_chain(era_epochs=64, snapshot_interval_epochs=4)
    directory = create_catching_up_directory(chain, 4)
    run_ids = set()
    for _ in range(2):
        assert run_loom(f"{MIGRATE} ada --members 0.json --discard-later-epochs").exit_status == 0
        run_ids.add(read_genesis(directory).run_id)
    assert len(run_ids) == 1
    for options in ("--genesis ada/genesis.json", "--members 0.json"):
        assert (result := run_loom(f"{MIGRATE} complete {options}")).exit_status == 0, result.stderr
    with open_stored_run(DataDirectory(Path("complete"))) as archive:
        weights = chain.learner.get_weights(archive.archive.read_snapshot(chain.learner, 0).checkpoint)
    np.testing.assert_equal(dict(weights), dict(chain.learner.get_weights(chain.tip.checkpoint)))


def test_follower_keeps_adopted_weights_that_are_later_than_those_of_its_old_store(run_loom, create_stored_chain):
    chain = create_stored_chain(era_epochs=64, snapshot_interval_epochs=4)
    directory = create_catching_up_directory(chain, 5)
    assert run_loom(f"{MIGRATE} ada --members 0.json --discard-later-epochs").exit_status == 0
    with directory.find_predecessor().open_store() as store:  # As if it had downloaded the successor's weights.
        store.delete_blobs(list_part_digests(chain.archive.read_entry(5).manifest))
    write_json(Path("1.json"), chain.genesis.members[1])
    assert (result := run_loom(f"{MIGRATE} ada --members 0.json 1.json")).exit_status == 0, result.stderr
    with open_stored_run(directory) as archive:
        weights = chain.learner.get_weights(archive.archive.read_snapshot(chain.learner, 0).checkpoint)
    np.testing.assert_equal(dict(weights), dict(chain.learner.get_weights(chain.tips[5].checkpoint)))


def test_survivor_without_trained_weights_does_not_migrate(run_loom, create_stored_chain):
    create_catching_up_directory(create_stored_chain(era_epochs=64), 0)
    result = run_loom(f"{MIGRATE} ada --members 0.json --discard-later-epochs")
    assert result.exit_status == 2 and "no trained weights" in result.stderr, result.stderr


def test_unused_ticket_joins_a_successor_as_the_error_advises(run_loom, create_stored_chain, monkeypatch):
    monkeypatch.setattr("loom_mesh.cli.node._run_when_allowed", lambda *arguments: None)
    directory = copy_directory(create_stored_chain().append_epochs(1))
    for command in ("keygen --data-directory new", "admit new/member.json", f"{MIGRATE} ada --members 0.json"):
        assert run_loom(command).exit_status == 0
    assert "With an unused ticket" in run_loom(f"{MIGRATE} new --genesis ada/genesis.json").stderr
    start = "node --device numpy --data-directory new"
    for options in (
        "--ticket new/member.ticket.json --genesis ada/genesis.json",
        "--ticket new/member.ticket.json",
        "",
    ):
        assert (result := run_loom(f"{start} {options}")).exit_status == 0, result.stderr
    assert read_genesis(DataDirectory(Path("new"))) == read_genesis(directory)
