"""Creates the successor of a directory's run, or replaces a successor that has finalized nothing."""

import argparse
import contextlib
import secrets

from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.run_readers import create_run_reader
from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.genesis import Genesis, Predecessor
from loom_mesh.chain.records import AdoptWeights
from loom_mesh.cli.formatting import create_progress_bar
from loom_mesh.cli.genesis_option import is_earlier_version
from loom_mesh.cli.migration.settings import derive_genesis
from loom_mesh.cli.migration.switch import (
    check_recorded_epoch,
    get_nonce_path,
    get_replay_options,
    switch_run,
    was_migrated_in_place,
)
from loom_mesh.cli.sources import open_stored_run, read_any_genesis, read_run_id, read_stored_epoch
from loom_mesh.cli.steering_changes import describe_change
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import SECRET_BYTES
from loom_mesh.errors import ChainError, MissingBlobError, MissingRecordError
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.migration.interface import Inheritance
from loom_mesh.migration.sources import create_inheritance_source
from loom_mesh.migration.successor import (
    add_replaced_runs,
    omit_unreachable_adoption,
    settle_adoption,
    withdraw_upgrade,
)
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.storage.disk import CorruptStoreError
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.stored_runs.interface import RunReader


def create_successor(directory: DataDirectory, arguments: argparse.Namespace) -> None:
    source = (not read_recorded_epoch(directory) and _find_better_predecessor(directory, arguments)) or directory
    replaced = None if source is directory else _derive_initial_inheritance(directory)
    with open_stored_run(source, arguments.trusted_checkpoint) as reader:
        epoch = read_stored_epoch(reader)
        inheritance = create_inheritance_source(reader).derive_inheritance(epoch)
        if read_recorded_epoch(source) and not epoch:
            raise ValueError(f"{directory.path} lacks the finalized epochs of its run; migrate another node first")
        successor = omit_unreachable_adoption(derive_genesis(source, inheritance, arguments, replaced), inheritance)
        assert successor.predecessor is not None
        check_recorded_epoch(source, epoch, arguments)
        learner = create_learner(successor.config, arguments.training_data, arguments.device)
        predecessor, checkpoint = _load_checkpoint(reader, successor.predecessor, learner, arguments)
    predecessor = settle_adoption(predecessor, inheritance.scheduled_adoption)
    if len(successor.members) < len(inheritance.members):
        predecessor = withdraw_upgrade(predecessor)
    predecessor = replace(
        predecessor, weights_root=compute_weights_root(learner, checkpoint, successor.plan.chunk_bytes)
    )
    successor = _assign_run_id(directory, replace(successor, predecessor=predecessor), replaced)
    switch_run(source, successor, learner, checkpoint)
    if count := inheritance.unfinished_audit_count:
        command = f"loom verify DATA_DIRECTORY --run-id {predecessor.run_id.hex()}"
        print(f"Audit: in the old run, {count} sampled audits were never completed; check it with `{command}`")


def _derive_initial_inheritance(directory: DataDirectory) -> Inheritance:
    reader = create_run_reader(read_any_genesis(directory), MemoryStore())
    return create_inheritance_source(reader).derive_inheritance(0)


def _find_better_predecessor(directory: DataDirectory, arguments: argparse.Namespace) -> DataDirectory | None:
    """Return the run that the current one continues, if its store holds more than the current one's.

    A successor of it replaces the current run, whose exports then lose their validity.
    """
    if not (source := directory.find_predecessor()):
        return None
    link = read_any_genesis(directory).predecessor
    with (
        contextlib.suppress(ChainError, CorruptStoreError, FileNotFoundError),
        open_stored_run(source, (link.epoch, link.block_hash)) as reader,
    ):
        with directory.open_store() as store:
            min_epoch = link.epoch + (0 in store.list_snapshots())
        if read_run_id(source) == link.run_id and (
            reader.read_latest_epoch() >= min_epoch
            or (link.adoption and _has_discarded_weights(reader, link.epoch, link.adoption.source_epoch, arguments))
        ):
            return source
    return None


def _has_discarded_weights(reader: RunReader, epoch: int, adopted_epoch: int, arguments: argparse.Namespace) -> bool:
    """Return whether the store has later weights than those which a survivor at `epoch` adopted for lack of deltas."""
    run = create_inheritance_source(reader)
    if (steered := run.derive_inheritance(epoch).predecessor.adoption) and steered.source_epoch == adopted_epoch:
        return False
    return run.find_weights_epoch(get_replay_options(arguments)) > adopted_epoch


def _load_checkpoint(
    reader: RunReader, predecessor: Predecessor, learner: SketchLearner, arguments: argparse.Namespace
) -> tuple[Predecessor, Checkpoint]:
    """Withdraw an upcoming adoption that lacks its weights. If the ledger is ahead of the deltas, adopt the latest."""
    run, options = create_inheritance_source(reader), get_replay_options(arguments)
    try:
        return predecessor, run.load_checkpoint(predecessor, learner, options, create_progress_bar, may_restore=True)
    except ChainError as error:
        if not predecessor.epoch:
            raise ValueError(
                f"{arguments.data_directory} lacks the weights of its run ({error}); migrate another node first, or "
                "start this one beside a node that has them. Only if no node has them, return to an earlier run with "
                "fewer epochs: copy its genesis-ID.json over genesis.json"
            ) from None
        if predecessor.adoption:
            result = _load_checkpoint(reader, replace(predecessor, adoption=None), learner, arguments)
            print(f"Withdrawn: {describe_change(predecessor.adoption)}, whose weights this node lacks ({error})")
            return result
        adoption = _select_stored_weights(reader, predecessor.epoch, arguments, error)
    predecessor = replace(predecessor, adoption=adoption, lowest_loss=None)
    return predecessor, run.load_checkpoint(predecessor, learner, options, create_progress_bar, may_restore=True)


def _select_stored_weights(
    reader: RunReader, ledger_epoch: int, arguments: argparse.Namespace, error: ChainError
) -> AdoptWeights:
    """Keys, bans and credit remain those of `ledger_epoch`, whose weights have failed to load with `error`."""
    if not isinstance(error, MissingBlobError | MissingRecordError):
        raise error
    cause = f"{arguments.data_directory} has the blocks up to epoch {ledger_epoch}, but"
    advice = "Let this node catch up, or migrate another node first"
    try:
        epoch = create_inheritance_source(reader).find_weights_epoch(get_replay_options(arguments))
    except ChainError:
        raise ValueError(f"{cause} no weights ({error}). {advice}") from None
    if epoch >= ledger_epoch:
        raise error
    if epoch:
        weights_root = reader.read_entry(epoch).weights_root
    elif reader.header.predecessor:
        weights_root = reader.header.predecessor.weights_root
    else:
        raise ValueError(f"{cause} no trained weights ({error}). {advice}")
    if not arguments.discard_later_epochs:
        raise ValueError(
            f"{cause} weights only up to epoch {epoch} ({error}). {advice}. Only if no node has later weights, pass "
            "--discard-later-epochs"
        )
    return AdoptWeights(epoch, weights_root)


def _assign_run_id(directory: DataDirectory, successor: Genesis, replaced: Inheritance | None) -> Genesis:
    """Return the current genesis if the command is repeated in place, and otherwise `successor` with a new seed."""
    predecessor = successor.predecessor
    assert predecessor is not None
    run_ids = (replaced.predecessor if replaced else predecessor).replaced_run_ids
    header = directory.read_genesis_header()
    successor = replace(successor, seed=header.seed, predecessor=add_replaced_runs(predecessor, run_ids))
    if header.predecessor and not is_earlier_version(header.version) and was_migrated_in_place(directory):
        current = read_genesis(directory)
        if current == successor if replaced else not predecessor.epoch and _has_same_settings(current, successor):
            return current
    if replaced:
        successor = replace(successor, predecessor=add_replaced_runs(predecessor, (read_run_id(directory), *run_ids)))
    return replace(successor, seed=_create_seed(directory, successor))


def _has_same_settings(first: Genesis, second: Genesis) -> bool:
    settings = [(item.members, item.config, item.inherited_state.is_finished) for item in (first, second)]
    return settings[0] == settings[1]


def _create_seed(directory: DataDirectory, successor: Genesis) -> bytes:
    """Each migration gets its own run id, or a rehearsal on copies would sign a second chain under the same one.

    The nonce is stored, so that the repetition of an interrupted migration continues in the same store.
    """
    if not (path := get_nonce_path(directory)).exists():
        write_atomic_file(path, secrets.token_bytes(SECRET_BYTES))
    return hash_values("successor", path.read_bytes(), bytes(path.resolve()), successor.run_id)
