"""An attendance that misses many running nodes must not cause a burst of operations."""

import dataclasses
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import Attendance, Join, Presence, Receipt
from loom_mesh.membership import epoch_lengths, gossip, registration
from loom_mesh.membership.machine import EXPECTED_SENDER_COUNT, Membership
from loom_mesh.membership.registration import URGENT_MISS_COUNT
from loom_mesh.membership.routine_rate import is_routine
from loom_mesh.network.messages import OperationPush
from loom_mesh.overlay.effects import SendMessage
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.membership.test_gossip import create_presence, deliver_operations, get_core, list_forwarded
from tests.testbed.adversaries.test_scripted_attacks import create_join

NODE_COUNT = 12


@pytest.fixture
def simulation():
    simulation = Simulation(create_small_config(node_count=NODE_COUNT))
    assert simulation.run_to_epoch(5) and simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    return simulation


def count_senders(simulation, miss_count, suspect_count, uncounted_leaders=()):
    """Each node sees itself and further ids with `miss_count` misses."""
    sender_count = 0
    for host in simulation.hosts:
        core = host.process.core
        state = replace(core.local.state, missed_heartbeats=dict.fromkeys(range(suspect_count), miss_count))
        state = replace(state, uncounted_leaders=uncounted_leaders)
        core.membership._registration_epoch = -1
        Membership.submit_registration(core.membership, state, b"")
        sender_count += any(isinstance(item, Presence) for item in list_pushes(core))
    return sender_count


@pytest.mark.parametrize(("miss_count", "suspect_count"), [(3, EXPECTED_SENDER_COUNT - 1), (URGENT_MISS_COUNT, 600)])
def test_few_suspects_and_those_near_eviction_all_send_a_presence(simulation, miss_count, suspect_count):
    assert count_senders(simulation, miss_count, suspect_count) == NODE_COUNT


def test_few_of_many_suspects_send_a_presence(simulation):
    assert count_senders(simulation, 3, 600) <= NODE_COUNT // 4


def test_blocks_without_an_attendance_end_the_draw_as_misses_do(simulation):
    assert count_senders(simulation, 3, 600, uncounted_leaders=(0, 1)) == NODE_COUNT


def test_one_miss_exempts_no_profile_from_the_rate_limit(simulation):
    state, presence = simulation.monitor.latest_state, create_presence(simulation, 0)
    presence = replace(presence, profile=replace(state.accounts[0].profile, tokens_per_second=12345))
    assert is_routine(replace(state, missed_heartbeats={0: 1}), presence)
    assert not is_routine(replace(state, missed_heartbeats={0: 3}), presence)


@pytest.fixture
def large_mesh(simulation, monkeypatch):
    monkeypatch.setattr(epoch_lengths, "LARGE_REGISTRY_SIZE", NODE_COUNT - 2)
    return simulation


def list_pushes(core):
    messages = (item.message for item in core.services.outbox.take_effects() if isinstance(item, SendMessage))
    return [item.operation for item in messages if isinstance(item, OperationPush)]


def record_slow_epoch(core):
    core.membership._gossip._previous_epoch_seconds = 3 * core.local.timing.epoch_seconds


def test_few_of_a_partitioned_fifth_send_a_presence_however_many_misses_they_have(large_mesh):
    assert count_senders(large_mesh, URGENT_MISS_COUNT + 2, 600) <= NODE_COUNT // 4


@pytest.mark.parametrize("is_congested", [False, True])
def test_hostile_suspects_dilute_the_draw_only_after_a_slow_epoch(large_mesh, monkeypatch, is_congested):
    monkeypatch.setattr(registration, "count_hostile_nodes", lambda *_: 600)
    for host in large_mesh.hosts if is_congested else ():
        record_slow_epoch(host.process.core)
    sender_count = count_senders(large_mesh, URGENT_MISS_COUNT, 600)
    assert sender_count <= NODE_COUNT // 4 if is_congested else sender_count == NODE_COUNT


@pytest.mark.parametrize(("miss_count", "expected_count"), [(0, 0), (3, 1)])
def test_lagging_node_waits_for_its_ledger_and_for_the_misses_in_it(large_mesh, miss_count, expected_count):
    core = large_mesh.hosts[0].process.core
    state = replace(core.local.state, epoch=core.local.state.epoch + 6, missed_heartbeats={0: miss_count})
    core.membership.submit_catch_up_presence(core.local.state, state.epoch, b"")
    assert not list_pushes(core)
    core.membership._catch_up_time = large_mesh.scheduler.now - 1000
    core.membership.submit_catch_up_presence(state, state.epoch, b"")
    assert len(set(list_pushes(core))) == expected_count


@pytest.mark.parametrize(("cohort_size", "expected_counts"), [(32, [NODE_COUNT]), (800, range(NODE_COUNT // 4))])
def test_few_of_many_evicted_nodes_return_at_once(large_mesh, cohort_size, expected_counts):
    sender_count = 0
    for host in large_mesh.hosts:
        core = host.process.core
        registry = tuple(node_id for node_id in core.local.state.registry if node_id != host.index)
        state = replace(core.local.state, registry=registry, removal_epochs=dict.fromkeys(range(cohort_size), 1))
        core.membership._registration_epoch = -1
        core.membership.submit_registration(state, b"")
        sender_count += bool(list_pushes(core))
    assert sender_count in expected_counts


@pytest.mark.slow
def test_slow_epoch_defers_joins_and_receipts_but_no_attendance(large_mesh, monkeypatch):
    monkeypatch.setattr(gossip, "is_slow_epoch", lambda *_: True)
    core, epoch = get_core(large_mesh, 0), large_mesh.monitor.latest_state.epoch
    join = create_join(large_mesh, large_mesh._create_key("newcomer"), epoch)
    newcomer = large_mesh.admit_host()
    deliver_operations(large_mesh, 1, 0, [join])
    assert large_mesh.run_to_epoch(epoch + 5)
    operations = [item for block in large_mesh.monitor.chain.values() for item in block.entry.body]
    assert any(isinstance(item, Attendance) and item.epoch > epoch for item in operations)
    assert not any(isinstance(item, Receipt) and item.last_epoch > epoch for item in operations)
    assert not list_forwarded(core, Join) and len(large_mesh.monitor.latest_state.registry) == NODE_COUNT
    monkeypatch.setattr(gossip, "is_slow_epoch", lambda *_: False)
    assert large_mesh.run_to_epoch(epoch + 12)
    state = large_mesh.monitor.latest_state
    assert state.has_public_key(newcomer.settings.key.public_key) and min(state.credits[:NODE_COUNT]) >= epoch + 5


def test_leader_names_a_third_of_a_body_after_a_slow_epoch(large_mesh, monkeypatch):
    core = get_core(large_mesh, 0)
    presences = [create_presence(large_mesh, node_id, prepared_epoch=3) for node_id in range(NODE_COUNT)]
    monkeypatch.setattr(gossip.OperationGossip, "list_spread_operations", lambda _: list(presences))
    max_bytes, epoch = core.local.plan.body_bytes / 3, core.local.state.epoch + 1
    assert len(msgspec.msgpack.encode(core.membership.select_body(epoch))) > 2 * max_bytes
    record_slow_epoch(core)
    assert 0.5 * max_bytes < len(msgspec.msgpack.encode(core.membership.select_body(epoch))) <= max_bytes


def test_operations_wait_for_some_blocks_after_the_estimate_has_followed_slow_epochs(large_mesh, monkeypatch):
    core = get_core(large_mesh, 0)
    operations, clock, congested = core.membership._gossip, Mock(return_value=large_mesh.scheduler.now), []
    monkeypatch.setattr(operations._outbox, "time", clock)
    monkeypatch.setattr(type(core.local.plan), "is_reserve_short", lambda *_: True)
    for seconds in [15] * 10 + [35] * 10:
        clock.return_value += seconds
        timing = dataclasses.replace(core.local.timing, min_epoch_seconds=seconds, is_measured=True)
        operations.handle_finalization(dataclasses.replace(core.local, timing=timing), False)
        congested.append(operations.is_congested())
    assert congested[9:] == [False] + [True] * 7 + [False] * 3
