"""Print the verified credit of each key as CSV: the updates that the blocks of a range of epochs credited."""

import argparse
import csv
import re
import sys

from loom_mesh.api.views import CreditView, describe_credits
from loom_mesh.audit.ledger import add_late_credit
from loom_mesh.audit.light_client import LightClient
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.cli.formatting import escape_text
from loom_mesh.cli.options import add_source_options, parse_count, parse_path
from loom_mesh.cli.sources import open_untrusted_source, require_current_run, select_current_run_id, select_epoch
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.identity import read_genesis

# A spreadsheet would evaluate a cell that starts here. In many locales, it splits cells at semicolons.
_FORMULA_START = re.compile(r'(?:^|(?<=;))(?=[\s"]*[-=+@])')


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--first-epoch", type=parse_count, metavar="N", help="default: all, with inherited credit")
    parser.add_argument("--last-epoch", type=parse_count, metavar="N", help="default: the source's latest")
    parser.add_argument("--key", type=_parse_public_key, metavar="HEX", help="print only this public key's row")


def run_command(arguments: argparse.Namespace) -> int:
    successor_id = None if arguments.run_id else _find_successor_id(arguments)
    arguments.run_id = select_current_run_id(arguments.source, arguments.run_id)
    run_id, state, earlier_accounts = _read_credit(arguments)
    if successor_id not in (None, run_id):  # The run that it continues has been verified first.
        arguments.run_id = successor_id
        _, state, earlier_accounts = _read_credit(arguments)
    last_epoch = state.epoch
    earlier_credits = {account.key_hash: account.credit for account in earlier_accounts}
    accounts = describe_credits(state).nodes
    if arguments.key and not (
        accounts := [item for item in accounts if item.key_hash == hash_public_key(arguments.key).hex()]
    ):
        raise ValueError(f"--key {arguments.key[:8].hex()}... has no account at {last_epoch=}")
    print(f"Credit at epoch {last_epoch}, hash {state.block_hash.hex()}", file=sys.stderr)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["key_hash", "public_key", "name", "credit", "is_banned"])
    for account in accounts:
        name = escape_text(account.name)
        credit = account.credit - earlier_credits.get(account.key_hash, 0)
        name = _FORMULA_START.sub("'", name)
        writer.writerow([account.key_hash, account.public_key, name, credit, str(account.is_banned).lower()])
    return 0


def _read_credit(arguments: argparse.Namespace) -> tuple[str, ChainState, list[CreditView]]:
    """Return the run id, the last state of the range, and the accounts before the range."""
    with open_untrusted_source(arguments) as run:
        source = require_current_run(run, arguments.source)
        client, first_epoch = LightClient(source), arguments.first_epoch
        last_epoch = select_epoch(source, arguments.last_epoch)
        if first_epoch and first_epoch > last_epoch:
            raise ValueError(f"{first_epoch=} is after {last_epoch=}")
        state = add_late_credit(source, client.read_state(last_epoch))
        earlier_accounts = describe_credits(client.read_state(first_epoch - 1)).nodes if first_epoch else []
        return source.rules.genesis.run_id.hex(), state, earlier_accounts


def _find_successor_id(arguments: argparse.Namespace) -> str | None:
    """A migration grants credit, so the totals are those of the successor even before its first block."""
    names_epoch = arguments.first_epoch or arguments.last_epoch is not None or arguments.trusted_checkpoint
    if names_epoch or is_url(arguments.source):
        return None
    directory = DataDirectory(parse_path(arguments.source))
    return read_genesis(directory).run_id.hex() if directory.read_genesis_header().predecessor else None


def _parse_public_key(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{192}", text):
        raise argparse.ArgumentTypeError(f"{text[:20]!r} is not a public key of 192 hexadecimal digits")
    return bytes.fromhex(text)
