"""The subcommands of `loom steer` that each define one kind of change."""

import argparse
import re
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.genesis import Genesis, Member
from loom_mesh.chain.records import (
    INVITATION_ID_BYTES,
    KEY_HASH_BYTES,
    AdoptWeights,
    Authority,
    ChangeTraining,
    Record,
    RemoveKey,
    RevokeInvitation,
    Steering,
    Upgrade,
    hash_public_key,
)
from loom_mesh.chain.steering import compute_retention_end
from loom_mesh.cli.admit import read_latest_state
from loom_mesh.cli.files import convert_document, parse_toml, read_json
from loom_mesh.cli.invitation_line import parse_line
from loom_mesh.cli.options import add_data_option, parse_count, parse_index, parse_path
from loom_mesh.cli.recruiting.invitation_file import INVITATION_FILE_NAME, create_record, find_record
from loom_mesh.cli.run_checks import check_same_tokenizer, pin_usable_data
from loom_mesh.crypto.signatures import decode_public_key
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.urls import create_public_url, is_url

SUBMISSION_EPOCHS = 128  # A restore point must outlast the signing and submission of its adoption.

Value = TypeVar("Value", bound=Record)

_UNSET_VALUES = (None, "", (), msgspec.UNSET)
_COMMAND_NAMES = {ChangeTraining: "train", AdoptWeights: "adopt", RemoveKey: "remove", RevokeInvitation: "revoke"}


def add_change_parsers(add_command: Callable[[str, str], argparse.ArgumentParser]) -> list[argparse.ArgumentParser]:
    """Each parser sets `create_change`, which takes the arguments and the genesis."""
    parsers: list[argparse.ArgumentParser] = []

    def add_parser(
        name: str, summary: str, create_change: Callable[[argparse.Namespace, Genesis], Record]
    ) -> argparse.ArgumentParser:
        parsers.append(add_command(name, summary))
        parsers[-1].set_defaults(create_change=create_change)
        return parsers[-1]

    train = add_parser(
        "train", "change the learning rate, the task size, the final epoch or the data", _change_training
    )
    train.add_argument("--learning-rate-scale", type=float, metavar="FACTOR", help="times the rate of the genesis")
    train.add_argument("--sequence-count", type=parse_count, metavar="N", help="sequences per task")
    train.add_argument(
        "--task-seconds", type=float, metavar="SECONDS", help="let the task size follow the members' speeds"
    )
    train.add_argument(
        "--data", type=parse_path, dest="data_path", metavar="FILE", help="a TOML file with a [data] table"
    )
    add_data_option(train)
    train.add_argument(
        "--final-epoch",
        type=parse_index,
        metavar="EPOCH",
        help="counts epochs with tasks; also ends the rate's decay; 0: no end",
    )
    add_parser(
        "pause", "stop training; the mesh keeps finalizing empty blocks", lambda *_: ChangeTraining(is_paused=True)
    )
    add_parser("resume", "continue training after a pause", lambda *_: ChangeTraining(is_paused=False))
    adopt = add_parser("adopt", "continue from the weights of an earlier epoch; needs --source", _adopt_weights)
    adopt.add_argument(
        "source_epoch", type=parse_count, metavar="EPOCH", help="the latest restore point up to it is used"
    )
    adopt.add_argument(
        "--url", default="", help="a public node's API, from which nodes without the old deltas download"
    )
    remove = add_parser("remove", "ban a node, or revoke the ticket of a key; earned credit stays", _remove_key)
    remove.add_argument(
        "node",
        type=_parse_key_or_path,
        metavar="KEY",
        help="a public key or, with --source, a key hash as /v1/credits lists them; or a member file",
    )
    revoke = add_parser("revoke", "revoke an unused invitation", _revoke_invitation)
    revoke.add_argument("invitation", metavar="LINE", help="or its invitation_id from `loom invitations`")
    rotate = add_parser("rotate", "replace the admission key and the steering keys", _rotate_keys)
    rotate.add_argument(
        "--admission-key",
        type=parse_public_key,
        required=True,
        metavar="HEX",
        help="a new one revokes all unused tickets and invitations",
    )
    rotate.add_argument("--steering-keys", type=parse_public_key, nargs="+", required=True, metavar="HEX")
    rotate.add_argument(
        "--threshold", type=parse_count, required=True, metavar="K", help="signatures that a change needs"
    )
    upgrade = add_parser("upgrade", "end the run for a later protocol once 85 percent are ready", _create_upgrade)
    upgrade.add_argument("protocol_version", type=parse_count, metavar="PROTOCOL", help="as `loom --version` prints it")
    upgrade.add_argument("release", metavar="RELEASE", help="the version of loom-mesh that continues the run")
    return parsers


def parse_public_key(text: str) -> bytes:
    """A mistyped key is almost never a point of the group, so a rotation cannot lock its authors out."""
    try:
        decode_public_key(bytes.fromhex(text))
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text[:200]!r} is not a public key in hexadecimal") from None
    return bytes.fromhex(text)


def _parse_key_or_path(text: str) -> bytes | Path:
    if re.fullmatch(f"[0-9a-fA-F]{{{2 * KEY_HASH_BYTES}}}", text):
        return bytes.fromhex(text)
    return parse_public_key(text) if re.fullmatch("[0-9a-fA-F]{32,}", text) else parse_path(text)


def describe_change(change: Record) -> str:
    """Name a change as its command does, followed by the fields that are set."""
    if isinstance(change, Upgrade):
        return f"upgrade to protocol {change.protocol_version} (release {change.release})"
    command = _COMMAND_NAMES.get(type(change))
    return f"{command}: {_format_value(change)}" if command else _format_value(change)


def _format_value(value: object, is_nested: bool = False) -> str:
    match value:
        case msgspec.Struct():
            fields = (item for item in msgspec.structs.asdict(value).items() if item[1] not in _UNSET_VALUES)
            text = ", ".join(f"{name}={_format_value(item, is_nested=True)}" for name, item in fields)
            return f"({text})" if is_nested else text
        case tuple():
            return " ".join(_format_value(item, is_nested=True) for item in value)
        case bool():
            return "yes" if value else "no"
    return value.hex() if isinstance(value, bytes) else str(value)


def describe_steering(steering: Steering) -> tuple[str, str]:
    timing = f"from epoch {steering.epoch}" if steering.epoch else "as soon as possible"
    return f"Change {steering.number}", f"{describe_change(steering.change)}, {timing}"


def describe_withdrawn_steering(genesis: Genesis) -> list[tuple[str, str]]:
    """Return the scheduled changes of the predecessor that this run does not perform, each with the cause."""
    causes = {
        AdoptWeights: "too few founders of this run had its weights, so the run continues from the latest ones",
        Upgrade: "submit it again once the members have followed this run",
    }
    return [
        (f"Withdrawn change {item.number}", f"{describe_change(item.change)}; {causes[type(item.change)]}")
        for item in (genesis.predecessor.withdrawn_steering if genesis.predecessor else ())
    ]


def _convert_arguments(arguments: argparse.Namespace, change_type: type[Value]) -> Value:
    """Check each argument against the bounds that nodes enforce when they decode the change."""
    values = {}
    for field in msgspec.structs.fields(change_type):
        value = getattr(arguments, field.name, field.default)
        try:
            values[field.name] = msgspec.convert(value, field.type)
        except msgspec.ValidationError as error:
            raise ValueError(f"{field.name}={value!r} is invalid: {error}") from None
    return change_type(**values)


def _read_data_config(path: Path, genesis: Genesis, data_location: list[str] | None) -> DataConfig:
    """Verify the new data, and check that the run's model can train on it."""
    if (table := parse_toml(path).get("data")) is None:
        raise ValueError(f"{path} has no [data] table")
    stated_data = convert_document(table, DataConfig, path)
    data = pin_usable_data(stated_data, genesis.config.model)
    check_same_tokenizer(stated_data, genesis.config, data_location)
    if (size := len(msgspec.msgpack.encode(data))) > (limit := genesis.plan.body_bytes // 2):
        raise ValueError(f"the [data] table in {path} takes {size} bytes, but a block has room for {limit}")
    return data


def _change_training(arguments: argparse.Namespace, genesis: Genesis) -> ChangeTraining:
    arguments.data = arguments.data_path and _read_data_config(arguments.data_path, genesis, arguments.training_data)
    if (change := _convert_arguments(arguments, ChangeTraining)) == ChangeTraining():
        raise ValueError("no option names a setting to change; see `loom steer train --help`")
    return change


def _adopt_weights(arguments: argparse.Namespace, genesis: Genesis) -> AdoptWeights:
    if not arguments.source:
        raise ValueError("`loom steer adopt` needs --source, from which it reads the restore points")
    if arguments.url and not (is_url(arguments.url) and create_public_url(arguments.url) == arguments.url):
        raise ValueError("--url becomes public, so it must be an http:// or https:// URL without credentials")
    state = read_latest_state(arguments.source, genesis.run_id.hex(), arguments.trusted_checkpoint, allows_lag=True)
    lasting = [
        point for point in state.restore_points if compute_retention_end(point[0]) > state.epoch + SUBMISSION_EPOCHS
    ]
    if not (points := [point for point in lasting if point[0] <= arguments.source_epoch]):
        raise ValueError(f"no restore point precedes epoch {arguments.source_epoch}; they are {list(dict(lasting))}")
    arguments.source_epoch, arguments.weights_root = points[-1]
    return _convert_arguments(arguments, AdoptWeights)


def _remove_key(arguments: argparse.Namespace, genesis: Genesis) -> RemoveKey:
    key = arguments.node if isinstance(arguments.node, bytes) else read_json(arguments.node, Member).identity.public_key
    if len(key) != KEY_HASH_BYTES:
        return RemoveKey(hash_public_key(key))
    if not arguments.source:  # The chain keeps only the hash of an expired account's key, and it has no checksum.
        raise ValueError("`loom steer remove` needs --source to check that a key hash names an account")
    state = read_latest_state(arguments.source, genesis.run_id.hex(), arguments.trusted_checkpoint, allows_lag=True)
    if all(account.key_hash != key for account in list_all_accounts(state)):
        raise ValueError(f"no account has the key hash {key.hex()} at epoch {state.epoch}")
    return RemoveKey(key)


def _revoke_invitation(arguments: argparse.Namespace, genesis: Genesis) -> RevokeInvitation:
    if re.fullmatch(f"[0-9a-f]{{{2 * INVITATION_ID_BYTES}}}", arguments.invitation):
        record = find_record(arguments.run_directory / INVITATION_FILE_NAME, arguments.invitation)
    else:
        record = create_record(parse_line(arguments.invitation), "")
    if bytes.fromhex(record.run_id) not in dict(genesis.invitation_runs):
        raise ValueError(f"the invitation is for run {record.run_id}, not for run {genesis.run_id.hex()}")
    return RevokeInvitation(bytes.fromhex(record.invitation_id), record.expiry_epoch)


def _rotate_keys(arguments: argparse.Namespace, genesis: Genesis) -> Authority:
    return _convert_arguments(arguments, Authority)


def _create_upgrade(arguments: argparse.Namespace, genesis: Genesis) -> Upgrade:
    return _convert_arguments(arguments, Upgrade)
