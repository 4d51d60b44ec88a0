import pytest
from msgspec.structs import replace

from loom_mesh.audit.replay import replay_case
from loom_mesh.audit.verify import replay_update
from loom_mesh.chain import audit_cases
from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.records import Aggregate, Certificate, Forgery, Kind, Mismatch, Statement, Topic, hash_statement
from loom_mesh.chain.signing import build_vote_message
from loom_mesh.chain.state import AuditCase, AuditState
from loom_mesh.sync.history.custody import find_audit_retention_start

WITHOUT_FIRST_SLICE = ((), (0, 1))  # The first slice carries the commitment of group 0.


def audit_first_update(chain):
    return replay_case(chain.archive, chain.learner, AuditCase(1, 1, 0, 1, ()), lambda: False)


def attest_first_update(chain):
    assignment, topic = chain.tip.state.find_assignment(1), Topic(Kind.ATTEST, 1)
    statement = Statement(bytes(16), b"\1", create_commitment(chain.updates[1][0]))
    message = build_vote_message(chain.genesis.run_id, topic, hash_statement(statement) + assignment.task_id)
    votes = [chain.keys[node_id].sign_message(message) for node_id in assignment.groups[0]]
    aggregate = Aggregate(encode_mask(2 ** len(votes) - 1), chain.archive.rules.scheme.combine_signatures(votes))
    return Forgery(statement, Certificate(topic, hash_statement(statement), aggregate))


@pytest.mark.parametrize("forged_group", [None, 0])
def test_update_whose_commitment_is_in_no_slice_is_replayed_and_audited(create_stored_chain, forged_group):
    chain = create_stored_chain()
    chain.append_epoch(contributors=WITHOUT_FIRST_SLICE, forged_group=forged_group)
    chain.append_epoch(contributors=WITHOUT_FIRST_SLICE, body=(attest_first_update(chain),))
    assert (audit_first_update(chain) is None) == (forged_group is None)
    expected, replayed = replay_update(chain.archive, chain.create_learner, 1, 0)
    assert (expected == replayed) == (forged_group is None)


@pytest.mark.parametrize("max_direct_group_count", [4, 0])
def test_audit_finds_a_forged_slice_under_the_true_commitment(create_stored_chain, max_direct_group_count):
    valid, forged = (create_stored_chain(max_direct_group_count=max_direct_group_count) for _ in range(2))
    valid.append_epoch()
    forged.append_epoch(altered_parts=(0,))
    assert audit_first_update(valid) is None
    assert audit_first_update(forged) is not None


@pytest.mark.parametrize("task_count", [6, 4])
def test_audit_finds_a_forged_slice_later_in_an_era(create_stored_chain, monkeypatch, task_count, request):
    monkeypatch.setattr(audit_cases, "MAX_MERGE_TASK_COUNT", task_count)
    chain = create_stored_chain().append_epochs(2)
    chain.append_epoch(altered_parts=(1,))
    mismatch = replay_case(chain.archive, chain.learner, AuditCase(2, 3, 0, 1, ()), lambda: False)
    if task_count == 4:
        reason = "merges are replayed only early in an era"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert mismatch == Mismatch(3, chain.tip.state.find_assignment(3).task_id, b"")


def test_base_of_a_run_is_retained_until_its_audit(create_stored_chain):
    chain = create_stored_chain(era_epochs=6, snapshot_interval_epochs=1, audit_fraction=1.0)
    chain.archive.layout.retained_snapshot_count = 2
    state = chain.append_epochs(13).tip.state
    case = next(case for case in state.audits.pending if case.first_epoch == 7)
    assert case.first_epoch - chain.genesis.config.mesh.pipeline_depth in chain.archive.store.list_snapshots()
    later_states = [replace(state, epoch=100, audits=AuditState(cases)) for cases in ((case,), ())]
    assert [find_audit_retention_start(chain.archive, later) for later in later_states] == [0, 80]
