"""Continue a stored run as a successor with the same weights, keys and credit: after an upgrade of the release, or
after its quorum is lost for good. The old run stays in the directory for `loom verify` and `loom export`."""

import argparse
import contextlib

from loom_mesh.cli.data_locations import read_data_locations
from loom_mesh.cli.genesis_option import add_genesis_options, is_earlier_version, read_named_genesis
from loom_mesh.cli.migration.create import create_successor
from loom_mesh.cli.migration.follow import follow_successor
from loom_mesh.cli.migration.switch import LOCATION_KEY
from loom_mesh.cli.options import add_checkpoint_option, add_training_options, get_default_data_directory, parse_path
from loom_mesh.cli.sources import read_run_id
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis
from loom_mesh.storage.disk import CorruptStoreError, DiskStore


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "data_directory",
        type=parse_path,
        nargs="?",
        default=get_default_data_directory(),
        metavar="DATA_DIRECTORY",
        help="of a stopped node (default: that of `loom node`)",
    )
    add_genesis_options(parser, "follow the successor that another node made")
    parser.add_argument("--config", type=parse_path, metavar="FILE", help="settings in TOML (default: the old run's)")
    parser.add_argument(
        "--members", type=parse_path, nargs="+", metavar="FILE", help="founders' member files (default: the registry)"
    )
    parser.add_argument(
        "--discard-later-epochs",
        action="store_true",
        help="continue although the successor lacks epochs or weights that this node knows to be final",
    )
    add_checkpoint_option(parser)
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory)
    if arguments.genesis and (arguments.config or arguments.members):
        raise ValueError("--genesis fixes the settings and the founders, so it excludes --config and --members")
    successor = read_named_genesis(arguments)
    if not directory.genesis_path.is_file():
        cause = f"{directory.path} holds no run: {directory.genesis_path.name} is missing"
        if not successor:
            raise ValueError(cause)
        options = f"--genesis {redact_url(arguments.genesis)}" + f" --run-id {arguments.run_id}" * bool(
            arguments.run_id
        )
        raise ValueError(
            f"{cause}; a founder's new key starts with `loom node {options}`. With an unused ticket or invitation of "
            "the old run, add --ticket or --invitation to that command"
        )
    arguments.training_data = arguments.training_data or read_data_locations(directory)
    with directory.hold_lock():
        directory.restore_store_links()
        if successor and successor.run_id != read_run_id(directory):
            follow_successor(directory, successor, arguments)
        elif arguments.config or arguments.members or is_earlier_version(directory.read_genesis_header().version):
            create_successor(directory, arguments)
        else:
            _check_overwritten_genesis(directory)
            print(f"{directory.path} needs no migration; after a lost quorum, name the new founders with --members")
    return 0


def _check_overwritten_genesis(directory: DataDirectory) -> None:
    """Raise ValueError if a successor's genesis has replaced that of a stored run without a migration."""
    with contextlib.suppress(CorruptStoreError, FileNotFoundError), directory.open_store(read_only=True) as store:
        if store.read_record(LOCATION_KEY):  # Other stores can remain from before the restore of a backup.
            return
    for run_id in read_genesis(directory).ancestor_run_ids:
        retired_path = DataDirectory(directory.path, run_id).genesis_path
        for path in () if retired_path.exists() else directory.path.glob("store*"):
            with contextlib.suppress(CorruptStoreError, FileNotFoundError), DiskStore(path, read_only=True) as store:
                if store.read_record("run_id") == run_id:
                    raise ValueError(
                        f"{directory.genesis_path} was overwritten without a migration; replace it by "
                        f"{retired_path.name} of a migrated node, and pass a copy of the new genesis as --genesis"
                    )
