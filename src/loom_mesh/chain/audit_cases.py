"""The audit schedule on the chain: sampling, verdicts, juries and reassignment. Finalization never waits for it."""

from msgspec.structs import replace

from loom_mesh.chain.assignment import select_candidates
from loom_mesh.chain.beacon import draw_integer, shuffle_nodes
from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.records import Verdict
from loom_mesh.chain.state import AuditCase, AuditState, ChainState
from loom_mesh.chain.thresholds import compute_frozen_threshold

AUDITOR_COUNT = 2
JURY_SIZE = 32
MAX_PENDING_CASES = 32
MAX_DRAW_COUNT = 3
SAMPLING_RESOLUTION = 10**9


def record_verdict(audits: AuditState, verdict: Verdict) -> AuditState | None:
    """Count a verdict. Return None if its author owes none."""
    for index, case in enumerate(audits.pending):
        if (case.epoch, case.group) == (verdict.epoch, verdict.group) and verdict.node_id in case.auditors:
            updated = replace(
                case,
                auditors=tuple(node_id for node_id in case.auditors if node_id != verdict.node_id),
                valid_count=case.valid_count + verdict.is_valid,
                invalid_count=case.invalid_count + (not verdict.is_valid),
            )
            return replace(audits, pending=(*audits.pending[:index], updated, *audits.pending[index + 1 :]))
    return None


def _draw_auditors(case: AuditCase, state: ChainState, config: MeshConfig, is_jury: bool) -> AuditCase:
    candidates, registry = select_candidates(state).nodes, set(state.registry)
    outsiders = sorted(set(candidates) - set(case.members))
    eligible = candidates if registry.isdisjoint(outsiders) else outsiders
    order = shuffle_nodes(eligible, "auditors", state.beacon, case.epoch, case.group)
    auditors = tuple(filter(registry.__contains__, order[: JURY_SIZE if is_jury else AUDITOR_COUNT]))
    threshold = compute_frozen_threshold(candidates, registry, len(auditors), config) if is_jury else len(auditors)
    return replace(
        case,
        auditors=auditors,
        is_jury=is_jury,
        threshold=max(1, threshold),
        valid_count=0,
        invalid_count=0,
        deadline_epoch=state.epoch + 2 * config.era_epochs,
        draw_count=case.draw_count + 1 if is_jury == case.is_jury else 1,
    )


def _sample_cases(state: ChainState, config: MeshConfig) -> list[AuditCase]:
    """Sample updates of the previous block, which was final before this beacon value was published."""
    merged = state.find_merged_epoch(state.epoch - 1)
    if merged is None:
        return []
    assignment, start_epochs = merged.assignment, merged.assignment.residual_start_epochs
    limit = config.audit_fraction * SAMPLING_RESOLUTION
    return [
        AuditCase(
            assignment.epoch, group, start_epochs[group], assignment.task_id, commitment, assignment.groups[group]
        )
        for group, commitment in enumerate(merged.commitments)
        if commitment and draw_integer(SAMPLING_RESOLUTION, "audit", state.beacon, group) < limit
    ]


def advance_audits(state: ChainState, config: MeshConfig) -> AuditState:
    pending: list[AuditCase] = []
    alarms, passed_count, dropped_count = state.audits.alarms, state.audits.passed_count, state.audits.dropped_count
    for case in (*state.audits.pending, *_sample_cases(state, config)):
        if case.invalid_count and not case.is_jury:
            pending.append(_draw_auditors(case, state, config, is_jury=True))
        elif case.is_jury and case.invalid_count >= case.threshold:
            alarms = (*alarms, case)[-MAX_PENDING_CASES:]
        elif case.draw_count and case.valid_count >= case.threshold:
            passed_count += 1
        elif state.epoch < case.deadline_epoch:
            pending.append(case)
        elif case.draw_count < MAX_DRAW_COUNT and len(pending) < MAX_PENDING_CASES:
            pending.append(_draw_auditors(case, state, config, case.is_jury))
        else:
            dropped_count += 1
    return AuditState(tuple(pending), alarms, passed_count, dropped_count)
