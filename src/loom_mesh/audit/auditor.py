"""Works through the cases of updates that the chain assigns to this node, one at a time.

They run at low priority, unless cases queue up or earlier auditors have missed their deadline. Each job replays one
task, so a change of the priority loses no progress.
"""

from collections.abc import Callable, Iterator

from msgspec.structs import replace

from loom_mesh.audit.missing_bases import MissingBases, find_missing_bases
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

RETRY_EPOCHS, MAX_RETRY_EPOCHS = 4, 16  # After unreadable training data. Each further failure doubles the delay.


class Auditor:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        learner: Learner,
        archive: Archive,
        request_epoch: Callable[[int, bool], None],
        request_snapshot: Callable[[int], None],
    ) -> None:
        """The callbacks download an entry, with its delta if asked, or a snapshot. Each block repeats the calls."""
        self._outbox, self._local, self._learner, self._archive = outbox, local, learner, archive
        self._request_epoch, self._request_snapshot = request_epoch, request_snapshot
        self._attestations: list[Forgery] = []
        # Both by epoch and group.
        self._verdicts: dict[tuple[int, int], Verdict] = {}
        self._retries: dict[tuple[int, int], tuple[int, int]] = {}  # The epoch of the next attempt, and the next delay.
        self._is_running = self._is_stopped = False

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

    def _replay_merged_updates(self, case: AuditCase) -> Iterator[Mismatch | MissingBases | None]:
        """Nothing depends on the tasks after the last merged update, and their data may be unreadable."""
        if missing := find_missing_bases(self._archive, self._local.state, case):
            yield missing
        for epoch in reversed(case.epochs):
            if case.group in list_merged_groups(self._archive.read_entry(epoch).manifest):
                merged = replace(case, epoch=epoch)
                yield from replay_case(self._archive, self._learner, merged, lambda: self._is_cancelled(case))
                return

    def _is_cancelled(self, case: AuditCase) -> bool:
        return (case.epoch, case.group) not in self._list_own_cases()

    def _list_due_cases(self) -> list[AuditCase]:
        delayed = {key for key, (epoch, _) in self._retries.items() if epoch > self._local.state.epoch}
        return [case for key, case in self._list_own_cases().items() if key not in self._verdicts.keys() | delayed]

    def _start_next_case(self) -> None:
        if not self._is_running and (cases := self._list_due_cases()):
            self._submit_step(cases[0], self._replay_merged_updates(cases[0]))

    def _submit_step(self, case: AuditCase, steps: Iterator[Mismatch | MissingBases | None]) -> None:
        def run_job() -> Mismatch | MissingBases | Exception | None:
            try:
                return next(steps)
            except (StopIteration, TaskCancelledError, ChainError, DataError, DataUnavailableError) as error:
                return error.with_traceback(None)

        def handle_result(result: Mismatch | MissingBases | Exception | None) -> None:
            self._is_running, node_id = False, self._local.node_id
            if node_id is None or self._is_cancelled(case) or isinstance(result, TaskCancelledError):
                pass
            elif result is None:
                self._submit_step(case, steps)
            elif isinstance(result, Mismatch | StopIteration):
                mismatch = result if isinstance(result, Mismatch) else None
                verdict = Verdict(node_id, case.epoch, case.group, mismatch, b"")
                self._verdicts[case.epoch, case.group] = self._local.sign_operation(verdict)
            elif isinstance(result, MissingBases):
                self._request_bases(case, result)
            else:
                self._handle_error(case, result)
            self._start_next_case()

        cases, self._is_running = self._list_due_cases(), True
        is_late = len(cases) > 1 or any(item.draw_count > 1 for item in cases)
        self._outbox.submit_job(JobQueue.LATE_AUDIT if is_late else JobQueue.AUDIT, run_job, handle_result)

    def _request_bases(self, case: AuditCase, missing: MissingBases) -> None:
        for epochs, needs_delta in ((missing.entry_epochs, False), (missing.delta_epochs, True)):
            for epoch in epochs:
                self._request_epoch(epoch, needs_delta)
        if missing.snapshot_epoch:
            self._request_snapshot(missing.snapshot_epoch)
        _, delay_epochs = self._retries.get((case.epoch, case.group), (0, RETRY_EPOCHS))
        self._retries[case.epoch, case.group] = self._local.state.epoch + 1, delay_epochs

    def _handle_error(self, case: AuditCase, error: Exception) -> None:
        key, epoch = (case.epoch, case.group), self._local.state.epoch
        _, delay_epochs = self._retries.get(key, (0, RETRY_EPOCHS))
        if key not in self._retries or not isinstance(error, ChainError):
            self._outbox.record_event("audit_error", epoch=case.epoch, group=case.group, reason=str(error))
        if isinstance(error, ChainError):
            self._request_bases(case, MissingBases([], [error.epoch], None))
        else:
            self._retries[key] = epoch + delay_epochs, min(2 * delay_epochs, MAX_RETRY_EPOCHS)
