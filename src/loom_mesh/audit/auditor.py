"""Works through the cases of updates that the chain assigns to this node, one at a time.

They run at low priority, unless cases queue up or earlier auditors have missed their deadline.
"""

from msgspec.structs import replace

from loom_mesh.audit.replay import replay_case
from loom_mesh.chain.audit_cases import SAMPLING_DELAY_EPOCHS, is_refuted_by_alarm
from loom_mesh.chain.audit_records import AuditCase
from loom_mesh.chain.records import Forgery, Mismatch, Operation, Topic, Verdict, list_merged_groups
from loom_mesh.chain.result_proofs import lacks_commitment
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.learning.interface import Learner, TaskCancelledError
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive

RETRY_EPOCHS = 4  # After the first failure to replay a case. Each further one doubles the delay.


class Auditor:
    def __init__(self, outbox: Outbox, local: LocalState, learner: Learner, archive: Archive) -> None:
        self._outbox, self._local, self._learner, self._archive = outbox, local, learner, archive
        self._attestations: list[Forgery] = []
        # Both by epoch and group.
        self._verdicts: dict[tuple[int, int], Verdict] = {}
        self._retries: dict[tuple[int, int], tuple[int, int]] = {}  # The epoch of the next attempt, and the next delay.
        self._is_running = self._is_stopped = self._is_late = False

    def stop(self) -> None:
        self._is_stopped = True

    def handle_finalization(self, local: LocalState, attestations: list[Forgery]) -> list[Operation]:
        """Return the verdicts, evidence and missing commitments to submit. `attestations` are the previous epoch's."""
        self._local, audits = local, local.state.audits
        by_result = {(item.attestation.topic, item.statement): item for item in (*self._attestations, *attestations)}
        self._attestations = [item for (topic, _), item in by_result.items() if self._can_be_refuted(topic)]
        keys = {(case.epoch, case.group) for case in audits.pending if not case.merge_role}
        self._verdicts = {key: verdict for key, verdict in self._verdicts.items() if key in keys}
        self._retries = {key: retry for key, retry in self._retries.items() if key in keys}
        self._start_next_case()
        evidence = (item for case in audits.alarms for item in self._attestations if is_refuted_by_alarm(item, case))
        topics = ((item, item.attestation.topic) for item in attestations if not item.attestation.topic.index)
        commitments = (item for item, topic in topics if lacks_commitment(local.state, topic.epoch, topic.group))
        return [*self._verdicts.values(), *evidence, *commitments]

    def _can_be_refuted(self, topic: Topic) -> bool:
        state = self._local.state
        run_epochs = 0 if topic.index else self._local.config.audit_run_epochs
        is_unsampled = topic.epoch + run_epochs >= state.epoch - SAMPLING_DELAY_EPOCHS
        return is_unsampled or any(
            (case.merge_role, case.group) == (topic.index, topic.group) and topic.epoch in case.epochs
            for case in (*state.audits.alarms, *state.audits.pending)
        )

    def _list_own_cases(self) -> dict[tuple[int, int], AuditCase]:
        pending = (case for case in self._local.state.audits.pending if not (case.merge_role or self._is_stopped))
        return {(case.epoch, case.group): case for case in pending if self._local.node_id in case.auditors}

    def _replay_merged_updates(self, case: AuditCase, queue: JobQueue) -> Mismatch | None:
        """Nothing depends on the tasks after the last merged update, and their data may be unreadable."""

        def is_cancelled() -> bool:
            must_restart = self._is_late and queue is JobQueue.AUDIT
            return must_restart or (case.epoch, case.group) not in self._list_own_cases()

        for epoch in reversed(case.epochs):
            if case.group in list_merged_groups(self._archive.read_entry(epoch).manifest):
                return replay_case(self._archive, self._learner, replace(case, epoch=epoch), is_cancelled)
        return None

    def _start_next_case(self) -> None:
        delayed = {key for key, (epoch, _) in self._retries.items() if epoch > self._local.state.epoch}
        cases = [item for item in self._list_own_cases().items() if item[0] not in self._verdicts.keys() | delayed]
        node_id, self._is_late = self._local.node_id, len(cases) > 1 or any(case.draw_count > 1 for _, case in cases)
        if self._is_running or not cases or node_id is None:
            return
        (key, case), queue = cases[0], JobQueue.LATE_AUDIT if self._is_late else JobQueue.AUDIT

        def run_job() -> Verdict | str | None:
            try:
                mismatch = self._replay_merged_updates(case, queue)
            except TaskCancelledError:
                return None
            except (ChainError, DataError, DataUnavailableError) as error:
                return str(error)
            return Verdict(node_id, case.epoch, case.group, mismatch, b"")

        def handle_result(result: Verdict | str | None) -> None:
            self._is_running = False
            if isinstance(result, Verdict):
                self._verdicts[key] = self._local.sign_operation(result)
            elif result is not None:
                self._outbox.record_event("audit_error", epoch=case.epoch, group=case.group, reason=result)
                _, delay_epochs = self._retries.get(key, (0, RETRY_EPOCHS))
                self._retries[key] = self._local.state.epoch + delay_epochs, 2 * delay_epochs
            self._start_next_case()

        self._is_running = True
        self._outbox.submit_job(queue, run_job, handle_result)
