"""The ticket file, and the options and files from which `loom node` and `loom doctor` learn a node's run."""

import argparse
import contextlib
import dataclasses
import logging
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from loom_mesh.chain.admission import Ticket, build_admission_message
from loom_mesh.chain.genesis import Genesis, Member, is_valid_address
from loom_mesh.chain.records import Digest, Identity, NodeAddress
from loom_mesh.cli.data_locations import read_data_locations
from loom_mesh.cli.files import Value, read_json, write_json
from loom_mesh.cli.genesis_option import SUCCESSOR_OPTIONS, add_genesis_options, is_earlier_version, read_named_genesis
from loom_mesh.cli.options import add_data_directory_option, parse_count, parse_path, parse_socket_address
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.network.address_book import list_recorded_public_addresses
from loom_mesh.network.addresses import AddressPolicy, Scope, get_scope
from loom_mesh.network.interface import Address, Contact
from loom_mesh.network.udp import format_address, parse_address, resolve_address
from loom_mesh.node.addresses import try_resolve_address
from loom_mesh.node.data_directory import DataDirectory, GenesisHeader
from loom_mesh.node.identity import find_genesis_member
from loom_mesh.node.known_mesh import read_known_mesh
from loom_mesh.node.network_setup import read_network_state
from loom_mesh.node.options import NodeOptions
from loom_mesh.storage.disk import CorruptStoreError

logger = logging.getLogger(__name__)


class PeerList(Struct, frozen=True, forbid_unknown_fields=True):
    entries: tuple[tuple[Digest, NodeAddress], ...] = ()  # Transport key and address.
    version: Literal[1] = 1

    def merge_entries(self, other: "PeerList") -> "PeerList":
        return PeerList(tuple(dict.fromkeys([*self.entries, *other.entries])))


class TicketFile(Struct, frozen=True, forbid_unknown_fields=True):
    """All that a volunteer needs to join, besides the key. It holds no secret."""

    ticket: Ticket
    peers: PeerList
    genesis: Genesis
    version: Literal[1] = 1


class _EarlierTicketFile(Struct, frozen=True):
    ticket: Ticket
    peers: PeerList
    genesis: GenesisHeader


class _AdvertisedName(Struct, frozen=True):
    address: Address


class RunFiles(NamedTuple):
    genesis: Genesis
    ticket: Ticket | None
    peers: PeerList


def add_node_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--ticket", type=parse_path, metavar="FILE", help="first start of an admitted volunteer")
    add_genesis_options(parser, "first start of a founder, or with a ticket or invitation of a migrated run")
    add_data_directory_option(parser)
    parser.add_argument("--threads", type=parse_count, metavar="N", help="most threads that numerical libraries use")
    parser.add_argument(
        "--listen",
        type=parse_socket_address,
        metavar="HOST:PORT",
        help="local UDP address (default: all interfaces, at the advertised port or else at a free one)",
    )
    address_options = parser.add_mutually_exclusive_group()
    address_options.add_argument(
        "--advertise",
        type=parse_named_address,
        metavar="HOST:PORT",
        help="UDP address at which peers reach this node (default: the latest one given here or to `loom keygen`)",
    )
    address_options.add_argument("--outbound-only", action="store_true", help="never take the roles of a public node")
    parser.add_argument(
        "--peer",
        type=parse_peer,
        action="append",
        default=[],
        metavar="[KEY@]HOST:PORT",
        help="a running node; KEY is needed unless the ticket or the genesis lists the address (repeatable)",
    )


def parse_named_address(text: str) -> Address:
    """Keep a host name, which the node resolves again every minute. Early in a boot, it may not resolve yet."""
    try:
        address = parse_address(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None
    resolved = try_resolve_address(address)
    if not all(address) or (resolved and get_scope(resolved[0]) is Scope.INVALID):
        raise argparse.ArgumentTypeError(f"peers cannot send to {text!r}; expected a unicast host and a port above 0")
    return address


def get_member_path(directory: DataDirectory) -> Path:
    return directory.path / "member.json"


def create_node_options(arguments: argparse.Namespace, directory: DataDirectory, key: NodeKey) -> NodeOptions:
    """Return the name and the addresses. The member file, if there is one, supplies their defaults."""
    path = get_member_path(directory)
    member = read_json(path, Member) if path.exists() else None
    if member and member.identity.public_key != key.public_key:
        raise ValueError(f"{path} does not belong to {directory.key_path}; recreate it with `loom keygen --reuse-key`")
    stored_address = member.address if member and not arguments.outbound_only else None
    name_path = directory.advertised_name_path
    stored_name = read_json(name_path, _AdvertisedName).address if stored_address and name_path.exists() else None
    address = arguments.advertise or stored_name or stored_address
    return NodeOptions(
        directory.path,
        name=member.identity.name if member else None,
        listen_address=arguments.listen,
        advertised_address=address,
        latest_advertised_address=stored_address
        if stored_address and address and stored_address[1] == address[1]
        else None,
        outbound_only=arguments.outbound_only,
    )


def add_process_options(options: NodeOptions, arguments: argparse.Namespace) -> NodeOptions:
    """Return `options` with the arguments of `loom node` that concern neither the identity nor the addresses."""
    return dataclasses.replace(
        options,
        api_address=arguments.api,
        uplink_bits_per_second=arguments.uplink,
        keeps_history=arguments.keep_history,
        cpu_share=arguments.cpu_share,
        thread_count=arguments.threads,
        device=arguments.device,
        loss_interval_epochs=arguments.loss_interval,
        data_location=arguments.training_data or read_data_locations(DataDirectory(options.data_directory)),
        weights_location=arguments.weights_from,
    )


def store_member_address(directory: DataDirectory, address: Address) -> None:
    """A successor takes the addresses of its founders from their member files. No signature covers that field."""
    with contextlib.suppress(OSError):  # The file is optional, and a node also runs on a full disk.
        member = read_json(path := get_member_path(directory), Member)
        if (resolved := resolve_address(address)) != member.address and is_valid_address(resolved):
            write_json(path, replace(member, address=resolved))
        store_advertised_name(directory, address, resolved)


def store_advertised_name(directory: DataDirectory, address: Address, resolved: Address) -> None:
    if address == resolved:
        directory.advertised_name_path.unlink(missing_ok=True)
    else:
        write_json(directory.advertised_name_path, _AdvertisedName(address))


def transfer_ticket(ticket: Ticket, successor: Genesis) -> Ticket:
    """Its signatures stay valid in `successor`, but its trusted checkpoint is of the old run."""
    return replace(ticket, run_id=successor.run_id, trusted_epoch=0, trusted_hash=successor.run_id)


def _read_ticket_file(path: Path, successor: Genesis | None) -> RunFiles:
    """A ticket of a migrated run admits its key to `successor`."""
    with contextlib.suppress(UnicodeDecodeError, RecursionError, msgspec.DecodeError):
        contents = msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=_EarlierTicketFile)
        if successor and contents.ticket.run_id in successor.ticket_run_ids[1:]:
            return RunFiles(successor, transfer_ticket(contents.ticket, successor), contents.peers)
        if is_earlier_version(contents.genesis.version):
            raise ValueError(f"{path} is for a run of an earlier release; also name its successor: {SUCCESSOR_OPTIONS}")
    ticket_file = read_json(path, TicketFile)
    return RunFiles(ticket_file.genesis, ticket_file.ticket, ticket_file.peers)


def read_run_files(arguments: argparse.Namespace, directory: DataDirectory) -> RunFiles | None:
    """Return the run that the options name, else the one in `directory`, else None."""
    if is_earlier_version(directory.read_genesis_header().version):
        raise ValueError(
            f"{directory.path} holds a run of an earlier release. Follow its successor with "
            f"`loom migrate {directory.path} {SUCCESSOR_OPTIONS}`, with the values from the run's operator, who "
            "creates it with `loom migrate` on one node"
        )
    stored_genesis = _read_stored_file(directory.genesis_path, Genesis)
    genesis = read_named_genesis(arguments, stored_genesis) or stored_genesis
    if arguments.ticket:
        if arguments.ticket.resolve() in (directory.ticket_path.resolve(), _get_peers_path(directory).resolve()):
            raise ValueError(f"--ticket {arguments.ticket} is a path that the node writes; move or rename the file")
        files = _read_ticket_file(arguments.ticket, genesis)
        if arguments.genesis and files.genesis != genesis:
            raise ValueError(
                f"{arguments.ticket} is for run {files.genesis.run_id.hex()}, which --genesis does not continue"
            )
        if stored_genesis and stored_genesis.predecessor:  # A migration has stored later peers than the ticket's.
            stored_peers = _read_stored_file(_get_peers_path(directory), PeerList) or PeerList()
            files = files._replace(peers=files.peers.merge_entries(stored_peers))
    elif genesis:
        ticket = _read_stored_file(directory.ticket_path, Ticket)
        files = RunFiles(genesis, ticket, _read_stored_file(_get_peers_path(directory), PeerList) or PeerList())
    else:
        return None
    if stored_genesis and stored_genesis.run_id != files.genesis.run_id:
        is_successor = stored_genesis.run_id in files.genesis.ancestor_run_ids
        advice = (
            "follow that successor with `loom migrate --genesis`" if is_successor else "use another --data-directory"
        )
        if files.genesis.run_id in stored_genesis.ancestor_run_ids:
            advice = "that run was migrated, so omit the option"
        raise ValueError(
            f"{directory.path} holds run {stored_genesis.run_id.hex()}, but "
            f"{arguments.ticket or redact_url(arguments.genesis)} is for run {files.genesis.run_id.hex()}; {advice}"
        )
    return files


def check_admission(files: RunFiles, key: NodeKey) -> None:
    """Raise ValueError unless the genesis or the ticket admits `key`."""
    genesis, ticket = files.genesis, files.ticket
    identity = Identity(key.public_key, key.transport_key, "")
    messages = [build_admission_message(run_id, identity) for run_id in genesis.ticket_run_ids]
    has_account = find_genesis_member(genesis, key) or genesis.find_inherited_account(key.public_key)
    if ticket is None:
        if not has_account:
            raise ValueError("this node's key is not in the genesis; get a ticket from the operator and pass --ticket")
    elif ticket.run_id != genesis.run_id:
        raise ValueError(f"ticket.run_id={ticket.run_id.hex()} differs from the genesis hash {genesis.run_id.hex()}")
    elif ticket.public_key != key.public_key:
        raise ValueError(
            f"ticket.public_key={ticket.public_key[:8].hex()}... differs from this node's {key.public_key[:8].hex()}"
            "...; check --data-directory, or get a ticket for this node's member.json"
        )
    elif not (has_account or ticket.invitation) and not any(
        key.scheme.verify_signature([ticket.issuer or genesis.admission_key], message, ticket.admission)
        for message in messages
    ):
        raise ValueError("ticket.admission is not a signature of the run's admission key; get a new ticket")


def store_run_files(files: RunFiles, directory: DataDirectory) -> None:
    """A file that already holds its value is left alone: it may be the input itself, or open in another process."""
    values: dict[Path, object] = {directory.genesis_path: files.genesis}
    if files.ticket:
        values |= {directory.ticket_path: files.ticket, _get_peers_path(directory): files.peers}
    for path, value in values.items():
        with contextlib.suppress(ValueError):
            if _read_stored_file(path, type(value)) == value:
                continue
        write_json(path, value)


def read_known_peers(
    directory: DataDirectory, founder_addresses: Mapping[bytes, Address]
) -> list[tuple[bytes, Address]]:
    """Return the public nodes of known-mesh.json and of the address book. Each is stored only periodically."""
    known, policy = read_known_mesh(directory), AddressPolicy(founder_addresses.values())
    entries = list(known.peers if known else ())
    with contextlib.suppress(CorruptStoreError, FileNotFoundError), directory.open_store(read_only=True) as store:
        records = reversed(read_network_state(store).records.items())
        entries += [(key, item) for key, record in records for item in list_recorded_public_addresses(record, policy)]
    return list(dict.fromkeys(entries))


def store_known_peers(directory: DataDirectory, successor: Genesis) -> None:
    """Keep the peers of known-mesh.json, and the latest addresses of founders, whose member files may be outdated."""
    known = read_known_mesh(directory)
    keys = {member.identity.transport_key for member in successor.members} | dict(known.peers if known else ()).keys()
    entries = [entry for entry in read_known_peers(directory, successor.founder_addresses) if entry[0] in keys]
    if changed := [entry for entry in entries if entry not in successor.founder_addresses.items()]:
        declared = [entry for entry in successor.founder_addresses.items() if entry[0] in dict(changed)]
        stored = _read_stored_file(path := _get_peers_path(directory), PeerList) or PeerList()
        write_json(path, PeerList((*declared, *changed)).merge_entries(stored))


def parse_peer(text: str) -> tuple[bytes | None, Address]:
    key, separator, address = text.rpartition("@")
    if separator and not re.fullmatch("[0-9a-fA-F]{64}", key):
        raise argparse.ArgumentTypeError(f"the transport key {key!r} is not 64 hexadecimal digits")
    return bytes.fromhex(key) or None, parse_named_address(address)


def list_bootstrap_peers(
    files: RunFiles, named_peers: list[tuple[bytes | None, Address]], has_started: bool = False
) -> tuple[Contact, ...]:
    """Return `named_peers`, with missing transport keys looked up by address, followed by the ticket's peers.

    A node that `has_started` before knows other peers, so an unusable one is only a warning.
    """
    known_keys = {address: key for key, address in [*files.genesis.founder_addresses.items(), *files.peers.entries]}
    peers = []
    for key, address in named_peers:
        try:
            if peer := _complete_peer(key, address, known_keys):
                peers.append(peer)
        except (OSError, ValueError) as error:
            if not has_started:
                raise
            logger.warning("--peer: %s", error)
            peers += [Contact(key, address)] if key else []
    peers += [Contact(key, address) for key, address in files.peers.entries if is_valid_address(address)]
    return tuple(dict.fromkeys(peers))


def _complete_peer(key: bytes | None, address: Address, known_keys: Mapping[Address, bytes]) -> Contact | None:
    resolved = resolve_address(address)
    if not (key := key or known_keys.get(resolved)):
        raise ValueError(
            f"peer={format_address(address)} is in neither the ticket nor the genesis, so its key is unknown; "
            "pass KEY@HOST:PORT, which that node prints when it starts"
        )
    return Contact(key, address) if is_valid_address(resolved) else None


def _read_stored_file(path: Path, value_type: type[Value]) -> Value | None:
    try:
        return read_json(path, value_type) if path.exists() else None
    except ValueError as error:
        raise ValueError(f"{error}. If the file is damaged, delete it and pass --ticket or --genesis again") from None


def _get_peers_path(directory: DataDirectory) -> Path:
    return directory.path / "peers.json"
