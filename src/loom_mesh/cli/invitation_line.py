"""The one-line form of an invitation, and its redemption for a node's key."""

import argparse
import base64
import logging
import os
import zlib
from typing import Any

import msgspec

from loom_mesh.api.http_client import MAX_JSON_BYTES, fetch_json
from loom_mesh.chain.admission import Invitation, Ticket
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import Digest, Identity, Index, PublicKey
from loom_mesh.cli.genesis_option import SUCCESSOR_OPTIONS, get_genesis_route, is_earlier_version
from loom_mesh.cli.keygen import create_identity
from loom_mesh.cli.node_files import PeerList, RunFiles, transfer_ticket
from loom_mesh.cli.options import parse_path
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.data_directory import DataDirectory, GenesisHeader
from loom_mesh.stored_runs.interface import decode_genesis

logger = logging.getLogger(__name__)

LINE_PREFIX = "loom1-"  # The digit is the version of the format.


class InvitationLine(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Encoded like a `Record`, but `genesis` has no bounded depth, so no peer may send it."""

    run_id: Digest
    invitation: Invitation
    issuer: PublicKey
    trusted_epoch: Index
    trusted_hash: Digest
    peers: PeerList
    genesis: Any  # Of any version, or the URL of its file or of a node that serves it.


def format_line(line: InvitationLine) -> str:
    return LINE_PREFIX + base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(line))).decode().rstrip("=")


def parse_line(text: str) -> InvitationLine:
    """`text` is an invitation, which a mail program may have wrapped, or the path of a file with one."""
    if os.path.isfile(path := parse_path(text)):
        try:
            text = path.read_text(encoding="utf-8-sig")
        except UnicodeDecodeError:
            raise ValueError(f"the invitation file {path} is not UTF-8 text; save it as UTF-8") from None
    return decode_line(text)


def decode_line(text: str) -> InvitationLine:
    if (count := (text := "".join(text.split())).count(LINE_PREFIX)) != 1 or not text.startswith(LINE_PREFIX):
        expected = f"one invitation that starts with {LINE_PREFIX!r}, or an existing file with one"
        raise ValueError(f"expected {expected}; found {count}")
    decompressor = zlib.decompressobj()
    try:
        data = decompressor.decompress(base64.urlsafe_b64decode(text.removeprefix(LINE_PREFIX) + "=="), MAX_JSON_BYTES)
        if not decompressor.eof:
            raise ValueError("it is truncated")
        return msgspec.msgpack.decode(data, type=InvitationLine)
    except (ValueError, zlib.error, msgspec.DecodeError, RecursionError) as error:
        raise ValueError(f"the invitation is damaged ({error}); copy the whole line again") from None


def add_invitation_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--invitation", metavar="LINE", help="from `loom invite`, or a file with it; creates a missing key"
    )
    parser.add_argument("--name", help="public name of a key that --invitation creates (default: derived from the key)")


def omit_deleted_inputs(arguments: argparse.Namespace, directory: DataDirectory) -> None:
    """A service and an upgrade repeat the first start's options. The directory has stored what their files held."""
    for name in ("genesis", "ticket", "invitation") if directory.genesis_path.exists() else ():
        stored_path = directory.genesis_path if name == "genesis" else directory.ticket_path
        value = str(getattr(arguments, name) or "")
        is_path = value and not is_url(value) and not value.lstrip().startswith(LINE_PREFIX)
        if is_path and stored_path.exists() and not os.path.exists(parse_path(value)):
            logger.warning("the file of --%s is missing, so the node uses %s", name, stored_path)
            setattr(arguments, name, None)
            if name == "invitation":
                arguments.name = None
            if name == "genesis" and arguments.run_id:  # It must still name the stored run.
                arguments.genesis = str(stored_path)


def read_invitation(arguments: argparse.Namespace, directory: DataDirectory) -> InvitationLine | None:
    """With an invitation, also create the key if `directory` has none."""
    invitation = parse_line(arguments.invitation) if arguments.invitation else None
    if invitation and not directory.key_path.exists():
        create_identity(directory, arguments.name)
    elif arguments.name and not invitation:
        raise ValueError("--name needs --invitation; otherwise `loom keygen --name` sets the name")
    return invitation


def redeem_invitation(line: InvitationLine, key: NodeKey, stored: RunFiles | None) -> RunFiles:
    """`stored` is the run of the directory or of `--genesis`, so a restart does not depend on the invitation's URL."""
    genesis = stored.genesis if stored else load_genesis(line)
    proof = line.invitation.sign_identity(line.run_id, Identity(key.public_key, key.transport_key, ""))
    fields = line.run_id, key.public_key, line.invitation.admission, line.trusted_epoch, line.trusted_hash
    ticket = Ticket(*fields, invitation=proof, issuer=line.issuer)
    if genesis.run_id == line.run_id:
        return RunFiles(genesis, ticket, line.peers)
    if stored and line.run_id in dict(genesis.invitation_runs):
        return RunFiles(genesis, transfer_ticket(ticket, genesis), line.peers.merge_entries(stored.peers))
    if stored and line.run_id in genesis.ancestor_run_ids:  # A container's command always has the option.
        return stored
    raise ValueError(
        f"the invitation is for run {line.run_id.hex()}; if that succeeds the stored run, follow it with "
        "`loom migrate --genesis`, and otherwise use another --data-directory"
    )


def load_genesis(line: InvitationLine) -> Genesis:
    advice = f"also name its successor: {SUCCESSOR_OPTIONS}"
    encoded = line.genesis if isinstance(line.genesis, str) else msgspec.json.encode(line.genesis)
    if isinstance(encoded, str):
        encoded = bytes(fetch_json(encoded, get_genesis_route(encoded), msgspec.Raw))
    if is_earlier_version(decode_genesis(encoded, GenesisHeader).version):
        raise ValueError(f"the invitation is for a run of an earlier release; {advice}")
    if (genesis := decode_genesis(encoded, Genesis)).run_id != line.run_id:
        raise ValueError(
            f"the invitation is for run {line.run_id.hex()}, but its URL serves run {genesis.run_id.hex()}; "
            f"if the run was migrated, {advice}"
        )
    return genesis
