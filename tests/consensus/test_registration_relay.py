import random
from collections import Counter

import msgspec
import pytest

from loom_mesh.chain import planner
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.records import Join, Presence
from loom_mesh.consensus.registration_relay import FAN_IN, MAX_FORWARDED_COUNT
from loom_mesh.gossip.body_transfer import PART_CAP_SHARE
from loom_mesh.node.submitter import Submitter
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


def list_departed_nodes(simulation):
    operations = (operation for item in simulation.monitor.chain.values() for operation in item.entry.body)
    return [operation.node_id for operation in operations if isinstance(operation, Presence) and operation.is_leaving]


def test_waiting_joiners_do_not_converge_on_one_node(monkeypatch):
    join_counts, handle_submission = Counter(), Submitter.handle_submission

    def count_joins(submitter, sender_key, operation, has_account):
        join_counts[submitter, submitter._context.state.epoch] += isinstance(operation, Join)
        handle_submission(submitter, sender_key, operation, has_account)

    monkeypatch.setattr(Submitter, "handle_submission", count_joins)
    simulation = Simulation(create_small_config(node_count=32, faults=(Fault(10, "join"),) * 32))
    assert simulation.run_until(lambda: len(simulation.monitor.latest_state.registry) >= 38)
    assert 0 < max(join_counts.values()) <= 2 * FAN_IN * MAX_FORWARDED_COUNT
    assert simulation.monitor.records.violations == []


@pytest.mark.parametrize("is_leader_crashed", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_clean_departure_reaches_the_chain(seed, is_leader_crashed):
    simulation, generator = Simulation(create_small_config(seed=seed)), random.Random(seed)
    simulation.advance_time(generator.uniform(10, 20))
    state = simulation.monitor.latest_state
    if is_leader_crashed:
        simulation.stop_process(simulation.hosts[state.next_leader])
    node = generator.choice([node for node in state.registry if node != state.next_leader])
    simulation.faults.schedule_fault(Fault(simulation.scheduler.now + 2, "leave", (node,)))
    assert simulation.run_to_epoch(state.epoch + 8)
    assert node in list_departed_nodes(simulation) and node not in simulation.monitor.latest_state.registry


def test_body_of_several_parts_is_finalized_in_view_0(monkeypatch):
    monkeypatch.setattr(planner, "_estimate_body_bytes", lambda *arguments: 7000)
    simulation = Simulation(SimulationConfig(node_count=72, outbound_only_fraction=0.2))
    simulation.run_to_epoch(2)
    simulation.advance_time(2)
    state = simulation.monitor.latest_state
    for host in simulation.hosts:
        context = host.process.core.context
        presence = context.sign_operation(Presence(host.index, 1, host.settings.advertised_address, False, b""))
        simulation.hosts[state.next_leader].process.core._bodies.pool.add_operation(context.key.transport_key, presence)
    assert simulation.run_to_epoch(state.epoch + 3)
    entry = simulation.monitor.chain[state.epoch + 3].entry
    assert len(msgspec.msgpack.encode(entry.body)) > 2 * PART_CAP_SHARE * simulation.genesis.plan.traffic_cap_bytes
    assert entry.block.view == 0 and simulation.monitor.records.violations == []


@pytest.mark.parametrize(("node_count", "epoch_seconds"), [(64, 15), (4000, 21), (10_000, 30)])
def test_body_has_room_to_replace_30_percent_of_the_nodes_in_an_hour(node_count, epoch_seconds):
    plan = planner.create_plan(RunConfig(), node_count)
    join_count = (plan.body_bytes - node_count // 8 - 160 * plan.group_count) // planner.JOIN_BYTES
    assert join_count * 3600 / epoch_seconds >= 0.3 * node_count
