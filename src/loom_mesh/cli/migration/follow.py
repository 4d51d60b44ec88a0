"""Moves a directory to a successor that another node has created."""

import argparse
import contextlib

from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.genesis import Genesis, Predecessor
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.formatting import create_progress_bar
from loom_mesh.cli.migration.settings import find_inherited_loss
from loom_mesh.cli.migration.switch import check_recorded_epoch, get_replay_options, switch_run
from loom_mesh.cli.sources import open_stored_run, read_run_id
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.migration.sources import create_inheritance_source
from loom_mesh.migration.successor import explain_contradiction, preserves_later_state
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.disk import CorruptStoreError
from loom_mesh.stored_runs.interface import ReplayOptions

_STORE_ERRORS = ChainError, CorruptStoreError, FileNotFoundError


def follow_successor(directory: DataDirectory, successor: Genesis, arguments: argparse.Namespace) -> None:
    """The node may have missed successors, or lost its store."""
    location = redact_url(arguments.genesis)
    source, predecessor = _find_continued_run(directory, successor, location), successor.predecessor
    assert predecessor is not None
    _check_abandoned_runs(directory, successor, arguments)
    _check_later_epochs(source, successor, arguments)
    learner = create_learner(successor.config, arguments.training_data, arguments.device)
    checkpoint, lowest_loss = None, None
    if read_run_id(source) == predecessor.run_id:
        _check_inheritance(source, predecessor, location)
        checkpoint, lowest_loss = load_inherited_weights(source, successor, learner, get_replay_options(arguments))
    if checkpoint and compute_weights_root(learner, checkpoint, successor.plan.chunk_bytes) != predecessor.weights_root:
        raise ChainError(predecessor.epoch, f"{location} starts from other weights than this epoch's")
    switch_run(source, successor, learner, checkpoint)
    store_lowest_loss(directory, successor, lowest_loss)


def load_inherited_weights(
    source: DataDirectory, successor: Genesis, learner: SketchLearner, options: ReplayOptions
) -> tuple[Checkpoint | None, float | None]:
    """Return checkpoint 0, and the lowest loss if the genesis lacks it, as far as the predecessor's store has them."""
    checkpoint, lowest_loss, predecessor = None, None, successor.predecessor
    assert predecessor is not None
    with (
        contextlib.suppress(*_STORE_ERRORS, DataError, DataUnavailableError),
        open_stored_run(source, (predecessor.epoch, predecessor.block_hash)) as reader,
    ):
        run = create_inheritance_source(reader)
        # The node downloads the weights faster than it recomputes deltas.
        checkpoint = run.load_checkpoint(predecessor, learner, options, create_progress_bar, may_restore=False)
        if not (predecessor.lowest_loss or predecessor.adoption):
            lowest_loss = find_inherited_loss(source, run.derive_inheritance(predecessor.epoch), successor.config)
    return checkpoint, lowest_loss


def _check_inheritance(source: DataDirectory, predecessor: Predecessor, location: str) -> None:
    """A store that lacks the continued epoch contradicts nothing."""
    reason = None
    with contextlib.suppress(*_STORE_ERRORS), open_stored_run(source) as reader:
        if reader.read_latest_epoch() >= predecessor.epoch:
            stored = create_inheritance_source(reader).derive_inheritance(predecessor.epoch).predecessor
            reason = explain_contradiction(predecessor, stored)
    if reason:
        raise ChainError(predecessor.epoch, f"{location} contradicts the stored run: {reason}")


def store_lowest_loss(directory: DataDirectory, successor: Genesis, lowest_loss: float | None) -> None:
    if lowest_loss:
        with directory.open_store() as store:
            baseline = LossBaseline(0, lowest_loss, 0, is_complete=True)
            Archive(ChainRules(successor), store).write_values({BASELINE_KEY: baseline})


def _list_stored_runs(directory: DataDirectory) -> list[DataDirectory]:
    """Return the current run and its stored predecessors, the latest first."""
    runs = [directory]
    while earlier := runs[-1].find_predecessor():
        runs.append(earlier)
    return runs


def _check_abandoned_runs(directory: DataDirectory, successor: Genesis, arguments: argparse.Namespace) -> None:
    """Refuse to drop the finalized epochs of another successor of the same run."""
    for run in _list_stored_runs(directory):
        if (run_id := read_run_id(run)) in successor.ancestor_run_ids:
            return
        if epoch := read_recorded_epoch(run):
            cause = (
                f"{redact_url(arguments.genesis)} replaces run {run_id.hex()}, which has finalized {epoch} epochs. "
                "Their training and credit are lost, and the tickets and invitations of that run become invalid"
            )
            if not arguments.discard_later_epochs:
                raise ValueError(f"{cause}. To give them up, pass --discard-later-epochs")
            print(f"Warning: {cause}")


def _find_continued_run(directory: DataDirectory, successor: Genesis, location: str) -> DataDirectory:
    """Return the latest stored run that `successor` continues. It replaces the later ones."""
    runs = _list_stored_runs(directory)
    source = next(filter(None, map({read_run_id(run): run for run in runs}.get, successor.ancestor_run_ids)), None)
    first_link = runs[-1].read_genesis_header().predecessor
    if first_link and first_link.run_id in successor.ancestor_run_ids:
        source = source or runs[-1]  # The node's first run was a successor, which has been replaced.
    if source is None or successor.run_id in directory.read_genesis_header().ancestor_run_ids:
        raise ValueError(_explain_missing_link(directory, successor, location))
    return source


def _explain_missing_link(directory: DataDirectory, successor: Genesis, location: str) -> str:
    """A genesis of release 0.2.0 names only its direct predecessor, so the oldest named run can have further ones."""
    run_id, named_run_ids = read_run_id(directory).hex(), successor.ancestor_run_ids
    own_ancestor_ids = directory.read_genesis_header().ancestor_run_ids
    if not named_run_ids or not {successor.run_id, *named_run_ids}.isdisjoint(own_ancestor_ids):
        return f"{location} is no successor of the stored run {run_id}"
    name = DataDirectory(directory.path, named_run_ids[-1]).genesis_path.name
    return (
        f"{location} does not name the stored run {run_id} among its predecessors. If this node has missed migrations "
        f"by release 0.2.0, pass {name} of a migrated node as --genesis first, with the release that wrote that file, "
        "and then repeat this command"
    )


def _check_later_epochs(source: DataDirectory, successor: Genesis, arguments: argparse.Namespace) -> None:
    """A paused run can go on while its members follow one after the other."""
    epoch = read_recorded_epoch(source)
    if (continued_epoch := successor.find_continued_epoch(read_run_id(source))) is None:
        if epoch:
            print(f"Warning: the successor does not record whether it continues all {epoch} epochs of the stored run")
        return
    if epoch > continued_epoch:
        with contextlib.suppress(*_STORE_ERRORS), open_stored_run(source) as reader:
            later = create_inheritance_source(reader).derive_inheritance(reader.read_latest_epoch()).predecessor
            is_complete = later.epoch >= read_recorded_epoch(source, counts_last_vote=False)
            if is_complete and later.epoch > continued_epoch and preserves_later_state(successor, later):
                print(
                    f"Epochs {continued_epoch + 1} to {later.epoch} stay in the old run only. They hold no training, "
                    "steering, ban or credit that the successor lacks"
                )
                return
    check_recorded_epoch(source, continued_epoch, arguments)
