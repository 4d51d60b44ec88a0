"""Print the verified credit of each key as CSV: the updates that the blocks of a range of epochs credited."""

import argparse
import re
import sys
from typing import NamedTuple

from loom_mesh.audit.run_readers import RecentReader, verify_block_hash
from loom_mesh.chain.records import hash_public_key
from loom_mesh.cli.csv_output import print_csv
from loom_mesh.cli.formatting import print_warning
from loom_mesh.cli.options import add_source_options, parse_count, parse_path
from loom_mesh.cli.recruiting.invitation_file import InvitationRecord, add_invitation_file_option, read_records
from loom_mesh.cli.sources import (
    open_untrusted_source,
    read_run_id,
    select_epoch,
)
from loom_mesh.learning.data.urls import is_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.stored_runs.interface import CreditView


class _CreditRange(NamedTuple):
    run_id: str
    last_epoch: int
    last_hash: bytes
    accounts: list[CreditView]
    earlier_accounts: list[CreditView]  # Before the first epoch.
    admission_ids: dict[str, str]  # By key hash. Only for labels, and empty in a run of an earlier release.
    unproved_count: int  # Of the members of a finished run, those with tasks that the source has no proof of.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--first-epoch", type=parse_count, metavar="N", help="default: all, with inherited credit")
    parser.add_argument("--last-epoch", type=parse_count, metavar="N", help="default: the source's latest")
    parser.add_argument("--key", type=_parse_public_key, metavar="HEX", help="print only this public key's row")
    parser.add_argument("--labels", action="store_true", help="add a column with the label of each key's invitation")
    add_invitation_file_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    arguments.labels |= bool(arguments.invitation_file)
    records = read_records(arguments.invitation_file) if arguments.labels else []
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
    if credit.unproved_count:
        print_warning(
            f"the totals may still rise: {credit.unproved_count} members have tasks without a proof in "
            "this source; a member that has computed them sends its proof after the end, while both nodes run"
        )
    labels = _match_labels(credit, records) if arguments.labels else {}
    rows = []
    for account in accounts:
        count = account.credit - earlier_credits.get(account.key_hash, 0)
        row: list[str | int] = [account.key_hash, account.public_key, account.name, count, account.is_banned]
        rows.append([*row, labels.get(account.key_hash, "")] if arguments.labels else row)
    print_csv(["key_hash", "public_key", "name", "credit", "is_banned", *["label"] * arguments.labels], rows)
    return 0


def _match_labels(credit: _CreditRange, records: list[InvitationRecord]) -> dict[str, str]:
    """Return the labels by key hash."""
    by_admission_id = {item: record.label for record in records if record.label for item in record.admission_ids}
    labels = {key: by_admission_id[item] for key, item in credit.admission_ids.items() if item in by_admission_id}
    if not labels:
        print_warning(f"no account of run {credit.run_id} has joined with a labelled invitation")
    return labels


def _read_credit(arguments: argparse.Namespace) -> _CreditRange:
    with open_untrusted_source(arguments) as reader:
        first_epoch, last_epoch = arguments.first_epoch, select_epoch(reader, arguments.last_epoch)
        if first_epoch and first_epoch > last_epoch:
            raise ValueError(f"{first_epoch=} is after {last_epoch=}")
        last_hash, accounts = verify_block_hash(reader, last_epoch), reader.verify_credits(last_epoch)
        earlier_accounts = reader.verify_credits(first_epoch - 1, has_late_proofs=False) if first_epoch else []
        run_id, admission_ids, unproved_count = reader.header.run_id.hex(), {}, 0
        if isinstance(reader, RecentReader):
            admission_ids = reader.verify_admission_ids(last_epoch) if arguments.labels else {}
            unproved_count = reader.count_unproved_members(last_epoch)
        return _CreditRange(run_id, last_epoch, last_hash, accounts, earlier_accounts, admission_ids, unproved_count)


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
