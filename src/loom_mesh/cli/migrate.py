"""Continue a stored run as a successor with the same weights, keys and credit: after an upgrade from genesis version 2,
or after its quorum is lost for good. The old run stays in the directory for `loom verify` and `loom export`."""

import argparse
import contextlib
import os
import platform
import secrets
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from loom_mesh.api.loss_baseline import BASELINE_KEY, LossBaseline
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.ledger import load_verified_state
from loom_mesh.chain.checkpoints import Tip, compute_weights_root
from loom_mesh.chain.genesis import Genesis, Predecessor
from loom_mesh.chain.records import AdoptWeights
from loom_mesh.chain.steering import find_upcoming_adoption
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.cli.data_locations import read_data_locations
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.formatting import print_fields
from loom_mesh.cli.node_files import store_known_peers
from loom_mesh.cli.options import add_checkpoint_option, add_training_options, parse_path
from loom_mesh.cli.sources import open_stored_run
from loom_mesh.cli.steering_changes import describe_change, describe_steering
from loom_mesh.cli.successor_genesis import derive_genesis, find_inherited_loss, load_first_checkpoint
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import SECRET_BYTES, NodeKey
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.learner import SketchLearner
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import FIRST_START_ADVICE, transfer_vote_log
from loom_mesh.node.identity import bind_store, find_genesis_member, read_genesis, read_ticket
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.storage.archive import Archive, MissingBlobError, MissingRecordError
from loom_mesh.storage.disk import CorruptStoreError, DiskStore
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedRun

_LOCATION_KEY = "migration_location"


@contextlib.contextmanager
def _open_old_run(directory: DataDirectory, checkpoint: tuple[int, bytes] | None) -> Iterator[Archive | ReleasedRun]:
    with open_stored_run(directory, checkpoint) as reader:
        yield getattr(reader, "archive", None) or getattr(reader, "run")  # noqa: B009


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("data_directory", type=parse_path, metavar="DATA_DIRECTORY", help="of a stopped node")
    parser.add_argument(
        "--genesis", type=parse_path, metavar="FILE", help="follow the successor that another node made"
    )
    parser.add_argument("--config", type=parse_path, metavar="FILE", help="settings in TOML (default: the old run's)")
    parser.add_argument(
        "--members", type=parse_path, nargs="+", metavar="FILE", help="founders' member files (default: the registry)"
    )
    parser.add_argument(
        "--discard-later-epochs",
        action="store_true",
        help="continue from the stored epoch or weights although later ones were final",
    )
    add_checkpoint_option(parser)
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory)
    if arguments.genesis and (arguments.config or arguments.members):
        raise ValueError("--genesis fixes the settings and the founders, so it excludes --config and --members")
    successor = read_json(arguments.genesis, Genesis) if arguments.genesis else None
    if not directory.genesis_path.is_file():
        advice = (
            f"; a founder's new key starts with `loom node --genesis {arguments.genesis}`. With an unused ticket or "
            "invitation of the old run, start `loom node` with that, stop it, and repeat this command"
        )
        cause = f"{directory.path} holds no run: {directory.genesis_path.name} is missing"
        raise ValueError(cause + advice * bool(successor))
    arguments.training_data = arguments.training_data or read_data_locations(directory)
    with directory.hold_lock():
        directory.restore_store_links()
        if successor and successor.run_id != _read_run_id(directory):
            _follow_successor(directory, successor, arguments)
        elif arguments.config or arguments.members or _is_released(directory):
            _create_successor(directory, arguments)
        else:
            _check_overwritten_genesis(directory)
            print(f"{directory.path} needs no migration; after a lost quorum, name the new founders with --members")
    return 0


def _check_overwritten_genesis(directory: DataDirectory) -> None:
    """Raise ValueError if a successor's genesis has replaced that of a stored run without a migration."""
    with contextlib.suppress(CorruptStoreError, FileNotFoundError), directory.open_store(read_only=True) as store:
        if store.read_record(_LOCATION_KEY):  # Other stores can remain from before the restore of a backup.
            return
    for run_id in read_genesis(directory).ancestor_run_ids:
        retired_path = DataDirectory(directory.path, run_id).genesis_path
        for path in () if retired_path.exists() else directory.path.glob("store*"):
            with contextlib.suppress(CorruptStoreError, FileNotFoundError), DiskStore(path, read_only=True) as store:
                if store.read_record("run_id") == run_id:
                    raise ValueError(
                        f"{directory.genesis_path} was overwritten without a migration; replace it by "
                        f"{retired_path.name} of a migrated node, and pass a copy of the new genesis as --genesis"
                    )


def _is_released(directory: DataDirectory) -> bool:
    return directory.read_genesis_header().version == records.RELEASED_VERSION


def _read_run_id(directory: DataDirectory) -> bytes:
    path = directory.genesis_path
    return (read_json(path, records.Genesis) if _is_released(directory) else read_json(path, Genesis)).run_id


def _list_continuable_runs(directory: DataDirectory) -> list[DataDirectory]:
    """Return the current run, and its predecessors as long as a run can be replaced because it finalized nothing."""
    runs = [directory]
    while not read_recorded_epoch(runs[-1]) and (predecessor := runs[-1].find_predecessor()):
        runs.append(predecessor)
    return runs


def _find_better_predecessor(directory: DataDirectory, arguments: argparse.Namespace) -> DataDirectory | None:
    """Return the run that the current one continues, if its store holds more than the current one's.

    A successor of it replaces the current run, whose exports then lose their validity.
    """
    if (source := directory.find_predecessor()) and (predecessor := read_genesis(directory).predecessor):
        with (
            contextlib.suppress(ChainError, CorruptStoreError, FileNotFoundError),
            _open_old_run(source, (predecessor.epoch, predecessor.block_hash)) as run,
        ):
            with directory.open_store() as store:
                min_epoch = predecessor.epoch + (0 in store.list_snapshots())
            if _read_run_id(source) == predecessor.run_id and (
                run.read_latest_epoch() >= min_epoch or _has_discarded_weights(run, predecessor, arguments)
            ):
                return source
    return None


def _has_discarded_weights(run: Archive | ReleasedRun, predecessor: Predecessor, arguments: argparse.Namespace) -> bool:
    """Return whether `run` has later weights than those which a survivor adopted for lack of deltas."""
    if not (adoption := predecessor.adoption) or isinstance(run, ReleasedRun):
        return False
    if find_upcoming_adoption(load_verified_state(run, predecessor.epoch)) == adoption:
        return False
    return _read_weights_epoch(run, arguments) > adoption.source_epoch


def _read_weights_epoch(run: Archive, arguments: argparse.Namespace) -> int:
    learner = create_learner(run.rules.genesis.config, arguments.training_data, arguments.device)
    return run.read_latest_tip(learner).state.epoch


def _create_successor(directory: DataDirectory, arguments: argparse.Namespace) -> None:
    source = (
        directory if read_recorded_epoch(directory) else _find_better_predecessor(directory, arguments) or directory
    )
    replaced = None if source is directory else read_genesis(directory)
    with _open_old_run(source, arguments.trusted_checkpoint) as run:
        successor = derive_genesis(run, arguments, replaced)
        predecessor = successor.predecessor
        assert predecessor is not None
        audit_alarms = _list_audit_alarms(run, predecessor.epoch)
        if read_recorded_epoch(source) and not predecessor.epoch:
            raise ValueError(f"{directory.path} lacks the finalized epochs of its run; migrate another node first")
        _check_recorded_epoch(source, predecessor.epoch, arguments)
        learner = create_learner(successor.config, arguments.training_data, arguments.device)
        try:
            checkpoint = load_first_checkpoint(run, predecessor, learner, arguments)
        except ChainError as error:
            if not predecessor.epoch:
                raise ValueError(
                    f"{directory.path} lacks the weights of its run ({error}); migrate another node first, or start "
                    "this one beside a node that has them. Only if no node has them, return to an earlier run with "
                    "fewer epochs: copy its genesis-ID.json over genesis.json"
                ) from None
            predecessor, checkpoint = _load_other_checkpoint(run, predecessor, learner, arguments, error)
    root = compute_weights_root(learner, checkpoint, successor.plan.chunk_bytes)
    predecessor = replace(predecessor, weights_root=root)
    if replaced and replaced.predecessor:
        predecessor = replace(predecessor, replaced_run_ids=replaced.predecessor.replaced_run_ids)
    successor = replace(successor, seed=directory.read_genesis_header().seed, predecessor=predecessor)
    is_same_run = successor == replaced if replaced else not predecessor.epoch and _is_repetition(directory, successor)
    if is_same_run and _was_migrated_in_place(directory):
        successor = read_genesis(directory)
    else:
        if replaced:
            run_ids = replaced.run_id, *(predecessor.replaced_run_ids or ())
            successor = replace(successor, predecessor=replace(predecessor, replaced_run_ids=run_ids))
        successor = replace(successor, seed=_create_seed(directory, successor))
    _switch_run(source, successor, learner, checkpoint, predecessor.epoch)
    if audit_alarms:
        command = f"loom verify DATA_DIRECTORY --run-id {predecessor.run_id.hex()}"
        print(f"AUDIT ALARM: in the old run, {', and '.join(audit_alarms)}; check it with `{command}`")


def _load_other_checkpoint(
    run: Archive | ReleasedRun,
    predecessor: Predecessor,
    learner: SketchLearner,
    arguments: argparse.Namespace,
    error: ChainError,
) -> tuple[Predecessor, Checkpoint]:
    """Withdraw an upcoming adoption. If the ledger is ahead of the deltas, adopt the latest stored weights.

    Keys, bans and credit remain those of the ledger's latest epoch.
    """
    if adoption := predecessor.adoption:
        predecessor, withdrawal = replace(predecessor, adoption=None), f"whose weights this node lacks ({error})"
        try:
            checkpoint = load_first_checkpoint(run, predecessor, learner, arguments)
        except ChainError as latest_error:
            predecessor, checkpoint = _load_other_checkpoint(run, predecessor, learner, arguments, latest_error)
        print(f"Withdrawn: {describe_change(adoption)}, {withdrawal}")
        return predecessor, checkpoint
    if isinstance(run, ReleasedRun) or not isinstance(error, MissingBlobError | MissingRecordError):
        raise error
    genesis = run.rules.genesis
    cause = f"{arguments.data_directory} has the blocks up to epoch {predecessor.epoch}, but"
    advice = "Let this node catch up, or migrate another node first"
    try:
        epoch = _read_weights_epoch(run, arguments)
    except ChainError:
        raise ValueError(f"{cause} no weights ({error}). {advice}") from None
    if epoch >= predecessor.epoch:
        raise error
    if not (epoch or genesis.predecessor):
        raise ValueError(f"{cause} no trained weights ({error}). {advice}")
    if not arguments.discard_later_epochs:
        raise ValueError(
            f"{cause} weights only up to epoch {epoch} ({error}). {advice}. Only if no node has later weights, pass "
            "--discard-later-epochs"
        )
    predecessor = replace(predecessor, adoption=AdoptWeights(epoch, run.read_weights_root(epoch)), lowest_loss=None)
    return predecessor, load_first_checkpoint(run, predecessor, learner, arguments)


def _check_recorded_epoch(source: DataDirectory, continued_epoch: int, arguments: argparse.Namespace) -> None:
    """Refuse to drop finalized epochs of `source`. Only warn of one that a crash has left in the vote log alone."""
    if (epoch := read_recorded_epoch(source)) <= continued_epoch:
        return
    cause = (
        f"{source.path} records that epoch {epoch} was finalized, but the successor continues epoch {continued_epoch}"
    )
    if read_recorded_epoch(source, counts_last_vote=False) > continued_epoch and not arguments.discard_later_epochs:
        advice = (
            "Create the successor on the node with the latest epoch"
            if arguments.genesis
            else "Check that its disk is mounted, or migrate another node first"
        )
        raise ValueError(f"{cause}. {advice}. To give up the later epochs, pass --discard-later-epochs")
    print(f"Warning: {cause}")


def _is_repetition(directory: DataDirectory, successor: Genesis) -> bool:
    """Return whether the current run is itself a successor with the founders and the settings of `successor`."""
    if not directory.read_genesis_header().predecessor:
        return False
    current = read_genesis(directory)
    return (current.version, current.members, current.config, current.inherited_state.is_finished) == (
        successor.version,
        successor.members,
        successor.config,
        successor.inherited_state.is_finished,
    )


def _hash_location(directory: DataDirectory) -> bytes:
    return hash_values("migration location", os.fsencode(platform.node()), bytes(directory.path.resolve()))


def _was_migrated_in_place(directory: DataDirectory) -> bool:
    """Return False for a copy, in which the same command is a rehearsal."""
    with directory.open_store() as store:
        return store.read_record(_LOCATION_KEY) == _hash_location(directory)


def _list_audit_alarms(run: Archive | ReleasedRun, epoch: int) -> list[str]:
    """The successor inherits the weights of `epoch`, but neither continues their audits nor shows their alarms."""
    if isinstance(run, ReleasedRun):
        return []
    audits = load_verified_state(run, epoch).audits
    alarms = [f"a merged update of epoch {case.epoch} failed replay" for case in audits.alarms]
    if unfinished_count := len(audits.pending) + audits.dropped_count:
        alarms.append(f"{unfinished_count} sampled audits were never completed")
    return alarms


def _get_nonce_path(directory: DataDirectory) -> Path:
    return directory.path / "migration.nonce"


def _create_seed(directory: DataDirectory, successor: Genesis) -> bytes:
    """Each migration gets its own run id, or a rehearsal on copies would sign a second chain under the same one.

    The nonce is stored, so that the repetition of an interrupted migration continues in the same store.
    """
    if not (path := _get_nonce_path(directory)).exists():
        write_atomic_file(path, secrets.token_bytes(SECRET_BYTES))
    return hash_values("successor", path.read_bytes(), bytes(path.resolve()), successor.run_id)


def _follow_successor(directory: DataDirectory, successor: Genesis, arguments: argparse.Namespace) -> None:
    """The node may have missed successors, or lost its store."""
    runs = {_read_run_id(run): run for run in _list_continuable_runs(directory)}
    source = next(filter(None, map(runs.get, successor.ancestor_run_ids)), None)
    ancestor_run_ids = () if _is_released(directory) else read_genesis(directory).ancestor_run_ids
    first_run = list(runs.values())[-1]
    first_predecessor = first_run.read_genesis_header().predecessor
    if (
        first_predecessor
        and first_predecessor.run_id in successor.ancestor_run_ids
        and not read_recorded_epoch(first_run)
    ):
        source = source or first_run  # The node's first run was a successor, which has been replaced.
    if successor.run_id in ancestor_run_ids or source is None or (predecessor := successor.predecessor) is None:
        raise ValueError(_explain_missing_link(directory, successor, ancestor_run_ids, arguments.genesis))
    if predecessor.run_id in runs:
        _check_recorded_epoch(source, predecessor.epoch, arguments)
    learner = create_learner(successor.config, arguments.training_data, arguments.device)
    checkpoint, last_epoch, lowest_loss = None, 0, None
    if predecessor.run_id in runs:
        trusted_checkpoint = predecessor.epoch, predecessor.block_hash
        with (
            contextlib.suppress(ChainError, CorruptStoreError, FileNotFoundError, DataError, DataUnavailableError),
            _open_old_run(source, trusted_checkpoint) as run,
        ):
            last_epoch = run.read_latest_epoch()
            checkpoint = load_first_checkpoint(run, predecessor, learner, arguments)
            lowest_loss = find_inherited_loss(run, successor.config, predecessor)
    if checkpoint and compute_weights_root(learner, checkpoint, successor.plan.chunk_bytes) != predecessor.weights_root:
        raise ChainError(predecessor.epoch, f"{arguments.genesis} starts from other weights than this epoch's")
    _switch_run(source, successor, learner, checkpoint, last_epoch)
    if lowest_loss and not predecessor.lowest_loss:  # The migrating node has not evaluated the loss.
        with directory.open_store() as store:
            baseline = LossBaseline(0, lowest_loss, 0, is_complete=True)
            Archive(ChainRules(successor), store).write_values({BASELINE_KEY: baseline})


def _explain_missing_link(
    directory: DataDirectory, successor: Genesis, ancestor_run_ids: tuple[bytes, ...], path: Path
) -> str:
    """A genesis of release 0.2.0 names only its direct predecessor, so the oldest named run can have further ones."""
    run_id, named_run_ids = _read_run_id(directory).hex(), successor.ancestor_run_ids
    if not named_run_ids or not {successor.run_id, *named_run_ids}.isdisjoint(ancestor_run_ids):
        return f"{path} is no successor of the stored run {run_id}"
    name = DataDirectory(directory.path, named_run_ids[-1]).genesis_path.name
    return (
        f"{path} does not name the stored run {run_id} among its predecessors. If this node has missed migrations by "
        f"release 0.2.0, pass {name} of a migrated node as --genesis first, and then repeat this command"
    )


def _switch_run(
    source: DataDirectory, successor: Genesis, learner: SketchLearner, checkpoint: Checkpoint | None, last_epoch: int
) -> None:
    """Replacing the genesis commits the migration, and retires the node from the old run."""
    directory = DataDirectory(source.path)
    retired_path = DataDirectory(directory.path, _read_run_id(directory)).genesis_path
    write_atomic_file(retired_path, directory.genesis_path.read_bytes())
    directory.link_successor_store(successor.seed)
    with DiskStore(directory.get_successor_store_path(successor.seed)) as store:
        bind_store(store, successor)
        store.write_batch({_LOCATION_KEY: _hash_location(directory)})
        if checkpoint is not None:
            archive = Archive(ChainRules(successor), store)
            archive.write_snapshot(learner, Tip(archive.rules.create_initial_state(), checkpoint))
            archive.read_snapshot(learner, 0)  # A node must be able to start from what is stored.
        has_vote_log = transfer_vote_log(source, store, successor.run_id)
    if ticket := read_ticket(directory):
        run_id = successor.run_id
        write_json(directory.ticket_path, replace(ticket, run_id=run_id, trusted_epoch=0, trusted_hash=run_id))
    store_known_peers(directory, successor)
    directory.steering_path.unlink(missing_ok=True)  # Its signatures are bound to the old run.
    write_json(directory.genesis_path, successor)
    _get_nonce_path(directory).unlink(missing_ok=True)
    fields = _describe_successor(successor, directory.genesis_path, checkpoint is not None, last_epoch)
    key = NodeKey(read_key_file(directory.key_path)) if directory.key_path.exists() else None
    if key and find_genesis_member(successor, key) and not has_vote_log:
        fields.append(("Vote log", f"missing; {FIRST_START_ADVICE}"))
    print_fields(fields)


def _describe_successor(successor: Genesis, path: Path, has_weights: bool, last_epoch: int) -> list[tuple[str, str]]:
    predecessor, state = successor.predecessor, successor.inherited_state
    assert predecessor is not None
    later_epochs = f"; epochs up to {last_epoch} stay in the old run only" if last_epoch > predecessor.epoch else ""
    adoption = f"; adopted from epoch {predecessor.adoption.source_epoch}" if predecessor.adoption else ""
    end = "; the run stays finished unless --config extends it" if state.is_finished else ""
    return [
        ("Run id", successor.run_id.hex()),
        ("Continues", f"run {predecessor.run_id.hex()} at epoch {predecessor.epoch}{later_epochs}"),
        ("Weights", ("stored" if has_weights else "the node will download them from its peers") + adoption),
        ("Members", f"{len(successor.members)} founders; {len(predecessor.accounts)} accounts keep their credit"),
        ("Trained epochs", f"{state.trained_epoch_count}{end}"),
        ("Settings", describe_change(state.controls[-1])),
        *map(describe_steering, state.pending_steering),
        ("Other nodes", f"loom migrate DATA_DIRECTORY --genesis FILE, with a copy of {path}"),
        ("Operator", f"replace the genesis.json beside admission.key with a copy of {path}"),
    ]
