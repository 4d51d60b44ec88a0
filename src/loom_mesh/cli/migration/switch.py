"""Commits a migration in a data directory."""

import argparse
import contextlib
import os
import platform
from pathlib import Path

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.files import write_json
from loom_mesh.cli.formatting import print_fields, print_warning
from loom_mesh.cli.node_files import store_known_peers, transfer_ticket
from loom_mesh.cli.sources import read_run_id
from loom_mesh.cli.steering_changes import describe_change, describe_steering, describe_withdrawn_steering
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import FIRST_START_ADVICE, transfer_vote_log
from loom_mesh.node.identity import bind_store, find_genesis_member, read_ticket
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.network_setup import read_network_state, store_port
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.node.releases import read_active_release
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.disk import CorruptStoreError, DiskStore
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.stored_runs.interface import ReplayOptions

LOCATION_KEY = "migration_location"


def get_replay_options(arguments: argparse.Namespace) -> ReplayOptions:
    return ReplayOptions(arguments.training_data, arguments.device)


def get_nonce_path(directory: DataDirectory) -> Path:
    return directory.path / "migration.nonce"


def _hash_location(directory: DataDirectory) -> bytes:
    return hash_values("migration location", os.fsencode(platform.node()), bytes(directory.path.resolve()))


def was_migrated_in_place(directory: DataDirectory) -> bool:
    """Return False for a copy, in which the same command is a rehearsal."""
    with directory.open_store() as store:
        return store.read_record(LOCATION_KEY) == _hash_location(directory)


def check_recorded_epoch(source: DataDirectory, continued_epoch: int, arguments: argparse.Namespace) -> None:
    """Refuse to drop finalized epochs of `source`. Only warn of one that a crash has left in the vote log alone."""
    if (epoch := read_recorded_epoch(source)) <= continued_epoch:
        return
    cause = (
        f"{source.path} records that epoch {epoch} was finalized, but the successor continues epoch {continued_epoch}"
    )
    if read_recorded_epoch(source, counts_last_vote=False) > continued_epoch and not arguments.discard_later_epochs:
        advice = (
            "Tell the operator, who can create the successor on the node with the latest epoch"
            if arguments.genesis
            else "Check that its disk is mounted, or migrate another node first"
        )
        raise ValueError(f"{cause}. {advice}. To give up the later epochs, pass --discard-later-epochs")
    print(f"Warning: {cause}; the later epochs stay in the old run only")


def _read_port(directory: DataDirectory) -> int:
    """Return the UDP port at which peers, tickets and invitations expect the node, or 0."""
    with contextlib.suppress(CorruptStoreError, FileNotFoundError), directory.open_store(read_only=True) as store:
        return read_network_state(store).port
    return 0


def commit_successor(
    source: DataDirectory,
    successor: Genesis,
    learner: SketchLearner,
    checkpoint: Checkpoint | None,
    may_create_log: bool = True,
) -> bool:
    """Replacing the genesis retires the node from the old run. Return whether it has a vote log in the new one."""
    directory = DataDirectory(source.path)
    retired_path = DataDirectory(directory.path, read_run_id(directory)).genesis_path
    write_atomic_file(retired_path, directory.genesis_path.read_bytes())
    directory.link_successor_store(successor.seed)
    port = _read_port(directory) or _read_port(source)
    with DiskStore(directory.get_successor_store_path(successor.seed)) as store:
        bind_store(store, successor)
        store.write_batch({LOCATION_KEY: _hash_location(directory)})
        if port:
            store_port(store, port)
        if checkpoint is not None:
            archive = Archive(ChainRules(successor), store)
            archive.write_snapshot(learner, Tip(archive.rules.create_initial_state(), checkpoint))
            archive.read_snapshot(learner, 0)  # A node must be able to start from what is stored.
        has_vote_log = transfer_vote_log(source, store, successor.run_id, may_create_log)
    if (ticket := read_ticket(directory)) and ticket.run_id != successor.run_id:
        write_json(directory.ticket_path, transfer_ticket(ticket, successor))
    store_known_peers(directory, successor)
    if directory.steering_path.exists():
        print_warning(f"{directory.steering_path} is signed for the old run; repeat the change if no block holds it")
        directory.steering_path.unlink()
    write_json(directory.genesis_path, successor)
    get_nonce_path(directory).unlink(missing_ok=True)
    return has_vote_log


def switch_run(
    source: DataDirectory, successor: Genesis, learner: SketchLearner, checkpoint: Checkpoint | None
) -> None:
    """Commit a migration by `loom migrate`, and describe it. That abandons an upgrade to a later release."""
    directory = DataDirectory(source.path)
    if (active := read_active_release(directory)) and active.release.protocol_version > PROTOCOL_VERSION:
        directory.active_release_path.unlink()
    has_vote_log = commit_successor(source, successor, learner, checkpoint)
    fields = _describe_successor(successor, directory.genesis_path, checkpoint is not None)
    key = NodeKey(read_key_file(directory.key_path)) if directory.key_path.exists() else None
    if key and find_genesis_member(successor, key) and not has_vote_log:
        fields.append(("Vote log", f"missing; {FIRST_START_ADVICE}"))
    print_fields(fields)


def _describe_successor(successor: Genesis, path: Path, has_weights: bool) -> list[tuple[str, str]]:
    predecessor, state, founder_count = successor.predecessor, successor.inherited_state, len(successor.members)
    assert predecessor is not None
    adoption = f"; adopted from epoch {predecessor.adoption.source_epoch}" if predecessor.adoption else ""
    end = "; the run stays finished unless --config extends it" if state.is_finished else ""
    command = f"loom migrate DATA_DIRECTORY --run-id {successor.run_id.hex()} --genesis SOURCE"
    return [
        ("Run id", successor.run_id.hex()),
        ("Continues", f"run {predecessor.run_id.hex()} at epoch {predecessor.epoch}"),
        ("Weights", ("stored" if has_weights else "the node will download them from its peers") + adoption),
        ("Founders", f"{founder_count}; finalization starts once {compute_quorum(founder_count)} of them run"),
        ("Accounts", f"{len(predecessor.accounts)} keep their credit and bans"),
        ("Trained epochs", f"{state.trained_epoch_count}{end}"),
        ("Settings", describe_change(state.controls[-1])),
        *map(describe_steering, state.pending_steering),
        *describe_withdrawn_steering(successor),
        *(("AUDIT ALARM", text) for text in successor.describe_inherited_alarms()),
        ("Other nodes", f"{command}, with a migrated node's URL or a copy of {path}"),
        ("Operator", f"replace the genesis.json beside admission.key with a copy of {path}"),
    ]
