"""Opens the SOURCE argument of a command: a node's URL or its data directory."""

import argparse
import contextlib
import math
import sys
import time
from collections.abc import Iterator
from typing import Any

from loom_mesh.api.remote_node import open_remote_run
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.audit.run_readers import RecentReader, create_run_reader, get_genesis_type, verify_block_hash
from loom_mesh.cli.downloaded_run import DownloadedStore, open_downloaded_run
from loom_mesh.cli.files import read_json
from loom_mesh.cli.formatting import format_duration, print_warning
from loom_mesh.cli.options import parse_path
from loom_mesh.cli.resources import count_workers
from loom_mesh.errors import ChainError, MissingBlobError, MissingRecordError
from loom_mesh.learning.data.urls import is_url, join_url, redact_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import is_local_store
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.storage.disk import DATABASE_NAME, CorruptStoreError, DiskStore
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.stored_runs.interface import RemoteSource, ReplayOptions, RunReader, TrustedCheckpoint

MIRROR_OUTAGE_TIMEOUT_SECONDS = 600.0  # A verification cannot resume.
IDLE_STORE_SECONDS = 1800.0
STOPPED_STORE_SECONDS = 120.0  # Without a running node, no long epoch explains an unchanged store.


@contextlib.contextmanager
def open_any_source(
    location: str, run_id: str | None, trusted_checkpoint: TrustedCheckpoint | None = None
) -> Iterator[RunReader]:
    """A store that its node wrote in place is trusted, unless `run_id` is given."""
    with contextlib.ExitStack() as resources:
        if is_url(location):
            reader, is_local = _open_url(location, run_id), False
        else:
            reader, is_local = _open_directory(resources, location, run_id)
        actual_run_id = reader.header.run_id.hex()
        if run_id is not None and run_id.lower() != actual_run_id:
            raise ChainError(0, f"{redact_url(location)} holds run {actual_run_id}, expected {run_id=}")
        if checkpoint := trusted_checkpoint or _select_checkpoint(reader, is_local):
            reader.trust_checkpoint(checkpoint)
        yield reader


@contextlib.contextmanager
def open_untrusted_source(arguments: argparse.Namespace) -> Iterator[RunReader]:
    """Trust only the options, or without them a local node's skip. Data that a directory lacks raises OSError."""
    with open_any_source(arguments.source, arguments.run_id, arguments.trusted_checkpoint) as reader:
        try:
            yield reader
        except (MissingBlobError, MissingRecordError) as error:
            advice = "if this node is catching up or holds only part of the history, verify its URL or name an epoch"
            if _is_absent(reader, error):
                raise FileNotFoundError(f"{arguments.source} lacks the data of epoch {error.epoch}; {advice}") from None
            raise ChainError(error.epoch, f"{error.reason}; verify its URL or another node's directory") from None


def _is_absent(reader: RunReader, error: MissingBlobError | MissingRecordError) -> bool:
    """Return whether the source is a directory that can lack the data and be intact."""
    if isinstance(store := reader.source, RemoteSource):
        return False
    if isinstance(error, MissingBlobError):
        return not store.has_blob(error.digest)
    if isinstance(store, DownloadedStore):
        return error.epoch not in store.own_epochs
    return not reader.read_first_epoch() < error.epoch <= reader.read_latest_epoch()


def _select_checkpoint(reader: RunReader, trusts_store: bool) -> TrustedCheckpoint | None:
    """Return the first entry after a node's skip. Without `trusts_store`, certificates must link it to the genesis."""
    if (epoch := reader.read_first_epoch() + 1) == 1:
        return None
    try:
        block_hash = reader.read_entry(epoch).block_hash
    except MissingRecordError:
        return None
    try:
        return epoch, block_hash if trusts_store or reader.can_skip_to_epoch(epoch) else verify_block_hash(
            reader, epoch
        )
    except (MissingBlobError, MissingRecordError) as error:
        if isinstance(error, MissingBlobError) and not _is_absent(reader, error):
            raise
        raise FileNotFoundError(
            f"the directory lacks the entries that link {epoch=} to the genesis; use the node's URL or pass "
            f"--trusted-checkpoint, which is {epoch}:{block_hash.hex()} if only your own node wrote the directory"
        ) from None


def require_live_run(reader: RunReader, location: str) -> LiveReader:
    """For the commands that act on a running mesh."""
    if not isinstance(reader, LiveReader):
        raise ValueError(f"{redact_url(location)} holds a run of an earlier release; continue it with `loom migrate`")
    return reader


@contextlib.contextmanager
def open_live_source(
    location: str, run_id: str | None, trusted_checkpoint: TrustedCheckpoint | None = None
) -> Iterator[LiveReader]:
    """Of a directory, select the run that its node runs, even if that has no block yet."""
    if not (run_id or is_url(location)):
        with contextlib.ExitStack() as resources:
            default_run_id = _open_directory(resources, location, None)[0].header.run_id
        if (current_run_id := read_run_id(DataDirectory(parse_path(location)))) != default_run_id:
            run_id = current_run_id.hex()
    with open_any_source(location, run_id, trusted_checkpoint) as reader:
        yield require_live_run(reader, location)


@contextlib.contextmanager
def open_stored_run(
    directory: DataDirectory, trusted_checkpoint: TrustedCheckpoint | None = None
) -> Iterator[RunReader]:
    with _open_store(directory) as reader:
        if checkpoint := trusted_checkpoint or _select_checkpoint(
            reader, is_local_store(directory, directory.store_path)
        ):
            reader.trust_checkpoint(checkpoint)
        yield reader


def read_any_genesis(directory: DataDirectory) -> Any:
    return read_json(directory.genesis_path, get_genesis_type(directory.read_genesis_header().version))


def read_run_id(directory: DataDirectory) -> bytes:
    return create_run_reader(read_any_genesis(directory), MemoryStore()).header.run_id


@contextlib.contextmanager
def _open_store(directory: DataDirectory) -> Iterator[RunReader]:
    # A retired run never catches up.
    recorded_epoch = 0 if directory.is_retired else read_recorded_epoch(directory, counts_last_vote=False)
    with directory.open_store(read_only=True) as store:
        reader = create_run_reader(read_any_genesis(directory), store)
        reader.recorded_epoch = recorded_epoch
        reader.read_latest_epoch()
        if store.is_corrupt:  # A failed query may have hidden later entries.
            raise CorruptStoreError(f"the store in {store.directory} is corrupt; `loom node` replaces it")
        yield reader


def _open_url(url: str, run_id: str | None) -> RunReader:
    """Select `run_id` among the runs that the node's own continues."""
    reader = open_remote_run(url)
    while run_id and reader.header.run_id.hex() != run_id.lower() and (predecessor := reader.header.predecessor):
        earlier = open_remote_run(join_url(url, f"/runs/{predecessor.run_id.hex()}"))
        if earlier.header.run_id != predecessor.run_id:
            break
        reader = earlier
    return reader


def _open_directory(resources: contextlib.ExitStack, location: str, run_id: str | None) -> tuple[RunReader, bool]:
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
        is_current = run.header.run_id.hex() == run_id.lower()
        return (None if is_current else _open_retired_run(resources, directory, run_id.lower())) or run, False
    earlier_directory, earlier_run = directory, run
    for _ in directory.path.glob("genesis-*.json"):
        if (
            run.read_latest_epoch() > 0
            or run.recorded_epoch
            or not (predecessor := earlier_directory.find_predecessor())
        ):
            break
        if not (continued_run := _open_continued_run(resources, predecessor, earlier_run)):
            break
        earlier_directory, earlier_run = predecessor, continued_run
        if earlier_run.read_latest_epoch():
            directory, run = earlier_directory, earlier_run
    return run, is_local_store(directory, directory.store_path)


def _open_retired_run(resources: contextlib.ExitStack, directory: DataDirectory, run_id: str) -> RunReader | None:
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
    resources: contextlib.ExitStack, directory: DataDirectory, successor: RunReader
) -> RunReader | None:
    """Return the run of `directory` if `successor` starts from its latest epoch."""
    with contextlib.suppress(CorruptStoreError, FileNotFoundError):
        run = resources.enter_context(_open_store(directory))
        start, end = successor.header.predecessor, (run.header.run_id, run.read_latest_epoch())
        if start and (start.run_id, start.epoch) == end and not start.has_adoption:
            return run
    return None


def create_replay_options(arguments: argparse.Namespace, worker_count: int = 1) -> ReplayOptions:
    thread_count = None if worker_count == 1 else 1
    return ReplayOptions(arguments.training_data, arguments.device, thread_count, None, MIRROR_OUTAGE_TIMEOUT_SECONDS)


def select_replay_workers(reader: RunReader, arguments: argparse.Namespace, task_count: int) -> int:
    if not (worker_bytes := reader.header.worker_bytes):
        return 1
    return arguments.workers or count_workers(worker_bytes, arguments.device, task_count)


def read_stored_epoch(reader: RunReader) -> int:
    """Return the source's latest epoch, or the later one that it must have according to the trusted checkpoint."""
    return max(reader.read_latest_epoch(), reader.trusted_checkpoint[0] if reader.trusted_checkpoint else 0)


def select_epoch(reader: RunReader, epoch: int | None, allows_lag: bool = False) -> int:
    """Return `epoch` if the source has finalized it, or the latest epoch for None.

    `allows_lag` accepts a store that is outdated but not empty, as in a slow copy of a running node's directory.
    """
    if epoch is not None and isinstance(reader.source, RemoteSource):  # A lagging node names no latest epoch.
        if epoch:
            reader.read_entry(epoch)
        return epoch
    finalized_epoch, recorded_epoch = read_stored_epoch(reader), reader.recorded_epoch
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
    if epoch is None:
        _warn_of_idle_store(reader, finalized_epoch)
    return finalized_epoch if epoch is None else epoch


def _warn_of_idle_store(reader: RunReader, epoch: int) -> None:
    """Blocks carry no time, so only the files show that the directory's node has stopped or is cut off."""
    if not (isinstance(reader, RecentReader) and isinstance(reader.source, DiskStore)):
        return
    write_times = []
    for name in (DATABASE_NAME, f"{DATABASE_NAME}-wal"):
        with contextlib.suppress(OSError):
            if (status := (reader.source.directory / name).stat()).st_size:  # A reader can create an empty log.
                write_times.append(status.st_mtime)
    idle_seconds = time.time() - max(write_times, default=math.inf)
    directory = DataDirectory(reader.source.directory.parent)
    if idle_seconds > STOPPED_STORE_SECONDS and (idle_seconds > IDLE_STORE_SECONDS or not directory.is_locked()):
        with contextlib.suppress(ChainError):  # The command reports it.
            if not reader.read_state(epoch).is_finished:
                age = format_duration(idle_seconds)
                print_warning(f"the directory has not changed for {age}, so the run may have epochs after {epoch}")
