"""`loom invite --label`, `loom invitations` and `loom credits --labels` on a stored chain."""

import base64
import csv
import errno
import io
import json
import os
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain import joins
from loom_mesh.chain.admission import Ticket
from loom_mesh.chain.records import Authority, Identity, Profile, Steering, hash_public_key
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.invitation_line import LINE_PREFIX, parse_line
from loom_mesh.cli.recruiting import invitation_file
from loom_mesh.cli.recruiting.invitation_file import append_records, create_record, read_records
from loom_mesh.cli.steer import SteeringFile
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from tests.cli.test_migrate import migrate_chain, write_operator_files


@pytest.fixture
def chain(create_stored_chain, run_loom):
    chain = create_stored_chain()
    write_operator_files(chain)
    return chain


def read_rows(result):
    assert result.exit_status == 0, result.stderr
    return list(csv.DictReader(io.StringIO(result.stdout)))


def issue_line(run_loom, label, options=""):
    return parse_line(run_loom(f"invite {options} --label", label).stdout)


def create_join(chain, line, name):
    key = NodeKey(hash_values("volunteer", name))
    identity = Identity(key.public_key, key.transport_key, name)
    proof = line.invitation.sign_identity(line.run_id, identity)
    ticket = Ticket(line.run_id, key.public_key, line.invitation.admission, 0, line.run_id, invitation=proof)
    return joins.create_join(chain.genesis.run_id, key, name, ticket, chain.tip.state.epoch, Profile())


def apply_change(chain, change):
    steering = Steering(1, 0, change)
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))


def read_statuses(run_loom, source):
    return {row["label"]: (row["status"], row["name"]) for row in read_rows(run_loom("invitations", source))}


def test_statuses_and_labels_follow_the_chain_across_a_migration(chain, run_loom, start_api):
    used = issue_line(run_loom, "=Zoë \x1b[2J", "--valid-epochs 1")
    revoked = issue_line(run_loom, "Rex")
    issue_line(run_loom, "Eve", "--valid-epochs 2")
    issue_line(run_loom, "Una", "--valid-epochs 3")
    join = create_join(chain, used, "ada")  # The name of a founder.
    chain.append_epoch(body=(join,))
    assert "has no invitation_id" in run_loom(f"steer revoke --number 1 {'0' * 16}").stderr
    assert run_loom(f"steer revoke --number 1 {create_record(revoked, '').invitation_id}").exit_status == 0
    apply_change(chain, read_json(Path("steering-1.json"), SteeringFile).steering.change)
    assert read_statuses(run_loom, chain.directory.path)["Eve"] == ("unused", "")
    chain.append_epoch()
    label, key_hash = r"'=Zoë \x1b[2J", hash_public_key(join.identity.public_key).hex()
    expected = {label: ("used", "ada"), "Rex": ("revoked", ""), "Eve": ("expired", ""), "Una": ("unused", "")}

    def check_source(source):
        assert read_statuses(run_loom, source) == expected
        rows = read_rows(run_loom("credits --labels", source))
        assert [(row["key_hash"], row["label"]) for row in rows if row["label"]] == [(key_hash, label)]
        assert [{**row, "label": ""} for row in rows] == [
            {**row, "label": ""} for row in read_rows(run_loom("credits", source))
        ]

    check_source(chain.directory.path)
    check_source(start_api(chain))
    assert migrate_chain(run_loom, chain).exit_status == 0  # The volunteer is no founder, so its account is inherited.
    expected[label] = "used", ""
    check_source(chain.directory.path)
    rows = read_rows(run_loom("invitations", chain.directory.path))
    assert [row["expiry_epoch"] for row in rows] == ["-2", "99997", "-1", "0"]


def test_rotation_of_the_admission_key_revokes_only_unused_invitations(chain, run_loom):
    chain.append_epoch(body=(create_join(chain, issue_line(run_loom, "Ann"), "ann"),))
    issue_line(run_loom, "Ben")
    apply_change(chain, Authority(chain.keys[1].public_key, (chain.keys[1].public_key,), 1))
    assert read_statuses(run_loom, chain.directory.path) == {"Ann": ("used", "ann"), "Ben": ("revoked", "")}


def test_invitation_of_another_run_is_not_reported_as_unused(chain, create_stored_chain, run_loom):
    issue_line(run_loom, "Ann")
    path = create_stored_chain(names=("a", "b", "c", "d")).directory.path
    assert read_statuses(run_loom, path) == {"Ann": ("other_run", "")}
    assert "has joined with a labelled invitation" in run_loom("credits --labels", path).stderr


def test_file_has_no_secret_and_the_line_has_no_label(chain, run_loom):
    line = issue_line(run_loom, "Ann Example")
    assert "Ann" not in repr(line)
    record = create_record(line, "Ann Example")
    assert read_records(None) == [record]
    assert line.invitation.secret.hex()[:16] not in Path("invitations.json").read_text()


def test_labelled_line_is_printed_only_after_its_record_is_stored(chain, run_loom, monkeypatch):
    def fail_to_sync(descriptor):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    issue_line(run_loom, "Ann")
    monkeypatch.setattr(os, "fsync", fail_to_sync)
    result = run_loom("invite --label Ben")
    assert (result.exit_status, result.stdout) == (2, "") and "invitations.json: No space" in result.stderr
    result = run_loom("invite")
    assert result.stdout.startswith("loom1-") and "will not list" in result.stderr
    assert [record.label for record in read_records(None)] == ["Ann"]


def test_damaged_or_missing_file_is_reported_and_kept(chain, run_loom):
    assert "--invitation-file" in run_loom("credits --labels", chain.directory.path).stderr
    Path("invitations.json").write_text("{")
    result = run_loom("invite --label Ann")
    assert (result.exit_status, result.stdout, Path("invitations.json").read_text()) == (2, "", "{")
    write_json(Path("invitations.json"), {"version": 2, "invitations": []})
    assert "version=2" in run_loom("invitations", chain.directory.path).stderr


def test_concurrent_writers_lose_no_record(chain, run_loom):
    record, path = create_record(issue_line(run_loom, "Ann"), ""), Path(invitation_file.INVITATION_FILE_NAME)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: append_records(path, [replace(record, invitation_id=f"{index:02x}")]), range(24)))
    assert len(json.loads(path.read_bytes())["invitations"]) == 25


@pytest.mark.parametrize(
    "text",
    [
        'label\n"Roe, Zoë"\nBen\n',
        "\ufeffLabel\r\nRoe, Zoë\r\nBen\r\n",
        'note,label\r"a;b","Roe,\nZoë"\r,\r1, Ben ',
        "sep=;\nVolunteers;\n\nnote; LABEL \n1,5;Roe,\xa0Zoë\n;Ben\n;\n",
        "label\tnote\nRoe, Zoë\ta\nlabel\tnote\nBen\n",
    ],
)
def test_csv_file_gives_each_row_its_invitations(chain, run_loom, text):
    Path("people.csv").write_bytes(text.encode())
    rows = read_rows(result := run_loom("invite --labels people.csv --count 2"))
    assert [row["label"] for row in rows] == ["Roe, Zoë", "Roe, Zoë", "Ben", "Ben"] and not result.stderr
    assert read_records(None) == [create_record(parse_line(row["invitation"]), row["label"]) for row in rows]
    assert "2 labels have received invitations more than once" in run_loom("invite --labels people.csv").stderr


@pytest.mark.parametrize(
    ("data", "expected"),
    [
        (b"", "has no labels"),
        (b"Ann\nBen\n", "--label-column"),
        ("label\nZoë\n".encode("cp1252"), "CSV UTF-8"),
        ("label\nAnn\n".encode("utf-16"), "CSV UTF-8"),
        (b"label,note\nAnn,1\n,2\n", "line 3: label='' has 0 characters"),
        (b"label,note\nRoe, Ann,\n", "line 2: the row has 3 cells"),
        (b'label\n"Ann\nBen\n', "line 3: unexpected end of data"),
        (b"label,label\nAnn,Ben\n", "2 columns named 'label'"),
        (b"label\n" + b"a" * 301, "301 characters"),
    ],
)
def test_invalid_csv_file_issues_nothing(chain, run_loom, data, expected):
    Path("people.csv").write_bytes(data)
    result = run_loom("invite --labels people.csv")
    assert (result.exit_status, result.stdout) == (2, "") and expected in result.stderr
    assert not Path("invitations.json").exists()


def test_deeply_nested_line_is_reported_as_damaged(chain, run_loom):
    encoded = msgspec.msgpack.encode(replace(issue_line(run_loom, "Ann"), genesis=None))
    data = zlib.compress(encoded[:-1] + b"\x91" * 100_000 + encoded[-1:])
    with pytest.raises(ValueError, match="damaged"):
        parse_line(LINE_PREFIX + base64.urlsafe_b64encode(data).decode())
