"""Decides whether a store may hold the initial vote log, which states that its key has never voted in the run.

A quorum of founders with initial logs finalizes epoch 1, whatever the mesh has finalized before. So that log is valid
only for the key and in the file for which it was created: a copy may be the backup of a node that has voted since.
"""

import contextlib
import logging

import msgspec

from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.known_mesh import read_known_mesh
from loom_mesh.node.vote_store import FIRST_START_ADVICE as FIRST_START_ADVICE
from loom_mesh.node.vote_store import create_initial_log
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.disk import CorruptStoreError, DiskStore
from loom_mesh.storage.files import write_atomic_file
from loom_mesh.storage.interface import RECOVERY_NONCE_KEY, VOTE_LOG_KEY, StorageError
from loom_mesh.storage.record_mirror import read_mirror

logger = logging.getLogger(__name__)

_ORIGIN_KEY = "vote_log_origin"
_INITIAL_LOG, _DISCARDED_LOG = msgspec.msgpack.encode(VoteLog(1)), msgspec.msgpack.encode(None)


class _LogOrigin(msgspec.Struct, frozen=True):
    public_key: bytes
    ctime_nanoseconds: int  # Of the log's file, while it holds the initial log. No copy of a file keeps its ctime.


def declare_first_start(directory: DataDirectory) -> None:
    """Give the key the initial log, unless it has a log. The caller holds the lock, and knows that it never voted."""
    with directory.open_store() as store:
        if _has_own_log(directory, store):
            return
        if has_run_started(directory):
            raise ValueError(
                f"{directory.path} records that its run has finalized epochs, so this is no first start; "
                "start the node, which catches up and registers again"
            )
        create_initial_log(store)
        _write_origin(directory, store)


def validate_vote_log(directory: DataDirectory, store: DiskStore) -> None:
    """Discard the log of another key, and an initial log that was copied."""
    if _has_own_log(directory, store):
        with contextlib.suppress(StorageError):  # The next start tries again.
            _write_origin(directory, store)
        return
    has_log, origin = store.read_record(VOTE_LOG_KEY) not in (None, _DISCARDED_LOG), _read_origin(store)
    if has_log or (origin and origin.public_key != _read_public_key(directory)):
        logger.warning("the vote log in %s is a copy or belongs to another key; discarding it", store.directory)
        store.write_batch(dict.fromkeys((VOTE_LOG_KEY, RECOVERY_NONCE_KEY), _DISCARDED_LOG))
        _write_origin(directory, store)


def transfer_vote_log(source: DataDirectory, successor_store: DiskStore, successor_run_id: bytes) -> bool:
    """Give a successor the initial log if the store of `source` proves a first start. Return whether it has a log.

    Call this before the genesis is replaced. The old store must hold the key's log, and serves each successor once.
    """
    directory = DataDirectory(source.path)
    if not directory.key_path.exists():
        return False
    marker_path = source.store_path / f"successor-{successor_run_id[:8].hex()}"
    was_transferred = marker_path.exists() or directory.store_path == successor_store.directory
    if successor_store.read_record(VOTE_LOG_KEY) is None and not was_transferred and _holds_own_log(source):
        create_initial_log(successor_store)
        _write_origin(directory, successor_store)
    if marker_path.parent.is_dir():
        write_atomic_file(marker_path, b"")
    return _has_own_log(directory, successor_store)


def has_run_started(directory: DataDirectory) -> bool:
    """Return whether the files of `directory` show that its current run has finalized an epoch."""
    log = decode_value(read_mirror(directory.store_path / VOTE_LOG_KEY) or b"", VoteLog)
    if (log and log.epoch > 1) or read_known_mesh(directory):
        return True
    with contextlib.suppress(FileNotFoundError, CorruptStoreError), directory.open_store(read_only=True) as store:
        return bool(decode_value(store.read_record("latest_epoch") or b"", int))
    return False


def _holds_own_log(directory: DataDirectory) -> bool:
    try:
        with directory.open_store(read_only=True) as store:
            return _has_own_log(directory, store)
    except (FileNotFoundError, CorruptStoreError):
        return read_mirror(directory.store_path / VOTE_LOG_KEY) not in (None, _DISCARDED_LOG, _INITIAL_LOG)


def _has_own_log(directory: DataDirectory, store: DiskStore) -> bool:
    log, origin, path = store.read_record(VOTE_LOG_KEY), _read_origin(store), store.directory / VOTE_LOG_KEY
    if log in (None, _DISCARDED_LOG) or (origin and origin.public_key != _read_public_key(directory)):
        return False
    if log != _INITIAL_LOG:
        return True
    if not path.exists():
        return False
    if origin:
        return path.stat().st_ctime_ns == origin.ctime_nanoseconds
    # Without a recorded origin, the log must have been written after the key, and neither may have been touched since.
    return directory.key_path.stat().st_ctime_ns <= path.stat().st_ctime_ns <= path.stat().st_mtime_ns


def _read_public_key(directory: DataDirectory) -> bytes:
    return NodeKey(read_key_file(directory.key_path)).public_key


def _read_origin(store: DiskStore) -> _LogOrigin | None:
    return decode_value(store.read_record(_ORIGIN_KEY) or b"", _LogOrigin)


def _write_origin(directory: DataDirectory, store: DiskStore) -> None:
    path = store.directory / VOTE_LOG_KEY
    origin = _LogOrigin(_read_public_key(directory), path.stat().st_ctime_ns if path.exists() else 0)
    store.write_batch({_ORIGIN_KEY: msgspec.msgpack.encode(origin)})
