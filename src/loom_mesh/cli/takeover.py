"""Continues `loom node` in the release to which an upgrade has handed the directory."""

import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.releases import probe_release, read_active_release, read_staged_release


def find_later_executable(directory: DataDirectory) -> str | None:
    """Return None if this release may run the directory. Staging can replace the release that has taken over."""
    active = read_active_release(directory)
    if active is None or active.release.protocol_version <= PROTOCOL_VERSION:
        return None
    release, staged = active.release, read_staged_release(directory)
    if staged and staged.protocol_version == release.protocol_version:
        release = staged
    advice = (
        f"{directory.path} was upgraded to protocol {release.protocol_version}; install loom-mesh {release.version}, "
        "and start its `loom node` or name it with `loom stage PATH`"
    )
    try:
        protocol_version = probe_release(Path(release.executable)).protocol_version
    except ValueError as error:
        raise ValueError(f"{error}. {advice}") from None
    if protocol_version < release.protocol_version:  # It would start itself again and again.
        raise ValueError(f"{release.executable} has {protocol_version=}, but {advice}")
    return release.executable


def replace_process(executable: str, command_line: Sequence[str]) -> int:
    """Keep the process id, which systemd and Docker watch. Windows cannot, so this process waits there."""
    sys.stdout.flush()
    sys.stderr.flush()
    if sys.platform == "win32":
        signal.signal(signal.SIGINT, signal.SIG_IGN)  # The console sends Ctrl-C to the child too.
        return subprocess.call([executable, *command_line])
    os.execv(executable, [executable, *command_line])
