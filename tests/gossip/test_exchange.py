import pytest

from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.records import Aggregate, Kind, Topic, hash_statement
from loom_mesh.gossip.parts import build_result
from loom_mesh.network.messages import ItemId, Part
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.random_scenarios import create_small_config
from loom_mesh.testbed.simulator.report import create_report
from loom_mesh.testbed.simulator.simulation import Simulation, run_simulation


@pytest.mark.parametrize(
    ("mesh_settings", "settings"),
    [
        ({"payload_bytes": None}, {}),
        ({"pipeline_depth": 1}, {}),
        ({"group_count": 4, "max_direct_group_count": 0, "max_fan_in": 2, "max_hostile_fraction": 0.05}, {}),
        ({"max_direct_group_count": 0, "payload_bytes": None}, {}),
        ({}, {"outbound_only_fraction": 0.25}),
        ({}, {"node_count": 4, "outbound_only_fraction": 0.75, "epoch_count": 30}),
    ],
    ids=["largest payload", "no pipelining", "two rounds", "one round", "outbound only", "one permanent leader"],
)
def test_fault_free_mesh_merges_and_credits_all_work_within_the_cap(mesh_settings, settings):
    report = create_report(run_simulation(create_small_config(mesh_settings, **settings)))
    assert (report.violations, report.merged_fraction, report.credited_fraction) == ([], 1, 1)
    assert report.max_window_bytes <= report.traffic_cap_bytes


def test_group_that_cannot_attest_is_left_out():
    simulation = Simulation(create_small_config())
    era = simulation.monitor.latest_state.assignments[0].era
    for node_id in era.groups[0][era.threshold - 1 :]:
        simulation.stop_process(simulation.hosts[node_id])
    assert simulation.run_to_epoch(1)
    assert simulation.monitor.chain[1].entry.manifest[0] is None
    assert simulation.run_until(lambda: all(simulation.monitor.latest_state.recent[-1].commitments))


@pytest.mark.parametrize(("contributor_masks", "is_complete"), [((3, 3), True), ((3, 1), False)])
def test_slice_consists_of_parts_of_one_attested_merge(contributor_masks, is_complete):
    """Two halves of a group that merge different inputs can each reach the threshold."""
    simulation = Simulation(create_small_config({"max_direct_group_count": 0, "payload_bytes": 30_000}))
    assert simulation.run_to_epoch(1)
    core = simulation.hosts[0].process.core
    plan, assignment = core.context.plan, core.context.state.assignments[-1]
    attesters, threshold = assignment.era.get_attesters(0), assignment.era.threshold
    assert plan.parts_per_slice == 2 and 2 * threshold <= len(attesters)
    exchange, topic = core._sessions[assignment.epoch].exchange, Topic(Kind.ATTEST, assignment.epoch, 1, 0)
    for index, mask in enumerate(contributor_masks):
        result = build_result(plan, 1, [bytes([mask]) * 100], mask, None)
        digest = hash_statement(result.statement) + assignment.task_id
        signers = attesters[index * threshold : (index + 1) * threshold]
        votes = [simulation.hosts[node_id].process.core.context.sign_vote(topic, digest) for node_id in signers]
        bitmap = encode_mask(2**threshold - 1 << index * threshold)
        aggregate = Aggregate(bitmap, simulation.rules.scheme.combine_signatures(votes))
        item = ItemId(assignment.epoch, 1, 0, index)
        assert exchange._accept_part(Part(item, result.statement, aggregate, result.proofs[index], result.parts[index]))
    assert bool(exchange.list_delta_slices()[0]) == is_complete


def test_no_node_of_a_fault_free_mesh_falls_behind_at_the_default_payload():
    simulation = run_simulation(SimulationConfig(seed=1, node_count=31, epoch_count=40))
    events = simulation.monitor.records.events
    assert [event for event in events if event.name == "finalized" and not event.fields["is_live"]] == []


def test_default_plan_absorbs_a_fifth_of_slow_nodes():
    even, slow = (
        create_report(run_simulation(SimulationConfig(node_count=40, slow_fraction=0.2, slow_factor=factor)))
        for factor in (1, 10)
    )
    assert (slow.violations, slow.merged_fraction) == ([], 1)
    assert slow.median_epoch_seconds < 1.15 * even.median_epoch_seconds  # In virtual time.


@pytest.mark.parametrize("seed", range(3))
def test_member_that_starts_after_the_attestation_receives_it_in_answer_to_its_vote(seed):
    simulation = Simulation(SimulationConfig(seed=seed, faults=(Fault(0, "crash", (0,), 7),)))
    simulation.advance_time(14)
    events = simulation.monitor.records.events
    times = {
        event.host_index: event.time for event in events if (event.name, event.fields.get("epoch")) == ("attested", 1)
    }
    assert times.pop(0) > 7 > min(times.values())
