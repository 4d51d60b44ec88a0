"""Nodes derive the block of view 0 from the leader's template."""

import pytest
from msgspec.structs import replace

from loom_mesh.consensus.effects import BlockEffect
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.exchange.effects import BodyDue
from loom_mesh.exchange.epoch_exchange import EpochExchange
from loom_mesh.network.messages import BlockTemplate
from loom_mesh.overlay.broadcast import get_signed_content
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.fixture
def simulation():
    simulation = Simulation(create_small_config({"pipeline_depth": 2}, node_count=10))
    assert simulation.run_to_epoch(2)
    return simulation


@pytest.fixture
def leader(simulation):
    """The host that leads epoch 4."""
    return simulation.hosts[simulation.monitor.latest_state.assignments[-1].leader]


def test_leader_that_never_builds_the_block_costs_no_view(simulation, leader, monkeypatch):
    effects = leader.process.core.services.effects
    route_effect = effects.route_effect
    monkeypatch.setattr(effects, "route_effect", lambda effect: isinstance(effect, BlockEffect) or route_effect(effect))
    assert simulation.run_to_epoch(4)
    entry = simulation.monitor.chain[4].entry
    assert entry.certificate.topic.index == 0
    assert len(entry.manifest) == len(simulation.monitor.chain[2].entry.manifest) > 0
    assert "Proposal" not in simulation.monitor.records.sent_bytes_by_type


def test_leader_that_signs_two_templates_is_banned(simulation, leader, monkeypatch):
    core = leader.process.core
    publish_message = core.consensus.broadcast.publish_message

    def publish_with_sibling(message, sender=None):
        publish_message(message, sender)
        if isinstance(message, BlockTemplate) and sender is None:
            sibling = replace(message, body_digest=bytes(32))
            publish_message(replace(sibling, signature=core.local.sign_vote(*get_signed_content(sibling))))

    monkeypatch.setattr(core.consensus.broadcast, "publish_message", publish_with_sibling)
    assert simulation.run_to_epoch(9)
    assert list(simulation.monitor.latest_state.banned) == [leader.index]


def test_leader_that_restarts_signs_no_second_template(simulation, leader):
    assert simulation.run_until(lambda: leader.process.core.consensus._templates.get(4))
    simulation.stop_process(leader)
    simulation.start_process(leader)
    simulation.advance_time(0)
    core, templates = leader.process.core, []
    core.consensus.instance.voter.may_sign = True
    core.consensus.instance.sign_template(4, bytes(32), templates.append)
    assert list(core.outbox.take_effects()) == templates == []


def test_template_that_is_due_during_the_sync_of_its_parent_is_sent(simulation, leader, monkeypatch):
    core, append_entry = leader.process.core, leader.process.core.ledger.append_entry
    pipeline, publish_template = core._lifecycle._pipeline, core._lifecycle._pipeline._publish_template
    monkeypatch.setattr(
        pipeline, "_publish_template", lambda epoch: core.ledger.state.epoch < 3 or publish_template(epoch)
    )

    def append_entry_and_publish(entry):
        append_entry(entry)
        core.outbox.call_later(0, lambda: pipeline._handle_body_due(BodyDue(4)))

    monkeypatch.setattr(core.ledger, "append_entry", append_entry_and_publish)
    assert simulation.run_until(lambda: core.tip.state.epoch == 3)
    simulation.advance_time(0.1)
    assert core.consensus._templates.get(4)


def list_events(simulation, name, epoch):
    return [
        item for item in simulation.monitor.records.events if (item.name, item.fields.get("epoch")) == (name, epoch)
    ]


@pytest.mark.parametrize("blocked_count", [0, 4])
def test_leader_of_many_newcomers_proposes_only_if_they_delay_the_lock(simulation, leader, monkeypatch, blocked_count):
    def skip_at_blocked_nodes(method):
        return lambda item, value: (item.local.node_id in blocked_nodes and item.log.epoch == 4) or method(item, value)

    blocked_nodes = [host.index for host in simulation.hosts if host is not leader][:blocked_count]
    monkeypatch.setattr(Consensus, "_has_many_newcomers", lambda _: True)
    for name in ("handle_delta_due", "_accept_derived_block"):
        monkeypatch.setattr(Consensus, name, skip_at_blocked_nodes(getattr(Consensus, name)))
    assert simulation.run_to_epoch(4)
    assert simulation.monitor.chain[4].entry.certificate.topic.index == 0
    assert len(list_events(simulation, "proposed", 4)) == bool(blocked_count)


@pytest.fixture
def two_round_simulation():
    mesh_settings = {"group_count": 9, "max_fan_in": 3, "max_direct_group_count": 0, "max_hostile_fraction": 0}
    simulation = Simulation(create_small_config(mesh_settings, node_count=18))
    assert simulation.run_to_epoch(3)
    assert simulation.monitor.latest_state.assignments[0].era.exchange.topology.round_count == 2
    return simulation


def test_second_leader_with_the_delta_of_two_rounds_awaits_no_overdue_template(two_round_simulation, monkeypatch):
    simulation, sign_template = two_round_simulation, Consensus.sign_template

    def withhold_template(consensus, epoch, body_digest, on_signed):
        sign_template(consensus, epoch, body_digest, on_signed if epoch != 6 else lambda _: None)

    monkeypatch.setattr(Consensus, "sign_template", withhold_template)
    assert simulation.run_to_epoch(6)
    assert simulation.monitor.chain[6].entry.block.view == 1 and simulation.monitor.chain[6].entry.manifest
    (proposal,) = list_events(simulation, "proposed", 6)
    events = list_events(simulation, "finalized", 5) + list_events(simulation, "applied", 6)
    ready_time = max(item.time for item in events if item.host_index == proposal.host_index)
    timing = simulation.hosts[proposal.host_index].process.core.local.timing
    assert proposal.time - ready_time < timing.estimate_phase_seconds(len(simulation.hosts))


def test_leader_of_two_rounds_signs_its_template_although_it_has_seen_no_result(two_round_simulation, monkeypatch):
    simulation = two_round_simulation
    monkeypatch.setattr(EpochExchange, "_record_evidence", lambda _: None)
    assert simulation.run_to_epoch(7)
    assert list_events(simulation, "template_received", 7) and not list_events(simulation, "proposed", 7)


@pytest.mark.parametrize("is_delta_complete", [True, False])
def test_proposal_in_place_of_a_due_template_gets_votes_only_for_an_incomplete_delta(
    two_round_simulation, monkeypatch, is_delta_complete
):
    simulation, sign_template, add_slice = two_round_simulation, Consensus.sign_template, EpochExchange._add_slice

    def drop_last_part(exchange, output, *arguments):
        if is_delta_complete or (exchange.assignment.epoch, output) != (7, exchange._topology.delta_outputs[-1]):
            add_slice(exchange, output, *arguments)

    monkeypatch.setattr(EpochExchange, "_add_slice", drop_last_part)
    monkeypatch.setattr(
        Consensus, "sign_template", lambda item, epoch, *rest: epoch == 7 or sign_template(item, epoch, *rest)
    )
    assert simulation.run_to_epoch(7)
    assert 0 in {item.fields["view"] for item in list_events(simulation, "proposed", 7)}
    assert any(item.fields["view"] == 0 for item in list_events(simulation, "voted", 7)) != is_delta_complete
