"""Explains a node's state: its phase, why finalization stalls, and why work earned no credit."""

from typing import NamedTuple

from loom_mesh.api.status import NodeStatus, Phase
from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.credit import is_credit_on_schedule
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, MergedEpoch
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.gossip.context import NodeContext
from loom_mesh.learning.interface import Update
from loom_mesh.node.environment import NodeSettings
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.sync.ledger import Ledger

STALL_LATENCY_SHARE = 1.5
SILENT_STALL_SHARE = 0.75  # Polls back off during a stall, so a shorter silence is usual.


class _FinishedTask(NamedTuple):
    is_in_time: bool  # It was finished before its epoch was finalized.
    commitment: bytes


class StatusReporter:
    def __init__(self, context: NodeContext, settings: NodeSettings, ledger: Ledger, votes: VoteStore) -> None:
        self._context, self._settings, self._ledger, self._votes = context, settings, ledger, votes
        self._tasks: dict[int, _FinishedTask] = {}  # By epoch.
        self._sync_start = context.clock.time(), context.state.epoch
        self._counters: dict[str, tuple[int, float]] = {}  # By name: the value, and when a status first saw it.

    def record_task(self, epoch: int, update: Update) -> None:
        self._tasks[epoch] = _FinishedTask(epoch > self._context.state.epoch, create_commitment(update))

    def handle_finalization(self) -> None:
        tip_epoch = self._context.state.epoch
        self._tasks = {epoch: value for epoch, value in self._tasks.items() if tip_epoch - epoch < RECENT_EPOCH_COUNT}
        if self._ledger.state.epoch == tip_epoch:
            self._sync_start = self._context.clock.time(), tip_epoch

    def build_status(
        self, consensus: Consensus | None, is_training: bool, idle_seconds: float, payload_bytes: int
    ) -> NodeStatus:
        context, state, node_id = self._context, self._context.state, self._context.node_id
        view = consensus.log.view if consensus else 0
        target_epoch = max(self._ledger.state.epoch, self._ledger.reported_epoch)
        phase = self._get_phase(consensus, is_training)
        synced_count, sync_seconds = state.epoch - self._sync_start[1], context.clock.time() - self._sync_start[0]
        has_eta = phase == "syncing" and synced_count > 0 and not self._ledger.fetcher.subscriber.snapshot_epoch
        settled = [
            merged
            for merged in state.recent
            if phase != "syncing" and state.epoch - merged.assignment.epoch > context.config.pipeline_depth + 1
        ]
        refusals = {merged.assignment.epoch: self._explain_refusal(merged) for merged in settled}
        return NodeStatus(
            name=self._settings.name if node_id is None else state.accounts[node_id].identity.name,
            node_id=node_id,
            public_key=context.key.public_key.hex(),
            run_id=context.run_id.hex(),
            phase=phase,
            finalized_epoch=state.epoch,
            finalized_hash=state.block_hash.hex(),
            is_caught_up=phase != "syncing",
            is_registered=node_id in state.registry,
            registry_size=len(state.registry),
            group=state.assignments[0].find_group(node_id),
            view=view,
            leader_id=state.assignments[0].get_leader(view),
            votes_held=consensus.count_votes() if consensus else 0,
            votes_needed=compute_quorum(len(state.registry)),
            stall_reason=self._explain_stall(phase, consensus, idle_seconds),
            seconds_since_finalization=idle_seconds,
            sync_target_epoch=target_epoch,
            sync_eta_seconds=(target_epoch - state.epoch) * sync_seconds / synced_count if has_eta else None,
            epoch_traffic_bytes=context.transport.get_window_bytes(),
            traffic_cap_bytes=context.plan.traffic_cap_bytes,
            sent_bytes=context.transport.sent_bytes,
            received_bytes=context.transport.received_bytes,
            payload_bytes=payload_bytes,
            credit=0 if node_id is None else state.credits[node_id],
            credit_refusals={epoch: reason for epoch, reason in refusals.items() if reason},
            network=context.transport.get_network_status(),
            pending_audit_count=len(state.audits.pending),
            audit_alarm_epochs=[case.epoch for case in state.audits.alarms],
        )

    def _get_phase(self, consensus: Consensus | None, is_training: bool) -> Phase:
        state, node_id = self._context.state, self._context.node_id
        if state.is_finished:
            return "finished"
        if node_id in state.banned:
            return "banned"
        if consensus is None or not self._ledger.is_caught_up:
            return "syncing"
        if node_id not in state.registry:
            return "registering"
        return "training" if is_training else "voting" if consensus.has_proposal() else "exchanging"

    def _measure_unchanged_seconds(self, name: str, value: int) -> float:
        now = self._context.clock.time()
        if name not in self._counters or self._counters[name][0] != value:
            self._counters[name] = value, now
        return now - self._counters[name][1]

    def _explain_stall(self, phase: Phase, consensus: Consensus | None, idle_seconds: float) -> str | None:
        context = self._context
        silent_seconds = self._measure_unchanged_seconds("received_bytes", context.transport.received_bytes)
        if self._ledger.state.epoch > context.state.epoch:  # The download of blocks is progress too.
            idle_seconds = min(idle_seconds, self._measure_unchanged_seconds("epoch", self._ledger.state.epoch))
        if context.storage_error:
            return f"a write to the data directory failed: {context.storage_error}"
        if phase == "registering" and context.node_id is None and self._settings.ticket is None:
            return "this key is not in the registry and has no ticket, so the node only observes"
        if phase == "finished" or idle_seconds < STALL_LATENCY_SHARE * context.timing.latency_seconds:
            return None
        if context.transport.received_bytes == 0:
            return "no peer has answered; check the peer addresses, the genesis and that UDP is not blocked"
        if silent_seconds > SILENT_STALL_SHARE * idle_seconds:
            return "no peer has answered recently; either this node's network is down, or most peers are unreachable"
        if consensus is None or phase == "syncing":
            epoch = context.state.epoch
            if consensus is None or self._ledger.reported_epoch > epoch:
                return f"waiting for peers to supply the chain after epoch {epoch}"
            return f"too few peers have confirmed epoch {epoch}: {consensus.quorum} nodes must be running and reachable"
        epoch, view = consensus.log.epoch, consensus.log.view
        if consensus.commit_certificate:
            return f"epoch {epoch} is finalized; waiting for peers to supply its delta"
        if not self._votes.may_sign(epoch):
            return "the vote log was lost, so this node abstains until the others finalize its new registration"
        missing = "quorum" if consensus.has_proposal() else "proposal, and no quorum for the next view,"
        return f"no {missing} in view {view} of epoch {epoch}: {consensus.quorum} nodes must be reachable"

    def _explain_refusal(self, merged: MergedEpoch) -> str | None:
        node_id, assignment, epoch = self._context.node_id, merged.assignment, merged.assignment.epoch
        if node_id in self._context.state.banned:
            return "this node is banned"
        if node_id not in assignment.registry or (group := assignment.find_group(node_id)) is None:
            return "this node was not registered: it had not joined yet, had left, or was evicted for absence"
        if is_credit_on_schedule(self._context.state, epoch, node_id):
            return None
        if (commitment := merged.commitments[group]) is None:
            return f"the update of group {group} was not merged, nor was a later one that builds on it"
        if epoch not in self._tasks:
            return "this node did not run the task: it was offline, behind, or recomputing its group's residual"
        if self._tasks[epoch].commitment != commitment:
            return "this node's result differs from its group's; check the hardware with `loom doctor`"
        if not self._tasks[epoch].is_in_time:
            return "the task was finished after the epoch had been finalized"
        return "no receipt that lists this node has reached the chain yet"
