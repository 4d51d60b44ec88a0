"""Proves the open credit of a removed key, which gets no chain and so cannot know which of its tasks are open.

It answers a refusal with a proof of each stored result. A proof verifies itself, so any node accepts one from any key,
and sends nothing in return. See journal/bugs/removal-drops-open-credit.md.
"""

from collections.abc import Iterable

from loom_mesh.chain.records import LateProof, hash_public_key
from loom_mesh.chain.result_proofs import recover_update_key, remove_proved_tasks
from loom_mesh.chain.state import ChainState
from loom_mesh.membership.proofs import ResultsByRun, create_late_proof
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import MAX_REPORTED_PROOF_COUNT, LateProofReport
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

PROOFS_PER_REPORT = 4  # One datagram per epoch.
MAX_REPORTS_PER_SECOND = 8  # Of those received. Any key can send one.


class RemovedKeyProver:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox, self._timers = outbox, Timers(outbox)
        self._waiting_peers: dict[Peer, None] = {}  # A queue, so that a hostile peer cannot take every turn.

    def handle_refusal(self, local: LocalState, peer: Peer, results: ResultsByRun) -> None:
        """Send all results to one peer, the latest first, because a proof also covers the tasks before its own."""
        self._waiting_peers[peer] = None
        if self._timers.is_scheduled("report"):
            return
        del self._waiting_peers[receiver := next(iter(self._waiting_peers))]
        key_hash = hash_public_key(local.key.public_key)
        tasks = sorted((task for run_results in results.values() for task in run_results.items()), reverse=True)

        def send_report() -> None:
            if proofs := tuple(create_late_proof(key_hash, *task) for task in tasks[:PROOFS_PER_REPORT]):
                del tasks[:PROOFS_PER_REPORT]
                self._outbox.send_to_peer(receiver, LateProofReport(b"", proofs, 0), TrafficAccount.POLLING)
                self._timers.schedule("report", local.timing.epoch_seconds, send_report)

        send_report()


class ForwardedProofs:
    """The proofs of other keys that this node submits until the chain has credited them."""

    def __init__(self, proofs: Iterable[LateProof]) -> None:
        self.proofs = list(proofs)
        self._second = self._report_count = 0

    def try_count_report(self, now: float) -> bool:
        if int(now) != self._second:
            self._second, self._report_count = int(now), 0
        self._report_count += 1
        return self._report_count <= MAX_REPORTS_PER_SECOND

    def add_proofs(self, state: ChainState, proofs: Iterable[LateProof]) -> None:
        """Keep one valid proof per task, so the open tasks of `state` bound their number."""
        for proof in proofs:
            known_keys = (recover_update_key(item) for item in self.proofs if item.key_hash == proof.key_hash)
            if remove_proved_tasks(state, proof) and recover_update_key(proof) not in known_keys:
                self.proofs.append(proof)

    def select_proofs(self, state: ChainState) -> list[LateProof]:
        """Drop the credited proofs before the selected ones. A successor has too many to verify all in each epoch."""
        selected: list[LateProof] = []
        remaining = iter(self.proofs)
        for proof in remaining:
            if result := remove_proved_tasks(state, proof):
                state = result[0]
                selected.append(proof)
            if len(selected) == MAX_REPORTED_PROOF_COUNT:
                break
        self.proofs = [*selected, *remaining]
        return selected
