"""Print single-use invitations, one per line. A volunteer joins with `loom node --invitation LINE`."""

import argparse
import collections
import secrets
import sys
from pathlib import Path

from tqdm import tqdm

from loom_mesh.api.http_client import ApiError, fetch_json
from loom_mesh.chain.admission import create_invitation
from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli.admit import add_issuer_options, list_ticket_peers, read_issuer
from loom_mesh.cli.csv_output import print_csv
from loom_mesh.cli.formatting import describe_error, print_warning
from loom_mesh.cli.genesis_option import get_genesis_route
from loom_mesh.cli.invitation_line import InvitationLine, format_line
from loom_mesh.cli.node_files import PeerList
from loom_mesh.cli.options import parse_count, parse_path
from loom_mesh.cli.recruiting.invitation_file import (
    INVITATION_FILE_NAME,
    InvitationRecord,
    append_records,
    create_record,
    normalize_label,
)
from loom_mesh.cli.recruiting.label_csv import read_labels
from loom_mesh.cli.status import TIMEOUT_SECONDS
from loom_mesh.crypto.keys import SECRET_BYTES
from loom_mesh.learning.data.urls import is_url, redact_url

MAX_PEER_COUNT = 8
DEFAULT_VALID_EPOCHS = 100_000
MAX_EXPIRY_EPOCH = 2**31 - 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--count", type=parse_count, default=1, metavar="N", help="invitations per label (default: 1)")
    labels = parser.add_mutually_exclusive_group()
    labels.add_argument("--label", metavar="TEXT", help=f"the recipient; stored only in {INVITATION_FILE_NAME}")
    labels.add_argument(
        "--labels", type=parse_path, metavar="FILE", help="a CSV file with a row per recipient; the output is CSV too"
    )
    parser.add_argument("--label-column", default="label", metavar="NAME", help="of --labels (default: label)")
    parser.add_argument(
        "--valid-epochs",
        type=parse_count,
        metavar="N",
        help=f"epochs from the recent hash until an unused invitation expires (default: {DEFAULT_VALID_EPOCHS})",
    )
    parser.add_argument(
        "--genesis-url",
        metavar="URL",
        help="a node's public API or a .json file; shortens the line, which otherwise holds the genesis",
    )
    add_issuer_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.genesis_url and not is_url(arguments.genesis_url):
        raise ValueError("--genesis-url must start with http:// or https://")
    if arguments.labels:
        labels = read_labels(arguments.labels, arguments.label_column)
    else:
        labels = ["" if arguments.label is None else normalize_label(arguments.label)]
    genesis, state, key = read_issuer(arguments)
    peers = PeerList(list_ticket_peers(genesis, state, arguments.source).entries[:MAX_PEER_COUNT])
    expiry_epoch = min(state.epoch + (arguments.valid_epochs or DEFAULT_VALID_EPOCHS), MAX_EXPIRY_EPOCH)
    if arguments.valid_epochs and not arguments.source:
        print_warning(
            f"--valid-epochs counts from epoch 0 without --source, so the lines expire after epoch {expiry_epoch}"
        )
    if arguments.genesis_url:
        _check_genesis_url(arguments.genesis_url, genesis)
    shared_fields = key.public_key, state.epoch, state.block_hash, peers, arguments.genesis_url or genesis
    lines, records = [], []
    for label in tqdm([item for item in labels for _ in range(arguments.count)], "Signing", leave=False, disable=None):
        invitation = create_invitation(genesis.run_id, key, secrets.token_bytes(SECRET_BYTES), expiry_epoch)
        lines.append(InvitationLine(genesis.run_id, invitation, *shared_fields))
        records.append(create_record(lines[-1], label))
    _store_records(arguments.run_directory / INVITATION_FILE_NAME, records, arguments.count)
    texts = map(format_line, tqdm(lines, "Writing", leave=False, disable=sys.stdout.isatty() or None))
    if arguments.labels:
        print_csv(["label", "invitation"], zip((item.label for item in records), texts, strict=True))
    else:
        for text in texts:
            print(text)
    return 0


def _check_genesis_url(url: str, genesis: Genesis) -> None:
    """The admission key is usually on an offline machine, so only a wrong answer is an error."""
    try:
        run_id = fetch_json(url, get_genesis_route(url), Genesis, TIMEOUT_SECONDS).run_id
    except ApiError as error:
        if not error.is_temporary:
            raise ValueError(f"--genesis-url serves no genesis: {error}") from None
        print_warning(f"cannot check --genesis-url, without which the lines do not work: {error}")
        return
    if run_id != genesis.run_id:
        raise ValueError(f"--genesis-url {redact_url(url)} serves run {run_id.hex()}, expected {genesis.run_id.hex()}")


def _store_records(path: Path, records: list[InvitationRecord], count_per_label: int) -> None:
    """Invitations without a label are also issued from a read-only run directory."""
    labels = {record.label for record in records} - {""}
    try:
        earlier_records = append_records(path, records)
    except OSError as error:
        if labels:
            raise
        print_warning(f"`loom invitations` will not list these invitations: {describe_error(error)}")
        return
    counts = collections.Counter(record.label for record in (*earlier_records, *records))
    if repeated := sorted(label for label in labels if counts[label] > count_per_label):
        print_warning(f"{len(repeated)} labels have received invitations more than once, such as {repeated[0]!r}")
