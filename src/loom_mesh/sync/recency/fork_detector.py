"""Compares this node's chain with its peers', and stops the node if one epoch has two certified hashes.

A certificate can be verified only against the registry of its own chain, so two nodes that disagree bisect towards the
first differing epoch. Keys that have left the registry can certify any old epoch, so their certificates stop
only a newcomer whose checkpoint precedes them: it cannot tell which chain is the forged one.
"""

import functools
from collections import Counter

from loom_mesh.chain.bitmaps import decode_mask, select_members
from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.errors import ChainError
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import ChainComparison
from loom_mesh.overlay.effects import JobQueue, Outbox
from loom_mesh.overlay.timers import Timers
from loom_mesh.storage.archive import Archive
from loom_mesh.sync.catch_up.ledger import MAX_LIVE_LAG_EPOCHS, Ledger

EVIDENCE_KEY = "fork_evidence"
INTERVAL_EPOCHS = 8  # Between the comparisons that a node starts.
MAX_COMPARISONS_PER_PEER = 32  # Per interval.
REPLY_FLUSH_SECONDS = 0.5


class ForkError(ChainError):
    """Over a third of the current registry has signed another chain, or a newcomer has found two."""


class ForkDetector:
    def __init__(self, outbox: Outbox, archive: Archive, ledger: Ledger) -> None:
        self._outbox, self._archive, self._ledger, self._timers = outbox, archive, ledger, Timers(outbox)
        self._comparison_counts: Counter[Peer] = Counter()
        self._compared_peer: Peer | None = None
        self._claim_ledger_epoch = -1  # The ledger's epoch at the previous claim.
        self._is_verifying = self.has_found_fork = False
        if evidence := archive.read_value(EVIDENCE_KEY, tuple[Certificate, Certificate]):
            _raise_fork_error(*evidence)

    def handle_claim(self, peer: Peer, claimed_epoch: int, epoch_seconds: float) -> None:
        """Compare with a peer that is far behind, or far ahead while no entry arrives."""
        epoch = self._ledger.state.epoch
        is_stuck, self._claim_ledger_epoch = self._claim_ledger_epoch == epoch, epoch
        is_due = abs(claimed_epoch - epoch) > MAX_LIVE_LAG_EPOCHS and (is_stuck or claimed_epoch < epoch)
        if is_due and not self._timers.is_scheduled("comparison"):
            self._timers.schedule("comparison", INTERVAL_EPOCHS * epoch_seconds, lambda: None)
            self._compared_peer = peer
            self._send_comparison(peer, min(epoch, claimed_epoch), 0, 0)

    def is_comparing_with(self, peer: Peer) -> bool:
        """A peer on another chain need not have an account on this one."""
        return peer == self._compared_peer

    def handle_comparison(self, peer: Peer, message: ChainComparison, epoch_seconds: float) -> None:
        certificate, state = message.certificate, self._ledger.state
        epoch, is_tip = certificate.topic.epoch, certificate.digest == state.block_hash
        if certificate.topic.kind != Kind.COMMIT or epoch > state.epoch or (is_tip and not message.differing_epoch):
            return
        self._comparison_counts[peer] += 1
        self._timers.schedule("counts", INTERVAL_EPOCHS * epoch_seconds, self._comparison_counts.clear)
        if self._comparison_counts[peer] > MAX_COMPARISONS_PER_PEER or not (entry := self._archive.find_entry(epoch)):
            return
        common_epoch, differing_epoch = epoch, message.differing_epoch
        if entry.certificate.digest != certificate.digest:
            common_epoch, differing_epoch = message.common_epoch, epoch
            if not (self._is_verifying or self.has_found_fork):
                self._is_verifying = True
                verify = functools.partial(self._verify_conflict, peer, entry.certificate, certificate)
                self._outbox.submit_job(JobQueue.SNAPSHOT, functools.partial(self._find_state, epoch - 1), verify)
        if differing_epoch > common_epoch + 1:
            self._send_comparison(peer, (common_epoch + differing_epoch) // 2, common_epoch, differing_epoch)
        elif differing_epoch > common_epoch and message.differing_epoch != message.common_epoch + 1:
            self._send_comparison(peer, differing_epoch, common_epoch, differing_epoch)

    def _send_comparison(self, peer: Peer, epoch: int, common_epoch: int, differing_epoch: int) -> None:
        if entry := self._archive.find_entry(epoch):
            message = ChainComparison(entry.certificate, common_epoch, differing_epoch)
            self._outbox.send_to_peer(peer, message, TrafficAccount.POLLING)

    def _find_state(self, epoch: int) -> ChainState | None:
        try:
            return self._archive.read_state(epoch)
        except ChainError:
            return None

    def _verify_conflict(self, peer: Peer, own: Certificate, other: Certificate, parent: ChainState | None) -> None:
        rules, state, epoch = self._archive.rules, self._ledger.state, own.topic.epoch
        self._is_verifying = False
        if parent is None or not Verifier(rules.genesis.run_id, rules.scheme, parent.accounts).verify_certificate(
            other, parent.registry, compute_quorum(len(parent.registry))
        ):
            return
        if not self._timers.is_scheduled("report"):
            self._timers.schedule("report", INTERVAL_EPOCHS * rules.genesis.plan.nominal_epoch_seconds, lambda: None)
            self._outbox.record_event("fork_detected", epoch=epoch, hashes=[own.digest.hex(), other.digest.hex()])
            self._send_comparison(peer, epoch, epoch - 1, epoch)
        signers = select_members(decode_mask(other.aggregate.signers), parent.registry)
        signer_keys = {parent.accounts[node_id].identity.public_key for node_id in signers}
        member_keys = {state.accounts[node_id].identity.public_key for node_id in state.registry}
        if len(signer_keys & member_keys) > len(member_keys) - compute_quorum(len(member_keys)):
            self.has_found_fork = True
            self._outbox.write_values({EVIDENCE_KEY: (own, other)}, (), lambda: None)
            self._timers.schedule("stop", REPLY_FLUSH_SECONDS, functools.partial(_raise_fork_error, own, other))
        elif epoch > self._ledger.trusted_epoch and not self._ledger.has_account():
            self.has_found_fork = True
            self._timers.schedule("stop", REPLY_FLUSH_SECONDS, functools.partial(_raise_newcomer_error, own, other))


def _raise_newcomer_error(own: Certificate, other: Certificate) -> None:
    raise ForkError(
        own.topic.epoch,
        f"peers serve two certified histories, {own.digest.hex()} and {other.digest.hex()}. Tell the run's operator, "
        "move the store and known-mesh.json away, and join with a recent invitation or ticket",
    )


def _raise_fork_error(own: Certificate, other: Certificate) -> None:
    raise ForkError(
        own.topic.epoch,
        f"the run has forked: quorums have certified both {own.digest.hex()} and {other.digest.hex()}. Tell the run's "
        "operator, who can continue one of the chains with `loom migrate`",
    )
