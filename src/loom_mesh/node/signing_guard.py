"""Decides whether the node may sign. No signature leaves unless all of these hold:

- Peers have confirmed the ledger.
- The node has a vote log that does not end after the signed epoch (`VoteStore`).
- The rollback check has ended. At a first start, only commit votes wait for it.
- The final round of a handover has not started.
- The vote log that records the signature is synced.

A snapshot that includes memory is restored without a start, so a jump of the clock revokes the first and the third.
If its clock stands still, it repeats sequence numbers or uses old keys. A peer drops such a datagram, and answers with
a signature that proves the rollback. See journal/bugs/memory-snapshots.md.
"""

import functools
from collections.abc import Callable

from loom_mesh.chain.records import Kind, Topic
from loom_mesh.consensus.effects import WriteVoteLog
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import SignatureReport
from loom_mesh.node.clock_jumps import ClockJumpDetector
from loom_mesh.node.rollback_check import RollbackCheck, RollbackCheckEnded, verify_own_vote
from loom_mesh.node.services import Services
from loom_mesh.overlay.peers import PeerRestarted
from loom_mesh.sync.catch_up.ledger import EntriesSkipped, EntryVerified

UNKNOWN_JUMP_SECONDS = 86_400.0  # So long that every session starts anew.


class SigningGuard:
    def __init__(self, services: Services) -> None:
        self._services, self._votes, self._consensus = services, services.votes, services.consensus
        self._rollback_check = self._create_rollback_check(self._votes.has_log() and not self._votes.has_votes())
        self._report_times: dict[int, float] = {}  # Of the unrequested reports in the latest epoch, by receiver.
        self._forging_peers: set[Peer] = set()  # Each costs one verification.
        services.effects.subscribe(PeerRestarted, lambda effect: self.report_signature(effect.peer))
        self.clock_jumps = ClockJumpDetector(services.outbox, self._handle_clock_jump)
        services.effects.subscribe(EntryVerified, lambda effect: self._votes.inspect_entry(effect.parent, effect.entry))
        services.effects.subscribe(EntriesSkipped, self._inspect_skip)
        services.effects.subscribe(RollbackCheckEnded, self._handle_check_end)

    @property
    def is_checking_rollback(self) -> bool:
        return self._rollback_check.is_running

    def may_sign(self, epoch: int) -> bool:
        self.clock_jumps.check_clock()  # A snapshot can be taken in the middle of an event.
        instance = self._consensus.instance
        return instance is not None and instance.log.epoch == epoch and self._votes.may_sign(epoch)

    def handle_confirmed_ledger(self) -> None:
        """Peers have confirmed the ledger. Call again for each epoch that opens."""
        check, instance = self._rollback_check, self._consensus.instance
        if instance:
            check.start(self._services.local, self._services.transport.list_contacts)
            if check.has_ended:
                instance.enable_commit_votes()
            else:
                instance.voter.may_commit = False
                instance.enable_view_timer()
        if check.has_ended or check.is_first_start:
            self._votes.enable_signing()
        if instance and self.may_sign(instance.log.epoch):
            self._consensus.enable_signing()

    def write_vote_log(self, effect: WriteVoteLog, on_released: Callable[[], object]) -> None:
        """Store the log, then release its signature and call `on_released`. Do neither if the node may not sign."""
        log, instance = effect.log, self._consensus.instance
        if not (instance and self.may_sign(log.epoch)):
            return
        if log.lock != self._votes.get_log(log.epoch).lock:
            self._services.poller.record_commit_vote(Topic(Kind.COMMIT, log.epoch, log.lock_view))
        self._votes.write_log(instance.log)
        self._services.writer.call_when_synced(functools.partial(self._release_signature, effect, on_released))

    def handle_claim(self, peer: Peer, epoch: int) -> None:
        self._rollback_check.handle_claim(peer, epoch)

    def handle_report(self, peer: Peer, report: SignatureReport) -> None:
        """An unrequested report also shows that the process may have missed a restore."""
        local = self._services.local
        if report.is_requested:
            self._rollback_check.handle_report(local, peer, report)
        elif local.state.find_node_id(peer.transport_key) is not None and peer not in self._forging_peers:
            for vote in self._votes.list_unlogged_votes(report)[:1]:
                if verify_own_vote(local, vote):
                    self._votes.discard_log()
                    self._revoke_signing(UNKNOWN_JUMP_SECONDS)
                    if self._consensus.instance:
                        self._consensus.instance.stop_vote_retries()
                else:
                    self._forging_peers.add(peer)

    def report_signature(self, peer: Peer) -> None:
        """`peer` may run from a snapshot. Send it its latest signatures, at most once per epoch's duration."""
        services, now = self._services, self._services.outbox.time()
        start_time = now - services.local.timing.epoch_seconds
        self._report_times = {node_id: time for node_id, time in self._report_times.items() if time > start_time}
        node_id = services.local.state.find_node_id(peer.transport_key)
        if node_id is None or node_id in self._report_times:
            return
        if votes := self._consensus.list_latest_signatures(node_id):
            self._report_times[node_id], report = now, SignatureReport(0, votes, is_requested=False)
            services.outbox.send_to_peer(peer, report, TrafficAccount.DECISION, Priority.LIVENESS)

    def _create_rollback_check(self, is_first_start: bool, has_stale_sessions: bool = False) -> RollbackCheck:
        services = self._services
        return RollbackCheck(
            services.outbox,
            self._votes,
            services.ledger,
            services.poller,
            self._consensus,
            is_first_start,
            has_stale_sessions,
        )

    def _handle_clock_jump(self, seconds: float) -> None:
        self._services.outbox.record_event("clock_jumped", seconds=round(seconds, 1))
        self._revoke_signing(seconds)

    def _revoke_signing(self, seconds: float) -> None:
        self._services.transport.handle_clock_jump(seconds)  # Peers would drop the queries as replays.
        self._votes.disable_signing()
        if self._consensus.instance:
            self._consensus.instance.voter.may_sign = False
        self._rollback_check.cancel()
        self._rollback_check = self._create_rollback_check(is_first_start=False, has_stale_sessions=True)
        self._services.poller.revoke_confirmation()

    def _release_signature(self, effect: WriteVoteLog, on_released: Callable[[], object]) -> None:
        if self.may_sign(effect.log.epoch):
            effect.on_synced()
            on_released()

    def _inspect_skip(self, _: EntriesSkipped) -> None:
        self._votes.inspect_skip(self._services.ledger.state, self._services.ledger.first_epoch)

    def _handle_check_end(self, effect: RollbackCheckEnded) -> None:
        if self._services.ledger.is_caught_up:
            self.handle_confirmed_ledger()
        if (instance := self._consensus.instance) and effect.reported_view == instance.log.last_view + 1:
            instance.sign_timeout()  # Frequent restarts would otherwise keep resetting the timers of the round.
