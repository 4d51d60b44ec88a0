"""Explains a node's state: its phase, why finalization stalls, and whether the volunteer must act."""

from collections.abc import Iterable

from loom_mesh.api.status import DATA_ADVICE, STALL_EPOCH_COUNT, NodeStatus, Phase, explain_missing_task
from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.inherited_credit import InheritedCredit, has_inherited_tasks
from loom_mesh.chain.records import AdoptWeights, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.consensus.hotstuff import Consensus
from loom_mesh.learning.interface import Update
from loom_mesh.membership.late_proofs import list_open_epochs
from loom_mesh.membership.registration import explain_refused_admission
from loom_mesh.network.interface import Transport
from loom_mesh.node.credit_log import CreditLog, StoredCreditLog
from loom_mesh.node.environment import NodeSettings
from loom_mesh.node.store_writer import StoreWriter
from loom_mesh.node.vote_store import FIRST_START_ADVICE, MOVE_ADVICE, VoteStore
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.catch_up.weights import WeightSync

CREDIT_LOG_KEY = "credit_log"
_NONCE_REASON = "this node has no vote log, and votes once a block holds its nonce; until then, restore no other node"
SILENT_STALL_SHARE = 0.75  # Polls back off during a stall, so a shorter silence is usual.
PUBLIC_NODE_ADVICE = (
    "no registered public node answers; start one of them, or start any node with --advertise and name it with "
    "--peer KEY@HOST:PORT on the others"
)
_DOWNLOAD_ADVICE = "Keep the node running; if the delay lasts, start a node that has this data, or name one with --peer"
_QUORUM_ADVICE = (
    "Keep the node running. The run resumes only when enough nodes return, so have the stopped ones started; if they "
    "are lost, the operator continues it with `loom migrate`"
)
_AGGREGATION_ADVICE = (
    "Keep the node running. If the delay lasts, check `loom status` on the others, first on each public node, since "
    "those collect the votes; to replace one, start any node with --advertise and name it with --peer KEY@HOST:PORT"
)


class StatusReporter:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        transport: Transport,
        settings: NodeSettings,
        ledger: Ledger,
        votes: VoteStore,
        weights: WeightSync,
        writer: StoreWriter,
        archive: Archive,
    ) -> None:
        self._outbox, self.local, self._transport = outbox, local, transport
        self._storage_error: str | None = None  # The latest failed write since the last finalization.
        self._settings, self._ledger, self._votes, self._weights = settings, ledger, votes, weights
        self._credit_log = CreditLog(local.state, local.node_id, local.config.pipeline_depth)
        self._writer, self._archive = writer, archive
        if log_epoch := votes.get_log_epoch():
            self._credit_log.limit_earlier_tasks(max(ledger.state.epoch, log_epoch))
        self._credit_state = local.state
        self._late_epochs: set[int] = set()  # Late proofs have credited them.
        self.is_awaiting_history = False  # The core sets it.
        self.missing_adoption: AdoptWeights | None = None  # The core sets it.
        self.inherited_credit: InheritedCredit | None = None  # The core sets it.
        self.upgrade_notice: str | None = None  # The runtime sets it.
        self._refusal_epoch: int | None = None  # The ledger's epoch when a peer last refused this key.
        self._sync_start = self._outbox.time(), local.state.epoch
        self._counters: dict[str, tuple[int, float]] = {}  # By name: the value, and when a status first saw it.

    def restore_credit_log(self, result_epochs: Iterable[int]) -> None:
        for epoch in result_epochs:
            self._credit_log.record_result(epoch, None)
        if stored := self._archive.read_value(CREDIT_LOG_KEY, StoredCreditLog):
            self._credit_log.restore_reasons(stored)

    def record_task(self, epoch: int, update: Update | None) -> None:
        self._credit_log.record_result(epoch, create_commitment(update) if update else None)

    def record_credit(self, state: ChainState) -> None:
        self._late_epochs |= list_open_epochs(self.local, self._credit_state) - list_open_epochs(self.local, state)
        self._credit_state = state

    def record_storage_error(self, error: Exception) -> None:
        self._storage_error = str(error)
        self._outbox.record_event("storage_error", reason=self._storage_error)

    def record_refusal(self) -> None:
        self._refusal_epoch = self._ledger.state.epoch

    def handle_finalization(self, local: LocalState, is_live: bool) -> None:
        self.local, self._storage_error = local, None
        tip_epoch = self.local.state.epoch
        self.record_credit(local.state)
        self._credit_log.handle_finalization(self.local.state, self.local.node_id)
        self._writer.defer_values({CREDIT_LOG_KEY: self._credit_log.export_reasons()})
        if is_live:
            self._credit_log.record_live_epoch(tip_epoch)
        if self._ledger.state.epoch == tip_epoch:
            self._sync_start = self._outbox.time(), tip_epoch

    def build_status(
        self,
        consensus: Consensus | None,
        is_training: bool,
        idle_seconds: float,
        payload_bytes: int,
        is_current: bool,
        data_error: str | None,
    ) -> NodeStatus:
        local, state, node_id = self.local, self.local.state, self.local.node_id
        view = consensus.view if consensus else 0
        target_epoch = max(self._ledger.state.epoch, self._ledger.reported_epoch)
        phase = self._get_phase(consensus, is_training)
        synced_count, sync_seconds = state.epoch - self._sync_start[1], self._outbox.time() - self._sync_start[0]
        has_eta = phase == "syncing" and synced_count > 0 and state.epoch >= self._ledger.first_epoch
        stall_reason = self._explain_stall(phase, consensus, idle_seconds, data_error)
        vote_count, quorum = consensus.count_votes() if consensus else 0, compute_quorum(len(state.registry))
        if stall_reason and vote_count >= quorum and not (consensus and consensus.commit_certificate):
            vote_count = 0  # That quorum completed an earlier phase than the stalled one.
        refusals = {key: reason for key, reason in self._credit_log.refusals.items() if key not in self._late_epochs}
        return NodeStatus(
            name=self._settings.name if node_id is None else state.accounts[node_id].identity.name,
            node_id=node_id,
            public_key=local.key.public_key.hex(),
            run_id=local.run_id.hex(),
            phase=phase,
            finalized_epoch=state.epoch,
            finalized_hash=state.block_hash.hex(),
            is_caught_up=is_current,
            is_registered=node_id in state.registry,
            registry_size=len(state.registry),
            group=state.assignments[0].find_group(node_id),
            view=view,
            leader_id=state.assignments[0].get_leader(view),
            votes_held=vote_count,
            votes_needed=quorum,
            stall_reason=stall_reason,
            seconds_since_finalization=idle_seconds,
            sync_target_epoch=target_epoch,
            sync_eta_seconds=(target_epoch - state.epoch) * sync_seconds / synced_count if has_eta else None,
            epoch_traffic_bytes=self._transport.budget.count_window_bytes(),
            traffic_cap_bytes=local.plan.traffic_cap_bytes,
            sent_bytes=self._transport.sent_bytes,
            received_bytes=self._transport.received_bytes,
            payload_bytes=payload_bytes,
            credit=self._get_credit(),
            network=self._transport.get_network_status(),
            credit_refusals={} if phase == "syncing" else refusals,
            first_listed_epoch=None if phase == "syncing" else self._credit_log.first_epoch,
            unknown_credit_epochs=list(self._credit_log.unknown_epochs),
            is_window_extended=state.is_finished or self._transport.budget.is_extended(),
            pending_audit_count=len(state.audits.pending),
            dropped_audit_count=state.audits.dropped_count,
            abandoned_audit_epochs=state.audits.abandoned_epochs,
            inherited_audit_alarms=tuple(local.rules.genesis.describe_inherited_alarms()),
            audit_alarm_epochs=[case.epoch for case in state.audits.alarms],
            has_task=state.assignments[0].has_task,
            no_task_reason=explain_missing_task(state.assignments[0]),
            epoch_seconds=local.timing.epoch_seconds,
            upgrade_notice=self.upgrade_notice,
        )

    def _get_credit(self) -> int:
        state = self._credit_state
        if self.inherited_credit and has_inherited_tasks(state):
            state = self.inherited_credit.add_credit(state)
        if self.local.node_id is not None:
            return state.credits[self.local.node_id]
        account = state.find_expired_account(hash_public_key(self.local.key.public_key))
        return account.credit if account else 0

    def _get_phase(self, consensus: Consensus | None, is_training: bool) -> Phase:
        state, node_id = self.local.state, self.local.node_id
        if state.is_finished:
            return "finished" if self._ledger.tip_epoch >= 0 else "syncing"
        if state.is_banned_key(self.local.key.public_key):  # In a successor, such a key has no account.
            return "banned"
        if consensus is None or not self._ledger.is_caught_up:
            return "syncing"
        if node_id not in state.registry:
            return "registering"
        return "training" if is_training else "voting" if consensus.has_proposal() else "exchanging"

    def _measure_unchanged_seconds(self, name: str, value: int) -> float:
        now = self._outbox.time()
        if name not in self._counters or self._counters[name][0] != value:
            self._counters[name] = value, now
        return now - self._counters[name][1]

    def _explain_stall(
        self, phase: Phase, consensus: Consensus | None, idle_seconds: float, data_error: str | None
    ) -> str | None:
        local = self.local
        silent_seconds = self._measure_unchanged_seconds("received_bytes", self._transport.received_bytes)
        if self._ledger.state.epoch > local.state.epoch:
            idle_seconds = min(idle_seconds, self._weights.measure_idle_seconds())
        if self._storage_error:
            return f"a write to the data directory failed: {self._storage_error}"
        if self.is_awaiting_history and phase != "finished":
            return (
                "this node has lost its store, and votes again once it has fetched its old epochs, which too few nodes "
                "hold; until then, stop or restore no other node"
            )
        if phase == "registering" and (reason := explain_refused_admission(local, self._settings.ticket)):
            if not (self._settings.ticket or local.state.find_expired_account(hash_public_key(local.key.public_key))):
                return "this key is not in the registry and has no ticket, so the node only observes"
            return f"this node cannot join: {reason}; ask the run's operator"
        if phase == "banned":
            return "this node is banned; ask the run's operator"
        if phase == "finished":
            return None
        if idle_seconds < STALL_EPOCH_COUNT * local.timing.epoch_seconds:
            is_abstaining = phase not in ("syncing", "registering") and not self._votes.has_log()
            return _NONCE_REASON if is_abstaining else None
        if data_error:
            return f"this node cannot apply or vote on a block without the training data; {DATA_ADVICE}"
        if self._refusal_epoch == self._ledger.state.epoch:
            cause = ", or that its ticket or invitation is used, expired or revoked" if local.node_id is None else ""
            return f"a peer says that this node is banned{cause}; ask the run's operator"
        if self._votes.has_copied_log:
            return (
                "the store is a copy, so this node abstains until other nodes register it again; if none answers, "
                f"name one with --peer KEY@HOST:PORT. {MOVE_ADVICE}"
            )
        if not (self._ledger.certified_epoch or self._votes.has_log()) and local.node_id in local.state.registry:
            return (
                "this founder has no vote log, so it waits for a node that has the chain; if none answers, name one "
                "with --peer KEY@HOST:PORT" + ("" if self._ledger.trusted_epoch else f". Or, {FIRST_START_ADVICE}")
            )
        if self._transport.received_bytes == 0:
            return (
                "no peer has answered; check the peer addresses, the genesis and that UDP is not blocked, "
                "or name a running node with --peer KEY@HOST:PORT. If the operator has migrated or upgraded the run, "
                "follow it with `loom migrate --genesis URL --run-id ID`"
            )
        if silent_seconds > SILENT_STALL_SHARE * idle_seconds:
            advice = f". Otherwise {PUBLIC_NODE_ADVICE}" if self._lacks_public_node(0) else ", and otherwise wait"
            return f"no peer has answered recently; check whether this node's network is down{advice}"
        if self._lacks_public_node(SILENT_STALL_SHARE * idle_seconds):
            return PUBLIC_NODE_ADVICE
        cause, advice = self._explain_mesh_delay(phase, consensus, SILENT_STALL_SHARE * idle_seconds)
        if local.rules.genesis.predecessor and not self._ledger.state.epoch:
            advice = (
                "Keep the node running. This run continues an earlier one, and needs its founders: if the delay lasts, "
                "the operator must have them started, or choose others with `loom migrate --members`"
            )
        if local.node_id in local.state.registry and not self._votes.has_log():
            advice = "Keep the node running; if a third of the nodes lack vote logs, only `loom migrate` continues"
        return f"{cause}. {advice}"

    def _lacks_public_node(self, min_silent_seconds: float) -> bool:
        local, node_ids = self.local, self.local.state.roster.public_nodes
        keys = (local.get_peer(node_id).transport_key for node_id in node_ids)
        silent_seconds = min(map(self._transport.get_silent_seconds, keys), default=0)
        return local.node_id not in node_ids and silent_seconds > min_silent_seconds

    def _count_answering_members(self, max_silent_seconds: float) -> int:
        """Return a lower bound on the members that are online. Those of a large mesh never send to this node."""
        local = self.local
        return sum(
            node_id == local.node_id
            or self._transport.get_silent_seconds(local.get_peer(node_id).transport_key) <= max_silent_seconds
            for node_id in local.state.registry
        )

    def _explain_mesh_delay(
        self, phase: Phase, consensus: Consensus | None, max_silent_seconds: float
    ) -> tuple[str, str]:
        """Return the cause and the advice. Only a delay that depends on no absent node needs no action."""
        state = self.local.state
        if self._votes.has_stopped:
            cause = "this node is leaving, and casts no further vote while it hands over its last epochs"
            return cause, "Let it exit; if the run stays paused, start it again"
        if self.missing_adoption:
            return (
                f"epoch {state.epoch + 1} adopts the weights of epoch {self.missing_adoption.source_epoch}, which this "
                "node lacks; it downloads them or a later snapshot from its peers"
            ), _DOWNLOAD_ADVICE
        if consensus is None or (phase == "syncing" and self._ledger.reported_epoch > state.epoch):
            return f"peers are slow to send the chain after epoch {state.epoch}", _DOWNLOAD_ADVICE
        if consensus.commit_certificate:
            return f"epoch {state.epoch + 1} is finalized, but peers are slow to send its update", _DOWNLOAD_ADVICE
        if phase not in ("syncing", "registering") and not self._votes.may_sign(state.epoch + 1):
            if self._votes.has_log():
                cause = "this node votes once other members have confirmed that its vote log was not rolled back"
            else:
                cause = "the vote log was lost, so this node abstains until the others finalize its new registration"
            return cause, _QUORUM_ADVICE
        if phase == "training" and not consensus.has_timed_out:
            cause = f"the tasks take longer than usual, and epoch {state.epoch + 1} still waits for updates or votes"
            return cause, "No action is needed; keep the node running"
        node_count, quorum, epoch = len(state.registry), compute_quorum(len(state.registry)), state.epoch + 1
        if (answering_count := self._count_answering_members(max_silent_seconds)) >= quorum:
            cause = (
                f"{answering_count} of {node_count} nodes answer, but epoch {epoch} lacks a quorum of {quorum} votes"
            )
            return cause, _AGGREGATION_ADVICE
        cause = f"{quorum} nodes must be online, of the {node_count} registered, to agree on epoch {epoch}"
        advice = "If enough are online, check `loom status` on each public node, since those collect the votes"
        return f"too few volunteers answer: {cause}", f"{_QUORUM_ADVICE}. {advice}"
