"""An empty block or a slow epoch must not make the next epoch worse."""

from collections import defaultdict
from pathlib import Path

import pytest

from loom_mesh.chain.thresholds import FIRST_EMPTY_VIEW
from loom_mesh.cli.cluster import read_scenario
from loom_mesh.exchange import service
from loom_mesh.exchange.attestation import RoleVoter
from loom_mesh.exchange.channel import Channel
from loom_mesh.exchange.deadlines import Deadlines
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.exchange.service import Exchange
from loom_mesh.exchange.streams import get_output_stream
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkLease, ChunkRequest
from loom_mesh.network.messages import ResultVote
from loom_mesh.node.assembler import BlockAssembler
from loom_mesh.node.message_sender import MessageSender
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation
from loom_mesh.testbed.simulator.timeline import convert_scenario
from tests.exchange.test_overlap import ONE_ROUND, TASK_SECONDS, list_periods

SCENARIO_PATH = Path(__file__).parents[2] / "scenarios" / "restart-240.toml"
MESH = ONE_ROUND | {"group_count": 4}


def start_mesh(monkeypatch, is_dropped, mesh_settings=MESH, **settings):
    """`is_dropped(exchange, sender, message)` filters what the exchanges receive."""
    handle_message = Exchange.handle_message
    monkeypatch.setattr(
        Exchange, "handle_message", lambda *arguments: is_dropped(*arguments) or handle_message(*arguments)
    )
    return Simulation(create_small_config(mesh_settings, node_count=16, **settings))


def is_training_vote(message, epochs):
    return isinstance(message, ResultVote) and message.role < MESH["group_count"] and message.epoch in epochs


def count_slices(simulation, epochs):
    assert simulation.run_to_epoch(epochs[-1])
    return [len(simulation.monitor.chain[epoch].entry.manifest) for epoch in epochs]


def test_empty_blocks_move_no_merge_and_disable_no_repair(monkeypatch):
    """Half of the nodes get no push of the first delta after three empty blocks, and no proposal names it in time."""
    speculative_requests = []

    def is_dropped(exchange, sender, message):
        if isinstance(message, ChunkRequest) and message.key.index == 8 and message.key.stream in streams:
            speculative_requests.append(not exchange.epochs[8]._named_outputs)
        is_push = isinstance(message, Chunk) and message.key.index == 8 and message.key.stream == streams[0]
        return is_training_vote(message, range(5, 8)) or (is_push and not speculative_requests)

    simulation = start_mesh(monkeypatch, is_dropped)
    assignment = simulation.monitor.latest_state.assignments[0]
    streams = list(map(get_output_stream, assignment.era.exchange.topology.delta_outputs))
    assert count_slices(simulation, range(4, 8)) == [2, 0, 0, 0]
    exchanges = [host.process.core.exchange.epochs[8] for host in simulation.hosts]
    assert not any(item.deadlines.list_unlikely_outputs(range(10)) for item in exchanges)
    assert count_slices(simulation, range(8, 12)) == [2] * 4
    states = [item.state for item in simulation.monitor.chain.values()]
    assert {state.assignments[-1].mergers for state in states} == {assignment.mergers}
    assert not any(state.merger_miss_counts for state in states)


def test_merges_move_if_resets_do_not_end_the_empty_blocks(monkeypatch):
    def is_dropped(exchange, sender, message):
        is_merge_vote = isinstance(message, ResultVote) and message.role >= MESH["group_count"]
        return is_merge_vote and message.epoch > 2 and sender in (*era.groups[0], *era.groups[1])

    simulation = start_mesh(monkeypatch, is_dropped, MESH | {"uplink_bits_per_second": 1e6})
    era = simulation.monitor.latest_state.assignments[0].era
    assert count_slices(simulation, [4, 15]) == [0, 2]


def test_nodes_of_any_speed_end_the_wait_for_a_failed_exchange_together(monkeypatch):
    def is_dropped(exchange, sender, message):
        return isinstance(message, ResultVote) and message.role >= MESH["group_count"] and message.epoch == 8

    mesh_settings = MESH | {"task_seconds": TASK_SECONDS}
    simulation = start_mesh(monkeypatch, is_dropped, mesh_settings, training_seconds=TASK_SECONDS)
    assert simulation.run_to_epoch(7)
    for index, host in enumerate(simulation.hosts):  # Earlier slow epochs have delayed the attestations.
        host.process.core.exchange._channel.task_samples.extend([(1 + index % 4) * TASK_SECONDS] * 3)
    assert count_slices(simulation, [8]) == [0]
    events = simulation.monitor.records.events
    times = [item.time for item in events if item.name == "delta_ready" and item.fields["epoch"] == 8]
    assert len(times) == 16 and max(times) - min(times) < TASK_SECONDS / 2
    assert max(times) - simulation.monitor.chain[7].time < 8 * TASK_SECONDS


def test_second_merge_waits_for_no_task_behind_a_first_merge_that_keeps_failing(monkeypatch):
    mesh_settings = MESH | {"max_fan_in": 2, "task_seconds": 60}
    simulation = start_mesh(monkeypatch, lambda *_: False, mesh_settings)
    core = simulation.hosts[0].process.core
    assert simulation.run_until(lambda: core.tip.state.epoch == 2)
    exchange, now = core.exchange.epochs[3], core.outbox.time()
    topology, deadlines = exchange.assignment.era.exchange.topology, exchange.deadlines
    inputs = topology.list_inputs(topology.role_count - 1)
    deadlines.attested_mask = topology.build_group_mask(inputs[0])
    assert deadlines.compute_unlikely_deadline(inputs, now) < now + deadlines.estimate_stage_seconds(inputs)


def test_merger_without_room_for_optional_transfers_repairs_the_inputs_of_the_next_block(monkeypatch):
    requested_keys = set()

    def is_dropped(exchange, sender, message):
        if isinstance(message, ChunkRequest) and message.action == ChunkAction.SEND:
            requested_keys.add((sender, message.key))
        is_push = isinstance(message, Chunk) and (exchange._channel.node_id, message.key) not in requested_keys
        return is_push and (message.key.stream, message.key.index) == (get_output_stream(6), 6)

    monkeypatch.setattr(Channel, "has_room", lambda *_: False)
    simulation = start_mesh(monkeypatch, is_dropped)
    assert count_slices(simulation, [6]) == [2]
    assert {item.contributors for item in simulation.monitor.chain[6].entry.manifest} == {b"\x0f"}


def test_leases_that_a_restart_loses_are_repeated_before_the_first_exchange(monkeypatch):
    def is_dropped(exchange, sender, message):
        """No part can be requested, and a process receives no lease before its first block."""
        channel = exchange._channel
        is_first_lease = isinstance(message, ChunkLease) and channel.local.state.epoch == channel.start_epoch > 0
        return is_first_lease or isinstance(message, ChunkRequest)

    simulation = start_mesh(monkeypatch, is_dropped, MESH | {"uplink_bits_per_second": 1e6})
    assert simulation.run_to_epoch(12)
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    assert count_slices(simulation, range(16, 19)) == [2] * 3


def test_vote_that_the_budget_has_refused_reaches_its_collector_later(monkeypatch):
    """The retries have moved on to other collectors, and back off."""
    simulation, send_copies = start_mesh(monkeypatch, lambda *_: False), MessageSender._send_copies
    assert simulation.run_to_epoch(3)
    monkeypatch.setattr(Exchange, "_check_activity", lambda _: None)
    end_time = simulation.scheduler.now + 100

    def refuse_votes(sender, effect):
        is_refused = isinstance(effect.message, ResultVote) and effect.message.role >= MESH["group_count"]
        return effect.receivers if is_refused and simulation.scheduler.now < end_time else send_copies(sender, effect)

    monkeypatch.setattr(MessageSender, "_send_copies", refuse_votes)
    simulation.advance_time(100)
    events, count = simulation.monitor.records.events, len(simulation.monitor.records.events)
    assert simulation.run_until(lambda: any(item.name == "attested" for item in events[count:]), 5)


def test_sketches_wait_for_the_previous_delta_while_deltas_are_late(monkeypatch):
    """The second merges of epochs 10 to 15 end long after their parent blocks. The overlap then returns."""
    cast_vote = RoleVoter.cast_vote

    def cast_late_vote(voter, digest):
        channel, epoch = voter._channel, voter._assignment.epoch
        is_late = epoch in range(10, 16) and voter._assignment.era.exchange.topology.get_stage(voter._role) == 2
        if is_late and (
            epoch > channel.local.state.epoch + 1 or channel.outbox.time() < channel.finalization_time + 13
        ):
            channel.outbox.call_later(0.5, lambda: cast_late_vote(voter, digest))
        else:
            cast_vote(voter, digest)

    monkeypatch.setattr(service, "has_room_for_one_first_round", lambda *_: True)
    monkeypatch.setattr(service, "is_view_reserve_short", lambda *_: True)
    monkeypatch.setattr(RoleVoter, "cast_vote", cast_late_vote)
    simulation = start_mesh(monkeypatch, lambda *_: False, MESH | {"max_fan_in": 2, "pipeline_depth": 3})
    assert count_slices(simulation, range(10, 24)) == [2] * 14
    times = defaultdict(list)
    for event in simulation.monitor.records.events:
        times[event.name, event.fields.get("stage"), event.fields.get("epoch")].append(event.time)
    is_early = [min(times["released", None, epoch + 1]) < min(times["attested", 2, epoch]) for epoch in range(10, 23)]
    assert not any(is_early[3:6]) and any(is_early[7:])


@pytest.mark.parametrize("restarted_count", [1, 16])
def test_leases_wait_for_the_first_block_only_after_a_restart_of_all_nodes(monkeypatch, restarted_count):
    def record_lease(exchange, sender, message):
        if isinstance(message, ChunkLease) and not message.is_confirmation and sender == 0 and message.length:
            lease_epochs.append(simulation.monitor.latest_state.epoch)

    monkeypatch.setattr(service, "MIN_LARGE_MESH_NODE_COUNT", 0)
    lease_epochs, simulation = [], start_mesh(monkeypatch, record_lease, MESH | {"uplink_bits_per_second": 1e6})
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(12))
    for host in simulation.hosts[:restarted_count]:
        simulation.restart_process(host, "intact")
    lease_epochs.clear()
    assert count_slices(simulation, range(16, 19)) == [2] * 3
    assert min(lease_epochs) == (12 if restarted_count == 1 else 13)


def test_node_without_a_task_awaits_the_first_delta_after_a_restart_of_all_nodes(monkeypatch):
    """As the second leader, it would otherwise propose an empty block while the others train."""

    def is_dropped(exchange, sender, message):
        chain = simulation.monitor.chain
        return is_training_vote(message, range(9, 12)) and (
            8 not in chain or simulation.scheduler.now < chain[8].time + 3
        )

    simulation = start_mesh(monkeypatch, is_dropped, MESH | {"uplink_bits_per_second": 1e6}, training_seconds=20)
    assert simulation.run_until(lambda: not simulation.list_lagging_hosts(5))
    for host in simulation.hosts:
        simulation.restart_process(host, "intact")
    simulation.advance_time(0.001)
    monkeypatch.setattr(simulation.hosts[0].process.core.services.trainer, "start_next_task", lambda: None)
    monkeypatch.setattr(simulation.hosts[0].process.core.services.trainer, "is_training", lambda _: False)
    assert count_slices(simulation, range(8, 10)) == [0, 2]
    events = (item for item in simulation.monitor.records.events if item.name == "delta_ready")
    assert {item.fields["slice_count"] for item in events if item.fields["epoch"] == 9} == {2}


def test_second_merge_requests_a_partial_average_that_the_latest_blocks_lack(monkeypatch):
    def is_dropped(exchange, sender, message):
        if isinstance(message, ChunkRequest) and message.action == ChunkAction.SEND:
            requested_keys.add((sender, message.key))
        is_push = isinstance(message, Chunk) and (exchange._channel.node_id, message.key) not in requested_keys
        return is_push and message.key.stream == get_output_stream(output) and message.key.index >= 6

    requested_keys, simulation = set(), start_mesh(monkeypatch, is_dropped, MESH | {"max_fan_in": 2})
    topology = simulation.monitor.latest_state.assignments[0].era.exchange.topology
    output = topology.list_inputs(topology.role_count - 1)[1]
    monkeypatch.setattr(Deadlines, "_is_failing", lambda _, role: role == topology.get_role(output))
    assert count_slices(simulation, [6]) == [2]
    assert {item.contributors for item in simulation.monitor.chain[6].entry.manifest} == {b"\x0f"}


@pytest.mark.parametrize("has_lost_state", [True, False])
def test_leader_of_the_last_view_resets_the_residuals_only_if_no_delta_exists(monkeypatch, has_lost_state):
    """Views 0 and 1 of epoch 13 fail. Its last leader knows of no result, or only claims that."""
    build_block, has_result = BlockAssembler.build_block, EpochExchange.has_result

    def build_last_block(assembler, view, is_empty, on_built):
        if assembler._epoch != 13 or view >= FIRST_EMPTY_VIEW:
            with monkeypatch.context() as patch:
                is_claim = assembler._epoch == 13 and not has_lost_state
                patch.setattr(EpochExchange, "has_result", lambda item: not is_claim and has_result(item))
                build_block(assembler, view, is_empty or is_claim, on_built)

    derive_block = BlockAssembler.derive_block
    monkeypatch.setattr(BlockAssembler, "build_block", build_last_block)
    monkeypatch.setattr(
        BlockAssembler, "derive_block", lambda item, *arguments: item._epoch == 13 or derive_block(item, *arguments)
    )
    simulation = start_mesh(monkeypatch, lambda *_: False, MESH | {"uplink_bits_per_second": 1e6})
    assert simulation.run_to_epoch(12)
    for host in simulation.hosts * has_lost_state:
        simulation.restart_process(host, "intact")
    assert count_slices(simulation, range(14, 18)) == ([0, 0, 2, 2] if has_lost_state else [2] * 4)
    block, state = simulation.monitor.chain[13].entry.block, simulation.monitor.chain[13].state
    assert (block.view, min(state.assignments[-1].residual_start_epochs)) == ((2, 16) if has_lost_state else (3, 1))


@pytest.mark.slow
def test_large_mesh_recovers_from_a_restart_of_all_nodes():
    """The restart follows block 7, and a usual epoch takes 20 s. Epochs overlap again from block 12 on."""
    simulation = Simulation(convert_scenario(read_scenario(SCENARIO_PATH)))
    assert count_slices(simulation, range(11, 15)) == [3] * 4
    assert max(list_periods(simulation, range(11, 15))) < 60
