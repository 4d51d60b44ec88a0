import dataclasses
import random
from collections import Counter

import pytest

from experiments.overlay.byte_table import ByteTable
from experiments.overlay.eviction import compute_eviction_probability
from experiments.overlay.layout import PUNCHABLE, Layout, Member, can_connect
from experiments.overlay.model.host import create_hosts
from experiments.overlay.model.settings import Settings
from experiments.overlay.plans import LARGE_RUN, STAND_IN, create_facts, find_max_payload_bytes

SIZES = [(run, node_count) for run in (STAND_IN, LARGE_RUN) for node_count in (16, 64, 512, 4000)]


def create_layout(run, node_count, seed=1):
    table = ByteTable(create_facts(run, node_count, run.payload_bytes))
    hosts = create_hosts(Settings(node_count=node_count), run.uplink_bytes_per_second, random.Random(seed))
    groups = [range(group, node_count, table.facts.group_count) for group in range(table.facts.group_count)]
    return Layout(table, [host.declare_member() for host in hosts], groups, bytes([seed]))


@pytest.mark.parametrize(("run", "node_count"), SIZES)
def test_default_payload_fits_and_no_node_exceeds_the_planned_worst_role(run, node_count):
    layout = create_layout(run, node_count)
    table, members = layout.table, layout.members
    table.validate()
    assert max(table.sum_role(duties).total_bytes for duties in layout.duties) <= table.find_worst_role().total_bytes
    for node, peers in enumerate(layout.list_peers()):
        assert layout.neighbors[node]
        assert all(can_connect(members[node], members[peer]) for peer in peers)
    roots = [vote_range for vote_range in layout.ranges if not vote_range.parents]
    assert [sorted(root.voters) for root in roots] == [list(range(node_count))] * 2


def test_planner_rejects_the_first_payload_over_the_cap():
    payload_bytes = find_max_payload_bytes(STAND_IN, 4000)
    ByteTable(create_facts(STAND_IN, 4000, payload_bytes)).validate()
    with pytest.raises(ValueError, match="exceeds cap_bytes=81356"):
        ByteTable(create_facts(STAND_IN, 4000, payload_bytes + 1)).validate()
    with pytest.raises(ValueError, match="body_bytes"):
        ByteTable(dataclasses.replace(create_facts(STAND_IN, 4000, 8000), body_bytes=20_000)).validate()


def test_draws_bound_the_first_contacts_of_each_node():
    layout = create_layout(STAND_IN, 512)
    assert max(Counter(layout.draw_neighbor(node, b"seed", False) for node in range(512)).values()) <= 6
    first_standbys = Counter(item.get_candidate(len(item.aggregators)) for item in layout.ranges)
    assert max(first_standbys.values()) <= 3


def test_candidates_of_a_range_include_every_node_that_its_children_can_reach():
    layout = create_layout(STAND_IN, 64)
    for item in layout.ranges:
        expected = {node for node, member in enumerate(layout.members) if member.reachability > 1 + item.needs_public}
        assert {item.get_candidate(position) for position in range(3 * 64)} == expected


def test_layout_without_a_public_node_is_rejected():
    table = ByteTable(create_facts(STAND_IN, 16, 8000))
    with pytest.raises(ValueError, match="none of the 16 members is public"):
        Layout(table, [Member(PUNCHABLE, 1.0, True)] * 16, [range(8), range(8, 16)], b"")


def test_eviction_bound_behind_a_symmetric_nat_needs_the_presence_path():
    assert compute_eviction_probability(0.1, 0.44, has_presence=False, has_witnesses=False) > 1e-5
    assert compute_eviction_probability(0.1, 0.44, has_presence=True, has_witnesses=False) < 1e-7
