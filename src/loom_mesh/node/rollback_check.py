"""Asks peers, after a start or a jump of the clock, whether this node's vote log was rolled back by a snapshot.

The aggregators of this node's votes return its latest signatures, which the log must cover. If the peers that confirmed
the ledger have just started too, they may share the rollback, so other members are polled for later epochs.
A silent peer may have crashed, so each wait is bounded.
"""

import functools
import random
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import SignatureQuery, SignatureReport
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
MAX_POLLED_MEMBER_COUNT = 12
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
    def __init__(
        self,
        outbox: Outbox,
        votes: VoteStore,
        ledger: Ledger,
        poller: Poller,
        list_aggregators: Callable[[int], Sequence[int]],
        is_first_start: bool,
        has_stale_sessions: bool,
    ) -> None:
        """`list_aggregators` returns the first receivers of this node's prepare vote in a view of the open epoch."""
        self._outbox, self._votes, self._ledger, self._poller = outbox, votes, ledger, poller
        self._list_aggregators, self._timers = list_aggregators, Timers(outbox)
        self._retry_seconds, self._delay_factor = MIN_RETRY_SECONDS, NEW_PATH_FACTOR if has_stale_sessions else 1
        self._queried_peers: set[Peer] = set()
        self._pending_queries: dict[Peer, int] = {}  # With the view whose votes the peer aggregates.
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
        self._is_started = True
        self._retry_seconds = self._delay_factor * max(MIN_RETRY_SECONDS, RETRY_HOPS * local.timing.hop_seconds)
        self._queried_peers.add(Peer(local.key.transport_key))
        if not self.is_first_start:
            self._query_aggregators(local, [0])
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
            self._pending_polls = {peer: _PendingPoll() for peer in peers} | self._pending_polls
            self._has_unpolled_members = len(peers) < len(local.state.registry) - 1
            self._timers.schedule("claims", POLL_ATTEMPT_COUNT * self._retry_seconds, self._end_if_complete)
            for peer in list(self._pending_polls):
                self._send_poll(peer)
        self._end_if_complete()

    def cancel(self) -> None:
        self._timers.close()

    def handle_report(self, local: LocalState, peer: Peer, report: SignatureReport) -> None:
        """A signature proves a rollback whenever it arrives, also after the check has ended."""
        if not self._unanswered_counts[peer] or local.node_id is None:
            return
        self._unanswered_counts[peer] -= 1
        for vote in report.votes:
            if self._votes.lacks_signature(vote.topic) and local.verifier.verify_vote(
                [local.node_id], vote.topic, vote.digest, vote.signature
            ):
                self._votes.discard_log()
        if (view := self._pending_queries.pop(peer, None)) is None:
            return
        self._reported_views[local.state.epoch] = max(report.view, self._reported_views.get(local.state.epoch, 0))
        if view == 0:
            self._query_aggregators(local, range(max(1, report.view - VIEWS_PER_ROUND), report.view + 1))
        self._end_if_complete()

    def handle_claim(self, peer: Peer, epoch: int) -> None:
        """`peer` has named `epoch` as its latest, in a poll or a reply."""
        if self.has_ended:
            return
        if epoch <= self._ledger.state.epoch:
            self._pending_polls.pop(peer, None)
            self._end_if_complete()
        elif peer in self._pending_polls or not self._is_started or self._timers.is_scheduled("claims"):
            pending = self._pending_polls.setdefault(peer, _PendingPoll())
            is_new, pending.claimed_epoch = pending.claimed_epoch is None, epoch
            if is_new and self._is_started:
                self._send_poll(peer)

    def _query_aggregators(self, local: LocalState, views: Iterable[int]) -> None:
        for view in views:
            for node_id in self._list_aggregators(view):
                if (peer := local.get_peer(node_id)) not in self._queried_peers:
                    needs_punch = node_id not in local.state.roster.public_nodes and self._delay_factor == 1
                    self._queried_peers.add(peer)
                    self._pending_queries[peer] = view
                    self._send_query(peer, QUERY_ATTEMPT_COUNT * (NEW_PATH_FACTOR if needs_punch else 1))

    def _send_query(self, peer: Peer, remaining_count: int) -> None:
        if remaining_count and peer in self._pending_queries:
            self._request_signatures(peer)
            retry = functools.partial(self._send_query, peer, remaining_count - 1)
            self._timers.schedule(("query", peer), self._retry_seconds, retry)
        else:
            self._pending_queries.pop(peer, None)
            self._end_if_complete()

    def _request_signatures(self, peer: Peer) -> None:
        self._unanswered_counts[peer] += 1
        self._outbox.send_to_peer(peer, SignatureQuery(self._ledger.state.epoch + 1), TrafficAccount.CONSENSUS)

    def _schedule_poll(self, peer: Peer) -> None:
        delay = max(self._delay_factor * MIN_POLL_RETRY_SECONDS, self._retry_seconds)
        self._timers.schedule(("poll", peer), delay, functools.partial(self._send_poll, peer))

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
        if self._is_started and not (self.has_ended or self._pending_queries or self._pending_polls or awaits_claims):
            self.has_ended = True
            self._timers.close()
            self._outbox.emit(RollbackCheckEnded(self._reported_views.get(self._ledger.state.epoch, 0)))


def _select_polled_peers(local: LocalState, contacts: Iterable[bytes]) -> list[Peer]:
    """Paths between two NATs are expensive, so only public nodes poll outbound-only ones."""
    roster, generator = local.state.roster, random.Random(local.key.transport_secret + local.state.block_hash)
    node_ids = roster.nodes if local.node_id in roster.public_nodes else roster.public_nodes
    members = [local.get_peer(node_id) for node_id in node_ids if node_id != local.node_id]
    unknown_peers = [Peer(key) for key in contacts if local.state.find_node_id(key) is None]
    sample = generator.sample(members, min(len(members), MAX_POLLED_MEMBER_COUNT))
    return sample + unknown_peers[:MAX_POLLED_CONTACT_COUNT]
