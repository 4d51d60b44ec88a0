from fractions import Fraction

import pytest

from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.forgery_budget import compute_early_limit, compute_group_limit, compute_scheduled_limit
from loom_mesh.chain.planner import create_plan
from loom_mesh.learning.model_config import ModelConfig


@pytest.mark.parametrize(
    ("era_epochs", "final_epoch"), [(128, None), (128, 40), (128, 1025), (100, 37_500), (256, 10**6), (4, 5000)]
)
def test_all_draws_of_a_run_and_of_its_extension_stay_within_the_bound(era_epochs, final_epoch):
    mesh = MeshConfig(era_epochs=era_epochs, final_epoch=final_epoch)
    scheduled = sum(compute_scheduled_limit(mesh, epoch) for epoch in range(1, 50_001, era_epochs))
    early = sum(64 * compute_early_limit(mesh, epoch, 64) for epoch in range(1, 50_001))
    assert Fraction(3, 1000) <= 16 * (scheduled + early) <= Fraction(4, 1000)


@pytest.mark.parametrize(("probability", "expected"), [(0, 0), (0.01, Fraction(1, 100))])
def test_extreme_forgery_probability_limits_each_group(probability, expected):
    mesh = MeshConfig(max_forgery_probability=probability)
    assert compute_group_limit(mesh, compute_scheduled_limit(mesh), 8) == expected


@pytest.mark.parametrize(
    ("node_count", "final_epoch", "expected"),
    [(64, None, (3, 10)), (64, 40, (4, 9)), (64, 1000, (4, 9)), (512, None, (13, 20)), (512, 1000, (16, 16))],
)
def test_run_with_an_early_end_gets_more_groups(node_count, final_epoch, expected):
    plan = create_plan(RunConfig(mesh=MeshConfig(final_epoch=final_epoch)), node_count)
    assert (plan.group_count, plan.threshold) == expected


def test_only_a_model_whose_payload_stays_the_same_exceeds_64_groups():
    large = RunConfig(model=ModelConfig(width=2048, layer_count=24, head_count=16))
    plan = create_plan(large, 4000)
    assert plan.group_count > 64 and plan.exchange.payload_bytes >= create_plan(large, 512).exchange.payload_bytes
    assert create_plan(RunConfig(mesh=MeshConfig(payload_bytes=3000)), 4000).group_count == 64
