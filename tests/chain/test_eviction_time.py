"""Evictions on a chain in which many blocks hold no attendance, as with 4,000 nodes."""

import pytest

from loom_mesh.chain.absence import EVICTION_MISS_COUNT, MAX_UNCOUNTED_BLOCK_COUNT, SUSPECT_MISS_COUNT
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.testbed.checker.progress import EVICTION_TIMEOUT_EPOCHS

NODE_COUNT, STOPPED_NODE = 40, 3
ATTENDANCE_LAG_EPOCHS = 4


def create_suspect_chain(create_chain, miss_count=SUSPECT_MISS_COUNT):
    chain = create_chain(NODE_COUNT)
    chain.append_block()
    for _ in range(miss_count):
        chain.append_block(chain.create_attendance([STOPPED_NODE]))
    return chain


@pytest.mark.parametrize("pattern", ["10", "01", "1100", "100"])
def test_stopped_node_is_evicted_before_the_timeout_of_the_checker(create_chain, pattern):
    """`pattern` repeats, and marks the blocks with an attendance. The node is down from epoch 1."""
    chain = create_chain(NODE_COUNT)
    for epoch in range(1, EVICTION_TIMEOUT_EPOCHS):
        has_attendance = epoch > ATTENDANCE_LAG_EPOCHS and pattern[epoch % len(pattern)] == "1"
        body = [chain.create_attendance([STOPPED_NODE], epoch - ATTENDANCE_LAG_EPOCHS)] if has_attendance else []
        state = chain.append_block(*body)
        assert STOPPED_NODE in state.registry or epoch >= ATTENDANCE_LAG_EPOCHS + EVICTION_MISS_COUNT
    assert STOPPED_NODE not in state.registry


def test_blocks_without_an_attendance_count_only_if_the_next_one_lacks_the_suspect(create_chain):
    chain = create_suspect_chain(create_chain)
    for _ in range(2 * EVICTION_MISS_COUNT):
        assert chain.append_block().missed_heartbeats == {STOPPED_NODE: SUSPECT_MISS_COUNT}
    state = chain.append_block(chain.create_attendance([STOPPED_NODE]))
    assert state.missed_heartbeats == {STOPPED_NODE: SUSPECT_MISS_COUNT + MAX_UNCOUNTED_BLOCK_COUNT + 1}
    chain.append_block()
    assert chain.append_block(chain.create_attendance([])).missed_heartbeats == {}


def test_blocks_before_a_node_is_a_suspect_do_not_count(create_chain):
    chain = create_suspect_chain(create_chain, SUSPECT_MISS_COUNT - 1)
    chain.append_block()
    state = chain.append_block(chain.create_attendance([STOPPED_NODE]))
    assert state.missed_heartbeats == {STOPPED_NODE: SUSPECT_MISS_COUNT}


def test_default_block_does_not_count(create_chain):
    chain = create_suspect_chain(create_chain)
    chain.append_block(is_empty=True, view=VIEWS_PER_ROUND)
    state = chain.append_block(chain.create_attendance([STOPPED_NODE]))
    assert state.missed_heartbeats == {STOPPED_NODE: SUSPECT_MISS_COUNT + 1}
