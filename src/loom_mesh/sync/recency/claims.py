"""What the latest replies to polls claim: the mesh's epoch, and the duration of an epoch. Neither is verified."""

import statistics
from collections import deque

from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.peers import insert_bounded

CLAIM_COUNT = 3  # A false claim of a longer chain is forgotten after this many replies.
MAX_CLAIMANT_COUNT = 32


class PeerClaims:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self.epochs: deque[int] = deque(maxlen=CLAIM_COUNT)
        self._claimants: deque[bytes] = deque(maxlen=CLAIM_COUNT)
        self._ledger_epochs: dict[bytes, int] = {}  # By claimant, the ledger's epoch at its latest reply.
        self.epoch_seconds: dict[bytes, float] = {}  # Of the latest distinct peers that replied.

    def get_median_epoch(self) -> int:
        return statistics.median_low(self.epochs)

    def has_majority(self) -> bool:
        """Return whether enough peers have replied that no single one decides the median."""
        peer_count = min(CLAIM_COUNT, len(self._ledger.state.assignments[-1].relays) // 2)
        return len(self.epochs) == CLAIM_COUNT and len(self.epoch_seconds) >= peer_count

    def record_epoch(self, transport_key: bytes, epoch: int) -> bool:
        """Return whether the peer has claimed a longer chain before, and no entry has arrived since."""
        ledger, claims = self._ledger, list(zip(self._claimants, self.epochs, strict=True))
        is_unproven_repeat = self._ledger_epochs.pop(transport_key, None) == ledger.state.epoch
        if epoch > ledger.certified_epoch:
            insert_bounded(self._ledger_epochs, transport_key, ledger.state.epoch, MAX_CLAIMANT_COUNT)
        is_contradicted = any(key != transport_key and claim <= ledger.certified_epoch for key, claim in claims)
        has_other_peers = ledger.is_caught_up and len(self.epoch_seconds) == CLAIM_COUNT
        while (has_other_peers or (is_unproven_repeat and is_contradicted)) and transport_key in self._claimants:
            index = self._claimants.index(transport_key)  # This peer counts once.
            del self.epochs[index], self._claimants[index]
        self.epochs.append(epoch)
        self._claimants.append(transport_key)
        return is_unproven_repeat

    def record_epoch_seconds(self, transport_key: bytes, seconds: float) -> bool:
        """Return whether `epoch_seconds` has enough peers for a median."""
        insert_bounded(self.epoch_seconds, transport_key, seconds, CLAIM_COUNT)
        return len(self.epoch_seconds) == CLAIM_COUNT
