"""Print the verified credit of each key as CSV: the updates that the blocks of a range of epochs credited."""

import argparse
import csv
import re
import sys
from typing import NamedTuple

from loom_mesh.audit.run_readers import verify_block_hash
from loom_mesh.chain.records import hash_public_key
from loom_mesh.cli.formatting import escape_text
from loom_mesh.cli.options import add_source_options, parse_count, parse_path
from loom_mesh.cli.sources import (
    open_untrusted_source,
    read_run_id,
    select_epoch,
)
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.stored_runs.interface import CreditView

# A spreadsheet would evaluate a cell that starts here. In many locales, it splits cells at semicolons.
_FORMULA_START = re.compile(r'(?:^|(?<=;))(?=[\s"]*[-=+@])')


class _CreditRange(NamedTuple):
    run_id: str
    last_epoch: int
    last_hash: bytes
    accounts: list[CreditView]
    earlier_accounts: list[CreditView]  # Before the first epoch.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--first-epoch", type=parse_count, metavar="N", help="default: all, with inherited credit")
    parser.add_argument("--last-epoch", type=parse_count, metavar="N", help="default: the source's latest")
    parser.add_argument("--key", type=_parse_public_key, metavar="HEX", help="print only this public key's row")


def run_command(arguments: argparse.Namespace) -> int:
    successor_id = None if arguments.run_id else _find_successor_id(arguments)
    credit = _read_credit(arguments)
    if successor_id not in (None, credit.run_id):  # The run that it continues has been verified first.
        arguments.run_id = successor_id
        credit = _read_credit(arguments)
    last_epoch, accounts = credit.last_epoch, credit.accounts
    earlier_credits = {account.key_hash: account.credit for account in credit.earlier_accounts}
    if arguments.key and not (
        accounts := [item for item in accounts if item.key_hash == hash_public_key(arguments.key).hex()]
    ):
        raise ValueError(f"--key {arguments.key[:8].hex()}... has no account at {last_epoch=}")
    print(f"Credit at epoch {last_epoch}, hash {credit.last_hash.hex()}", file=sys.stderr)
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["key_hash", "public_key", "name", "credit", "is_banned"])
    for account in accounts:
        name = escape_text(account.name)
        count = account.credit - earlier_credits.get(account.key_hash, 0)
        name = _FORMULA_START.sub("'", name)
        writer.writerow([account.key_hash, account.public_key, name, count, str(account.is_banned).lower()])
    return 0


def _read_credit(arguments: argparse.Namespace) -> _CreditRange:
    with open_untrusted_source(arguments) as reader:
        first_epoch, last_epoch = arguments.first_epoch, select_epoch(reader, arguments.last_epoch)
        if first_epoch and first_epoch > last_epoch:
            raise ValueError(f"{first_epoch=} is after {last_epoch=}")
        last_hash, accounts = verify_block_hash(reader, last_epoch), reader.verify_credits(last_epoch)
        earlier_accounts = reader.verify_credits(first_epoch - 1, has_late_proofs=False) if first_epoch else []
        return _CreditRange(reader.header.run_id.hex(), last_epoch, last_hash, accounts, earlier_accounts)


def _find_successor_id(arguments: argparse.Namespace) -> str | None:
    """A successor's totals count even before its first block, since the old store can end at another epoch."""
    names_epoch = arguments.first_epoch or arguments.last_epoch is not None or arguments.trusted_checkpoint
    if names_epoch or is_url(arguments.source):
        return None
    directory = DataDirectory(parse_path(arguments.source))
    return read_run_id(directory).hex() if directory.read_genesis_header().predecessor else None


def _parse_public_key(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{192}", text):
        raise argparse.ArgumentTypeError(f"{text[:20]!r} is not a public key of 192 hexadecimal digits")
    return bytes.fromhex(text)
