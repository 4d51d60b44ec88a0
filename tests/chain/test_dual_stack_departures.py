from types import SimpleNamespace

import pytest

from loom_mesh.chain.departures import select_departures
from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE, combine_levels
from loom_mesh.chain.records import Profile

DUAL_STACK, SECONDARY_ONLY = combine_levels(PUBLIC, PUBLIC), combine_levels(0, PUNCHABLE)


@pytest.mark.parametrize(
    ("public_class", "home_class", "expected_retained"),
    [(PUBLIC, SECONDARY_ONLY, [1]), (DUAL_STACK, SECONDARY_ONLY, []), (PUBLIC, PUNCHABLE, [])],
)
def test_last_public_node_that_some_members_reach_stays_registered(public_class, home_class, expected_retained):
    classes = [PUBLIC, DUAL_STACK, public_class, PUNCHABLE, home_class, home_class]
    accounts = [SimpleNamespace(profile=Profile(reachability)) for reachability in classes]
    result = select_departures(accounts, set(range(6)), {0, 1}, set(), 6)
    assert (result.retained, sorted(result.removed + result.retained)) == (expected_retained, [0, 1])
