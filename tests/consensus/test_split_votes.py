"""A part of the delta that arrives near its deadline must not split the votes of view 0 for long."""

import functools

import pytest
from msgspec.structs import replace

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation

EPOCH = 6


@pytest.fixture
def simulation():
    mesh_settings = {"group_count": 3, "max_direct_group_count": 0, "max_hostile_fraction": 0}
    return Simulation(create_small_config(mesh_settings, node_count=12))


@pytest.fixture
def late_parts(monkeypatch):
    """By node id, the call that delivers the last part of the delta of `EPOCH`. The part is relayed at once."""
    calls, add_slice = {}, EpochExchange._add_slice

    def defer_slice(exchange, output, item, data, sender):
        channel, add = exchange._channel, functools.partial(add_slice, exchange, output, item, data, sender)
        if exchange.assignment.epoch == EPOCH and output == exchange._topology.delta_outputs[-1]:
            channel.publish_chunk(exchange._get_route(output), data, sender, item.version)
            calls.setdefault(channel.node_id, add)
        else:
            add()

    monkeypatch.setattr(EpochExchange, "_add_slice", defer_slice)
    return calls


def list_event_times(simulation, name, **fields):
    events = simulation.monitor.records.events
    return [item.time for item in events if item.name == name and item.fields.items() >= fields.items()]


def test_merge_that_arrives_a_phase_after_its_deadline_is_in_the_block(simulation, late_parts, monkeypatch):
    handle_delta_due = Consensus.handle_delta_due

    def deliver_later(consensus, held_share):
        handle_delta_due(consensus, held_share)
        if consensus.log.epoch == EPOCH:
            seconds = consensus.local.timing.estimate_phase_seconds(len(simulation.hosts))
            consensus._outbox.call_later(seconds, late_parts[consensus.local.node_id])

    monkeypatch.setattr(Consensus, "handle_delta_due", deliver_later)
    assert simulation.run_to_epoch(EPOCH)
    entry, previous = (simulation.monitor.chain[epoch].entry for epoch in (EPOCH, EPOCH - 1))
    assert (entry.certificate.topic.index, len(entry.manifest)) == (0, len(previous.manifest))
    assert list_event_times(simulation, "proposed", epoch=EPOCH) == []


def test_leader_of_an_epoch_without_any_part_awaits_no_merge(simulation, monkeypatch):
    add_slice = EpochExchange._add_slice
    monkeypatch.setattr(
        EpochExchange, "_add_slice", lambda item, *rest: item.assignment.epoch == EPOCH or add_slice(item, *rest)
    )
    assert simulation.run_to_epoch(EPOCH)
    leader = simulation.monitor.chain[EPOCH].state.recent[-1].assignment.leader
    events = [item for item in simulation.monitor.records.events if item.fields.get("epoch") == EPOCH]
    times = {item.name: item.time for item in events if item.host_index == leader}
    assert times["proposed"] - times["applied"] < simulation.hosts[leader].process.core.local.timing.hop_seconds


def test_third_leader_keeps_the_delta_after_it_has_voted_for_one_of_two_blocks(simulation, monkeypatch):
    send_proposal, handle_contribution = Consensus._send_proposal, Consensus.handle_contribution

    def drop_second_view_votes(consensus, sender, contribution):
        if contribution.topic != Topic(Kind.PREPARE, EPOCH, 1):
            handle_contribution(consensus, sender, contribution)

    def record_proposal(consensus, view, block):
        if consensus.log.epoch == EPOCH:
            proposals[view] = consensus, block
        if (consensus.log.epoch, view) != (EPOCH, 0):
            send_proposal(consensus, view, block)

    proposals = {}
    monkeypatch.setattr(Consensus, "_send_proposal", record_proposal)
    monkeypatch.setattr(Consensus, "handle_contribution", drop_second_view_votes)
    monkeypatch.setattr(Consensus, "sign_template", lambda *_: None)
    assert simulation.run_until(lambda: 1 in proposals)
    consensus, block = proposals[1]
    third_leader = simulation.hosts[consensus.local.state.assignments[0].get_leader(2)].process.core
    assert simulation.run_until(lambda: third_leader.consensus.instance.log.prepared_view == 1)
    consensus.accept_proposal(consensus._sign_proposal(1, replace(block, weights_root=bytes(32))))
    assert simulation.run_to_epoch(EPOCH)
    entry = simulation.monitor.chain[EPOCH].entry
    assert entry.block.view == 2 and entry.manifest


def test_split_view_ends_within_three_phases(simulation, late_parts, monkeypatch):
    accept_proposal, phase_seconds = Consensus.accept_proposal, []

    def deliver_in_either_order(consensus, proposal, sender=None):
        node_id, accept = consensus.local.node_id, functools.partial(accept_proposal, consensus, proposal, sender)
        if (consensus.log.epoch, proposal.view) != (EPOCH, 0) or node_id not in late_parts:
            accept()
            return
        timing, steps = consensus.local.timing, [accept, late_parts.pop(node_id)]
        phase_seconds.append(timing.estimate_phase_seconds(len(simulation.hosts)) + timing.hop_seconds)
        consensus._broadcast.publish_message(proposal, sender)
        first, second = steps if node_id % 2 else reversed(steps)
        first()
        consensus._outbox.call_later(timing.hop_seconds, second)

    monkeypatch.setattr(Consensus, "accept_proposal", deliver_in_either_order)
    assert simulation.run_to_epoch(EPOCH)
    assert simulation.monitor.chain[EPOCH].entry.certificate.topic.index == 1
    (vote_time, *_), (proposal_time,) = (
        list_event_times(simulation, name, epoch=EPOCH, view=view) for name, view in (("voted", 0), ("proposed", 1))
    )
    roofline_seconds = simulation.genesis.plan.roofline_epoch_seconds
    assert proposal_time - vote_time < max(3 * max(phase_seconds), roofline_seconds + max(phase_seconds))
