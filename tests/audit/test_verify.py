import functools
import multiprocessing

import msgspec
import pytest

from loom_mesh.audit.ledger import iterate_ledger
from loom_mesh.audit.verify import Verification, replay_update, verify_chain
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError


@pytest.mark.parametrize(("pipeline_depth", "worker_count"), [(1, 1), (2, 1), (2, 2)])
def test_chain_with_omitted_work_and_several_eras_verifies(create_stored_chain, pipeline_depth, worker_count):
    chain = create_stored_chain(pipeline_depth=pipeline_depth)
    chain.append_epoch(contributors=((), ()))
    chain.append_epoch()
    chain.append_epoch(contributors=((1,), ()))
    chain.append_epochs(3)
    result = verify_chain(chain.archive, chain.create_learner, worker_count=worker_count)
    assert result == Verification(6, chain.tip.state.block_hash, update_count=9, slice_count=9, failures=[])


@pytest.mark.parametrize(
    ("fault", "expected_group", "expected_reason"),
    [
        ({"forged_group": 1}, 1, "does not replay"),
        ({"forged_group": 1, "contributors": ((0, 1), ())}, 0, "is not the merge"),
        ({"merge_slices": lambda settings, inputs, is_last_round: inputs[0].payload}, 0, "is not the merge"),
        ({"weights_root": bytes(32)}, None, "the weights have root"),
    ],
)
def test_invalid_result_fails_despite_its_certificate(create_stored_chain, fault, expected_group, expected_reason):
    chain = create_stored_chain().append_epochs(1)
    chain.append_epoch(**fault)
    chain.append_epoch()
    failure = verify_chain(chain.archive, chain.create_learner).failures[0]
    assert (failure.epoch, failure.group) == (2, expected_group)
    assert expected_reason in failure.reason


@pytest.mark.parametrize(
    ("fault", "expected_failures"),
    [
        ({}, []),
        ({"contributors": ((0,),)}, []),
        ({"forged_group": 1}, [(2, 1)]),
        ({"altered_parts": (0, 1)}, [(2, 0), (2, 1)]),
    ],
)
def test_direct_exchange_verifies_unless_a_sketch_was_altered(create_stored_chain, fault, expected_failures):
    chain = create_stored_chain(max_direct_group_count=2, payload_bytes=None).append_epochs(1)
    assert chain.genesis.plan.exchange.topology.slice_count > 1
    chain.append_epoch(**fault)
    chain.append_epochs(2)
    assert [failure[:2] for failure in verify_chain(chain.archive, chain.create_learner).failures] == expected_failures


def test_tasks_that_a_reset_discarded_are_not_replayed(create_stored_chain, monkeypatch):
    chain, task_epochs = create_stored_chain().append_epochs(1), set()
    while chain.tip.state.assignments[0].residual_start_epochs == (1, 1):
        chain.append_epoch(contributors=((), ()))
    chain.append_epoch()

    def compute_update(base, task, residual, compute=chain.learner.compute_update):
        task_epochs.add(task.epoch)
        return compute(base, task, residual)

    monkeypatch.setattr(chain.learner, "compute_update", compute_update)
    result = verify_chain(chain.archive, lambda: chain.learner)
    assert (result.failures, result.update_count, task_epochs) == ([], 4, {1, chain.tip.state.epoch})


@pytest.mark.slow
def test_verification_stops_its_workers_or_lists_every_failure(create_stored_chain):
    chain = create_stored_chain()
    for forged_group in (0, None, 1, None):
        chain.append_epoch(forged_group=forged_group)
    children = set(multiprocessing.active_children())
    stopped = verify_chain(chain.archive, chain.create_learner, worker_count=2)
    assert [failure[:2] for failure in stopped.failures] == [(1, 0)]
    assert set(multiprocessing.active_children()) <= children
    complete = verify_chain(chain.archive, chain.create_learner, stop_at_failure=False)
    assert {(1, 0), (3, 1)} <= {failure[:2] for failure in complete.failures}


def test_a_change_to_any_byte_of_an_entry_is_detected(create_stored_chain, monkeypatch):
    chain = create_stored_chain().append_epochs(1)
    encoded = msgspec.msgpack.encode(chain.archive.read_entry(1))
    for offset in range(len(encoded)):
        damaged = encoded[:offset] + bytes([encoded[offset] ^ 1]) + encoded[offset + 1 :]
        monkeypatch.setattr(chain.archive.store, "read_record", {"entry/1": damaged}.get)
        with pytest.raises(ChainError, match="epoch 1: "):
            list(iterate_ledger(chain.archive, 1))


@pytest.mark.parametrize("epoch", [1, 2, 4, 6])
def test_one_update_replays_with_its_residual(stored_chain, epoch):
    arguments = stored_chain.archive, stored_chain.create_learner, epoch, 1
    expected = stored_chain.archive.read_entry(epoch).manifest[1].commitments[0][1]
    assert replay_update(*arguments) == (expected, expected)


@pytest.mark.parametrize(("forged_group", "expected_failures"), [(None, []), (1, [(1, 1)])])
def test_omitted_update_is_replayed_once_it_is_credited(create_stored_chain, forged_group, expected_failures):
    chain = create_stored_chain()
    arguments = chain.archive, chain.create_learner
    chain.append_epoch(contributors=((), ()), forged_group=forged_group)
    with pytest.raises(ValueError, match="no merged update"):
        replay_update(*arguments, 1, 1)
    chain.append_epoch()
    assert 1 not in [failure.epoch for failure in verify_chain(*arguments, stop_at_failure=False).failures]
    chain.append_epoch(body=tuple(map(chain.create_receipt, chain.tip.state.credit_periods)))
    assert set(chain.tip.state.credits) == {2}
    failures = verify_chain(*arguments, stop_at_failure=False).failures
    assert [failure[:2] for failure in failures if failure.epoch == 1] == expected_failures
    assert bool(failures) == bool(expected_failures)


def create_learner_in_parent_only(create_learner):
    if multiprocessing.parent_process():
        raise DataError("the mirror answers 503")
    return create_learner()


def test_worker_that_cannot_open_the_data_reports_the_cause(create_stored_chain):
    chain = create_stored_chain().append_epochs(2)
    with pytest.raises(DataError, match="503"):
        verify_chain(
            chain.archive, functools.partial(create_learner_in_parent_only, chain.create_learner), worker_count=2
        )
