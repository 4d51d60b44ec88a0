"""HotStuff-2 (Malkhi and Nayak, 2023), run once per epoch by the registry of the parent block.

Rules:
1. The leader of a view proposes the block of its highest prepare certificate, or a new block if it knows none.
2. A node casts at most one prepare vote per view: in its current view, for a block whose data it has verified and
   synced, and only if its lock is empty or on that block. Its lock is the highest prepare certificate that it has seen.
3. On a prepare certificate of its current view, it syncs the lock and casts a commit vote.
4. A commit certificate finalizes the block.
5. A node whose view makes no progress signs a timeout. A timeout certificate starts the next view. Certificates are
   flooded and the new leader waits before it proposes, so under synchrony it knows the highest lock.

Safety: a commit certificate in view v means that more than a third of the registry, all honest, hold a lock of view v
or later before they vote in any later view. By induction every later prepare certificate is on the same block.
"""

import functools
from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace

from loom_mesh.chain.records import Block, Certificate, Equivocation, Kind, Record, Topic, hash_block
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.gossip.aggregation import Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.broadcast import Flood
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import MIN_LATENCY_SECONDS, Timers
from loom_mesh.network.messages import Contribution, Poll, Proposal

VOTE_KINDS = (Kind.PREPARE, Kind.COMMIT, Kind.TIMEOUT)
# Timeouts of view 0, as shares of the epoch latency.
PROPOSAL_TIMEOUT = 0.18
COMMIT_TIMEOUT = 0.35
TIMEOUT_SPREAD = 1.25  # With long tasks, a node that waits for the delta times out this much later than others.
TIMEOUT_GROWTH = 1.3
# Lower bounds, in transmissions of a plain signer bitmap. In a large registry, a phase takes 25 to 45 of them.
PROPOSAL_BITMAP_COUNT = 24
COMMIT_BITMAP_COUNT = 72
MIN_BITMAP_BYTES = 128  # In a small registry, the signatures take the time.
MAX_TIMEOUT_EXPONENT = 16
# After view 0, a new block has no slices...
FIRST_EMPTY_VIEW = 4  # ...from this view on;
EMPTY_BLOCK_CAP_SHARE = 0.6  # ...once two valid blocks have failed, or one if the leader's window is this full;
EMPTY_BLOCK_DELAY = 1.25  # ...or once the epoch has lasted this share of the epoch latency...
EMPTY_BLOCK_NOMINAL_SHARE = 0.7  # ...and this share of the nominal epoch duration.
# No empty block can replace a locked one, so its data must reach a quorum even if the holders' windows are full.
RELEASED_CAP_SHARE = 0.12  # After one failed view, transfers get this share of the cap, less the control traffic.
MAX_LOCKED_VIEW_COUNT = 4  # After this many, a timeout certificate no longer stops the renewal of the window.


class VoteLog(Record, frozen=True):
    """Synced before any proposal or vote that depends on it is sent."""

    epoch: int
    timeout_certificate: Certificate | None = None
    lock: Certificate | None = None
    prepared_view: int = -1
    prepared_digest: bytes = b""
    proposed_view: int = -1
    has_proposed_successor: bool = False  # In view 0 of the next epoch.

    @property
    def lock_view(self) -> int:
        return self.lock.topic.index if self.lock else -1

    @property
    def view(self) -> int:
        return max(self.lock_view, self.timeout_certificate.topic.index + 1 if self.timeout_certificate else 0)


class BlockSource(Protocol):
    def add_block(self, block: Block) -> None: ...

    def apply_held_delta(self, on_applied: Callable[[], None]) -> None:
        """Compute the checkpoint that an honest leader is about to propose."""

    def build_block(self, view: int, is_empty: bool, on_built: Callable[[Block], None]) -> None: ...

    def check_proposed_block(self, block: Block, on_checked: Callable[[Block | None], None]) -> None:
        """Call back with the block once its data is verified and synced, or with None if it is invalid."""

    def fetch_certified_block(self, certificate: Certificate, on_fetched: Callable[[Block | None], None]) -> None:
        """As `check_proposed_block`, for a block whose attestations a quorum has verified."""


class ConsensusHost(Protocol):
    def write_vote_log(self, log: VoteLog) -> bool:
        """Return True once `log` is synced; False if this node may not sign now."""

    def report_equivocation(self, evidence: Equivocation) -> None: ...

    def handle_view(self, view: int) -> None: ...

    def propose_successor(self) -> None:
        """This node holds a locked block, so the next leader can build on it."""

    def handle_commit(self, certificate: Certificate) -> None: ...


class Consensus:
    def __init__(
        self, context: NodeContext, log: VoteLog, blocks: BlockSource, host: ConsensusHost, flood: Flood | None
    ) -> None:
        """`flood` is None for a node without an account, which forwards nothing."""
        self._context, self._blocks, self._host = context, blocks, host
        self._parent, self._assignment = context.state, context.state.assignments[0]
        self._timers = Timers(context.clock)
        self._aggregations: dict[Topic, Aggregation] = {}
        self._proposals: dict[int, Proposal] = {}
        self._is_ready = False
        self._equivocated_view = -1
        self._prepared_views: set[int] = set()
        self._flood = flood or Flood(context, (), ())
        self._flood.add_members(self._parent.registry)
        self.quorum = compute_quorum(len(self._parent.registry))
        self.log = log
        self.commit_certificate: Certificate | None = None
        self._reserve_vote_bytes()

    def close(self) -> None:
        self._timers.close()
        self._enable_renewal()
        self._context.expected_vote_bytes = self._context.released_bytes = 0
        for aggregation in self._aggregations.values():
            aggregation.close()

    def has_proposal(self) -> bool:
        return self.log.view in self._proposals

    def count_votes(self) -> int:
        return max((aggregation.count_votes() for aggregation in self._aggregations.values()), default=0)

    def await_delta(self) -> None:
        """This node is caught up, and `start_proposing` will be called. The time until then is no pause."""
        if not (self._timers.is_closed or self._has_view_timer()):
            self._context.transport.set_renewal(None)

    def start_proposing(self) -> None:
        """The delta is complete or overdue: the leader proposes, and the others start their view timers."""
        if not self._is_ready:
            self._is_ready = True
            self._blocks.apply_held_delta(self._restart_view_timer)
            self._propose_block()

    def resume_voting(self) -> None:
        """Cast the votes that the current view allows. Repeated calls are harmless."""
        view, lock = self.log.view, self.log.lock
        if lock and self.log.lock_view == view:
            self._blocks.fetch_certified_block(lock, functools.partial(self._vote_commit, view))
        elif proposal := self._proposals.get(view):
            vote = functools.partial(self._vote_prepare, view)
            if lock is None:
                self._blocks.check_proposed_block(proposal.block, vote)
            elif lock.digest == hash_block(proposal.block):
                self._blocks.fetch_certified_block(lock, vote)
            else:
                self._context.send_message(self._flood.graph.de_bruijn_targets, lock)
                self._vote_timeout(view)  # The proposal would have carried a higher lock.

    def sign_successor(self, block: Block) -> Proposal | None:
        """Sign the proposal for view 0 of the next epoch, at most once, while this epoch is still being committed."""
        if self.log.has_proposed_successor or not self._sync_log(replace(self.log, has_proposed_successor=True)):
            return None
        return self._sign_proposal(0, block)

    def list_missing_messages(self, poll: Poll) -> list[Certificate | Proposal]:
        """Return what this node knows of the epoch and the sender of `poll` does not."""
        if self.commit_certificate:
            return [self.commit_certificate]
        log, is_behind = self.log, poll.view < self.log.view
        messages = [
            log.timeout_certificate if is_behind else None,
            self._proposals.get(log.view) if is_behind or not poll.has_proposal else None,
            log.lock if poll.lock_view < log.lock_view else None,
        ]
        return [message for message in messages if message]

    def find_aggregation(self, topic: Topic) -> Aggregation | None:
        return self._aggregations.get(topic)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        topic = contribution.topic
        if not self._timers.is_closed and self._is_open(topic):
            self._get_aggregation(topic.kind, topic.index).handle_contribution(sender, contribution)

    def handle_certificate(self, certificate: Certificate) -> None:
        if self._is_new_certificate(certificate.topic) and self._context.verifier.verify_certificate(
            certificate, self._parent.registry, self.quorum
        ):
            self._accept_certificate(certificate, is_origin=False)

    def handle_proposal(self, proposal: Proposal, is_forwarded: bool = False) -> None:
        view, block, context = proposal.view, proposal.block, self._context
        known, digest = self._proposals.get(view), hash_block(block)
        topic, leader = Topic(Kind.PROPOSE, self.log.epoch, view), self._assignment.get_leader(view)
        if (
            self._timers.is_closed
            or not self.log.view <= view <= self.log.view + 1
            or (known and known.block == block)
            or not context.verifier.verify_vote([leader], topic, digest, proposal.signature)
        ):
            return
        if known:
            digests = hash_block(known.block), digest
            self._host.report_equivocation(Equivocation(leader, topic, digests, (known.signature, proposal.signature)))
            if self._equivocated_view < view:
                self._equivocated_view = view
                self._flood.forward_message(replace(proposal, lock=None))  # So that all nodes end the view at once.
            self._vote_timeout(view)
            return
        if proposal.lock and proposal.lock.topic.kind == Kind.PREPARE:  # The leader's signature does not cover it.
            self.handle_certificate(proposal.lock)
        lock = self.log.lock if self.log.lock and self.log.lock.digest == digest else None
        if (lock or block.view == view) and context.rules.is_valid_header(self._parent, block):
            self._proposals[view] = replace(proposal, lock=lock if block.view < view else None)
            self._blocks.add_block(block)
            if not is_forwarded:
                self._flood.forward_message(self._proposals[view], is_origin=leader == context.node_id)
            if view == self.log.view:
                self._restart_view_timer()
                self.resume_voting()

    def _is_new_certificate(self, topic: Topic) -> bool:
        if self._timers.is_closed or topic.epoch != self.log.epoch or topic.group or topic.kind not in VOTE_KINDS:
            return False
        first_views = {Kind.PREPARE: self.log.lock_view + 1, Kind.COMMIT: 0, Kind.TIMEOUT: self.log.view}
        return topic.index >= first_views[topic.kind]

    def _is_open(self, topic: Topic) -> bool:
        """Commit votes that a timeout certificate overtakes can still finalize the block."""
        is_commit_of_lock = topic.kind == Kind.COMMIT and topic.index == self.log.lock_view
        return self.log.view - is_commit_of_lock <= topic.index <= self.log.view + 1

    def _get_aggregation(self, kind: Kind, view: int) -> Aggregation:
        topic, registry = Topic(kind, self.log.epoch, view), self._parent.registry
        if topic not in self._aggregations:
            self._aggregations[topic] = Aggregation(
                self._context, topic, registry, self._create_tree(topic), self.quorum, self._accept_certificate
            )
        return self._aggregations[topic]

    def _accept_certificate(self, certificate: Certificate, is_origin: bool = True) -> None:
        topic, previous_view, context = certificate.topic, self.log.view, self._context
        if not self._is_new_certificate(topic):
            return
        self._flood.forward_message(certificate, is_origin)
        if topic.kind == Kind.COMMIT:
            self.commit_certificate = certificate
            self.close()
            self._host.handle_commit(certificate)
            return
        self._get_aggregation(topic.kind, topic.index).close()
        if topic.kind == Kind.PREPARE:
            self.log = replace(self.log, lock=certificate)
            # Timeout votes from before the lock would end the view while its commit votes travel.
            if timeouts := self._aggregations.pop(replace(topic, kind=Kind.TIMEOUT), None):
                timeouts.close()
            context.record_event("locked", epoch=topic.epoch, view=topic.index)
        else:
            self.log = replace(self.log, timeout_certificate=certificate)
        if (view := self.log.view) > previous_view:
            context.record_event("view_changed", epoch=topic.epoch, view=view)
            self._host.handle_view(view)
            for stale in [stale for stale in self._aggregations if stale.index < view]:
                self._aggregations[stale].stop_retries()
                if not self._is_open(stale):
                    self._aggregations.pop(stale).close()
            self._proposals = {index: proposal for index, proposal in self._proposals.items() if index >= view}
            self._is_ready = True
            self._timers.schedule("proposal", (1 + view) * context.timing.proposal_hop_seconds, self._propose_block)
        self._reserve_vote_bytes()
        self._restart_view_timer()
        self.resume_voting()

    def _reserve_vote_bytes(self) -> None:
        """An aggregator cannot decline votes, so its transfers leave room for those of this view and the next."""
        log = self.log
        phases = [(Kind.PREPARE, log.view)] if log.lock_view < log.view else []
        phases += [(Kind.COMMIT, log.view), (Kind.TIMEOUT, log.view)]
        phases += [(Kind.PREPARE, log.view + 1), (Kind.COMMIT, log.view + 1)]
        trees = (self._create_tree(Topic(kind, log.epoch, view)) for kind, view in phases)
        self._context.expected_vote_bytes = sum(tree.estimate_inbound_bytes(self._context.node_id) for tree in trees)
        plan = self._context.plan
        releasable_bytes = max(0, int(RELEASED_CAP_SHARE * plan.traffic_cap_bytes) - plan.control_bytes)
        self._context.released_bytes = releasable_bytes if self._count_views_since_lock() else 0

    def _count_views_since_lock(self) -> int:
        return self.log.view - self.log.lock_view if self.log.lock else 0

    def _create_tree(self, topic: Topic) -> AggregationTree:
        return AggregationTree(len(self._parent.registry), self._assignment.relays, topic)

    def _has_view_timer(self) -> bool:
        return bool(self._is_ready or self.log.view or self.log.lock)

    def _restart_view_timer(self) -> None:
        view = self.log.view
        if self._timers.is_closed or not self._has_view_timer():
            return  # A proposal can precede its slices by a whole epoch, and those have their own deadlines.
        # A later view leaves time for the retries that a bare quorum needs.
        is_voting = self.has_proposal() or self.log.lock_view == view
        share = COMMIT_TIMEOUT * (2 if view else 1) if is_voting else PROPOSAL_TIMEOUT
        timing = self._context.timing
        latency = timing.proposal_latency_seconds
        part_bytes = self._context.plan.delta_part_bytes  # The leader or a voter may still lack one part.
        if not is_voting and self._is_resuming():
            latency, part_bytes = min(latency, max(timing.expected_seconds, MIN_LATENCY_SECONDS)), 0
        timeout = share * latency * TIMEOUT_GROWTH ** min(view, MAX_TIMEOUT_EXPONENT)
        bitmap_bytes = max(MIN_BITMAP_BYTES, len(self._parent.registry) / 8)
        bitmap_count, plan = COMMIT_BITMAP_COUNT if is_voting else PROPOSAL_BITMAP_COUNT, self._context.plan
        timeout = max(timeout, (bitmap_count * bitmap_bytes + part_bytes) / plan.uplink_bytes_per_second)
        if self._count_views_since_lock() < MAX_LOCKED_VIEW_COUNT:
            self._context.transport.set_renewal(None)
        self._timers.cancel("view")
        self._timers.schedule("view", timeout, functools.partial(self._vote_timeout, view))

    def _is_resuming(self) -> bool:
        """After a restart of all nodes, the slices in flight are lost, so a leader without a lock needs no transfer."""
        is_interrupted = self._context.is_recently_restarted(self._parent.epoch)
        return is_interrupted and self.log.lock is None and self.log.view < FIRST_EMPTY_VIEW

    def _enable_renewal(self) -> None:
        context, timing = self._context, self._context.timing
        spread_seconds = TIMEOUT_SPREAD * (timing.latency_seconds - timing.transfer_latency_seconds)
        context.transport.set_renewal(context.plan.nominal_epoch_seconds + spread_seconds)

    def _is_current(self, view: int) -> bool:
        return view == self.log.view and not self._timers.is_closed

    def _sync_log(self, log: VoteLog) -> bool:
        if not self._host.write_vote_log(log):
            return False
        self.log = log
        return True

    def _propose_block(self) -> None:
        view = self.log.view
        if self._assignment.get_leader(view) == self._context.node_id and self._is_current(view):
            send = functools.partial(self._send_proposal, view)
            if self.log.lock:
                self._blocks.fetch_certified_block(self.log.lock, send)
            else:
                self._blocks.build_block(view, view > 0 and self._needs_empty_block(), send)

    def _needs_empty_block(self) -> bool:
        """Return whether another attempt to spread the delta could block the epoch or exhaust its traffic."""
        context, failed_views = self._context, self._prepared_views - {self._equivocated_view}
        max_seconds = max(
            EMPTY_BLOCK_DELAY * context.timing.latency_seconds,
            EMPTY_BLOCK_NOMINAL_SHARE * context.plan.nominal_epoch_seconds,
        )
        return (
            self.log.view >= FIRST_EMPTY_VIEW
            or len(failed_views) >= (1 if context.get_window_share() > EMPTY_BLOCK_CAP_SHARE else 2)
            or context.get_idle_seconds() > max_seconds
        )

    def _send_proposal(self, view: int, block: Block | None) -> None:
        is_first = block and self._is_current(view) and self.log.proposed_view < view
        if block and is_first and self._sync_log(replace(self.log, proposed_view=view)):
            self.handle_proposal(self._sign_proposal(view, block))

    def _sign_proposal(self, view: int, block: Block) -> Proposal:
        self._context.record_event("proposed", epoch=block.epoch, view=view)
        return Proposal(
            view, block, self._context.sign_vote(Topic(Kind.PROPOSE, block.epoch, view), hash_block(block)), None
        )

    def _vote_prepare(self, view: int, block: Block | None) -> None:
        if block is None:
            self._vote_timeout(view)
            return
        log, digest = self.log, hash_block(block)
        if (
            self._is_current(view)
            and (log.lock is None or log.lock.digest == digest)
            and (log.prepared_view < view or (log.prepared_view, log.prepared_digest) == (view, digest))
            and self._sync_log(replace(log, prepared_view=view, prepared_digest=digest))
        ):
            self._prepared_views.add(view)
            self._get_aggregation(Kind.PREPARE, view).cast_vote(digest)

    def _vote_commit(self, view: int, block: Block | None) -> None:
        if block and self._is_current(view) and self._sync_log(self.log):
            self._get_aggregation(Kind.COMMIT, view).cast_vote(hash_block(block))
            self._host.propose_successor()

    def _vote_timeout(self, view: int) -> None:
        """A timeout only asks for the next view. It cannot conflict with another vote, so it needs no log entry."""
        if self._is_current(view):
            # A reachable quorum answers with a certificate. Without one, finalization is paused.
            self._enable_renewal()
            self._get_aggregation(Kind.TIMEOUT, view).cast_vote(b"")
