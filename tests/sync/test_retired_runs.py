"""P1 for the epochs of the runs that a successor continues. A segment has 16 epochs here."""

import functools
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.api import chain_routes
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.audit.run_readers import create_run_reader
from loom_mesh.audit.summaries import summarize_predecessor
from loom_mesh.chain.genesis import Predecessor, create_genesis
from loom_mesh.chain.records import ExpiredAccount, hash_public_key
from loom_mesh.cli.sources import open_any_source, open_stored_run
from loom_mesh.crypto.signatures import BLS
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.environment import create_transport_limits
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.storage.retired_store import RetiredStore
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.stored_runs.interface import ReplayOptions, RunLink
from loom_mesh.sync.history import linked_replica, retired_run, run_summary
from loom_mesh.sync.history.pieces import PieceKey
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator import mesh
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.sync.test_long_chain import start_mesh, wait_for_registration
from tests.sync.test_old_epochs import replace_founders, store_initial_weights

LAST_EPOCH = 40
RELEASED_RUNS = Path(__file__).parents[1] / "cli/released_runs"


def open_reader(host):
    rules = host.process.core.archive.rules
    return LiveReader(rules.genesis, host.disk, rules.scheme)


def create_predecessor(old, epoch=None):
    epoch = epoch or LAST_EPOCH
    assert old.run_until(lambda: all(host.process.core.tip.state.epoch >= epoch for host in old.hosts))
    learner = HashLearner(old.config.checkpoint_bytes)
    rules = start_mesh(0).rules
    weights_root = rules.hash_checkpoint(learner, learner.create_initial_checkpoint())
    return Predecessor(
        old.genesis.run_id,
        epoch,
        old.monitor.chain[epoch].state.block_hash,
        weights_root,
        (),
        rules.genesis.inherited_state,
    )


def migrate_mesh(monkeypatch, old, holder_count=4):
    """Only the first `holder_count` founders have the old stores."""
    monkeypatch.setattr(mesh, "create_genesis", functools.partial(create_genesis, predecessor=create_predecessor(old)))
    simulation = start_mesh(0)
    for old_host, host in zip(old.hosts, simulation.hosts, strict=True):
        if host.index < holder_count:
            host.retired_archives = old_host.retired_archives | {old.genesis.run_id: open_reader(old_host)}
        store_initial_weights(simulation, HashLearner(old.config.checkpoint_bytes), host)
    assert simulation.run_to_epoch(2)
    return simulation


def count_min_holders(hosts, old):
    runs = filter(None, (host.process.core.find_retired_run(old.genesis.run_id) for host in hosts))
    archives = [run.reader.archive for run in runs]

    def holds_epoch(archive, epoch):
        entry = archive.find_entry(epoch)
        is_held = entry and entry.block == old.monitor.chain[epoch].entry.block
        return bool(is_held and not archive.list_missing_parts(entry))

    return min(sum(holds_epoch(archive, epoch) for archive in archives) for epoch in range(1, LAST_EPOCH + 1))


@pytest.mark.slow
def test_two_retired_runs_outlive_all_of_their_nodes(monkeypatch):
    first = start_mesh(LAST_EPOCH)
    second = migrate_mesh(monkeypatch, first)
    assert second.run_to_epoch(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, second)
    hosts = replace_founders(simulation)
    for host in hosts:
        simulation.restart_process(host, "intact")
    assert min(count_min_holders(hosts, first), count_min_holders(hosts, second)) > (len(hosts) - 1) // 3
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
def test_downloaded_run_survives_the_next_migration(monkeypatch):
    first = start_mesh(LAST_EPOCH)
    second = migrate_mesh(monkeypatch, first, holder_count=1)
    assert second.run_to_epoch(LAST_EPOCH) and second.run_until(lambda: count_min_holders(second.hosts, first) == 4)
    assert count_min_holders(migrate_mesh(monkeypatch, second).hosts[1:], first) == 3


@pytest.mark.slow
def test_sole_holder_of_a_retired_run_hands_it_over(monkeypatch):
    old = start_mesh(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, old, holder_count=1)
    leaver, *others = simulation.hosts
    assert count_min_holders(others, old) == 0
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    assert count_min_holders(others, old) >= 2


@pytest.mark.slow
def test_newcomer_lacks_history_until_it_holds_the_retired_run_despite_false_summaries(monkeypatch):
    old = start_mesh(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, old)
    false_summary = run_summary.create_summary(
        open_reader(old.hosts[0]), summarize_predecessor(create_predecessor(old, 20))
    )
    for host in simulation.hosts[1:]:
        host.process.core.services.sync._retired_run._summary_chunks = run_summary.split_summary(false_summary)
    assert wait_for_registration(simulation, joiner := simulation.admit_host())
    assert simulation.run_until(lambda: not joiner.process.core.get_status().lacks_history)
    assert count_min_holders([joiner], old) == 1


@pytest.mark.parametrize("field", ["genesis", "last_block", "history_peaks"])
def test_summary_with_an_altered_field_is_refused(field):
    old = start_mesh(4)
    end = summarize_predecessor(create_predecessor(old, 4))
    data = run_summary.create_summary(open_reader(old.hosts[0]), end)
    run = run_summary.open_summary(data, end, MemoryStore())
    assert (run.reader.genesis, run.history_peaks) == (old.genesis, old.monitor.chain[4].state.history_peaks)
    values = {
        "genesis": msgspec.msgpack.encode(replace(old.genesis, seed=b"other"), order="deterministic"),
        "last_block": None,
        "history_peaks": old.monitor.chain[2].state.history_peaks,
    }
    altered = replace(msgspec.msgpack.decode(data, type=run_summary._RunSummary), **{field: values[field]})
    assert run_summary.open_summary(msgspec.msgpack.encode(altered), end, MemoryStore()) is None


@pytest.mark.parametrize("prefix", [b"\x93\xc4\x00", b"\x81\xa1x"], ids=["block", "genesis"])
def test_deeply_nested_summary_is_refused(prefix):
    end = RunLink(bytes(32), 1, bytes(32), bytes(32), False, 0, b"")
    assert run_summary.open_summary(prefix + b"\x91" * 100_000 + b"\xc0\x90", end, MemoryStore()) is None


def test_summary_that_release_0_3_0_has_stored_opens(tmp_path):
    directory = DataDirectory(shutil.copytree(RELEASED_RUNS / "successor/node0", tmp_path / "node"))
    with open_stored_run(directory) as successor:
        end = successor.header.predecessor
        store = RetiredStore(end.run_id, successor.source, {})
        assert run_summary.open_summary(run_summary.read_summary(store), end, store).reader.header.run_id == end.run_id


def copy_released_run(tmp_path, name="direct_exchange", last_epoch=None):
    """Return a reader of a `MemoryStore` with the entries and deltas."""
    store = MemoryStore()
    with open_stored_run(DataDirectory(shutil.copytree(RELEASED_RUNS / name, tmp_path / "node"))) as run:
        for entry in map(run.read_entry, range(1, (last_epoch or run.read_latest_epoch()) + 1)):
            values = {f"entry/{entry.epoch}": entry.encoded_entry, "latest_epoch": msgspec.msgpack.encode(entry.epoch)}
            store.write_batch(values, map(run.source.read_blob, entry.part_digests))
        return create_run_reader(run.genesis, store)


def continue_released_run(monkeypatch, tmp_path, holder_count, **options):
    """Return the successor, and the reader of each holder."""
    old = start_mesh(1)
    readers = [copy_released_run(tmp_path / str(index), **options) for index in range(holder_count)]
    run_id, last = readers[0].header.run_id, readers[0].read_entry(readers[0].read_latest_epoch())
    predecessor = replace(create_predecessor(old, 1), run_id=run_id, epoch=last.epoch, block_hash=last.block_hash)
    monkeypatch.setattr(mesh, "create_genesis", functools.partial(create_genesis, predecessor=predecessor))
    # The simulator has its own signature scheme.
    monkeypatch.setattr(retired_run, "open_summary", lambda *items: run_summary.open_summary(*items[:-1], BLS))
    simulation = start_mesh(0)
    for host, reader in zip(simulation.hosts, readers, strict=False):
        host.retired_archives = {run_id: reader}
    for host in simulation.hosts:
        store_initial_weights(simulation, HashLearner(old.config.checkpoint_bytes), host)
    return simulation, readers


def find_released_copy(host, original):
    """Return the host's view of the run, if that has the entries of `original` and their deltas."""
    run = host.process.core.find_retired_run(original.header.run_id)
    for epoch in range(1, original.read_latest_epoch() + 1):
        expected = original.read_entry(epoch)
        if not run or run.reader.source.read_record(f"entry/{epoch}") != expected.encoded_entry:
            return None
        if None in map(run.reader.source.read_blob, expected.part_digests):
            return None
    return run


@pytest.mark.parametrize(("name", "version"), [("protocol_1", 3), ("protocol_2", 4), ("protocol_3", 5)])
def test_frozen_run_with_state_roots_is_handed_over(monkeypatch, tmp_path, name, version):
    simulation, (reader,) = continue_released_run(monkeypatch, tmp_path, 1, name=f"{name}/node0", last_epoch=12)
    assert reader.header.version == version
    leaver, *others = simulation.hosts
    assert simulation.run_to_epoch(2)
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    holders = list(filter(None, (find_released_copy(host, reader) for host in others)))
    assert len(holders) >= 2
    assert holders[0].reader.verify_credits(12) == reader.verify_credits(12)


def test_segment_of_a_retired_run_is_fetched_although_the_earlier_ones_are_lost(monkeypatch):
    old = start_mesh(LAST_EPOCH)
    for host in old.hosts:
        del host.disk.records["entry/3"]
    simulation = migrate_mesh(monkeypatch, old, holder_count=1)
    store = simulation.hosts[1].process.core.archive.store
    key = f"retired/{old.genesis.run_id[:8].hex()}/entry/"
    assert simulation.run_until(lambda: all(f"{key}{epoch}" in store.records for epoch in range(17, LAST_EPOCH + 1)))
    assert f"{key}4" not in store.records


@pytest.mark.parametrize("max_summary_blob_count", [run_summary.MAX_SUMMARY_BLOB_COUNT, 2], ids=["short", "long"])
def test_run_of_genesis_version_2_is_handed_over_and_served(
    monkeypatch, tmp_path, create_stored_chain, start_api, max_summary_blob_count
):
    """With the lower limits, the ledger exceeds a summary, a step of the download and a page of the API."""
    monkeypatch.setattr(run_summary, "MAX_SUMMARY_BLOB_COUNT", max_summary_blob_count)
    if max_summary_blob_count == 2:
        monkeypatch.setattr(linked_replica, "EPOCHS_PER_STEP", 3)
        monkeypatch.setattr(chain_routes, "PAGE_ENTRY_COUNT", 3)
    simulation, (archive,) = continue_released_run(monkeypatch, tmp_path, holder_count=1)
    leaver, *others = simulation.hosts
    assert simulation.run_to_epoch(2)
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    holders = list(filter(None, (find_released_copy(host, archive) for host in others)))
    assert len(holders) >= 2
    chain = create_stored_chain()
    chain.archive.rules, chain.find_retired_run = simulation.rules, lambda _: holders[0]
    with open_any_source(start_api(chain), archive.header.run_id.hex()) as run:
        result = run.replay_epochs(run.read_latest_epoch(), ReplayOptions(device="numpy"), 1, lambda _: None)
    assert result.block_hash == archive.read_entry(archive.read_latest_epoch()).block_hash


@pytest.mark.parametrize("field", ["certificate", "block", "body"])
def test_forged_entries_of_genesis_version_2_are_replaced(monkeypatch, tmp_path, field):
    simulation, (forged, honest) = continue_released_run(monkeypatch, tmp_path, holder_count=2)
    entries = list(map(honest.run.read_entry, range(1, honest.read_latest_epoch() + 1)))
    for entry in entries[:-1]:
        values = {
            "certificate": replace(entry.certificate, aggregate=entries[-1].certificate.aggregate),
            "block": replace(entry.block, view=entry.block.view + 1),
            "body": (*entry.body, records.Attendance(1, (b"", b""))),
        }
        forged.source.records[f"entry/{entry.block.epoch}"] = msgspec.msgpack.encode(
            replace(entry, **{field: values[field]})
        )
    late_holder, *others = simulation.hosts[1:]
    retired_archives, late_holder.retired_archives = late_holder.retired_archives, {}
    simulation.restart_process(late_holder, "intact")
    assert simulation.run_to_epoch(12)
    for host in others:
        store = host.process.core.find_retired_run(honest.header.run_id).reader.source
        assert store.read_record("entry/1") is None and host.process.core.get_status().lacks_history
    late_holder.retired_archives = retired_archives
    simulation.restart_process(late_holder, "intact")
    assert simulation.run_until(lambda: all(find_released_copy(host, honest) for host in others))


def test_damaged_entry_of_genesis_version_2_is_fetched_again(monkeypatch, tmp_path):
    simulation, (damaged, intact) = continue_released_run(monkeypatch, tmp_path, holder_count=2)
    assert simulation.run_to_epoch(4)
    del damaged.source.records["entry/2"]
    assert simulation.run_until(lambda: find_released_copy(simulation.hosts[0], intact))


def test_summary_of_genesis_version_2_cannot_add_settings(tmp_path):
    genesis = copy_released_run(tmp_path).genesis
    forged = replace(genesis, config=replace(genesis.config, model=replace(genesis.config.model, rotary_base=5.0)))
    end = RunLink(genesis.run_id, 0, genesis.run_id, bytes(32), False, 0, b"")
    assert run_summary.open_summary(msgspec.msgpack.encode(forged), end, MemoryStore()).reader.genesis == genesis
    assert not run_summary.open_summary(msgspec.msgpack.encode(replace(genesis, seed=b"other")), end, MemoryStore())


@pytest.mark.slow
def test_retired_run_with_larger_parts_than_its_successor_is_handed_over(monkeypatch):
    monkeypatch.setitem(globals(), "LAST_EPOCH", 4)
    settings = {"snapshot_interval_epochs": 2, "group_count": 1, "max_direct_group_count": 4, "traffic_fraction": 0.12}
    old = Simulation(create_small_config(settings | {"payload_bytes": 30_000}, node_count=4, checkpoint_bytes=30_000))
    assert old.run_to_epoch(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, old, holder_count=1)
    assert old.genesis.plan.delta_part_bytes > create_transport_limits(simulation.genesis.plan).max_message_bytes
    leaver, *others = simulation.hosts
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    assert count_min_holders(others, old) >= 2


def continue_run_with_huge_parts(monkeypatch, holder_count):
    """Each part exceeds a quarter of the cap of the successor."""
    monkeypatch.setitem(globals(), "LAST_EPOCH", 2)
    settings = {"snapshot_interval_epochs": 2, "group_count": 1, "traffic_fraction": 1.0, "payload_bytes": 44_000}
    config = create_small_config(settings | {"uplink_bits_per_second": 1e6}, node_count=4, checkpoint_bytes=30_000)
    old = Simulation(config)
    assert old.run_to_epoch(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, old, holder_count)
    assert max(map(len, old.hosts[0].disk.blobs.values())) > simulation.genesis.plan.traffic_cap_bytes // 4
    return simulation, old


@pytest.mark.slow
def test_retired_run_with_parts_above_a_quarter_of_the_cap_is_handed_over(monkeypatch):
    simulation, old = continue_run_with_huge_parts(monkeypatch, holder_count=1)
    leaver, *others = simulation.hosts
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    assert count_min_holders(others, old) >= 2
    assert simulation.monitor.records.violations == []


@pytest.mark.slow
@pytest.mark.parametrize("is_silent", [False, True])
def test_part_in_pieces_arrives_although_a_source_forges_pieces(monkeypatch, is_silent):
    """A silent source sends only the first piece, so that an honest one completes the invalid part."""
    simulation, old = continue_run_with_huge_parts(monkeypatch, holder_count=2)
    forger, holder, *others = simulation.hosts
    servers = [host.process.core.services.sync._retired_run.epochs.server._server for host in (forger, holder)]
    read_chunk, read_honest_chunk = (server._read_chunk for server in servers)
    forged_keys = []

    def read_forged_chunk(peer, key):
        if (data := read_chunk(peer, key)) is None or key.stream != Stream.HISTORY:
            return data
        forged_keys.append(key)
        return None if is_silent and isinstance(key, PieceKey) else data[::-1]

    servers[0]._read_chunk, servers[1]._read_chunk = read_forged_chunk, lambda *_: None
    assert simulation.run_until(lambda: any(isinstance(key, PieceKey) for key in forged_keys))
    servers[1]._read_chunk = read_honest_chunk
    assert simulation.run_until(lambda: count_min_holders(others, old) == 2)


def test_summary_may_grow_with_the_accounts(monkeypatch):
    monkeypatch.setattr(run_summary, "MAX_SUMMARY_BLOB_COUNT", 0)
    monkeypatch.setitem(globals(), "LAST_EPOCH", 2)
    accounts = tuple(ExpiredAccount(hash_public_key(bytes([index])), 1, False) for index in range(64))
    create_empty_predecessor = create_predecessor
    monkeypatch.setitem(
        globals(), "create_predecessor", lambda old: replace(create_empty_predecessor(old), accounts=accounts)
    )
    simulation = migrate_mesh(monkeypatch, old := start_mesh(LAST_EPOCH), holder_count=1)
    assert simulation.run_until(lambda: count_min_holders(simulation.hosts, old) == 4)
