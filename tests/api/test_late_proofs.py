"""Every interface adds the valid proofs that a node has received after the end of its run."""

import contextlib
import sqlite3
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from loom_mesh.api.client import MeshClient
from loom_mesh.api.http_client import ApiError, NodeBusyError, fetch_json
from loom_mesh.api.views import CreditsView
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain import result_proofs, transition
from loom_mesh.chain.records import hash_public_key
from loom_mesh.cli.main import main
from loom_mesh.membership.claims import TaskResult
from loom_mesh.membership.proofs import iterate_late_proofs
from loom_mesh.node.options import NodeOptions
from loom_mesh.observer.runtime import create_follower
from loom_mesh.storage.archive import LATE_PROOFS_KEY, Archive
from loom_mesh.storage.disk import DATABASE_NAME
from loom_mesh.storage.memory import MemoryStore


def finish_chain(create_stored_chain, monkeypatch):
    """Return a chain that ends with two open tasks of each node, and the proof of node 0."""
    chain = create_stored_chain(final_epoch=2, era_epochs=64, audit_fraction=0.0).append_epochs(2)
    group = chain.tip.state.assignments[0].find_group(0)
    monkeypatch.setattr(transition, "is_settled", lambda *_: True)  # The run ends without any receipt.
    while not chain.tip.state.is_finished:
        chain.append_epoch(contributors=[(), ()])
    results = {chain.genesis.run_id: {2: TaskResult(group, chain.updates[2][group].change_hash)}}
    state, _ = chain.archive.rules.apply_late_proofs(chain.tip.state, ())
    (proof,) = iterate_late_proofs(state, chain.keys[0].public_key, results)
    return chain, proof


def test_interfaces_credit_valid_late_proofs_once(create_stored_chain, start_api, capsys, monkeypatch):
    chain, proof = finish_chain(create_stored_chain, monkeypatch)
    other_hash = hash_public_key(chain.keys[1].public_key)
    chain.archive.write_values({LATE_PROOFS_KEY: [replace(proof, key_hash=other_hash), proof, proof]})
    url = start_api(chain)
    for view in (fetch_json(url, "/v1/credits", CreditsView), MeshClient(url, chain.run_id).fetch_credits()):
        assert [node.credit for node in view.nodes] == [2, 0, 0, 0]
    assert fetch_json(url, "/v1/overview", dict)["leaderboard"][0]["credit"] == 2
    for source in (url, str(chain.directory.path)):
        assert main(["credits", source]) == 0
        assert [row.split(",")[3] for row in capsys.readouterr().out.splitlines()[1:]] == ["2", "0", "0", "0"]


def test_credits_warns_until_the_source_has_the_proof_of_each_member(create_stored_chain, capsys, monkeypatch):
    chain, _ = finish_chain(create_stored_chain, monkeypatch)
    state, proofs = chain.archive.rules.apply_late_proofs(chain.tip.state, ())[0], []
    for node_id, key in enumerate(chain.keys[:4]):
        assert main(["credits", str(chain.directory.path)]) == 0
        assert f"{4 - node_id} members have tasks without a proof" in capsys.readouterr().err
        group = state.assignments[0].find_group(node_id)
        results = {chain.genesis.run_id: {2: TaskResult(group, chain.updates[2][group].change_hash)}}
        proofs += iterate_late_proofs(state, key.public_key, results)
        chain.archive.write_values({LATE_PROOFS_KEY: proofs})
    assert main(["credits", str(chain.directory.path)]) == 0
    assert "may still rise" not in capsys.readouterr().err


def test_requests_verify_late_proofs_only_once_they_change(create_stored_chain, start_api, monkeypatch):
    chain, proof = finish_chain(create_stored_chain, monkeypatch)
    url, verify_signature = start_api(chain), Mock(wraps=result_proofs.recover_public_key)
    monkeypatch.setattr(result_proofs, "recover_public_key", verify_signature)
    assert fetch_json(url, "/v1/credits", CreditsView).nodes[0].credit == 0
    chain.archive.write_values({LATE_PROOFS_KEY: [proof]})
    for _ in range(3):
        assert fetch_json(url, "/v1/credits", CreditsView).nodes[0].credit == 2
        assert fetch_json(url, "/v1/overview", dict)["leaderboard"][0]["credit"] == 2
    assert fetch_json(url, "/v1/credits?epoch=2", CreditsView).nodes[0].credit == 0
    assert verify_signature.call_count == 1


def test_observer_takes_the_late_proofs_of_every_source(create_stored_chain, start_api, monkeypatch, tmp_path):
    (cut_off, _), (chain, proof) = (finish_chain(create_stored_chain, monkeypatch) for _ in range(2))
    archive, urls = Archive(chain.archive.rules, MemoryStore()), [start_api(cut_off), start_api(chain)]
    observer = create_follower(archive, chain.learner, urls, None, NodeOptions(tmp_path))
    for proofs in ([], [proof]):
        chain.archive.write_values({LATE_PROOFS_KEY: proofs})
        for source in observer.sources:
            observer.poll_source(source)
        while observer.advance_tip():
            pass
        assert (observer.get_status().phase, archive.read_late_proofs()) == ("finished", proofs)


def test_credits_warns_of_the_open_tasks_of_a_former_member(create_stored_chain, capsys, monkeypatch):
    chain, _ = finish_chain(create_stored_chain, monkeypatch)
    state = replace(chain.tip.state, registry=chain.tip.state.registry[1:])
    monkeypatch.setattr(LiveReader, "verify_state", lambda *_: state)
    assert main(["credits", str(chain.directory.path)]) == 0
    assert "4 members have tasks without a proof" in capsys.readouterr().err


def test_damaged_proofs_give_an_error_until_an_observer_has_fetched_them_again(
    create_stored_chain, start_api, monkeypatch, tmp_path, capsys
):
    (damaged, proof), (chain, _) = (finish_chain(create_stored_chain, monkeypatch) for _ in range(2))
    chain.archive.write_values({LATE_PROOFS_KEY: [proof]})
    with contextlib.closing(sqlite3.connect(damaged.directory.store_path / DATABASE_NAME)) as connection, connection:
        connection.execute("REPLACE INTO records VALUES (?, ?, ?)", (LATE_PROOFS_KEY, b"", b""))
    with pytest.raises(ApiError, match=r"status 503.*is corrupt"):
        fetch_json(url := start_api(damaged), "/v1/credits", CreditsView)
    assert main(["credits", str(damaged.directory.path)]) != 0
    assert capsys.readouterr().out == ""
    observer = create_follower(damaged.archive, chain.learner, [start_api(chain)], None, NodeOptions(tmp_path))
    observer.poll_source(observer.sources[0])
    assert fetch_json(url, "/v1/credits", CreditsView).nodes[0].credit == 2


def test_node_that_awaits_late_proofs_reports_no_final_credit(create_stored_chain, start_api, monkeypatch):
    chain, _ = finish_chain(create_stored_chain, monkeypatch)
    chain.status_fields, url = {"awaits_late_proofs": True}, start_api(chain)
    for path in ("credits", f"credits?epoch=0{chain.tip.state.epoch}", "late-proofs"):
        with pytest.raises(NodeBusyError, match="still collects"):
            fetch_json(url, f"/v1/{path}", CreditsView, 0.5)
    assert fetch_json(url, "/v1/credits?epoch=2", CreditsView).epoch == 2
