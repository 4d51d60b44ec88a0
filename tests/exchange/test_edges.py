"""What keeps parts and votes on their usual edges when budgets are tight, parents leave or collectors rotate."""

import statistics
from collections import Counter

import pytest

from loom_mesh.chain import exchange_plan
from loom_mesh.chain.schedule import ROTATION_EPOCHS, create_schedule
from loom_mesh.exchange.channel import DELTA_REPAIR_DELAY_HOPS, Channel
from loom_mesh.exchange.service import Exchange
from loom_mesh.exchange.streams import get_output_stream
from loom_mesh.network.budget import TrafficAccount, TrafficBudget
from loom_mesh.network.chunks import ChunkRequest
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import ResultVote
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

ONE_ROUND = {"group_count": 4, "max_direct_group_count": 0, "max_hostile_fraction": 0.05, "era_epochs": 64}


def drop_messages(monkeypatch, is_dropped):
    handle_message = Exchange.handle_message

    def filter_message(exchange, sender, message):
        if not is_dropped(exchange._channel.node_id, message):
            handle_message(exchange, sender, message)

    monkeypatch.setattr(Exchange, "handle_message", filter_message)


def get_schedule(simulation):
    assignment = simulation.monitor.latest_state.assignments[0]
    return create_schedule(assignment.era, assignment.mergers)


def test_both_merges_precede_the_previous_block_although_no_window_has_spare_bytes(monkeypatch):
    get_available_bytes = TrafficBudget.get_available_bytes
    monkeypatch.setattr(
        TrafficBudget,
        "get_available_bytes",
        lambda budget, account: 0 if account is TrafficAccount.EXCHANGE else get_available_bytes(budget, account),
    )
    simulation = Simulation(create_small_config(ONE_ROUND | {"max_fan_in": 2, "pipeline_depth": 3}, node_count=16))
    assert simulation.run_to_epoch(14)
    chain, events = simulation.monitor.chain, simulation.monitor.records.events
    merges = [(time, fields["epoch"]) for time, _, name, fields in events if name == "merged" and fields["stage"] == 2]
    assert statistics.fmean(time < chain[epoch - 1].time for time, epoch in merges if 9 <= epoch <= 14) > 0.5


@pytest.mark.slow
def test_first_epochs_of_an_era_reserve_no_bytes_for_the_leases_of_another_era(monkeypatch):
    publish_chunk, reserved_bytes = Channel.publish_chunk, Counter()

    def record_reserve(channel, route, *arguments):
        reserved_bytes[route.key.index] += channel._count_unsent_bytes(route.key.index)
        publish_chunk(channel, route, *arguments)

    monkeypatch.setattr(Channel, "publish_chunk", record_reserve)
    mesh_settings = ONE_ROUND | {"max_fan_in": 2, "pipeline_depth": 3, "era_epochs": 32}
    simulation = Simulation(create_small_config(mesh_settings, node_count=24))
    assert simulation.run_to_epoch(35)
    assert simulation.monitor.latest_state.assignments[0].era.start_epoch == 33
    usual_bytes = statistics.fmean(reserved_bytes[epoch] for epoch in range(12, 30))
    assert statistics.fmean(reserved_bytes[epoch] for epoch in (33, 34, 35)) < 1.5 * usual_bytes


def test_children_of_a_departed_parent_get_another_one_without_a_repair(monkeypatch):
    drop_messages(monkeypatch, lambda _, message: isinstance(message, ChunkRequest))
    simulation = Simulation(create_small_config(ONE_ROUND, node_count=20))
    output = simulation.monitor.latest_state.assignments[0].era.exchange.topology.delta_outputs[0]
    tree = get_schedule(simulation).get_output_tree(output)
    ((parent, _),) = tree.child_counts.most_common(1)
    simulation.request_leave(simulation.hosts[parent])
    assert simulation.run_until(lambda: parent not in simulation.monitor.latest_state.registry)
    assert simulation.run_to_epoch(simulation.monitor.latest_state.epoch + 2)
    for child in (child for child, other in tree.parents.items() if other == parent):
        resolver = simulation.hosts[child].process.core.exchange._channel.resolver
        assert resolver.get_parent(get_output_stream(output)) in simulation.monitor.latest_state.registry


def test_rotation_to_two_silent_collectors_needs_no_retry(monkeypatch):
    retry_epochs = []

    def is_dropped(receiver, message):
        if not isinstance(message, ResultVote) or message.role:
            return False
        retry_epochs.extend([message.epoch] * message.is_retry)
        return receiver in collectors[1:3]

    drop_messages(monkeypatch, is_dropped)
    simulation = Simulation(create_small_config({"group_count": 2, "era_epochs": 64}, node_count=10))
    collectors = get_schedule(simulation).list_collectors(0)
    assert simulation.run_to_epoch(ROTATION_EPOCHS + 3)
    assert [epoch for epoch in retry_epochs if epoch > ROTATION_EPOCHS] == []


@pytest.mark.parametrize(("max_fan_in", "min_group_count", "has_grace"), [(2, 4, False), (2, 5, True), (4, 4, True)])
def test_short_delta_precedes_operations_and_has_no_grace_in_deep_trees(
    monkeypatch, max_fan_in, min_group_count, has_grace
):
    simulation = Simulation(create_small_config(ONE_ROUND | {"max_fan_in": max_fan_in}, node_count=16))
    assert simulation.run_to_epoch(6)
    plan = simulation.monitor.latest_state.assignments[0].era.exchange
    monkeypatch.setattr(exchange_plan, "MIN_DEEP_TREE_GROUP_COUNT", min_group_count)
    hop_counts = {False: [], True: []}  # By whether the node is a source.
    for host in simulation.hosts:
        channel = host.process.core.exchange._channel
        route = channel._routes[get_output_stream(plan.topology.delta_outputs[0])]
        assert channel._get_priority(route.key) < Priority.GOSSIP
        seconds = channel.estimate_overdue_seconds(route) - channel.estimate_arrival_seconds(route)
        hop_counts[channel.node_id in route.tree.sources].append(round(seconds / channel.local.timing.hop_seconds, 6))
    if has_grace:
        assert min(*hop_counts[False], *hop_counts[True]) > DELTA_REPAIR_DELAY_HOPS
    else:
        assert (set(hop_counts[False]), set(hop_counts[True])) == ({DELTA_REPAIR_DELAY_HOPS}, {0})
