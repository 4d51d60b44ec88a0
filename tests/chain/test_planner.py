import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import PlanError, create_plan, list_control_bytes, plan_exchange
from loom_mesh.chain.topology import Topology


@pytest.mark.parametrize("node_count", [1, 4, 16, 32, 64, 512, 4000, 10_000])
def test_default_plan_meets_the_traffic_cap_and_the_forgery_bound(node_count):
    config = RunConfig()
    plan = create_plan(config, node_count)
    assert sum(plan.budget_bytes.values()) <= plan.traffic_cap_bytes <= 0.02 * 4 * config.model.parameter_count
    assert plan.threshold <= node_count // plan.group_count
    assert plan.group_count * plan.forgery_probability * 16 * 391 <= 0.003


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"traffic_fraction": 0.001}, "largest term"),
        ({"payload_bytes": 10**6}, "sketches and deltas"),
        ({"group_count": 5, "max_fan_in": 2}, "more than two rounds"),
        ({"group_count": 16}, "threshold"),
    ],
)
def test_infeasible_plan_is_refused_with_its_cause(settings, message):
    with pytest.raises(PlanError, match=message):
        create_plan(RunConfig(mesh=MeshConfig(**settings)), 64)


@pytest.mark.parametrize("topology", [Topology(1, 2, 1), Topology(12, 5, 1), Topology(7, 3, 2), Topology(64, 4, 6)])
def test_each_slice_of_the_delta_averages_that_slice_of_every_sketch_once(topology):
    def list_sketch_outputs(output):
        if (role := topology.get_role(output)) < topology.group_count:
            return [output]
        assert {topology.get_consumer(item) for item in topology.list_inputs(role)} == {role}
        assert len(topology.list_inputs(role)) <= topology.fan_ins[topology.get_stage(role) - 1]
        return [leaf for item in topology.list_inputs(role) for leaf in list_sketch_outputs(item)]

    for slice_index, output in enumerate(topology.delta_outputs):
        expected = [topology.list_outputs(group)[slice_index] for group in range(topology.group_count)]
        assert sorted(list_sketch_outputs(output)) == expected


@pytest.mark.parametrize(
    ("node_count", "group_count", "round_count"), [(4, 1, 0), (30, 3, 0), (80, 4, 0), (512, 13, 1), (4000, 64, 2)]
)
def test_registry_size_determines_groups_and_rounds(node_count, group_count, round_count):
    topology = create_plan(RunConfig(), node_count).exchange.topology
    assert (topology.group_count, topology.round_count) == (group_count, round_count)


def test_first_era_follows_its_founders_and_not_the_expected_registry(create_chain):
    chain = create_chain(4, expected_node_count=512)
    assert (chain.genesis.plan.group_count, chain.state.assignments[0].era.group_count) == (13, 1)


def test_registry_too_small_for_the_configured_group_count_gets_fewer_groups():
    config = RunConfig(mesh=MeshConfig(group_count=4))
    assert [plan_exchange(config, 1000, count).topology.group_count for count in (20, 8, 2)] == [4, 2, 1]


def test_payload_shrinks_if_few_nodes_must_supply_all_others():
    usual, scarce = (plan_exchange(RunConfig(), 1000, 30, relay_factor) for relay_factor in (1, 4))
    assert scarce.payload_bytes < 0.6 * usual.payload_bytes
    assert scarce.max_traffic_bytes <= create_plan(RunConfig(), 30).traffic_cap_bytes - sum(
        list_control_bytes(30, 1000).values()
    )


@pytest.mark.parametrize(
    ("node_count", "configured_bytes", "expected_bytes"),
    [(30, None, 3966), (15, None, 7932), (30, 8000, 8000)],
)
def test_default_payload_is_halved_among_many_outbound_only_nodes(node_count, configured_bytes, expected_bytes):
    config = RunConfig(mesh=MeshConfig(payload_bytes=configured_bytes))
    assert plan_exchange(config, 1000, node_count, 1, is_mostly_public=False).payload_bytes == expected_bytes
