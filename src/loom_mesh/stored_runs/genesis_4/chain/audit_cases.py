"""The audit schedule on the chain: sampling, verdicts, juries and reassignment. Finalization never waits for it."""

from msgspec.structs import replace

from loom_mesh.stored_runs.genesis_4.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.stored_runs.genesis_4.chain.assignment import select_candidates
from loom_mesh.stored_runs.genesis_4.chain.beacon import draw_integer, shuffle_nodes
from loom_mesh.stored_runs.genesis_4.chain.config import MeshConfig
from loom_mesh.stored_runs.genesis_4.chain.records import Mismatch, Verdict
from loom_mesh.stored_runs.genesis_4.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.stored_runs.genesis_4.chain.state import Assignment, AuditCase, AuditState, ChainState, Era
from loom_mesh.stored_runs.genesis_4.chain.thresholds import compute_frozen_threshold
from loom_mesh.stored_runs.genesis_4.learning.window import (
    OFFSET_WINDOW_EPOCHS,
    RESIDUAL_WINDOW_EPOCHS,
    find_sketch_start,
)

AUDITOR_COUNT = 2
JURY_SIZE = 32
MAX_PENDING_CASES = 32
MAX_DRAW_COUNT = 3
MIN_DEADLINE_EPOCHS = 32  # In short eras, the delay of a verdict would take much of the time for its replay.
MAX_WARMUP_EPOCHS = RESIDUAL_WINDOW_EPOCHS + OFFSET_WINDOW_EPOCHS
MAX_MERGE_TASK_COUNT = 256  # Further tasks that a case replays to recompute the slices of gossip rounds.
SAMPLING_RESOLUTION = 10**9
TASKS_PER_IDLE_BLOCK = 32  # Each such count in a replay makes blocks without a task count less towards its deadline.


def record_verdict(audits: AuditState, verdict: Verdict) -> AuditState | None:
    """Count a verdict. Return None if its author owes none."""
    for index, case in enumerate(audits.pending):
        if (case.epoch, case.group) == (verdict.epoch, verdict.group) and verdict.node_id in case.auditors:
            updated = replace(
                case,
                auditors=tuple(node_id for node_id in case.auditors if node_id != verdict.node_id),
                valid_count=case.valid_count + (verdict.mismatch is None),
                mismatches=(*case.mismatches, *filter(None, [verdict.mismatch])),
                accusers=case.accusers + (verdict.node_id,) * bool(verdict.mismatch),
            )
            return replace(audits, pending=(*audits.pending[:index], updated, *audits.pending[index + 1 :]))
    return None


def _list_confirmed_mismatches(case: AuditCase) -> list[Mismatch]:
    return [mismatch for mismatch in case.mismatches if case.mismatches.count(mismatch) >= case.threshold]


def list_false_accusers(audits: AuditState) -> list[int]:
    """Return the nodes that reported a mismatch in updates that a jury, and so an honest node, has found valid."""
    return [
        node_id
        for case in audits.pending
        if case.is_jury and case.valid_count >= case.threshold and not _list_confirmed_mismatches(case)
        for node_id in case.accusers
    ]


def _select_running_nodes(state: ChainState) -> set[int]:
    """The smallest registry cannot evict a node that has stopped."""
    return {node_id for node_id in state.registry if state.missed_heartbeats.get(node_id, 0) < EVICTION_MISS_COUNT}


def _order_auditors(case: AuditCase, state: ChainState, is_jury: bool) -> list[int]:
    candidates = select_candidates(state).nodes
    registry = _select_running_nodes(state) if state.has_protocol_2 and not is_jury else set(state.registry)
    outsiders = sorted(set(candidates) - set(case.members))
    eligible = candidates if registry.isdisjoint(outsiders) else outsiders
    order = list(shuffle_nodes(eligible, "auditors", state.beacon, case.epoch, case.group))
    if is_jury or not state.has_protocol_2:
        return order
    if assignment := state.find_assignment(case.epoch):  # A node that joined during the era may lack the bases.
        order.sort(key=set[int]().union(*assignment.era.groups).__contains__, reverse=True)
    return list(filter(registry.__contains__, order))


def _list_unexpired_accusers(case: AuditCase, state: ChainState) -> tuple[int, ...]:
    expiry_epoch = state.epoch - EXPIRY_MARGIN_EPOCHS  # The id of a node removed by then can be reused in this draw.
    return tuple(node for node in case.accusers if state.removal_epochs.get(node, state.epoch) > expiry_epoch)


def _draw_auditors(case: AuditCase, state: ChainState, config: MeshConfig, is_jury: bool) -> AuditCase:
    candidates, registry = select_candidates(state).nodes, set(state.registry)
    order = _order_auditors(case, state, is_jury)
    auditors = tuple(filter(registry.__contains__, order[: JURY_SIZE if is_jury else AUDITOR_COUNT]))
    threshold = compute_frozen_threshold(candidates, registry, len(auditors), config) if is_jury else len(auditors)
    replay_epochs = 2 * min(config.era_epochs, config.audit_run_epochs + MAX_WARMUP_EPOCHS)
    era = (state.find_assignment(case.epoch) or state.recent[-1].assignment).era
    replay_epochs += state.has_protocol_2 * 2 * era.group_count * len(list_merge_replay_epochs(case, era))
    return replace(
        case,
        auditors=auditors,
        is_jury=is_jury,
        threshold=max(1, threshold),
        valid_count=0,
        mismatches=(),
        accusers=_list_unexpired_accusers(case, state),
        deadline_epoch=state.epoch + max(replay_epochs, MIN_DEADLINE_EPOCHS * (state.has_protocol_2 and not is_jury)),
        draw_count=case.draw_count + 1 if is_jury == case.is_jury else 1,
    )


def _continue_case(case: AuditCase, state: ChainState, config: MeshConfig) -> AuditCase:
    """Replace departed and stopped auditors, and allow for the short duration of blocks without a task."""
    remaining = tuple(filter(_select_running_nodes(state).__contains__, case.auditors))
    if remaining != case.auditors and not case.is_jury:
        auditors = tuple(dict.fromkeys((*remaining, *_order_auditors(case, state, is_jury=False))))
        case = replace(case, auditors=auditors[: len(case.auditors)])
    if case.deadline_epoch - state.epoch >= 2 * config.era_epochs:  # A later expiry could precede the deadline.
        case = replace(case, accusers=_list_unexpired_accusers(case, state))
    task_count = case.epoch + 1 - find_replay_start(case)
    if state.recent[-1].assignment.has_task or state.epoch % (1 + task_count // TASKS_PER_IDLE_BLOCK) == 0:
        return case
    return replace(case, deadline_epoch=case.deadline_epoch + 1, accusers=_list_unexpired_accusers(case, state))


def find_replay_start(case: AuditCase) -> int:
    return find_sketch_start(case.first_epoch, case.group, case.residual_start_epoch)


def list_merge_replay_epochs(case: AuditCase, era: Era) -> range:
    """Return the epochs in which `case` replays all groups. One group's cases cover every epoch, so only those do."""
    epochs = range(find_replay_start(case), case.epoch + 1)[: MAX_MERGE_TASK_COUNT // era.group_count]
    return epochs if case.group == 0 and era.exchange.topology.row_count and case.first_epoch in epochs else range(0)


def _list_runs(assignment: Assignment, config: MeshConfig) -> list[AuditCase]:
    """Return each group's run up to the epoch of `assignment`."""
    epoch, start_epochs = assignment.epoch, assignment.residual_start_epochs if assignment.has_task else ()
    return [
        AuditCase(epoch - (epoch - start_epoch) % config.audit_run_epochs, epoch, group, start_epoch, members=())
        for group, start_epoch in enumerate(start_epochs)
    ]


def _sample_cases(state: ChainState, config: MeshConfig) -> list[AuditCase]:
    """Sample the runs that ended with the previous block, which was final before this beacon value was published."""
    assignment, following = state.find_assignment(state.epoch - 1), state.recent[-1].assignment
    if assignment is None:
        return []
    cases, epoch, limit = [], assignment.epoch, config.audit_fraction * SAMPLING_RESOLUTION
    for run in _list_runs(assignment, config):
        group, first_epoch, start_epoch = run.group, run.first_epoch, run.residual_start_epoch
        is_continued = following.has_task and following.residual_start_epochs[group : group + 1] == (start_epoch,)
        has_ended = epoch + 1 - first_epoch == config.audit_run_epochs or not is_continued
        if has_ended and draw_integer(SAMPLING_RESOLUTION, "audit", state.beacon, group) < limit:
            cases.append(replace(run, members=assignment.groups[group]))
    return cases


def advance_audits(state: ChainState, config: MeshConfig) -> AuditState:
    pending: list[AuditCase] = []
    alarms, passed_count, dropped_count = state.audits.alarms, state.audits.passed_count, state.audits.dropped_count
    for case in (*state.audits.pending, *_sample_cases(state, config)):
        confirmed = _list_confirmed_mismatches(case)
        if case.mismatches and not case.is_jury:
            pending.append(_draw_auditors(case, state, config, is_jury=True))
        elif case.is_jury and confirmed:
            alarm = replace(case, first_epoch=confirmed[0].epoch, epoch=confirmed[0].epoch, mismatches=(confirmed[0],))
            alarms = (*alarms, alarm)[-MAX_PENDING_CASES:]
        elif case.draw_count and case.valid_count >= case.threshold:
            passed_count += 1
        elif state.epoch < case.deadline_epoch:
            pending.append(_continue_case(case, state, config) if state.has_protocol_2 else case)
        elif case.draw_count < MAX_DRAW_COUNT and len(pending) < MAX_PENDING_CASES:
            pending.append(_draw_auditors(case, state, config, case.is_jury))
        else:
            dropped_count += 1
    return AuditState(tuple(pending), alarms, passed_count, dropped_count)
