"""Asks peers for their latest epoch. The replies tell the ledger what to fetch, and decide when the node is caught up.

A registered node polls only while it is behind, while finalization is overdue, or when it lacks a recent observation.
"""

import functools
import math
import statistics
from collections import deque
from typing import Protocol

from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers, compute_backoff_seconds
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import Poll, PollReply
from loom_mesh.sync.batches import get_round_seconds, insert_bounded
from loom_mesh.sync.ledger import MAX_REGISTRATION_LAG_EPOCHS, Ledger
from loom_mesh.sync.recency import Observation, Recency

CONFIRMATION_COUNT = 3
# Nodes that lose their disks together all claim epoch 0, so it takes a third of the registry to confirm it.
# The same holds after a pause or a partition, when the three fastest replies may all be lies.
MAX_CONFIRMATION_COUNT = 12  # Unless the node may have lost its disk.
CATCH_UP_POLL_COUNT = 8  # With a third of the peers down, three replies arrive in 98% of the rounds.
CLAIM_COUNT = 3  # A false claim of a longer chain is forgotten after this many replies.
MAX_OPEN_POLLS = 32
PROBE_COUNT = 2  # A repeated round starts with this many polls, and each reply releases as many more.
# Shares of the epoch latency.
TICK_INTERVAL = 0.125
OVERDUE_POLL_INTERVAL = 0.25
CUT_OFF_DELAY = 1.25
OVERDUE_EPOCH_COUNT = 1.5
BEHIND_POLL_HOPS = 8


class PollerHost(Protocol):
    def create_poll(self, nonce: int) -> Poll: ...

    def handle_confirmation(self) -> None:
        """Enough peers have just confirmed the ledger."""

    def apply_stored_entries(self) -> None: ...


class Poller:
    def __init__(self, context: NodeContext, ledger: Ledger, recency: Recency, host: PollerHost) -> None:
        self._context, self._ledger, self._recency, self._host = context, ledger, recency, host
        self._timers = Timers(context.clock)
        self._send_times: dict[tuple[bytes, int], float] = {}  # By peer and nonce.
        self._claims: deque[int] = deque(maxlen=CLAIM_COUNT)
        self._claimants: deque[bytes] = deque(maxlen=CLAIM_COUNT)  # The latest distinct peers that replied.
        self._latencies: dict[bytes, int] = {}  # Of the latest distinct peers.
        self._confirmations: dict[bytes, Observation] = {}
        self._unpolled_peers: list[Peer] = []  # The rest of the current round.
        self._is_first_start = self._has_vote_log = False
        self._was_cut_off = False  # Until enough peers have confirmed a tip that was finalized afterwards.
        self._poll_time = context.clock.time()

    def start(self, is_first_start: bool, has_vote_log: bool) -> None:
        """`is_first_start`: the store records no vote."""
        self._is_first_start, self._has_vote_log = is_first_start, has_vote_log
        self._handle_tick()
        self._continue_round(MAX_OPEN_POLLS)

    def handle_finalization(self, epoch_seconds: float) -> None:
        """`epoch_seconds` is the time since the previous finalization."""
        context = self._context
        self._was_cut_off = self._is_cut_off(epoch_seconds)
        self._timers.cancel("behind")
        # By the next tick, a fast mesh would be ahead again.
        has_reached_claims = not self._ledger.is_caught_up and context.state.epoch >= self._ledger.reported_epoch
        if has_reached_claims or self._needs_observation():
            self._poll_peers(self._get_poll_count() if self._was_cut_off else CONFIRMATION_COUNT + 1)
            # The peers may not have finalized yet, and after a stall the next tick is far away.
            self._timers.schedule("tick", TICK_INTERVAL * context.timing.latency_seconds, self._handle_tick)

    def has_majority_claim(self) -> bool:
        """Return whether enough peers have replied that no single one decides the ledger's `reported_epoch`."""
        peer_count = min(CLAIM_COUNT, len(self._ledger.state.assignments[-1].relays) // 2)
        return len(self._claims) == CLAIM_COUNT and len(self._claimants) >= peer_count

    def schedule_poll(self, peer: Peer) -> None:
        """`peer` seems to be ahead. Ask it, unless the next epoch is finalized soon."""
        delay = BEHIND_POLL_HOPS * self._context.timing.hop_seconds
        self._timers.schedule("behind", delay, functools.partial(self._send_poll, peer, priority=Priority.FINALIZATION))

    def handle_reply(self, peer: Peer, reply: PollReply) -> None:
        ledger, send_time = self._ledger, self._send_times.pop((peer.transport_key, reply.nonce), None)
        if send_time is None:
            return
        self._context.round_trips.record_round_trip(self._context.clock.time() - send_time)
        self._claims.append(reply.latest_epoch)
        if peer.transport_key not in self._claimants:
            self._claimants.append(peer.transport_key)
        ledger.record_claims(peer, reply.latest_epoch, statistics.median_low(self._claims), max(self._claims))
        self._confirmations.pop(peer.transport_key, None)
        if reply.latest_epoch > ledger.certified_epoch + 1 and self._confirmations:
            # Each claim of a longer chain cancels one confirmation, so that the majority's answer prevails.
            self._confirmations.popitem()
        elif (
            reply.latest_epoch <= ledger.certified_epoch
            and ledger.state.find_node_id(peer.transport_key) in ledger.state.registry
        ):
            age_seconds = math.inf if reply.age_milliseconds is None else reply.age_milliseconds / 1000
            if self._is_first_start and not (ledger.is_caught_up or ledger.certified_epoch):
                age_seconds = 0  # Nodes start at different times, so checkpoint 0 has no age.
            self._confirmations[peer.transport_key] = Observation(reply.latest_epoch, send_time - age_seconds)
            self._record_latency(peer, reply.latency_seconds)
            self._count_confirmations()
            if self._has_confirmed(peer.transport_key) and (not ledger.is_caught_up or self._needs_observation()):
                self._continue_round(PROBE_COUNT)

    def _has_confirmed(self, transport_key: bytes) -> bool:
        observation = self._confirmations.get(transport_key)
        return observation is not None and (
            not self._ledger.is_caught_up or self._recency.is_base_current(self._context.state.epoch, observation)
        )

    def _record_latency(self, peer: Peer, seconds: int) -> None:
        """The lowest estimate counts, so one honest peer among three suffices."""
        insert_bounded(self._latencies, peer.transport_key, seconds, CONFIRMATION_COUNT)
        if len(self._latencies) == CONFIRMATION_COUNT:
            self._context.timing.adopt_estimate(min(self._latencies.values()), max(self._latencies.values()))

    def _is_cut_off(self, min_idle_seconds: float = 0) -> bool:
        context = self._context
        is_stalled = max(min_idle_seconds, context.get_idle_seconds()) > CUT_OFF_DELAY * context.timing.expected_seconds
        return self._ledger.is_caught_up and (self._was_cut_off or is_stalled)

    def _get_confirmation_count(self) -> int:
        state = self._ledger.state
        is_founder = not (state.epoch or self._ledger.is_caught_up)
        if not (is_founder or self._is_cut_off()):
            return CONFIRMATION_COUNT
        count = max(CONFIRMATION_COUNT, (len(state.registry) + 2) // 3)
        return count if is_founder and not self._has_vote_log else min(count, MAX_CONFIRMATION_COUNT)

    def _get_poll_count(self) -> int:
        if self._ledger.state.epoch and not self._ledger.is_caught_up:
            return CATCH_UP_POLL_COUNT
        return min(self._get_confirmation_count(), MAX_CONFIRMATION_COUNT) * 4 // 3

    def _count_confirmations(self) -> None:
        context, ledger, state = self._context, self._ledger, self._ledger.state
        count = self._get_confirmation_count()
        peer_count = len(set(state.assignments[-1].relays[: 2 * count]) - {context.node_id})
        needed = min(count, compute_quorum(len(state.registry)) - 1, (peer_count + 1) // 2)
        # One of two relays must suffice to vote, since the other may be down. To train, it could be the hostile one.
        trusted_count = max(needed, min(peer_count, 2) if state.epoch and len(state.registry) > 3 else 0)
        # Every node with an empty disk reports epoch 0, so such replies do not end a resync at epoch 1.
        min_epoch = state.epoch if state.epoch == 1 and not ledger.is_caught_up else state.epoch - 1
        recent = [item for item in self._confirmations.items() if item[1].epoch >= min_epoch]
        recent.sort(key=lambda item: self._recency.estimate_time(state.epoch, item[1]), reverse=True)
        self._confirmations = dict(recent[:trusted_count])
        if len(recent) < needed or not ledger.has_trusted_epoch():
            return
        # The oldest of these observations counts, so one honest peer among them suffices.
        rank = trusted_count if self._is_cut_off() else min(trusted_count, CONFIRMATION_COUNT)
        if state.epoch and not ledger.is_caught_up and rank >= CONFIRMATION_COUNT:
            self._was_cut_off = True  # After a start, three peers end the catch-up, but do not suffice to train.
        elif len(recent) >= rank:
            self._recency.add_observation(
                recent[rank - 1][1] if needed else Observation(state.epoch, context.clock.time())
            )
            self._was_cut_off &= not self._recency.is_base_current(state.epoch)
        if not ledger.is_caught_up:
            ledger.is_caught_up = True
            context.record_event("caught_up", epoch=state.epoch)
            if self._was_cut_off:
                self._poll_peers(self._get_poll_count())
        self._host.handle_confirmation()

    def _needs_observation(self) -> bool:
        context, state = self._context, self._context.state
        return (
            not self._recency.is_base_current(state.epoch)
            and self._ledger.state.epoch == state.epoch
            and not state.is_finished
            and state.assignments[-1].find_group(context.node_id) is not None
        )

    def _handle_timer(self, due_time: float, previous_latency: float) -> None:
        if self._context.clock.time() - due_time > previous_latency / 2:
            self._recency.record_latency(previous_latency)  # The process was paused, which inflates the estimate.
        self._handle_tick()

    def _handle_tick(self) -> None:
        context, ledger, now = self._context, self._ledger, self._context.clock.time()
        latency, state = context.timing.latency_seconds, context.state
        interval = TICK_INTERVAL * (get_round_seconds(context) if ledger.reported_epoch > state.epoch else latency)
        backoff = compute_backoff_seconds(context.plan, context.get_idle_seconds()) / 2
        delay = max(interval, backoff)
        self._timers.schedule("tick", delay, functools.partial(self._handle_timer, now + delay, latency))
        epoch_seconds = context.timing.epoch_seconds if state.epoch else latency
        is_overdue = context.get_idle_seconds() > OVERDUE_EPOCH_COUNT * epoch_seconds
        if ledger.reported_epoch > state.epoch + MAX_REGISTRATION_LAG_EPOCHS and min(self._claims) > state.epoch + 1:
            if now - self._poll_time >= get_round_seconds(context) / 2:
                self._poll_peers(1)
        elif not ledger.is_caught_up or (context.get_idle_seconds() < epoch_seconds and self._needs_observation()):
            count = 1 if ledger.reported_epoch > ledger.certified_epoch else self._get_poll_count()
            self._poll_peers(count, is_repeat=True)
        elif not state.is_finished and (
            (is_overdue and now - self._poll_time >= OVERDUE_POLL_INTERVAL * latency)
            or max(self._claims, default=0) > ledger.certified_epoch
            or ledger.state.epoch > state.epoch
            or context.node_id not in state.registry  # Nothing is flooded to it.
        ):
            self._poll_peers(1)
        self._host.apply_stored_entries()

    def _poll_peers(self, count: int, is_repeat: bool = False) -> None:
        """While most peers are unreachable, repeating whole rounds would use up the reply quota of the others."""
        backlog_seconds = self._context.get_backlog_seconds(Priority.CONTROL)
        if backlog_seconds > OVERDUE_POLL_INTERVAL * self._context.timing.latency_seconds:
            return  # On a slow uplink, polls would otherwise queue until each expires before it is sent.
        confirmed = set(filter(self._has_confirmed, self._confirmations if is_repeat else ()))
        peers = self._ledger.select_peers(count + len(confirmed))
        peers = sorted(peers, key=lambda peer: peer.transport_key in confirmed)[: max(1, count - len(confirmed))]
        self._unpolled_peers = peers[PROBE_COUNT:]
        for peer in peers[:PROBE_COUNT]:
            self._send_poll(peer)
        self._continue_round(0 if is_repeat else count)
        if not (peers and self._ledger.is_caught_up):
            self._count_confirmations()

    def _continue_round(self, count: int) -> None:
        peers, self._unpolled_peers = self._unpolled_peers[:count], self._unpolled_peers[count:]
        for peer in peers:
            self._send_poll(peer, requests_messages=False)

    def _send_poll(self, peer: Peer, requests_messages: bool = True, priority: Priority = Priority.CONTROL) -> None:
        """With `requests_messages`, the peer also sends the proposal and the certificates that this node lacks."""
        context, nonce = self._context, self._context.random.randrange(2**16)
        self._poll_time = context.clock.time()
        insert_bounded(self._send_times, (peer.transport_key, nonce), self._poll_time, MAX_OPEN_POLLS)
        poll = self._host.create_poll(nonce) if requests_messages else Poll(nonce, self._ledger.state.epoch)
        context.send_to_peer(peer, poll, priority)
