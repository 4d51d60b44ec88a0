"""No registration makes the quorum depend on a node that has not voted yet, unless no eviction can prevent that."""

import pytest

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT


def record_misses(chain, absent):
    while min(chain.state.missed_heartbeats.get(node_id, 0) for node_id in absent) < SUSPECT_MISS_COUNT:
        chain.append_block(*[chain.create_attendance(absent)] if chain.state.epoch else [])


@pytest.mark.parametrize(
    ("node_count", "absent_count", "is_expected"),
    [(5, 1, False), (7, 2, False), (16, 5, False), (4, 1, True), (6, 1, True), (7, 1, True), (16, 4, True)],
)
def test_join_is_refused_if_the_live_members_would_be_no_quorum(create_chain, node_count, absent_count, is_expected):
    chain = create_chain(node_count)
    record_misses(chain, set(range(absent_count)))
    assert chain.is_accepted(chain.create_join("newcomer")) == is_expected


def test_refused_join_is_accepted_after_the_eviction(create_chain):
    chain = create_chain(5)
    record_misses(chain, {0})
    assert not chain.is_accepted(chain.create_join("newcomer"))
    while 0 in chain.state.registry:
        chain.append_block(chain.create_attendance({0}))
    assert chain.is_accepted(chain.create_join("newcomer"))
