"""Scripted schedules for gossip rounds. Each withholds chosen messages from chosen nodes."""

from collections import Counter

import pytest

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.records import list_merged_groups
from loom_mesh.chain.schedule import create_schedule
from loom_mesh.exchange.service import Exchange
from loom_mesh.exchange.streams import get_output_stream
from loom_mesh.network.chunks import Chunk, ChunkAction, ChunkKey, ChunkLease, ChunkRequest
from loom_mesh.network.messages import ResultVote
from loom_mesh.node.assembler import BlockAssembler
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

ONE_ROUND = {"group_count": 4, "max_direct_group_count": 0, "max_hostile_fraction": 0.05, "era_epochs": 64}


@pytest.fixture
def start_mesh(monkeypatch):
    """`is_dropped(assignment, receiver, message)` filters what the exchange receives."""
    handle_message = Exchange.handle_message

    def start(is_dropped=lambda *_: False, node_count=24, **mesh_settings):
        simulation = Simulation(create_small_config(ONE_ROUND | mesh_settings, node_count=node_count))
        assignment = simulation.monitor.latest_state.assignments[0]

        def filter_message(exchange, sender, message):
            cores = (host.process.core for host in simulation.hosts if host.process)
            receiver = next(core.local.node_id for core in cores if core.exchange is exchange)
            if not is_dropped(assignment, receiver, message):
                handle_message(exchange, sender, message)

        monkeypatch.setattr(Exchange, "handle_message", filter_message)
        return simulation

    return start


def list_contributor_masks(simulation, epoch):
    assert simulation.run_to_epoch(epoch)
    assert simulation.monitor.records.violations == []
    return [decode_mask(item.contributors) for item in simulation.monitor.chain[epoch].entry.manifest]


@pytest.mark.parametrize("max_fan_in", [2, 4])
@pytest.mark.parametrize("pipeline_depth", [2, 3])
def test_missing_group_fails_no_block_and_resets_only_its_own_residual(start_mesh, max_fan_in, pipeline_depth):
    def is_dropped(assignment, receiver, message):
        return isinstance(message, ResultVote) and message.role == 1 and message.epoch > 2

    simulation = start_mesh(is_dropped, max_fan_in=max_fan_in, pipeline_depth=pipeline_depth)
    assert [list_contributor_masks(simulation, epoch) for epoch in range(3, 9)] == [[0b1101] * 2] * 6
    assert {item.entry.certificate.topic.index for item in simulation.monitor.chain.values()} == {0}
    start_epochs = simulation.monitor.latest_state.assignments[-1].residual_start_epochs
    assert [epoch > 1 for epoch in start_epochs] == [False, True, False, False]


def test_other_group_takes_over_a_merge_that_keeps_failing(start_mesh):
    def is_dropped(assignment, receiver, message):
        is_input = isinstance(message, Chunk) and message.key.stream in map(get_output_stream, range(0, 8, 2))
        return is_input and receiver in assignment.era.groups[assignment.mergers[0]]

    simulation = start_mesh(is_dropped, max_hostile_fraction=0.1)
    assert list_contributor_masks(simulation, 2) != [0b1111] * 2
    assert list_contributor_masks(simulation, 9) == [0b1111] * 2


@pytest.mark.slow
@pytest.mark.parametrize("can_train", [False, True])
def test_merge_does_not_alternate_between_failed_groups(start_mesh, can_train):
    def is_dropped(assignment, receiver, message):
        if isinstance(message, ResultVote):
            return not can_train and 0 < message.role < 4
        is_input = isinstance(message, Chunk) and message.key.stream in map(get_output_stream, range(8))
        return is_input and receiver not in assignment.era.groups[0]

    simulation = start_mesh(is_dropped, max_hostile_fraction=0.1)
    masks = list_contributor_masks(simulation, 20)
    assert masks == [0b1111 if can_train else 1] * 2


@pytest.mark.parametrize("seed", range(4))
def test_mergers_behind_symmetric_nat_get_the_inputs_of_groups_without_a_public_member(seed):
    mesh_settings = {"group_count": 3, "max_direct_group_count": 0, "era_epochs": 64, "traffic_fraction": 0.2}
    links = {"outbound_only_fraction": 11 / 12, "symmetric_nat_fraction": 0.7}
    simulation = Simulation(
        create_small_config(mesh_settings | {"uplink_bits_per_second": 1e6}, node_count=12, seed=seed, **links)
    )
    assert {tuple(list_contributor_masks(simulation, epoch)) for epoch in range(22, 28)} == {(0b111, 0b111)}


@pytest.mark.parametrize("max_hostile_fraction", [0.05, 0.15], ids=["both versions attested", "neither attested"])
def test_mergers_that_sign_different_inputs_still_produce_one_slice(start_mesh, max_hostile_fraction):
    """Half of the mergers get a sketch only after they have signed without it. Nothing is attested earlier."""
    first_votes = set()

    def is_dropped(assignment, receiver, message):
        mergers = assignment.era.groups[assignment.mergers[0]]
        if isinstance(message, ResultVote) and (message.epoch, message.role) == (3, 4):
            first_votes.add(message.digest)
            return len(first_votes) < 2 and assignment.era.threshold <= 3
        is_input = isinstance(message, Chunk) and (message.key.stream, message.key.index) == (get_output_stream(6), 3)
        return is_input and receiver in mergers[:3] and len(first_votes) < 2

    simulation = start_mesh(is_dropped, max_hostile_fraction=max_hostile_fraction)
    masks = list_contributor_masks(simulation, 3)
    assert len(first_votes) == 2
    assert masks in ([[0b1111] * 2] + [[0b0111, 0b1111]] * (max_hostile_fraction == 0.05))
    assert list_contributor_masks(simulation, 4) == [0b1111] * 2
    assert simulation.list_lagging_hosts(3) == []


def test_merger_signs_no_merge_until_its_inputs_are_synced(start_mesh):
    simulation = start_mesh(node_count=4, max_hostile_fraction=0, audit_fraction=1)
    (merger,) = simulation.monitor.latest_state.assignments[0].era.groups[0]
    assert simulation.run_to_epoch(4)
    simulation.hosts[merger].disk.is_full, events = True, simulation.monitor.records.events
    event_count = len(events)
    assert simulation.run_to_epoch(8)
    names = [name for _, host, name, fields in events[event_count:] if host == merger and fields.get("stage") == 1]
    assert "attested" not in names[names.index("merged") :]


def test_block_that_omits_held_parts_is_refused(start_mesh, monkeypatch):
    build_block = BlockAssembler.build_block
    monkeypatch.setattr(
        BlockAssembler, "build_block", lambda self, view, _, on_built: build_block(self, view, view == 0, on_built)
    )
    simulation = start_mesh()
    assert [list_contributor_masks(simulation, epoch) for epoch in range(1, 5)] == [[0b1111] * 2] * 4


@pytest.mark.slow
@pytest.mark.parametrize("epochs_per_join", [0, 2])
def test_group_count_and_rounds_follow_a_growing_registry(start_mesh, epochs_per_join):
    simulation = start_mesh(node_count=4, group_count=None, max_direct_group_count=2, era_epochs=4)
    for join_count in range(1, 11):
        simulation.admit_host()
        assert simulation.run_to_epoch(epochs_per_join * join_count)
    assert simulation.run_until(lambda: simulation.monitor.latest_state.assignments[0].era.group_count > 2)
    assert list_contributor_masks(simulation, simulation.monitor.latest_state.epoch + 3)
    items = list(simulation.monitor.chain.values())
    topologies = [item.state.recent[-1].assignment.era.exchange.topology for item in items]
    assert (topologies[0].round_count, topologies[-1].round_count) == (0, 1)
    merged_counts = [len(list_merged_groups(item.entry.manifest)) for item in items]
    assert merged_counts == [topology.group_count for topology in topologies]


@pytest.mark.parametrize("pipeline_depth", [2, 3])
def test_every_epoch_of_every_era_is_pushed_without_requests(start_mesh, pipeline_depth):
    simulation = start_mesh(
        lambda *arguments: isinstance(arguments[-1], ChunkRequest),
        era_epochs=4,
        pipeline_depth=pipeline_depth,
        uplink_bits_per_second=1e6,
    )
    assert [list_contributor_masks(simulation, epoch) for epoch in range(1, 11)] == [[0b1111] * 2] * 10


@pytest.mark.parametrize("pipeline_depth", [2, 3])
def test_leases_cover_every_scheduled_part_across_eras(start_mesh, pipeline_depth):
    simulation = start_mesh(era_epochs=4, pipeline_depth=pipeline_depth)
    exchanges = [host.process.core.exchange for host in simulation.hosts]
    for epoch in range(1, 11):
        assert simulation.run_to_epoch(epoch)
        assignment = simulation.monitor.chain[epoch].state.recent[-1].assignment
        schedule = create_schedule(assignment.era, assignment.mergers)
        for output in range(assignment.era.exchange.topology.output_count):
            leases = (exchange._channel.server._leases.get(get_output_stream(output), {}) for exchange in exchanges)
            subscribers = {node for items in leases for node, (_, epochs) in items.items() if epoch in epochs}
            assert subscribers >= schedule.get_output_tree(output).parents.keys()


def test_parent_without_spare_bytes_accepts_its_child_for_the_last_epoch_of_an_era(start_mesh):
    simulation = start_mesh(era_epochs=4, pipeline_depth=3)
    assert simulation.run_to_epoch(2)
    simulation.advance_time(1)
    last, stream = simulation.monitor.latest_state.get_assignment(4), get_output_stream(9)
    for child, parent in create_schedule(last.era, last.mergers).get_output_tree(9).parents.items():
        channel = simulation.hosts[parent].process.core.exchange._channel
        channel.server._leases.clear()
        channel.handle_lease(child, ChunkLease(ChunkKey(stream, 4), 1), max_upload_bytes=0)
        assert channel.server.list_subscribers(stream, 4) == [child]


def test_daily_traffic_limit_slows_the_epochs(start_mesh):
    simulation = start_mesh(daily_traffic_bytes=50_000_000)
    assert list_contributor_masks(simulation, 10) == [0b1111] * 2
    max_bytes = max(host.link.sent_bytes + host.link.received_bytes for host in simulation.hosts)
    assert max_bytes / simulation.scheduler.now * 86_400 <= 50_000_000


def test_node_that_is_later_than_the_paced_quorum_votes_again(start_mesh):
    simulation = start_mesh(daily_traffic_bytes=50_000_000, node_count=16)
    assert simulation.run_to_epoch(5)
    channel = simulation.hosts[3].process.core.exchange._channel
    channel.delta_time += (pace_seconds := channel.local.plan.min_epoch_seconds) / 4
    assert simulation.run_to_epoch(16)
    chain, events = simulation.monitor.chain, simulation.monitor.records.events
    votes = (fields for _, host, name, fields in events if host == 3 and name == "voted")
    assert {14, 15, 16} <= {fields["epoch"] for fields in votes if fields["phase"] == "prepare"}
    assert chain[16].time - chain[6].time == pytest.approx(10 * pace_seconds, rel=0.01)


def test_lost_lease_is_repeated_after_one_repair(start_mesh):
    """Each parent is the only holder that answers, so no other one replaces it."""
    requested_epochs, stream, lease_counts = set(), get_output_stream(7), Counter()

    def is_dropped(assignment, receiver, message):
        if isinstance(message, ChunkLease) and message.key.stream == stream and message.key.index == 1:
            lease_counts[receiver] += 1
            return True
        if isinstance(message, ChunkRequest) and message.key.stream == stream:
            requested_epochs.update([message.key.index] * (message.action == ChunkAction.SEND))
            return receiver not in lease_counts
        return False

    simulation = start_mesh(is_dropped, group_count=8, max_hostile_fraction=0, node_count=8)
    assert simulation.run_to_epoch(8)
    assert 1 in requested_epochs and max(requested_epochs) <= 3
