"""The audit schedule on the chain: sampling, verdicts, juries and reassignment. Finalization never waits for it.

Only evidence raises an alarm: a jury's threshold of equal mismatches, of reports that the contributors' sketches
contradict a merge, or of reports that running mergers have served no inputs. A case that ends without any of these is
abandoned, which is a notice. See journal/audit-alarms.md.
"""

import itertools
from collections.abc import Iterable
from fractions import Fraction

from msgspec.structs import replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.audit_records import AuditCase, AuditState
from loom_mesh.chain.beacon import draw_integer, shuffle_nodes
from loom_mesh.chain.candidates import select_candidates
from loom_mesh.chain.config import MeshConfig
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import Forgery, Kind, Mismatch, MissingInputs, Verdict, hash_merge_input, hash_statement
from loom_mesh.chain.registry import EXPIRY_MARGIN_EPOCHS
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState
from loom_mesh.chain.thresholds import compute_frozen_threshold, compute_tail_probability
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.window import OFFSET_WINDOW_EPOCHS, RESIDUAL_WINDOW_EPOCHS, find_sketch_start

AUDITOR_COUNT = 2
JURY_SIZE = 32  # Each further jury of a case has so many more seats, since a larger one tolerates more absences.
MAX_PENDING_CASES = 32  # Of runs. An epoch has at most one sampled merge, whose case ends after four deadlines.
MAX_DRAW_COUNT = 3
MIN_DEADLINE_EPOCHS = 32  # In short eras, the delay of a verdict would take much of the time for its replay.
UNSERVED_REPORT_EPOCHS = 12  # Jurors report missing inputs in so many blocks up to their deadline.
# Missing inputs are evidence of withholding unless all their signers are absent with a higher probability than this.
MAX_SIGNER_ABSENCE_PROBABILITY = Fraction(1, 1000)
MAX_WARMUP_EPOCHS = RESIDUAL_WINDOW_EPOCHS + OFFSET_WINDOW_EPOCHS
SAMPLING_RESOLUTION = 10**9
# A leader can withhold its block, which draws the sample again. This one is drawn after the sampled block is final.
SAMPLING_DELAY_EPOCHS = RECENT_EPOCH_COUNT - 1
IDLE_SAMPLING_EPOCHS = 4  # After so many blocks without a task, all earlier ones are sampled, so that a run can end.
TASKS_PER_IDLE_BLOCK = 32  # Each such count in a replay makes blocks without a task count less towards its deadline.


def _has_present_signers(case: AuditCase) -> bool:
    """The chain does not name the signers of a merge, so they count as a random sample of its mergers."""
    count = min(case.signer_count, case.merger_count)
    probability = compute_tail_probability(case.merger_count, len(case.absent_mergers), count, count)
    return probability <= MAX_SIGNER_ABSENCE_PROBABILITY


def _is_withheld(case: AuditCase) -> bool:
    return case.is_unserved and _has_present_signers(case)


def is_fault_report_due(case: AuditCase, node_id: int) -> bool:
    """Return whether a fault of the merger `node_id` could explain missing inputs.

    It need not wait for the jurors' reports, since a crash just before those would not show on the chain in time.
    """
    return case.is_jury and _has_present_signers(case) and node_id in case.present_mergers


def is_unserved_report_due(case: AuditCase, node_id: int, epoch: int) -> bool:
    """Return whether the block after `epoch` counts one. After the last jury, no merger could report its fault."""
    is_open = case.is_jury and case.draw_count < MAX_DRAW_COUNT and not case.is_unserved
    return (
        is_open
        and case.deadline_epoch - epoch <= UNSERVED_REPORT_EPOCHS
        and len(case.unserved_jurors) < case.threshold
        and node_id in set(case.auditors).difference(case.unserved_jurors)
        and _has_present_signers(case)
    )


def is_contradiction_report_due(case: AuditCase, node_id: int) -> bool:
    """Such reports ban nobody, since they do not show whether the mergers or a contributor attested a false result."""
    return case.is_jury and case.merge_role > 0 and node_id in set(case.auditors).difference(case.contradicting_jurors)


def _count_verdict(case: AuditCase, verdict: Verdict, epoch: int) -> AuditCase | None:
    node_id = verdict.node_id
    if verdict.missing_inputs == MissingInputs.MERGER_FAULT and is_fault_report_due(case, node_id):
        return replace(case, absent_mergers=(*case.absent_mergers, node_id))
    if verdict.missing_inputs == MissingInputs.UNSERVED and is_unserved_report_due(case, node_id, epoch):
        return replace(case, unserved_jurors=(*case.unserved_jurors, node_id))
    if verdict.missing_inputs == MissingInputs.CONTRADICTED and is_contradiction_report_due(case, node_id):
        return replace(case, contradicting_jurors=(*case.contradicting_jurors, node_id))
    if verdict.missing_inputs or node_id not in case.auditors:
        return None
    case = replace(case, drawn_nodes=tuple(dict.fromkeys((*case.verdict_authors, node_id, *case.auditors))))
    if verdict.mismatch:
        return replace(case, mismatches=(*case.mismatches, verdict.mismatch), accusers=(*case.accusers, node_id))
    return replace(case, valid_count=case.valid_count + 1)


def record_verdict(audits: AuditState, verdict: Verdict, epoch: int) -> AuditState | None:
    """Count a verdict in the block after `epoch`. Return None if its author owes none."""
    for index, case in enumerate(audits.pending):
        is_same_case = (case.epoch, case.role) == (verdict.epoch, verdict.role)
        if is_same_case and (updated := _count_verdict(case, verdict, epoch)):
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


def _add_auditors(case: AuditCase, state: ChainState, count: int) -> AuditCase:
    """Keep the verdicts and the running auditors, and draw up to `count` further ones. A single node decides alone."""
    drawn_nodes = (*case.verdict_authors, *filter(_select_running_nodes(state).__contains__, case.auditors))
    order = itertools.filterfalse(drawn_nodes.__contains__, _order_auditors(case, state, is_jury=False))
    drawn_nodes = (*drawn_nodes, *itertools.islice(order, count))
    return replace(case, drawn_nodes=drawn_nodes, threshold=max(1, min(AUDITOR_COUNT, len(drawn_nodes))))


def _draw_jury(case: AuditCase, state: ChainState, config: MeshConfig, seat_count: int) -> AuditCase:
    """Each jury is independent, so that its threshold bounds the hostile jurors. A redrawn one repeats its verdict."""
    candidates, registry = select_candidates(state).nodes, set(state.registry)
    jurors = tuple(filter(registry.__contains__, _order_auditors(case, state, is_jury=True)[:seat_count]))
    limit = Fraction(str(config.max_forgery_probability))
    threshold = max(1, compute_frozen_threshold(candidates, registry, len(jurors), config, limit))
    case = replace(case, valid_count=0, mismatches=(), unserved_jurors=(), contradicting_jurors=())
    return replace(case, drawn_nodes=jurors, threshold=threshold)


def _draw_auditors(case: AuditCase, state: ChainState, config: MeshConfig, is_jury: bool) -> AuditCase:
    """A pair gets one further auditor for each missing verdict. Its late members continue, and can still decide."""
    draw_count = case.draw_count + 1 if is_jury == case.is_jury else 1
    if is_jury:
        case = _draw_jury(case, state, config, JURY_SIZE * draw_count)
    else:
        case = _add_auditors(case, state, AUDITOR_COUNT - case.valid_count)
    replay_epochs = 2 * min(config.era_epochs, config.audit_run_epochs + MAX_WARMUP_EPOCHS)
    replay_epochs = max(replay_epochs, MIN_DEADLINE_EPOCHS * (not is_jury))
    return replace(
        case,
        is_jury=is_jury,
        accusers=_list_unexpired_accusers(case, state),
        deadline_epoch=state.epoch + (MIN_DEADLINE_EPOCHS if case.merge_role else replay_epochs),
        draw_count=draw_count,
        first_draw_epoch=case.first_draw_epoch or state.epoch,
    )


def _check_mergers(case: AuditCase, state: ChainState) -> AuditCase:
    """Reports count at the jury's deadline, when the chain shows the earlier crashes. Later departures are ignored."""
    if not case.merge_role or case.is_unserved:
        return case
    stopped = sorted(case.present_mergers - _select_running_nodes(state))
    is_unserved = state.epoch >= case.deadline_epoch and len(case.unserved_jurors) >= case.threshold > 0
    return replace(case, absent_mergers=(*case.absent_mergers, *stopped), is_unserved=is_unserved)


def _continue_case(case: AuditCase, state: ChainState, config: MeshConfig) -> AuditCase:
    """Replace departed and stopped auditors, and allow for the short duration of blocks without a task."""
    if not case.is_jury and (stopped := set(case.auditors) - _select_running_nodes(state)):
        case = _add_auditors(case, state, len(stopped))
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


def list_audit_base_epochs(state: ChainState, config: MeshConfig) -> list[int]:
    """Return the first base of each pending case, and the oldest base of the runs that can still be sampled."""
    assignments = (*list_unsampled_assignments(state), *state.assignments)
    unsampled_runs = filter(None, (_list_runs(item, config) for item in assignments if config.audit_fraction))
    cases = [case for case in state.audits.pending if not case.merge_role]
    cases += (min(runs, key=find_replay_start) for runs in unsampled_runs)
    return sorted({max(0, find_replay_start(case) - config.pipeline_depth) for case in cases})


def _is_sampled(config: MeshConfig, *seed: object) -> bool:
    """A hostile leader can withhold the block with a sample. The other leaders alone reach `audit_fraction`."""
    probability = config.audit_fraction / (1 - config.max_hostile_fraction)
    return draw_integer(SAMPLING_RESOLUTION, *seed) < probability * SAMPLING_RESOLUTION


def _sample_runs(
    assignment: Assignment, following: Assignment | None, seed: bytes, config: MeshConfig
) -> list[AuditCase]:
    """Sample the runs that have ended with the epoch of `assignment`."""
    cases, epoch = [], assignment.epoch
    next_start_epochs = following.residual_start_epochs if following and following.has_task else ()
    for run in _list_runs(assignment, config):
        group, first_epoch, start_epoch = run.group, run.first_epoch, run.residual_start_epoch
        is_continued = next_start_epochs[group : group + 1] == (start_epoch,)
        has_ended = epoch + 1 - first_epoch == config.audit_run_epochs or not is_continued
        if has_ended and _is_sampled(config, "audit", seed, group):
            cases.append(replace(run, members=assignment.groups[group]))
    return cases


def _sample_merges(assignment: Assignment, seed: bytes, config: MeshConfig) -> list[AuditCase]:
    """Sample at most one merge of the epoch of `assignment`."""
    if not (_is_sampled(config, "merge audit", seed) and assignment.mergers and assignment.has_task):
        return []
    epoch, era, merge = assignment.epoch, assignment.era, draw_integer(len(assignment.mergers), "audited merge", seed)
    group = assignment.mergers[merge]
    case = AuditCase(epoch, epoch, group, epoch, assignment.groups[group], merge_role=era.group_count + merge)
    return [replace(case, merger_count=len(era.get_attesters(group)), signer_count=era.threshold)]


def _find_sampled_epoch(state: ChainState) -> int:
    is_idle = not any(merged.assignment.has_task for merged in state.recent[-IDLE_SAMPLING_EPOCHS:])
    return max(state.audits.sampled_epoch, state.epoch - (IDLE_SAMPLING_EPOCHS if is_idle else SAMPLING_DELAY_EPOCHS))


def _sample_cases(state: ChainState, config: MeshConfig, last_epoch: int, block_seed: bytes) -> list[AuditCase]:
    cases: list[AuditCase] = []
    for assignment, following in itertools.pairwise((*list_unsampled_assignments(state), None)):
        if assignment and assignment.epoch <= last_epoch:
            seed = hash_values("audit sample", block_seed, assignment.epoch)
            cases += (*_sample_merges(assignment, seed, config), *_sample_runs(assignment, following, seed, config))
    return cases


def _awaits_merge_verdicts(case: AuditCase, cases: Iterable[AuditCase]) -> bool:
    """All auditors of a run must compare its sketches with the same openings."""
    return not case.merge_role and any(other.merge_role and other.epoch in case.epochs for other in cases)


def _exceeds_run_limit(case: AuditCase, cases: Iterable[AuditCase]) -> bool:
    return not case.merge_role and sum(not other.merge_role for other in cases) >= MAX_PENDING_CASES


def _advance_cases(state: ChainState, config: MeshConfig, sampled_epoch: int, seed: bytes) -> AuditState:
    pending: list[AuditCase] = []
    abandoned: list[int] = []
    audits = state.audits
    alarms, passed_count, dropped_count = audits.alarms, audits.passed_count, audits.dropped_count
    cases = (*audits.pending, *_sample_cases(state, config, sampled_epoch, seed))
    for case in (_check_mergers(item, state) for item in cases):
        confirmed = _list_confirmed_mismatches(case)
        if case.mismatches and not case.is_jury:
            pending.append(_draw_auditors(case, state, config, is_jury=True))
        elif case.is_jury and confirmed:
            alarm = replace(case, first_epoch=confirmed[0].epoch, epoch=confirmed[0].epoch, mismatches=(confirmed[0],))
            alarms = (*alarms, alarm)[-MAX_PENDING_CASES:]
        elif case.is_jury and len(case.contradicting_jurors) >= case.threshold:
            dropped_count += 1
        elif case.draw_count and case.valid_count >= case.threshold:
            passed_count += 1
        elif state.epoch < case.deadline_epoch:
            pending.append(_continue_case(case, state, config))
        elif case.draw_count >= MAX_DRAW_COUNT and _is_withheld(case):
            dropped_count += 1
        elif case.draw_count >= MAX_DRAW_COUNT or _exceeds_run_limit(case, pending):
            abandoned.append(case.epoch)
        elif _awaits_merge_verdicts(case, pending):
            pending.append(case)
        else:  # Only a jury tells withheld inputs from silent auditors. Each new pair could be hostile and approve.
            is_jury = case.is_jury or bool(case.merge_role and case.draw_count)
            pending.append(_draw_auditors(case, state, config, is_jury))
    abandoned_count = audits.abandoned_count + len(abandoned)
    epochs = tuple(dict.fromkeys((*audits.abandoned_epochs, *abandoned)))[-MAX_PENDING_CASES:]
    return AuditState(tuple(pending), alarms, passed_count, dropped_count, abandoned_count, epochs, sampled_epoch)


def advance_audits(state: ChainState, config: MeshConfig, beacon_signature: bytes) -> AuditState:
    """If an upgrade would end the run with this block, it samples all remaining epochs.

    `beacon_signature` is public before the parent is final. The sample ignores the parent's beacon value, or attackers
    could draw it again by replacing the parent.
    """
    seed = hash_values("audit seed", state.recent[-2:][0].assignment.seed, beacon_signature)
    audits = _advance_cases(state, config, _find_sampled_epoch(state), seed)
    is_last_block = state.upgrade and not audits.pending
    return _advance_cases(replace(state, audits=audits), config, state.epoch, seed) if is_last_block else audits
