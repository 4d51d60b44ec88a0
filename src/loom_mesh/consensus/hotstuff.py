"""HotStuff-2 (Malkhi and Nayak, 2023), run once per epoch by the registry of the parent block.

Rules:
1. The leader of a view proposes the block of its highest prepare certificate, or a new block if it knows none.
   In view 0 it first sends a template, from which each node with the complete delta derives the block by itself.
2. A node casts prepare votes in ascending views, at most one in each: for a block whose data it has verified and
   synced, and only if its lock is empty or on that block. Its lock is the highest prepare certificate that it has seen.
3. On a prepare certificate, it syncs the lock and casts a commit vote, unless it has voted in a later view.
4. A commit certificate finalizes the block.
5. A view without a valid block ends on a local timer, so a silent leader costs no bytes. If a view with one expires, or
   the last view of a round, the node signs a timeout but can still finish the view. A timeout certificate starts the
   next round. Slow data and a missing quorum therefore cost no further proposals or votes.

Safety: a commit certificate in view v means that more than a third of the registry, all honest, hold a lock of view v
or later before they vote in any later view. By induction every later prepare certificate is on the same block.
Timers decide only which vote a node tries next; the log decides whether it may.
"""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.records import Block, Certificate, Equivocation, Kind, Topic, hash_block
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.consensus.aggregator_choice import AggregatorChoice
from loom_mesh.consensus.effects import (
    AddBlock,
    ApplyHeldDelta,
    BuildBlock,
    CheckBlock,
    DeriveBlock,
    FetchBlock,
    SubmitOperation,
    ViewEntered,
    WriteVoteLog,
)
from loom_mesh.consensus.vote_log import VIEWS_PER_ROUND, VoteLog
from loom_mesh.network.messages import BlockTemplate, BroadcastMessage, Contribution, Proposal, ViewStatus
from loom_mesh.overlay.aggregation import Aggregation
from loom_mesh.overlay.broadcast import Broadcast, get_signed_content
from loom_mesh.overlay.effects import IgnoreSender, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

VOTE_KINDS = (Kind.PREPARE, Kind.COMMIT, Kind.TIMEOUT)
TIMEOUT_GROWTH = 1.5  # Per round.
MIN_DELAY_SECONDS = 0.001
MAX_TIMEOUT_EXPONENT = 12
MAX_NEWCOMER_SHARE = 0.08
MAX_FAILED_DELTA_COUNT = 2  # After this many valid blocks or rounds have failed, new blocks are empty.


@dataclass
class _HeldProposal:
    proposal: Proposal
    arrival_time: float
    is_rejected: bool


def verify_proposal(outbox: Outbox, local: LocalState, sender: int, proposal: Proposal | BlockTemplate) -> bool:
    """Check the leader's signature for an epoch that `local.state` assigns."""
    topic, digest = get_signed_content(proposal)
    leader = local.state.get_assignment(topic.epoch).get_leader(topic.index)
    is_valid = local.verifier.verify_vote([leader], topic, digest, proposal.signature)
    if not is_valid:
        outbox.emit(IgnoreSender(sender))
    return is_valid


class Consensus:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        log: VoteLog,
        broadcast: Broadcast,
        aggregators: AggregatorChoice,
        on_certificate: Callable[[Certificate], None],
    ) -> None:
        """`on_certificate` receives each new certificate. The owner may replace `local` when its timing changes."""
        self._outbox, self._broadcast, self._aggregators, self._on_certificate = (
            outbox,
            broadcast,
            aggregators,
            on_certificate,
        )
        self._registry, self._assignment = local.state.registry, local.state.assignments[0]
        self._timers = Timers(outbox)
        self._aggregations: dict[Topic, Aggregation] = {}
        self._proposals: dict[int, _HeldProposal] = {}
        self._prepared_views: set[int] = set()
        self._equivocated_views: set[int] = set()
        self._view_start_time = outbox.time()
        self._template: BlockTemplate | None = None
        self._derived_block: Block | None = None
        self._held_share = 1.0  # Of the delta's parts, when the wait for them ended.
        self.may_sign = self.has_timed_out = False
        self.local, self.log, self.view = local, log, log.view
        self.is_ready = bool(log.view or log.lock)  # The view timer runs.
        self.is_late = False  # Others began this round long ago, so a proposal in any of its views is followed at once.
        self.min_commit_time = -math.inf  # No commit vote is cast earlier.
        self.quorum = compute_quorum(len(self._registry))
        self.commit_certificate: Certificate | None = None

    def close(self) -> None:
        self._timers.close()
        for aggregation in self._aggregations.values():
            aggregation.close()

    def has_proposal(self) -> bool:
        return self._find_block(self.view) is not None

    def count_votes(self) -> int:
        return max((aggregation.count_votes() for aggregation in self._aggregations.values()), default=0)

    def enable_signing(self) -> None:
        if not self.may_sign:
            self.may_sign = True
            self._enter_view(self.view)

    def handle_delta_due(self, held_share: float) -> None:
        """The delta is complete or overdue: the leader proposes, and the others start their view timers."""
        if not self.is_ready:
            self.is_ready, self._held_share = True, held_share
            self._outbox.emit(ApplyHeldDelta(self._restart_view_timer))
            self._propose_block()

    def sign_template(self, epoch: int, body_digest: bytes, on_signed: Callable[[BlockTemplate], None]) -> None:
        """Sign at most one template for `epoch`, which is this one or the next."""
        if self.may_sign and self.log.template_epoch < epoch:
            beacon_signature = self.local.key.sign_message(build_beacon_message(self.local.run_id, epoch))
            template = BlockTemplate(epoch, beacon_signature, body_digest, b"")
            signed = replace(template, signature=self.local.sign_vote(*get_signed_content(template)))
            self._write_log(replace(self.log, template_epoch=epoch), functools.partial(on_signed, signed))

    def accept_template(self, template: BlockTemplate) -> None:
        """The leader of view 0 has signed `template`."""
        if self._template is None:
            self._template = template
            self._outbox.emit(DeriveBlock(template, self._accept_derived_block))
            self._propose_block()
        elif template != self._template:
            self._report_equivocation(self._template, template)

    def _accept_derived_block(self, block: Block) -> None:
        if self.log.view == 0 and self.local.rules.is_valid_header(self.local.state, block):
            self._derived_block = block
            if self._find_block(0) and not any(map(self._find_block, range(1, self.view + 1))):
                self._enter_view(0)

    def create_status(self) -> ViewStatus:
        return ViewStatus(
            self.log.epoch, self.log.view, max(self._proposals, default=-1), self.log.lock_view, bool(self._template)
        )

    def list_missing_messages(self, status: ViewStatus) -> list[BroadcastMessage]:
        """Return what this node knows of the epoch and the sender of `status` does not."""
        log = self.log
        is_behind = log.timeout_certificate and status.view <= log.timeout_certificate.topic.index
        messages = [
            log.timeout_certificate if is_behind else None,
            None if status.has_template or log.view else self._template,
            next(filter(None, map(self._find_proposal, range(self.view, status.proposal_view, -1))), None),
            log.lock if status.lock_view < log.lock_view else None,
        ]
        return [message for message in messages if message]

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        topic = contribution.topic
        if self._is_open(topic) and abs(topic.index - self.log.last_view) <= VIEWS_PER_ROUND:
            self._get_aggregation(topic.kind, topic.index).handle_contribution(sender, contribution)

    def handle_certificate(self, sender: int, certificate: Certificate) -> None:
        if not self._is_new_certificate(certificate.topic):
            return
        if self.local.verifier.verify_certificate(certificate, self._registry, self.quorum):
            self._accept_certificate(certificate, sender)
        else:
            self._outbox.emit(IgnoreSender(sender))

    def handle_proposal(self, sender: int, proposal: Proposal) -> None:
        known = self._proposals.get(proposal.view)
        if (
            not self._timers.is_closed
            and self.log.view <= proposal.view <= self.log.last_view + 1
            and proposal.view not in self._equivocated_views
            and not (known and known.proposal.block == proposal.block)
            and verify_proposal(self._outbox, self.local, sender, proposal)
        ):
            if proposal.lock and proposal.lock.topic.kind == Kind.PREPARE:  # The leader's signature does not cover it.
                self.handle_certificate(sender, proposal.lock)
            self.accept_proposal(proposal, sender)

    def accept_proposal(self, proposal: Proposal, sender: int | None = None) -> None:
        """The leader of its view has signed `proposal`."""
        view, block, digest = proposal.view, proposal.block, hash_block(proposal.block)
        if known := self._proposals.get(view):
            if known.proposal.block != block:
                self._broadcast.publish_message(replace(proposal, lock=None), sender)  # All nodes then end the view.
                self._report_equivocation(known.proposal, proposal)
            return
        lock = self.log.lock if self.log.lock and self.log.lock.digest == digest and block.view < view else None
        is_valid = (lock or block.view == view) and self.local.rules.is_valid_header(self.local.state, block)
        proposal = replace(proposal, lock=lock)
        is_latest = not any(map(self._find_block, range(view, self.view + 1)))
        self._proposals[view] = _HeldProposal(proposal, self._outbox.time(), not is_valid)
        if is_valid:
            self._outbox.emit(AddBlock(block))
            self._broadcast.publish_message(proposal, sender)
        last_open_view = self.log.last_view if self.is_late else self.view
        if view == self.view or (is_valid and is_latest and self.log.view <= view <= last_open_view):
            self._enter_view(view)
            return
        if self._timers.is_scheduled("view"):
            self._schedule_view_timeout()
        if is_valid and view > self.view and not (self.log.lock or any(map(self._find_block, range(self.view, view)))):
            self._outbox.emit(CheckBlock(block, lambda _: None))  # Its data can arrive before its view opens.

    def _report_equivocation(self, first: Proposal | BlockTemplate, second: Proposal | BlockTemplate) -> None:
        (topic, first_digest), (_, second_digest) = get_signed_content(first), get_signed_content(second)
        leader, signatures = self._assignment.get_leader(topic.index), (first.signature, second.signature)
        self._outbox.emit(SubmitOperation(Equivocation(leader, topic, (first_digest, second_digest), signatures)))
        self._equivocated_views.add(topic.index)
        self._prepared_views.discard(topic.index)
        self._reject_view(topic.index)

    def _find_block(self, view: int) -> Block | None:
        if view in self._equivocated_views:
            return None
        if view == 0 and self._derived_block:
            return self._derived_block
        return proposal.block if (proposal := self._find_proposal(view)) else None

    def _find_proposal(self, view: int) -> Proposal | None:
        held = self._proposals.get(view)
        return held.proposal if held and not held.is_rejected else None

    def _is_open(self, topic: Topic) -> bool:
        is_vote = topic.epoch == self.log.epoch and topic.kind in VOTE_KINDS and not topic.group
        return is_vote and not self._timers.is_closed

    def _is_new_certificate(self, topic: Topic) -> bool:
        first_views = {Kind.PREPARE: self.log.lock_view + 1, Kind.COMMIT: 0, Kind.TIMEOUT: self.log.view}
        return self._is_open(topic) and topic.index >= first_views[topic.kind]

    def _get_aggregation(self, kind: Kind, view: int) -> Aggregation:
        topic = Topic(kind, self.log.epoch, view)
        if topic not in self._aggregations:
            self._aggregations[topic] = self._aggregators.create_aggregation(
                self.local, topic, self.quorum, self._accept_certificate
            )
        return self._aggregations[topic]

    def _accept_certificate(self, certificate: Certificate, sender: int | None = None) -> None:
        topic = certificate.topic
        if not self._is_new_certificate(topic):
            return
        self._broadcast.publish_message(certificate, sender)
        self._get_aggregation(topic.kind, topic.index).close()
        if topic.kind == Kind.COMMIT:
            self.commit_certificate = certificate
            self.close()
        elif topic.kind == Kind.PREPARE:
            self.log = replace(self.log, lock=certificate)
            self._outbox.record_event("locked", epoch=topic.epoch, view=topic.index)
        else:
            self.log = replace(self.log, timeout_certificate=certificate)
        self._on_certificate(certificate)
        self.is_ready = True
        if topic.kind == Kind.TIMEOUT or topic.index == self.log.view:
            self._enter_view(self.log.view)

    # Views

    def _enter_view(self, view: int) -> None:
        if self._timers.is_closed:
            return
        if view != self.view:
            self.view = view
            self._outbox.emit(ViewEntered(view))
            self._outbox.record_event("view_changed", epoch=self.log.epoch, view=view)
        for topic in [topic for topic in self._aggregations if topic.index < view]:
            self._aggregations[topic].stop_retries()
            if topic.index < self.log.last_view - VIEWS_PER_ROUND:
                self._aggregations.pop(topic).close()
        self._restart_view_timer()
        self._propose_block()
        self._cast_votes()

    def _reject_view(self, view: int) -> None:
        if held := self._proposals.get(view):
            held.is_rejected = True
        if view == self.view:
            self._restart_view_timer()

    def _has_latest_block(self, view: int) -> bool:
        """Return whether `view` has a block to vote for, and no later view of the round has one."""
        has_block = self._find_block(view) or self.log.lock_view == view
        return bool(has_block) and not any(map(self._find_block, range(view + 1, self.log.last_view + 1)))

    def _estimate_view_seconds(self) -> float:
        timing, view = self.local.timing, self.view
        phase_seconds = timing.estimate_phase_seconds(len(self._registry)) + timing.hop_seconds
        if self.log.lock_view == view:
            seconds = max(0, self.min_commit_time - self._view_start_time) + 5 * phase_seconds
        elif view in self._equivocated_views or (view in self._proposals and not self.has_proposal()):
            seconds = 0
        elif self._has_latest_block(view):
            seconds = 1.5 * timing.spread_seconds + 3.5 * phase_seconds
        elif self._held_share:  # The leader is silent, or was so late that some nodes have voted for a later proposal.
            seconds = timing.spread_seconds + phase_seconds
        else:  # The mesh has just started or resumed, so a proposal may need new paths through NAT.
            is_mostly_public = 2 * len(self._aggregators.relays) > len(self._registry)
            seconds = timing.spread_seconds / 10 + (1 if is_mostly_public else 2.5) * phase_seconds
        return seconds * TIMEOUT_GROWTH ** min(view // VIEWS_PER_ROUND, MAX_TIMEOUT_EXPONENT)

    def _restart_view_timer(self) -> None:
        # A proposal can precede its slices by a whole epoch, and those have their own deadlines.
        if self.is_ready and self.may_sign:
            self._timers.cancel("view")
            self._view_start_time = now = self._outbox.time()
            if self.view > max(0, self.log.lock_view) and (held := self._proposals.get(self.view)):
                # Others have been in this view since its proposal, so a node whose timers lag catches up.
                self._view_start_time = max(held.arrival_time, now - self.local.timing.spread_seconds)
            self._schedule_view_timeout()

    def _schedule_view_timeout(self) -> None:
        delay = self._view_start_time + self._estimate_view_seconds() - self._outbox.time()
        self._timers.schedule("view", max(0, delay), self._handle_view_timeout)

    def _handle_view_timeout(self) -> None:
        if self.view < self.log.last_view and not self._has_latest_block(self.view):
            self._enter_view(self.view + 1)
            return
        self.has_timed_out = True
        for topic, aggregation in self._aggregations.items():
            if topic.kind != Kind.TIMEOUT:
                aggregation.stop_retries()
        # A timeout only asks for the next round. It cannot conflict with another vote, so it needs no log entry.
        self._get_aggregation(Kind.TIMEOUT, self.log.last_view).cast_vote(b"")

    # Proposals and votes

    def _is_current(self, view: int) -> bool:
        return view == self.view and self.may_sign and not self._timers.is_closed

    def _write_log(self, log: VoteLog, on_synced: Callable[[], None]) -> None:
        self.log = log
        self._outbox.emit(WriteVoteLog(log, on_synced))

    def _propose_block(self) -> None:
        view, log = self.view, self.log
        is_leader = self._assignment.get_leader(view) == self.local.node_id
        if view == 0 and log.template_epoch >= log.epoch:
            # The others derive the block of a complete delta, and may have voted for it before this node restarted.
            is_leader &= self._template is not None and (self._held_share < 1 or self._has_many_newcomers())
        if is_leader and self.is_ready and self._is_current(view) and max(log.proposed_view, log.lock_view) < view:
            send = functools.partial(self._send_proposal, view)
            is_empty = max(view // VIEWS_PER_ROUND, len(self._prepared_views)) >= MAX_FAILED_DELTA_COUNT
            self._outbox.emit(FetchBlock(log.lock, send) if log.lock else BuildBlock(view, is_empty, send))

    def _has_many_newcomers(self) -> bool:
        """Nodes that joined during the era have no scheduled parents. A proposal makes them request the delta."""
        newcomers = set(self._registry).difference(*self._assignment.era.groups)
        return len(newcomers) > MAX_NEWCOMER_SHARE * len(self._registry)

    def _send_proposal(self, view: int, block: Block | None) -> None:
        if block and self._is_current(view) and self.log.proposed_view < view:
            log = replace(self.log, proposed_view=view)
            self._write_log(log, lambda: self.accept_proposal(self._sign_proposal(view, block)))

    def _sign_proposal(self, view: int, block: Block) -> Proposal:
        self._outbox.record_event("proposed", epoch=block.epoch, view=view)
        signature = self.local.sign_vote(Topic(Kind.PROPOSE, block.epoch, view), hash_block(block))
        return Proposal(view, block, signature, None)

    def _cast_votes(self) -> None:
        """Cast the votes that the current view allows. Repeated calls are harmless."""
        view, lock = self.view, self.log.lock
        if lock and self.log.lock_view == view:
            self._outbox.emit(FetchBlock(lock, functools.partial(self._vote_commit, view)))
        elif block := self._find_block(view):
            vote = functools.partial(self._vote_prepare, view)
            if lock is None:
                self._outbox.emit(CheckBlock(block, vote))
            elif lock.digest == hash_block(block):
                self._outbox.emit(FetchBlock(lock, vote))
            else:
                self._reject_view(view)  # The proposal would have carried a higher lock.

    def _vote_prepare(self, view: int, block: Block | None) -> None:
        if block is None:
            self._reject_view(view)
            return
        log, digest, held = self.log, hash_block(block), self._proposals.get(view)
        if (
            held
            and held.is_rejected
            and not (view in self._equivocated_views or log.lock)
            and log.view <= view
            and max(self._proposals) == view
        ):
            held.is_rejected = False  # Too few nodes have refused what the block omits.
            self._enter_view(view)
        if (
            self._is_current(view)
            and log.view <= view
            and (log.lock is None or log.lock.digest == digest)
            and (log.prepared_view < view or log.prepared_digest == digest)
        ):
            self._prepared_views.add(view)
            cast_vote = functools.partial(self._get_aggregation(Kind.PREPARE, view).cast_vote, digest)
            self._write_log(replace(log, prepared_view=view, prepared_digest=digest), cast_vote)

    def _vote_commit(self, view: int, block: Block | None) -> None:
        if (delay := self.min_commit_time - self._outbox.time()) > MIN_DELAY_SECONDS:
            self._timers.schedule(("commit", view), delay, functools.partial(self._vote_commit, view, block))
        elif block and self._is_current(view) and self.log.view == self.log.lock_view == view:
            cast_vote = functools.partial(self._get_aggregation(Kind.COMMIT, view).cast_vote, hash_block(block))
            self._write_log(self.log, cast_vote)
