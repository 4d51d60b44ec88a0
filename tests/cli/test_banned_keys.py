"""What the commands and a peer say about a key that steering has removed."""

import argparse
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from loom_mesh.chain.admission import create_ticket
from loom_mesh.chain.records import RemoveKey, Steering, hash_public_key
from loom_mesh.chain.steering import build_steering_message
from loom_mesh.cli import doctor
from loom_mesh.cli.files import write_json
from loom_mesh.cli.steer import SteeringFile
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.network.messages import InvitationQuery, InvitationReport
from loom_mesh.node.key_file import create_key_file
from loom_mesh.sync.catch_up.admission import TicketExchange


@pytest.fixture
def chain(create_stored_chain, run_loom):
    """The change of removal.json has banned member 3."""
    chain = create_stored_chain().append_epochs(1)
    steering = Steering(1, 0, RemoveKey(hash_public_key(chain.keys[3].public_key)))
    signature = chain.keys[0].sign_message(build_steering_message(chain.genesis.run_id, steering))
    chain.append_epoch(body=(replace(steering, signatures=((0, signature),)),))
    assert list(chain.tip.state.banned) == [3]
    write_json(
        Path("removal.json"), SteeringFile(chain.genesis.run_id, steering, ((chain.keys[0].public_key, signature),))
    )
    shutil.copytree(chain.directory.path, "ada")
    return chain


def test_admit_writes_no_ticket_for_a_banned_key(run_loom, chain):
    write_json(Path("genesis.json"), chain.genesis)
    create_key_file(Path("admission.key"), hash_values("stored chain", 0))
    for index in (2, 3):
        write_json(Path(f"{index}.json"), chain.genesis.members[index])
    result = run_loom("admit 2.json 3.json --source ada")
    assert result.exit_status == 2 and "3.json is banned" in result.stderr
    assert [path.name for path in Path().glob("*.ticket.json")] == ["2.ticket.json"]


@pytest.mark.slow
@pytest.mark.parametrize("index", [2, 3])
def test_doctor_reports_a_ban_that_the_store_records(run_loom, chain, index):
    create_key_file(Path("ada/node.key"), hash_values("stored chain", index))
    (line,) = (
        item for item in run_loom("doctor --device numpy --data-directory ada").stdout.splitlines() if "admi" in item
    )
    assert ("FAIL" in line and "is banned" in line) if index == 3 else "admits this key" in line


@pytest.mark.parametrize(("has_account", "expected_level"), [(True, "ok"), (False, "FAIL")])
def test_doctor_asks_peers_for_a_ban_that_the_store_lacks(chain, monkeypatch, has_account, expected_level):
    create_key_file(Path("ada/node.key"), hash_values("stored chain", 2))
    monkeypatch.setattr(doctor, "query_invitation", lambda *_: InvitationReport(False, has_account, False))
    doctor.add_arguments(parser := argparse.ArgumentParser())
    checks = doctor.Doctor(parser.parse_args(["--data-directory", "ada"])).iterate_checks()
    findings = [check() for name, check in checks if name in ("key", "version", "admission")]
    assert findings[-1].level == expected_level


@pytest.mark.parametrize("index", [2, 3])
def test_peer_does_not_report_a_banned_key_as_joined_or_admitted(chain, index):
    run_id, identity, outbox = chain.genesis.run_id, chain.genesis.members[index].identity, Mock(time=lambda: 0.0)
    local = Mock(
        state=chain.tip.state, rules=chain.archive.rules, plan=chain.genesis.plan, run_id=run_id, key=chain.keys[0]
    )
    ticket = create_ticket(run_id, chain.keys[0], identity, 0, run_id)
    query = InvitationQuery(None, identity.public_key, identity.transport_key, ticket.admission)
    TicketExchange(outbox, Mock(), local, None).handle_query(Mock(), query)
    assert outbox.send_to_peer.call_args.args[1] == InvitationReport(False, index == 2, index == 2)


def test_repeated_submission_says_that_the_change_may_be_in_effect(run_loom, chain):
    result = run_loom("steer submit removal.json --data-directory ada")
    assert result.exit_status == 2 and "If that was this file, it was accepted" in result.stderr
