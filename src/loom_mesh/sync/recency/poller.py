"""Asks peers for their latest epoch. The replies tell the ledger what to fetch, and decide when the node is caught up.

A registered node polls only while it is behind, while finalization is overdue, or when it lacks a recent observation.
"""

import functools
import math
import random
from collections.abc import Callable, Sequence

from loom_mesh.chain.bitmaps import has_member
from loom_mesh.chain.records import Certificate, Topic
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import Poll, PollReply, UnloggedPollReply
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.progress import Progress
from loom_mesh.overlay.timers import Timers
from loom_mesh.overlay.timing import MIN_EPOCH_SHARE, TimingEstimator
from loom_mesh.sync.catch_up.ledger import MAX_REGISTRATION_LAG_EPOCHS, Ledger
from loom_mesh.sync.peers import SILENT_POLL_COUNT, PeerSelector
from loom_mesh.sync.recency.claims import CLAIM_COUNT, PeerClaims
from loom_mesh.sync.recency.confirmation_counts import CONFIRMATION_COUNT, count_needed_peers
from loom_mesh.sync.recency.effects import EpochClaimed, IntroductionDue, PeerEstimatesReceived, TipConfirmed
from loom_mesh.sync.recency.recency import MAX_BASE_LAG_EPOCHS, Observation, Recency
from loom_mesh.sync.recency.reply_quota import ReplyQuota
from loom_mesh.sync.recency.tip_evidence import (
    MAX_WITNESS_COUNT,
    TipWitnesses,
    count_needed_witnesses,
    get_lifetime_seconds,
)
from loom_mesh.sync.server_roles import has_many_servers

POLLS_PER_CONFIRMATION = 1.5  # Only the signers of the latest certificate have evidence of their own.
MAX_OPEN_POLLS = 32
PROBE_COUNT = 2  # A repeated round starts with this many polls, and each useful reply releases as many more.
ROUND_HOPS = 6
# The handshakes of many founders queue at each public node for seconds, and an early round would add as many again.
MAX_UNCROWDED_FOUNDER_COUNT, CROWDED_ROUND_HOPS = 100, 18
MAX_ROUND_COUNT = 6  # Per epoch, for an observation. Those of the peers expire at the same time.
FALLBACK_ROUND_COUNT = 6  # After so many rounds on one ledger, a single reply lets a node vote, though not train.
NEIGHBOR_ROUND_COUNT = 3  # After a slow epoch all nodes poll at once, and each new path costs a public node four polls.
OVERDUE_ROUND_INTERVAL = 6  # Such rounds also ask a public node, in case all neighbors are behind or hostile.
POLLS_PER_INTRODUCTION = 8
# In epoch durations.
FOLLOWING_INTERVAL, MAX_FOLLOWING_INTERVAL = 0.3, 0.4
PARTITION_GRACE = 0.5  # Once the tip is overdue by this much, it takes more confirmations.
DOWNLOAD_TIMEOUT = 2


class Poller:
    def __init__(self, outbox: Outbox, local: LocalState, ledger: Ledger, bootstrap_peers: Sequence[Peer] = ()) -> None:
        self._outbox, self._local, self._ledger = outbox, local, ledger
        self._timers, self._recency = Timers(outbox), Recency(local.timing)
        self._recency.record_state(local.state)
        self._random = random.Random(local.key.transport_secret + repr(outbox.time()).encode())
        self._peers = PeerSelector(local.key.transport_key, bootstrap_peers, self._random)
        self._send_times: dict[tuple[bytes, int], float] = {}  # By peer and nonce.
        self._claims, self._reply_quota = PeerClaims(ledger), ReplyQuota(outbox)
        self._witnesses = TipWitnesses()
        self._ledger_progress = ledger.state.epoch, -math.inf  # The ledger's epoch, and since when it has had it.
        self._unconfirmed_round_count = 0  # Since the ledger last advanced.
        self._prompted_poll = b"", 0  # The latest one that its receiver has caused.
        self._unprompted_reply_count = CLAIM_COUNT  # Since the latest reply to such a poll.
        self._confirmations: dict[bytes, Observation] = {}
        self._unpolled_peers: list[Peer] = []  # The rest of the current round.
        self._commit_vote: tuple[Topic, float] | None = None
        self._signers = b"", local.state  # Of the latest commit certificate, with the state that lists them.
        self._refused_base_epoch: int | None = None
        self._is_first_start = False
        self._get_log_epoch: Callable[[], int | None] = lambda: local.state.epoch + 1  # Until `start`.
        self._was_partitioned = False  # Until enough peers have confirmed a tip that was finalized afterwards.
        self.neighbors: list[Peer] = []  # Their paths are open, so the first rounds spare the public nodes.
        self.is_retrying_round = False  # A quorum has recently signed a timeout, so the mesh is not in a pause.
        self._observed_epoch = 0
        self._round_count = 0  # Since the last finalization.
        self._planned_seconds = TimingEstimator(local.plan).estimate_timing().min_epoch_seconds

    def start(self, is_first_start: bool, get_log_epoch: Callable[[], int | None]) -> None:
        """`is_first_start`: the store records no vote. `get_log_epoch` returns None while the node has no vote log."""
        self._is_first_start, self._get_log_epoch = is_first_start, get_log_epoch
        self._handle_tick()
        self._refresh_witnesses()

    def update_local_state(self, local: LocalState) -> None:
        self._local = local
        self._recency.record_state(local.state)
        # Every node starts with the planned value, and one fast peer keeps it low.
        peer_seconds = min(self._claims.epoch_seconds.values(), default=0)
        self._recency.max_unpaced_seconds = max(self._planned_seconds, peer_seconds)
        self._recency.update_timing(local.timing)

    def close_epoch(self) -> None:
        """Call just before the tip advances, while the progress monitor still shows how late it does."""
        self._was_partitioned = self._is_partitioned()

    def handle_finalization(self, local: LocalState) -> None:
        if self._is_weakly_confirmed():
            self._recency.discard_initial_observation()
            self._confirmations = {key: item for key, item in self._confirmations.items() if item.epoch}
        self.update_local_state(local)
        self._round_count, self._refused_base_epoch = 0, None
        self._timers.cancel("behind")
        if local.state.epoch >= max(self._ledger.reported_epoch, self._ledger.state.epoch):
            # Peers confirm only what they have finalized. By the usual tick, a fast mesh would be ahead again.
            self._timers.cancel("tick")
            self._timers.schedule("tick", 2 * self._was_partitioned * local.timing.hop_seconds, self._handle_tick)

    def revoke_confirmation(self) -> None:
        """Catch up as after a start. Replies to earlier polls can be as old as the state of this process."""
        self._ledger.is_caught_up = self._is_first_start = False
        self._confirmations.clear()
        self._send_times.clear()
        self._recency.discard_observations()  # Peers would take them as proof that this node was not rolled back.
        self._commit_vote = None
        self._round_count = self._unconfirmed_round_count = self._observed_epoch = 0
        self._timers.schedule("tick", 0, self._handle_tick)

    def confirm_base(self, base_epoch: int) -> bool:
        """Return whether a task may start on `base_epoch` now. If only evidence is lacking, ask peers for it."""
        if self._ledger.certified_epoch > base_epoch + MAX_BASE_LAG_EPOCHS or self._is_weakly_confirmed():
            return False
        if not self._is_current(base_epoch) and self._refused_base_epoch is None:
            self._refused_base_epoch = base_epoch
            if not (self._round_count or self._was_partitioned):
                self._timers.schedule("tick", 0, self._handle_tick)
        return self._is_current(base_epoch)

    def _is_weakly_confirmed(self) -> bool:
        """Few founders confirm a checkpoint 0 that is no base, so their replies must not confirm a later one."""
        return not (self._local.state.epoch or self._local.state.assignments[0].has_task)

    def is_tip_current(self) -> bool:
        """Return whether unexpired evidence shows that the tip is the mesh's latest epoch, or just behind it."""
        state, ledger = self._local.state, self._ledger
        if state.is_finished:
            return ledger.tip_epoch >= 0
        min_time = self._outbox.time() - get_lifetime_seconds(self._local)
        # A node that signs no certificate extends one observation by the pace, and polls only once its base expires.
        is_recent = state.epoch > 0 and self._recency.estimate_time(state.epoch) >= min_time
        return (
            ledger.is_caught_up
            and ledger.tip_epoch >= max(0, ledger.certified_epoch - MAX_BASE_LAG_EPOCHS)
            and self._local.node_id not in state.banned
            and (is_recent or not self._count_missing_witnesses(min_time))
        )

    def record_commit_vote(self, topic: Topic) -> None:
        self._commit_vote = topic, self._outbox.time()

    def record_commit_certificate(self, certificate: Certificate) -> None:
        """`certificate` finalizes the successor of the tip."""
        self._signers = certificate.aggregate.signers, self._local.state
        is_signer = has_member(certificate.aggregate.signers, self._local.state.registry, self._local.node_id)
        if is_signer and self._commit_vote and self._commit_vote[0] == certificate.topic:
            self._recency.add_own_vote(Observation(certificate.topic.epoch, self._commit_vote[1]))
            self._record_observed_epoch(certificate.topic.epoch)

    def has_majority_claim(self) -> bool:
        """Return whether enough peers have replied that no single one decides the ledger's `reported_epoch`."""
        return self._claims.has_majority()

    def has_running_witnesses(self) -> bool:
        """Return whether every peer that has confirmed the ledger knows of a vote that was cast since its own start."""
        observations = self._confirmations.values()
        return bool(observations) and all(item.epoch and item.time > -math.inf for item in observations)

    def list_confirming_peers(self) -> list[Peer]:
        return list(map(Peer, self._confirmations))

    def list_silent_peers(self) -> list[Peer]:
        return [Peer(transport_key) for transport_key, _ in self._send_times]

    def schedule_poll(self, peer: Peer) -> None:
        """`peer` seems to be ahead. Ask it, unless the next epoch is finalized soon."""
        delay = 2 * self._local.timing.estimate_phase_seconds(len(self._local.state.registry))
        self._timers.schedule("behind", delay, functools.partial(self._send_prompted_poll, peer))

    def handle_poll(self, peer: Peer, poll: Poll, is_admitted: bool) -> None:
        """`is_admitted`: the sender has an account or a ticket."""
        state, timing = self._ledger.state, self._local.timing
        has_account = state.find_node_id(peer.transport_key) is not None
        if (
            not self._ledger.is_caught_up
            and poll.latest_epoch > state.epoch
            and (is_admitted or not self._claims.epochs)
        ):
            self._peers.record_response(peer)  # An old ledger may name no running node.
        if self._is_ledger_behind():  # A reply would mislead the sender.
            return
        if not self._reply_quota.try_count_reply(peer.transport_key, is_admitted, timing.epoch_seconds):
            return
        if has_account and poll.latest_epoch > self._ledger.certified_epoch + 1:
            self.schedule_poll(peer)
        age = 1000 * max(0, self._outbox.time() - self._recency.get_reported_time(state.epoch))
        epoch_milliseconds = int(min(1000 * max(timing.epoch_seconds, timing.task_seconds), 2**30))
        has_lost_log = self._get_log_epoch() is None and state.find_node_id(self._local.key.transport_key) is not None
        fields = poll.nonce, state.epoch, math.ceil(age) if age < 2**30 else None, epoch_milliseconds
        reply_type = UnloggedPollReply if has_lost_log else PollReply
        # A member that is behind may have been rolled back, and waits only briefly before it signs.
        priority = Priority.LIVENESS if has_account and poll.latest_epoch + 1 < state.epoch else Priority.CONTROL
        self._outbox.send_to_peer(peer, reply_type(*fields), TrafficAccount.POLLING, priority)

    def handle_reply(self, peer: Peer, reply: PollReply) -> None:
        key, ledger = peer.transport_key, self._ledger
        if (send_time := self._send_times.pop((key, reply.nonce), None)) is None:
            return
        is_unproven_repeat = self._claims.record_epoch(key, reply.latest_epoch)
        is_prompted = (key, reply.nonce) == self._prompted_poll
        self._unprompted_reply_count = 0 if is_prompted else self._unprompted_reply_count + 1
        if self._claims.record_epoch_seconds(key, reply.epoch_milliseconds / 1000):
            self._outbox.emit(PeerEstimatesReceived(list(self._claims.epoch_seconds.values())))
        ledger.record_claims(self._claims.get_median_epoch(), self._get_highest_claim())
        if reply.latest_epoch >= max(ledger.reported_epoch, ledger.state.epoch):
            self._peers.record_response(peer)
        self._outbox.emit(EpochClaimed(key, reply.latest_epoch))
        self._confirmations.pop(key, None)
        is_member = ledger.state.find_node_id(key) in ledger.state.registry
        is_confirming = ledger.state.epoch - 1 <= reply.latest_epoch <= ledger.certified_epoch
        is_witness = is_member and is_confirming and not isinstance(reply, UnloggedPollReply)
        self._witnesses.record_reply(key, send_time, is_witness)
        if is_confirming:
            self._peers.record_confirmation(peer)
        if reply.latest_epoch > ledger.certified_epoch + 1 and self._confirmations and not is_unproven_repeat:
            # Each claim of a longer chain cancels one confirmation, so that the majority's answer prevails.
            self._confirmations.popitem()
        elif reply.latest_epoch <= ledger.certified_epoch and is_member:
            age_seconds = math.inf if reply.age_milliseconds is None else reply.age_milliseconds / 1000
            if self._is_first_start and not ledger.certified_epoch:
                # Checkpoint 0 has no age, since nodes start at different times. Epoch 1 may end at any moment.
                age_seconds = MIN_EPOCH_SHARE * min(
                    self._local.timing.min_epoch_seconds, self._recency.max_unpaced_seconds
                )
            self._confirmations[key] = Observation(reply.latest_epoch, send_time - age_seconds)
            self._count_confirmations()
            if not ledger.is_caught_up or self._needs_observation():
                is_repeated = ledger.is_caught_up and ledger.state.epoch and self._round_count > 1
                probe_count = 0 if self._polls_signers() and not is_repeated else PROBE_COUNT
                self._continue_round(probe_count if self._has_confirmed(key) else int(not is_repeated))
        if is_confirming and self._may_end_catch_up_unconfirmed():
            self._was_partitioned = bool(ledger.state.epoch)
            self._end_catch_up()
            self._outbox.emit(TipConfirmed(is_paused=True))

    def _get_highest_claim(self) -> int:
        """Ignore a claim of the epoch for which this node has just voted, since its certificate is being broadcast."""
        epoch, timing = max(self._claims.epochs), self._local.timing
        if self._commit_vote and self._commit_vote[0].epoch == epoch:
            overdue_time = self._commit_vote[1] + timing.estimate_overdue_seconds(len(self._local.state.registry))
            return epoch - (self._outbox.time() < overdue_time)
        return epoch

    def _track_ledger_progress(self) -> None:
        if self._ledger_progress[0] != self._ledger.state.epoch:
            self._ledger_progress, self._unconfirmed_round_count = (self._ledger.state.epoch, self._outbox.time()), 0

    def _is_ledger_behind(self) -> bool:
        """Claims count only while verified entries keep arriving, so false ones cannot silence this node."""
        self._track_ledger_progress()
        ledger, idle_seconds = self._ledger, self._outbox.time() - self._ledger_progress[1]
        is_downloading = idle_seconds < DOWNLOAD_TIMEOUT * self._local.timing.epoch_seconds
        latest_epoch = max(ledger.certified_epoch, ledger.reported_epoch if is_downloading else 0)
        is_known = self._has_known_epochs() or self._is_empty_ledger_witnessed()
        return latest_epoch > ledger.state.epoch + MAX_BASE_LAG_EPOCHS or not is_known

    def _is_empty_ledger_witnessed(self) -> bool:
        """Return whether this node has no vote log, but founders that every quorum includes have no block either.

        It must then answer polls, since it may be the only peer of the founders behind a symmetric NAT.
        """
        ledger, min_time = self._ledger, self._outbox.time() - get_lifetime_seconds(self._local)
        is_empty = not (ledger.estimate_latest_epoch() or ledger.certified_epoch)
        return is_empty and self._get_log_epoch() is None and not self._count_missing_witnesses(min_time)

    def _may_end_catch_up_unconfirmed(self) -> bool:
        """The vote log makes a vote on any ledger safe, so unreachable or lying peers must not prevent one."""
        self._track_ledger_progress()
        ledger = self._ledger
        return (
            not ledger.is_caught_up
            and self._unconfirmed_round_count >= FALLBACK_ROUND_COUNT
            and ledger.reported_epoch <= ledger.state.epoch
            and self._has_known_epochs()
        )

    def _end_catch_up(self) -> None:
        self._ledger.is_caught_up = True
        self._outbox.record_event("caught_up", epoch=self._ledger.state.epoch)
        self._timers.schedule("tick", 0, self._handle_tick)

    def _count_missing_witnesses(self, min_time: float) -> int:
        """Return how many more peers must confirm the tip, if only evidence since `min_time` counts."""
        if self._local.state.epoch and self._recency.get_observation_time() >= min_time:
            return 0
        needed_count = count_needed_witnesses(self._local, self._get_log_epoch() is not None)
        return max(0, needed_count - len(self._witnesses.list_keys(min_time)))

    def _refresh_witnesses(self) -> None:
        """Renew the evidence for the tip after half of its lifetime."""
        state, lifetime_seconds = self._local.state, get_lifetime_seconds(self._local)
        self._timers.schedule("witnesses", lifetime_seconds / 4, self._refresh_witnesses)
        min_time = self._outbox.time() - lifetime_seconds / 2
        if (
            self._ledger.is_caught_up
            and not (state.is_finished or self.is_retrying_round)
            and count_needed_witnesses(self._local, has_vote_log=True) <= MAX_WITNESS_COUNT
            and self._count_missing_witnesses(min_time)
        ):
            local = self._local
            member_keys = [local.get_peer(node).transport_key for node in state.registry if node != local.node_id]
            connected_peers = [*self.neighbors, *map(local.get_peer, state.roster.public_nodes)]
            connected_keys = {peer.transport_key for peer in connected_peers}
            count = count_needed_witnesses(local, self._get_log_epoch() is not None)
            for key in self._witnesses.select_polled_keys(member_keys, connected_keys, count, min_time, self._random):
                self.send_poll(Peer(key))

    def _record_observed_epoch(self, epoch: int) -> None:
        if self._is_current(epoch - 1) and not self._was_partitioned:
            self._observed_epoch = epoch

    def _is_current(self, base_epoch: int, observation: Observation | None = None) -> bool:
        return self._outbox.time() < self._recency.get_expiry_time(base_epoch, observation)

    def _get_needed_base_epoch(self) -> int:
        epoch = self._local.state.epoch
        return epoch if self._refused_base_epoch is None else min(epoch, self._refused_base_epoch)

    def _has_confirmed(self, transport_key: bytes) -> bool:
        observation = self._confirmations.get(transport_key)
        return observation is not None and (
            not self._ledger.is_caught_up or self._is_current(self._get_needed_base_epoch(), observation)
        )

    def _is_partitioned(self) -> bool:
        is_idle = self._local.progress.is_tip_overdue(PARTITION_GRACE * self._local.timing.epoch_seconds)
        return self._ledger.is_caught_up and (self._was_partitioned or is_idle)

    def _has_known_epochs(self) -> bool:
        """Return whether the ledger holds the trusted epoch, and the parent of the vote log's epoch.

        Without a log, an empty ledger is what a lost disk leaves, so no peer can confirm it.
        """
        log_epoch, ledger = self._get_log_epoch(), self._ledger
        return ledger.has_trusted_epoch() and ledger.state.epoch >= (1 if log_epoch is None else log_epoch - 1)

    def _count_needed_peers(self) -> tuple[int, int]:
        return count_needed_peers(
            self._ledger.state,
            self._local.node_id,
            filter(self._has_confirmed, self._confirmations),
            is_partitioned=self._is_partitioned(),
            has_vote_log=self._get_log_epoch() is not None,
        )

    def _count_confirmations(self) -> None:
        ledger, state, (needed, trusted_count) = self._ledger, self._ledger.state, self._count_needed_peers()
        # Every node with an empty disk reports epoch 0, so such replies do not end a resync at epoch 1.
        min_epoch = state.epoch if state.epoch == 1 and not ledger.is_caught_up else state.epoch - 1
        recent = [item for item in self._confirmations.items() if item[1].epoch >= min_epoch]
        recent.sort(key=lambda item: self._recency.estimate_time(state.epoch, item[1]), reverse=True)
        self._confirmations = dict(recent[:trusted_count])
        if (len(recent) < needed and not state.is_finished) or not self._has_known_epochs():
            return
        if state.epoch and not ledger.is_caught_up and trusted_count >= CONFIRMATION_COUNT:
            self._was_partitioned = True  # After a start, three peers end the catch-up, but do not suffice to train.
        elif len(recent) >= trusted_count:
            # The oldest of these observations counts, so one honest peer among them suffices.
            oldest = recent[trusted_count - 1][1] if trusted_count else Observation(state.epoch, self._outbox.time())
            self._recency.add_observation(oldest)
            self._was_partitioned &= not self._is_current(state.epoch)
            self._record_observed_epoch(oldest.epoch)
        is_paused = not ledger.is_caught_up and bool(recent) and not self._is_current(state.epoch, recent[0][1])
        if not ledger.is_caught_up:
            self._end_catch_up()
        self._outbox.emit(TipConfirmed(is_paused))

    def _needs_observation(self) -> bool:
        state = self._local.state
        is_needed = self._refused_base_epoch is not None or (state.epoch and self._local.node_id in state.registry)
        return (
            bool(is_needed)
            and not (state.is_finished or self._is_current(self._get_needed_base_epoch()))
            and self._ledger.state.epoch == state.epoch
            and not (self._local.progress.has_failed_view and state.epoch)  # The peers' observations have expired too.
            and not 0 < state.epoch <= self._observed_epoch  # Peers have no later observation of the same tip.
        )

    def _handle_tick(self) -> None:
        ledger, state, timing = self._ledger, self._local.state, self._local.timing
        delay = FOLLOWING_INTERVAL * timing.epoch_seconds
        is_behind = max(ledger.reported_epoch, ledger.state.epoch) > state.epoch
        if is_behind and not ledger.is_caught_up and self._peers.needs_more_peers(ledger.state):
            poll_count = PROBE_COUNT
        elif (
            ledger.reported_epoch > state.epoch + MAX_REGISTRATION_LAG_EPOCHS
            and min(self._claims.epochs) > state.epoch + 1
        ):
            poll_count, delay = 1, timing.epoch_seconds
        elif is_behind:
            poll_count = 1
        elif not ledger.is_caught_up or (
            self._needs_observation() and (self._round_count < self._get_max_round_count() or not state.epoch)
        ):
            poll_count = max(1, *self._count_needed_peers())
            is_crowded = not state.epoch and len(state.registry) > MAX_UNCROWDED_FOUNDER_COUNT
            delay = (CROWDED_ROUND_HOPS if is_crowded else ROUND_HOPS) * timing.hop_seconds
        else:
            poll_count = not state.is_finished and (
                (self._local.progress.is_tip_overdue() and not self.is_retrying_round)
                or max(self._claims.epochs, default=0) > ledger.certified_epoch
                or self._local.node_id not in state.registry  # Nothing is broadcast to it.
            )
        max_delay = math.inf if ledger.is_caught_up else max(delay, timing.epoch_seconds)
        if self._is_following_by_polls():
            max_delay = max(delay, MAX_FOLLOWING_INTERVAL * timing.epoch_seconds)
        delay = min(max_delay, timing.compute_backoff_seconds(delay, self._round_count // 2))
        self._timers.schedule("tick", delay, self._handle_tick)
        if poll_count:
            self._poll_peers(poll_count)

    def _is_following_by_polls(self) -> bool:
        """Any block may register this node, and the quorum counts it from then on. Many peers share such polls."""
        local = self._local
        is_running = local.progress.get_state() is not Progress.PAUSED and has_many_servers(local.state)
        return is_running and self._ledger.is_caught_up and local.node_id not in local.state.registry

    def _get_max_round_count(self) -> int:
        """In a slow epoch, all nodes poll at once."""
        return 1 if self._local.progress.is_epoch_slow and has_many_servers(self._local.state) else MAX_ROUND_COUNT

    def _spares_public_nodes(self) -> bool:
        """In a slow epoch all nodes poll and none can know of a later block, so most rounds open no path."""
        local = self._local
        is_slow = local.progress.is_epoch_slow and local.progress.count_idle_seconds() > local.timing.epoch_seconds
        return is_slow and has_many_servers(local.state) and (self._round_count + 1) % OVERDUE_ROUND_INTERVAL > 0

    def _polls_signers(self) -> bool:
        """After a slow epoch, all nodes poll. Only the block's signers can confirm it, and few more need be asked."""
        state, is_due = self._local.state, self._was_partitioned and self._needs_observation()
        return is_due and state.epoch == self._signers[1].epoch + 1 and has_many_servers(state)

    def _is_signer(self, peer: Peer) -> bool:
        signers, state = self._signers
        return has_member(signers, state.registry, state.find_node_id(peer.transport_key))

    def _poll_peers(self, needed_count: int) -> None:
        """While most peers are unreachable, repeating whole rounds would use up the reply quota of the others."""
        confirmed = set(filter(self._has_confirmed, self._confirmations))
        count = int(POLLS_PER_CONFIRMATION * max(1, needed_count - len(confirmed)))
        first_count = needed_count - len(confirmed) + 1 if self._polls_signers() else 2 * CONFIRMATION_COUNT
        peers = self._peers.select_peers(self._ledger.state, self._ledger.is_caught_up, count + len(confirmed))
        if self._ledger.is_caught_up and self._local.state.epoch:
            neighbors = self._random.sample(self.neighbors, len(self.neighbors))
            if neighbors and self._spares_public_nodes():
                peers = neighbors
            elif self._polls_signers():
                peers = self._peers.sort_witnesses(neighbors, peers, self._is_signer)
            elif self._round_count < NEIGHBOR_ROUND_COUNT and (count > 1 or has_many_servers(self._local.state)):
                peers = neighbors + peers
            peers = list(dict.fromkeys(peers))
        peers.sort(key=lambda peer: peer.transport_key in confirmed)
        self._track_ledger_progress()
        self._unconfirmed_round_count += 1
        if self._unconfirmed_round_count > SILENT_POLL_COUNT:
            relay_count = max(1, *self._count_needed_peers())
            for peer in self._peers.select_fallback_peers(self._ledger.state, relay_count, confirmed):
                self.send_poll(peer)
        if confirmed and self._may_end_catch_up_unconfirmed():  # A sample would rarely include the few live peers.
            self.send_poll(Peer(self._random.choice(sorted(confirmed))))
        self._unpolled_peers = peers[:count]
        self._continue_round(PROBE_COUNT if self._round_count else max(1, first_count))
        self._round_count += 1
        if not (peers and self._ledger.is_caught_up):
            self._count_confirmations()

    def _continue_round(self, count: int) -> None:
        peers, self._unpolled_peers = self._unpolled_peers[:count], self._unpolled_peers[count:]
        for peer in peers:
            self.send_poll(peer)

    def _send_prompted_poll(self, peer: Peer) -> None:
        """Peers that cause their own polls must stay a minority of the claims, so random ones are asked in between."""
        if self._unprompted_reply_count < CLAIM_COUNT - 1:
            for other in self._peers.select_peers(self._ledger.state, self._ledger.is_caught_up, 1):
                self.send_poll(other)
        else:
            self._send_times.pop(self._prompted_poll, None)
            self.send_poll(peer)
            self._prompted_poll = next(reversed(self._send_times))

    def send_poll(self, peer: Peer) -> None:
        nonce = self._random.randrange(2**16)
        if self._peers.record_poll(peer) % POLLS_PER_INTRODUCTION == 0 and self._local.progress.is_tip_overdue():
            self._outbox.emit(IntroductionDue(peer.transport_key))
        self._send_times[peer.transport_key, nonce] = self._outbox.time()
        if len(self._send_times) > MAX_OPEN_POLLS:
            del self._send_times[next(iter(self._send_times))]
        self._outbox.send_to_peer(peer, Poll(nonce, self._ledger.state.epoch), TrafficAccount.POLLING)
