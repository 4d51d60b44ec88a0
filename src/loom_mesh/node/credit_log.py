"""Remembers the epochs in which this node earned no credit, each with the reason."""

import math
from collections import defaultdict
from collections.abc import Mapping

from loom_mesh.chain.credit import MAX_OMITTED_EPOCHS
from loom_mesh.chain.credit_status import get_credit_status, iterate_credited_updates
from loom_mesh.chain.epoch_records import MergedEpoch
from loom_mesh.chain.records import Commitment, Record
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState

MAX_REFUSAL_COUNT = 256
_NO_RECEIPT_REASON = "no receipt that lists this node has reached the chain"
_NO_TASK_REASON = "this node did not run the task: it was offline, behind, too slow or without data, or had just joined"
_NO_RECORD_REASON = "this node has no result of the task: it was offline or behind, or a restart lost the result"


class StoredCreditLog(Record, frozen=True):
    state_epoch: int
    first_epoch: int
    judged_epoch: int
    refusals: dict[str, list[int]]  # The epochs of each reason.
    open_reasons: dict[str, list[int]]
    unknown_epochs: list[int]
    credited_epochs: list[int]


def _group_by_reason(reasons: Mapping[int, str]) -> dict[str, list[int]]:
    epochs = defaultdict(list)
    for epoch, reason in reasons.items():
        epochs[reason].append(epoch)
    return dict(epochs)


def _index_by_epoch(epochs: Mapping[str, list[int]]) -> dict[int, str]:
    return dict(sorted((epoch, reason) for reason, items in epochs.items() for epoch in items))


class CreditLog:
    def __init__(self, state: ChainState, node_id: int | None, pipeline_depth: int) -> None:
        self.refusals: dict[int, str] = {}  # By epoch, the latest ones.
        self.unknown_epochs: list[int] = []
        self.first_epoch = state.epoch + 1  # From here on, `refusals` and `unknown_epochs` are complete.
        self._judged_epoch, self._delay_epochs = state.epoch, pipeline_depth + 2
        self._previous = state, node_id
        self._first_observed_epoch = math.inf  # No other process with this key has run a task from this epoch on.
        self._first_live_epoch = math.inf  # The same bound without the stored vote log, which a backup can revert.
        self._results: dict[int, Commitment | None] = {}  # By epoch. None if the sketch was not comparable.
        self._open_reasons: dict[int, str] = {}  # By epoch whose credit can still change.
        self._credited_epochs: set[int] = set()  # Not judged yet. A snapshot can skip the states that show the credit.

    def export_reasons(self) -> StoredCreditLog:
        return StoredCreditLog(
            self._previous[0].epoch,
            self.first_epoch,
            self._judged_epoch,
            _group_by_reason(self.refusals),
            _group_by_reason(self._open_reasons),
            list(self.unknown_epochs),
            list(self._credited_epochs),
        )

    def restore_reasons(self, stored: StoredCreditLog) -> None:
        """Continue the log of an earlier process. A block that neither has seen can have credited any open epoch."""
        state, node_id = self._previous
        self.first_epoch, self.refusals = stored.first_epoch, _index_by_epoch(stored.refusals)
        self.unknown_epochs, open_reasons = list(stored.unknown_epochs), _index_by_epoch(stored.open_reasons)
        if stored.state_epoch + 1 >= state.epoch:
            self._judged_epoch, self._open_reasons = stored.judged_epoch, open_reasons
            self._credited_epochs = set(stored.credited_epochs)
        else:
            self.refusals = {epoch: reason for epoch, reason in self.refusals.items() if epoch not in open_reasons}
            unjudged_epochs = range(stored.judged_epoch + 1, state.epoch + 1)
            self.unknown_epochs += [
                epoch for epoch in (*open_reasons, *unjudged_epochs) if epoch not in stored.credited_epochs
            ]
        self.handle_finalization(state, node_id)

    def record_result(self, epoch: int, commitment: Commitment | None) -> None:
        self._results[epoch] = commitment
        if self._open_reasons.get(epoch) == _NO_TASK_REASON:
            self._open_reasons[epoch] = self._explain_result(epoch)
            if epoch in self.refusals:
                self.refusals[epoch] = self._open_reasons[epoch]

    def limit_earlier_tasks(self, epoch: int) -> None:
        """No earlier process with this key has finalized a block after `epoch`."""
        self._first_observed_epoch = min(self._first_observed_epoch, epoch + self._delay_epochs)

    def record_live_epoch(self, epoch: int) -> None:
        """This process has finalized `epoch` together with its peers."""
        self.limit_earlier_tasks(epoch)
        self._first_live_epoch = min(self._first_live_epoch, epoch + self._delay_epochs)

    def handle_finalization(self, state: ChainState, node_id: int | None) -> None:
        has_unseen_credit = self._count_unseen_credit(state, node_id) > 0
        self._previous = state, node_id
        if node_id is None:
            self._judged_epoch = state.epoch
            return
        due_epochs = range(self._judged_epoch + 1, state.epoch + 1 - self._delay_epochs)
        if len(due_epochs) > MAX_REFUSAL_COUNT:
            self.first_epoch = due_epochs[-MAX_REFUSAL_COUNT]
        for epoch in due_epochs[-MAX_REFUSAL_COUNT:]:
            self._judged_epoch, merged = epoch, state.find_merged_epoch(epoch)
            if epoch in self._credited_epochs:
                continue
            if merged is None:  # A snapshot skipped it.
                self._open_reasons[epoch] = _NO_RECEIPT_REASON if epoch in self._results else _NO_TASK_REASON
            elif merged.assignment.has_task:
                self._open_reasons[epoch] = self._explain_refusal(state, merged, node_id)
        epochs = range(self._judged_epoch + 1, state.epoch + 1)
        self._credited_epochs = {epoch for epoch in epochs if get_credit_status(state, epoch, node_id) == "credited"}
        for epoch, reason in list(self._open_reasons.items()):
            status = get_credit_status(state, epoch, node_id)
            may_have_result = reason != _NO_TASK_REASON or epoch < self._first_observed_epoch
            is_closed = status is None and state.epoch - epoch > MAX_OMITTED_EPOCHS
            if status in ("credited", "pending"):
                self.refusals.pop(epoch, None)
            elif is_closed and has_unseen_credit and may_have_result:
                self.refusals.pop(epoch, None)
                self.unknown_epochs.append(epoch)
            elif reason == _NO_TASK_REASON and epoch < self._first_live_epoch:
                self.refusals[epoch] = _NO_RECORD_REASON
            else:
                self.refusals[epoch] = reason
            if status == "credited" or is_closed:
                del self._open_reasons[epoch]
        if len(listed_epochs := sorted([*self.refusals, *self.unknown_epochs])) > MAX_REFUSAL_COUNT:
            self.first_epoch = max(self.first_epoch, listed_epochs[-MAX_REFUSAL_COUNT])
        self.refusals = {epoch: reason for epoch, reason in sorted(self.refusals.items()) if epoch >= self.first_epoch}
        self.unknown_epochs = [epoch for epoch in self.unknown_epochs if epoch >= self.first_epoch]
        self._results = {key: item for key, item in self._results.items() if state.epoch - key < RECENT_EPOCH_COUNT}

    def _count_unseen_credit(self, state: ChainState, node_id: int | None) -> int:
        """Return the credit since the previous state whose epochs `state` does not show."""
        previous, previous_id = self._previous
        if state.epoch == previous.epoch + 1 or node_id is None:
            return 0
        epochs = {epoch for epoch, member in iterate_credited_updates(state) if member == node_id}
        epochs -= {epoch for epoch, member in iterate_credited_updates(previous) if member == previous_id}
        return state.credits[node_id] - (0 if previous_id is None else previous.credits[previous_id]) - len(epochs)

    def _explain_refusal(self, state: ChainState, merged: MergedEpoch, node_id: int) -> str:
        assignment = merged.assignment
        if node_id in state.banned:
            return "this node is banned"
        if node_id not in assignment.registry or assignment.find_group(node_id) is None:
            return "this node was not registered: it had not joined yet, had left, or was evicted for absence"
        return self._explain_result(assignment.epoch) if assignment.epoch in self._results else _NO_TASK_REASON

    def _explain_result(self, epoch: int) -> str:
        """A block can merge an update without its commitment, so only a credit period shows that it was merged."""
        state, node_id = self._previous
        merged = state.find_merged_epoch(epoch)
        if merged is None or node_id is None or (group := merged.assignment.find_group(node_id)) is None:
            return _NO_RECEIPT_REASON
        if get_credit_status(state, epoch, node_id) is None:
            return f"the update of group {group} was not merged, nor was a later one that builds on it"
        if (commitment := merged.commitments[group]) and self._results[epoch] not in (None, commitment):
            return "this node's result differs from its group's; check the hardware with `loom doctor`"
        return _NO_RECEIPT_REASON
