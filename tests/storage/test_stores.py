import contextlib
import errno
import os
import random
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path

import pytest

from loom_mesh.errors import ChainError
from loom_mesh.observer.follower import GAP_KEY
from loom_mesh.storage import disk
from loom_mesh.storage.archive import LATE_PROOFS_KEY
from loom_mesh.storage.disk import DATABASE_NAME, CorruptStoreError, DiskStore, UnsupportedFormatError
from loom_mesh.storage.interface import RESERVED_RECORD_BYTES, RESERVED_RECORD_KEY, VOTE_LOG_KEY, StorageError
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.sync.recency.fork_detector import EVIDENCE_KEY

LARGE_BLOB = random.Random(0).randbytes(disk.MAX_INLINE_BLOB_BYTES + 1)


def read_blobs(store, *blobs):
    return [store.read_blob(sha256(blob).digest()) for blob in blobs]


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "données #1?" / "store"


@pytest.fixture(params=["memory", "disk"])
def store(request, directory):
    with DiskStore(directory) if request.param == "disk" else contextlib.nullcontext(MemoryStore()) as opened_store:
        yield opened_store


def test_records_and_blobs_are_written_replaced_and_deleted(store):
    store.write_batch({"vote": b"1", "empty": b""}, [b"", b"small", LARGE_BLOB])
    store.write_batch({"vote": b"2"})
    assert [store.read_record(key) for key in ("vote", "empty", "absent")] == [b"2", b"", None]
    assert read_blobs(store, b"", b"small", LARGE_BLOB, b"absent") == [b"", b"small", LARGE_BLOB, None]
    store.delete_blobs(sha256(blob).digest() for blob in (b"small", LARGE_BLOB, b"absent"))
    assert read_blobs(store, b"", b"small", LARGE_BLOB) == [b"", None, None]


def test_chunk_lives_as_long_as_any_snapshot_holds_it(store):
    store.write_snapshot(20, [b"replaced"])
    store.write_snapshot(20, iter([b"shared", b"new", b"new"]))
    store.write_snapshot(10, [b"old", b"shared"])
    assert store.list_snapshots() == [10, 20]
    store.delete_snapshot(10)
    assert store.list_snapshots() == [20]
    assert read_blobs(store, b"replaced", b"old", b"shared", b"new") == [None, None, b"shared", b"new"]


def test_snapshot_in_progress_blocks_nothing_and_is_invisible(store):
    def generate_chunks():
        yield b"first"
        store.write_batch({"vote": b"1"}, [LARGE_BLOB])
        assert (store.list_snapshots(), read_blobs(store, b"first")) == ([], [None])
        raise RuntimeError("interrupted")

    with pytest.raises(RuntimeError, match="interrupted"):
        store.write_snapshot(1, generate_chunks())
    assert (store.list_snapshots(), store.read_record("vote")) == ([], b"1")


def test_threads_read_their_own_writes(store):
    def write_and_read(index):
        value = index.to_bytes(4)
        store.write_batch({str(index): value}, [value])
        return [store.read_record(str(index)), *read_blobs(store, value)] == [value, value]

    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(write_and_read, range(100)))


def test_read_only_store_follows_a_writer(directory):
    with pytest.raises(FileNotFoundError, match="holds no node store"):
        DiskStore(directory, read_only=True)
    with DiskStore(directory) as writer, DiskStore(directory, read_only=True) as reader:
        writer.write_batch({"head": b"7"}, [LARGE_BLOB])
        writer.write_snapshot(7, [b"chunk"])
        with pytest.raises(StorageError, match="read-only"):
            reader.delete_snapshot(7)
        assert reader.read_record("head") == b"7"
        assert read_blobs(reader, LARGE_BLOB, b"chunk") == [LARGE_BLOB, b"chunk"]


def test_killed_writer_keeps_every_confirmed_batch_whole(directory):
    program = (
        "import itertools, pathlib, sys\n"
        "from loom_mesh.storage.disk import DiskStore\n"
        "store = DiskStore(pathlib.Path(sys.argv[1]))\n"
        "for index in itertools.count():\n"
        "    store.write_batch({'head': index.to_bytes(4)}, [index.to_bytes(4) * 40_000])\n"
        "    print(index, flush=True)\n"
    )
    with subprocess.Popen([sys.executable, "-c", program, directory], stdout=subprocess.PIPE) as process:
        confirmed_index = [int(process.stdout.readline()) for _ in range(20)][-1]
        process.kill()
    with DiskStore(directory) as store:
        head = int.from_bytes(store.read_record("head"))
        expected_blobs = [index.to_bytes(4) * 40_000 for index in range(head + 1)]
        assert head >= confirmed_index
        assert read_blobs(store, *expected_blobs) == expected_blobs
    assert len(list((directory / "files").iterdir())) == head + 1


def test_failed_write_stores_nothing_and_can_be_retried(directory):
    resource = pytest.importorskip("resource")
    original_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    value = bytes(20_000_000)
    with DiskStore(directory) as store:
        store.write_batch({"vote": b"1"})
        resource.setrlimit(resource.RLIMIT_FSIZE, (len(value) // 2, original_limits[1]))
        try:
            with pytest.raises(StorageError, match="cannot write to"):
                store.write_batch({"vote": b"2", "large": value}, [LARGE_BLOB])
            with pytest.raises(StorageError, match="cannot write to"):
                store.write_snapshot(1, [value])
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, original_limits)
        assert (store.read_record("vote"), store.is_corrupt) == (b"1", False)
        assert list((directory / "files").iterdir()) == []
        store.write_batch({"vote": b"2", "large": value}, [LARGE_BLOB])
        assert store.read_record("vote") == b"2"


def test_newer_format_is_refused_and_left_in_place(directory):
    DiskStore(directory).close()
    with contextlib.closing(sqlite3.connect(directory / DATABASE_NAME)) as connection:
        connection.executescript(f"PRAGMA user_version = 2; PRAGMA application_id = {disk.APPLICATION_ID_BASE + 2};")
    with pytest.raises(UnsupportedFormatError, match="format version 2, but this release reads version 1"):
        DiskStore(directory)
    assert [path.name for path in directory.parent.iterdir()] == ["store"]


def test_corrupt_database_is_moved_aside(directory):
    DiskStore(directory).close()
    (directory / DATABASE_NAME).write_bytes(LARGE_BLOB)
    with pytest.raises(CorruptStoreError):
        DiskStore(directory, read_only=True)
    with DiskStore(directory) as store:
        store.write_batch({"vote": b"1"})
    assert (directory.with_name("store.corrupt-1") / DATABASE_NAME).read_bytes() == LARGE_BLOB


def test_damaged_files_never_yield_a_wrong_value_and_can_be_rewritten(tmp_path):
    generator = random.Random(1)
    records = {f"block/{index}": generator.randbytes(150) for index in range(40)}
    blobs = [LARGE_BLOB, *(generator.randbytes(generator.choice([30, 5000])) for _ in range(8))]
    chunks = [generator.randbytes(100) for _ in range(60)]

    def write_values(store):
        store.write_batch(records, blobs)
        store.write_snapshot(5, chunks)

    def read_values(store):
        return [*map(store.read_record, records), *read_blobs(store, *blobs, *chunks)]

    with DiskStore(tmp_path / "original") as store:
        write_values(store)
    expected_values = [*records.values(), *blobs, *chunks]
    for trial in range(200):
        directory = shutil.copytree(tmp_path / "original", tmp_path / "trial" / "store")
        for path in [directory / DATABASE_NAME, *(directory / "files").iterdir()]:
            data = bytearray(path.read_bytes())
            # The first trials damage each byte of the SQLite header in turn.
            for offset in [trial] if trial < 100 else random.Random(trial).sample(range(len(data)), 1 + trial % 8):
                data[offset] ^= 1 + trial
            path.write_bytes(data[: len(data) // 2] if trial >= 195 else data)
        with DiskStore(directory) as store:
            pairs = zip(read_values(store), expected_values, strict=True)
            assert all(value in (None, expected) for value, expected in pairs), trial
            write_values(store)
            assert read_values(store) == expected_values, trial
        shutil.rmtree(directory.parent)


def test_flipped_bit_after_a_crash_never_rolls_the_vote_log_back(tmp_path):
    with DiskStore(tmp_path / "running") as store:
        for value in (b"first vote", b"second", b"third"):
            store.write_batch({VOTE_LOG_KEY: value})
        crashed = shutil.copytree(store.directory, tmp_path / "crashed")
    for path in filter(Path.is_file, crashed.iterdir()):
        data = path.read_bytes()
        for offset in range(0, len(data), 1 + len(data) // 24):
            directory = shutil.copytree(crashed, tmp_path / "trial" / "store")
            (directory / path.name).write_bytes(data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :])
            with DiskStore(directory) as store:
                assert store.read_record(VOTE_LOG_KEY) == b"third", (path.name, offset)
            shutil.rmtree(directory.parent)


def test_truncated_log_asks_for_reopening(directory):
    with DiskStore(directory) as store:
        for index in range(40):
            store.write_batch({str(index): bytes(4000)})
        os.truncate(directory / f"{DATABASE_NAME}-wal", 20_000)
        assert store.read_record("39") is None
        assert store.is_corrupt
    with DiskStore(directory) as store:
        store.write_batch({"key": b"value"})
        assert store.read_record("key") == b"value"


@pytest.mark.parametrize("has_crashed", [False, True])
def test_reader_needs_no_writable_disk(tmp_path, has_crashed):
    resource = pytest.importorskip("resource")
    with DiskStore(tmp_path / "stopped") as store:
        store.write_batch({"key": b"value"})
        shutil.copytree(store.directory, tmp_path / "crashed")
    original_limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, original_limits[1]))
    try:
        with DiskStore(tmp_path / ("crashed" if has_crashed else "stopped"), read_only=True) as store:
            value = store.read_record("key")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, original_limits)
    assert value == b"value"


def test_files_of_the_user_stay_in_a_linked_store(tmp_path):
    (user_path := tmp_path / "disk" / "files" / "thesis.txt").parent.mkdir(parents=True)
    user_path.write_text("text")
    (directory := tmp_path / "store").symlink_to(tmp_path / "disk")
    for is_damaged in (False, False, True):
        if is_damaged:
            (directory / DATABASE_NAME).write_bytes(LARGE_BLOB)
        with DiskStore(directory) as store:
            store.write_batch({}, [LARGE_BLOB])
        assert user_path.read_text() == "text"
        assert directory.is_symlink()


@pytest.mark.parametrize("remove_database", [Path.unlink, lambda path: path.write_bytes(b"")])
def test_files_of_a_missing_database_are_moved_aside(directory, remove_database):
    with DiskStore(directory) as store:
        store.write_batch({VOTE_LOG_KEY: b"vote"}, [LARGE_BLOB])
    remove_database(directory / DATABASE_NAME)
    with DiskStore(directory) as store:
        assert store.read_record(VOTE_LOG_KEY) == b"vote"
    (path,) = (directory.with_name("store.corrupt-1") / "files").iterdir()
    assert path.read_bytes() == LARGE_BLOB


def test_corrupt_database_on_a_mount_point_is_moved_into_a_subdirectory(directory, monkeypatch):
    def rename_within_mount(source, target, rename=os.rename):
        if directory not in Path(source).parents or directory not in Path(target).parents:
            raise OSError(errno.EXDEV, "Invalid cross-device link")
        rename(source, target)

    with DiskStore(directory) as store:
        store.write_batch({VOTE_LOG_KEY: b"vote"})
    (directory / DATABASE_NAME).write_bytes(LARGE_BLOB)
    monkeypatch.setattr(os, "rename", rename_within_mount)
    with DiskStore(directory) as store:
        assert store.read_record(VOTE_LOG_KEY) == b"vote"
    assert (directory / "store.corrupt-1" / DATABASE_NAME).read_bytes() == LARGE_BLOB
    assert list(directory.parent.iterdir()) == [directory]


def test_crash_before_the_mirror_is_written_does_not_commit_the_rest_of_the_batch(tmp_path, monkeypatch):
    with DiskStore(tmp_path / "store") as store:
        store.write_batch({VOTE_LOG_KEY: b"discarded", "nonce": b"pending"})
        monkeypatch.setattr(disk, "write_mirror", lambda path, value: sys.exit())
        with pytest.raises(SystemExit):
            store.write_batch({VOTE_LOG_KEY: b"new log", "nonce": b"discarded"})
        assert (store.read_record(VOTE_LOG_KEY), store.read_record("nonce")) == (b"discarded", b"pending")


def test_reader_on_a_read_only_mount_follows_a_node_that_starts_later(tmp_path, monkeypatch):
    with DiskStore(tmp_path / "store") as writer:
        writer.write_batch({"old": b"1"})

    def open_without_shared_index(store, read_only, lockless_options, open_connection=DiskStore._open_connection):
        if not lockless_options:
            raise sqlite3.OperationalError("unable to open database file")
        return open_connection(store, read_only, lockless_options)

    with monkeypatch.context() as patch:
        patch.setattr(DiskStore, "_open_connection", open_without_shared_index)
        reader = DiskStore(tmp_path / "store", read_only=True)
    with reader:
        assert reader.read_record("old") == b"1"
        with DiskStore(tmp_path / "store") as writer:
            writer.write_batch({"new": b"2"})
            assert (reader.read_record("new"), reader.read_record("old"), reader.is_corrupt) == (b"2", b"1", False)


def test_reserved_record_needs_no_free_space_and_survives_reopening(directory):
    with DiskStore(directory) as store:
        assert store.read_record(RESERVED_RECORD_KEY) is None
        initial_status = (directory / RESERVED_RECORD_KEY).stat()
        for value in (bytes(RESERVED_RECORD_BYTES), b"short"):
            store.write_reserved_record(value)
            status = (directory / RESERVED_RECORD_KEY).stat()
            assert (status.st_ino, status.st_size) == (initial_status.st_ino, initial_status.st_size)
            assert store.read_record(RESERVED_RECORD_KEY) == value
    for read_only in (False, True):
        with DiskStore(directory, read_only=read_only) as store:
            assert store.read_record(RESERVED_RECORD_KEY) == b"short"


@pytest.mark.parametrize("key", [LATE_PROOFS_KEY, EVIDENCE_KEY, GAP_KEY])
@pytest.mark.parametrize("is_written_earlier", [False, True])
def test_damaged_critical_record_is_repaired_or_raises(directory, key, is_written_earlier):
    def damage_record():
        with contextlib.closing(sqlite3.connect(directory / DATABASE_NAME)) as connection, connection:
            connection.execute("UPDATE records SET value = ?", (b"other",))

    with DiskStore(directory) as store:
        assert store.read_record(key) is None
        store.write_batch({key: b"earlier" if not is_written_earlier else b"value"})
    with DiskStore(directory) as store, DiskStore(directory, read_only=True) as reader:
        if not is_written_earlier:
            store.write_batch({key: b"value"})
        else:
            assert store.read_record(key) == b"value"
        damage_record()
        with pytest.raises(ChainError, match=f"{key}' is corrupt"):
            reader.read_record(key)
        assert [store.read_record(key), reader.read_record(key)] == [b"value", b"value"]
    damage_record()
    with DiskStore(directory) as store, pytest.raises(ChainError, match="is corrupt"):
        store.read_record(key)
