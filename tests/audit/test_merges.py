import pytest

from loom_mesh.audit.merges import recompute_slice
from loom_mesh.chain.topology import Topology


class TracingLearner:
    def merge_slices(self, settings, inputs, is_last_round):
        return b"(%s)" % b" ".join(b"%d%s" % (item.contributors.bit_count(), item.payload) for item in inputs)


@pytest.mark.parametrize(
    ("topology", "groups", "expected"),
    [
        (Topology(3, 2, 0), [1], b"b"),
        (Topology(3, 2, 1), [2, 0, 1], b"(1a 1b 1c)"),
        (Topology(3, 2, 1), [2], b"(1c)"),
        (Topology(3, 2, 1), [], None),
        (Topology(6, 2, 2), range(6), b"(3(1a 1c 1e) 3(1b 1d 1f))"),
        (Topology(6, 2, 2), [0, 3, 4], b"(2(1a 1e) 1(1d))"),
        (Topology(7, 2, 3), [5], b"(1(1f))"),
    ],
)
def test_merges_follow_the_topology(topology, groups, expected):
    sketches = {group: (b"", bytes([ord("a") + group])) for group in groups}
    assert recompute_slice(TracingLearner(), topology, None, 1, sketches) == expected
