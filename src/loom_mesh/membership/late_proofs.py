"""Proves this node's archived tasks. No block follows a finished run, so its nodes store and exchange the proofs."""

import random
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from loom_mesh.chain.archived_credit import (
    build_late_proof_message,
    count_registered_owners,
    iterate_owned_tasks,
    opens_archived_task,
)
from loom_mesh.chain.records import RUN_PREFIX_BYTES, LateProof, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import derive_update_key, sign_with_update
from loom_mesh.membership.claims import TaskResult, iterate_proof_secrets
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import LATE_DIGEST_BYTES, MAX_REPORTED_PROOF_COUNT, LateProofReport
from loom_mesh.overlay.effects import Effect, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers
from loom_mesh.storage.archive import LATE_PROOFS_KEY

MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 1.0, 30.0  # Between rounds. It doubles while no new proof arrives.

MAX_MIGRATED_RECORD_COUNT = 256  # The open periods of 64 groups span fewer archived records.

ResultsByRun = Mapping[bytes, Mapping[int, TaskResult]]  # By run id and epoch.


@dataclass(frozen=True)
class LateCreditChanged(Effect):
    state: ChainState  # The finished one, with the credit of all known proofs.


def list_archived_epochs(local: LocalState, state: ChainState) -> set[int]:
    """Return the epochs of the current run in which this node has an archived task."""
    owned = iterate_owned_tasks(state, hash_public_key(local.key.public_key))
    return {epoch for tasks, epochs in owned if local.run_id.startswith(tasks.run_prefix) for epoch in epochs}


def estimate_late_prover_count(state: ChainState) -> int:
    """After a migration, every member of the old run has a proof."""
    return count_registered_owners(state, state.open_tasks[-MAX_MIGRATED_RECORD_COUNT:])


def create_late_proof(key_hash: bytes, epoch: int, result: TaskResult) -> LateProof:
    signature = sign_with_update(result.change_hash, build_late_proof_message(key_hash))
    return LateProof(key_hash, epoch, result.group, derive_update_key(result.change_hash), signature)


def iterate_late_proofs(state: ChainState, public_key: bytes, results: ResultsByRun) -> Iterator[LateProof]:
    """Yield the proof of the latest result in each of the key's archived records."""
    key_hash, results = hash_public_key(public_key), {key[:RUN_PREFIX_BYTES]: item for key, item in results.items()}
    for tasks, epochs in iterate_owned_tasks(state, key_hash):
        run_results = results.get(tasks.run_prefix, {})
        proofs = (
            create_late_proof(key_hash, epoch, TaskResult(run_results[epoch].group, secret))
            for epoch in filter(run_results.__contains__, reversed(epochs))
            for secret in iterate_proof_secrets(run_results, tasks.first_epoch, epoch)
        )
        for proof in proofs:
            if opens_archived_task(proof, tasks):
                yield proof
                break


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
