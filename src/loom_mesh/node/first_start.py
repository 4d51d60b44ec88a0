"""Decides whether the vote log in a store may be used, and when a store gets the initial one.

A quorum of nodes with outdated logs finalizes a second chain. So a log is valid only for its key, and not in a copy of
the store, which may be the backup of a node that has voted since. Each use of a store leaves a new marker file in it.
A second marker beside the store proves that a moved store has not been used at its old location.
A marker's name holds the version of the latest log, which reveals a backup that was copied over the store in place.
It also holds the store's name, which reveals that another store has been used under that name meanwhile.
"""

import contextlib
import logging
import secrets
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from loom_mesh.chain.genesis import Genesis
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.filesystem.directories import sync_directory
from loom_mesh.filesystem.file_identity import read_file_identity
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.recorded_epoch import read_recorded_epoch
from loom_mesh.node.vote_store import COPIED_LOG_KEY, MOVE_ADVICE, create_initial_log
from loom_mesh.node.vote_store import FIRST_START_ADVICE as FIRST_START_ADVICE
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.disk import CorruptStoreError, DiskStore
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.storage.interface import RECOVERY_NONCE_KEY, VOTE_LOG_KEY
from loom_mesh.storage.record_mirror import read_mirror, write_mirror

logger = logging.getLogger(__name__)

_ORIGIN_FILE_NAME = "vote_log_origin"  # Outside the database, which a damaged write-ahead log rolls back.
_MARKER_PREFIX = ".marker-"
_MARKER_READ_ATTEMPT_COUNT = 8  # A running node renames its markers with every vote.
_INITIAL_LOG, _DISCARDED_LOG = msgspec.msgpack.encode(VoteLog(1)), msgspec.msgpack.encode(None)


class _LogOrigin(msgspec.Struct, frozen=True):
    public_key: bytes
    marker_name: str
    marker_identities: tuple[int | None, ...]  # In the store and in the data directory.


def declare_first_start(directory: DataDirectory) -> None:
    """Give the key the initial log, unless it has a log. The caller holds the lock, and knows that it never voted."""
    with directory.open_store() as store:
        if _has_own_log(directory, store):
            return
        if read_recorded_epoch(directory):
            raise ValueError(
                f"{directory.path} records that its run has finalized epochs, so this is no first start; "
                "start the node, which catches up and registers again"
            )
        create_initial_log(store)
        _write_origin(directory, store.directory, _INITIAL_LOG)


def declare_move(directory: DataDirectory) -> None:
    """Accept the log of a copied store. The caller holds the lock, and knows that the key has not run since."""
    with directory.open_store() as store, use_vote_log(directory, store):
        if store.read_record(VOTE_LOG_KEY) not in (None, _DISCARDED_LOG):
            return
        if (log := store.read_record(COPIED_LOG_KEY)) is None or log == _DISCARDED_LOG:
            raise ValueError(f"{store.directory} holds no copy of this key's vote log")
        store.write_batch({VOTE_LOG_KEY: log, COPIED_LOG_KEY: _DISCARDED_LOG, RECOVERY_NONCE_KEY: _DISCARDED_LOG})


@contextlib.contextmanager
def use_vote_log(directory: DataDirectory, store: DiskStore) -> Iterator[None]:
    """Enclose a node's run. A log or nonce of another key is discarded first, and a copied log is set aside."""
    log, origin = store.read_record(VOTE_LOG_KEY) or _DISCARDED_LOG, _read_origin(store.directory)
    if not _is_original(directory, store.directory, log):
        records = dict.fromkeys((VOTE_LOG_KEY, RECOVERY_NONCE_KEY), _DISCARDED_LOG)
        if origin and origin.public_key != _read_public_key(directory):
            logger.warning("the vote log in %s belongs to another key; discarding it", store.directory)
            records[COPIED_LOG_KEY] = _DISCARDED_LOG
        elif log != _DISCARDED_LOG:
            logger.warning(
                "%s is a copy, so the node registers again before it votes. %s", store.directory, MOVE_ADVICE
            )
            records[COPIED_LOG_KEY] = log
        store.write_batch(records)
    _delete_markers(directory.path, retained_paths=_find_markers(directory, store.directory))
    with contextlib.suppress(OSError):  # On a full disk, the previous markers stay valid.
        _write_origin(directory, store.directory, store.read_record(VOTE_LOG_KEY))
    with _track_log_version(directory, store):
        yield
    with contextlib.suppress(OSError):
        _write_origin(directory, store.directory, store.read_record(VOTE_LOG_KEY))


def transfer_vote_log(
    source: DataDirectory, successor_store: DiskStore, successor_run_id: bytes, may_create_log: bool = True
) -> bool:
    """Give a successor the initial log if the store of `source` proves a first start. Return whether it has a log.

    Call this before the genesis is replaced. The old store must hold the key's log, and serves each successor once.
    """
    directory = DataDirectory(source.path)
    if not directory.key_path.exists():
        return False
    marker_path = source.store_path / f"successor-{successor_run_id[:8].hex()}"
    was_followed = DataDirectory(source.path, successor_run_id).genesis_path.exists()
    was_transferred = was_followed or marker_path.exists() or directory.store_path == successor_store.directory
    source_log = _read_stored_log(source)
    if not was_transferred and _is_own_log(source, source.store_path, source_log):
        # New markers invalidate the backups, which lack `marker_path`.
        _write_origin(source, source.store_path, source_log)
        if may_create_log:
            _create_missing_log(directory, successor_store)
    if marker_path.parent.is_dir():
        write_atomic_file(marker_path, b"")
    return _has_own_log(directory, successor_store)


def transfer_generated_log(directory: DataDirectory, genesis: Genesis) -> None:
    """Move the log of a new key to the store of its first run, if that is a successor.

    Call this before each start, and before `genesis` is stored. The log is discarded, so it serves no second store.
    """
    if genesis.predecessor:
        directory.link_successor_store(genesis.seed)
    path = directory.first_store_path
    if not genesis.predecessor or read_mirror(path / VOTE_LOG_KEY) != _INITIAL_LOG:
        return
    with DiskStore(path) as store:
        if store.read_record("run_id"):  # The store of an earlier run is the source of `transfer_vote_log`.
            return
        if _has_own_log(directory, store) and not read_recorded_epoch(directory):
            with DiskStore(directory.get_successor_store_path(genesis.seed)) as successor_store:
                _create_missing_log(directory, successor_store)
        # An origin without markers invalidates the backups of this store.
        write_mirror(path / _ORIGIN_FILE_NAME, msgspec.msgpack.encode(_LogOrigin(b"", "", ())))
        _delete_markers(path)
        store.write_batch({VOTE_LOG_KEY: _DISCARDED_LOG})


def _create_missing_log(directory: DataDirectory, store: DiskStore) -> None:
    if store.read_record(VOTE_LOG_KEY) is None:
        _write_origin(directory, store.directory, _INITIAL_LOG)  # First, since a log without it counts as a copy.
        create_initial_log(store)


def mark_keyless_store(directory: DataDirectory, store: DiskStore) -> None:
    """Let `is_local_store` recognize the store of an observer. The caller holds the lock."""
    with contextlib.suppress(OSError):  # On a full disk, the previous markers stay valid.
        _write_origin(directory, store.directory, None, has_key=False)


def is_local_store(directory: DataDirectory, store_path: Path) -> bool:
    """Return whether a node wrote the store where it now is. A copy from elsewhere lacks the markers' identities."""
    paths = (path for _ in range(_MARKER_READ_ATTEMPT_COUNT) for path in _find_markers(directory, store_path))
    return any(read_file_identity(path) is not None for path in paths)


def _read_stored_log(directory: DataDirectory) -> bytes | None:
    try:
        with directory.open_store(read_only=True) as store:
            return store.read_record(VOTE_LOG_KEY)
    except (FileNotFoundError, CorruptStoreError):
        log = read_mirror(directory.store_path / VOTE_LOG_KEY)
        return None if log == _INITIAL_LOG else log


def _is_own_log(directory: DataDirectory, store_path: Path, log: bytes | None) -> bool:
    return log not in (None, _DISCARDED_LOG) and _is_original(directory, store_path, log)


def _has_own_log(directory: DataDirectory, store: DiskStore) -> bool:
    return _is_own_log(directory, store.directory, store.read_record(VOTE_LOG_KEY))


def _is_original(directory: DataDirectory, store_path: Path, log: bytes | None) -> bool:
    """A store without an origin, such as one of release 0.2.0, cannot be told from a copy."""
    origin = _read_origin(store_path)
    versions = [_parse_marker_name(path)[1] for path in _find_markers(directory, store_path)]
    is_current = bool(versions) and max(versions) <= _get_log_version(log)
    return (
        origin is not None
        and is_current
        and origin.public_key == _read_public_key(directory)
        and not _was_replaced(directory, store_path, origin, log)
    )


def _was_replaced(directory: DataDirectory, store_path: Path, origin: _LogOrigin, log: bytes | None) -> bool:
    """A marker with an earlier version is of a restored backup. One without a version may hide any later log."""
    markers = map(_parse_marker_name, directory.path.glob(f"{_MARKER_PREFIX}*"))
    return any(
        name != origin.marker_name
        and name.endswith(f".{store_path.name}")
        and not () < version <= _get_log_version(log)
        for name, version in markers
    )


def _read_public_key(directory: DataDirectory) -> bytes:
    return NodeKey(read_key_file(directory.key_path)).public_key


def _read_origin(store_path: Path) -> _LogOrigin | None:
    return decode_value(read_mirror(store_path / _ORIGIN_FILE_NAME) or b"", _LogOrigin)


def _write_origin(directory: DataDirectory, store_path: Path, log: bytes | None, has_key: bool = True) -> None:
    name = f"{_MARKER_PREFIX}{secrets.token_hex(8)}.{store_path.name}"
    paths = [parent / _format_marker_name(name, log) for parent in (store_path, directory.path)]
    for path in paths:
        write_atomic_file(path, b"")
    origin = _LogOrigin(_read_public_key(directory) if has_key else b"", name, tuple(map(read_file_identity, paths)))
    write_mirror(store_path / _ORIGIN_FILE_NAME, msgspec.msgpack.encode(origin))
    for parent in (store_path, directory.path):
        _delete_markers(parent, retained_paths=paths)


def _delete_markers(parent: Path, retained_paths: Collection[Path] = ()) -> None:
    for path in set(parent.glob(f"{_MARKER_PREFIX}*")).difference(retained_paths):
        path.unlink()
    sync_directory(parent)


def _find_markers(directory: DataDirectory, store_path: Path) -> list[Path]:
    """Return the files that the origin of `store_path` records, but no copies of them."""
    if not (origin := _read_origin(store_path)):
        return []
    return [
        path
        for parent, identity in zip((store_path, directory.path), origin.marker_identities, strict=False)
        for path in parent.glob(f"{origin.marker_name}*")
        if read_file_identity(path) == identity
    ]


def _get_log_version(encoded_log: bytes | None) -> tuple[int, ...]:
    """Return a tuple that increases with every signature that the log records."""
    if not (log := decode_value(encoded_log or b"", VoteLog)):
        return ()
    return log.epoch, log.view, log.prepared_view, log.lock_view, log.proposed_view, log.template_epoch


def _format_marker_name(name: str, log: bytes | None) -> str:
    return "_".join(map(str, (name, *_get_log_version(log))))


def _parse_marker_name(path: Path) -> tuple[str, tuple[int, ...]]:
    name, *version = path.name.split("_")
    return name, tuple(map(int, version))


@contextlib.contextmanager
def _track_log_version(directory: DataDirectory, store: DiskStore) -> Iterator[None]:
    """Rename the markers after each write of the log and before its vote is sent, so a crash leaves none ahead."""
    marker_paths = _find_markers(directory, store.directory)

    def rename_markers(log: bytes) -> None:
        if log == _DISCARDED_LOG:  # A marker without a version would match every backup made since the start.
            _write_origin(directory, store.directory, log)
            marker_paths[:] = _find_markers(directory, store.directory)
        for index, path in enumerate(marker_paths):
            with contextlib.suppress(FileNotFoundError):  # After a crash, the store then counts as a copy.
                marker_paths[index] = path.rename(path.with_name(_format_marker_name(_parse_marker_name(path)[0], log)))
        for path in marker_paths:  # On one file system, the first sync commits both renames.
            sync_directory(path.parent)

    store.on_vote_log_written = rename_markers
    try:
        yield
    finally:
        store.on_vote_log_written = None
