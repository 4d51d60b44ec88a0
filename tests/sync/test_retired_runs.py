"""P1 for the epochs of the runs that a successor continues. A segment has 16 epochs here."""

import functools
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.genesis import Predecessor, create_genesis
from loom_mesh.chain.records import Profile
from loom_mesh.cli.sources import open_any_source, open_stored_run
from loom_mesh.migration.released_archive import ReleasedArchive, ReleasedLedger
from loom_mesh.migration.released_run import ReleasedReplayer
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.environment import create_transport_limits
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.sync import run_summary
from loom_mesh.sync.handover import Handover
from loom_mesh.sync.service import SyncService
from loom_mesh.testbed.simulator import mesh
from loom_mesh.testbed.simulator.modelled_learner import HashLearner
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.sync.test_long_chain import start_mesh, wait_for_registration
from tests.sync.test_old_epochs import replace_founders, store_initial_weights

LAST_EPOCH = 40


def create_predecessor(old, epoch=None):
    epoch = epoch or LAST_EPOCH
    assert old.run_until(lambda: all(host.process.core.tip.state.epoch >= epoch for host in old.hosts))
    learner = HashLearner(old.config.checkpoint_bytes)
    weights_root = start_mesh(0).rules.hash_checkpoint(learner, learner.create_initial_checkpoint())
    return Predecessor(old.genesis.run_id, epoch, old.monitor.chain[epoch].state.block_hash, weights_root, ())


def migrate_mesh(monkeypatch, old, holder_count=4):
    """Only the first `holder_count` founders have the old stores."""
    monkeypatch.setattr(mesh, "create_genesis", functools.partial(create_genesis, predecessor=create_predecessor(old)))
    simulation = start_mesh(0)
    for old_host, host in zip(old.hosts, simulation.hosts, strict=True):
        if host.index < holder_count:
            host.retired_archives = old_host.retired_archives | {old.genesis.run_id: old_host.process.core.archive}
        store_initial_weights(simulation, HashLearner(old.config.checkpoint_bytes), host)
    assert simulation.run_to_epoch(2)
    return simulation


def count_min_holders(hosts, old):
    runs = filter(None, (host.process.core.find_retired_run(old.genesis.run_id) for host in hosts))
    archives = [run.archive for run in runs]

    def holds_epoch(archive, epoch):
        entry = archive.find_entry(epoch)
        is_held = entry and entry.block == old.monitor.chain[epoch].entry.block
        return bool(is_held and not archive.list_missing_parts(entry))

    return min(sum(holds_epoch(archive, epoch) for archive in archives) for epoch in range(1, LAST_EPOCH + 1))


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


def test_downloaded_run_survives_the_next_migration(monkeypatch):
    first = start_mesh(LAST_EPOCH)
    second = migrate_mesh(monkeypatch, first, holder_count=1)
    assert second.run_to_epoch(LAST_EPOCH) and second.run_until(lambda: count_min_holders(second.hosts, first) == 4)
    assert count_min_holders(migrate_mesh(monkeypatch, second).hosts[1:], first) == 3


def test_leaver_counts_no_outdated_node_as_a_holder_of_a_retired_run(monkeypatch):
    monkeypatch.setitem(globals(), "LAST_EPOCH", 4)
    simulation = migrate_mesh(monkeypatch, start_mesh(LAST_EPOCH), holder_count=1)
    leaver = simulation.hosts[0]
    with monkeypatch.context() as patch:
        patch.setattr(SyncService, "handle_retired_message", lambda *_: None)
        patch.setattr(Handover, "_find_outdated_profile", lambda *_: Profile(protocol_version=1))
        simulation.request_leave(leaver)
        assert simulation.run_to_epoch(20) and "0.2.0" in leaver.process.core.get_status().leave_wait_reason
    assert simulation.run_until(lambda: not leaver.is_running)


def test_sole_holder_of_a_retired_run_hands_it_over(monkeypatch):
    old = start_mesh(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, old, holder_count=1)
    leaver, *others = simulation.hosts
    assert count_min_holders(others, old) == 0
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    assert count_min_holders(others, old) >= 2


def test_newcomer_lacks_history_until_it_holds_the_retired_run_despite_false_summaries(monkeypatch):
    old = start_mesh(LAST_EPOCH)
    simulation = migrate_mesh(monkeypatch, old)
    false_summary = run_summary.create_summary(old.hosts[0].process.core.archive, create_predecessor(old, 20))
    for host in simulation.hosts[1:]:
        host.process.core._sync._retired_run._summary_chunks = run_summary.split_summary(false_summary)
    assert wait_for_registration(simulation, joiner := simulation.admit_host())
    assert simulation.run_until(lambda: not joiner.process.core.get_status().lacks_history)
    assert count_min_holders([joiner], old) == 1


@pytest.mark.parametrize("field", ["genesis", "last_block", "history_peaks"])
def test_summary_with_an_altered_field_is_refused(field):
    old = start_mesh(4)
    archive, predecessor = old.hosts[0].process.core.archive, create_predecessor(old, 4)
    data = run_summary.create_summary(archive, predecessor)
    assert run_summary.verify_summary(data, predecessor) == (old.genesis, old.monitor.chain[4].state.history_peaks)
    values = {
        "genesis": msgspec.msgpack.encode(replace(old.genesis, seed=b"other"), order="deterministic"),
        "last_block": None,
        "history_peaks": old.monitor.chain[2].state.history_peaks,
    }
    altered = replace(msgspec.msgpack.decode(data, type=run_summary._RunSummary), **{field: values[field]})
    assert run_summary.verify_summary(msgspec.msgpack.encode(altered), predecessor) is None


def read_released_archive(tmp_path, successor_rules):
    source = Path(__file__).parents[1] / "cli/released_runs/direct_exchange"
    with open_stored_run(DataDirectory(shutil.copytree(source, tmp_path / "node"))) as run:
        entries = tuple(map(run.read_entry, range(1, run.read_latest_epoch() + 1)))
        archive = ReleasedArchive(successor_rules, MemoryStore(), ReleasedLedger(run.genesis, entries))
        for entry in map(archive.read_entry, range(1, len(entries) + 1)):
            archive.write_values({}, [run.store.read_blob(item.digest) for item in entry.manifest])
    return archive


def test_run_of_genesis_version_2_is_handed_over_and_served(monkeypatch, tmp_path, create_stored_chain, start_api):
    old = start_mesh(1)
    ledger = (archive := read_released_archive(tmp_path, old.rules)).ledger
    run_id, epoch = ledger.genesis.run_id, len(ledger.entries)
    predecessor = replace(create_predecessor(old, 1), run_id=run_id, epoch=epoch, block_hash=ledger.compute_last_hash())
    forged_entries = replace(ledger.entries[0], certificate=ledger.entries[1].certificate), *ledger.entries[1:]
    forged_summary = msgspec.msgpack.encode(replace(ledger, entries=forged_entries))
    assert not run_summary.is_valid_summary(forged_summary, predecessor)
    monkeypatch.setattr(mesh, "create_genesis", functools.partial(create_genesis, predecessor=predecessor))
    simulation = start_mesh(0)
    leaver, *others = simulation.hosts
    leaver.retired_archives = {run_id: archive}
    for host in simulation.hosts:
        store_initial_weights(simulation, HashLearner(old.config.checkpoint_bytes), host)
    assert simulation.run_to_epoch(2)
    simulation.request_leave(leaver)
    assert simulation.run_until(lambda: not leaver.is_running)
    entries = list(map(archive.read_entry, range(1, epoch + 1)))
    runs = filter(None, (host.process.core.find_retired_run(run_id) for host in others))
    holders = [run for run in runs if not any(map(run.archive.list_missing_parts, entries))]
    assert len(holders) >= 2
    chain = create_stored_chain()
    chain.archive.rules, chain.find_retired_run = simulation.rules, lambda _: holders[0]
    with open_any_source(start_api(chain), run_id.hex()) as run:
        *_, last = ReleasedReplayer(run, None, "numpy").replay_epochs(run.read_latest_epoch())
    assert last.block_hash == predecessor.block_hash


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


@pytest.mark.xfail(strict=True, reason="a ledger of genesis version 2 travels as one document of limited size")
def test_long_run_of_genesis_version_2_has_a_summary(monkeypatch, tmp_path):
    monkeypatch.setattr(run_summary, "MAX_SUMMARY_BLOB_COUNT", 2)
    old = start_mesh(1)
    assert run_summary.create_summary(read_released_archive(tmp_path, old.rules), create_predecessor(old, 1))
