"""No block follows a finished run, so its nodes store and exchange the proofs of its open tasks."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import msgspec

from loom_mesh.chain.open_credit import iterate_owned_tasks
from loom_mesh.chain.records import RUN_PREFIX_BYTES, LateProof, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.membership.proofs import ResultsByRun, iterate_late_proofs
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import LATE_DIGEST_BYTES, MAX_REPORTED_PROOF_COUNT, LateProofReport
from loom_mesh.overlay.effects import Effect, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers
from loom_mesh.storage.archive import LATE_PROOFS_KEY

MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 1.0, 30.0  # Between rounds. It doubles while no new proof arrives.
MAX_REPORT_BYTES = 2048  # A proof can have almost 1 kB of commitments and partners.
HANDOVER_HOLDER_COUNT = 3
HANDOVER_PEER_COUNT = 8  # Asked in each round.
HANDOVER_ROUND_HOPS = 8
MAX_SILENT_ROUND_COUNT = 8
MAX_HANDOVER_ROUND_COUNT = 64  # A hostile peer can keep reporting another digest.
UNCONFIRMED_DIGEST = bytes(LATE_DIGEST_BYTES)  # It differs from every peer's, so it gets a reply and confirms nothing.


@dataclass(frozen=True)
class LateCreditChanged(Effect):
    state: ChainState  # The finished one, with the credit of all known proofs.


@dataclass
class _Handover:
    on_done: Callable[[], None]
    holders: set[bytes] = field(default_factory=set)  # The transport keys of remaining peers with an equal digest.
    leavers: set[bytes] = field(default_factory=set)
    round_count: int = 0
    last_round: int = MAX_SILENT_ROUND_COUNT


def list_open_epochs(local: LocalState, state: ChainState) -> set[int]:
    """Return the epochs of the current run in which this node has an open task, after `collect_open_tasks`."""
    owned = iterate_owned_tasks(state, hash_public_key(local.key.public_key))
    return {epoch for tasks, epochs in owned if local.run_id[:RUN_PREFIX_BYTES] == tasks.run_prefix for epoch in epochs}


class LateProofExchange:
    """Anti-entropy on the set of proofs: peers compare a digest of their credit, and send proofs if it differs."""

    def __init__(self, outbox: Outbox, local: LocalState, list_contacts: Callable[[], list[bytes]]) -> None:
        """`local.state` is finished."""
        self._outbox, self._local, self._list_contacts = outbox, local, list_contacts
        self._timers, self._interval_seconds = Timers(outbox), MIN_INTERVAL_SECONDS
        self._random = random.Random(local.key.transport_secret + repr(outbox.time()).encode())
        self._proofs: list[LateProof] = []
        self._stored_proofs: Sequence[LateProof] = ()  # Inherited ones still count in the earlier epochs.
        self._state = local.rules.apply_late_proofs(local.state, ())[0]  # With the credit of `_proofs`.
        self._digest = self._hash_credit()
        self._is_leaving = False
        self._results: ResultsByRun = {}
        self._handover: _Handover | None = None
        self.is_comparing = self._has_lost_proofs = False
        self._silent_round_count = 0

    def require_comparison(self, has_lost_proofs: bool) -> None:
        """Call before `start`. `is_comparing` then holds until a peer has the same credit.

        The last running node of a run has no such peer, so silence ends it too, unless `has_lost_proofs`.
        """
        self.is_comparing, self._has_lost_proofs = bool(self._state.open_tasks), has_lost_proofs

    def start(self, stored_proofs: Sequence[LateProof], results: ResultsByRun) -> None:
        self._stored_proofs = stored_proofs
        if self._state.open_tasks:
            self._outbox.emit(LateCreditChanged(self._state))
            self.add_proofs(stored_proofs)
            self.prove_results(results)
            self._timers.schedule("round", MIN_INTERVAL_SECONDS, self._start_round)

    def prove_results(self, results: ResultsByRun) -> None:
        self._results = results
        self.add_proofs(list(iterate_late_proofs(self._state, self._local.key.public_key, results)))

    def start_handover(self, on_done: Callable[[], None]) -> None:
        """Call `on_done` once remaining peers have stored every proof of this node, or no further peer answers."""
        if not self._proofs:
            on_done()
        elif not self._is_leaving:
            self._is_leaving, self._handover = True, _Handover(on_done)
            self._continue_handover()

    def handle_report(self, peer: Peer, report: LateProofReport) -> None:
        self.add_proofs(report.proofs)
        is_equal = report.digest == self._digest
        if self.is_comparing and report.digest != UNCONFIRMED_DIGEST:
            self.is_comparing, self._silent_round_count = not is_equal, 0
            if is_equal and self._has_lost_proofs:
                self._store_proofs()
        if report.remaining_reply_count and (report.is_leaving or not is_equal):
            self._send_report(peer, () if is_equal else self._select_proofs(), report.remaining_reply_count - 1)
        if handover := self._handover:
            handover.holders.discard(peer.transport_key)
            if is_equal:
                (handover.leavers if report.is_leaving else handover.holders).add(peer.transport_key)
            else:
                handover.last_round = min(MAX_HANDOVER_ROUND_COUNT, handover.round_count + MAX_SILENT_ROUND_COUNT)
            if len(handover.holders) >= HANDOVER_HOLDER_COUNT or not self._list_unconfirmed_peers(handover):
                self._end_handover(handover)

    def add_proofs(self, proofs: Sequence[LateProof]) -> None:
        state, accepted = self._local.rules.apply_late_proofs(self._state, proofs)
        if accepted:
            self._state, self._interval_seconds = state, MIN_INTERVAL_SECONDS
            self._proofs += accepted
            self._digest = self._hash_credit()
            self._outbox.emit(LateCreditChanged(state))
            if not (self.is_comparing and self._has_lost_proofs):  # A partial list must not hide the damage.
                self._store_proofs()
            self._timers.schedule("round", MIN_INTERVAL_SECONDS, self._start_round)
            if any(proof.witnessed_commitments for proof in accepted):
                self.prove_results(self._results)

    def _store_proofs(self) -> None:
        self._outbox.write_values({LATE_PROOFS_KEY: list(dict.fromkeys([*self._stored_proofs, *self._proofs]))})

    def _hash_credit(self) -> bytes:
        return hash_values("late credit", [row.owners for row in self._state.open_tasks])[:LATE_DIGEST_BYTES]

    def _select_proofs(self) -> tuple[LateProof, ...]:
        """Return the latest proofs, and random earlier ones."""
        count = MAX_REPORTED_PROOF_COUNT // 2
        earlier, latest = self._proofs[:-count], self._proofs[-count:]
        proofs = [*latest, *self._random.sample(earlier, min(count, len(earlier)))]
        while len(msgspec.msgpack.encode(proofs)) > MAX_REPORT_BYTES:
            del proofs[self._random.randrange(len(proofs))]
        return tuple(proofs)

    def _start_round(self) -> None:
        """Most members may have stopped since the end, so the most recently learned contacts are asked too."""
        self._timers.schedule("round", self._interval_seconds, self._start_round)
        self._silent_round_count += 1
        if not self.is_comparing or self._silent_round_count > MAX_SILENT_ROUND_COUNT:
            self._interval_seconds = min(MAX_INTERVAL_SECONDS, 2 * self._interval_seconds)
            self.is_comparing &= self._has_lost_proofs
        relays, contacts = self._list_relays(), list(map(Peer, self._list_contacts()))
        for peer in dict.fromkeys(self._random.choice(peers) for peers in (relays, contacts[:4]) if peers):
            self._send_report(peer, (), remaining_reply_count=2)

    def _list_relays(self) -> list[Peer]:
        local = self._local
        return [local.get_peer(node) for node in self._state.assignments[-1].relays if node != local.node_id]

    def _list_unconfirmed_peers(self, handover: _Handover) -> list[Peer]:
        """The most recently learned contacts come first."""
        peers = {peer.transport_key: peer for peer in (*map(Peer, self._list_contacts()), *self._list_relays())}
        return [peer for key, peer in peers.items() if key not in handover.holders and key not in handover.leavers]

    def _continue_handover(self) -> None:
        if (handover := self._handover) is None:
            return
        if handover.round_count >= handover.last_round or not (peers := self._list_unconfirmed_peers(handover)):
            self._end_handover(handover)
            return
        handover.round_count += 1
        recent, others = peers[: HANDOVER_PEER_COUNT // 2], peers[HANDOVER_PEER_COUNT // 2 :]
        for peer in recent + self._random.sample(others, min(len(others), HANDOVER_PEER_COUNT // 2)):
            self._send_report(peer, self._select_proofs(), remaining_reply_count=2)
        delay_seconds = max(MIN_INTERVAL_SECONDS, HANDOVER_ROUND_HOPS * self._local.timing.hop_seconds)
        self._timers.schedule("handover", delay_seconds, self._continue_handover)

    def _end_handover(self, handover: _Handover) -> None:
        self._handover = None
        if not handover.holders:
            self._outbox.record_event("late_proofs_kept", proof_count=len(self._proofs))
        handover.on_done()

    def _send_report(self, peer: Peer, proofs: tuple[LateProof, ...], remaining_reply_count: int) -> None:
        """A digest confirms proofs to a leaver, so they are synced first."""
        digest = UNCONFIRMED_DIGEST if self.is_comparing else self._digest
        report = LateProofReport(digest, proofs, remaining_reply_count, self._is_leaving)
        self._outbox.call_when_synced(lambda: self._outbox.send_to_peer(peer, report, TrafficAccount.POLLING))
