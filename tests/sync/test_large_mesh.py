"""The rules of a mesh with many servers and holders. Lower thresholds apply them to a few nodes here."""

import pytest
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.records import list_part_digests
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkKey, ChunkRequest
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import CustodyQuery, Poll
from loom_mesh.overlay.effects import Outbox, SendMessage
from loom_mesh.storage import layout
from loom_mesh.sync import server_roles, state_download
from loom_mesh.sync.catch_up.server import MAX_SHORTAGE_COUNT, STARVED_EPOCH_COUNT
from loom_mesh.sync.catch_up.weights import COMPRESSED_SNAPSHOT_SHARE
from loom_mesh.sync.history import handover, replicas, scan
from loom_mesh.sync.history.inventory import EpochSet
from loom_mesh.sync.history.scarcity import REPAIR_VOTER_SHARE, find_scarce_epochs
from loom_mesh.sync.recency.poller import NEIGHBOR_ROUND_COUNT, OVERDUE_ROUND_INTERVAL
from loom_mesh.sync.streams import Stream
from tests.sync.test_handover import admit_newcomers, count_min_delta_holders, stop_hosts
from tests.sync.test_long_chain import has_delta, list_event_epochs, start_mesh, wait_for_registration
from tests.sync.test_old_epochs import OLD_EPOCHS, count_min_entry_holders


@pytest.fixture(autouse=True)
def lower_thresholds(monkeypatch):
    monkeypatch.setattr(server_roles, "MAX_SOURCE_COUNT", 0)
    monkeypatch.setattr(server_roles, "MIN_IDLE_PUBLIC_COUNT", 0)
    monkeypatch.setattr(layout, "MAX_REPLICA_ONLY_NODE_COUNT", 0)


@pytest.fixture
def sent_messages(monkeypatch):
    messages, emit = [], Outbox.emit

    def record_effect(self, effect):
        messages.extend([effect] if isinstance(effect, SendMessage) else [])
        emit(self, effect)

    monkeypatch.setattr(Outbox, "emit", record_effect)
    return messages


def test_newcomer_gets_old_data_only_in_idle_link_time(sent_messages):
    simulation = start_mesh(24)
    assert wait_for_registration(simulation, simulation.admit_host())
    chunks = [item for item in sent_messages if isinstance(item.message, Chunk) and item.account is TrafficAccount.SYNC]
    assert {item.priority for item in chunks if item.message.key.stream != Stream.DELTA} <= {
        Priority.BULK,
        Priority.BACKGROUND,
    }
    assert {item.priority for item in chunks if item.message.key.stream == Stream.SNAPSHOT} == {Priority.BACKGROUND}


@pytest.mark.parametrize(("spare_bytes", "is_served"), [(0, True), (-20_000, False)])
def test_quota_of_a_voter_ends_at_a_server_whose_usual_window_is_full(
    monkeypatch, sent_messages, spare_bytes, is_served
):
    simulation = start_mesh(8)
    server, voter = (host.process for host in simulation.hosts[:2])
    monkeypatch.setattr(server.endpoint.budget, "count_spare_bytes", lambda: spare_bytes)
    epoch = server.core.ledger.stored_epoch
    key = ChunkKey(Stream.DELTA, epoch, list_part_digests(simulation.monitor.chain[epoch].entry.manifest)[0])
    sent_messages.clear()
    server.core.services.sync.handle_message(voter.endpoint.transport_key, ChunkRequest(key, ChunkAction.SEND), True)
    assert any(isinstance(item.message, Chunk) for item in sent_messages) == is_served


def test_busy_server_gives_its_quota_only_to_a_download_that_has_long_waited(monkeypatch, sent_messages):
    simulation = start_mesh(8)
    server, peer, key = simulation.hosts[0].process, bytes(range(32)), ChunkKey(Stream.ENTRY, 1)
    monkeypatch.setattr(server.endpoint.budget, "count_spare_bytes", lambda: 0)
    assert simulation.run_to_epoch(8 + MAX_SHORTAGE_COUNT)
    sent_messages.clear()
    served_indices = []
    for index in range(STARVED_EPOCH_COUNT + 2):
        server.core.services.sync.handle_message(peer, ChunkRequest(key, ChunkAction.SEND), True)
        served_indices += [index] * any(
            item.message.key == key for item in sent_messages if type(item.message) is Chunk
        )
        assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 1)
    assert min(served_indices) >= STARVED_EPOCH_COUNT - 1


def test_server_defers_downloads_in_the_epoch_after_an_overdue_one(sent_messages):
    simulation = start_mesh(8)
    sync, request = (
        simulation.hosts[0].process.core.services.sync,
        ChunkRequest(ChunkKey(Stream.ENTRY, 1), ChunkAction.SEND),
    )
    assert simulation.run_until(lambda: sync.server._state is simulation.monitor.latest_state)
    sync.server.start_window(sync.server._state, 1.0, 100_000)
    for is_served in (False, True):
        state = sync.server._state
        assert simulation.run_until(lambda state=state: sync.server._state is not state)
        sent_messages.clear()
        sync.handle_message(bytes(range(32)), request, True)
        assert any(isinstance(item.message, Chunk) for item in sent_messages) == is_served


def test_idle_server_gives_a_download_all_of_its_spare_bytes(monkeypatch, sent_messages):
    simulation = start_mesh(24, checkpoint_bytes=400_000)
    server, plan, peer = simulation.hosts[0].process, simulation.genesis.plan, bytes(range(32))
    monkeypatch.setattr(server.endpoint.budget, "count_spare_bytes", lambda: 2 * plan.chunk_bytes + plan.max_sync_bytes)
    epoch = (store := server.core.archive.store).list_snapshots()[-1]
    chunks = read_chunks(server.core.archive.read_weights_root(epoch), store.read_blob)
    sent_messages.clear()
    for digest in map(hash_bytes, chunks):
        request = ChunkRequest(ChunkKey(Stream.SNAPSHOT, epoch, digest), ChunkAction.SEND)
        server.core.services.sync.handle_message(peer, request, True)
    byte_count = sum(len(item.message.data) for item in sent_messages if isinstance(item.message, Chunk))
    assert byte_count > plan.max_sync_bytes + plan.chunk_bytes


@pytest.mark.parametrize("is_state_served", [True, False])
def test_newcomer_fetches_the_entries_that_it_skips_only_if_the_state_stalls(
    monkeypatch, sent_messages, is_state_served
):
    simulation = start_mesh(24)
    if not is_state_served:
        monkeypatch.setattr(state_download.StateDownload, "start", lambda *_: None)
    ledger = simulation.admit_host().process.core.ledger
    assert simulation.run_until(lambda: ledger.first_epoch or ledger.state.epoch > 2)
    keys = [item.message.key for item in sent_messages if isinstance(item.message, Chunk)]
    assert (ChunkKey(Stream.ENTRY, 1) in keys) != is_state_served


def test_newcomer_skips_entries_that_outweigh_a_state():
    simulation = start_mesh(24, checkpoint_bytes=132_000)
    delta_bytes = simulation.genesis.plan.exchange.delta_bytes
    assert 26 * delta_bytes < COMPRESSED_SNAPSHOT_SHARE * 132_000
    assert wait_for_registration(simulation, joiner := simulation.admit_host())
    assert list_event_epochs(simulation, joiner, "skipped")


def test_single_polls_of_a_slow_epoch_go_to_neighbors(sent_messages):
    simulation = start_mesh(8, node_count=12)
    poller = simulation.hosts[0].process.core.services.poller
    poller.neighbors, poller._round_count = poller.neighbors[:1], 0
    poller._confirmations.clear()
    sent_messages.clear()
    for _ in range(NEIGHBOR_ROUND_COUNT):
        poller._poll_peers(1)
    receivers = [peer for item in sent_messages if isinstance(item.message, Poll) for peer in item.receivers]
    assert receivers == poller.neighbors * NEIGHBOR_ROUND_COUNT != []


def test_rounds_of_an_overdue_epoch_rarely_poll_other_nodes_than_neighbors(sent_messages):
    services = start_mesh(8, node_count=12).hosts[0].process.core.services
    poller, stranger_counts = services.poller, []
    poller.neighbors, poller._round_count, services.progress.is_epoch_slow = poller.neighbors[:1], 0, True
    services.progress.finalization_time -= 1.5 * services.local.timing.epoch_seconds
    for _ in range(OVERDUE_ROUND_INTERVAL):
        poller._confirmations.clear()
        sent_messages.clear()
        poller._poll_peers(4)
        receivers = {peer for item in sent_messages if isinstance(item.message, Poll) for peer in item.receivers}
        stranger_counts.append(len(receivers.difference(poller.neighbors)))
    assert not any(stranger_counts[:-1]) and stranger_counts[-1] > 0


def test_node_with_few_neighbors_confirms_a_slow_epoch_in_one_round(sent_messages):
    """Only the signers of the latest block have evidence, and it expires within two epochs."""
    simulation = start_mesh(8, node_count=40)
    core = simulation.hosts[0].process.core
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(9))
    poller, certificate = core.services.poller, simulation.monitor.chain[9].entry.certificate
    signers = select_members(decode_mask(certificate.aggregate.signers), core.tip.state.registry)
    others = [core.local.get_peer(node) for node in core.tip.state.registry[1:] if node not in signers]
    poller.neighbors, poller._was_partitioned, poller._observed_epoch = others, True, 0
    poller._recency.discard_observations()
    poller._confirmations.clear()
    sent_messages.clear()
    poller._handle_tick()
    receivers = {peer for item in sent_messages if isinstance(item.message, Poll) for peer in item.receivers}
    assert others and receivers.isdisjoint(others) and len(receivers) == max(poller._count_needed_peers()) + 1 > 8
    core.apply_effects()
    assert simulation.run_until(lambda: not poller._was_partitioned, 6 * core.local.timing.hop_seconds)


def start_follower(monkeypatch):
    """Return a mesh, and a current node that never registers."""
    simulation = start_mesh(8, node_count=7)
    core = simulation.admit_host().process.core
    monkeypatch.setattr(core.membership, "submit_registration", lambda *_: None)
    assert simulation.run_until(lambda: core.ledger.is_caught_up and core.tip.state.epoch > 16)
    return simulation, core


def test_node_that_follows_by_downloads_keeps_the_paths_to_its_servers(monkeypatch):
    simulation, core = start_follower(monkeypatch)
    sync = core.services.sync
    server = next(reversed(sync._recent_servers._reply_epochs))
    simulation.advance_time(core.local.timing.epoch_seconds)
    assert server in core.transport._meter.neighbor_keys
    assert sync._channels[Stream.ENTRY]._sources[0] in core.transport._meter.neighbor_keys


def test_unregistered_node_keeps_polling_in_a_slow_epoch(monkeypatch, sent_messages):
    simulation, core = start_follower(monkeypatch)
    for host in simulation.hosts[:7]:
        monkeypatch.setattr(host.process.core.consensus, "enable_signing", lambda: None)
    simulation.advance_time(4 * (epoch_seconds := core.local.timing.epoch_seconds))
    round_count = core.services.poller._round_count
    simulation.advance_time(2 * epoch_seconds)
    assert core.services.poller._round_count >= round_count + 4


def test_epochs_are_scarce_once_half_of_the_registry_has_lost_or_missed_them():
    archive = start_mesh(0).hosts[0].process.core.archive
    state = replace(archive.rules.create_initial_state(), epoch=40)
    founder = replace(state.accounts[0], presence_epoch=35)
    restored, joined = replace(founder, presence_epoch=10, nonce=b"1"), replace(founder, possession_proof=b"1")

    def find_epochs(*accounts, state=state):
        return find_scarce_epochs(archive.layout, state, accounts, REPAIR_VOTER_SHARE)

    assert find_epochs(founder, founder, restored, joined) == EpochSet.from_range(range(1))
    assert find_epochs(founder, restored, joined, joined) == EpochSet.from_range(range(11))
    assert find_epochs(founder) == EpochSet.from_range(range(41))
    old_state = replace(state, epoch=100_000)
    pruned = EpochSet.from_range(range(archive.layout.find_retention_start(old_state.epoch) + 32))
    scarce = find_epochs(founder, founder, state=old_state)
    assert scarce.entries == 1
    assert scarce.deltas & pruned.deltas == pruned.deltas


@pytest.mark.parametrize(
    ("voter_count", "expected_counts"), [(50, (0, 0)), (47, (3, 10)), (42, (10, 22)), (34, (26, 40))]
)
def test_repair_begins_at_as_many_nodes_as_keep_half_of_the_registry_holders(monkeypatch, voter_count, expected_counts):
    monkeypatch.setattr(replicas, "REPLICA_COUNT", 0)
    archive = start_mesh(0).hosts[0].process.core.archive
    state = archive.rules.create_initial_state()
    founder, joined = state.accounts[0], replace(state.accounts[0], presence_epoch=30, possession_proof=b"1")
    accounts = (founder,) * voter_count + (joined,) * (100 - voter_count)
    state, seeds = replace(state, epoch=40, accounts=accounts, registry=tuple(range(100))), map(bytes, range(1000))
    holdings = ((seed, scan.list_extra_deltas(archive.layout, state, seed)) for seed in seeds)
    count = sum(bool(scan.select_scarce_holdings(archive.layout, state, *item)) for item in holdings)
    assert expected_counts[0] <= count * (100 - voter_count) / 1000 <= expected_counts[1]


@pytest.mark.slow
def test_extra_holder_repairs_old_epochs_only_once_their_voters_are_few(monkeypatch):
    monkeypatch.setattr(replicas, "REPLICA_COUNT", 0)
    monkeypatch.setattr(replicas, "_compute_extra_rank", lambda layout, seed, segment_start: 0)
    simulation = start_mesh(OLD_EPOCHS[-1] + 8)
    assert wait_for_registration(simulation, joiner := simulation.admit_host())
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 16)
    assert not has_delta(simulation, joiner, 1)
    for _ in range(4):
        assert wait_for_registration(simulation, simulation.admit_host())
    assert simulation.run_until(lambda: has_delta(simulation, joiner, 1))


def test_member_with_an_empty_disk_does_not_fetch_the_epochs_that_it_has_skipped(monkeypatch, restart_with_empty_disk):
    monkeypatch.setattr(replicas, "REPLICA_COUNT", 0)
    simulation = start_mesh(24, node_count=5)
    restart_with_empty_disk(simulation, host := simulation.hosts[0])
    assert wait_for_registration(simulation, host)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 24)
    (skipped_epoch,) = list_event_epochs(simulation, host, "skipped")
    assert not any(has_delta(simulation, host, epoch) for epoch in range(8, skipped_epoch))


def test_leaver_asks_no_peer_about_epochs_that_many_voters_hold(sent_messages):
    simulation = start_mesh(12, node_count=7)
    assert stop_hosts(simulation, simulation.hosts[:1])
    assert not [item for item in sent_messages if isinstance(item.message, CustodyQuery)]
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_voters_that_leave_together_hand_over_after_their_removal(monkeypatch):
    monkeypatch.setattr(handover, "MAX_NEW_PEERS_PER_WINDOW", 2)
    simulation = start_mesh(OLD_EPOCHS[-1] + 8, node_count=7)
    newcomers = admit_newcomers(monkeypatch, simulation, count=4)
    assert stop_hosts(simulation, simulation.hosts[:7])
    assert count_min_entry_holders(newcomers) >= 3
    assert count_min_delta_holders(simulation, newcomers) >= 3
    assert simulation.monitor.records.violations == []
