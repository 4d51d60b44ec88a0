"""Works through the audit cases that the chain assigns to this node, one at a time and at low priority."""

from loom_mesh.audit.replay import replay_case
from loom_mesh.chain.records import Forgery, Operation, Verdict
from loom_mesh.chain.state import AuditCase
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.learning.interface import TaskCancelledError
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.storage.archive import Archive


class Auditor:
    def __init__(self, context: NodeContext, environment: Environment, archive: Archive) -> None:
        self._context, self._environment, self._archive = context, environment, archive
        # Both by epoch and group. A verdict is None if this node could not replay the update.
        self._verdicts: dict[tuple[int, int], Verdict | None] = {}
        self._attestations: dict[tuple[int, int], Forgery] = {}
        self._is_running = self._is_stopped = False

    def stop(self) -> None:
        self._is_stopped = True

    def handle_finalization(self, attestations: list[Forgery]) -> list[Operation]:
        """Return the verdicts and evidence to submit. `attestations` are those of the previous epoch's updates."""
        audits = self._context.state.audits
        alarms = {(case.epoch, case.group) for case in audits.alarms}
        cases = alarms | {(case.epoch, case.group) for case in audits.pending}
        self._attestations |= {
            (item.attestation.topic.epoch, item.attestation.topic.group): item for item in attestations
        }
        self._attestations = {key: item for key, item in self._attestations.items() if key in cases}
        self._verdicts = {key: verdict for key, verdict in self._verdicts.items() if key in cases}
        self._start_next_case()
        evidence = [item for key, item in self._attestations.items() if key in alarms]
        return [*filter(None, self._verdicts.values()), *evidence]

    def _list_own_cases(self) -> dict[tuple[int, int], AuditCase]:
        pending = () if self._is_stopped else self._context.state.audits.pending
        return {(case.epoch, case.group): case for case in pending if self._context.node_id in case.auditors}

    def _start_next_case(self) -> None:
        cases = [item for item in self._list_own_cases().items() if item[0] not in self._verdicts]
        node_id = self._context.node_id
        if self._is_running or not cases or node_id is None:
            return
        key, case = cases[0]

        def run_job() -> bool | None:
            try:
                return replay_case(
                    self._archive, self._environment.learner, case, lambda: key not in self._list_own_cases()
                )
            except (ChainError, TaskCancelledError):
                return None

        def handle_result(is_valid: bool | None) -> None:
            self._is_running = False
            verdict = Verdict(node_id, case.epoch, case.group, bool(is_valid), b"")
            self._verdicts[key] = None if is_valid is None else self._context.sign_operation(verdict)

        self._is_running = True
        self._environment.jobs.submit_job(JobQueue.AUDIT, run_job, handle_result)
