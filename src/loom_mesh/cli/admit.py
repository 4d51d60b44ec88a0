"""Sign a volunteer's key into a run. The ticket file also holds the genesis, a recent hash and current peers."""

import argparse
import contextlib
from collections.abc import Iterator

from loom_mesh.api.http_client import fetch_json
from loom_mesh.api.status import NodeStatus
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain.absence import EVICTION_MISS_COUNT, SUSPECT_MISS_COUNT
from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.genesis import Genesis, Member
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.formatting import describe_error, print_fields
from loom_mesh.cli.init import ADMISSION_KEY_FILE_NAME, GENESIS_FILE_NAME
from loom_mesh.cli.node_files import PeerList, TicketFile, get_member_path, read_known_peers
from loom_mesh.cli.options import add_checkpoint_option, parse_path
from loom_mesh.cli.sources import open_any_source, open_stored_run, require_live_run, select_epoch
from loom_mesh.cli.status import TIMEOUT_SECONDS
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.network.interface import Address
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.key_file import read_key_file
from loom_mesh.stored_runs.interface import RunReader

MAX_TICKET_PEER_COUNT = 64
TICKET_SUFFIX = ".ticket.json"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "members",
        type=parse_path,
        nargs="+",
        metavar="MEMBER",
        help="file from `loom keygen`; the ticket for NAME.json is written beside it as NAME.ticket.json",
    )
    add_issuer_options(parser)


def add_issuer_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--source",
        metavar="SOURCE",
        help="a node's URL or data directory, for the recent hash and peers (default: those of the genesis)",
    )
    add_checkpoint_option(parser)
    add_run_directory_option(parser)


def add_run_directory_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--run-directory", type=parse_path, default=".", metavar="DIR", help="output of `loom init` (default: .)"
    )


def run_command(arguments: argparse.Namespace) -> int:
    genesis, state, key = read_issuer(arguments)
    peers, errors = list_ticket_peers(genesis, state, arguments.source), []
    fields = [("Trusted epoch", f"{state.epoch}, hash {state.block_hash.hex()}"), ("Peers", str(len(peers.entries)))]
    for path in arguments.members:
        if path.name.endswith(TICKET_SUFFIX):
            fields.append(("Skipped", f"{path} is a ticket"))
            continue
        ticket_path = path.with_name(path.name.removesuffix(".json") + TICKET_SUFFIX)
        try:
            identity = read_json(path, Member).identity
            if state.is_banned_key(identity.public_key):
                raise ValueError(f"the key of {path} is banned, and no ticket lifts a ban")
            ticket = create_ticket(genesis.run_id, key, identity, state.epoch, state.block_hash)
            write_json(ticket_path, TicketFile(ticket, peers, genesis))
        except (ValueError, OSError) as error:
            errors.append(describe_error(error))
        else:
            fields.append(("Ticket", f"{ticket_path} (send it to {identity.name})"))
    if len(errors) < len(arguments.members):
        print_fields(fields)
    if errors:
        raise ValueError(f"{len(errors)} of {len(arguments.members)} files got no ticket: {'; '.join(errors)}")
    return 0


def list_ticket_peers(genesis: Genesis, state: ChainState, location: str | None) -> PeerList:
    """A data directory knows many public nodes, and a node's API names only that node. The founders follow."""
    entries: list[tuple[bytes, Address]] = []
    advertised: list[tuple[bytes, Address]] = []  # A sole node has no peer that could test its new address.
    public_key = None  # Of the node that runs at `location`. It has misses while it awaits its history.
    if location and is_url(location):
        status = fetch_json(location, "/v1/status", NodeStatus, TIMEOUT_SECONDS)
        public_key = status.public_key
        keys = [key for key, entry in state.peer_table.entries.items() if entry.public_key.hex() == public_key]
        entries = [(key, address) for key in keys for address in status.network.public_addresses]
        advertised = [(key, address) for key in keys if (address := status.network.advertised_address)]
    elif location:
        directory = DataDirectory(parse_path(location))
        entries, public_key = read_known_peers(directory, genesis.founder_addresses), _find_running_key(directory)
        with contextlib.suppress(OSError):  # The file is optional.
            member = read_json(get_member_path(directory), Member)
            advertised = [(member.identity.transport_key, member.address)] if member.address else []
    recorded_keys = {key for key, _ in entries}
    entries += [entry for entry in advertised if entry[0] in state.peer_table.public_node_keys]
    entries += [entry for entry in genesis.founder_addresses.items() if entry[0] not in recorded_keys]
    advice = "pass a running node's data directory, or the URL of a public node"
    if not (registered := [entry for entry in dict.fromkeys(entries) if entry[0] in state.peer_table.entries]):
        raise ValueError(f"--source knows no address of a registered node, so nobody could join; {advice}")
    miss_counts = {
        state.accounts[node_id].identity.transport_key: count
        for node_id, count in state.missed_heartbeats.items()
        if count >= SUSPECT_MISS_COUNT and state.accounts[node_id].identity.public_key.hex() != public_key
    }
    registered.sort(key=lambda entry: miss_counts.get(entry[0], 0))  # A registry of four evicts nobody.
    if miss_counts.get(registered[0][0], 0) >= EVICTION_MISS_COUNT:
        raise ValueError(f"all nodes whose address --source knows have stopped answering; {advice}")
    return PeerList(tuple(registered[:MAX_TICKET_PEER_COUNT]))


def _find_running_key(directory: DataDirectory) -> str | None:
    """Return the public key of the node that runs in `directory`. A killed node leaves its runtime info behind."""
    with contextlib.suppress(OSError):  # The directory may belong to another user.
        if (info := directory.read_runtime_info()) and directory.is_locked():
            return info.public_key
    return None


def read_issuer(arguments: argparse.Namespace) -> tuple[Genesis, ChainState, NodeKey]:
    """Return the run, its latest known state, and the admission key of that state."""
    genesis = read_json(arguments.run_directory / GENESIS_FILE_NAME, Genesis)
    key_path, run_id = arguments.run_directory / ADMISSION_KEY_FILE_NAME, genesis.run_id.hex()
    key = NodeKey(read_key_file(key_path)) if key_path.exists() else None
    state = (
        read_latest_state(arguments.source, run_id, arguments.trusted_checkpoint, allows_lag=True)
        if arguments.source
        else ChainRules(genesis).create_initial_state()
    )
    if key is None or key.public_key != state.authority.admission_key:
        raise ValueError(f"{key_path} is missing or is not the admission key of run {run_id} at epoch {state.epoch}")
    if state.is_finished:
        raise ValueError(
            f"run {run_id} has finished at epoch {state.epoch}, so it admits nobody; if another run continues it, "
            f"use that run's {GENESIS_FILE_NAME} and --source"
        )
    return genesis, state, key


@contextlib.contextmanager
def open_operator_source(
    location: str, run_id: str | None, trusted_checkpoint: tuple[int, bytes] | None = None
) -> Iterator[LiveReader]:
    with open_current_run(location, run_id, trusted_checkpoint) as reader:
        yield require_live_run(reader, location)


@contextlib.contextmanager
def open_current_run(
    location: str, run_id: str | None, trusted_checkpoint: tuple[int, bytes] | None
) -> Iterator[RunReader]:
    """Open the current run of a URL or a data directory.

    A migrated `run_id` is refused, because only the operator can tell whether the successor is genuine.
    """
    directory = DataDirectory(parse_path(location))
    is_stored = not is_url(location) and directory.genesis_path.is_file()
    context = (
        open_stored_run(directory, trusted_checkpoint)
        if is_stored
        else open_any_source(location, None, trusted_checkpoint)
    )
    with context as reader:
        header = reader.header
        if run_id and run_id in map(bytes.hex, header.ancestor_run_ids):
            raise ValueError(
                f"run {run_id} was migrated to run {header.run_id.hex()}; replace the {GENESIS_FILE_NAME} beside "
                f"{ADMISSION_KEY_FILE_NAME} with that of a migrated data directory, and create any change again"
            )
        if run_id not in (None, header.run_id.hex()):
            raise ChainError(0, f"{redact_url(location)} holds run {header.run_id.hex()}, expected {run_id=}")
        yield reader


def read_latest_state(
    location: str, run_id: str | None, trusted_checkpoint: tuple[int, bytes] | None = None, allows_lag: bool = False
) -> ChainState:
    with open_operator_source(location, run_id, trusted_checkpoint) as source:
        return source.verify_state(select_epoch(source, None, allows_lag))
