import math

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import PlanError, create_plan
from loom_mesh.chain.topology import get_part_index, list_partners


@pytest.mark.parametrize("node_count", [1, 4, 16, 32, 64, 512, 4000, 10_000])
def test_default_plan_meets_the_traffic_cap_and_the_forgery_bound(node_count):
    config = RunConfig()
    plan = create_plan(config, node_count)
    assert sum(plan.budget_bytes.values()) <= plan.traffic_cap_bytes <= 0.02 * 4 * config.model.parameter_count
    assert plan.threshold <= node_count // plan.group_count
    assert plan.forgery_probability <= config.mesh.max_forgery_probability


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"traffic_fraction": 0.001}, "largest term"),
        ({"payload_bytes": 10**6}, "sketches and deltas"),
        ({"group_count": 17}, "prime factor"),
        ({"group_count": 16}, "threshold"),
    ],
)
def test_infeasible_plan_is_refused_with_its_cause(settings, message):
    with pytest.raises(PlanError, match=message):
        create_plan(RunConfig(mesh=MeshConfig(**settings)), 64)


@pytest.mark.parametrize("fan_ins", [(1,), (3,), (4, 2), (4, 3, 2)])
def test_butterfly_gives_each_group_its_own_slice_of_every_sketch_once(fan_ins):
    groups = range(math.prod(fan_ins))
    contributors, slices = [[group] for group in groups], [list(groups) for _ in groups]
    for stage, fan_in in enumerate(fan_ins, 1):
        partners = [list_partners(fan_ins, stage, group) for group in groups]
        assert all(slices[partner] == slices[group] for group in groups for partner in partners[group])
        contributors = [[item for partner in partners[group] for item in contributors[partner]] for group in groups]
        size = len(slices[0]) // fan_in
        slices = [slices[group][get_part_index(fan_ins, stage, group) * size :][:size] for group in groups]
    assert slices == [[group] for group in groups]
    assert all(sorted(contributors[group]) == list(groups) for group in groups)


@pytest.mark.parametrize(("founder_count", "expected_group_count"), [(4, 2), (8, 2), (9, 3), (64, 3)])
def test_small_model_gets_a_third_group_only_if_its_founders_can_fill_it(
    create_chain, founder_count, expected_group_count
):
    assert create_chain(founder_count, expected_node_count=64).genesis.plan.group_count == expected_group_count
