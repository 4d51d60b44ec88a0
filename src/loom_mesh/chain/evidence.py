"""Verifies evidence of a false result. A large mesh accepts it for longer, because its forgers can fill many bodies."""

from msgspec.structs import replace

from loom_mesh.chain.epoch_records import Era
from loom_mesh.chain.records import FalseResult, Kind
from loom_mesh.chain.signing import Verifier, bind_task
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState

NODES_PER_PAST_EPOCH = 16  # Evidence against a tenth of the nodes then needs room for under two proofs per body.
MAX_PAST_EPOCH_COUNT = 120  # A member's id is not reused for this long; see `registry.EXPIRY_MARGIN_EPOCHS`.


def _count_past_epochs(state: ChainState) -> int:
    return min(MAX_PAST_EPOCH_COUNT, len(state.registry) // NODES_PER_PAST_EPOCH)


def count_evidence_epochs(state: ChainState) -> int:
    """Return for how many blocks after its epoch a `FalseResult` applies."""
    return RECENT_EPOCH_COUNT + _count_past_epochs(state)


def retain_past_task(state: ChainState) -> ChainState:
    """Keep what evidence needs of the assignment that the next block drops from `recent`."""
    if len(state.recent) < RECENT_EPOCH_COUNT:
        return state
    assignment, count = state.recent[0].assignment, _count_past_epochs(state)
    task_ids, eras = (assignment.task_id, *state.past_task_ids)[:count], state.past_eras
    if not eras or eras[0].start_epoch != assignment.era.start_epoch:
        eras = replace(assignment.era, links=b"", slow_members=b""), *eras
    later_count = sum(era.start_epoch > assignment.epoch + 1 - len(task_ids) for era in eras)
    return replace(state, past_task_ids=task_ids, past_eras=eras[: later_count + 1] if task_ids else ())


def _find_task(state: ChainState, epoch: int) -> tuple[bytes, Era] | None:
    """Return the task id and the era of `epoch`."""
    if assignment := state.find_assignment(epoch):
        return assignment.task_id, assignment.era
    index = state.epoch - RECENT_EPOCH_COUNT - epoch
    if not 0 <= index < len(state.past_task_ids):
        return None
    return state.past_task_ids[index], next(era for era in state.past_eras if era.start_epoch <= epoch)


def verify_false_result(verifier: Verifier, state: ChainState, evidence: FalseResult) -> bool:
    attestation, topic = evidence.attestation, evidence.attestation.topic
    if (task := _find_task(state, topic.epoch)) is None:
        return False
    task_id, era = task
    return (
        (topic.kind, topic.index) == (Kind.ATTEST, 0)
        and topic.group < era.group_count
        and evidence.digest != attestation.digest
        and verifier.verify_vote([evidence.node_id], topic, evidence.digest + task_id, evidence.signature)
        and verifier.verify_certificate(bind_task(attestation, task_id), era.get_attesters(topic.group), era.threshold)
    )
