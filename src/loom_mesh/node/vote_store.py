"""The durable vote log, and the rule for a node whose log is lost or older than the chain's record of its votes.

Such a node may already have voted in the epoch in progress, so it signs nothing until that epoch is finalized.
"""

import msgspec

from loom_mesh.chain.bitmaps import has_member
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.consensus.hotstuff import VoteLog
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import Store

LOG_KEY = "vote_log"


def create_initial_log(store: Store) -> None:
    """Record that a key that was just generated has never voted, so that a late first start need not abstain."""
    store.write_batch({LOG_KEY: msgspec.msgpack.encode(VoteLog(1))})


class VoteStore:
    """Methods that write raise StorageError."""

    def __init__(self, archive: Archive, transport_key: bytes) -> None:
        self._archive, self._transport_key = archive, transport_key
        self._log = archive.read_value(LOG_KEY, VoteLog)
        self._first_signable_epoch: int | None = None  # None until the node has caught up.
        self._confirmed_epoch: int | None = None  # The first epoch that peers confirmed.

    def get_log(self, epoch: int) -> VoteLog:
        if self._log and self._log.epoch == epoch - 1 and self._log.has_proposed_successor:
            return VoteLog(epoch, proposed_view=0)
        return self._log if self._log and self._log.epoch == epoch else VoteLog(epoch)

    def may_sign(self, epoch: int) -> bool:
        return self._first_signable_epoch is not None and epoch >= self._first_signable_epoch

    def write_log(self, log: VoteLog) -> None:
        if log != self._log:
            self._archive.write_values({LOG_KEY: log})
            self._log = log

    def inspect_entry(self, parent: ChainState, entry: LedgerEntry) -> None:
        """Discard the log if `entry` holds a vote of this node that the log lacks."""
        if not self._log or self._log.epoch >= entry.block.epoch:
            return
        if has_member(entry.certificate.aggregate.signers, parent.registry, parent.find_node_id(self._transport_key)):
            self._first_signable_epoch = self._confirmed_epoch = None
            self._archive.write_values({LOG_KEY: None})
            self._log = None

    def has_log(self) -> bool:
        return self._log is not None

    def has_votes(self) -> bool:
        return self._log not in (None, VoteLog(1))

    def enable_signing(self, mesh_epoch: int, is_voter: bool, is_after_start: bool) -> None:
        """Peers have confirmed `mesh_epoch`. `is_after_start`: it was finalized after this process had started."""
        if self._first_signable_epoch is not None:
            return
        if self._confirmed_epoch is None:
            self._confirmed_epoch = mesh_epoch
        if self._log is None and not (is_voter and mesh_epoch):
            self.write_log(VoteLog(mesh_epoch + 1))  # An empty disk in epoch 1 cannot be told from a first start.
        elif self._log is None and is_after_start and mesh_epoch > self._confirmed_epoch:
            self.write_log(
                VoteLog(mesh_epoch + 1, proposed_view=0)
            )  # A first proposal can precede its parent's commit.
        self._first_signable_epoch = self._log.epoch if self._log else None
