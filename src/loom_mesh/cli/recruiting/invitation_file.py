"""The operator's record of issued invitations and their labels. It holds no secret, so it admits nobody."""

import argparse
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Literal

import filelock
from msgspec import Meta, Struct
from msgspec.structs import replace

from loom_mesh.chain.admission_ids import derive_admission_id
from loom_mesh.chain.records import INVITATION_ID_BYTES, hash_public_key
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.invitation_line import InvitationLine
from loom_mesh.cli.options import parse_path
from loom_mesh.crypto.keys import derive_update_key

INVITATION_FILE_NAME = "invitations.json"
MAX_LABEL_LENGTH = 300

Hex = Annotated[str, Meta(pattern=r"^([0-9a-f]{2})+\Z")]


class InvitationRecord(Struct, frozen=True, forbid_unknown_fields=True):
    label: str
    invitation_id: Hex  # The chain lists it from the use or the revocation until the expiry.
    admission_id: Hex  # Of the account that the invitation admits to a run of genesis 5.
    run_id: Hex
    expiry_epoch: int  # Of that run.
    issuer_hash: Hex

    @property
    def admission_ids(self) -> tuple[str, str]:
        """The account that the invitation admitted has one of them."""
        return derive_admission_id(b"", b"", None, bytes.fromhex(self.invitation_id)).hex(), self.admission_id


class InvitationFile(Struct, frozen=True, forbid_unknown_fields=True):
    invitations: list[InvitationRecord]
    version: Literal[1] = 1


def normalize_label(text: str) -> str:
    """Collapse whitespace, including the line breaks and no-break spaces of spreadsheet cells."""
    if not 0 < len(label := " ".join(text.split())) <= MAX_LABEL_LENGTH:
        raise ValueError(f"label={label[:40]!r} has {len(label)} characters, expected 1 to {MAX_LABEL_LENGTH}")
    if label.encode(errors="replace").decode() != label:
        raise ValueError(f"label={label[:40]!a} is not valid Unicode text")
    return label


def create_record(line: InvitationLine, label: str) -> InvitationRecord:
    invitation = line.invitation
    return InvitationRecord(
        label,
        derive_update_key(invitation.secret)[:INVITATION_ID_BYTES].hex(),
        derive_admission_id(line.run_id, b"", None, invitation.admission).hex(),
        line.run_id.hex(),
        invitation.expiry_epoch,
        hash_public_key(line.issuer).hex(),
    )


def append_records(path: Path, records: Iterable[InvitationRecord]) -> list[InvitationRecord]:
    """Return the earlier records once the file is synced. A later record replaces one with the same id."""
    path = path.resolve() if path.is_symlink() else path  # The target of a link may be what is backed up.
    with filelock.FileLock(path.with_name(f"{path.name}.lock")):
        earlier_records = read_json(path, InvitationFile).invitations if path.exists() else []
        merged_records = {record.invitation_id: record for record in (*earlier_records, *records)}
        write_json(path, InvitationFile(list(merged_records.values())))
    return earlier_records


def find_record(path: Path, invitation_id: str) -> InvitationRecord:
    for record in read_json(path, InvitationFile).invitations:
        if record.invitation_id == invitation_id:
            return record
    raise ValueError(f"{path} has no {invitation_id=}")


def add_invitation_file_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--invitation-file",
        type=parse_path,
        action="append",
        metavar="FILE",
        help=f"from `loom invite` or `loom signup export`; repeat it to merge files (default: {INVITATION_FILE_NAME})",
    )


def read_records(paths: Sequence[Path] | None) -> list[InvitationRecord]:
    """Merge the files in any order. An invitation with different labels gets all of them."""
    records: dict[str, InvitationRecord] = {}
    labels: dict[str, set[str]] = {}
    for path in paths or [Path(INVITATION_FILE_NAME)]:
        if not path.exists():
            advice = "run the command in the directory of `loom invite`, or pass --invitation-file"
            raise ValueError(f"the invitation file {path} does not exist; {advice}")
        for record in read_json(path, InvitationFile).invitations:
            records[record.invitation_id] = record
            labels.setdefault(record.invitation_id, set()).add(record.label)
    return [replace(record, label=" / ".join(sorted(labels[key] - {""}))) for key, record in records.items()]
