"""Asks peers, after a start or a jump of the clock, whether this node's vote log was rolled back by a snapshot.

Peers return the signatures of this node that the log lacks. It asks those that have confirmed its ledger, and the
candidates of its prepare and commit votes in their order, because a vote moves on from a silent one. If the confirming
peers have just started too, they may share the rollback, so other members are asked for later epochs.
A silent peer may have crashed, so the wait for each is bounded, but the check ends only once a member has answered.
"""

import functools
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND, compute_quorum
from loom_mesh.chain.vote_tree import CELL_COPY_COUNT
from loom_mesh.consensus.service import ConsensusService
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import SignatureQuery, SignatureReport, SignedVote
from loom_mesh.node.vote_store import VoteStore
from loom_mesh.overlay.effects import Effect, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers
from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.recency.poller import Poller

RETRY_HOPS = 4
MIN_RETRY_SECONDS = 0.5
MIN_POLL_RETRY_SECONDS = 1.5  # The only running member may be much further away than the peers that set the hop time.
# A reply takes this many times longer if it follows a hole punch, or the reset and handshake of a stale session.
NEW_PATH_FACTOR = 3
QUERY_ATTEMPT_COUNT = 2
POLL_ATTEMPT_COUNT = 3  # Each verified entry renews them for a peer that claims still later epochs.
MIN_POLLED_MEMBER_COUNT = 12
MEMBER_COVERAGE = 2  # So many public nodes ask each member.
MAX_POLLED_CONTACT_COUNT = 3


@dataclass(frozen=True)
class RollbackCheckEnded(Effect):
    """The node may sign, if it still has a vote log."""

    reported_view: int  # The latest of its aggregators in the open epoch.


@dataclass
class _PendingPoll:
    remaining_count: int = POLL_ATTEMPT_COUNT
    claimed_epoch: int | None = None
    ledger_epoch: int = -1  # When `remaining_count` was last renewed.


class RollbackCheck:
    _local: LocalState  # From `start` on.

    def __init__(
        self,
        outbox: Outbox,
        votes: VoteStore,
        ledger: Ledger,
        poller: Poller,
        consensus: ConsensusService,
        is_first_start: bool,
        has_stale_sessions: bool,
    ) -> None:
        self._outbox, self._votes, self._ledger, self._poller = outbox, votes, ledger, poller
        self._consensus, self._timers = consensus, Timers(outbox)
        self._retry_seconds, self._delay_factor = MIN_RETRY_SECONDS, NEW_PATH_FACTOR if has_stale_sessions else 1
        self._queried_peers: set[Peer] = set()
        self._pending_queries: dict[Peer, int] = {}  # With the number of remaining attempts.
        self._candidates: dict[tuple[Kind, int], list[int]] = {}  # By the kind and the view of a vote.
        self._replaced_peers: set[Peer] = set()  # They are silent or have restarted, so later candidates are asked.
        self._view_witnesses: set[Peer] = set()  # Only their reports add views, which bounds a liar's effect.
        self._needs_answer, self._round_count = False, 0
        self._has_running_peer = False  # One has answered that has not restarted in the open epoch.
        self._unanswered_counts: Counter[Peer] = Counter()  # Of all queries. They bound the verified reports.
        self._pending_polls: dict[Peer, _PendingPoll] = {}
        self._reported_views: dict[int, int] = {}  # By the ledger's epoch.
        self._has_unpolled_members = False
        self.is_first_start = is_first_start  # Only its commit votes wait, so that epoch 1 is not delayed.
        # A stored nonce may have started a log that the rollback has removed.
        self._is_started = self.has_ended = not (votes.has_log() or votes.has_nonce())

    @property
    def is_running(self) -> bool:
        return self._is_started and not self.has_ended

    def start(self, local: LocalState, list_contacts: Callable[[], list[bytes]]) -> None:
        """Peers have confirmed `local.state`, and its next epoch is open. Only the first call counts."""
        if self._is_started:
            return
        self._is_started, self._local = True, local
        self._retry_seconds = self._delay_factor * max(MIN_RETRY_SECONDS, RETRY_HOPS * local.timing.hop_seconds)
        if self._poller.has_running_witnesses() or (self.is_first_start and local.node_id not in local.state.registry):
            self._pending_polls.clear()
        elif self.is_first_start:  # It has polled more members already, and its first traffic window is full.
            self._pending_polls = {
                peer: _PendingPoll() for peer in self._poller.list_silent_peers()
            } | self._pending_polls
            for peer in self._pending_polls:
                self._schedule_poll(peer)
        else:
            peers = _select_polled_peers(local, list_contacts())
            for peer in peers:
                self._start_query(peer, POLL_ATTEMPT_COUNT, self._get_poll_retry_seconds())
            self._has_unpolled_members = len(peers) < len(local.state.registry) - 1
            self._timers.schedule("claims", POLL_ATTEMPT_COUNT * self._retry_seconds, self._end_if_complete)
            for peer in list(self._pending_polls):
                self._send_poll(peer)
        if not self.is_first_start:
            self._needs_answer = local.node_id in local.state.registry and compute_quorum(len(local.state.registry)) > 1
            self._add_views([0])
            self._start_round()
        self._end_if_complete()

    def cancel(self) -> None:
        self._timers.close()

    def handle_report(self, local: LocalState, peer: Peer, report: SignatureReport) -> None:
        """A signature proves a rollback whenever it arrives, also after the check has ended."""
        if not self._unanswered_counts[peer] or local.node_id is None:
            return
        self._unanswered_counts[peer] -= 1
        self._local = local
        if any(verify_own_vote(local, vote) for vote in self._votes.list_unlogged_votes(report)):
            self._votes.discard_log()
        if report.certificate:
            self._apply_certificate(local, peer, report.certificate)
        if self._pending_queries.pop(peer, None) is None:
            return
        self._needs_answer &= local.state.find_node_id(peer.transport_key) not in local.state.registry
        self._reported_views[local.state.epoch] = max(report.view, self._reported_views.get(local.state.epoch, 0))
        if peer in self._view_witnesses:
            self._add_views(range(max(1, report.view - VIEWS_PER_ROUND), report.view + 1))
        self._has_running_peer |= not report.has_restarted
        if report.has_restarted:
            self._replaced_peers.add(peer)
        else:
            self._replaced_peers.discard(peer)
        self._query_candidates()
        if report.latest_epoch > self._ledger.state.epoch:
            self._pending_polls.setdefault(peer, _PendingPoll())
            self.handle_claim(peer, report.latest_epoch)
        self._end_if_complete()

    def _apply_certificate(self, local: LocalState, peer: Peer, certificate: Certificate) -> None:
        """A lock restores the one that this node may have lost, and a commit ends the epoch."""
        state, instance = local.state, self._consensus.instance
        if instance is None or certificate.topic.epoch != state.epoch + 1:
            return
        if self._votes.has_unlogged_signature(state, certificate) and local.verifier.verify_certificate(
            certificate, state.registry, instance.quorum
        ):
            self._votes.discard_log()
        instance.handle_certificate(state.find_node_id(peer.transport_key), certificate)

    def handle_claim(self, peer: Peer, epoch: int) -> None:
        """`peer` has named `epoch` as its latest, in a poll or a reply."""
        if self.has_ended:
            return
        if self._needs_answer and not self._pending_queries:  # This node may know no other address of a member.
            self._queried_peers.discard(peer)
            self._start_query(peer, QUERY_ATTEMPT_COUNT, self._retry_seconds)
        if epoch <= self._ledger.state.epoch:
            self._pending_polls.pop(peer, None)
            self._end_if_complete()
        elif peer in self._pending_polls or not self._is_started or self._timers.is_scheduled("claims"):
            pending = self._pending_polls.setdefault(peer, _PendingPoll())
            is_new, pending.claimed_epoch = pending.claimed_epoch is None, epoch
            if is_new and self._is_started:
                self._send_poll(peer)

    def _add_views(self, views: Iterable[int]) -> None:
        for view in views:
            for kind in (Kind.PREPARE, Kind.COMMIT):
                self._candidates.setdefault((kind, view), self._consensus.list_vote_candidates(kind, view))

    def _start_round(self) -> None:
        """Until a member answers, each round asks all peers again."""
        if not self._needs_answer:
            return
        if self._round_count and not self._pending_queries:
            self._queried_peers.clear()
            self._replaced_peers.clear()
            for peer in _select_polled_peers(self._local, ()):
                self._start_query(peer, QUERY_ATTEMPT_COUNT, self._get_poll_retry_seconds())
        for peer in self._poller.list_confirming_peers():
            self._view_witnesses.add(peer)
            self._start_query(peer, QUERY_ATTEMPT_COUNT, self._retry_seconds)
        self._query_candidates()
        first_seconds = 2 * QUERY_ATTEMPT_COUNT * self._retry_seconds
        delay = self._local.timing.compute_backoff_seconds(first_seconds, self._round_count)
        self._round_count += 1
        self._timers.schedule("round", delay, self._start_round)

    def _query_candidates(self) -> None:
        """After a restart of all nodes, none holds a signature, and each further path would cost the public nodes."""
        local, is_thorough = self._local, self._has_running_peer or self._poller.has_running_witnesses()
        replaced_peers = self._replaced_peers if is_thorough else ()
        for topic, node_ids in self._candidates.items():
            if topic[0] == Kind.COMMIT and not is_thorough:
                continue
            remaining_ids = (node_id for node_id in node_ids if local.get_peer(node_id) not in replaced_peers)
            for node_id in itertools.islice(remaining_ids, CELL_COPY_COUNT):
                needs_punch = node_id not in local.state.roster.public_nodes and self._delay_factor == 1
                attempt_count = QUERY_ATTEMPT_COUNT * (NEW_PATH_FACTOR if needs_punch else 1)
                self._start_query(local.get_peer(node_id), attempt_count, self._retry_seconds)
                if topic == (Kind.PREPARE, 0):
                    self._view_witnesses.add(local.get_peer(node_id))

    def _start_query(self, peer: Peer, attempt_count: int, retry_seconds: float) -> None:
        """A refused query is no attempt, and a peer is replaced after half of its attempts."""

        def send_query() -> None:
            if (remaining_count := self._pending_queries.get(peer)) is None:
                return
            if remaining_count:
                self._pending_queries[peer] -= 1
                self._timers.schedule(("query", peer), retry_seconds, send_query)
                self._request_signatures(peer)
            else:
                del self._pending_queries[peer]
            if 2 * remaining_count <= attempt_count:
                self._replaced_peers.add(peer)
                self._query_candidates()
            self._end_if_complete()

        if peer not in self._queried_peers:
            self._queried_peers.add(peer)
            self._pending_queries[peer] = attempt_count
            send_query()

    def _request_signatures(self, peer: Peer) -> None:
        def restore_attempt(_: int | Peer) -> None:
            if peer in self._pending_queries:
                self._pending_queries[peer] += 1

        self._unanswered_counts[peer] += 1
        query = SignatureQuery(self._ledger.state.epoch + 1, self._votes.get_logged_views())
        self._outbox.send_to_peer(peer, query, TrafficAccount.FINALITY, on_refused=restore_attempt)

    def _get_poll_retry_seconds(self) -> float:
        return max(self._delay_factor * MIN_POLL_RETRY_SECONDS, self._retry_seconds)

    def _schedule_poll(self, peer: Peer) -> None:
        self._timers.schedule(("poll", peer), self._get_poll_retry_seconds(), functools.partial(self._send_poll, peer))

    def _send_poll(self, peer: Peer) -> None:
        if (pending := self._pending_polls.get(peer)) is None:
            return
        epoch = self._ledger.state.epoch
        if pending.claimed_epoch is not None and pending.ledger_epoch < epoch:
            pending.ledger_epoch = epoch
            pending.remaining_count = POLL_ATTEMPT_COUNT if pending.claimed_epoch > epoch else 0
        if pending.remaining_count and not self._poller.has_running_witnesses():
            if self._ledger.certified_epoch == epoch:  # Otherwise the certified block must arrive first.
                pending.remaining_count -= 1
                self._poller.send_poll(peer)
                if pending.claimed_epoch is not None:
                    self._request_signatures(peer)
            self._schedule_poll(peer)
        else:
            del self._pending_polls[peer]
            self._end_if_complete()

    def _end_if_complete(self) -> None:
        awaits_claims = self._has_unpolled_members and self._timers.is_scheduled("claims")
        is_waiting = self._needs_answer or self._pending_queries or self._pending_polls or awaits_claims
        if self._is_started and not (self.has_ended or is_waiting):
            self.has_ended = True
            self._timers.close()
            self._outbox.emit(RollbackCheckEnded(self._reported_views.get(self._ledger.state.epoch, 0)))


def verify_own_vote(local: LocalState, vote: SignedVote) -> bool:
    node_id = local.node_id
    return node_id is not None and local.verifier.verify_vote([node_id], vote.topic, vote.digest, vote.signature)


def _select_polled_peers(local: LocalState, contacts: Iterable[bytes]) -> list[Peer]:
    """Paths between two NATs are expensive, so the public nodes share the registry."""
    roster, generator = local.state.roster, random.Random(local.key.transport_secret + local.state.block_hash)
    nodes, public_nodes = roster.nodes, roster.public_nodes
    if local.node_id in public_nodes:
        count = max(MIN_POLLED_MEMBER_COUNT + 1, math.ceil(MEMBER_COVERAGE * len(nodes) / len(public_nodes)))
        start = public_nodes.index(local.node_id) * len(nodes) // len(public_nodes)
        node_ids = [*nodes[start:], *nodes[:start]][:count]
    elif len(public_nodes) <= 3 * MIN_POLLED_MEMBER_COUNT:  # A third of these nodes then ask each one directly.
        node_ids = generator.sample(public_nodes, min(len(public_nodes), MIN_POLLED_MEMBER_COUNT))
    else:  # Only the broadcast of a later certificate can stop a quorum.
        node_ids = []
    sample = [local.get_peer(node_id) for node_id in node_ids if node_id != local.node_id]
    unknown_peers = [Peer(key) for key in contacts if local.state.find_node_id(key) is None]
    return sample + unknown_peers[:MAX_POLLED_CONTACT_COUNT]
