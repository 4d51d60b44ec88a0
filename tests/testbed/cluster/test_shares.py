import itertools

import pytest

from loom_mesh.testbed.cluster.final_checks.shares import divide_replay

ERA_STARTS = [1, 5, 129, 257]


@pytest.mark.parametrize("machine_count", [1, 2, 3, 4, 5, 60])
def test_disjoint_teams_cover_the_chain_in_whole_eras(machine_count):
    shares = divide_replay(ERA_STARTS, 300, range(machine_count))
    assert list(itertools.chain(*(share.epochs for share in shares))) == list(range(1, 301))
    assert all(share.machines and share.epochs.start in ERA_STARTS for share in shares)
    machines = sorted(itertools.chain(*(share.machines for share in shares)))
    assert machines == list(range(machine_count > len(ERA_STARTS), machine_count))


def test_teams_grow_with_their_eras():
    assert [len(share.machines) for share in divide_replay(ERA_STARTS, 300, range(61))] == [1, 25, 25, 9]
