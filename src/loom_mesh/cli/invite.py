"""Print single-use invitations, one per line. A volunteer joins with `loom node --invitation LINE`."""

import argparse
import secrets

from loom_mesh.chain.admission import create_invitation
from loom_mesh.cli.admit import add_issuer_options, list_ticket_peers, read_issuer
from loom_mesh.cli.invitations import InvitationLine, format_line
from loom_mesh.cli.node_files import PeerList
from loom_mesh.cli.options import parse_count
from loom_mesh.crypto.keys import SECRET_BYTES
from loom_mesh.learning.data.urls import is_url

MAX_PEER_COUNT = 8
MAX_EXPIRY_EPOCH = 2**31 - 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--count", type=parse_count, default=1, metavar="N", help="number of invitations (default: 1)")
    parser.add_argument(
        "--valid-epochs",
        type=parse_count,
        default=100_000,
        metavar="N",
        help="epochs from the recent hash until an unused invitation expires (default: 100000)",
    )
    parser.add_argument(
        "--genesis-url", metavar="URL", help="a node's public API; shortens the line, which otherwise holds the genesis"
    )
    add_issuer_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.genesis_url and not is_url(arguments.genesis_url):
        raise ValueError("--genesis-url must start with http:// or https://")
    genesis, state, key = read_issuer(arguments)
    peers = PeerList(list_ticket_peers(genesis, state, arguments.source).entries[:MAX_PEER_COUNT])
    expiry_epoch = min(state.epoch + arguments.valid_epochs, MAX_EXPIRY_EPOCH)
    shared_fields = key.public_key, state.epoch, state.block_hash, peers, arguments.genesis_url or genesis
    for _ in range(arguments.count):
        invitation = create_invitation(genesis.run_id, key, secrets.token_bytes(SECRET_BYTES), expiry_epoch)
        print(format_line(InvitationLine(genesis.run_id, invitation, *shared_fields)))
    return 0
