"""Opens the SOURCE argument of a command: a node's URL or its data directory."""

import argparse
import contextlib
import functools
import sys
from collections.abc import Iterator

from loom_mesh.api.client import RemoteArchive
from loom_mesh.api.http_client import fetch_json
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.ledger import ChainSource, load_verified_state
from loom_mesh.audit.update_pool import LearnerFactory
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block
from loom_mesh.chain.records import hash_block
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.cli.downloaded_run import DownloadedStore, open_downloaded_run
from loom_mesh.cli.files import read_json
from loom_mesh.cli.options import parse_path
from loom_mesh.cli.remote_released_run import RemoteReleasedRun
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.node.data_directory import DataDirectory, GenesisHeader
from loom_mesh.node.first_start import is_local_store
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.storage.archive import Archive, MissingBlobError, MissingRecordError
from loom_mesh.storage.disk import CorruptStoreError
from loom_mesh.stored_runs.genesis_2.records import RELEASED_VERSION
from loom_mesh.stored_runs.genesis_2.records import Genesis as ReleasedGenesis
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedRun

MIRROR_OUTAGE_TIMEOUT_SECONDS = 600.0  # A verification cannot resume.


class _DirectoryArchive(Archive):
    recorded_epoch = 0  # Finalized according to any file of the directory.


@contextlib.contextmanager
def open_any_source(
    location: str, run_id: str | None, trusted_checkpoint: tuple[int, bytes] | None = None
) -> Iterator[ChainSource | ReleasedRun]:
    """A store that its node wrote in place is trusted, unless `run_id` is given."""
    with contextlib.ExitStack() as resources:
        source: RemoteArchive | Archive | ReleasedRun
        if is_url(location):
            source, is_local = _open_url(location, run_id), False
        else:
            source, is_local = _open_directory(resources, location, run_id)
        actual_run_id = get_run_id(source).hex()
        if run_id is not None and run_id.lower() != actual_run_id:
            raise ChainError(0, f"{redact_url(location)} holds run {actual_run_id}, expected {run_id=}")
        _set_checkpoint(source, trusted_checkpoint, is_local)
        yield source


@contextlib.contextmanager
def open_untrusted_source(arguments: argparse.Namespace) -> Iterator[ChainSource | ReleasedRun]:
    """Trust only the options, or without them a local node's skip. Data that a directory lacks raises OSError."""
    with open_any_source(arguments.source, arguments.run_id, arguments.trusted_checkpoint) as source:
        try:
            yield source
        except (MissingBlobError, MissingRecordError) as error:
            advice = "if this node is catching up or holds only part of the history, verify its URL or name an epoch"
            if isinstance(source, Archive | ReleasedRun) and _is_absent(source, error):
                raise FileNotFoundError(f"{arguments.source} lacks the data of epoch {error.epoch}; {advice}") from None
            raise ChainError(error.epoch, f"{error.reason}; verify its URL or another node's directory") from None


def _is_absent(run: Archive | ReleasedRun, error: MissingBlobError | MissingRecordError) -> bool:
    """Return whether an intact directory can lack the data."""
    if isinstance(error, MissingBlobError):
        return not run.store.has_blob(error.digest)
    if isinstance(run.store, DownloadedStore):
        return error.epoch not in run.store.own_epochs
    return isinstance(run, Archive) and not run.read_first_epoch() < error.epoch <= run.read_latest_epoch()


def _select_checkpoint(archive: Archive, trusts_store: bool) -> tuple[int, bytes] | None:
    """Return the first entry after a node's skip. Without `trusts_store`, certificates must link it to the genesis."""
    epoch = archive.read_first_epoch() + 1
    if epoch == 1 or not (entry := archive.find_entry(epoch)):
        return None
    try:
        if trusts_store or can_skip_to_block(
            archive.rules,
            archive.rules.create_initial_state(),
            archive.read_parent_state(entry.block),
            CertifiedBlock(entry.block, entry.certificate),
        ):
            return epoch, hash_block(entry.block)
        return epoch, load_verified_state(archive, epoch).block_hash
    except MissingRecordError:
        raise FileNotFoundError(
            f"the directory lacks the entries that link {epoch=} to the genesis; use the node's URL or pass "
            f"--trusted-checkpoint, which is {epoch}:{hash_block(entry.block).hex()} if only your own node wrote the "
            "directory"
        ) from None


def _set_checkpoint(
    run: RemoteArchive | Archive | ReleasedRun, checkpoint: tuple[int, bytes] | None, trusts_store: bool
) -> None:
    if isinstance(run, ReleasedRun):
        if checkpoint and run.load_ledger(checkpoint[0]).block_hash != checkpoint[1]:
            raise ChainError(checkpoint[0], f"the hash is not {checkpoint[1].hex()}")
    elif checkpoint or isinstance(run, RemoteArchive):
        run.trusted_checkpoint = checkpoint
    else:
        run.trusted_checkpoint = _select_checkpoint(run, trusts_store)


def select_current_run_id(location: str, run_id: str | None) -> str | None:
    """Return the `run_id` for a command that cannot read genesis version 2: by default that of its successor."""
    if run_id or is_url(location):
        return run_id
    with contextlib.ExitStack() as resources:
        if not isinstance(_open_directory(resources, location, None)[0], ReleasedRun):
            return None
        return get_run_id(resources.enter_context(_open_store(DataDirectory(parse_path(location))))).hex()


def require_current_run(source: ChainSource | ReleasedRun, location: str) -> ChainSource:
    if isinstance(source, ReleasedRun):
        raise ValueError(f"{location} holds a run of genesis version {RELEASED_VERSION}; `loom verify` replays it")
    return source


@contextlib.contextmanager
def open_source(
    location: str, run_id: str | None, trusted_checkpoint: tuple[int, bytes] | None = None
) -> Iterator[ChainSource]:
    with open_any_source(location, select_current_run_id(location, run_id), trusted_checkpoint) as source:
        yield require_current_run(source, location)


@contextlib.contextmanager
def open_stored_run(
    directory: DataDirectory, trusted_checkpoint: tuple[int, bytes] | None = None
) -> Iterator[Archive | ReleasedRun]:
    with _open_store(directory) as run:
        _set_checkpoint(run, trusted_checkpoint, is_local_store(directory, directory.store_path))
        yield run


@contextlib.contextmanager
def _open_store(directory: DataDirectory) -> Iterator[Archive | ReleasedRun]:
    # A retired run never catches up.
    recorded_epoch = 0 if directory.is_retired else read_recorded_epoch(directory, counts_last_vote=False)
    with directory.open_store(read_only=True) as store:
        run: Archive | ReleasedRun
        if directory.read_genesis_header().version == RELEASED_VERSION:
            run = ReleasedRun(read_json(directory.genesis_path, ReleasedGenesis), store)
        else:
            run = _DirectoryArchive(ChainRules(read_json(directory.genesis_path, Genesis)), store)
            run.recorded_epoch = recorded_epoch
        run.read_latest_epoch()
        if store.is_corrupt:  # A failed query may have hidden later entries.
            raise CorruptStoreError(f"the store in {store.directory} is corrupt; `loom node` replaces it")
        yield run


def _open_url(url: str, run_id: str | None) -> RemoteArchive | ReleasedRun:
    """Select `run_id` among the runs that the node's own continues."""
    source = RemoteArchive(url)
    while run_id and get_run_id(source).hex() != run_id.lower() and (predecessor := source.rules.genesis.predecessor):
        earlier_url = f"{url.rstrip('/')}/runs/{predecessor.run_id.hex()}"
        if fetch_json(earlier_url, "/v1/genesis", GenesisHeader).version == RELEASED_VERSION:
            return RemoteReleasedRun(earlier_url)
        earlier = RemoteArchive(earlier_url)
        if get_run_id(earlier) != predecessor.run_id:
            break
        source = earlier
    return source


def _open_directory(
    resources: contextlib.ExitStack, location: str, run_id: str | None
) -> tuple[Archive | ReleasedRun, bool]:
    """Among the runs of a migrated directory, select `run_id`, or else the latest that has finalized an epoch.

    Without `run_id`, a retired run qualifies only if its store ends where its successor starts.
    Also return whether the store is trusted: without `run_id`, if a node wrote it in place.
    """
    directory = DataDirectory(parse_path(location))
    if not directory.genesis_path.is_file():
        raise ValueError(
            f"source={redact_url(location)!r} is neither an http:// URL nor a directory with a genesis.json"
        )
    run = resources.enter_context(_open_store(directory))
    if run_id:
        is_current = get_run_id(run).hex() == run_id.lower()
        return (None if is_current else _open_retired_run(resources, directory, run_id.lower())) or run, False
    earlier_directory, earlier_run = directory, run
    for _ in directory.path.glob("genesis-*.json"):
        if (
            run.read_latest_epoch() > 0
            or _get_recorded_epoch(run)
            or not (predecessor := earlier_directory.find_predecessor())
        ):
            break
        if not (continued_run := _open_continued_run(resources, predecessor, earlier_run)):
            break
        earlier_directory, earlier_run = predecessor, continued_run
        if earlier_run.read_latest_epoch():
            directory, run = earlier_directory, earlier_run
    return run, is_local_store(directory, directory.store_path)


def _open_retired_run(
    resources: contextlib.ExitStack, directory: DataDirectory, run_id: str
) -> Archive | ReleasedRun | None:
    """Return the run with the epochs that the node has downloaded, or None if the directory does not continue it.

    A restored backup has the genesis of each retired run, but not its store.
    """
    header, cause = directory.read_genesis_header().predecessor, ""
    is_ancestor = header is not None and run_id in map(bytes.hex, (header.run_id, *header.earlier_run_ids))
    if is_ancestor and (run := open_downloaded_run(resources, directory, run_id)):
        return run
    earlier_directory = directory
    for _ in directory.path.glob("genesis-*.json"):
        if not (predecessor := earlier_directory.find_predecessor()):
            break
        earlier_directory = predecessor
        if predecessor.genesis_path.stem == f"genesis-{run_id[:16]}":
            try:
                return resources.enter_context(_open_store(predecessor))
            except (CorruptStoreError, FileNotFoundError) as error:
                cause = f" ({error})"
    if is_ancestor or cause:
        raise FileNotFoundError(
            f"{directory.path} has no store of the retired run {run_id=}{cause}, and its node has not downloaded it; "
            "use the URL of a running node, or the directory of a node that took part in that run"
        )
    return None


def _open_continued_run(
    resources: contextlib.ExitStack, directory: DataDirectory, successor: Archive | ReleasedRun
) -> Archive | ReleasedRun | None:
    """Return the run of `directory` if `successor` starts from its latest epoch."""
    with contextlib.suppress(CorruptStoreError, FileNotFoundError):
        run = resources.enter_context(_open_store(directory))
        start = isinstance(successor, Archive) and successor.rules.genesis.predecessor
        if start and (start.run_id, start.epoch) == (get_run_id(run), run.read_latest_epoch()) and not start.adoption:
            return run
    return None


def get_run_id(source: ChainSource | ReleasedRun) -> bytes:
    return (source if isinstance(source, ReleasedRun) else source.rules).genesis.run_id


def bind_learner(source: ChainSource, arguments: argparse.Namespace, worker_count: int) -> LearnerFactory:
    thread_count = None if worker_count == 1 else 1
    return functools.partial(
        create_learner,
        source.rules.genesis.config,
        arguments.training_data,
        arguments.device,
        thread_count,
        outage_timeout_seconds=MIRROR_OUTAGE_TIMEOUT_SECONDS,
    )


def _get_recorded_epoch(source: ChainSource | ReleasedRun) -> int:
    return source.recorded_epoch if isinstance(source, _DirectoryArchive) else 0


def read_stored_epoch(source: ChainSource | ReleasedRun) -> int:
    """Return the source's latest epoch, or the later one that it must have according to the trusted checkpoint."""
    checkpoint = None if isinstance(source, ReleasedRun) else source.trusted_checkpoint
    return max(source.read_latest_epoch(), checkpoint[0] if checkpoint else 0)


def select_epoch(source: ChainSource | ReleasedRun, epoch: int | None, allows_lag: bool = False) -> int:
    """Return `epoch` if the source has finalized it, or the latest epoch for None.

    `allows_lag` accepts a store that is outdated but not empty, as in a slow copy of a running node's directory.
    """
    if isinstance(source, RemoteArchive) and epoch is not None:  # A node that is catching up names no latest epoch.
        if epoch:
            source.read_entry(epoch)
        return epoch
    finalized_epoch, recorded_epoch = read_stored_epoch(source), _get_recorded_epoch(source)
    if recorded_epoch > finalized_epoch and (epoch is None or epoch > finalized_epoch):
        cause = (
            f"the directory records that epoch {recorded_epoch} was finalized, but its store ends at epoch "
            f"{finalized_epoch}"
        )
        if not (allows_lag and finalized_epoch):
            advice = "let its node catch up, use another node, or name a stored epoch if the command takes one"
            raise FileNotFoundError(f"{cause}; {advice}")
        print(f"loom: warning: {cause}, whose state is used", file=sys.stderr)
    if epoch is not None and epoch > finalized_epoch:
        raise ValueError(f"{epoch=} is after the source's {finalized_epoch=}")
    return finalized_epoch if epoch is None else epoch
