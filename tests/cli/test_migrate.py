import argparse
import contextlib
import itertools
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from loom_mesh.api.client import MeshClient
from loom_mesh.api.history import RetiredRunView
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.audit_cases import SAMPLING_DELAY_EPOCHS
from loom_mesh.chain.records import AdoptWeights, ChangeTraining, Identity, Steering, list_part_digests
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.admit import list_ticket_peers
from loom_mesh.cli.files import write_json
from loom_mesh.cli.node_files import PeerList, RunFiles, check_admission, read_run_files
from loom_mesh.cli.sources import open_stored_run
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.node.data_directory import DataDirectory, RuntimeInfo
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.key_file import create_key_file
from loom_mesh.node.retired_archives import open_retired_archives
from loom_mesh.storage.archive import Archive


def migrate_chain(run_loom, chain, options="", founder_count=4, path=None):
    paths = [Path(f"member{index}.json") for index in range(founder_count)]
    for member_path, member in zip(paths, chain.genesis.members, strict=False):
        write_json(member_path, member)
    return run_loom(f"migrate --device numpy {options}", path or chain.directory.path, "--members", *paths)


@pytest.fixture
def continue_chain(run_loom, request):
    """Return a function that migrates a stored chain, which then appends to the successor."""

    def switch_chain(chain):
        assert (result := migrate_chain(run_loom, chain)).exit_status == 0, result.stderr
        chain.genesis = read_genesis(chain.directory)
        chain.archive = Archive(ChainRules(chain.genesis), chain.directory.open_store())
        request.addfinalizer(chain.archive.store.close)
        chain.tips = [chain.archive.read_snapshot(chain.learner, 0)]
        return chain

    return switch_chain


def read_first_weights(directory):
    learner = create_learner(read_genesis(directory).config, device="numpy")
    with open_stored_run(directory) as reader:
        return dict(learner.get_weights(reader.archive.read_snapshot(learner, 0).checkpoint))


def test_rehearsal_on_a_copy_has_another_run_id_and_a_repetition_has_the_same(stored_chain, run_loom):
    copy = DataDirectory(shutil.copytree(stored_chain.directory.path, Path("copy")))
    run_ids = []
    for directory in (copy, stored_chain.directory, stored_chain.directory):
        assert migrate_chain(run_loom, stored_chain, path=directory.path).exit_status == 0
        run_ids.append(read_genesis(directory).run_id)
    assert run_ids[0] != run_ids[1] == run_ids[2]


def test_repetition_of_a_failed_migration_leaves_no_second_store(stored_chain, run_loom, monkeypatch):
    def replace_file(source, target, replace_file=os.replace):
        if Path(target).name == "genesis.json":
            raise OSError("the disk is full")
        replace_file(source, target)

    with monkeypatch.context() as patch:
        patch.setattr(os, "replace", replace_file)
        assert migrate_chain(run_loom, stored_chain).exit_status == 2
    (store_path,) = stored_chain.directory.path.glob("store-*")
    assert migrate_chain(run_loom, stored_chain).exit_status == 0
    assert list(stored_chain.directory.path.glob("store-*")) == [store_path] == [stored_chain.directory.store_path]


def test_successor_of_a_finished_run_certifies_its_weights(create_stored_chain, run_loom, continue_chain, start_api):
    chain = create_stored_chain(final_epoch=2, audit_fraction=0.0).append_epochs(2)
    while not chain.tip.state.is_finished:
        chain.append_epoch(contributors=[()], body=tuple(map(chain.create_receipt, chain.tip.state.credit_periods)))
    url, path = start_api(continue_chain(chain)), chain.directory.path
    assert chain.tip.state.is_finished
    assert (result := run_loom(f"verify {url} --device numpy")).exit_status == 0, result.stderr
    assert f"--run-id {chain.run_id}" in result.stdout
    assert run_loom(f"export {url} --device numpy --output-directory model").exit_status == 0
    for source in (url, path):
        assert (result := run_loom("verify --model model", source)).exit_status == 0, result.stderr
    run_id = chain.genesis.run_id.hex()
    for source, command in itertools.product((url, path), ("verify", "verify --model model", "export --epoch 0")):
        options = "--output-directory other" * command.startswith("export")
        for epoch in (0, 3):
            arguments = f"{command} {options} --device numpy --run-id {run_id} --trusted-checkpoint {epoch}:{'a' * 64}"
            assert run_loom(arguments, source).exit_status != 0, (source, arguments)
    weights = MeshClient(url, chain.genesis.run_id.hex()).fetch_weights()
    np.testing.assert_equal(weights, read_first_weights(chain.directory))
    assert run_loom("export --device numpy --epoch 1 --output-directory earlier", path).exit_status == 0
    shutil.copy("earlier/model.safetensors", "model")
    assert run_loom("verify --model model", url).exit_status == 1


def test_export_still_verifies_after_a_migration(stored_chain, run_loom, continue_chain, start_api):
    path = stored_chain.directory.path
    assert run_loom("export --device numpy --output-directory model", path).exit_status == 0
    url = start_api(continue_chain(stored_chain).append_epochs(6))
    assert (result := run_loom("verify --model model", path)).exit_status == 0, result.stderr
    result = run_loom("verify --model model", url)
    assert result.exit_status == 2 and f"--run-id {stored_chain.run_id}" in result.stderr


@pytest.mark.parametrize(("old_depth", "new_depth"), [(2, 3), (3, 1)])
def test_other_pipeline_depth_keeps_the_weights(create_stored_chain, run_loom, old_depth, new_depth):
    chain = create_stored_chain(pipeline_depth=old_depth).append_epochs(2)
    Path("run.toml").write_text(Path("run.toml").read_text() + f"pipeline_depth = {new_depth}")
    assert migrate_chain(run_loom, chain, "--config run.toml").exit_status == 0
    np.testing.assert_equal(read_first_weights(chain.directory), dict(chain.learner.get_weights(chain.tip.checkpoint)))


@pytest.mark.skipif(not Path("/dev/fd").is_dir(), reason="pipes have no paths")
def test_config_from_a_pipe_replaces_the_data(stored_chain, run_loom):
    reader, writer = os.pipe()
    os.write(writer, Path("run.toml").read_bytes() + b"\n[data]\nseed = 77\n")
    os.close(writer)
    result = migrate_chain(run_loom, stored_chain, f"--config /dev/fd/{reader}")
    os.close(reader)
    assert read_genesis(stored_chain.directory).config.data.seed == 77, result.stderr


def test_final_epoch_of_a_config_includes_the_trained_epochs(stored_chain, run_loom):
    Path("run.toml").write_text(Path("run.toml").read_text() + "final_epoch = 5")
    assert "includes the 6 epochs" in migrate_chain(run_loom, stored_chain, "--config run.toml").stderr
    assert read_genesis(stored_chain.directory) == stored_chain.genesis


@pytest.mark.parametrize("options", [["--config run.toml"], ["", "--config run.toml"], ["--config run.toml", ""], [""]])
def test_original_final_epoch_continues_a_run_that_steering_ended_early(create_stored_chain, run_loom, options):
    chain = create_stored_chain(final_epoch=50, audit_fraction=0.0)
    steering = Steering(1, 0, ChangeTraining(final_epoch=3))
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    chain.append_epochs(2)
    while not chain.tip.state.is_finished:
        chain.append_epoch(contributors=[()], body=tuple(map(chain.create_receipt, chain.tip.state.credit_periods)))
    Path("run.toml").write_text(Path("run.toml").read_text() + "final_epoch = 50")
    for item in options:
        assert (result := migrate_chain(run_loom, chain, item)).exit_status == 0, result.stderr
    state = read_genesis(chain.directory).inherited_state
    assert (state.is_finished, state.controls[-1].final_epoch) == ((False, 50) if any(options) else (True, 3))


def test_migration_performs_an_upcoming_adoption(stored_chain, run_loom):
    chain = stored_chain
    steering = Steering(1, 0, AdoptWeights(2, chain.archive.read_weights_root(2)))
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    assert "adopted from epoch 2" in migrate_chain(run_loom, chain).stdout
    expected_weights = dict(chain.learner.get_weights(chain.tips[2].checkpoint))
    np.testing.assert_equal(read_first_weights(chain.directory), expected_weights)


@pytest.mark.slow
def test_pruned_deltas_prevent_neither_a_migration_nor_an_export_of_the_old_run(stored_chain, run_loom):
    chain = stored_chain
    command = f"export --device numpy --run-id {chain.run_id} --epoch 3 --output-directory"
    assert run_loom(command, "before", chain.directory.path).exit_status == 0
    for epoch in range(2, 7):
        chain.archive.store.delete_blobs(list_part_digests(chain.archive.read_entry(epoch).manifest))
    assert migrate_chain(run_loom, chain).exit_status == 0
    np.testing.assert_equal(read_first_weights(chain.directory), dict(chain.learner.get_weights(chain.tip.checkpoint)))
    assert run_loom(command, "after", chain.directory.path).exit_status == 0
    assert Path("after/model.safetensors").read_bytes() == Path("before/model.safetensors").read_bytes()


@pytest.mark.parametrize("has_store", [True, False])
@pytest.mark.parametrize("follows_each", [True, False])
def test_offline_node_or_key_backup_follows_two_migrations(
    stored_chain, run_loom, continue_chain, has_store, follows_each
):
    chain, ignore = stored_chain, None if has_store else shutil.ignore_patterns("store")
    offline = DataDirectory(shutil.copytree(chain.directory.path, Path("offline"), ignore=ignore))
    for path in (Path("first.json"), Path("second.json")):
        write_json(path, continue_chain(chain).append_epochs(1).genesis)
    for path in ["first.json"] * follows_each + ["second.json"]:
        assert (result := run_loom("migrate --device numpy offline --genesis", path)).exit_status == 0, result.stderr
    assert read_genesis(offline) == chain.genesis
    assert "is no successor" in run_loom("migrate offline --genesis first.json").stderr
    assert run_loom(f"credits offline --run-id {chain.run_id}").exit_status == (0 if has_store else 2)


def test_accounts_and_unused_tickets_stay_admitted_after_two_migrations(stored_chain, run_loom, continue_chain):
    chain, key, run_id = stored_chain, NodeKey(bytes(range(32))), stored_chain.genesis.run_id
    ticket = create_ticket(run_id, chain.keys[0], Identity(key.public_key, key.transport_key, ""), 0, run_id)
    write_json(chain.directory.ticket_path, ticket)
    assert migrate_chain(run_loom, continue_chain(chain).append_epochs(1), founder_count=3).exit_status == 0
    files = read_run_files(argparse.Namespace(ticket=None, genesis=None, run_id=None), chain.directory)
    check_admission(files, key)
    check_admission(RunFiles(files.genesis, None, PeerList()), chain.keys[3])
    with pytest.raises(ValueError, match="not in the genesis"):
        check_admission(RunFiles(files.genesis, None, PeerList()), key)


@pytest.mark.parametrize("command", ["invite", "admit member0.json", "steer pause"])
def test_operator_commands_refuse_the_retired_run(stored_chain, run_loom, command):
    write_json(Path("genesis.json"), stored_chain.genesis)
    migrate_chain(run_loom, stored_chain)
    result = run_loom(f"{command} --source", stored_chain.directory.path)
    assert result.exit_status == 2 and "was migrated" in result.stderr


def test_mistyped_key_is_not_removed(stored_chain, run_loom):
    write_json(Path("genesis.json"), stored_chain.genesis)
    run_loom("steer keygen admission.key")
    key = stored_chain.keys[1].public_key
    result = run_loom("steer remove --number 1", (key[:-1] + bytes([key[-1] ^ 1])).hex())
    assert result.exit_status == 2 and "is not a public key" in result.stderr
    assert run_loom("steer remove --number 1", key.hex()).exit_status == 0


def write_operator_files(chain):
    write_json(Path("genesis.json"), chain.genesis)
    create_key_file(Path("admission.key"), hash_values("stored chain", 0))


def test_altered_member_file_founds_no_successor(stored_chain, run_loom):
    member = stored_chain.genesis.members[0]
    write_json(Path("member.json"), replace(member, identity=replace(member.identity, transport_key=bytes(32))))
    result = run_loom("migrate --device numpy", stored_chain.directory.path, "--members", "member.json")
    assert result.exit_status == 2 and "possession_proof" in result.stderr


def test_node_that_skipped_old_entries_can_invite_and_migrate(stored_chain, run_loom):
    chain = stored_chain
    skip = chain.archive.encode_skip(chain.tips[3].state) | {"latest_epoch": 6}
    chain.archive.write_values(skip | {f"entry/{epoch}": None for epoch in (1, 2, 3)})
    write_operator_files(chain)
    assert (result := run_loom("invite --source", chain.directory.path)).exit_status == 0, result.stderr
    assert (result := migrate_chain(run_loom, chain)).exit_status == 0, result.stderr


def test_member_files_that_differ_in_their_suffix_get_different_tickets(stored_chain, run_loom):
    write_operator_files(stored_chain)
    for index in (1, 2):
        write_json(Path(f"member.json.{index}"), stored_chain.genesis.members[index])
    assert run_loom("admit member.json.1 member.json.2").exit_status == 0
    assert len(list(Path().glob("*.ticket.json"))) == 2


def test_no_ticket_is_issued_without_a_registered_peer(stored_chain):
    with pytest.raises(ValueError, match="knows no address of a registered node"):
        list_ticket_peers(stored_chain.genesis, replace(stored_chain.tip.state, registry=()), None)


def test_invitation_file_in_utf_16_is_refused_with_the_cause(run_loom):
    Path("invitation.txt").write_text("loom1-abc", encoding="utf-16")
    assert "save it as UTF-8" in run_loom("node --invitation invitation.txt").stderr


def test_successor_node_serves_the_retired_run(stored_chain, run_loom, continue_chain, start_api, request):
    last_state, resources = stored_chain.tip.state, contextlib.ExitStack()
    request.addfinalizer(resources.close)
    url = start_api(continue_chain(stored_chain))
    archives = open_retired_archives(stored_chain.directory, resources)
    stored_chain.find_retired_run = lambda run_id: RetiredRunView(
        archives[run_id],
        last_state.epoch,
        last_state.history_peaks,
        lambda *_: False,
    )
    verification = run_loom(f"verify {url} --run-id {stored_chain.run_id} --device numpy --workers 1")
    assert verification.exit_status == 0 and last_state.block_hash.hex() in verification.stdout
    result = run_loom(f"export {url} --run-id {stored_chain.run_id} --epoch 3 --output-directory model --device numpy")
    assert result.exit_status == 0, result.stderr


def test_steer_show_checks_the_trusted_checkpoint(stored_chain, run_loom):
    command = f"steer show --trusted-checkpoint 3:{stored_chain.tips[2].state.block_hash.hex()}"
    assert run_loom(command, stored_chain.directory.path).exit_status == 1


@pytest.mark.parametrize("audit_fraction", [0.0, 1.0])
def test_migration_prints_a_notice_for_pending_audits(create_stored_chain, run_loom, audit_fraction):
    chain = create_stored_chain(audit_fraction=audit_fraction).append_epochs(5 + SAMPLING_DELAY_EPOCHS)
    pending_count = len(chain.tip.state.audits.pending)
    result = migrate_chain(run_loom, chain)
    assert result.exit_status == 0, result.stderr
    assert ("Audit: " in result.stdout) == bool(pending_count) == bool(audit_fraction)
    assert "ALARM" not in result.stdout
    if pending_count:
        assert f"{pending_count} sampled audits" in result.stdout
        command = result.stdout.split("`")[-2].removeprefix("loom ").replace("DATA_DIRECTORY", "")
        verification = run_loom(f"{command} --device numpy --workers 1", chain.directory.path)
        assert verification.exit_status == 0 and chain.tip.state.block_hash.hex() in verification.stdout


def test_node_that_missed_two_migrations_of_release_0_2_0_is_told_which_genesis_to_follow(
    stored_chain, run_loom, continue_chain
):
    chain = stored_chain
    offline = DataDirectory(shutil.copytree(chain.directory.path, Path("offline")))
    first = continue_chain(chain).append_epochs(1).genesis
    second = continue_chain(chain).genesis
    second = replace(second, predecessor=replace(second.predecessor, earlier_run_ids=()))  # As in 0.2.0.
    write_json(Path("second.json"), second)
    result, name = run_loom("migrate offline --genesis second.json"), f"genesis-{first.run_id[:8].hex()}.json"
    assert result.exit_status == 2 and name in result.stderr and "is no successor" not in result.stderr
    for path in (chain.directory.path / name, "second.json"):
        assert (result := run_loom("migrate --device numpy offline --genesis", path)).exit_status == 0, result.stderr
    assert read_genesis(offline) == second


def test_ticket_names_a_node_with_misses_that_runs_in_the_source_directory(stored_chain):
    genesis, directory, member = stored_chain.genesis, stored_chain.directory, stored_chain.genesis.members[2]
    state = replace(stored_chain.tip.state, missed_heartbeats=dict.fromkeys(range(4), EVICTION_MISS_COUNT))
    info = RuntimeInfo(1, "127.0.0.1:3", None, member.identity.public_key.hex(), stored_chain.run_id)
    with directory.publish_runtime_info(info):
        with directory.hold_lock():
            assert list_ticket_peers(genesis, state, str(directory.path)).entries[0][1] == member.address
        with pytest.raises(ValueError, match="have stopped answering"):  # The node was killed.
            list_ticket_peers(genesis, state, str(directory.path))


@pytest.mark.parametrize("is_finished", [True, False])
def test_migration_withdraws_an_adoption_after_the_end_of_training(create_stored_chain, run_loom, is_finished):
    chain = create_stored_chain(final_epoch=6, audit_fraction=0.0).append_epochs(3)
    steering = Steering(1, 100, AdoptWeights(2, chain.archive.read_weights_root(2)))
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    chain.append_epochs(2 * is_finished)
    while is_finished and not chain.tip.state.is_finished:
        chain.append_epoch(contributors=[()], body=tuple(map(chain.create_receipt, chain.tip.state.credit_periods)))
    assert "Withdrawn" in migrate_chain(run_loom, chain).stdout
    np.testing.assert_equal(read_first_weights(chain.directory), dict(chain.learner.get_weights(chain.tip.checkpoint)))


@pytest.mark.parametrize("field", ["block_hash", "credit", "accounts"])
def test_follower_refuses_an_inheritance_that_contradicts_its_store(stored_chain, run_loom, continue_chain, field):
    offline = DataDirectory(shutil.copytree(stored_chain.directory.path, Path("offline")))
    genesis = continue_chain(stored_chain).genesis
    account, *others = (link := genesis.predecessor).accounts
    changes = {
        "block_hash": {"block_hash": bytes(32)},
        "credit": {"accounts": (replace(account, credit=account.credit + 1000), *others)},
        "accounts": {"accounts": tuple(others)},
    }
    write_json(Path("edited.json"), replace(genesis, predecessor=replace(link, **changes[field])))
    result = run_loom("migrate --device numpy offline --genesis edited.json")
    assert result.exit_status != 0 and "contradicts the stored run" in result.stderr
    assert read_genesis(offline).predecessor is None
