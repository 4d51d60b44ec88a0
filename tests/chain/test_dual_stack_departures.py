from types import SimpleNamespace

import pytest

from loom_mesh.chain.departures import select_departures
from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE, combine_levels
from loom_mesh.chain.records import Profile

DUAL_STACK, SECONDARY_ONLY = combine_levels(PUBLIC, PUBLIC), combine_levels(0, PUNCHABLE)


@pytest.mark.parametrize(
    ("public_class", "secondary_count", "expected_removed"),
    [(PUBLIC, 2, [0]), (PUNCHABLE, 2, [0]), (DUAL_STACK, 2, [0, 1]), (PUBLIC, 1, [0, 1]), (PUBLIC, 0, [0, 1])],
)
def test_last_public_node_of_a_family_waits_if_the_quorum_needs_it(public_class, secondary_count, expected_removed):
    classes = [
        PUBLIC,
        DUAL_STACK,
        public_class,
        *[SECONDARY_ONLY] * secondary_count,
        *[PUNCHABLE] * (3 - secondary_count),
    ]
    accounts = [SimpleNamespace(profile=Profile(reachability)) for reachability in classes]
    result = select_departures(accounts, set(range(6)), {0, 1}, set(), 6)
    assert result == (expected_removed, [])
