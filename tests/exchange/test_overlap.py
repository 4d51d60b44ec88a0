"""Deadlines for sized tasks, the early release of sketches, and the paths that the exchange uses."""

import itertools
import math
import statistics
from collections import defaultdict
from pathlib import Path

import msgspec
import pytest

from loom_mesh.chain.exchange_plan import DATAGRAM_OVERHEAD_BYTES
from loom_mesh.chain.planner import MIN_LARGE_MESH_NODE_COUNT, create_plan
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.exchange import service
from loom_mesh.exchange.attestation import RoleVoter
from loom_mesh.exchange.channel import Channel
from loom_mesh.exchange.inputs import InputSet
from loom_mesh.exchange.service import Exchange
from loom_mesh.exchange.streams import get_output_stream, is_output_stream
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.chunks import Chunk, ChunkKey
from loom_mesh.network.messages import ResultVote
from loom_mesh.testbed.hosts import create_run_config
from loom_mesh.testbed.simulator.endpoint import ObservedEndpoint, classify_payload
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation

TASK_SECONDS = 6
SYNTHETIC_DATA = 'data={source="synthetic",location=""}'
DIRECT = {
    "group_count": 4,
    "max_direct_group_count": 4,
    "max_hostile_fraction": 0.05,
    "era_epochs": 64,
    "pipeline_depth": 3,
}
ONE_ROUND = DIRECT | {"group_count": 8, "max_direct_group_count": 0}
TWO_ROUNDS = ONE_ROUND | {"group_count": 9, "max_fan_in": 3}


def list_periods(simulation, epochs):
    chain = simulation.monitor.chain
    return [chain[epoch].time - chain[epoch - 1].time for epoch in epochs]


def delay_training_votes(monkeypatch, group, get_delay_seconds):
    cast_vote = RoleVoter.cast_vote

    def cast_late_vote(voter, digest):
        delay_seconds = get_delay_seconds(voter._assignment.epoch) if voter._role == group else 0
        voter._channel.outbox.call_later(delay_seconds, lambda: cast_vote(voter, digest))

    monkeypatch.setattr(RoleVoter, "cast_vote", cast_late_vote)


def start_sized_mesh(mesh_settings, **settings):
    mesh_settings = mesh_settings | {"task_seconds": TASK_SECONDS}
    node_count = 4 * mesh_settings["group_count"]
    return Simulation(
        create_small_config(mesh_settings, node_count=node_count, training_seconds=TASK_SECONDS, **settings)
    )


@pytest.mark.slow
@pytest.mark.parametrize("mesh_settings", [DIRECT, ONE_ROUND, TWO_ROUNDS], ids=["direct", "one round", "two rounds"])
def test_group_that_stops_attesting_costs_less_than_one_epoch_at_a_time(monkeypatch, mesh_settings):
    group = mesh_settings["group_count"] - 1
    delay_training_votes(monkeypatch, group, lambda epoch: 1000 * (epoch >= 10))
    simulation = start_sized_mesh(mesh_settings)
    assert simulation.run_to_epoch(20)
    assert simulation.monitor.records.violations == []
    manifests = (simulation.monitor.chain[epoch].entry.manifest for epoch in range(10, 21))
    assert {tuple(list_merged_groups(manifest)) for manifest in manifests} == {tuple(range(group))}
    periods = list_periods(simulation, range(10, 21))
    assert max(periods) < 2 * TASK_SECONDS
    assert statistics.fmean(periods) < 1.25 * TASK_SECONDS


@pytest.mark.slow
def test_sketch_that_appears_near_the_deadline_fails_no_view(monkeypatch):
    """Every third epoch, one group is later. The delays cross the deadline in steps below a broadcast's time."""
    delays = {9 + 3 * index: 9 + 0.5 * index for index in range(20)}
    delay_training_votes(monkeypatch, 3, lambda epoch: delays.get(epoch, 0))
    simulation = start_sized_mesh(DIRECT)
    assert simulation.run_to_epoch(max(delays))
    entries = [simulation.monitor.chain[epoch].entry for epoch in delays]
    assert {len(list_merged_groups(entry.manifest)) for entry in entries} == {3, 4}
    assert [entry.certificate.topic.index for entry in entries] == [0] * len(delays)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [0, 1])
def test_late_sketch_that_only_one_member_sends_fails_no_view(monkeypatch, seed):
    """Members measure different hops, and so can disagree on whether the deadline is too close."""
    delays = {9 + 3 * index: 11 + 0.25 * index for index in range(12)}
    delay_training_votes(monkeypatch, 3, lambda epoch: delays.get(epoch, 0))
    simulation, is_closing = start_sized_mesh(DIRECT, seed=seed), InputSet.is_closing
    sender = simulation.monitor.latest_state.assignments[0].era.groups[3][0]
    monkeypatch.setattr(InputSet, "is_closing", lambda inputs: inputs._channel.node_id != sender and is_closing(inputs))
    simulation.run_to_epoch(max(delays))
    assert [simulation.monitor.chain[epoch].entry.certificate.topic.index for epoch in delays] == [0] * len(delays)


@pytest.mark.parametrize(
    ("name", "is_short"),
    [("restart-240", True), ("benchmark-4000", False), ("benchmark-512", False)],
)
def test_only_a_heavy_exchange_of_two_rounds_lacks_the_reserve_for_early_sketches(name, is_short):
    scenario = read_scenario(Path(__file__).parents[2] / "scenarios" / f"{name}.toml", [SYNTHETIC_DATA])
    plan = create_plan(create_run_config(scenario), scenario.node_count)
    assert service.is_view_reserve_short(plan, plan.exchange, scenario.node_count) == is_short
    assert service.has_room_for_one_first_round(plan, plan.exchange, scenario.node_count) == (
        plan.exchange.topology.round_count > 1
    )
    assert not service.is_view_reserve_short(plan, plan.exchange, MIN_LARGE_MESH_NODE_COUNT - 1)


@pytest.mark.parametrize("is_reserve_short", [False, True])
def test_sketches_leave_early_but_those_of_a_second_epoch_in_a_window_only_after_its_lock(
    monkeypatch, is_reserve_short
):
    """With a short reserve for failed views, all sketches three blocks ahead wait for the lock."""
    monkeypatch.setattr(service, "is_view_reserve_short", lambda *_: is_reserve_short)
    simulation = run_simulation(create_small_config(ONE_ROUND | {"group_count": 4}, node_count=16, epoch_count=14))
    times = defaultdict(dict)
    for time, host_index, name, fields in simulation.monitor.records.events:
        times[name, fields.get("epoch")][host_index] = time
    is_early = []
    for epoch, index in itertools.product(range(8, 14), range(16)):
        assert len(times["locked", epoch - 2]) >= compute_quorum(16)  # The others learn only of the commit.
        window_start_time, release_time = times["finalized", epoch - 3][index], times["released", epoch][index]
        assert window_start_time <= release_time
        if times["released", epoch - 1][index] >= window_start_time:
            assert times["locked", epoch - 2].get(index, 0) <= release_time
        is_early.append(release_time < times["locked", epoch - 2].get(index, 0))
    assert not any(is_early) if is_reserve_short else statistics.fmean(is_early) > 0.5


def test_partial_averages_leave_three_blocks_ahead_only_after_the_lock(monkeypatch):
    """The daily limit slows the blocks, so the first merges are attested before that lock."""
    publish_chunk, early_keys = Channel.publish_chunk, []

    def record_chunk(channel, route, data, sender, *arguments):
        state, stream = channel.local.state, route.key.stream
        is_partial = is_output_stream(stream) and channel.is_partial_average(stream)
        if is_partial and sender == channel.node_id and route.key.index == state.epoch + 3:
            early_keys.append((channel.node_id, state.epoch + 1, simulation.scheduler.now))
        publish_chunk(channel, route, data, sender, *arguments)

    monkeypatch.setattr(Channel, "publish_chunk", record_chunk)
    mesh_settings = TWO_ROUNDS | {"group_count": 4, "max_fan_in": 2, "daily_traffic_bytes": 150_000_000}
    simulation = Simulation(create_small_config(mesh_settings, node_count=16))
    assert simulation.run_to_epoch(12)
    events = simulation.monitor.records.events
    lock_times = {(host, fields["epoch"]): time for time, host, name, fields in events if name == "locked"}
    assert early_keys
    assert all(lock_times[node, epoch] <= time for node, epoch, time in early_keys)


def test_merger_repeats_a_lost_vote_three_blocks_ahead(monkeypatch):
    handle_message, retry_leads = Exchange.handle_message, set()

    def drop_first_votes(exchange, sender, message):
        is_merge_vote = isinstance(message, ResultVote) and message.role >= 4
        if is_merge_vote and message.is_retry:
            retry_leads.add(message.epoch - exchange._channel.local.state.epoch)
        if not is_merge_vote or message.is_retry or message.epoch != 10:
            handle_message(exchange, sender, message)

    monkeypatch.setattr(Exchange, "handle_message", drop_first_votes)
    mesh_settings = ONE_ROUND | {"group_count": 4, "daily_traffic_bytes": 100_000_000}
    assert Simulation(create_small_config(mesh_settings, node_count=16)).run_to_epoch(10)
    assert 3 in retry_leads


def test_merger_without_bytes_for_optional_uploads_receives_sketches_three_blocks_ahead(monkeypatch):
    find_account, handle_message, leads = TrafficBudget.find_closed_account, Exchange.handle_message, []

    def record_lead(exchange, sender, message):
        if isinstance(message, Chunk) and is_output_stream(message.key.stream):
            leads.append(message.key.index - exchange._channel.local.state.epoch)
        handle_message(exchange, sender, message)

    def count_early_parts():
        leads.clear()
        run_simulation(create_small_config(ONE_ROUND | {"group_count": 4}, node_count=16, epoch_count=14))
        return leads.count(3)

    monkeypatch.setattr(Exchange, "handle_message", record_lead)
    usual_count, account = count_early_parts(), TrafficAccount.EXCHANGE
    monkeypatch.setattr(TrafficBudget, "find_closed_account", lambda budget: find_account(budget) or account)
    assert count_early_parts() > 0.8 * usual_count > 0


@pytest.mark.parametrize(
    ("usual_epoch_count", "view", "is_funded"), [(1.1, 0, True), (1.6, 0, False), (0.5, 1, False), (1.1, 1, False)]
)
def test_later_parts_lose_their_funding_only_after_a_failed_view_or_in_a_long_epoch(usual_epoch_count, view, is_funded):
    simulation = run_simulation(create_small_config(ONE_ROUND | {"group_count": 4}, node_count=16, epoch_count=6))
    exchange = simulation.hosts[0].process.core.exchange
    channel, latest = exchange._channel, exchange.epochs[max(exchange.epochs)]
    output = latest.assignment.era.exchange.topology.delta_outputs[0]
    channel.start_window(channel.local.plan.traffic_cap_bytes)
    channel.finalization_time = channel.outbox.time() - usual_epoch_count * channel.local.timing.epoch_seconds
    channel._transport.budget.is_overdue = True
    exchange.handle_view(view)
    account = channel.server.get_push_account(ChunkKey(get_output_stream(output), channel.local.state.epoch + 2))
    assert account is (TrafficAccount.BLOCK_DATA if is_funded else TrafficAccount.EXCHANGE)


def test_merger_requests_an_input_at_the_block_after_a_window_that_had_no_room(monkeypatch):
    """The daily limit slows the blocks, so all other inputs arrive three blocks ahead."""
    mesh_settings = ONE_ROUND | {"group_count": 4, "daily_traffic_bytes": 150_000_000}
    simulation = Simulation(create_small_config(mesh_settings, node_count=16))
    assert simulation.run_to_epoch(6)
    output = simulation.monitor.latest_state.assignments[-1].era.exchange.topology.list_outputs(1)[0]
    key, requests = ChunkKey(get_output_stream(output), 10), []
    handle_message, fetch_chunk, expect_output = Exchange.handle_message, Channel.fetch_chunk, InputSet.expect_output

    def drop_pushes(exchange, sender, message):
        if requests or not (isinstance(message, Chunk) and message.key == key):
            handle_message(exchange, sender, message)

    def record_request(channel, route, *arguments, **options):
        if route.key == key:
            requests.append((channel.local.state.epoch, channel.outbox.time() - channel.finalization_time))
        fetch_chunk(channel, route, *arguments, **options)

    monkeypatch.setattr(Exchange, "handle_message", drop_pushes)
    monkeypatch.setattr(Channel, "fetch_chunk", record_request)
    monkeypatch.setattr(Channel, "has_room", lambda channel, _: channel.local.state.epoch != 7)
    monkeypatch.setattr(InputSet, "expect_output", lambda inputs, item, _: expect_output(inputs, item, -math.inf))
    assert simulation.run_to_epoch(10)
    assert requests[0] == (8, pytest.approx(0, abs=0.1))


@pytest.mark.slow
def test_exchange_opens_no_path_in_healthy_epochs_or_at_the_start_of_an_announced_era(monkeypatch):
    send_message, first_contacts = ObservedEndpoint.send_message, []

    def record_message(endpoint, peer, payload, *arguments, **options):
        label, message = classify_payload(payload)
        is_exchange = label == "ResultVote" or (label.startswith("Chunk") and is_output_stream(message.key.stream))
        if is_exchange and endpoint.get_silent_seconds(peer.transport_key) == float("inf"):
            first_contacts.append((simulation.monitor.latest_state.epoch, label))
        send_message(endpoint, peer, payload, *arguments, **options)

    monkeypatch.setattr(ObservedEndpoint, "send_message", record_message)
    links = {"outbound_only_fraction": 0.7, "training_seconds": 3}
    simulation = Simulation(create_small_config(ONE_ROUND | {"era_epochs": 32}, node_count=48, **links))
    assert simulation.run_to_epoch(38)
    assert simulation.monitor.latest_state.assignments[0].era.start_epoch == 33
    assert [item for item in first_contacts if item[0] >= 14] == []
    assert max(list_periods(simulation, range(30, 39))) < 1.5 * statistics.median(
        list_periods(simulation, range(14, 30))
    )


@pytest.mark.parametrize(
    "mesh_settings", [DIRECT, TWO_ROUNDS | {"group_count": 4, "max_fan_in": 2}], ids=["direct", "merged"]
)
def test_planned_part_size_bounds_every_part_in_its_message(monkeypatch, mesh_settings):
    publish_chunk, spare_bytes = Channel.publish_chunk, []

    def record_chunk(channel, route, data, sender, version=b""):
        if is_output_stream(route.key.stream):
            key = msgspec.structs.replace(route.key, index=2**31 - 1, digest=version)
            spare_bytes.append(
                route.max_bytes - DATAGRAM_OVERHEAD_BYTES - len(msgspec.msgpack.encode(Chunk(key, data)))
            )
        publish_chunk(channel, route, data, sender, version)

    monkeypatch.setattr(Channel, "publish_chunk", record_chunk)
    run_simulation(create_small_config(mesh_settings, node_count=16, epoch_count=3))
    assert min(spare_bytes) >= 0


@pytest.mark.slow
def test_merger_that_is_paused_for_three_epochs_keeps_the_cap():
    """The pause ends just before the node is three blocks behind, so its window spans four epochs."""
    mesh_settings = ONE_ROUND | {"group_count": 12, "max_hostile_fraction": 0.02, "payload_bytes": 8000}
    simulation = Simulation(create_small_config(mesh_settings, node_count=36))
    records = simulation.monitor.records

    def run_until_ready(epoch):
        def is_ready(event):
            return event.name == "delta_ready" and event.fields["epoch"] == epoch

        simulation.run_to_epoch(epoch - 1)
        simulation.run_until(lambda: sum(map(is_ready, records.events)) >= 18)

    run_until_ready(9)
    assignment = simulation.monitor.latest_state.assignments[-1]
    hosts = [simulation.hosts[assignment.era.groups[group][0]] for group in assignment.mergers]
    for host in hosts:
        simulation.set_paused(host, True)
    run_until_ready(12)
    for host in hosts:
        simulation.set_paused(host, False)
    simulation.run_to_epoch(14)
    assert records.violations == []
    for host in hosts:  # The first certificate in the socket's buffer ends no window early.
        names = [event.name for event in records.events if event.host_index == host.index]
        names = names[names.index("clock_jumped") :]
        assert "window_started" not in names[: names.index("finalized")]
