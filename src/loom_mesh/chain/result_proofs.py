"""Credit that needs no other member of the group.

The commitment of a merged update covers a public key whose secret is the update's `change_hash`. That
hash depends on every task since the group's offset was cleared, so one signature proves all of them. See
journal/bugs/credit-needs-absent-peers.md.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from loom_mesh.chain.bitmaps import build_mask
from loom_mesh.chain.checkpoints import KEY_COMMITMENT_BYTES, create_commitment_salt, hash_update_key
from loom_mesh.chain.records import COMMITMENT_BYTES, Commitment, Forgery, LateProof, ResultProof, hash_statement
from loom_mesh.chain.retained_credit import list_uncredited_epochs
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import Assignment, ChainState, CreditPeriod, MergedEpoch, MergedResult, RetainedTask
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import verify_update_signature
from loom_mesh.learning.window import find_change_start

MergedResults = dict[tuple[int, int], MergedResult]  # By group and epoch.


def _create_result(assignment: Assignment, group: int, commitment: Commitment) -> MergedResult:
    return MergedResult(find_change_start(assignment.epoch, group, assignment.residual_start_epochs[group]), commitment)


def lacks_commitment(state: ChainState, epoch: int, group: int) -> bool:
    """Return whether an update awaits credit that no proof can give, as when its block lacks a merged slice."""
    later_results = (state.merged_results.get((group, later)) for later in range(epoch, state.epoch + 1))
    return (
        state.find_merged_epoch(epoch) is not None
        and not any(result and result.first_epoch <= epoch for result in later_results)
        and any(
            period.group == group and epoch in period.epochs and min(period.credited) < period.epoch_mask
            for period in state.credit_periods
        )
    )


def verify_attested_commitment(verifier: Verifier, assignment: Assignment, item: Forgery) -> bool:
    return (
        item.attestation.topic.index == 0
        and len(item.statement.commitments) == COMMITMENT_BYTES
        and item.attestation.digest == hash_statement(item.statement)
        and verifier.verify_attestation(assignment, item.attestation)
    )


def add_attested_commitment(verifier: Verifier, state: ChainState, item: Forgery) -> ChainState | None:
    """Return None unless `item` is valid and supplies a commitment that `state` lacks."""
    epoch, group = item.attestation.topic.epoch, item.attestation.topic.group
    assignment = state.find_assignment(epoch) if lacks_commitment(state, epoch, group) else None
    if assignment is None or not verify_attested_commitment(verifier, assignment, item):
        return None
    result = _create_result(assignment, group, item.statement.commitments)
    return replace(state, merged_results=state.merged_results | {(group, epoch): result})


def advance_results(state: ChainState, periods: tuple[CreditPeriod, ...], merged: MergedEpoch) -> MergedResults:
    """Add the updates of `merged`, and keep only those for which an absentee or a member of `periods` lacks credit."""
    assignment, results = merged.assignment, dict(state.merged_results)
    for group, commitment in enumerate(merged.commitments):
        if commitment:
            results[group, assignment.epoch] = _create_result(assignment, group, commitment)
    keys = [(task.group, task.epoch) for absentee in state.absentees.values() for task in absentee.tasks]
    keys += ((item.group, epoch) for item in periods if min(item.credited) < item.epoch_mask for epoch in item.epochs)
    return {key: results[key] for key in keys if key in results}


def build_proof_message(run_id: bytes, node_id: int) -> bytes:
    return hash_values("result proof", run_id, node_id)


def opens_commitment(proof: ResultProof | LateProof, result: MergedResult) -> bool:
    salt = create_commitment_salt(proof.epoch, proof.group)
    return hash_update_key(salt, proof.key) == result.commitment[:KEY_COMMITMENT_BYTES]


def verify_proof(run_id: bytes, proof: ResultProof, result: MergedResult) -> bool:
    message = build_proof_message(run_id, proof.node_id)
    return opens_commitment(proof, result) and verify_update_signature(proof.key, message, proof.signature)


def list_proved_epochs(period: CreditPeriod, proof: ResultProof, result: MergedResult) -> list[int]:
    """Return the epochs of `period` that `proof` newly credits."""
    epochs = list_uncredited_epochs(period, proof.node_id) if period.group == proof.group else []
    return [epoch for epoch in epochs if result.first_epoch <= epoch <= proof.epoch]


def add_proved_epochs(period: CreditPeriod, proof: ResultProof, result: MergedResult) -> CreditPeriod:
    credited, epochs = list(period.credited), list_proved_epochs(period, proof, result)
    credited[period.members.index(proof.node_id)] |= build_mask(epoch - period.first_epoch for epoch in epochs)
    return replace(period, credited=tuple(credited))


def select_proved_tasks(
    retained: Iterable[RetainedTask], proof: ResultProof | LateProof, result: MergedResult
) -> list[RetainedTask]:
    """Return the tasks that `proof` newly credits."""
    tasks = (task for task in retained if not task.is_credited)
    return [task for task in tasks if task.group == proof.group and result.first_epoch <= task.epoch <= proof.epoch]


def mark_credited_tasks(state: ChainState, key_hash: bytes, credited: list[RetainedTask]) -> ChainState:
    absentee = state.absentees[key_hash]
    tasks = tuple(task._replace(is_credited=True) if task in credited else task for task in absentee.tasks)
    return replace(state, absentees=state.absentees | {key_hash: replace(absentee, tasks=tasks)})
