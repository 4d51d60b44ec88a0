"""The layout of a node's data directory, and the lock that admits one process to it."""

import contextlib
import itertools
import os
from collections.abc import Iterator
from pathlib import Path

import filelock
import msgspec

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.filesystem.directories import create_directory, create_directory_link, is_link
from loom_mesh.node.key_file import read_key_file
from loom_mesh.storage.disk import DiskStore

LOCK_TIMEOUT_SECONDS = 0.5  # `is_locked` holds the lock for a moment.


class RuntimeInfo(msgspec.Struct, frozen=True):
    """Where a running node can be reached. A node that was killed leaves it behind."""

    pid: int
    listen_address: str
    api_url: str | None
    public_key: str  # With `run_id`, it tells this node from another that has since taken `api_url`.
    run_id: str
    protocol_version: int = PROTOCOL_VERSION


class _PredecessorHeader(msgspec.Struct, frozen=True):
    run_id: bytes
    earlier_run_ids: tuple[bytes, ...] = ()


class GenesisHeader(msgspec.Struct, frozen=True):
    """The fields of a genesis of any version that say how to open its run."""

    version: int = 0
    seed: bytes = b""
    predecessor: _PredecessorHeader | None = None

    @property
    def ancestor_run_ids(self) -> tuple[bytes, ...]:
        return (self.predecessor.run_id, *self.predecessor.earlier_run_ids) if self.predecessor else ()


def read_genesis_header(path: Path) -> GenesisHeader:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=GenesisHeader)
    except (FileNotFoundError, UnicodeDecodeError, RecursionError, msgspec.DecodeError):
        return GenesisHeader()  # Reading the whole genesis reports the cause.


class DataDirectory:
    def __init__(self, path: Path, retired_run_id: bytes = b"") -> None:
        """`retired_run_id` selects an earlier run, which `loom migrate` has left in the directory."""
        self.path, self.is_retired = path, bool(retired_run_id)
        self.genesis_path = path / (f"genesis-{retired_run_id[:8].hex()}.json" if retired_run_id else "genesis.json")
        self.key_path = path / "node.key"
        self.ticket_path = path / "ticket.json"  # Absent on a node that the genesis registers.
        self.first_store_path = path / "store"  # A successor has its own.
        self.known_mesh_path = path / "known-mesh.json"
        self.steering_path = path / "steering.json"  # Written by `loom steer submit`.
        self.staged_release_path = path / "staged-release.json"  # Written by `loom stage`.
        self.active_release_path = path / "active-release.json"
        self.upgrades_path = path / "upgrades"
        self.mirror_cache_path = path / "mirror-cache"
        self.event_log_path = path / "events.jsonl"
        self.data_locations_path = path / "training-data.json"
        self.advertised_name_path = path / "advertised-name.json"  # member.json has only its latest address.
        self.reserve_path = path / "disk-reserve"
        self.lock_path = path / "node.lock"
        self.runtime_info_path = path / "runtime.json"
        self.pause_reason_path = path / "pause-reason.txt"

    @property
    def store_path(self) -> Path:
        header = self.read_genesis_header()
        return self.get_successor_store_path(header.seed) if header.predecessor else self.first_store_path

    def get_successor_store_path(self, genesis_seed: bytes) -> Path:
        return self.path / f"store-{genesis_seed[:8].hex()}"

    def link_successor_store(self, genesis_seed: bytes) -> None:
        """If the current store is a link or a mount point, create the successor's store on that disk."""
        self.restore_store_links()
        path, current_path = self.get_successor_store_path(genesis_seed), self.store_path
        if is_link(path) and not path.exists():
            self._recreate_link_target(path)
        if not os.path.lexists(current_path):  # The first run of a new key can be a successor.
            current_path = self.first_store_path
        if not os.path.lexists(path) and (target := self._select_link_target(path, current_path)):
            create_directory(target)
            self._create_link(path, target)

    def restore_store_links(self) -> None:
        """A backup lacks the links of successors, whose stores survive on the disk of any earlier store."""
        paths = [self.first_store_path]
        for genesis_path in sorted(self.path.glob("genesis*.json")):
            (run := DataDirectory(self.path)).genesis_path = genesis_path
            paths.append(run.store_path)
        for path, earlier_path in itertools.product(paths[1:], paths):
            target = None if os.path.lexists(path) else self._select_link_target(path, earlier_path)
            if target and target.is_dir():
                self._create_link(path, target)

    def _select_link_target(self, path: Path, earlier_path: Path) -> Path | None:
        """Return None unless the store `earlier_path` is on another disk. Several nodes can share that."""
        if not (earlier_path.is_dir() and (is_link(earlier_path) or os.path.ismount(earlier_path))):
            return None
        parent = earlier_path.resolve()
        if not os.path.ismount(parent) and os.access(parent.parent, os.W_OK):
            parent = parent.parent
        identity = read_key_file(self.key_path) if self.key_path.exists() else bytes(self.path.resolve())
        return parent / f"{path.name}-{hash_values('store name', identity)[:4].hex()}"

    def _create_link(self, path: Path, target: Path) -> None:
        if target.is_relative_to(self.path.resolve()):  # A container has the directory at another path.
            target = target.relative_to(self.path.resolve())
        create_directory_link(path, target)

    def _recreate_link_target(self, path: Path) -> None:
        """If the disk of `store/` is present, it was replaced by an empty one, and the node catches up."""
        target, first_target = path.resolve(), self.first_store_path.resolve()
        is_present = os.path.ismount(first_target) if target.parent == first_target else first_target.is_dir()
        if not (is_present and target.parent.is_dir()):
            raise FileNotFoundError(
                f"{path} links to {target}, which is missing; mount its disk, or create that directory if it is lost"
            )
        create_directory(target)

    def find_predecessor(self) -> "DataDirectory | None":
        """Return the latest earlier run that is stored. The node may have missed the direct predecessor."""
        runs = (DataDirectory(self.path, run_id) for run_id in self.read_genesis_header().ancestor_run_ids)
        return next((run for run in runs if run.genesis_path != self.genesis_path and run.genesis_path.is_file()), None)

    def read_genesis_header(self) -> GenesisHeader:
        return read_genesis_header(self.genesis_path)

    def read_runtime_info(self) -> RuntimeInfo | None:
        try:
            return msgspec.json.decode(self.runtime_info_path.read_bytes(), type=RuntimeInfo)
        except (FileNotFoundError, msgspec.DecodeError):
            return None

    def publish_runtime_info(self, info: RuntimeInfo) -> contextlib.AbstractContextManager[None]:
        return publish_file(self.runtime_info_path, msgspec.json.encode(info))

    def open_store(self, *, read_only: bool = False) -> DiskStore:
        """Open the store. Writing requires `hold_lock`; reading works beside a running node."""
        return DiskStore(self.store_path, read_only=read_only)

    def is_locked(self) -> bool:
        """Unlike a process id, the lock is not inherited by another program after a crash."""
        if not self.lock_path.exists():
            return False
        try:
            with filelock.FileLock(self.lock_path, timeout=0):
                return False
        except filelock.Timeout:
            return True

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Exclude other nodes. The operating system releases the lock when the process dies."""
        if not self.path.is_dir():
            raise FileNotFoundError(f"data directory {self.path} does not exist")
        paths = [self.lock_path]
        if is_link(store_path := self.store_path) and store_path.is_dir():  # A copy of the link shares the store.
            with contextlib.suppress(OSError):  # A node also starts on a full disk.
                (path := store_path / self.lock_path.name).touch()
                paths.append(path)
        with contextlib.ExitStack() as locks:
            for path in paths:
                try:
                    locks.enter_context(filelock.FileLock(path, timeout=LOCK_TIMEOUT_SECONDS))
                except filelock.Timeout:
                    raise OSError(f"data directory {path.parent} is in use by another node process") from None
            yield


@contextlib.contextmanager
def publish_file(path: Path, content: bytes) -> Iterator[None]:
    """Windows can neither replace nor delete the file while a reader has it open."""
    with contextlib.suppress(OSError):  # A node also runs on a full disk.
        path.write_bytes(content)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            path.unlink()
