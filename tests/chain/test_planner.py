from types import SimpleNamespace

import pytest

from loom_mesh.chain.byte_table import ByteTable
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.planner import PlanError, create_plan, plan_exchange
from loom_mesh.chain.role_windows import sum_windows
from loom_mesh.chain.topology import Topology
from loom_mesh.learning.model_config import MODEL_PRESETS
from loom_mesh.network.budget import TrafficAccount, TrafficBudget


@pytest.mark.parametrize("node_count", [1, 4, 16, 32, 64, 512, 4000, 10_000])
def test_default_plan_meets_the_traffic_cap_and_the_forgery_bound(node_count):
    config = RunConfig()
    plan = create_plan(config, node_count)
    assert plan.windows.find_fullest().total_bytes <= plan.usable_traffic_bytes
    assert plan.usable_traffic_bytes < plan.traffic_cap_bytes <= 0.02 * 4 * config.model.parameter_count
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
    ("node_count", "group_count", "round_count"), [(4, 1, 0), (30, 3, 0), (80, 4, 1), (512, 13, 1), (4000, 64, 2)]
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
    cap_bytes = create_plan(RunConfig(), 30).traffic_cap_bytes
    assert sum_windows(ByteTable(30, 1000), scarce, cap_bytes).find_fullest().total_bytes <= cap_bytes


@pytest.mark.parametrize(
    ("node_count", "configured_bytes", "expected_bytes"),
    [(30, None, 3966), (15, None, 7932), (30, 8000, 8000)],
)
def test_default_payload_is_halved_among_many_outbound_only_nodes(node_count, configured_bytes, expected_bytes):
    config = RunConfig(mesh=MeshConfig(payload_bytes=configured_bytes))
    assert plan_exchange(config, 1000, node_count, 1, is_mostly_public=False).payload_bytes == expected_bytes


def test_outbound_only_nodes_cost_a_large_run_almost_no_payload():
    config = RunConfig(model=MODEL_PRESETS["1.3b"], mesh=MeshConfig(max_payload_bytes=20_000_000))
    assert plan_exchange(config, 2**16, 300, 1, is_mostly_public=False).payload_bytes == 20_000_000


@pytest.mark.parametrize("node_count", [8, 64, 512, 4000])
def test_configured_payload_is_accepted_exactly_if_every_window_fits(node_count):
    accepted_counts = []
    for payload_bytes in range(2000, 24_000, 1000):
        config = RunConfig(mesh=MeshConfig(payload_bytes=payload_bytes))
        try:
            plan = create_plan(config, node_count)
        except PlanError:
            continue
        assert plan.exchange.payload_bytes == payload_bytes
        assert plan.windows.find_fullest().total_bytes <= plan.usable_traffic_bytes
        accepted_counts.append((payload_bytes, plan.windows.find_fullest().total_bytes))
    assert 6000 in dict(accepted_counts) and 23_000 not in dict(accepted_counts)
    assert accepted_counts[-1][1] > 0.9 * plan.usable_traffic_bytes


@pytest.mark.parametrize("node_count", [8, 4000])
def test_windows_leave_the_reserve_that_the_budget_enforces(node_count):
    plan = create_plan(RunConfig(), node_count)
    counters = SimpleNamespace(sent_bytes=0, received_bytes=0, count_unsent_bytes=lambda: 0)
    budget, limit_bytes = TrafficBudget(plan.usable_traffic_bytes, counters), plan.usable_traffic_bytes
    budget.set_view_reserve(plan.count_reserve_bytes(node_count))
    budget.sync_guarantee_bytes = limit_bytes
    for window in plan.windows:
        account = TrafficAccount.SYNC if window == plan.windows.mean_node else TrafficAccount.BLOCK_DATA
        assert limit_bytes - budget.get_available_bytes(account) == window.fixed_bytes["reserve for failed views"]


def test_groups_beyond_the_usual_count_cost_no_payload():
    def plan_run(**settings):
        return create_plan(RunConfig(model=MODEL_PRESETS["1.3b"], mesh=MeshConfig(**settings)), 4000)

    plan = plan_run(max_payload_bytes=40_000_000)
    assert plan.group_count > 64
    assert plan.exchange.payload_bytes >= plan_run(max_payload_bytes=40_000_000, group_count=64).exchange.payload_bytes
    assert plan_run(max_payload_bytes=40_000_000, max_hostile_fraction=0).group_count == 64


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The planner takes the fewest slices that fit")
def test_smaller_payload_gives_the_first_mergers_no_more_input_bytes():
    def count_input_bytes(payload_bytes):
        plan = create_plan(RunConfig(mesh=MeshConfig(payload_bytes=payload_bytes)), 4000).exchange
        return plan.topology.fan_ins[0] * plan.part_bytes[0]

    assert count_input_bytes(5500) <= count_input_bytes(6000)
