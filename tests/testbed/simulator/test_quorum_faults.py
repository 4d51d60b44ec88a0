import pytest

from loom_mesh.testbed.simulator.campaign import BARE_QUORUM_FAMILY, run_seed


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 12, 36, 40, 46, 52, 55])
def test_connected_quorum_finalizes_soon_after_the_last_fault(seed):
    assert run_seed(BARE_QUORUM_FAMILY, seed).violations == []
