"""What a late group, or a late attestation, costs an exchange of two rounds."""

import math

import pytest

from loom_mesh.chain import exchange_plan
from loom_mesh.chain.schedule import create_schedule
from loom_mesh.exchange.channel import Channel
from loom_mesh.exchange.deadlines import USUAL_TRANSFER_SHARE, Deadlines
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.exchange.inputs import InputSet
from loom_mesh.exchange.service import Exchange
from loom_mesh.exchange.streams import get_output_stream
from loom_mesh.network.chunks import ChunkKey, ChunkStatus
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import ResultVote
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from tests.exchange.test_overlap import TASK_SECONDS, TWO_ROUNDS

PLANNED_TASK_SECONDS = 1


class FirstMerge:
    """The inputs of a merge three blocks ahead, on a clock that the test sets. All but the last have arrived."""

    def __init__(self, exchange, monkeypatch):
        self.channel, self.has_room = exchange._channel, True
        self.start_time = self.time = self.channel.finalization_time + 1
        self.latest = latest = exchange.epochs[max(exchange.epochs)]
        monkeypatch.setattr(self.channel.outbox, "time", lambda: self.time)
        monkeypatch.setattr(self.channel, "latest_epoch_seconds", PLANNED_TASK_SECONDS)
        monkeypatch.setattr(Deadlines, "_get_task_seconds", lambda _: PLANNED_TASK_SECONDS)
        topology = latest.assignment.era.exchange.topology
        self.outputs = topology.list_inputs(topology.group_count)
        self.deadlines = Deadlines(self.channel, latest.assignment)
        self.deadlines.release_time = self.time
        self.wait_seconds = USUAL_TRANSFER_SHARE * self.deadlines.estimate_transfer_seconds()
        self.inputs = InputSet(
            self.channel, self.deadlines, self.outputs, latest._get_route, lambda _: self.has_room, lambda: None
        )
        for output in self.outputs[:-1]:
            self.inputs.record_arrival(output)

    def count_wait_seconds(self):
        return self.inputs.count_remaining_seconds() + self.time - self.start_time


@pytest.fixture(scope="module")
def exchange():
    mesh_settings = TWO_ROUNDS | {"task_seconds": TASK_SECONDS, "max_hostile_fraction": 0, "payload_bytes": 2000}
    simulation = Simulation(create_small_config(mesh_settings, node_count=9, training_seconds=TASK_SECONDS))
    assert simulation.run_to_epoch(5)
    return simulation.hosts[0].process.core.exchange


@pytest.fixture
def merge(exchange, monkeypatch):
    return FirstMerge(exchange, monkeypatch)


def test_first_merge_omits_one_late_group_three_blocks_ahead(merge):
    assert merge.latest.assignment.epoch == merge.channel.local.state.epoch + 3
    assert merge.count_wait_seconds() == pytest.approx(merge.wait_seconds)


def test_only_the_first_offer_of_a_missing_input_extends_the_wait(merge):
    for _ in range(2):
        merge.time += 1
        merge.inputs.record_offer(get_output_stream(merge.outputs[-1]))
        merge.inputs.record_offer(get_output_stream(merge.outputs[0]))
    assert merge.count_wait_seconds() == pytest.approx(1 + merge.wait_seconds)


def test_wait_starts_again_in_the_window_after_a_refused_request(merge):
    merge.has_room = False
    merge.inputs._request_output(merge.outputs[-1])
    assert merge.count_wait_seconds() == math.inf
    merge.time += 2
    merge.inputs.resume_transfers()
    assert merge.count_wait_seconds() == pytest.approx(2 + merge.wait_seconds)


def test_merge_that_is_ahead_of_its_plan_keeps_waiting(merge, monkeypatch):
    monkeypatch.setattr(Deadlines, "_get_task_seconds", lambda _: 100)
    assert 200 < merge.count_wait_seconds() < 330


@pytest.mark.parametrize("cause", ["announcement", "no release", "failed view", "slow parent", "full window"])
def test_merge_keeps_waiting_for_an_input_that_may_be_deferred_or_in_transit(merge, monkeypatch, cause):
    owner, name, value = {
        "announcement": (merge.deadlines, "announced_outputs", {merge.outputs[-1]}),
        "no release": (merge.deadlines, "release_time", math.inf),
        "failed view": (merge.channel, "has_failed_view", True),
        "slow parent": (merge.channel, "latest_epoch_seconds", 2 * PLANNED_TASK_SECONDS),
        "full window": (Channel, "has_room", lambda *_: False),
    }[cause]
    monkeypatch.setattr(owner, name, value)
    assert merge.count_wait_seconds() == math.inf


@pytest.mark.parametrize(("has_failed_view", "expected_time"), [(False, 2), (True, 9)])
def test_late_attestation_delays_the_next_sketch_only_in_a_slow_epoch(
    merge, monkeypatch, has_failed_view, expected_time
):
    monkeypatch.setattr(merge.channel, "has_failed_view", has_failed_view)
    monkeypatch.setattr(merge.latest, "_result_time", 2)
    monkeypatch.setattr(merge.latest.deadlines, "release_time", 1)
    monkeypatch.setattr(merge.latest.deadlines, "start_time", 9)
    assert merge.latest.departure_time == expected_time


def test_lost_training_vote_is_repeated_after_the_lock_three_blocks_ahead(monkeypatch):
    """The daily limit slows the blocks, so the vote's timeout has passed by then."""
    handle_message, retry_times = Exchange.handle_message, []

    def drop_first_votes(exchange, sender, message):
        is_target = isinstance(message, ResultVote) and (message.epoch, message.role) == (10, 0)
        if is_target and message.is_retry:
            retry_times.append(simulation.scheduler.now)
        if not is_target or message.is_retry:
            handle_message(exchange, sender, message)

    monkeypatch.setattr(Exchange, "handle_message", drop_first_votes)
    mesh_settings = TWO_ROUNDS | {"group_count": 4, "max_fan_in": 2, "daily_traffic_bytes": 100_000_000}
    simulation = Simulation(create_small_config(mesh_settings, node_count=16))
    assert simulation.run_to_epoch(10)
    events = simulation.monitor.records.events
    lock_time = min(time for time, _, name, fields in events if name == "locked" and fields["epoch"] == 8)
    hop_seconds = simulation.hosts[0].process.core.local.timing.hop_seconds
    assert lock_time < retry_times[0] < lock_time + 6 * hop_seconds


def test_partial_average_precedes_sketches_and_delta_and_is_repaired_sooner(exchange, monkeypatch):
    monkeypatch.setattr(exchange_plan, "MIN_DEEP_TREE_GROUP_COUNT", 0)
    channel, latest = exchange._channel, exchange.epochs[max(exchange.epochs)]
    topology = latest.assignment.era.exchange.topology
    outputs = 0, topology.list_outputs(topology.group_count)[0], topology.delta_outputs[0]
    sketch, partial, delta = map(latest._get_route, outputs)
    priorities = [channel._get_priority(route.key) for route in (sketch, partial, delta)]
    assert priorities == [Priority.URGENT, Priority.CONTROL, Priority.URGENT]
    sketch_delay, partial_delay = (
        channel.estimate_overdue_seconds(route) - channel.estimate_arrival_seconds(route) for route in (sketch, partial)
    )
    assert partial_delay < sketch_delay


def test_long_partial_average_does_not_delay_control_messages(exchange, monkeypatch):
    monkeypatch.setattr(exchange_plan, "MIN_DEEP_TREE_GROUP_COUNT", 0)
    channel, latest = exchange._channel, exchange.epochs[max(exchange.epochs)]
    topology = latest.assignment.era.exchange.topology
    route = latest._get_route(topology.list_outputs(topology.group_count)[0])
    monkeypatch.setitem(channel._routes, route.key.stream, route._replace(max_bytes=10**6))
    assert channel._get_priority(route.key) == Priority.URGENT


def test_merger_without_the_attested_average_announces_it_and_its_child_requests_it_at_once(monkeypatch):
    monkeypatch.setattr(exchange_plan, "MIN_DEEP_TREE_GROUP_COUNT", 0)
    mesh_settings = TWO_ROUNDS | {"group_count": 4, "max_fan_in": 2, "payload_bytes": 2000}
    simulation = Simulation(create_small_config(mesh_settings, node_count=24))
    assignment = simulation.monitor.latest_state.assignments[0]
    topology, schedule = assignment.era.exchange.topology, create_schedule(assignment.era, assignment.mergers)
    (output,) = topology.list_outputs(topology.group_count + 2)  # Another group merges it.
    child, parent = next(iter(schedule.get_output_tree(output).parents.items()))
    key, times = ChunkKey(get_output_stream(output), 4), {}
    start_merge, handle_message, fetch_chunk = EpochExchange._start_merge, Exchange.handle_message, Channel.fetch_chunk

    def record_announcement(exchange, sender, message):
        if (exchange._channel.node_id, sender, message) == (child, parent, ChunkStatus(key, True)):
            times.setdefault("announced", simulation.scheduler.now)
        handle_message(exchange, sender, message)

    def record_request(channel, route, *arguments, **options):
        if (channel.node_id, route.key) == (child, key):
            times.setdefault("requested", simulation.scheduler.now)
        fetch_chunk(channel, route, *arguments, **options)

    def skip_merge(exchange, role):
        if (exchange._channel.node_id, exchange.assignment.epoch) != (parent, key.index):
            start_merge(exchange, role)

    monkeypatch.setattr(EpochExchange, "_start_merge", skip_merge)
    monkeypatch.setattr(Exchange, "handle_message", record_announcement)
    monkeypatch.setattr(Channel, "fetch_chunk", record_request)
    assert simulation.run_to_epoch(key.index)
    assert times["requested"] == pytest.approx(times["announced"], abs=0.05)
