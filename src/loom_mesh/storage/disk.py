"""The `Store` on disk: an SQLite database, with large blobs and snapshots in files beside it.

A file is written and synced before the transaction that refers to it, so the database alone decides what exists, and
a large write holds the database lock only for its index rows. Every read verifies a SHA-256 digest.
"""

import contextlib
import itertools
import logging
import os
import re
import secrets
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from hashlib import sha256
from pathlib import Path
from threading import Lock
from typing import Any, Self

from loom_mesh.errors import CorruptRecordError
from loom_mesh.filesystem.directories import create_directory, measure_free_disk_bytes, sync_directory
from loom_mesh.filesystem.permissions import check_access
from loom_mesh.storage.files import open_atomic_file, sync_file, write_atomic_file
from loom_mesh.storage.interface import (
    CRITICAL_RECORD_KEYS,
    RESERVED_RECORD_BYTES,
    RESERVED_RECORD_KEY,
    VOTE_LOG_KEY,
    StorageError,
)
from loom_mesh.storage.record_mirror import allocate_mirror, read_mirror, write_mirror

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1
DATABASE_NAME = "index.sqlite3"
MAX_INLINE_BLOB_BYTES = 128 << 10
APPLICATION_ID_BASE = 0x4C4D0000  # The header repeats the version here, so that damage is not read as a newer format.
_SNAPSHOT_SYNC_BYTES = 32 << 20  # On some file systems a vote's fsync waits for all unsynced data.
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE records (key TEXT PRIMARY KEY, checksum BLOB, value BLOB);
    CREATE TABLE blobs (digest BLOB PRIMARY KEY, value BLOB);
    CREATE INDEX blob_files ON blobs (digest) WHERE value IS NULL;
    CREATE TABLE snapshots (epoch INTEGER PRIMARY KEY, file_id BLOB);
    CREATE TABLE chunks (digest BLOB, epoch INTEGER, start INTEGER, size INTEGER, PRIMARY KEY (digest, epoch));
    PRAGMA user_version = {FORMAT_VERSION};
    PRAGMA application_id = {APPLICATION_ID_BASE + FORMAT_VERSION};
    COMMIT;
"""
_LOST_DATA_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, sqlite3.SQLITE_IOERR_FSYNC)
_OWN_FILE_NAME = re.compile(r"([0-9a-f]{16}|[0-9a-f]{64})(\.[0-9a-f]{8}\.tmp)?")  # A snapshot or a large blob.
_WRITE_RECORD = "REPLACE INTO records VALUES (?, ?, ?)"
_LIST_SCHEMA = "SELECT CAST(sql AS BLOB) FROM sqlite_master ORDER BY name"


class UnsupportedFormatError(ValueError):
    """The store was written by a newer release."""


class CorruptStoreError(ValueError):
    """The database is damaged beyond single values."""


def check_store_access(directory: Path) -> None:
    """Raise PermissionError unless this process may write the store. SQLite would silently open it read-only."""
    database_names = [DATABASE_NAME + suffix for suffix in ("", "-wal", "-shm")]
    names = ["files", *database_names, VOTE_LOG_KEY, RESERVED_RECORD_KEY]
    check_access([directory, *(directory / name for name in names)])
    check_access((path for path in directory.glob("files/*") if _OWN_FILE_NAME.fullmatch(path.name)), os.R_OK)


class DiskStore:
    """Only one process may open `directory` for writing. Any number may open it with `read_only`, at any time."""

    def __init__(self, directory: Path, *, read_only: bool = False) -> None:
        self.directory = directory
        self.is_corrupt = (
            False  # Set when SQLite finds damage while open, or fails to read or sync. Reopening recovers.
        )
        self.on_vote_log_written: Callable[[bytes], None] | None = None  # An OSError from it fails the batch.
        self.write_seconds = 0.0  # The duration of all writes and their syncs, summed over the threads.
        self._read_only = read_only
        self._critical_values: dict[str, bytes] = {}  # As last written or read. Only the writer has them.
        self._files_directory = directory / "files"
        self._write_lock, self._read_lock, self._blob_file_lock = Lock(), Lock(), Lock()
        if read_only and not (directory / DATABASE_NAME).is_file():
            raise FileNotFoundError(f"{directory} holds no node store: {DATABASE_NAME} is missing")
        self._lockless_versions: dict[str, tuple[int, int]] | None = None  # Set for a reader without locks.
        with self._translate_errors("open"):
            if read_only:
                self._open_read_only()
                return
            try:
                self._open_connections(read_only)
            except CorruptStoreError as error:
                logger.warning("%s; moved it to %s and starting with an empty store", error, self._move_aside())
                self._open_connections(read_only)
                if vote_log := read_mirror(directory / VOTE_LOG_KEY):
                    self.write_batch({VOTE_LOG_KEY: vote_log})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        with self._write_lock, self._read_lock:
            self._reader.close()
            self._writer.close()

    def write_batch(self, records: Mapping[str, bytes], blobs: Iterable[bytes] = ()) -> None:
        record_rows = [(key, _compute_checksum(key, value), value) for key, value in records.items()]
        all_blobs = {sha256(blob).digest(): blob for blob in blobs}
        large_blobs = {digest: blob for digest, blob in all_blobs.items() if len(blob) > MAX_INLINE_BLOB_BYTES}
        blob_rows = [(digest, None if digest in large_blobs else blob) for digest, blob in all_blobs.items()]
        if VOTE_LOG_KEY in records:  # A crash may leave the log ahead of its batch, but not behind it.
            with self._guard_write():
                write_mirror(self.directory / VOTE_LOG_KEY, records[VOTE_LOG_KEY])
                if self.on_vote_log_written:
                    self.on_vote_log_written(records[VOTE_LOG_KEY])
        with (
            self._blob_file_lock if large_blobs else contextlib.nullcontext(),
            self._guard_write(),
            self._remove_new_files_on_error(large_blobs),
        ):
            for digest, blob in large_blobs.items():
                write_atomic_file(self._get_file_path(digest), blob)
            with self._write_lock:
                with self._writer:
                    self._writer.executemany(_WRITE_RECORD, record_rows)
                    self._writer.executemany("REPLACE INTO blobs VALUES (?, ?)", blob_rows)
                self._critical_values.update({key: records[key] for key in CRITICAL_RECORD_KEYS if key in records})

    def write_reserved_record(self, value: bytes) -> None:
        with self._guard_write():
            write_mirror(self.directory / RESERVED_RECORD_KEY, value)

    def read_record(self, key: str) -> bytes | None:
        if key in (VOTE_LOG_KEY, RESERVED_RECORD_KEY) and (mirrored := read_mirror(self.directory / key)):
            return mirrored
        value, is_damaged = self._query_record(key)
        if key not in CRITICAL_RECORD_KEYS:
            return value
        if value is None and key in self._critical_values:
            return self._repair_record(key)
        if is_damaged:
            raise CorruptRecordError(0, f"the stored record {key!r} is corrupt")
        if value is not None and not self._read_only:
            self._critical_values.setdefault(key, value)
        return value

    def _query_record(self, key: str) -> tuple[bytes | None, bool]:
        """Return the intact value or None, and whether the row is damaged or unreadable."""
        try:
            rows = self._run_query("SELECT checksum, value FROM records WHERE key = ?", key)
        except StorageError as error:
            logger.warning("%s", error)
            return None, True
        for checksum, value in rows:
            if isinstance(value, bytes) and checksum == _compute_checksum(key, value):
                return value, False
            logger.warning("record %r in %s is corrupt", key, self.directory)
        return None, bool(rows)

    def _repair_record(self, key: str) -> bytes:
        with self._write_lock:
            value = self._critical_values[key]
            with contextlib.suppress(StorageError), self._guard_write(), self._writer:  # The next read retries.
                self._writer.execute(_WRITE_RECORD, (key, _compute_checksum(key, value), value))
        return value

    def read_blob(self, digest: bytes) -> bytes | None:
        for blob in self._read_blob_copies(digest):
            if isinstance(blob, bytes) and sha256(blob).digest() == digest:
                return blob
            logger.warning("a copy of blob %s in %s is corrupt or missing", digest.hex(), self.directory)
        return None

    def has_blob(self, digest: bytes) -> bool:
        return bool(self._query_rows("SELECT 1 FROM blobs WHERE digest = ?", digest))

    def delete_blobs(self, digests: Iterable[bytes]) -> None:
        rows = [(digest,) for digest in digests]
        query = "SELECT 1 FROM blobs WHERE digest = ? AND value IS NULL"
        file_ids = [digest for (digest,) in rows if self._query_rows(query, digest)]
        with self._blob_file_lock if file_ids else contextlib.nullcontext(), self._guard_write():
            with self._write_lock, self._writer:
                self._writer.executemany("DELETE FROM blobs WHERE digest = ?", rows)
            self._remove_files(file_ids)

    def write_snapshot(self, epoch: int, blobs: Iterable[bytes]) -> None:
        file_id = secrets.token_bytes(8)
        chunk_rows = []
        with self._guard_write(), self._remove_new_files_on_error([file_id]):
            with open_atomic_file(self._get_file_path(file_id)) as file:
                for blob in blobs:
                    start = file.tell()
                    chunk_rows.append((sha256(blob).digest(), epoch, start, file.write(blob)))
                    if file.tell() // _SNAPSHOT_SYNC_BYTES > start // _SNAPSHOT_SYNC_BYTES:
                        sync_file(file)
            with self._write_lock, self._writer:
                old_file_ids = self._delete_snapshot_rows(epoch)
                self._writer.execute("INSERT INTO snapshots VALUES (?, ?)", (epoch, file_id))
                self._writer.executemany("REPLACE INTO chunks VALUES (?, ?, ?, ?)", chunk_rows)
        self._remove_files(old_file_ids)

    def list_snapshots(self) -> list[int]:
        rows = self._query_rows("SELECT epoch, file_id FROM snapshots WHERE typeof(file_id) = 'blob' ORDER BY epoch")
        return [epoch for epoch, file_id in rows if self._get_file_path(file_id).is_file()]

    def delete_snapshot(self, epoch: int) -> None:
        rows = self._query_rows("SELECT file_id FROM snapshots WHERE epoch = ?", epoch)
        with self._guard_write():
            # The file goes first, because a full disk has no room for the transaction.
            self._remove_files(file_id for (file_id,) in rows)
            with self._write_lock, self._writer:
                self._delete_snapshot_rows(epoch)

    def _delete_snapshot_rows(self, epoch: int) -> list[bytes]:
        file_ids = [row[0] for row in self._writer.execute("SELECT file_id FROM snapshots WHERE epoch = ?", (epoch,))]
        self._writer.execute("DELETE FROM snapshots WHERE epoch = ?", (epoch,))
        self._writer.execute("DELETE FROM chunks WHERE epoch = ?", (epoch,))
        return file_ids

    def _read_blob_copies(self, digest: bytes) -> Iterator[object]:
        for (value,) in self._query_rows("SELECT value FROM blobs WHERE digest = ?", digest):
            yield self._read_file(digest, 0, None) if value is None else value
        query = "SELECT file_id, start, size FROM chunks JOIN snapshots USING (epoch) WHERE digest = ?"
        for file_id, start, size in self._query_rows(query, digest):
            chunk = self._read_file(file_id, start, size)
            if chunk is not None:  # A concurrent `delete_snapshot` is no sign of damage.
                yield chunk

    def _read_file(self, file_id: bytes, start: int, size: int | None) -> bytes | None:
        try:
            path = self._get_file_path(file_id)
            with path.open("rb") as file:
                file.seek(start)
                return file.read(-1 if size is None else min(size, path.stat().st_size))
        except (OSError, AttributeError, TypeError, ValueError):  # A damaged row can hold values of any type.
            return None

    def _query_rows(self, query: str, *parameters: object) -> list[Any]:
        try:
            return self._run_query(query, *parameters)
        except StorageError as error:
            logger.warning("%s", error)
            return []

    def _run_query(self, query: str, *parameters: object) -> list[Any]:
        with self._translate_errors("read from"), self._read_lock:
            while self._lockless_versions is not None:
                try:
                    rows = self._reader.execute(query, parameters).fetchall()
                    if self._lockless_versions == self._read_file_versions():
                        return rows
                except sqlite3.Error:
                    if self._lockless_versions == self._read_file_versions():
                        raise
                # A node has started, so cached pages may be stale.
                self._reader.close()
                self._writer.close()
                self._open_read_only()
            return self._reader.execute(query, parameters).fetchall()

    def _get_file_path(self, file_id: bytes) -> Path:
        return self._files_directory / file_id.hex()

    def _remove_files(self, file_ids: Iterable[object]) -> None:
        for file_id in file_ids:
            if isinstance(file_id, bytes):
                with contextlib.suppress(OSError):  # The next start removes what is left.
                    self._get_file_path(file_id).unlink()

    @contextlib.contextmanager
    def _remove_new_files_on_error(self, file_ids: Iterable[bytes]) -> Iterator[None]:
        new_file_ids = [file_id for file_id in file_ids if not self._get_file_path(file_id).exists()]
        try:
            yield
        except Exception:
            self._remove_files(new_file_ids)
            raise

    @contextlib.contextmanager
    def _guard_write(self) -> Iterator[None]:
        if self._read_only:
            raise StorageError(f"the store in {self.directory} is open read-only")
        start_time = time.monotonic()
        with self._translate_errors("write to"):
            yield
        seconds = time.monotonic() - start_time
        self.write_seconds += seconds

    @contextlib.contextmanager
    def _translate_errors(self, action: str) -> Iterator[None]:
        try:
            yield
        except (OSError, sqlite3.Error) as error:
            self.is_corrupt |= _is_corruption(error) or getattr(error, "sqlite_errorcode", 0) in _LOST_DATA_CODES
            message = f"cannot {action} the store in {self.directory}: {error}"
            raise StorageError(message + self._explain_failure(error)) from error

    def _explain_failure(self, error: Exception) -> str:
        """SQLite reports some writes to a full disk as a plain I/O error, and names no file that it may not open."""
        if isinstance(error, PermissionError) and error.errno is None:  # It is from `check_store_access`.
            return ""
        try:
            if not self._read_only:
                check_store_access(self.directory)
            return f" ({measure_free_disk_bytes(self.directory) >> 20} MiB free)"
        except OSError as cause:
            return f"; {cause}"

    def _open_read_only(self) -> None:
        versions = self._read_file_versions()
        try:
            self._open_connections(True)
            self._lockless_versions = None
        except sqlite3.OperationalError:
            # On a full or read-only disk, SQLite cannot create the shared index of its log. No node runs there,
            # since that index would exist, so the reader needs no lock and can index the log in its own memory.
            self._open_connections(True, "&vfs=unix-none" if "-wal" in versions else "&immutable=1")
            self._lockless_versions = versions

    def _read_file_versions(self) -> dict[str, tuple[int, int]]:
        """Return the size and modification time of the database and its log, by suffix."""
        versions = {}
        for suffix in ("", "-wal"):
            with contextlib.suppress(FileNotFoundError):
                status = (self.directory / f"{DATABASE_NAME}{suffix}").stat()
                versions[suffix] = status.st_size, status.st_mtime_ns
        return versions

    def _open_connections(self, read_only: bool, lockless_options: str = "") -> None:
        if not read_only:
            check_store_access(self.directory)
            create_directory(self._files_directory)
            self._verify_header()
        with contextlib.ExitStack() as cleanup:
            self._writer = cleanup.enter_context(contextlib.closing(self._open_connection(read_only, lockless_options)))
            self._reader = cleanup.enter_context(contextlib.closing(self._open_connection(True, lockless_options)))
            try:
                is_new = self._verify_format()
                if not read_only:
                    self._prepare_for_writing(is_new)
                for connection in (self._writer, self._reader):
                    connection.execute("PRAGMA cache_size = -128")  # KiB; the operating system caches the file too.
            except (sqlite3.Error, UnicodeDecodeError) as error:
                if isinstance(error, UnicodeDecodeError) or _is_corruption(error):
                    raise CorruptStoreError(f"the store in {self.directory} is corrupt: {error}") from error
                raise
            cleanup.pop_all()

    def _open_connection(self, read_only: bool, lockless_options: str) -> sqlite3.Connection:
        uri = (self.directory / DATABASE_NAME).absolute().as_uri() + ("?mode=ro" if read_only else "")
        connection = sqlite3.connect(uri + lockless_options, uri=True, check_same_thread=False)
        connection.text_factory = bytes
        if lockless_options:
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        return connection

    def _list_own_files(self) -> list[Path]:
        """`directory` may be a link to a disk that also holds the user's files."""
        paths = self._files_directory.iterdir()
        return [path for path in paths if _OWN_FILE_NAME.fullmatch(path.name) and path.is_file()]

    def _move_aside(self) -> Path:
        """Move the database and its files to a new directory, and return that. The vote log's mirror stays."""
        try:
            target = self._move_database(self.directory if self.directory.is_symlink() else self.directory.parent)
        except OSError:  # `directory` is a mount point.
            target = self._move_database(self.directory)
        (target / "files").mkdir()
        for path in self._list_own_files():
            shutil.move(path, target / "files")
        return target

    def _move_database(self, parent: Path) -> Path:
        candidates = (parent / f"{self.directory.name}.corrupt-{index}" for index in itertools.count(1))
        create_directory(target := next(path for path in candidates if not path.exists()))
        try:
            for path in sorted(self.directory.glob(f"{DATABASE_NAME}*")):
                path.rename(target / path.name)
        except OSError:
            target.rmdir()
            raise
        return target

    def _verify_header(self) -> None:
        header = b""
        with contextlib.suppress(FileNotFoundError), (self.directory / DATABASE_NAME).open("rb") as file:
            header = file.read(19)
        if not header and self._list_own_files():
            raise CorruptStoreError(f"the store in {self.directory} is corrupt: {DATABASE_NAME} is missing or empty")
        if header[18:] > b"\x02":  # SQLite silently opens a database read-only if this byte is damaged.
            raise CorruptStoreError(f"the store in {self.directory} is corrupt: its header is damaged")

    def _verify_format(self) -> bool:
        """Return whether the database is still empty."""
        ((version, application_id),) = self._writer.execute("SELECT * FROM pragma_user_version, pragma_application_id")
        if version > FORMAT_VERSION and application_id == APPLICATION_ID_BASE + version:
            raise UnsupportedFormatError(
                f"the store in {self.directory} has format version {version}, but this release reads version "
                f"{FORMAT_VERSION}; upgrade loom-mesh"
            )
        schema = self._writer.execute(_LIST_SCHEMA).fetchall()
        with contextlib.closing(sqlite3.connect(":memory:")) as reference:
            if schema and schema != reference.executescript(_SCHEMA).execute(_LIST_SCHEMA).fetchall():
                raise CorruptStoreError(f"the store in {self.directory} is corrupt: its schema is damaged")
        return not schema

    def _prepare_for_writing(self, is_new: bool) -> None:
        self._writer.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
            "PRAGMA wal_autocheckpoint = 256; PRAGMA journal_size_limit = 2097152;"
        )
        if is_new:
            self._writer.executescript(_SCHEMA)
            sync_directory(self.directory)
            sync_directory(self.directory.parent)
        ((result,),) = self._writer.execute("PRAGMA integrity_check(1)")
        if result != b"ok":
            raise CorruptStoreError(f"the store in {self.directory} is corrupt: {result.decode(errors='replace')!r}")
        if not read_mirror(self.directory / VOTE_LOG_KEY) and (vote_log := self.read_record(VOTE_LOG_KEY)):
            write_mirror(self.directory / VOTE_LOG_KEY, vote_log)
        query = "SELECT digest FROM blobs WHERE value IS NULL UNION ALL SELECT file_id FROM snapshots"
        referenced_names = {row[0].hex() for row in self._writer.execute(query) if isinstance(row[0], bytes)}
        for path in self._list_own_files():
            if path.name not in referenced_names:
                path.unlink()
        with contextlib.suppress(OSError):  # The disk may be full already.
            allocate_mirror(self.directory / RESERVED_RECORD_KEY, RESERVED_RECORD_BYTES)


def _compute_checksum(key: str, value: bytes) -> bytes:
    hasher = sha256(key.encode() + b"\0")
    hasher.update(value)
    return hasher.digest()


def _is_corruption(error: Exception) -> bool:
    # The statements are constant, so the generic SQLITE_ERROR means a damaged header or schema.
    primary_code = getattr(error, "sqlite_errorcode", 0) & 0xFF
    return primary_code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
