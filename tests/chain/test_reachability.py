import itertools

from loom_mesh.chain.reachability import OUTBOUND_ONLY, PUBLIC, PUNCHABLE, can_connect, combine_levels, is_public


def test_pairs_connect_through_a_public_node_or_two_punchable_ones():
    pairs = {pair for pair in itertools.combinations_with_replacement(range(4), 2) if can_connect(*pair)}
    assert pairs == {(OUTBOUND_ONLY, PUBLIC), (PUNCHABLE, PUNCHABLE), (PUNCHABLE, PUBLIC), (PUBLIC, PUBLIC)}


def test_nodes_need_a_common_address_family():
    secondary_only = combine_levels(0, PUBLIC)
    assert not is_public(secondary_only)
    assert not can_connect(secondary_only, PUBLIC)
    assert can_connect(secondary_only, combine_levels(OUTBOUND_ONLY, OUTBOUND_ONLY))
