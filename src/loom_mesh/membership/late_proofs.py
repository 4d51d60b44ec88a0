"""No block follows a finished run, so its nodes store and exchange the proofs of its open tasks."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass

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


@dataclass(frozen=True)
class LateCreditChanged(Effect):
    state: ChainState  # The finished one, with the credit of all known proofs.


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
        self._state = local.rules.apply_late_proofs(local.state, ())[0]  # With the credit of `_proofs`.
        self._digest = self._hash_credit()

    def start(self, stored_proofs: Sequence[LateProof], results: ResultsByRun) -> None:
        if self._state.open_tasks:
            self._outbox.emit(LateCreditChanged(self._state))
            self.add_proofs([*stored_proofs, *iterate_late_proofs(self._state, self._local.key.public_key, results)])
            self._timers.schedule("round", MIN_INTERVAL_SECONDS, self._start_round)

    def handle_report(self, peer: Peer, report: LateProofReport) -> None:
        self.add_proofs(report.proofs)
        if report.digest != self._digest and report.remaining_reply_count:
            self._send_report(peer, self._select_proofs(), report.remaining_reply_count - 1)

    def add_proofs(self, proofs: Sequence[LateProof]) -> None:
        state, accepted = self._local.rules.apply_late_proofs(self._state, proofs)
        if accepted:
            self._state, self._interval_seconds = state, MIN_INTERVAL_SECONDS
            self._proofs += accepted
            self._digest = self._hash_credit()
            self._outbox.emit(LateCreditChanged(state))
            self._outbox.write_values({LATE_PROOFS_KEY: self._proofs.copy()})
            self._timers.schedule("round", MIN_INTERVAL_SECONDS, self._start_round)

    def _hash_credit(self) -> bytes:
        return hash_values("late credit", self._state.open_tasks)[:LATE_DIGEST_BYTES]

    def _select_proofs(self) -> tuple[LateProof, ...]:
        """Return the latest proofs, and random earlier ones."""
        count = MAX_REPORTED_PROOF_COUNT // 2
        earlier, latest = self._proofs[:-count], self._proofs[-count:]
        return *latest, *self._random.sample(earlier, min(count, len(earlier)))

    def _start_round(self) -> None:
        """Most members may have stopped since the end, so the most recently learned contacts are asked too."""
        self._timers.schedule("round", self._interval_seconds, self._start_round)
        self._interval_seconds = min(MAX_INTERVAL_SECONDS, 2 * self._interval_seconds)
        local, contacts = self._local, list(map(Peer, self._list_contacts()))
        relays = [local.get_peer(node) for node in self._state.assignments[-1].relays if node != local.node_id]
        for peer in dict.fromkeys(self._random.choice(peers) for peers in (relays, contacts[:4]) if peers):
            self._send_report(peer, (), remaining_reply_count=2)

    def _send_report(self, peer: Peer, proofs: tuple[LateProof, ...], remaining_reply_count: int) -> None:
        report = LateProofReport(self._digest, proofs, remaining_reply_count)
        self._outbox.send_to_peer(peer, report, TrafficAccount.POLLING)
