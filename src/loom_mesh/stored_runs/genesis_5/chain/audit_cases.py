"""The audit schedule on the chain: sampling, verdicts, juries and reassignment. Finalization never waits for it."""

import itertools
from collections.abc import Iterable
from fractions import Fraction

from msgspec.structs import replace

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.stored_runs.genesis_5.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.stored_runs.genesis_5.chain.audit_records import AuditCase, AuditState
from loom_mesh.stored_runs.genesis_5.chain.beacon import draw_integer, shuffle_nodes
from loom_mesh.stored_runs.genesis_5.chain.candidates import select_candidates
from loom_mesh.stored_runs.genesis_5.chain.config import MeshConfig
from loom_mesh.stored_runs.genesis_5.chain.epoch_records import Assignment
from loom_mesh.stored_runs.genesis_5.chain.records import (
    Forgery,
    Kind,
    Mismatch,
    Verdict,
    hash_merge_input,
    hash_statement,
)
from loom_mesh.stored_runs.genesis_5.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.stored_runs.genesis_5.chain.state import RECENT_EPOCH_COUNT, ChainState
from loom_mesh.stored_runs.genesis_5.chain.thresholds import compute_frozen_threshold
from loom_mesh.stored_runs.genesis_5.learning.window import (
    OFFSET_WINDOW_EPOCHS,
    RESIDUAL_WINDOW_EPOCHS,
    find_sketch_start,
)

AUDITOR_COUNT = 2
JURY_SIZE = 32
MAX_PENDING_CASES = 32  # Of runs. An epoch has at most one sampled merge, whose case ends after four deadlines.
MAX_DRAW_COUNT = 3
MIN_DEADLINE_EPOCHS = 32  # In short eras, the delay of a verdict would take much of the time for its replay.
MAX_WARMUP_EPOCHS = RESIDUAL_WINDOW_EPOCHS + OFFSET_WINDOW_EPOCHS
SAMPLING_RESOLUTION = 10**9
# A leader can withhold its block, which draws the sample again. This one is drawn after the sampled block is final.
SAMPLING_DELAY_EPOCHS = RECENT_EPOCH_COUNT - 1
IDLE_SAMPLING_EPOCHS = 4  # After so many blocks without a task, all earlier ones are sampled, so that a run can end.
TASKS_PER_IDLE_BLOCK = 32  # Each such count in a replay makes blocks without a task count less towards its deadline.


def record_verdict(audits: AuditState, verdict: Verdict) -> AuditState | None:
    """Count a verdict. Return None if its author owes none."""
    for index, case in enumerate(audits.pending):
        if (case.epoch, case.role) == (verdict.epoch, verdict.role) and verdict.node_id in case.auditors:
            updated = replace(
                case,
                drawn_nodes=tuple(dict.fromkeys((*case.verdict_authors, verdict.node_id, *case.auditors))),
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


def is_refuted_by_alarm(evidence: Forgery, alarm: AuditCase) -> bool:
    """Return whether `evidence` concerns the result that the jury of `alarm` has found invalid."""
    statement, topic, commitment = evidence.statement, evidence.attestation.topic, alarm.mismatches[0].commitment
    return (
        (topic.kind, topic.epoch, topic.index, topic.group) == (Kind.ATTEST, alarm.epoch, alarm.merge_role, alarm.group)
        and commitment in filter(None, (statement.commitments, hash_merge_input(statement)))
        and evidence.attestation.digest == hash_statement(statement)
    )


def _select_running_nodes(state: ChainState) -> set[int]:
    """The smallest registry cannot evict a node that has stopped."""
    stopped = (node_id for node_id, count in state.missed_heartbeats.items() if count >= EVICTION_MISS_COUNT)
    return set(state.registry).difference(stopped)


def _order_auditors(case: AuditCase, state: ChainState, is_jury: bool) -> list[int]:
    candidates = select_candidates(state).nodes
    registry = set(state.registry) if is_jury else _select_running_nodes(state)
    outsiders = sorted(set(candidates) - set(case.members))
    eligible = candidates if registry.isdisjoint(outsiders) else outsiders
    order = list(shuffle_nodes(eligible, "auditors", state.beacon, case.epoch, case.role))
    if is_jury:
        return order
    if assignment := state.find_assignment(case.epoch):  # A node that joined during the era may lack the bases.
        order.sort(key=set[int]().union(*assignment.era.groups).__contains__, reverse=True)
    return list(filter(registry.__contains__, order))


def _list_unexpired_accusers(case: AuditCase, state: ChainState) -> tuple[int, ...]:
    expiry_epoch = state.epoch - EXPIRY_MARGIN_EPOCHS  # The id of a node removed by then can be reused in this draw.
    return tuple(node for node in case.accusers if state.removal_epochs.get(node, state.epoch) > expiry_epoch)


def _is_abandoned(case: AuditCase, state: ChainState) -> bool:
    """Return whether so few mergers remain that none need be honest. In long epochs, churn alone causes that."""
    remaining = _select_running_nodes(state).intersection(case.members[: case.merger_count])
    return 3 * len(remaining) <= case.merger_count


def _draw_auditors(case: AuditCase, state: ChainState, config: MeshConfig, is_jury: bool) -> AuditCase:
    candidates, registry = select_candidates(state).nodes, set(state.registry)
    order = _order_auditors(case, state, is_jury)
    auditors = tuple(filter(registry.__contains__, order[: JURY_SIZE if is_jury else AUDITOR_COUNT]))
    count, limit = len(auditors), Fraction(str(config.max_forgery_probability))
    threshold = compute_frozen_threshold(candidates, registry, count, config, limit) if is_jury else count
    replay_epochs = 2 * min(config.era_epochs, config.audit_run_epochs + MAX_WARMUP_EPOCHS)
    replay_epochs = max(replay_epochs, MIN_DEADLINE_EPOCHS * (not is_jury))
    is_first_jury = is_jury and not case.is_jury  # It can ask the mergers that remain, so later departures are ignored.
    return replace(
        case,
        drawn_nodes=auditors,
        is_jury=is_jury,
        threshold=max(1, threshold),
        valid_count=0,
        mismatches=(),
        accusers=_list_unexpired_accusers(case, state),
        deadline_epoch=state.epoch + (MIN_DEADLINE_EPOCHS if case.merge_role else replay_epochs),
        draw_count=case.draw_count + 1 if is_jury == case.is_jury else 1,
        first_draw_epoch=case.first_draw_epoch or state.epoch,
        merger_count=0 if is_first_jury and _is_abandoned(case, state) else case.merger_count,
    )


def _continue_case(case: AuditCase, state: ChainState, config: MeshConfig) -> AuditCase:
    """Replace departed and stopped auditors, and allow for the short duration of blocks without a task."""
    remaining = tuple(filter(_select_running_nodes(state).__contains__, case.auditors))
    if remaining != case.auditors and not case.is_jury:
        order = dict.fromkeys((*case.verdict_authors, *remaining, *_order_auditors(case, state, is_jury=False)))
        drawn_nodes = tuple(order)[: len(case.drawn_nodes)]
        # As in a new draw, a single eligible node decides alone.
        case = replace(case, drawn_nodes=drawn_nodes, threshold=max(1, len(drawn_nodes)))
    if case.deadline_epoch - state.epoch >= 2 * config.era_epochs:  # A later expiry could precede the deadline.
        case = replace(case, accusers=_list_unexpired_accusers(case, state))
    task_count = 0 if case.merge_role else case.epoch + 1 - find_replay_start(case)
    if state.recent[-1].assignment.has_task or state.epoch % (1 + task_count // TASKS_PER_IDLE_BLOCK) == 0:
        return case
    return replace(case, deadline_epoch=case.deadline_epoch + 1, accusers=_list_unexpired_accusers(case, state))


def find_replay_start(case: AuditCase) -> int:
    return find_sketch_start(case.first_epoch, case.residual_start_epoch)


def _list_runs(assignment: Assignment, config: MeshConfig) -> list[AuditCase]:
    """Return each group's run up to the epoch of `assignment`."""
    epoch, start_epochs = assignment.epoch, assignment.residual_start_epochs if assignment.has_task else ()
    return [
        AuditCase(epoch - (epoch - start_epoch) % config.audit_run_epochs, epoch, group, start_epoch, members=())
        for group, start_epoch in enumerate(start_epochs)
    ]


def list_unsampled_assignments(state: ChainState) -> list[Assignment]:
    """Return those of the finalized epochs that a later block samples."""
    return [merged.assignment for merged in state.recent if merged.assignment.epoch > state.audits.sampled_epoch]


def _sample_runs(assignment: Assignment, following: Assignment, seed: bytes, config: MeshConfig) -> list[AuditCase]:
    """Sample the runs that have ended with the epoch of `assignment`."""
    cases, epoch, limit = [], assignment.epoch, config.audit_fraction * SAMPLING_RESOLUTION
    for run in _list_runs(assignment, config):
        group, first_epoch, start_epoch = run.group, run.first_epoch, run.residual_start_epoch
        is_continued = following.has_task and following.residual_start_epochs[group : group + 1] == (start_epoch,)
        has_ended = epoch + 1 - first_epoch == config.audit_run_epochs or not is_continued
        if has_ended and draw_integer(SAMPLING_RESOLUTION, "audit", seed, group) < limit:
            cases.append(replace(run, members=assignment.groups[group]))
    return cases


def _sample_merges(assignment: Assignment, seed: bytes, config: MeshConfig) -> list[AuditCase]:
    """Sample at most one merge of the epoch of `assignment`."""
    is_sampled = draw_integer(SAMPLING_RESOLUTION, "merge audit", seed) < config.audit_fraction * SAMPLING_RESOLUTION
    if not (is_sampled and assignment.mergers and assignment.has_task):
        return []
    epoch, era, merge = assignment.epoch, assignment.era, draw_integer(len(assignment.mergers), "audited merge", seed)
    group = assignment.mergers[merge]
    case = AuditCase(epoch, epoch, group, epoch, assignment.groups[group])
    return [replace(case, merge_role=era.group_count + merge, merger_count=len(era.groups[group]))]


def _find_sampled_epoch(state: ChainState) -> int:
    is_idle = not any(merged.assignment.has_task for merged in state.recent[-IDLE_SAMPLING_EPOCHS:])
    return max(state.audits.sampled_epoch, state.epoch - (IDLE_SAMPLING_EPOCHS if is_idle else SAMPLING_DELAY_EPOCHS))


def _sample_cases(state: ChainState, config: MeshConfig, last_epoch: int) -> list[AuditCase]:
    cases: list[AuditCase] = []
    for assignment, following in itertools.pairwise(list_unsampled_assignments(state)):
        if assignment.epoch <= last_epoch:
            seed = hash_values("audit sample", state.beacon, assignment.epoch)
            cases += (*_sample_merges(assignment, seed, config), *_sample_runs(assignment, following, seed, config))
    return cases


def _awaits_merge_verdicts(case: AuditCase, cases: Iterable[AuditCase]) -> bool:
    """All auditors of a run must compare its sketches with the same openings."""
    return not case.merge_role and any(other.merge_role and other.epoch in case.epochs for other in cases)


def _exceeds_run_limit(case: AuditCase, cases: Iterable[AuditCase]) -> bool:
    return not case.merge_role and sum(not other.merge_role for other in cases) >= MAX_PENDING_CASES


def advance_audits(state: ChainState, config: MeshConfig) -> AuditState:
    pending: list[AuditCase] = []
    alarms, passed_count, dropped_count = state.audits.alarms, state.audits.passed_count, state.audits.dropped_count
    abandoned_epochs, sampled_epoch = state.audits.abandoned_epochs, _find_sampled_epoch(state)
    for case in (*state.audits.pending, *_sample_cases(state, config, sampled_epoch)):
        confirmed = _list_confirmed_mismatches(case)
        if case.mismatches and not case.is_jury:
            pending.append(_draw_auditors(case, state, config, is_jury=True))
        elif case.is_jury and confirmed:
            alarm = replace(case, first_epoch=confirmed[0].epoch, epoch=confirmed[0].epoch, mismatches=(confirmed[0],))
            alarms = (*alarms, alarm)[-MAX_PENDING_CASES:]
        elif case.draw_count and case.valid_count >= case.threshold:
            passed_count += 1
        elif state.epoch < case.deadline_epoch:
            pending.append(_continue_case(case, state, config))
        elif case.draw_count >= MAX_DRAW_COUNT and case.merge_role and not case.merger_count:
            abandoned_epochs = (*abandoned_epochs, case.epoch)[-MAX_PENDING_CASES:]
        elif case.draw_count >= MAX_DRAW_COUNT or _exceeds_run_limit(case, pending):
            dropped_count += 1
        elif _awaits_merge_verdicts(case, pending):
            pending.append(case)
        else:  # Only a jury tells withheld inputs from silent auditors. Each new pair could be hostile and approve.
            is_jury = case.is_jury or bool(case.merge_role and case.draw_count)
            pending.append(_draw_auditors(case, state, config, is_jury))
    return AuditState(tuple(pending), alarms, passed_count, dropped_count, abandoned_epochs, sampled_epoch)
