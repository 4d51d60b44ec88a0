"""The last block of an upgraded run determines its successor, and no peer can forge the proofs of either."""

import argparse
import errno
import shutil
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.audit_records import AuditCase, AuditState
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.records import (
    AdoptWeights,
    Aggregate,
    Certificate,
    ChangeTraining,
    Kind,
    Presence,
    Profile,
    Steering,
    Topic,
    Upgrade,
)
from loom_mesh.chain.signing import build_operation_message, build_vote_message
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.files import write_json
from loom_mesh.cli.migration import upgrade
from loom_mesh.cli.steering_changes import describe_withdrawn_steering
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS
from loom_mesh.learning.data.config import DataUnavailableError
from loom_mesh.migration.live import inherit_current_run
from loom_mesh.migration.upgrade import (
    OutdatedLedgerError,
    SuccessorStart,
    derive_upgraded_genesis,
    encode_run_end,
    set_weights_root,
    verify_run_end,
    verify_successor_start,
)
from loom_mesh.node import first_start
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.key_file import create_key_file, read_key_file
from loom_mesh.node.network_setup import read_network_state, store_port
from loom_mesh.node.releases import ActiveRelease, Release, write_release_file
from loom_mesh.node.upgrade_records import RecordKind, UpgradeRecords
from loom_mesh.node.vote_store import create_initial_log
from loom_mesh.storage.interface import VOTE_LOG_KEY, StorageError

NAMES = ("ada", "bob", "cyd", "dee", "eve", "fay", "gus")


def create_steering(chain, change, epoch=0):
    steering = Steering(chain.tip.state.steering_count + 1, epoch, change)
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    return replace(steering, signatures=((0, signature),))


def create_presence(chain, node_id, protocol_version, prepared_epoch=0):
    presence = Presence(
        node_id, chain.tip.state.epoch, b"", Profile(protocol_version=protocol_version, prepared_epoch=prepared_epoch)
    )
    message = build_operation_message(chain.genesis.run_id, presence)
    return replace(presence, signature=chain.keys[node_id].sign_message(message))


def encode_latest_block(chain, epoch=None):
    epoch = epoch or chain.tip.state.epoch
    return encode_run_end(chain.tips[epoch - 1].state, chain.archive.read_entry(epoch))


@pytest.fixture
def ended_chain(create_stored_chain):
    """An adoption is scheduled, node 0 is not ready, and node 1 withdraws its readiness in the last block."""
    chain = create_stored_chain(names=NAMES, audit_fraction=0.0).append_epochs(1)
    chain.append_epoch(body=(create_steering(chain, AdoptWeights(1, chain.archive.read_weights_root(1)), epoch=50),))
    presences = [create_presence(chain, node_id, 5, prepared_epoch=1) for node_id in range(1, len(NAMES))]
    chain.append_epoch(body=(create_steering(chain, Upgrade(5, "9.1")), *presences))
    chain.append_epoch(body=(create_presence(chain, 1, 0),))
    return chain


def derive_genesis(chain):
    rules = chain.archive.rules
    return derive_upgraded_genesis(rules, verify_run_end(rules, encode_latest_block(chain), chain.tips[0].state))


def test_founders_are_the_nodes_that_the_last_block_counted(ended_chain):
    successor = derive_genesis(ended_chain)
    assert tuple(member.identity.name for member in successor.members) == NAMES[1:]
    assert successor.founder_addresses == ended_chain.genesis.founder_addresses
    assert (successor.predecessor.adoption.source_epoch, successor.inherited_state.is_finished) == (1, False)
    assert derive_genesis(ended_chain).run_id == successor.run_id


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unready nodes are no founders, and misses lag crashes")
def test_successor_starts_despite_as_many_recent_crashes_as_the_ended_run_tolerates(ended_chain):
    crash_count = len(NAMES) - compute_quorum(len(NAMES))
    founder_count = len(derive_genesis(ended_chain).members)
    assert founder_count - crash_count >= compute_quorum(founder_count)


def test_run_end_needs_an_upgrade_and_the_signatures_of_the_trusted_registry(ended_chain):
    rules, trusted, data = ended_chain.archive.rules, ended_chain.tips[0].state, encode_latest_block(ended_chain)
    with pytest.raises(ValueError, match="activates no upgrade"):
        verify_run_end(rules, encode_latest_block(ended_chain, epoch=3), trusted)
    strangers = [replace(item, identity=replace(item.identity, public_key=bytes(48))) for item in trusted.accounts]
    with pytest.raises(OutdatedLedgerError):
        verify_run_end(rules, data, replace(trusted, accounts=tuple(strangers)))
    for index in range(0, len(data), 11):
        with pytest.raises(ValueError):
            verify_run_end(rules, data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :], trusted)


@pytest.mark.parametrize(
    ("claimed_root", "signer_count", "kind"),
    [
        (b"r" * 32, 5, Kind.COMMIT),
        (b"x" * 32, 5, Kind.COMMIT),
        (b"r" * 32, 4, Kind.COMMIT),
        (b"r" * 32, 5, Kind.PREPARE),
    ],
)
def test_weights_root_needs_a_commit_certificate_of_the_founders(ended_chain, claimed_root, signer_count, kind):
    successor = set_weights_root(derived := derive_genesis(ended_chain), b"r" * 32)
    message = build_vote_message(successor.run_id, topic := Topic(kind, 1), digest := bytes(32))
    signature = BLS.combine_signatures([key.sign_message(message) for key in ended_chain.keys[1 : 1 + signer_count]])
    certificate = Certificate(topic, digest, Aggregate(encode_mask(2**signer_count - 1), signature))
    data = msgspec.msgpack.encode(SuccessorStart(claimed_root, certificate))
    if (claimed_root, signer_count, kind) == (b"r" * 32, 5, Kind.COMMIT):
        assert verify_successor_start(ChainRules(derived), data) == successor
    else:
        with pytest.raises(ValueError, match="the founders have not certified"):
            verify_successor_start(ChainRules(derived), data)


def prepare_takeover(chain, node_id, peer_addresses=()):
    """Leave the directory of a node that has never missed a vote as its old release does."""
    directory = chain.directory
    chain.archive.store.close()
    create_key_file(directory.key_path, hash_values("stored chain", node_id))
    with directory.open_store() as store:
        create_initial_log(store)
        first_start._write_origin(directory, store.directory, first_start._INITIAL_LOG)
    release = Release("loom", "9.1", 5)
    write_release_file(directory.active_release_path, ActiveRelease(release, chain.genesis.seed, peer_addresses))


def has_log_after_upgrade(directory):
    arguments = argparse.Namespace(training_data=None, device="numpy", threads=None, peer=[])
    upgrade.complete_upgrade(directory, NodeKey(read_key_file(directory.key_path)), arguments)
    with directory.open_store(read_only=True) as store:
        return store.read_record(VOTE_LOG_KEY) is not None


@pytest.mark.parametrize(("node_id", "is_founder"), [(2, True), (0, False)])
def test_only_the_original_directory_of_a_founder_gets_a_vote_log_once(
    ended_chain, monkeypatch, tmp_path, node_id, is_founder
):
    monkeypatch.setattr(upgrade, "PROTOCOL_VERSION", 5)
    directory = ended_chain.directory
    UpgradeRecords(directory, ended_chain.genesis.run_id).write_record(RecordKind.END, encode_latest_block(ended_chain))
    prepare_takeover(ended_chain, node_id)
    copy = DataDirectory(shutil.copytree(directory.path, tmp_path / "copy"))
    assert (has_log_after_upgrade(copy), has_log_after_upgrade(directory)) == (False, is_founder)
    assert read_genesis(copy) == (successor := read_genesis(directory)) and successor.predecessor

    shutil.rmtree(directory.store_path)
    DataDirectory(directory.path, ended_chain.genesis.run_id).genesis_path.replace(directory.genesis_path)
    assert not has_log_after_upgrade(directory) and read_genesis(directory) == successor


def derive_altered_genesis(chain, parent_fields=None, **state_fields):
    last = verify_run_end(chain.archive.rules, encode_latest_block(chain))
    parent, state = replace(last.parent, **parent_fields or {}), replace(last.state, **state_fields)
    return derive_upgraded_genesis(chain.archive.rules, last._replace(parent=parent, state=state))


def test_training_changes_advance_with_the_scheduled_adoption(ended_chain):
    changes = [Steering(3 + index, epoch, ChangeTraining(is_paused=False)) for index, epoch in enumerate((60, 50, 20))]
    successor = derive_altered_genesis(
        ended_chain, pending_steering=(*ended_chain.tip.state.pending_steering, *changes)
    )
    assert [(item.number, item.epoch) for item in successor.inherited_state.pending_steering] == [
        (5, 0),
        (4, 0),
        (3, 10),
    ]
    assert describe_withdrawn_steering(successor) == []


def test_adoption_whose_weights_too_few_founders_hold_is_reported_as_withdrawn(ended_chain):
    """Protocol 3 ends a run in that state."""
    accounts = list(ended_chain.tips[-2].state.accounts)
    accounts[1:3] = [replace(item, profile=replace(item.profile, prepared_epoch=0)) for item in accounts[1:3]]
    successor = derive_altered_genesis(ended_chain, {"accounts": tuple(accounts)})
    assert successor.predecessor.adoption is None
    assert [label for label, _ in describe_withdrawn_steering(successor)] == ["Withdrawn change 1"]


def test_audit_alarms_survive_every_later_successor(ended_chain):
    audits = AuditState(alarms=(AuditCase(2, 2, 0, 1, (0,)),), dropped_count=3)
    successor = derive_altered_genesis(ended_chain, audits=audits)
    failed, withheld = successor.describe_inherited_alarms()
    assert "epoch 2 failed replay" in failed and "3 sampled merges" in withheld and ended_chain.run_id in failed
    later = inherit_current_run(successor, ChainRules(successor).create_initial_state())
    assert later.predecessor.audit_alarms == successor.predecessor.audit_alarms
    assert derive_genesis(ended_chain).describe_inherited_alarms() == []


@pytest.fixture
def handed_directory(ended_chain, monkeypatch):
    monkeypatch.setattr(upgrade, "PROTOCOL_VERSION", 5)
    directory = ended_chain.directory
    UpgradeRecords(directory, ended_chain.genesis.run_id).write_record(RecordKind.END, encode_latest_block(ended_chain))
    prepare_takeover(ended_chain, 2)
    return directory


def test_successor_keeps_the_udp_port(handed_directory):
    with handed_directory.open_store() as store:
        store_port(store, 22123)
    assert has_log_after_upgrade(handed_directory)
    with handed_directory.open_store() as store:
        assert read_network_state(store).port == 22123


@pytest.mark.parametrize(
    "error", [StorageError("full"), OSError(errno.ENOSPC, "full"), DataUnavailableError("outage", is_temporary=True)]
)
def test_upgrade_outlasts_a_full_disk_or_an_outage(handed_directory, monkeypatch, error):
    commit_successor, reasons = upgrade.commit_successor, []

    def end_fault(_):
        reasons.append(handed_directory.pause_reason_path.read_text())
        upgrade.commit_successor = commit_successor

    monkeypatch.setattr(upgrade, "commit_successor", Mock(side_effect=error))
    monkeypatch.setattr(upgrade, "time", Mock(sleep=end_fault))
    assert has_log_after_upgrade(handed_directory) and str(error) in reasons[0]


def test_upgraded_directory_refuses_options_that_name_an_unrelated_run(ended_chain, monkeypatch, run_loom):
    monkeypatch.setattr(upgrade, "PROTOCOL_VERSION", 5)
    monkeypatch.setattr("loom_mesh.cli.node.check_admission", Mock(side_effect=ValueError("options were accepted")))
    monkeypatch.setattr("loom_mesh.cli.node.find_later_executable", lambda _: None)
    directory, genesis = ended_chain.directory, ended_chain.genesis
    UpgradeRecords(directory, genesis.run_id).write_record(RecordKind.END, encode_latest_block(ended_chain))
    prepare_takeover(ended_chain, 2)
    has_log_after_upgrade(directory)
    for named, expected in ((genesis, "options were accepted"), (replace(genesis, seed=b"other"), "is for run")):
        write_json(Path("named.json"), named)
        for option in ("", f"--run-id {named.run_id.hex()}"):
            assert expected in run_loom(f"node --genesis named.json {option} --data-directory", directory.path).stderr
