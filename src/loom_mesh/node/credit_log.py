"""Remembers the epochs in which this node earned no credit, each with the reason."""

from loom_mesh.chain.credit import MAX_OMITTED_EPOCHS, get_credit_status
from loom_mesh.chain.records import Commitment
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState, MergedEpoch

MAX_REFUSAL_COUNT = 256
_NO_RECEIPT_REASON = "no receipt that lists this node has reached the chain"
_NO_TASK_REASON = "this node did not run the task: it was offline, behind or too slow, or it had just joined"


class CreditLog:
    def __init__(self, start_epoch: int, pipeline_depth: int) -> None:
        self.refusals: dict[int, str] = {}  # By epoch, the latest ones.
        self._judged_epoch, self._delay_epochs = start_epoch, pipeline_depth + 2
        self._results: dict[int, Commitment | None] = {}  # By epoch. None if the sketch was not comparable.
        self._open_reasons: dict[int, str] = {}  # By epoch whose credit can still change.
        self._credited_epochs: set[int] = set()  # Not judged yet. A snapshot can skip the states that show the credit.

    def record_result(self, epoch: int, commitment: Commitment | None) -> None:
        self._results[epoch] = commitment
        if self._open_reasons.get(epoch) == _NO_TASK_REASON:
            self._open_reasons[epoch] = _NO_RECEIPT_REASON

    def handle_finalization(self, state: ChainState, node_id: int | None) -> None:
        if node_id is None:
            self._judged_epoch = state.epoch
            return
        previous_epoch = self._judged_epoch
        for epoch in range(previous_epoch + 1, state.epoch + 1 - self._delay_epochs)[-MAX_REFUSAL_COUNT:]:
            self._judged_epoch, merged = epoch, state.find_merged_epoch(epoch)
            if epoch in self._credited_epochs:
                continue
            if merged is None:  # A snapshot skipped it.
                self._open_reasons[epoch] = _NO_TASK_REASON
            elif merged.assignment.has_task:
                self._open_reasons[epoch] = self._explain_refusal(state, merged, node_id)
        epochs = range(self._judged_epoch + 1, state.epoch + 1)
        self._credited_epochs = {epoch for epoch in epochs if get_credit_status(state, epoch, node_id) == "credited"}
        for epoch, reason in list(self._open_reasons.items()):
            status = get_credit_status(state, epoch, node_id)
            if status in ("credited", "pending"):
                self.refusals.pop(epoch, None)
            elif status or epoch > previous_epoch or reason != _NO_RECEIPT_REASON:  # A snapshot can skip a receipt.
                self.refusals[epoch] = reason
            if status == "credited" or (status is None and state.epoch - epoch > MAX_OMITTED_EPOCHS):
                del self._open_reasons[epoch]
        self.refusals = dict(sorted(self.refusals.items())[-MAX_REFUSAL_COUNT:])
        self._results = {key: item for key, item in self._results.items() if state.epoch - key < RECENT_EPOCH_COUNT}

    def _explain_refusal(self, state: ChainState, merged: MergedEpoch, node_id: int) -> str:
        assignment = merged.assignment
        if node_id in state.banned:
            return "this node is banned"
        if node_id not in assignment.registry or (group := assignment.find_group(node_id)) is None:
            return "this node was not registered: it had not joined yet, had left, or was evicted for absence"
        if assignment.epoch not in self._results:
            return _NO_TASK_REASON
        if merged.commitments[group] is None:
            return f"the update of group {group} was not merged, nor was a later one that builds on it"
        if self._results[assignment.epoch] not in (None, merged.commitments[group]):
            return "this node's result differs from its group's; check the hardware with `loom doctor`"
        return _NO_RECEIPT_REASON
