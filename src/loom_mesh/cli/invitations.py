"""Print each invitation of `loom invite` as CSV, with its label, its status on the verified chain and its key."""

import argparse
import collections
import sys
from typing import Literal

from loom_mesh.audit.summaries import list_credits
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.cli.admit import open_operator_source
from loom_mesh.cli.csv_output import print_csv
from loom_mesh.cli.options import add_source_options
from loom_mesh.cli.recruiting.invitation_file import InvitationRecord, add_invitation_file_option, read_records
from loom_mesh.cli.sources import select_epoch

COLUMNS = ("invitation_id", "label", "status", "expiry_epoch", "key_hash", "name")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    add_invitation_file_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    records, run_id = read_records(arguments.invitation_file), arguments.run_id and arguments.run_id.lower()
    with open_operator_source(arguments.source, run_id, arguments.trusted_checkpoint) as reader:
        genesis, state = reader.genesis, reader.verify_state(select_epoch(reader, None))
    admission_ids = (account.admission_id.hex() for account in list_all_accounts(state))
    accounts = dict(zip(admission_ids, list_credits(state), strict=True))
    rows: list[tuple[str | int, ...]] = []
    for record in records:
        account, expiry_epoch = accounts.get(record.admission_id), _find_expiry_epoch(genesis, record)
        status = "used" if account else _get_unredeemed_status(state, record, expiry_epoch)
        key_cells = (account.key_hash, account.name) if account else ("", "")
        rows.append(
            (record.invitation_id, record.label, status, "" if expiry_epoch is None else expiry_epoch, *key_cells)
        )
    counts = collections.Counter(row[COLUMNS.index("status")] for row in rows)
    summary = ", ".join(f"{count} {status}" for status, count in counts.items())
    print(f"Invitations at epoch {state.epoch}, hash {state.block_hash.hex()}: {summary or 'none'}", file=sys.stderr)
    print_csv(COLUMNS, rows)
    return 0


def _find_expiry_epoch(genesis: Genesis, record: InvitationRecord) -> int | None:
    """In the epoch numbers of `genesis`. None if that run does not accept the invitations of the record's run."""
    epoch_offset = dict(genesis.invitation_runs).get(bytes.fromhex(record.run_id))
    return None if epoch_offset is None else record.expiry_epoch - epoch_offset


def _get_unredeemed_status(
    state: ChainState, record: InvitationRecord, expiry_epoch: int | None
) -> Literal["other_run", "expired", "revoked", "unused"]:
    """The chain drops a revocation at the expiry. A rotation of the admission key revokes all of its invitations."""
    if expiry_epoch is None:
        return "other_run"
    if state.epoch > expiry_epoch:
        return "expired"
    is_rotated = record.issuer_hash != hash_public_key(state.authority.admission_key).hex()
    return "revoked" if is_rotated or bytes.fromhex(record.invitation_id) in state.used_invitations else "unused"
