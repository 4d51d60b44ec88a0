"""A founder that has missed the last blocks of an upgraded run obtains them from a peer that has left that run."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from loom_mesh.audit.ledger import load_verified_tip
from loom_mesh.chain.records import Upgrade
from loom_mesh.cli.migration import upgrade
from loom_mesh.node import upgrade_records, upgrade_watcher
from loom_mesh.node.releases import Release
from loom_mesh.node.upgrade_records import RecordKind, UpgradeRecords, UpgradeRecordServer
from loom_mesh.node.upgrade_watcher import UpgradeWatcher
from loom_mesh.node.vote_store import LOG_KEY, VoteLog, VoteStore
from tests.cli.test_upgraded_genesis import (
    NAMES,
    create_presence,
    create_steering,
    has_log_after_upgrade,
    prepare_takeover,
)

LAST_EPOCH = 7


def create_ready_chain(create_stored_chain, epoch):
    """All such chains have the same blocks, and `LAST_EPOCH` activates the upgrade."""
    chain = create_stored_chain(names=NAMES, audit_fraction=0.0).append_epochs(1)
    chain.append_epoch(body=tuple(create_presence(chain, node_id, 5) for node_id in range(len(NAMES))))
    chain.append_epochs(min(epoch, LAST_EPOCH - 1) - 2)
    if epoch == LAST_EPOCH:
        chain.append_epoch(body=(create_steering(chain, Upgrade(5, "9.1")),))
    return chain


def create_peers():
    addresses = [("127.0.0.1", 1)]
    fetch_record = upgrade_records.fetch_record
    return Mock(list_addresses=lambda: addresses, list_public_addresses=lambda: addresses, fetch_record=fetch_record)


def create_watcher(chain, state=None):
    """The node is idle, and its writes are synchronous."""
    core = Mock(archive=chain.archive, tip=chain.tip, ledger=SimpleNamespace(state=state or chain.tip.state))
    core.local.timing.epoch_seconds, core.services.progress.count_idle_seconds = 1, lambda: 100
    writer = SimpleNamespace(write_values=chain.archive.write_values, call_when_synced=lambda callback: callback())
    core.services.writer = writer
    core.services.votes = VoteStore(chain.archive, chain.keys[0].transport_key, writer, bytes)
    return UpgradeWatcher(chain.directory, core, create_peers()), core


@pytest.fixture
def peer(create_stored_chain, monkeypatch):
    """It has stored its records, and answers all downloads."""
    chain = create_ready_chain(create_stored_chain, LAST_EPOCH)
    watcher, core = create_watcher(chain)
    asyncio.run(watcher._try_hand_over())
    server = UpgradeRecordServer(chain.directory, core, None, None)

    async def fetch_record(address, name, max_bytes):
        data = b""
        while (reply := server._read_chunk(name, len(data))) and reply[1]:
            data += reply[1]
        return data

    monkeypatch.setattr(upgrade_records, "fetch_record", fetch_record)
    monkeypatch.setattr(upgrade_watcher, "read_staged_release", lambda _: Release("loom", "9.1", 5))
    monkeypatch.setattr(upgrade_watcher, "probe_release", lambda _: Release("loom", "9.1", 5))
    return chain


@pytest.mark.parametrize("epoch", [2, LAST_EPOCH - 1])
def test_founder_obtains_the_weights_after_any_missed_blocks(peer, create_stored_chain, epoch):
    chain = create_ready_chain(create_stored_chain, epoch)
    assert asyncio.run(create_watcher(chain)[0]._try_hand_over())
    assert chain.archive.read_latest_epoch() == LAST_EPOCH
    tip = load_verified_tip(chain.archive, chain.learner, LAST_EPOCH, lambda _, epochs: epochs, may_restore=False)
    assert tip.state == peer.tip.state


@pytest.mark.parametrize("signed_epoch", [None, 4])
def test_certificate_of_any_missed_block_reveals_a_rolled_back_log(peer, create_stored_chain, signed_epoch):
    chain = create_ready_chain(create_stored_chain, 2)
    chain.archive.write_values({LOG_KEY: VoteLog(3)})
    watcher, core = create_watcher(chain)
    core.services.votes.lacks_signature = lambda topic: topic.epoch == signed_epoch
    assert asyncio.run(watcher._try_hand_over())
    assert (chain.archive.read_value(LOG_KEY, VoteLog) is None) == bool(signed_epoch)


def test_corrupt_block_is_refused_until_the_successor_has_started(peer, create_stored_chain):
    chain, records = create_ready_chain(create_stored_chain, 2), UpgradeRecords(peer.directory, peer.genesis.run_id)
    path = records.get_path("block-2")
    path.write_bytes((data := path.read_bytes())[:-1] + bytes([data[-1] ^ 1]))
    watcher, _ = create_watcher(chain)
    assert not asyncio.run(watcher._try_hand_over())
    records.write_record(RecordKind.START, b"verified by the next release")
    assert asyncio.run(watcher._try_hand_over()) and chain.archive.read_latest_epoch() == 2


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_founder_keeps_its_vote_after_a_false_start_record(peer, create_stored_chain, monkeypatch, is_rolled_back):
    """The old release cannot verify that record, so the new one downloads the missed blocks."""
    chain, records = create_ready_chain(create_stored_chain, 2), UpgradeRecords(peer.directory, peer.genesis.run_id)
    block = records.get_path("block-2").read_bytes()
    records.get_path("block-2").unlink()
    records.write_record(RecordKind.START, b"false")
    assert asyncio.run(create_watcher(chain)[0]._try_hand_over())
    records.write_record("block-2", block)
    prepare_takeover(chain, 0, peer_addresses=(("127.0.0.1", 1),))
    monkeypatch.setattr(upgrade, "PROTOCOL_VERSION", 5)
    monkeypatch.setattr(upgrade, "time", Mock(sleep=lambda _: pytest.fail("the node waits for the successor's start")))
    monkeypatch.setattr(VoteStore, "lacks_signature", lambda _, topic: is_rolled_back and topic.epoch == 4)
    assert has_log_after_upgrade(chain.directory) != is_rolled_back


@pytest.mark.parametrize("is_finished", [False, True])
def test_only_an_unfinished_run_announces_a_pending_upgrade(stored_chain, is_finished):
    stored_chain.append_epoch(body=(create_steering(stored_chain, Upgrade(5, "9.1")),))
    _, core = create_watcher(stored_chain, replace(stored_chain.tip.state, is_finished=is_finished))
    assert (core.services.reporter.upgrade_notice is None) == is_finished


def test_stalled_node_learns_that_a_migration_has_continued_its_run(peer, create_stored_chain):
    UpgradeRecords(peer.directory, peer.genesis.run_id).get_path(RecordKind.END).unlink()
    watcher, core = create_watcher(create_ready_chain(create_stored_chain, 2))
    for ancestor_run_ids in ((bytes(32),), (bytes(32), peer.genesis.run_id)):
        peer.archive.rules = SimpleNamespace(genesis=SimpleNamespace(ancestor_run_ids=ancestor_run_ids))
        assert not asyncio.run(watcher._try_hand_over())
        watcher.announce_release()
        assert ("loom migrate" in core.services.reporter.upgrade_notice) == (len(ancestor_run_ids) == 2)
