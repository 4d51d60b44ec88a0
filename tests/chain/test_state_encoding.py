import random

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.reachability import OUTBOUND_ONLY
from loom_mesh.chain.state import MAX_ASSIGNMENT_COUNT, decode_state


@pytest.mark.parametrize("pipeline_depth", [1, 3])
def test_state_survives_its_encoding_across_churn_and_eras(create_chain, pipeline_depth):
    chain, generator = create_chain(40, era_epochs=8, pipeline_depth=pipeline_depth), random.Random(0)
    for _ in range(30):
        leaver, relinked = generator.sample(chain.state.registry, 2)
        join, presence = chain.create_join(len(chain.keys)), chain.create_presence(relinked, reachability=OUTBOUND_ONLY)
        chain.keys.append(chain.create_key(len(chain.keys)))
        state = chain.append_block(join, presence, chain.create_departure(leaver))
        assert (decoded := decode_state(state.encode_fields())) == state
        if state.epoch % 3:  # The inherited table is then one or two blocks old.
            assert decoded.peer_table.entries == state.peer_table.entries


def test_assignments_repeat_neither_the_registry_nor_the_era(create_chain):
    chain = create_chain(500)
    for node_id in range(10):
        state = chain.append_block(chain.create_departure(node_id))
    without_assignments = msgspec.msgpack.encode(replace(state, assignments=state.assignments[-1:], recent=()))
    assert len(state.encode_fields()) < len(without_assignments) + 500 * 10


def test_state_that_would_expand_to_many_registries_is_refused(chain):
    state = replace(chain.state, assignments=chain.state.assignments * MAX_ASSIGNMENT_COUNT)
    with pytest.raises(ValueError, match="assignment_count"):
        decode_state(state.encode_fields())
