"""Name the `loom` of a later release, which is installed beside this one. The node, running or not, announces that it
is ready for that protocol, and continues in that release once the run's upgrade takes effect."""

import argparse
import shutil
from pathlib import Path

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.cli.formatting import print_fields
from loom_mesh.cli.genesis_option import is_earlier_version
from loom_mesh.cli.options import add_data_directory_option, parse_path
from loom_mesh.migration.formats import CHAIN_FORMATS
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.releases import probe_release, read_active_release, write_release_file


def add_arguments(parser: argparse.ArgumentParser) -> None:
    choice = parser.add_mutually_exclusive_group(required=True)
    choice.add_argument("executable", type=parse_path, nargs="?", metavar="PATH", help="such as VENV/bin/loom")
    choice.add_argument("--withdraw", action="store_true", help="stage no release")
    add_data_directory_option(parser)


def _find_node_protocol(directory: DataDirectory) -> int:
    """The command can belong to the release that it stages, and the node to an earlier one."""
    if is_earlier_version(version := directory.read_genesis_header().version):
        if version not in CHAIN_FORMATS:
            raise ValueError(
                f"{directory.path} holds a run with genesis {version=}, which only `loom migrate` continues"
            )
        return CHAIN_FORMATS[version].protocol_version
    return info.protocol_version if (info := directory.read_runtime_info()) else PROTOCOL_VERSION


def run_command(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory)
    if not directory.key_path.exists():
        raise ValueError(f"{directory.path} is no node's directory: {directory.key_path.name} is missing")
    if arguments.withdraw:
        directory.staged_release_path.unlink(missing_ok=True)
        print_fields([("Staged", "no release")])
        return 0
    if not (executable := shutil.which(arguments.executable.absolute())):
        raise ValueError(f"{arguments.executable} is no executable file; name the new release's, such as VENV/bin/loom")
    release, active = probe_release(Path(executable)), read_active_release(directory)
    min_version = max(_find_node_protocol(directory) + 1, active.release.protocol_version if active else 0)
    if release.protocol_version < min_version:
        raise ValueError(
            f"{executable} has protocol {release.protocol_version}, expected at least {min_version}; a release of the "
            "same protocol needs no staging, so install it over the running one and restart the node"
        )
    write_release_file(directory.staged_release_path, release)
    print_fields([("Staged", f"release {release.version} (protocol {release.protocol_version}) at {executable}")])
    return 0
