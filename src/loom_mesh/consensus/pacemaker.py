"""When the views of one epoch open and expire. It decides which vote a node tries next, and `Voter` whether it may.

Local timers open the views of a round. After the last, the node signs a timeout, but can still finish any view.
"""

import math
from collections.abc import Callable

from loom_mesh.chain.thresholds import VIEWS_PER_ROUND, compute_quorum
from loom_mesh.consensus.aggregator_choice import AggregatorChoice
from loom_mesh.consensus.effects import ViewEntered
from loom_mesh.consensus.proposals import ProposalTable
from loom_mesh.consensus.voter import Voter
from loom_mesh.network.backoff import Backoff
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

TIMEOUT_BACKOFF = Backoff(max_exponent=12, growth=1.5)  # Per failed round, of this epoch or a recent one.
# The growth ends at this factor, or later if a phase and the spread then last less than these seconds together.
MAX_TIMEOUT_FACTOR, MAX_GROWN_SECONDS = 4, 10
PREPARE_PHASES, MIN_VOTE_PHASES = 4.5, 1.5
LEADER_SKEW_DELTAS = 1.5
LEADER_TIMER_FACTOR = 1.5  # Each node measures its own phases, and the next leader's may be this much longer.
# A lock's commit needs no leader, so a later view helps only nodes that have voted in one. That takes a proposal.
LOCK_PHASES, CONTESTED_LOCK_PHASES = 12, 2.5
# From the second block of view 0. A lock must arrive before the next proposal, so aggregators drop the votes earlier.
SPLIT_VOTE_PHASES, SPLIT_VIEW_PHASES = 1.25, 2
# From the parent's block until a template is overdue. The second leader goes first, since its proposal must travel.
TEMPLATE_PHASES, SECOND_LEADER_TEMPLATE_PHASES = 1.25, 0.5


class Pacemaker:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        voter: Voter,
        proposals: ProposalTable,
        aggregators: AggregatorChoice,
        on_view_expired: Callable[[], None],
    ) -> None:
        self._outbox, self._voter, self._proposals, self._aggregators = outbox, voter, proposals, aggregators
        self._timers, self._on_view_expired = Timers(outbox), on_view_expired
        self._view_time = self._block_time = outbox.time()  # When the view opened, and since when votes are possible.
        self._epoch_time, self._has_timer = outbox.time(), False
        self._leader_times: dict[int, float] = {}  # By view, when its leader opens it at the latest.
        # Timeouts that are too short for any leader would otherwise finalize only default blocks.
        self._timeout_exponent = aggregators.failed_round_count // 2
        self.local, self.view = local, voter.log.view
        self.is_ready = bool(voter.log.view or voter.log.lock)  # The view timer runs.
        self.held_share = 1.0  # Of the delta's parts, when the wait for them ended.
        self.min_commit_time = -math.inf  # No commit vote is cast earlier.
        registry = local.state.registry
        self.newcomer_count = len(set(registry).difference(*local.state.assignments[0].era.groups))
        self._needs_newcomers = self.newcomer_count > (len(registry) - compute_quorum(len(registry))) // 2

    def close(self) -> None:
        self._timers.close()

    def find_active_view(self) -> int | None:
        log = self._voter.log
        return self._proposals.find_active_view(log, log.view if self.is_awaiting_lock() else self.view)

    def is_awaiting_lock(self) -> bool:
        """Return whether this node has just voted in an earlier view than the open one."""
        log = self._voter.log
        return self._timers.is_scheduled("lock") and log.view == log.prepared_view < self.view

    def record_prepare_vote(self, on_lock_overdue: Callable[[], None]) -> None:
        """A late block, or one of two, may still get a quorum. A vote in the next view would prevent its commit."""

        def handle_expiry() -> None:
            if self._voter.log.prepared_view < self.view:
                on_lock_overdue()

        self._timers.cancel("lock")
        if self.view < VIEWS_PER_ROUND:
            seconds = max(MIN_VOTE_PHASES * self.get_phase_seconds(), self._get_delta_seconds())
            self._timers.schedule("lock", seconds, handle_expiry)

    def get_timeout_factor(self) -> float:
        exponent = self._timeout_exponent + self.view // VIEWS_PER_ROUND
        return TIMEOUT_BACKOFF.compute_delay(1, exponent, self._compute_max_factor())

    def _compute_max_factor(self) -> float:
        timing = self.local.timing
        seconds = timing.estimate_phase_seconds(len(self.local.state.registry)) + timing.spread_seconds
        return max(MAX_TIMEOUT_FACTOR, MAX_GROWN_SECONDS / seconds)

    def end_round(self, last_view: int) -> None:
        """If even the longest timeouts would not have saved the round, an outage has ended, and the growth restarts."""
        if self._outbox.time() > self.compute_stall_time(self._compute_max_factor()):
            self._timeout_exponent = -((last_view + 1) // VIEWS_PER_ROUND)

    def compute_stall_time(self, factor: float = 1.0) -> float:
        """Return when the open view is overdue."""
        return self._compute_deadline() + factor * self.local.progress.overdue_seconds

    def handle_delta_due(self, held_share: float) -> None:
        """No view expires until `restart_timer`."""
        self.is_ready, self.held_share = True, held_share
        self._view_time = self._block_time = math.inf

    def enable_timer(self, restarts_last_view: bool = False) -> None:
        if not self._has_timer or (restarts_last_view and self.view >= self._voter.log.last_view):
            self._has_timer = True
            self.restart_timer()

    def restart_timer(self) -> None:
        self._view_time = self._block_time = self._outbox.time()
        self.schedule_timeout()

    def open_view(self, view: int) -> None:
        self._view_time = self._outbox.time()
        if view != self.view and not self._timers.is_closed:
            self.view = view
            self._outbox.emit(ViewEntered(view))
            self._outbox.record_event("view_changed", epoch=self._voter.log.epoch, view=view)

    def record_block(self) -> None:
        """Votes in the active view are possible from now on."""
        self._block_time = self._outbox.time()

    def open_next_view(self, lacks_body: bool) -> None:
        """A node that lacks a block's body leaves its view early. The next leader may have voted, and stays."""
        view = self.view
        if lacks_body and view not in self._proposals.equivocated_views and self._block_time < math.inf:
            spread_seconds = self.get_timeout_factor() * self.local.timing.spread_seconds
            seconds = self._compute_vote_deadline(self.get_phase_seconds(), spread_seconds) - self._block_time
            self._leader_times[view + 1] = self._block_time + LEADER_TIMER_FACTOR * seconds
        self.open_view(view + 1)

    def schedule_timeout(self) -> None:
        # A proposal can precede its slices by a whole epoch, and those have their own deadlines.
        delay = self._compute_deadline() - self._outbox.time()
        if self.is_ready and self._has_timer and delay < math.inf:
            self._timers.cancel("view")
            self._timers.schedule("view", max(0, delay), self._on_view_expired)

    def get_phase_seconds(self) -> float:
        timing, node_count = self.local.timing, len(self.local.state.registry)
        return self.get_timeout_factor() * (timing.estimate_phase_seconds(node_count) + timing.hop_seconds)

    def _get_delta_seconds(self) -> float:
        """Return the planned time for a delta. The times at which nodes hold it scatter by about that much."""
        return self.local.plan.roofline_epoch_seconds * self.local.state.assignments[0].has_task

    def _compute_deadline(self) -> float:
        timing, factor, log = self.local.timing, self.get_timeout_factor(), self._voter.log
        phase_seconds, spread_seconds = self.get_phase_seconds(), factor * timing.spread_seconds
        active_view = self.find_active_view()
        start_time = self._view_time
        if self.view not in self._proposals.by_view and self.view not in self._proposals.rejected_views:
            start_time = max(start_time, self._leader_times.get(self.view, start_time))
        deadline = start_time + self._compute_proposal_seconds(phase_seconds, spread_seconds)
        has_block = self.view == log.lock_view or self.view in self._proposals.by_view
        if active_view == log.lock_view or (log.lock and active_view is None and has_block):
            is_contested = any(view > log.lock_view for view in self._proposals.by_view)
            phase_count = CONTESTED_LOCK_PHASES if is_contested else LOCK_PHASES
            lock_deadline = max(self._block_time, self.min_commit_time) + phase_count * phase_seconds
            return lock_deadline if has_block else max(deadline, lock_deadline)
        if self.view == active_view == 0 and self._proposals.is_first_view_split():
            return self._block_time + SPLIT_VIEW_PHASES * phase_seconds
        if active_view is None and not self.is_awaiting_lock():
            return deadline
        if self.view == active_view and self._proposals.find_proposal(self.view + 1):
            # The nodes that got this view's block too late have voted for that one, and a quorum may need them.
            return self._block_time + spread_seconds + MIN_VOTE_PHASES * phase_seconds
        return max(deadline, self._compute_vote_deadline(phase_seconds, spread_seconds))

    def _compute_vote_deadline(self, phase_seconds: float, spread_seconds: float) -> float:
        """Return when the lock on the active view's block is overdue."""
        if self._needs_newcomers:  # They request the data only once they have the proposal.
            byte_count = self.local.state.assignments[0].era.exchange.delta_inbound_bytes + self.local.plan.body_bytes
            spread_seconds += 2 * (phase_seconds + self.local.timing.estimate_transfer_seconds(byte_count))
        return self._block_time + 1.5 * spread_seconds + PREPARE_PHASES * phase_seconds

    def _compute_proposal_seconds(self, phase_seconds: float, spread_seconds: float) -> float:
        """Return how long the open view lasts without a block."""
        has_task = self.local.state.assignments[0].has_task
        if self.view in self._proposals.rejected_views:
            return 0.0
        if self.view == 0 and has_task and self.held_share:
            if self._proposals.template is None and self.held_share == 1:
                return self._compute_template_seconds(phase_seconds, spread_seconds)
            if self._proposals.template and self.held_share < 1:  # A vote in view 1 could split those for its block.
                return spread_seconds + PREPARE_PHASES * phase_seconds
        if self.held_share or not has_task:  # Without a task, each node's own timer ends the wait.
            if not 0 < self.view < VIEWS_PER_ROUND:
                return spread_seconds + phase_seconds
            # This leader's timer can be as late as the next one's is early, and its proposal needs a phase.
            skew_seconds = max(spread_seconds, LEADER_SKEW_DELTAS * self._get_delta_seconds())
            may_await_lock = self._proposals.template or self.view - 1 in self._proposals.by_view
            return skew_seconds + (2 if may_await_lock else 1) * phase_seconds
        # The mesh has just started or resumed, so a proposal may need new paths through NAT.
        is_mostly_public = 2 * len(self._aggregators.relays) > len(self.local.state.registry)
        return spread_seconds / 10 + (1 if is_mostly_public else 2.5) * phase_seconds

    def _compute_template_seconds(self, phase_seconds: float, spread_seconds: float) -> float:
        """Return how long a node with the whole delta awaits the template."""
        if not self._proposals.is_template_due or self._view_time == math.inf:
            return max(spread_seconds, phase_seconds)  # The leader signs it once the first parts travel.
        is_second_leader = self.local.state.assignments[0].get_leader(1) == self.local.node_id
        phase_count = SECOND_LEADER_TEMPLATE_PHASES if is_second_leader else TEMPLATE_PHASES
        return max(0, self._epoch_time + phase_count * phase_seconds - self._view_time)
