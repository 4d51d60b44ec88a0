"""Delays a departure until enough of the remaining nodes hold the leaver's epochs.

The leaver asks each segment's nodes in the order of their ranks, in which they become its replicas as the registry
shrinks. They fetch what they lack. Each of them hands over in turn before it leaves, so a report stays valid.

The chain grows during the departure. Unless a quorum that holds those later epochs stays, the leaver then stops voting
and hands them over in a final round.

Epochs that a large part of the registry holds need no queries. The leaver checks that again once it is deregistered.

A member behind a symmetric NAT has no source once the last public node has exited, so that node hands over to it too.
While such a member is absent, that node postpones its final round, so that the run continues.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.reachability import can_connect, is_public
from loom_mesh.chain.state import Account
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.network.budget import TrafficBudget
from loom_mesh.network.messages import CustodyMessage, CustodyQuery, CustodyReport
from loom_mesh.overlay.effects import Effect, JobQueue, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.progress import Progress
from loom_mesh.overlay.timers import Timers
from loom_mesh.sync.catch_up.ledger import MAX_LIVE_LAG_EPOCHS
from loom_mesh.sync.history import replicas
from loom_mesh.sync.history.custody_server import send_affordable_messages
from loom_mesh.sync.history.inventory import EpochSet, Inventory, find_servable_epochs
from loom_mesh.sync.history.ledger_replica import LedgerReplica
from loom_mesh.sync.history.repair import LedgerView
from loom_mesh.sync.history.scarcity import HANDOVER_VOTER_SHARE, find_scarce_epochs
from loom_mesh.sync.peers import insert_bounded
from loom_mesh.sync.server_roles import has_many_servers

EXTRA_QUERY_COUNT = 4  # Per segment, so that a few slow peers cause no delay.
SUCCESSORS_PER_HOLDER = 3  # At most this many nodes are asked to fetch a segment, for each holder that it needs.
MAX_KNOWN_LEAVER_COUNT = 1024
MAX_NEW_PEERS_PER_WINDOW = 8  # In a large mesh. Each needs a path, and a leaver still has its roles.
RETRY_HOPS = 8
SILENCE_HOPS = 32
SILENCE_EPOCHS = 16  # For a peer that has reported before. A pause renews its traffic window within this time.
QUERY_INTERVAL_EPOCHS = 2
LEAVER_RECHECK_EPOCHS = 8  # Another leaver may restart and stay, which it does not announce.
LEAVERS_PER_EPOCH = 8  # More leavers than this lengthen the interval, since all query the same nodes.
MIN_ROUND_EPOCHS = 8  # If the chain grows this much during a round, another one covers the new epochs.
VERIFICATION_INTERVAL_EPOCHS = 16
OVERDUE_VERIFICATION_COUNT = 4  # After so many intervals, other nodes are asked even if the replicas would suffice.
FINAL_HOLDER_COUNT = 2  # A majority of the smallest mesh that can continue without the leavers.
CHECK_REASON = "it checks that the remaining nodes hold its finalized epochs"
MAX_RELAY_WAIT_HOPS = 2048  # Any member can pose as a leaver that never exits.
RELAY_REASON = "no public node stays, and leavers behind NAT still need one"
ISOLATION_REASON = "no public node stays, and members behind a symmetric NAT can fetch its epochs from no other node"


class HandoverChanged(Effect):
    """`Handover.wait_reason` has changed."""


class VotingEnded(Effect):
    """This node must sign nothing more, so that its final round covers every epoch that it has helped to finalize."""


@dataclass(frozen=True)
class IntentReported(Effect):
    peer: bytes
    is_leaving: bool


@dataclass
class _Successor:
    held: EpochSet = EpochSet()  # noqa: RUF009 (it is immutable)
    has_answered: bool = False  # In this round.
    has_ever_answered: bool = False
    is_leaving: bool = False
    recheck_epoch: int = 0  # From then on, a leaver is asked whether it still leaves.
    unanswered_time: float = math.inf  # Of the first query since its latest report.
    attempt_count: int = 0
    next_query_time: float = -math.inf


def _find_common_epochs(sets: Iterable[EpochSet], epochs: EpochSet, min_count: int) -> EpochSet:
    """Return those of `epochs` that at least `min_count` of `sets` contain."""
    levels = [epochs] + [EpochSet()] * min_count
    for item in filter(None, sets):
        for count in range(min_count, 0, -1):
            levels[count] |= levels[count - 1] & item
    return levels[min_count]


class Handover:
    def __init__(
        self,
        outbox: Outbox,
        budget: TrafficBudget,
        local: LocalState,
        holder: replicas.Holder,
        replica: LedgerReplica,
        ledger: LedgerView,
        inventory: Inventory,
        list_peers: Callable[[], list[bytes]],
    ) -> None:
        """`list_peers` returns the nodes that can take over, and to which this one can connect."""
        self._outbox, self._budget, self._replica, self._ledger = outbox, budget, replica, ledger
        self.local, self._holder = local, holder  # The owner keeps `local` current.
        self._inventory, self._list_peers, self._timers = inventory, list_peers, Timers(outbox)
        self._successors: defaultdict[bytes, _Successor] = defaultdict(_Successor)
        self._earlier_leavers: dict[bytes, None] = {}  # They may have returned since.
        self._ranks: dict[tuple[bytes, int], float] = {}
        self._selected = EpochSet()  # All that the rounds so far hand over.
        self._pending = EpochSet()  # Held by this node, and by too few others.
        self._deferred = EpochSet()  # Held by this node, and by many voters that may yet leave.
        self._window_index = self._new_peer_count = 0
        self._end_epoch, self._round_epochs = 0, MIN_ROUND_EPOCHS  # The rounds so far cover the epochs before it.
        self._verification_count = self._holder_count = 0
        self._expected_count = 0  # What `_holder_count` would be if the silent peers of a stalled run had answered.
        self._is_searching = self.is_started = False
        self._departure_time: float | None = None  # Since then, only the handover keeps this node running.
        self._postponed_seconds = 0.0  # For this long, absent members have postponed the final round.
        self._last_vote_epoch: int | None = None  # Set by the first final round.
        self._has_checked = False  # The current rounds may have released epochs to `_holder_count` holders.
        self.wait_reason: str | None = None

    def handle_finalization(self, local: LocalState) -> None:
        """A leaver that has found too few holders repeats the handover if nodes join or return before it exits."""
        self.local = local
        if self.is_started and self._holder_count < replicas.MIN_HOLDER_COUNT:
            self._recheck_leavers()
        is_provisional = self.is_started and self.wait_reason is None and self._has_too_few_holders()
        if is_provisional and self._select_candidates()[1] > self._holder_count:
            self._set_wait_reason(CHECK_REASON)
            self._restart_rounds()
        self._check_exit()

    def start(self) -> None:
        if not self.is_started:
            self.is_started, self.wait_reason = True, CHECK_REASON
            self._start_round()

    def prepare_exit(self) -> None:
        """Call once the departure has ended, and no handover waits."""
        if self._departure_time is None:
            self._departure_time = self._outbox.time()
        self._check_exit()

    def handle_message(self, peer: bytes, message: CustodyMessage) -> None:
        self._outbox.emit(IntentReported(peer, message.is_leaving))
        if not message.is_leaving:
            self._earlier_leavers.pop(peer, None)
        if not self.is_started:
            if message.is_leaving:
                insert_bounded(self._earlier_leavers, peer, None, MAX_KNOWN_LEAVER_COUNT)
            return
        successor, timing = self._successors[peer], self.local.timing
        successor.is_leaving = message.is_leaving
        successor.recheck_epoch = self.local.state.epoch + LEAVER_RECHECK_EPOCHS
        if isinstance(message, CustodyReport):
            successor.held |= EpochSet.from_message(message, self._end_epoch)
            successor.has_answered, successor.unanswered_time, successor.attempt_count = True, math.inf, 0
            successor.has_ever_answered = True
            leaver_count = sum(other.is_leaving for other in self._successors.values())
            interval_epochs = max(QUERY_INTERVAL_EPOCHS, leaver_count / LEAVERS_PER_EPOCH)
            successor.next_query_time = self._outbox.time() + interval_epochs * timing.epoch_seconds
        self._timers.schedule("check", timing.hop_seconds / 2, self._check_custody)

    def _has_too_few_holders(self) -> bool:
        return self._holder_count < max(FINAL_HOLDER_COUNT, self._expected_count)

    def _recheck_leavers(self) -> None:
        epoch, successors = self.local.state.epoch, self._successors
        due = {peer for peer, item in successors.items() if item.is_leaving and item.recheck_epoch <= epoch}
        peers = [peer for peer in self._list_peers() if peer in due] if due else []
        peers.sort(key=lambda peer: successors[peer].recheck_epoch)
        queries: dict[bytes, CustodyMessage] = dict.fromkeys(peers[:LEAVERS_PER_EPOCH], CustodyQuery(True, (), ()))
        for peer in send_affordable_messages(self._outbox, self._budget, queries):
            successors[peer].recheck_epoch = epoch + LEAVER_RECHECK_EPOCHS

    def _get_end_epoch(self) -> int:
        """The latest epochs are on a quorum of voters, while other peers may not have finalized them yet."""
        state = self._ledger.state
        is_complete = state.is_finished or self._is_stalled() or self._last_vote_epoch is not None
        return 1 + max(0, state.epoch - (0 if is_complete else MAX_LIVE_LAG_EPOCHS))

    def _list_staying_accounts(self) -> list[Account]:
        state = self._ledger.state
        leavers = {self.local.key.transport_key, *(key for key, item in self._successors.items() if item.is_leaving)}
        excluded = {*map(state.find_node_id, leavers), *state.retained_leavers, *state.missed_heartbeats, *state.banned}
        return [state.accounts[node_id] for node_id in state.registry if node_id not in excluded]

    def _needs_final_round(self) -> bool:
        """A quorum that stays, and was present for the epochs after the latest round, hands those over in turn."""
        state = self._ledger.state
        last_epoch = state.epoch if self._last_vote_epoch is None else min(state.epoch, self._last_vote_epoch)
        if self._departure_time is None or last_epoch < self._end_epoch:
            return False
        holder_count = sum(account.presence_epoch < self._end_epoch for account in self._list_staying_accounts())
        has_quorum = holder_count >= compute_quorum(len(state.registry))
        return not has_quorum or self._is_stalled() or bool(self._list_isolated_members())

    def _count_wait_seconds(self) -> float:
        return 0 if self._departure_time is None else self._outbox.time() - self._departure_time

    def _get_relay_timeout(self) -> float:
        return MAX_RELAY_WAIT_HOPS * self.local.timing.hop_seconds

    def _is_last_relay(self) -> bool:
        """Return whether this node is public, no public node stays, and its wait for the others has not timed out."""
        return (
            self._departure_time is not None
            and self._count_wait_seconds() <= self._get_relay_timeout() + self._postponed_seconds
            and self._is_public(self.local.key.transport_key)
            and not any(is_public(item.profile.reachability) for item in self._list_staying_accounts())
        )

    def _list_isolated_members(self) -> list[bytes]:
        """Return those that can connect to no node after this one's exit."""
        if not self._is_last_relay():
            return []
        entries = self._ledger.state.peer_table.entries
        return [
            peer
            for peer in self._list_peers()
            if peer in entries
            and not can_connect(entries[peer].reachability, entries[peer].reachability)
            and not (self._successors[peer].is_leaving or (peer in self._earlier_leavers and self._is_silent(peer)))
            and not self._has_crashed(peer)
        ]

    def _count_missed_heartbeats(self, peer: bytes) -> int:
        node_id = self._ledger.state.find_node_id(peer)
        return 0 if node_id is None else self._ledger.state.missed_heartbeats.get(node_id, 0)

    def _has_crashed(self, peer: bytes) -> bool:
        """Only the duration tells a crash from a suspension. An absence before the departure counts too."""
        absent_seconds = self._count_missed_heartbeats(peer) * self.local.timing.epoch_seconds
        return self._is_silent(peer) and max(absent_seconds, self._count_wait_seconds()) > self._get_relay_timeout()

    def _must_postpone_final_round(self, isolated: list[bytes]) -> bool:
        """The end of this node's votes would halt the run for as long as one of the `isolated` members is absent."""
        has_absent_member = any(
            self._is_silent(peer)
            or (self._count_missed_heartbeats(peer) and not self._successors[peer].has_ever_answered)
            for peer in isolated
        )
        can_postpone = self._last_vote_epoch is None and self._count_wait_seconds() <= self._get_relay_timeout()
        return has_absent_member and can_postpone and bool(self._find_isolated_gaps(isolated))

    def _find_isolated_gaps(self, members: list[bytes]) -> EpochSet:
        """Return the epochs that too few of the isolated `members` hold."""
        reports, epochs = (self._successors[peer].held for peer in members), self._selected
        return epochs - _find_common_epochs(reports, epochs, min(len(members), replicas.MIN_HOLDER_COUNT))

    def _list_dependent_leavers(self) -> list[bytes]:
        """Return the running leavers behind NAT, if only leaving public nodes connect them to the members that stay."""
        hop_seconds, now = self.local.timing.hop_seconds, self._outbox.time()
        if not self._is_last_relay():
            return []
        return [
            peer
            for peer, item in self._successors.items()
            if item.is_leaving and not self._is_public(peer) and now - item.unanswered_time < SILENCE_HOPS * hop_seconds
        ]

    def _is_public(self, transport_key: bytes) -> bool:
        state = self._ledger.state
        node_id = state.find_node_id(transport_key)
        return node_id is not None and is_public(state.accounts[node_id].profile.reachability)

    def _check_exit(self) -> None:
        is_done = self.wait_reason is None and self._departure_time is not None
        if is_done and (
            (self._has_remaining_duty() and self._select_candidates()[0])
            or self._find_isolated_gaps(self._list_isolated_members())
        ):
            self._set_wait_reason(CHECK_REASON)
            self._check_custody()

    def _has_remaining_duty(self) -> bool:
        return bool(self._needs_final_round() or self._list_dependent_leavers() or self._select_scarce(self._deferred))

    def _select_scarce(self, epochs: EpochSet) -> EpochSet:
        if not epochs or self._is_stalled():
            return epochs
        layout, accounts = self._replica.layout, self._list_staying_accounts()
        return epochs & find_scarce_epochs(layout, self._ledger.state, accounts, HANDOVER_VOTER_SHARE)

    def _await_leavers(self, leavers: list[bytes]) -> None:
        """An exit sends no message, so only unanswered queries show it."""
        leavers.sort(key=lambda peer: -self._successors[peer].unanswered_time)
        queries: dict[bytes, CustodyMessage] = dict.fromkeys(leavers[:LEAVERS_PER_EPOCH], CustodyQuery(True, (), ()))
        if not self._timers.is_scheduled("leavers"):
            self._timers.schedule("leavers", RETRY_HOPS * self.local.timing.hop_seconds, self._check_custody)
            for peer in send_affordable_messages(self._outbox, self._budget, queries):
                successor = self._successors[peer]
                successor.unanswered_time = min(successor.unanswered_time, self._outbox.time())
        self._set_wait_reason(RELAY_REASON)

    def _await_isolated_members(self, members: list[bytes]) -> None:
        self._send_queries(self._find_isolated_gaps(members), members, min(len(members), replicas.MIN_HOLDER_COUNT))
        self._set_wait_reason(ISOLATION_REASON)

    def _start_final_round(self) -> None:
        if self._last_vote_epoch is None:
            self._last_vote_epoch = self._ledger.state.epoch + 1
            self._outbox.emit(VotingEnded())
        self._start_round()

    def _restart_rounds(self) -> None:
        self._end_epoch, self._has_checked = 0, False
        self._start_round()

    def _start_round(self) -> None:
        first_epoch, self._end_epoch, self._is_searching = self._end_epoch, self._get_end_epoch(), True
        epochs = EpochSet.from_range(range(first_epoch, self._end_epoch))
        self._inventory.search_epochs(self._ledger.state, epochs, functools.partial(self._select_epochs, epochs), True)

    def _select_epochs(self, epochs: EpochSet) -> None:
        """A segment that this node has pruned needs no handover: its replicas have shown custody."""
        state, held = self._ledger.state, self._inventory.held & epochs
        for start, segment in self._list_segments(held):
            if segment.deltas or replicas.is_replica(state, self._holder.find_seed(state), start):
                self._pending |= segment
        self._pending |= held & EpochSet(entries=1)
        self._selected |= self._pending
        for successor in self._successors.values():
            successor.has_answered, successor.next_query_time = False, -math.inf
        self._is_searching = False
        self._check_custody()

    def _list_segments(self, epochs: EpochSet) -> list[tuple[int, EpochSet]]:
        """Return the start of each segment with its part of `epochs`. The first includes the initial weights."""
        length = self._replica.layout.segment_epochs
        return [
            (start, part)
            for start in range(0, self._end_epoch, length)
            if (part := epochs & EpochSet.from_range(range(start + bool(start), start + length + 1)))
        ]

    def _select_candidates(self) -> tuple[list[bytes], int]:
        """Return the peers that remain, and how many of them must hold each epoch."""
        peers = self._list_peers()
        candidates = list(filter(self._is_candidate, peers))
        return candidates, self._count_holders(len(candidates), len(peers))

    def _count_holders(self, candidate_count: int, peer_count: int) -> int:
        # A node behind a symmetric NAT can ask only the public nodes, which are a sample of the replicas.
        reachable_share = min(1, peer_count / max(1, len(self._ledger.state.registry) - 1))
        majority = bool(candidate_count) * (candidate_count // 2 + 1)
        return min(majority, math.ceil(reachable_share * replicas.MIN_HOLDER_COUNT))

    def _check_custody(self) -> None:
        if self.wait_reason is None:
            self._check_exit()
            return
        if self._is_searching:
            return
        candidates, holder_count = self._select_candidates()
        if self._has_checked and self._has_too_few_holders() and self._holder_count < holder_count:
            self._restart_rounds()
            return
        self._holder_count, self._has_checked, timing = holder_count, True, self.local.timing
        peers, isolated = self._list_peers(), self._list_isolated_members()
        self._expected_count = self._count_holders(sum(map(self._may_stay, peers)), len(peers))
        reports = (self._successors[peer].held for peer in candidates)
        epochs = self._pending | self._deferred
        self._pending = self._select_scarce(epochs)
        self._deferred = epochs - self._pending
        self._pending -= _find_common_epochs(reports, self._pending, holder_count)
        if self._pending:
            # A peer that is no candidate because of its silence may return, and can only answer a query.
            staying = [peer for peer in peers if not self._successors[peer].is_leaving]
            self._send_queries(self._pending, staying, holder_count)
            self._timers.schedule("verify", VERIFICATION_INTERVAL_EPOCHS * timing.epoch_seconds, self._verify_segment)
            if sum(self._successors[peer].has_answered for peer in candidates) >= holder_count:
                self._set_wait_reason("too few of the remaining nodes hold its finalized epochs, and they fetch them")
        elif candidates and self._get_end_epoch() - self._end_epoch >= self._round_epochs:
            self._round_epochs *= 2  # The rounds end even if each takes many epochs.
            self._start_round()
        elif candidates and (leavers := self._list_dependent_leavers()):
            self._await_leavers(leavers)
        elif self._must_postpone_final_round(isolated):
            self._postponed_seconds = self._count_wait_seconds()
            self._await_isolated_members(isolated)
        elif (candidates or isolated) and self._needs_final_round():
            self._start_final_round()
        elif self._find_isolated_gaps(isolated):
            self._await_isolated_members(isolated)
        else:
            self._timers.cancel("verify")
            self._outbox.record_event(
                "handed_over", epoch=self._end_epoch - 1, holder_count=holder_count, expected_count=self._expected_count
            )
            self._set_wait_reason(None)

    def _set_wait_reason(self, reason: str | None) -> None:
        if reason != self.wait_reason:
            self.wait_reason = reason
            self._outbox.emit(HandoverChanged())

    def _is_stalled(self) -> bool:
        """Return whether no eviction will remove a silent peer."""
        return self.local.progress.get_state() == Progress.PAUSED or self.local.state.is_finished

    def _is_silent(self, peer: bytes, grace_seconds: float = 0) -> bool:
        successor, timing = self._successors[peer], self.local.timing
        timeout = (
            SILENCE_HOPS * timing.hop_seconds + successor.has_ever_answered * SILENCE_EPOCHS * timing.epoch_seconds
        )
        return self._outbox.time() - successor.unanswered_time > timeout + grace_seconds

    def _is_candidate(self, peer: bytes) -> bool:
        """No block shows which peers of a stalled run have stopped, so only there a long silence excludes one."""
        is_lost = self._is_stalled() and self._is_silent(peer, self.local.progress.pause_seconds)
        return self._may_stay(peer) and not is_lost

    def _may_stay(self, peer: bytes) -> bool:
        """Silence alone excludes no peer, since its traffic window may be full."""
        if self._successors[peer].is_leaving or not self._is_silent(peer):
            return not self._successors[peer].is_leaving
        state = self._ledger.state
        node_id = state.find_node_id(peer)
        is_absent = node_id is None or state.missed_heartbeats.get(node_id, 0) >= EVICTION_MISS_COUNT
        return not (is_absent or peer in self._earlier_leavers)

    def _get_rank(self, start: int, peer: bytes) -> float:
        if (seed := self._find_seed(peer), start) not in self._ranks:
            self._ranks[seed, start] = replicas.compute_rank(seed, start)
        return self._ranks[seed, start]

    def _find_seed(self, peer: bytes) -> bytes:
        return replicas.find_seed(self._ledger.state, peer)

    def _send_queries(self, epochs: EpochSet, candidates: list[bytes], holder_count: int) -> None:
        now, timing = self._outbox.time(), self.local.timing
        self._timers.schedule("check", RETRY_HOPS * timing.hop_seconds, self._check_custody)
        is_overdue = self._verification_count >= OVERDUE_VERIFICATION_COUNT
        queried: defaultdict[bytes, EpochSet] = defaultdict(EpochSet)
        for start, segment in self._list_segments(epochs):
            possible_count = responsive_count = -EXTRA_QUERY_COUNT
            for peer in sorted(candidates, key=functools.partial(self._get_rank, start)):
                if possible_count >= holder_count or responsive_count >= SUCCESSORS_PER_HOLDER * holder_count:
                    break
                has_enough_replicas = responsive_count + EXTRA_QUERY_COUNT >= holder_count and not is_overdue
                if has_enough_replicas and not replicas.is_replica(self._ledger.state, self._find_seed(peer), start):
                    break
                successor = self._successors[peer]
                if (lacking := segment - successor.held) and now >= successor.next_query_time:
                    queried[peer] |= lacking
                if not self._is_silent(peer):
                    responsive_count += 1
                    possible_count += not (lacking and successor.has_answered)
        peers = self._limit_new_peers(sorted(queried, key=lambda peer: self._successors[peer].next_query_time))
        queries: dict[bytes, CustodyMessage] = {
            peer: CustodyQuery(True, *queried[peer].encode_ranges()) for peer in peers
        }
        for peer in send_affordable_messages(self._outbox, self._budget, queries):
            successor = self._successors[peer]
            self._new_peer_count += not successor.has_ever_answered and not successor.attempt_count
            delay = timing.compute_backoff_seconds(RETRY_HOPS * timing.hop_seconds, successor.attempt_count)
            successor.unanswered_time, successor.next_query_time = min(successor.unanswered_time, now), now + delay
            successor.attempt_count += 1

    def _limit_new_peers(self, peers: list[bytes]) -> list[bytes]:
        if self._is_stalled() or not has_many_servers(self._ledger.state):
            return peers
        if self._window_index != self._budget.window_index:
            self._window_index, self._new_peer_count = self._budget.window_index, 0
        known = [peer for peer in peers if (item := self._successors[peer]).has_ever_answered or item.attempt_count]
        count = max(0, MAX_NEW_PEERS_PER_WINDOW - self._new_peer_count)
        return known + [peer for peer in peers if peer not in known][:count]

    def _verify_segment(self) -> None:
        """No peer can fetch what is corrupt here, so a long wait reads the pending segments in turn."""

        def drop_corrupt_epochs(segment: EpochSet, intact: EpochSet) -> None:
            self._pending -= segment - intact
            self._selected -= segment - intact

        if segments := self._list_segments(self._pending):
            _, segment = segments[self._verification_count % len(segments)]
            self._verification_count += 1
            mask = segment.entries | segment.deltas
            job = functools.partial(find_servable_epochs, self._replica, self._ledger.state, mask, reads_blobs=True)
            self._outbox.submit_job(JobQueue.SNAPSHOT, job, functools.partial(drop_corrupt_epochs, segment))
