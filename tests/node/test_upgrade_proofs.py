"""Public nodes of a successor obtain the records of the upgrade, also from peers behind NAT."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import BLS
from loom_mesh.migration.last_votes import EndCertificate, LastVotes
from loom_mesh.migration.upgrade import OutdatedLedgerError, encode_run_end, verify_run_end, verify_successor_start
from loom_mesh.network import record_transfer
from loom_mesh.node import upgrade_proofs
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.upgrade_proofs import UpgradeProofs
from loom_mesh.node.upgrade_records import RecordKind, RecordPeers, UpgradeRecords, UpgradeRecordServer
from tests.cli.test_upgraded_genesis import NAMES, derive_genesis
from tests.idle_time_loop import run_in_idle_time
from tests.node.test_upgrade_watcher import LAST_EPOCH, create_ready_chain

QUORUM = 5


@pytest.fixture
def chain(create_stored_chain):
    return create_ready_chain(create_stored_chain, LAST_EPOCH)


def certify_digest(run_id, keys, topic, digest):
    """The first `QUORUM` keys sign."""
    signatures = [key.sign_message(build_vote_message(run_id, topic, digest)) for key in keys[:QUORUM]]
    return Certificate(topic, digest, Aggregate(encode_mask(2**QUORUM - 1), BLS.combine_signatures(signatures)))


def encode_bare_end(chain):
    entry = chain.archive.read_entry(LAST_EPOCH)
    certificate = certify_digest(chain.genesis.run_id, chain.keys, entry.certificate.topic, entry.certificate.digest)
    return encode_run_end(chain.tips[-2].state, replace(entry, certificate=certificate))


def run_successor(chain, tmp_path, is_restored):
    """Node 0 is public, and knows the others only as senders. Return its records."""
    successor, receivers, nodes = derive_genesis(chain), {}, []
    first_entry = SimpleNamespace(
        certificate=certify_digest(successor.run_id, chain.keys, Topic(Kind.COMMIT, 1), bytes(32))
    )
    for index, key in enumerate(chain.keys):
        directory, address, has_files = (
            DataDirectory(tmp_path / NAMES[index]),
            ("192.0.2.1", index),
            index or not is_restored,
        )
        if has_files:
            UpgradeRecords(directory, chain.genesis.run_id).write_record(RecordKind.END, encode_bare_end(chain))
        core = Mock(archive=Mock(rules=ChainRules(successor), find_entry=Mock(return_value=has_files and first_entry)))
        core.outbox.time.return_value = 0
        core.local.timing.epoch_seconds, core.local.plan.upgrade_record_bytes = 0.01, 10**6
        udp_socket = SimpleNamespace(send_datagram=lambda data, target, source=address: receivers[target](data, source))
        endpoint = Mock(list_contacts=list, sent_bytes=0, received_bytes=0)
        server, peers = UpgradeRecordServer(directory, core, endpoint, udp_socket), RecordPeers(endpoint, udp_socket)
        receivers[address] = lambda *datagram, a=peers, b=server: (
            a.handle_reply(*datagram) or b.handle_request(*datagram)
        )
        peers.sender_addresses.extend(("192.0.2.1", other) for other in range(1, len(NAMES)) if not index)
        book = SimpleNamespace(key=key, own_record=SimpleNamespace(reachability=PUNCHABLE if index else PUBLIC))
        nodes.append(UpgradeProofs(directory, core, book, peers))

    async def run_nodes():
        tasks = [asyncio.create_task(node.complete_records()) for node in nodes]
        await asyncio.wait_for(tasks[0], 60)

    run_in_idle_time(run_nodes())
    return UpgradeRecords(DataDirectory(tmp_path / NAMES[0]), chain.genesis.run_id)


@pytest.mark.parametrize("is_restored", [False, True])
def test_public_node_proves_the_end_to_a_node_that_knows_few_signers(chain, tmp_path, monkeypatch, is_restored):
    monkeypatch.setattr(record_transfer, "REPLY_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(upgrade_proofs, "POLL_SECONDS", 0.05)
    rules, trusted = chain.archive.rules, replace(chain.tips[0].state, registry=(3, 4, 5, 6))
    with pytest.raises(OutdatedLedgerError):
        verify_run_end(rules, encode_bare_end(chain), trusted)
    records, successor = run_successor(chain, tmp_path / "nodes", is_restored), derive_genesis(chain)
    assert verify_run_end(rules, records.read_record(RecordKind.END, bytes), trusted).state == chain.tip.state
    assert verify_successor_start(ChainRules(successor), records.read_record(RecordKind.START, bytes)) == successor


def test_forged_record_or_vote_is_refused(chain):
    predecessor, data = derive_genesis(chain).predecessor, encode_bare_end(chain)
    for index in range(0, len(data), 11):
        with pytest.raises(ValueError):
            EndCertificate(predecessor, BLS, data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :])
    with pytest.raises(ValueError, match="does not certify"):
        EndCertificate(replace(predecessor, block_hash=bytes(32)), BLS, data)
    end = EndCertificate(predecessor, BLS, data)
    for index in (6, 7):
        assert not end.add_votes(msgspec.msgpack.encode(LastVotes(((index, chain.keys[6].sign_message(b"other")),))))
    assert end.encode_run_end() == data
