"""Seeded property tests of the traffic schedule."""

import itertools
import random

import pytest
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.epoch_records import Era
from loom_mesh.chain.links import compute_relay_factor, encode_link, get_reachability, get_weight
from loom_mesh.chain.planner import create_plan, plan_exchange
from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, can_connect
from loom_mesh.chain.records import Profile
from loom_mesh.chain.schedule import TrafficSchedule, create_schedule
from loom_mesh.chain.topology import MAX_MERGER_MISS_COUNT
from loom_mesh.learning.model_config import MODEL_PRESETS

HOME_SHARES = (0.16, 0.64, 0.2)


def draw_era(generator, config, node_count, class_shares, uplink_sigma):
    plan = create_plan(config, node_count)
    classes = [PUBLIC, *generator.choices((OUTBOUND_ONLY, PUNCHABLE, PUBLIC), class_shares, k=node_count - 1)]
    links = bytes(
        encode_link(Profile(item, int(1000 * generator.lognormvariate(0, uplink_sigma))), 1000) for item in classes
    )
    exchange = plan_exchange(config, plan.body_bytes, node_count, compute_relay_factor(links))
    group_count = exchange.topology.group_count
    bounds = [node_count * group // group_count for group in range(group_count + 1)]
    groups = tuple(tuple(range(*pair)) for pair in itertools.pairwise(bounds))
    return plan, Era(1, generator.randbytes(32), groups, 1, node_count, exchange, links)


@pytest.mark.parametrize("seed", range(60))
def test_scheduled_bytes_of_every_node_fit_the_cap_and_every_edge_can_connect(seed):
    generator = random.Random(seed)
    mesh = MeshConfig(
        payload_share=1, max_direct_group_count=generator.choice((0, 4)), max_fan_in=generator.choice((4, 16))
    )
    config = RunConfig(model=MODEL_PRESETS[generator.choice(("1m", "1m", "10m", "1.3b"))], mesh=mesh)
    node_count = 4000 if seed == 0 else int(2 ** generator.uniform(0, 10))
    shares = generator.choice((HOME_SHARES, HOME_SHARES, (0.8, 0, 0.2), (0, 0, 1)))
    plan, era = draw_era(generator, config, node_count, shares, generator.choice((0, 0.5, 1.5)))
    topology = era.exchange.topology
    mergers = topology.list_initial_mergers()
    for merge in generator.choices(range(topology.merge_count), k=topology.merge_count):
        mergers = topology.rotate_mergers(mergers, {merge: MAX_MERGER_MISS_COUNT}, ())
    schedule = TrafficSchedule(era, mergers)
    # One window can also hold the next delta.
    table = plan.byte_table
    other_bytes = sum(table.list_usual_bytes(table.get_cell_role()).values()) + era.exchange.delta_inbound_bytes
    for node in range(node_count):
        assert sum(schedule.count_traffic(node)) + other_bytes <= plan.traffic_cap_bytes
    assert max(era.exchange.part_bytes) <= plan.delta_part_bytes
    for tree in map(schedule.get_output_tree, range(topology.output_count)):
        for child, parent in tree.parents.items():
            assert can_connect(get_reachability(era.links[child]), get_reachability(era.links[parent]))
            assert tree.arrival_times[parent] < tree.arrival_times[child]


@pytest.mark.parametrize("node_count", [128, 512, 2000])
def test_nearly_all_home_links_get_parents_and_fast_ones_send_more(node_count):
    _, era = draw_era(random.Random(node_count), RunConfig(), node_count, HOME_SHARES, 0.8)
    topology = era.exchange.topology
    schedule = TrafficSchedule(era, topology.list_initial_mergers())
    trees = list(map(schedule.get_output_tree, range(topology.output_count)))
    receiver_count = sum(len(tree.arrival_times) - len(tree.sources) for tree in trees)
    assert sum(len(tree.parents) for tree in trees) >= 0.99 * receiver_count
    slow, fast = (
        [
            schedule.count_traffic(node).outbound_bytes
            for node in range(node_count)
            if low <= get_weight(era.links[node]) <= high
        ]
        for low, high in ((0, 0.4), (1.2, 1.5))
    )
    assert sum(fast) / len(fast) > 3 * sum(slow) / len(slow)


@pytest.mark.parametrize("node_count", [64, 512, 2000])
def test_slow_members_send_no_sketch_first_and_the_others_stay_within_the_planned_uploads(node_count):
    generator = random.Random(node_count)
    _, era = draw_era(generator, RunConfig(), node_count, (0.1, 0.6, 0.3), 0.5)
    slow_nodes = {node for members in era.groups for node in generator.sample(members, 3 * len(members) // 8)}
    era, plan = replace(era, slow_members=encode_mask(build_mask(slow_nodes))), era.exchange
    topology = plan.topology
    schedule = TrafficSchedule(era, topology.list_initial_mergers())
    trees = list(map(schedule.get_output_tree, range(topology.output_count)))
    assert all(slow_nodes.isdisjoint(tree.sources) for tree in trees[: topology.group_count * topology.slice_count])
    assert sum(len(tree.parents) for tree in trees) >= 0.98 * sum(
        len({*tree.receivers} - {*tree.sources}) for tree in trees
    )
    for node in range(node_count):
        if not schedule.list_relayed_outputs(node) and get_reachability(era.links[node]) != PUBLIC:
            assert schedule.count_traffic(node).outbound_bytes <= plan.max_upload_bytes + plan.spare_bytes


def test_only_a_new_merger_of_the_last_round_rebuilds_the_trees_of_the_delta():
    _, era = draw_era(random.Random(1), RunConfig(), 2000, HOME_SHARES, 0.5)
    topology = era.exchange.topology
    mergers, output = topology.list_initial_mergers(), topology.delta_outputs[-1]
    assert topology.round_count == 2
    tree = create_schedule(era, mergers).get_output_tree(output)
    for merge in 0, topology.merge_count - 1:
        rotated = topology.rotate_mergers(mergers, {merge: MAX_MERGER_MISS_COUNT}, ())
        other_tree = create_schedule(era, rotated).get_output_tree(output)
        assert (other_tree is tree) == (merge == 0)
        assert set(other_tree.producers) <= set(era.groups[rotated[-1]])


def test_no_node_of_a_large_era_carries_twice_the_mean_bytes_and_fast_ones_carry_less():
    _, era = draw_era(random.Random(1), RunConfig(mesh=MeshConfig(payload_bytes=6000)), 4000, (0.14, 0.58, 0.28), 0.5)
    schedule = TrafficSchedule(replace(era, threshold=27), era.exchange.topology.list_initial_mergers())
    totals = [sum(schedule.count_traffic(node)) for node in range(4000)]
    fast_nodes = (node for node, link in enumerate(era.links) if get_weight(link) >= 1.2 and link & 15 == PUNCHABLE)
    assert max(map(totals.__getitem__, fast_nodes)) <= 22_000
    assert max(totals) < 2 * sum(totals) / len(totals) < 30_000
