"""The files that name other installations of `loom`. Every later release must keep their formats.

Only the volunteer names an executable. The chain names a protocol, and a release for messages.
"""

import os
import re
import subprocess
from pathlib import Path
from typing import TypeVar

import msgspec

from loom_mesh.chain.records import NodeAddress
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.storage.files import write_atomic_file

PROBE_TIMEOUT_SECONDS = 60

Value = TypeVar("Value")


class Release(msgspec.Struct, frozen=True):
    executable: str
    version: str
    protocol_version: int


class ActiveRelease(msgspec.Struct, frozen=True):
    """The release to which the latest upgrade has handed the directory."""

    release: Release
    ended_genesis_seed: bytes  # While the directory's genesis has this seed, the migration is outstanding.
    peer_addresses: tuple[NodeAddress, ...]


def probe_release(executable: Path) -> Release:
    """Raise ValueError unless `executable` runs, and prints the version of a `loom`."""
    try:
        result = subprocess.run(
            [executable, "--version"], stdin=subprocess.DEVNULL, capture_output=True, timeout=PROBE_TIMEOUT_SECONDS
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ValueError(f"cannot run {executable}: {error}") from None
    if result.returncode or not (match := re.match(rb"loom ([!-~]+) \(protocol (\d{1,9})\)", result.stdout)):
        output = (result.stderr + result.stdout).decode(errors="replace").strip()[-200:]
        raise ValueError(f"`{executable} --version` names no release and protocol of loom: {output}")
    return Release(str(executable), match[1].decode(), int(match[2]))


def read_staged_release(directory: DataDirectory) -> Release | None:
    """A release that has been uninstalled since does not count."""
    release = _read_file(directory.staged_release_path, Release)
    return release if release and os.access(release.executable, os.X_OK) else None


def read_active_release(directory: DataDirectory) -> ActiveRelease | None:
    return _read_file(directory.active_release_path, ActiveRelease)


def write_release_file(path: Path, value: Release | ActiveRelease) -> None:
    write_atomic_file(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", 0o644)


def _read_file(path: Path, value_type: type[Value]) -> Value | None:
    try:
        return msgspec.json.decode(path.read_bytes(), type=value_type)
    except FileNotFoundError:
        return None
    except (UnicodeDecodeError, msgspec.DecodeError) as error:
        raise ValueError(f"{path} is damaged ({error}); delete it, and repeat `loom stage`") from None
