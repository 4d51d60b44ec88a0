"""Create a node's secret key, and the public member file to send to the run's operator."""

import argparse
import secrets

from loom_mesh.chain.genesis import Member, create_member
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.formatting import print_fields
from loom_mesh.cli.node_files import get_member_path, parse_named_address, store_advertised_name
from loom_mesh.cli.options import add_data_directory_option
from loom_mesh.crypto.keys import SECRET_BYTES, NodeKey
from loom_mesh.network.interface import Address
from loom_mesh.network.udp import format_address, resolve_address
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.first_start import declare_first_start, declare_move
from loom_mesh.node.identity import derive_default_name
from loom_mesh.node.key_file import create_key_file, read_key_file
from loom_mesh.node.recorded_epoch import read_recorded_epoch


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--name", help="public name, up to 32 characters (default: derived from the key)")
    parser.add_argument(
        "--advertise",
        type=parse_named_address,
        metavar="HOST:PORT",
        help="UDP address at which peers reach this node (default: peers discover it)",
    )
    parser.add_argument(
        "--reuse-key", action="store_true", help="keep the key, and change only the given fields of the member file"
    )
    parser.add_argument(
        "--first-start",
        action="store_true",
        help="with --reuse-key: state that this founder's key has never voted in its run. If it has, the run can fork",
    )
    parser.add_argument(
        "--moved",
        action="store_true",
        help="with --reuse-key: state that this key has not run since its store was copied. Else the run can fork",
    )
    add_data_directory_option(parser)


def create_identity(
    directory: DataDirectory, name: str | None, address: Address | None = None, reuses_key: bool = False
) -> Member:
    if not directory.key_path.exists() and (directory.genesis_path.exists() or read_recorded_epoch(directory)):
        # A new identity would reset the vote log, which the old key needs if it is restored later.
        raise FileNotFoundError(
            f"{directory.path} holds a run, but {directory.key_path.name} is missing; restore the key from a backup, "
            "or pass another --data-directory for a new identity"
        )
    secret = read_key_file(directory.key_path) if reuses_key else secrets.token_bytes(SECRET_BYTES)
    key = NodeKey(secret)
    if reuses_key and (previous := _read_own_member(directory, key)):
        name, address = name or previous.identity.name, address or previous.address
    member = create_member(key, name or derive_default_name(key), address)
    if not reuses_key:
        try:
            create_key_file(directory.key_path, secret)
        except FileExistsError as error:
            raise FileExistsError(f"{error}. Pass --reuse-key or another --data-directory") from None
        with directory.hold_lock():
            declare_first_start(directory)
    write_json(get_member_path(directory), member)
    return member


def _read_own_member(directory: DataDirectory, key: NodeKey) -> Member | None:
    try:
        member = read_json(get_member_path(directory), Member)
    except (FileNotFoundError, ValueError):  # --reuse-key recreates a missing or damaged file.
        return None
    return member if member.identity.public_key == key.public_key else None


def run_command(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory.absolute())
    address = resolve_address(arguments.advertise) if arguments.advertise else None
    member = create_identity(directory, arguments.name, address, arguments.reuse_key)
    if address:
        store_advertised_name(directory, arguments.advertise, address)
    if arguments.moved:
        with directory.hold_lock():
            declare_move(directory)
    if arguments.first_start:
        with directory.hold_lock():
            declare_first_start(directory)
    print_fields(
        [
            ("Name", member.identity.name),
            ("Address", format_address(member.address) if member.address else "none (outbound-only)"),
            ("Secret key", f"{directory.key_path} (back it up; it cannot be recovered)"),
            ("Member file", f"{get_member_path(directory)} (public; send it to the operator)"),
        ]
    )
    return 0
