"""Print each invitation of `loom invite` as CSV, with its label, its status on the verified chain and its key."""

import argparse
import collections
import sys
from typing import Literal

from loom_mesh.audit.run_readers import RecentReader
from loom_mesh.chain.records import hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.cli.admit import open_current_run
from loom_mesh.cli.csv_output import print_csv
from loom_mesh.cli.options import add_source_options
from loom_mesh.cli.recruiting.invitation_file import InvitationRecord, add_invitation_file_option, read_records
from loom_mesh.cli.sources import require_live_run, select_epoch
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState as ChainState5

COLUMNS = ("invitation_id", "label", "status", "expiry_epoch", "key_hash", "name")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    add_invitation_file_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    records, run_id = read_records(arguments.invitation_file), arguments.run_id and arguments.run_id.lower()
    with open_current_run(arguments.source, run_id, arguments.trusted_checkpoint) as source:
        reader = source if isinstance(source, RecentReader) else require_live_run(source, arguments.source)
        state = reader.verify_state(select_epoch(reader, None))
        admission_ids = reader.verify_admission_ids(state.epoch)
        accounts = {admission_ids[account.key_hash]: account for account in reader.verify_credits(state.epoch)}
    epoch_offsets = dict(reader.genesis.invitation_runs)
    rows: list[tuple[str | int, ...]] = []
    for record in records:
        account = next(filter(None, map(accounts.get, record.admission_ids)), None)
        expiry_epoch = _find_expiry_epoch(epoch_offsets, record)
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


def _find_expiry_epoch(epoch_offsets: dict[bytes, int], record: InvitationRecord) -> int | None:
    """In the epoch numbers of the current run. None if it does not accept the invitations of the record's run."""
    epoch_offset = epoch_offsets.get(bytes.fromhex(record.run_id))
    return None if epoch_offset is None else record.expiry_epoch - epoch_offset


def _get_unredeemed_status(
    state: ChainState | ChainState5, record: InvitationRecord, expiry_epoch: int | None
) -> Literal["other_run", "expired", "revoked", "unused"]:
    """The chain drops a revocation at the expiry. A rotation of the admission key revokes all of its invitations."""
    if expiry_epoch is None:
        return "other_run"
    if state.epoch > expiry_epoch:
        return "expired"
    is_rotated = record.issuer_hash != hash_public_key(state.authority.admission_key).hex()
    return "revoked" if is_rotated or bytes.fromhex(record.invitation_id) in state.used_invitations else "unused"
