import pytest
from msgspec.structs import replace

from loom_mesh.audit.replay import replay_case
from loom_mesh.audit.sampled_merge import MergeInput, SampledMerge, read_sketch_leaves
from loom_mesh.audit.verify import replay_update
from loom_mesh.chain.audit_cases import SAMPLING_DELAY_EPOCHS, is_refuted_by_alarm
from loom_mesh.chain.audit_records import AuditCase, AuditState
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.parts import (
    build_result,
    create_attestation,
    list_input_leaves,
    merge_slices,
    parse_part,
    restore_statement,
)
from loom_mesh.chain.records import (
    Aggregate,
    Certificate,
    Forgery,
    Kind,
    Mismatch,
    SketchOpening,
    Statement,
    Topic,
    hash_merge_input,
    hash_statement,
)
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.crypto.merkle import build_merkle_tree
from loom_mesh.sync.history.custody import find_audit_retention_start

WITHOUT_FIRST_SLICE = ((), (0, 1))  # The first slice carries the commitment of group 0.


def audit_first_update(chain):
    return next(filter(None, replay_case(chain.archive, chain.learner, AuditCase(1, 1, 0, 1, ()), lambda: False)), None)


def attest_statement(chain, epoch, group, statement):
    assignment, topic = chain.tip.state.find_assignment(epoch), Topic(Kind.ATTEST, epoch, 0, group)
    message = build_vote_message(chain.genesis.run_id, topic, hash_statement(statement) + assignment.task_id)
    votes = [chain.keys[node_id].sign_message(message) for node_id in assignment.groups[group]]
    aggregate = Aggregate(encode_mask(2 ** len(votes) - 1), chain.archive.rules.scheme.combine_signatures(votes))
    return Certificate(topic, hash_statement(statement), aggregate)


def attest_first_update(chain):
    statement = Statement(bytes(16), b"\1", create_commitment(chain.updates[1][0]))
    return Forgery(statement, attest_statement(chain, 1, 0, statement))


def attest_sketch(chain, epoch, group, slices):
    """Return the verified parts of `slices`, under the commitment of the group's true update."""
    result = build_result(slices, 1 << group, create_commitment(chain.updates[epoch][group]))
    parts = result.list_parts(attest_statement(chain, epoch, group, result.statement).aggregate)
    topology = chain.tip.state.find_assignment(epoch).era.exchange.topology
    return [parse_part(topology, *item) for item in zip(topology.list_outputs(group), parts, strict=True)]


def create_merge_inputs(inputs):
    _, proofs = build_merkle_tree(list_input_leaves(inputs))
    return [MergeInput(item.part, proof) for item, proof in zip(inputs, proofs, strict=True)]


@pytest.mark.parametrize("forged_group", [None, 0])
def test_update_whose_commitment_is_in_no_slice_is_replayed_and_audited(create_stored_chain, forged_group):
    chain = create_stored_chain()
    chain.append_epoch(contributors=WITHOUT_FIRST_SLICE, forged_group=forged_group)
    chain.append_epoch(contributors=WITHOUT_FIRST_SLICE, body=(attest_first_update(chain),))
    assert (audit_first_update(chain) is None) == (forged_group is None)
    expected, replayed = replay_update(chain.archive, chain.create_learner, 1, 0)
    assert (expected == replayed) == (forged_group is None)


def audit_merge(chain, epoch, slice_index):
    """Supply the true sketches as the inputs."""
    assignment, manifest = chain.tip.state.find_assignment(epoch), chain.archive.read_entry(epoch).manifest
    merge = SampledMerge(chain.archive.rules.create_verifier(chain.tip.state), assignment, manifest, 2 + slice_index)
    inputs = [
        attest_sketch(chain, epoch, group, update.slices)[slice_index]
        for group, update in enumerate(chain.updates[epoch])
    ]
    for request, merge_input in zip(merge.list_requests(), create_merge_inputs(inputs), strict=True):
        assert merge.add_input(request, merge_input)
    return merge.recompute_result(chain.learner)


@pytest.mark.parametrize("max_direct_group_count", [4, 0])
def test_audit_finds_a_forged_slice_under_the_true_commitment(create_stored_chain, max_direct_group_count):
    valid, forged = (create_stored_chain(max_direct_group_count=max_direct_group_count) for _ in range(2))
    valid.append_epoch()
    forged.append_epoch(altered_parts=(0,))
    audit = audit_first_update if max_direct_group_count else lambda chain: audit_merge(chain, 1, 0)
    assert audit_first_update(valid) is None
    assert max_direct_group_count or isinstance(audit(valid), SketchOpening)
    assert isinstance(audit(forged), Mismatch)


def test_forged_sketch_does_not_incriminate_the_signers_of_the_true_one(create_stored_chain):
    chain = create_stored_chain(max_direct_group_count=4)
    chain.append_epoch(altered_parts=(0,))
    alarm, slices = AuditCase(1, 1, 0, 1, (), mismatches=(audit_first_update(chain),)), chain.updates[1][0].slices
    true, forged = (attest_sketch(chain, 1, 0, item)[0] for item in (slices, (slices[0][::-1], *slices[1:])))
    assignment = chain.tip.state.find_assignment(1)
    evidence = [Forgery(item.statement, create_attestation(assignment, 0, item)) for item in (true, forged)]
    assert [is_refuted_by_alarm(item, alarm) for item in evidence] == [False, True]


def test_audit_finds_a_forged_slice_later_in_an_era(create_stored_chain):
    chain = create_stored_chain().append_epochs(2)
    chain.append_epoch(altered_parts=(1,))
    statement = restore_statement(chain.archive.read_entry(3).manifest[1:])
    assert audit_merge(chain, 3, 1) == Mismatch(
        3, chain.tip.state.find_assignment(3).task_id, hash_merge_input(statement)
    )
    assert isinstance(audit_merge(chain, 3, 0), SketchOpening)


def create_merge(chain, inputs, **changes):
    """Return the audit of a merge that has named `inputs` as those of slice 0 in epoch 1, and its manifest."""
    assignment = chain.tip.state.find_assignment(1)
    part = merge_slices(chain.learner, assignment.settings, inputs, True).list_parts(inputs[0].part.attestation)[0]
    topology = assignment.era.exchange.topology
    manifest = (replace(parse_part(topology, topology.delta_outputs[0], part).entry, **changes),)
    return SampledMerge(chain.archive.rules.create_verifier(chain.tip.state), assignment, manifest, 2), manifest


@pytest.fixture
def sketches(create_stored_chain):
    """A chain, and the first slice of both true sketches and of a forged one of group 1."""
    chain = create_stored_chain().append_epochs(1)
    first, second = (update.slices for update in chain.updates[1])
    slices = ((0, first), (1, second), (1, first))
    return chain, *(attest_sketch(chain, 1, group, item)[0] for group, item in slices)


def test_input_must_be_both_named_and_attested(sketches):
    chain, first, second, forged = sketches
    unattested = forged._replace(part=replace(forged.part, attestation=second.part.attestation))
    merge, _ = create_merge(chain, [first, unattested])
    request = merge.list_requests()[1]
    assert not any(merge.add_input(request, create_merge_inputs([first, item])[1]) for item in (second, unattested))
    assert request in merge.list_requests()
    assert merge.add_input(request, create_merge_inputs([first, forged])[1])


@pytest.mark.parametrize("contributors", [b"\1", b""])
def test_merge_that_conceals_an_input_raises_an_alarm(sketches, contributors):
    chain, first, second, _ = sketches
    merge, _ = create_merge(chain, [first, second], contributors=contributors)
    assert all(merge.add_input(item, create_merge_inputs([first, second])[0]) for item in merge.list_requests())
    assert merge.recompute_result(chain.learner).commitment == b""


def test_only_the_true_opening_names_sketches(sketches):
    chain, first, second, forged = sketches
    _, manifest = create_merge(chain, [first, second])
    topology = chain.tip.state.assignments[0].era.exchange.topology
    leaves, false_leaves = list_input_leaves([first, second]), list_input_leaves([first, forged])
    opening = SketchOpening(b"".join(leaves))
    assert read_sketch_leaves(topology, manifest, 2, opening) == dict(enumerate(leaves))
    assert not any(read_sketch_leaves(topology, manifest, role, opening) for role in (0, 3, 4, 10**6))
    for data in (b"".join(false_leaves), leaves[0], manifest[0].input_root, b""):
        assert not read_sketch_leaves(topology, manifest, 2, SketchOpening(data))


def test_base_of_a_run_is_retained_until_its_audit(create_stored_chain):
    chain = create_stored_chain(era_epochs=6, snapshot_interval_epochs=1, audit_fraction=1.0)
    chain.archive.layout.retained_snapshot_count = 2
    state = chain.append_epochs(12 + SAMPLING_DELAY_EPOCHS).tip.state
    case = next(case for case in state.audits.pending if case.first_epoch == 7 and not case.merge_role)
    assert case.first_epoch - chain.genesis.config.mesh.pipeline_depth in chain.archive.store.list_snapshots()
    later_states = [replace(state, epoch=100, audits=AuditState(cases)) for cases in ((case,), ())]
    assert [find_audit_retention_start(chain.archive, later) for later in later_states] == [0, 80]
