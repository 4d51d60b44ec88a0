"""Change a running run. Create and sign a change where the keys are kept, then submit its file through any node."""

import argparse
import contextlib
import functools
import sys
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.audit.ledger import iterate_ledger
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.departures import MIN_REGISTRY_SIZE
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import (
    AdoptWeights,
    Digest,
    PublicKey,
    RemoveKey,
    Signature,
    Steering,
    Upgrade,
    hash_public_key,
)
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import (
    build_steering_message,
    count_ready_nodes,
    explain_missing_founders,
    explain_refusal,
    is_due,
    list_ready_nodes,
)
from loom_mesh.chain.steering_outcome import explain_failed_change, explain_futile_change, explain_futile_schedule
from loom_mesh.cli.admit import add_run_directory_option, open_operator_source, read_latest_state
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.formatting import print_fields, print_warning
from loom_mesh.cli.init import ADMISSION_KEY_FILE_NAME, GENESIS_FILE_NAME
from loom_mesh.cli.options import (
    add_checkpoint_option,
    add_data_directory_option,
    add_source_options,
    parse_count,
    parse_index,
    parse_path,
)
from loom_mesh.cli.sources import open_live_source, select_epoch
from loom_mesh.cli.status import fetch_status
from loom_mesh.cli.steering_changes import (
    add_change_parsers,
    describe_change,
    describe_steering,
    describe_withdrawn_steering,
)
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.key_file import create_key_file, read_key_file

POLL_INTERVAL_SECONDS = 0.5


class SteeringFile(Struct, frozen=True, forbid_unknown_fields=True):
    run_id: Digest
    steering: Steering
    signatures: tuple[tuple[PublicKey, Signature], ...] = ()  # An offline signer does not know the index of its key.
    version: Literal[1] = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    commands = parser.add_subparsers(required=True, metavar="COMMAND", dest="steer_command")

    def add_command(name: str, summary: str) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=summary, description=summary)

    for change in add_change_parsers(add_command):
        change.set_defaults(run_subcommand=_create_file)
        numbering = change.add_mutually_exclusive_group(required=True)
        numbering.add_argument("--number", type=parse_count, metavar="N", help="as `loom steer show` prints it")
        numbering.add_argument("--source", metavar="SOURCE", help="a node's URL or data directory, for the number")
        change.add_argument("--epoch", type=parse_index, default=0, help="takes effect there (default: at once)")
        change.add_argument("--output", type=parse_path, metavar="FILE", help="default: steering-NUMBER.json")
        add_checkpoint_option(change)
        add_run_directory_option(change)
        _add_key_option(change, f"a steering key; repeatable (default: {ADMISSION_KEY_FILE_NAME} of the run directory)")
    sign = add_command("sign", "add the signature of another steering key to a change")
    sign.set_defaults(run_subcommand=_sign_file)
    sign.add_argument("file", type=parse_path, metavar="FILE")
    _add_key_option(sign, "a steering key; repeatable", is_required=True)
    submit = add_command("submit", "hand a signed change to a running node, and wait until the chain holds it")
    submit.set_defaults(run_subcommand=_submit_file)
    submit.add_argument("file", type=parse_path, metavar="FILE")
    submit.add_argument("--timeout", type=parse_count, default=1800, metavar="SECONDS", help="default: 1800")
    add_checkpoint_option(submit)
    add_data_directory_option(submit)
    show = add_command("show", "print the current settings, keys and scheduled changes")
    show.set_defaults(run_subcommand=_show_state)
    add_source_options(show)
    keygen = add_command("keygen", "create a steering or admission key if FILE is missing, and print its public key")
    keygen.set_defaults(run_subcommand=_print_public_key)
    keygen.add_argument("file", type=parse_path, metavar="FILE")


def _add_key_option(parser: argparse.ArgumentParser, summary: str, is_required: bool = False) -> None:
    parser.add_argument("--key", type=parse_path, action="append", required=is_required, metavar="FILE", help=summary)


def run_command(arguments: argparse.Namespace) -> int:
    arguments.run_subcommand(arguments)
    return 0


def _show_state(arguments: argparse.Namespace) -> None:
    with open_live_source(arguments.source, arguments.run_id, arguments.trusted_checkpoint) as source:
        state = source.verify_state(select_epoch(source, None, allows_lag=True))
        _print_state(state, describe_withdrawn_steering(source.genesis))


def _print_public_key(arguments: argparse.Namespace) -> None:
    print(NodeKey((read_key_file if arguments.file.exists() else create_key_file)(arguments.file)).public_key.hex())


def _create_file(arguments: argparse.Namespace) -> None:
    genesis = read_json(arguments.run_directory / GENESIS_FILE_NAME, Genesis)
    location = arguments.source, genesis.run_id.hex(), arguments.trusted_checkpoint
    number = arguments.number or read_latest_state(*location, allows_lag=True).steering_count + 1
    if max(number, arguments.epoch) >= 2**31:
        raise ValueError(f"{number=} and epoch={arguments.epoch} must be below {2**31}")
    file = SteeringFile(genesis.run_id, Steering(number, arguments.epoch, arguments.create_change(arguments, genesis)))
    if (path := arguments.output or Path(f"steering-{number}.json")).exists():
        raise FileExistsError(f"{path} already exists; submit or delete it, or pass another --output")
    _add_signatures(path, file, arguments.key or [arguments.run_directory / ADMISSION_KEY_FILE_NAME])


def _sign_file(arguments: argparse.Namespace) -> None:
    _add_signatures(arguments.file, read_json(arguments.file, SteeringFile), arguments.key)


def _add_signatures(path: Path, file: SteeringFile, key_paths: list[Path]) -> None:
    message, keys = build_steering_message(file.run_id, file.steering), map(NodeKey, map(read_key_file, key_paths))
    signatures = dict(file.signatures) | {key.public_key: key.sign_message(message) for key in keys}
    write_json(path, replace(file, signatures=tuple(signatures.items())))
    fields = [("Run id", file.run_id.hex()), describe_steering(file.steering), ("Signatures", str(len(signatures)))]
    print_fields([*fields, ("File", f"{path} (pass it to `loom steer sign` or `loom steer submit`)")])


def _submit_file(arguments: argparse.Namespace) -> None:
    file, directory = read_json(arguments.file, SteeringFile), DataDirectory(arguments.data_directory)
    location = str(directory.path), file.run_id.hex(), arguments.trusted_checkpoint
    _check_submitting_node(directory)
    _wait_for_catch_up(directory, arguments.timeout)
    state, signatures = read_latest_state(*location), dict(file.signatures)
    indexed = [(index, signatures[key]) for index, key in enumerate(state.authority.steering_keys) if key in signatures]
    steering = replace(file.steering, signatures=tuple(indexed[: state.authority.threshold]))
    if reason := explain_refusal(file.run_id, BLS, state, steering):
        if steering.number <= state.steering_count:
            reason += (
                ". A block already holds a change with that number. If that was this file, it was accepted, and "
                "`loom steer show` prints its effect; otherwise create the change again"
            )
        raise ValueError(f"the chain would refuse {arguments.file}: {reason}")
    if reason := explain_futile_change(state, steering):
        raise ValueError(f"{arguments.file} was not submitted: {reason}")
    _wait_for_number(directory, steering, functools.partial(read_latest_state, *location), arguments.timeout)
    with open_operator_source(*location) as source:
        for entry, next_state in iterate_ledger(source.archive, source.read_latest_epoch(), state):
            parent, body, state = state, entry.body, next_state
            if state.steering_count >= steering.number:
                break
    if reason := explain_failed_change(parent, body, state, steering):
        raise ValueError(f"{arguments.file} does not have its effect: {reason}")
    _print_state(state, _describe_side_effects(parent, state, steering))


def _check_submitting_node(directory: DataDirectory) -> None:
    """Only a running member reads the steering file."""
    if (info := directory.read_runtime_info()) and not info.public_key:
        raise ValueError(
            f"the node in {directory.path} is an observer, which submits nothing; name a member's directory"
        )
    if not directory.is_locked() or directory.pause_reason_path.exists():
        print_warning(f"the node in {directory.path} is stopped or paused, so the change waits until it runs")


def _wait_for_catch_up(directory: DataDirectory, timeout_seconds: int) -> None:
    """An old block that a node downloads can hold an equal change, which would pass for the submitted one."""
    deadline, has_warned = time.monotonic() + timeout_seconds, False
    while _is_syncing(directory):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the change was not submitted: the node is still syncing after {timeout_seconds=}")
        if not has_warned:
            print("loom steer: waiting until the node has caught up", file=sys.stderr)
            has_warned = True
        time.sleep(POLL_INTERVAL_SECONDS)


def _is_syncing(directory: DataDirectory) -> bool:
    with contextlib.suppress(OSError, ValueError):  # The node is stopped, or has no API.
        return fetch_status(None, directory).phase == "syncing"
    return False


def _wait_for_number(
    directory: DataDirectory, steering: Steering, read_state: Callable[[], ChainState], timeout_seconds: int
) -> None:
    """Let the node submit `steering` until a block has used its number."""
    write_json(directory.steering_path, steering)
    deadline = time.monotonic() + timeout_seconds
    advice = (
        f"the node keeps submitting it until {directory.steering_path} is deleted, and the leaders of the next blocks "
        "may have it already"
    )
    try:
        while (state := read_state()).steering_count < steering.number:
            if state.is_finished:
                raise ValueError(f"the run finished at epoch {state.epoch}, before a block held the change")
            if time.monotonic() > deadline:
                raise TimeoutError(f"no block holds the change after {timeout_seconds} seconds; {advice}")
            time.sleep(POLL_INTERVAL_SECONDS)
    except KeyboardInterrupt:  # Peers may hold the change already, so deleting the file would not withdraw it.
        print(f"loom steer: the change can still take effect; {advice}", file=sys.stderr)
        raise
    directory.steering_path.unlink(missing_ok=True)


def _describe_side_effects(parent: ChainState, state: ChainState, steering: Steering) -> list[tuple[str, str]]:
    fields = [
        (f"Withdrawn change {item.number}", describe_change(item.change))
        for item in parent.pending_steering
        if item not in state.pending_steering and not is_due(parent, item)
    ]
    if isinstance(change := steering.change, RemoveKey):
        names = {item.key_hash: "an unregistered account" for item in list_all_accounts(parent)}
        names |= {hash_public_key(item.identity.public_key): repr(item.identity.name) for item in state.accounts}
        fields.append(("Removes", names.get(change.key_hash, "a key without an account, which then cannot join")))
        if len(state.registry) <= MIN_REGISTRY_SIZE and not state.banned.keys().isdisjoint(state.registry):
            fields.append(("Problem", "a banned node stays registered and keeps its vote until one more node joins"))
    return fields


def _print_state(state: ChainState, first_fields: Sequence[tuple[str, str]] = ()) -> None:
    fields = [
        *first_fields,
        ("Finalized epoch", str(state.epoch)),
        ("Trained epochs", str(state.trained_epoch_count)),
        ("Next number", str(state.steering_count + 1)),
        (f"Epoch {state.assignments[-1].epoch}", describe_change(state.controls)),
        ("Keys", describe_change(state.authority)),
        ("Protocol version", str(PROTOCOL_VERSION)),
    ]
    if state.upgrade:
        fields.append(("Ended for", f"{describe_change(state.upgrade)}; each node continues once it is staged"))
    for steering in state.pending_steering:
        fields.append(describe_steering(steering))
        if reason := explain_futile_schedule(state).get(steering.number):
            fields.append(("Problem", reason))
        if isinstance(steering.change, Upgrade | AdoptWeights) and not state.is_finished:
            fields += _describe_readiness(state, steering.change)
    print_fields(fields + _describe_staged_protocols(state))


def _describe_readiness(state: ChainState, change: Upgrade | AdoptWeights) -> list[tuple[str, str]]:
    fields = [("Ready nodes", "{} of {} needed".format(*count_ready_nodes(state, change)))]
    if unready_ids := set(state.registry).difference(list_ready_nodes(state, change)):
        fields.append(("Not ready", _join_names(state, unready_ids)))
    if isinstance(change, Upgrade) and (condition := explain_missing_founders(state, change)):
        fields.append(("Problem", f"the upgrade also waits until {condition}"))
    if isinstance(change, Upgrade) and state.assignments[-1].awaits_upgrade:
        fields.append(("Audits", f"training is suspended, and the upgrade follows {len(state.audits.pending)} audits"))
    return fields


def _describe_staged_protocols(state: ChainState) -> list[tuple[str, str]]:
    node_ids: dict[int, list[int]] = {}
    for node_id in state.registry:
        node_ids.setdefault(state.accounts[node_id].profile.protocol_version, []).append(node_id)
    return [(f"Staged protocol {key}", _join_names(state, node_ids[key])) for key in sorted(node_ids) if key]


def _join_names(state: ChainState, node_ids: Iterable[int]) -> str:
    return ", ".join(f"{state.accounts[node_id].identity.name} (node {node_id})" for node_id in sorted(node_ids))
