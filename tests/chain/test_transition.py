import itertools

import msgspec
import pytest
from msgspec.structs import replace

from loom_mesh.chain.beacon import shuffle_nodes
from loom_mesh.chain.records import Kind, LedgerEntry, Topic
from loom_mesh.chain.state import decode_state
from loom_mesh.errors import ChainError


def test_entry_needs_exactly_a_quorum(chain):
    chain.rules.verify_entry(chain.state, chain.create_entry(signer_count=11))
    with pytest.raises(ChainError, match=r"epoch 1: .*quorum=11"):
        chain.rules.verify_entry(chain.state, chain.create_entry(signer_count=10))


@pytest.mark.parametrize("topic", [Topic(Kind.PREPARE, 1), Topic(Kind.COMMIT, 2), Topic(Kind.COMMIT, 1, 0, 1)])
def test_certificate_of_another_topic_does_not_finalize(chain, topic):
    entry, registry = chain.create_entry(), chain.state.registry
    certificate = chain.create_certificate(topic, entry.certificate.digest, registry, registry)
    with pytest.raises(ChainError, match="does not commit"):
        chain.rules.verify_entry(chain.state, replace(entry, certificate=certificate))


def test_no_bit_of_an_entry_can_change_its_meaning_unnoticed(chain):
    entry = chain.create_entry()
    data = msgspec.msgpack.encode(entry)
    for bit in range(8 * len(data)):
        try:
            decoded = msgspec.msgpack.decode((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)), type=LedgerEntry)
            chain.rules.verify_entry(chain.state, decoded)
        except (msgspec.DecodeError, ChainError):
            continue
        assert decoded == entry


def test_header_needs_the_beacon_signature_of_the_leader_of_its_view(chain):
    block, assignment = chain.create_entry().block, chain.state.assignments[0]
    other_view = next(view for view in itertools.count() if assignment.get_leader(view) != assignment.leader)
    assert chain.rules.is_valid_header(chain.state, block)
    for changes in ({"view": other_view}, {"epoch": 2}, {"parent_hash": bytes(32)}, {"beacon_signature": bytes(48)}):
        assert not chain.rules.is_valid_header(chain.state, replace(block, **changes))


def test_decoded_state_has_the_same_successor(create_chain):
    chain = create_chain(audit_fraction=1.0, audit_run_epochs=1)
    for _ in range(4):
        decoded = decode_state(chain.state.encode_fields())
        assert chain.rules.apply_entry(decoded, chain.create_entry()) == chain.append_block()


@pytest.mark.parametrize("pipeline_depth", [1, 2])
def test_assignments_partition_the_registry_and_change_with_the_era(create_chain, pipeline_depth):
    chain = create_chain(era_epochs=4, pipeline_depth=pipeline_depth)
    assignments = [chain.append_block().recent[-1].assignment for _ in range(9)]
    assert [item.era.start_epoch for item in assignments] == [1, 1, 1, 1, 5, 5, 5, 5, 9]
    assert [item.base_epoch for item in assignments] == [max(0, epoch - pipeline_depth) for epoch in range(1, 10)]
    assert assignments[3].era.groups != assignments[4].era.groups
    assert all(sorted(itertools.chain(*item.era.groups)) == list(range(16)) for item in assignments)
    assert len({item.batch_seed for item in assignments}) == 9


def test_removing_a_node_does_not_reorder_the_others():
    order = shuffle_nodes(range(20), "seed")
    assert shuffle_nodes(range(19), "seed") == tuple(node_id for node_id in order if node_id != 19)
