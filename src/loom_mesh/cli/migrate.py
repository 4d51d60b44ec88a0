"""Continue a stored run as a successor with the same weights, keys and credit: after an upgrade from genesis version 2,
or after its quorum is lost for good. The old run stays in the directory for `loom verify` and `loom export`."""

import argparse
import dataclasses

from msgspec.structs import replace

from loom_mesh.audit.ledger import load_verified_state, load_verified_tip
from loom_mesh.chain.checkpoints import Tip, compute_weights_root
from loom_mesh.chain.genesis import Genesis, Member, create_genesis
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.formatting import create_progress_bar, print_fields
from loom_mesh.cli.options import add_training_options, parse_path
from loom_mesh.cli.run_file import read_run_config
from loom_mesh.cli.sources import get_run_id, open_stored_run
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.data.dataset import pin_data_config
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.migration.released_run import ReleasedReplayer, ReleasedRun
from loom_mesh.migration.successor import inherit_current_run, inherit_released_run
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import bind_store, read_ticket
from loom_mesh.node.learner_setup import create_learner
from loom_mesh.node.vote_store import create_initial_log
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.disk import DiskStore
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.storage.interface import VOTE_LOG_KEY


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("data_directory", type=parse_path, metavar="DATA_DIRECTORY", help="of a stopped node")
    parser.add_argument(
        "--genesis", type=parse_path, metavar="FILE", help="follow the successor that another node made"
    )
    parser.add_argument("--config", type=parse_path, metavar="FILE", help="settings in TOML (default: the old run's)")
    parser.add_argument(
        "--members", type=parse_path, nargs="+", metavar="FILE", help="founders' member files (default: the registry)"
    )
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory)
    if arguments.genesis and (arguments.config or arguments.members):
        raise ValueError("--genesis fixes the settings and the founders, so it excludes --config and --members")
    successor = read_json(arguments.genesis, Genesis) if arguments.genesis else None
    if not directory.genesis_path.is_file():
        raise ValueError(f"{directory.path} holds no run: {directory.genesis_path.name} is missing")
    with directory.hold_lock():
        if (source := _select_source(directory, successor, arguments)) is None:
            print(f"{directory.path} needs no migration; after a lost quorum, name the new founders with --members")
            return 0
        with open_stored_run(source) as run:
            is_derived = successor is None
            successor = successor or _derive_genesis(run, arguments)
            if not (predecessor := successor.predecessor) or predecessor.run_id != get_run_id(run):
                raise ValueError(f"{arguments.genesis} is no successor of the stored run {get_run_id(run).hex()}")
            last_epoch = run.read_latest_epoch()
            learner, checkpoint = create_learner(successor.config, arguments.training_data, arguments.device), None
            try:
                checkpoint = _load_checkpoint(run, predecessor.epoch, learner, arguments)
            except ChainError:
                if is_derived:
                    raise
        if checkpoint is not None:
            root = compute_weights_root(learner, checkpoint, successor.plan.chunk_bytes)
            if not is_derived and root != predecessor.weights_root:
                raise ChainError(predecessor.epoch, f"{arguments.genesis} starts from other weights than this epoch's")
            successor = replace(successor, predecessor=replace(predecessor, weights_root=root))
        _switch_run(source, successor, predecessor.run_id, learner, checkpoint)
    later_epochs = f"; epochs up to {last_epoch} stay in the old run only" if last_epoch > predecessor.epoch else ""
    print_fields(
        [
            ("Run id", successor.run_id.hex()),
            ("Continues", f"run {predecessor.run_id.hex()} at epoch {predecessor.epoch}{later_epochs}"),
            ("Weights", "the node will download them from its peers" if checkpoint is None else "stored"),
            ("Members", f"{len(successor.members)} founders; {len(predecessor.accounts)} accounts keep their credit"),
            ("Other nodes", f"loom migrate DATA_DIRECTORY --genesis FILE, with a copy of {directory.genesis_path}"),
        ]
    )
    return 0


def _select_source(
    directory: DataDirectory, successor: Genesis | None, arguments: argparse.Namespace
) -> DataDirectory | None:
    """Return the run to continue. A successor that has finalized nothing can still be replaced."""
    with open_stored_run(directory) as run:
        if isinstance(run, ReleasedRun):
            return directory
        if successor.run_id == get_run_id(run) if successor else not (arguments.config or arguments.members):
            return None
        if not run.read_latest_epoch() and (predecessor := directory.find_predecessor()):
            return predecessor
        return directory if successor or arguments.members else None


def _derive_genesis(run: Archive | ReleasedRun, arguments: argparse.Namespace) -> Genesis:
    """Equal inputs give equal results. `predecessor.weights_root` is a placeholder."""
    epoch = run.read_latest_epoch()
    if isinstance(run, ReleasedRun):
        inheritance = inherit_released_run(run.genesis, run.load_ledger(epoch))
    else:
        inheritance = inherit_current_run(run.rules.genesis, load_verified_state(run, epoch))
    config, admission_key, members, predecessor = inheritance
    members = [read_json(path, Member) for path in arguments.members] if arguments.members else members
    if arguments.members:  # Fewer founders may not fill the old groups.
        config = replace(config, mesh=replace(config.mesh, group_count=None))
    if arguments.config:
        config = read_run_config(arguments.config, member_count=len(members))
        if config.model != inheritance.config.model:
            raise ValueError(f"{arguments.config} has {config.model}, but the weights have {inheritance.config.model}")
        config = replace(config, data=pin_data_config(config.data, show_progress=True))
    seed = hash_values("successor", predecessor.block_hash, config, members)
    return create_genesis(config, admission_key, members, seed, predecessor=predecessor)


def _load_checkpoint(
    run: Archive | ReleasedRun, epoch: int, learner: SketchLearner, arguments: argparse.Namespace
) -> Checkpoint:
    """Return the checkpoint of `epoch` as checkpoint 0 of `learner`."""
    if isinstance(run, ReleasedRun):
        weights = ReleasedReplayer(run, arguments.training_data, arguments.device).load_weights(epoch)
        return learner.create_checkpoint(weights, 0)
    old_learner = create_learner(run.rules.genesis.config, arguments.training_data, arguments.device)
    return dataclasses.replace(load_verified_tip(run, old_learner, epoch, create_progress_bar).checkpoint, epoch=0)


def _switch_run(
    source: DataDirectory, successor: Genesis, old_run_id: bytes, learner: SketchLearner, checkpoint: Checkpoint | None
) -> None:
    """Replacing the genesis commits the migration, and retires the node from the old run."""
    directory = DataDirectory(source.path)
    write_atomic_file(DataDirectory(source.path, old_run_id).genesis_path, source.genesis_path.read_bytes())
    with DiskStore(directory.get_successor_store_path(successor.seed)) as store:
        bind_store(store, successor)
        if store.read_record(VOTE_LOG_KEY) is None:
            create_initial_log(store)
        if checkpoint is not None:
            rules = ChainRules(successor)
            Archive(rules, store).write_snapshot(learner, Tip(rules.create_initial_state(), checkpoint))
    if ticket := read_ticket(directory):
        run_id = successor.run_id
        write_json(directory.ticket_path, replace(ticket, run_id=run_id, trusted_epoch=0, trusted_hash=run_id))
    write_json(directory.genesis_path, successor)
