"""The stored chain of verified entries, and the download of those that peers claim to have.

Entries are verified and stored ahead of their slices, because the chain state does not depend on the weights.
"""

import contextlib
import functools
from collections.abc import Callable, Sequence

from loom_mesh.chain.admission import Ticket
from loom_mesh.chain.records import LedgerEntry, hash_block
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError
from loom_mesh.gossip.context import NodeContext
from loom_mesh.network.interface import Peer
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import StorageError
from loom_mesh.sync.budget import SpareBudget
from loom_mesh.sync.entries import unpack_entry
from loom_mesh.sync.fetcher import Fetcher
from loom_mesh.sync.peers import PeerSelector
from loom_mesh.sync.subscriber import Fetch

MIN_PARALLEL_ENTRY_COUNT = 8
MAX_PARALLEL_ENTRY_COUNT = 1024
WINDOW_GROWTH = 4
MAX_URGENT_LAG_EPOCHS = 2
MAX_REGISTRATION_LAG_EPOCHS = 5
RELAY_LIFETIME_EPOCHS = 16  # Most relays of a state this recent are still there.


class UntrustedChainError(ValueError):
    """Peers served a certified chain that contradicts the ticket."""


class Ledger:
    def __init__(
        self,
        context: NodeContext,
        archive: Archive,
        budget: SpareBudget,
        ticket: Ticket | None,
        bootstrap_peers: Sequence[Peer],
        inspect_entry: Callable[[ChainState, LedgerEntry], None],
        on_download: Callable[[], None],
    ) -> None:
        """`inspect_entry` sees each verified entry, with its parent state, before it is stored."""
        self._context, self._archive, self._ticket = context, archive, ticket
        self._inspect_entry, self._on_download = inspect_entry, on_download
        self._peers = PeerSelector(context.key.transport_key, bootstrap_peers, context.random)
        self._fetches: dict[int, Fetch] = {}  # By epoch, until the entry is verified.
        self._downloads: dict[int, bytes] = {}  # Encoded entries, which can only be verified in order.
        self._highest_claim, self._trusted_epoch = 0, ticket.trusted_epoch if ticket else 0
        self._repaired_epoch: int | None = None
        self.fetcher = Fetcher(context, self, budget)
        self.state = context.state
        with contextlib.suppress(ChainError):  # The entries from a corrupt one on are fetched again.
            while self.state.epoch < archive.read_latest_epoch():
                self.state = context.rules.apply_entry(self.state, archive.read_entry(self.state.epoch + 1))
        self.certified_epoch = self.state.epoch  # The latest epoch whose commit certificate this node has verified.
        self.reported_epoch = 0  # The latest finalized epoch according to most peers. It is not verified.
        self.is_caught_up = False
        self.extend_allowance()

    def extend_allowance(self) -> None:
        """Call whenever a download makes progress."""
        self.fetcher.allowance.extend_to_epoch(max(self.state.epoch, self._trusted_epoch))

    def select_peers(self, count: int) -> list[Peer]:
        return self._peers.select_peers(self.state, self.is_caught_up, count)

    def has_trusted_epoch(self) -> bool:
        return self.state.epoch >= self._trusted_epoch

    def append_entry(self, entry: LedgerEntry) -> None:
        """Store the verified successor of the latest entry. Raises StorageError."""
        ticket, epoch = self._ticket, entry.block.epoch
        if ticket and epoch == ticket.trusted_epoch and hash_block(entry.block) != ticket.trusted_hash:
            raise UntrustedChainError(
                f"epoch {epoch} has hash {hash_block(entry.block).hex()}, but the ticket has "
                f"{ticket.trusted_hash.hex()}; move the store away and join again through another peer"
            )
        self._inspect_entry(self.state, entry)
        state = self._context.rules.apply_entry(self.state, entry)
        self._archive.append_entry(entry, state)
        self.state, self.certified_epoch = state, max(epoch, self.certified_epoch)

    def record_claims(self, peer: Peer, claimed_epoch: int, median_epoch: int, highest_epoch: int) -> None:
        """`peer` has answered a poll with `claimed_epoch`. The other epochs are those of the latest few answers."""
        if claimed_epoch >= max(median_epoch, self.state.epoch):
            self._peers.record_response(peer)
        self.reported_epoch, self._highest_claim = median_epoch, highest_epoch
        self._append_downloads()

    def select_sources(self, count: int) -> list[Peer]:
        return self._peers.select_peers(self.state, self.has_recent_registry(), count)

    def has_recent_registry(self) -> bool:
        return self.reported_epoch <= self.state.epoch + RELAY_LIFETIME_EPOCHS

    def is_participating(self) -> bool:
        is_near = max(self.state.epoch, self.reported_epoch) <= self._context.state.epoch + MAX_URGENT_LAG_EPOCHS
        return is_near and self._context.node_id is not None

    def repair_entry(self, epoch: int) -> None:
        """Fetch the entry of an applied epoch again, because its record is corrupt."""
        size = self._context.plan.entry_bytes
        if self._repaired_epoch is None:
            self._repaired_epoch = epoch
            self.fetcher.start_fetch(Fetch(epoch, size, functools.partial(self._accept_old_entry, epoch)))

    def _accept_old_entry(self, epoch: int, data: bytes) -> bool:
        # An earlier entry may be corrupt too. The next scan repeats the request.
        with contextlib.suppress(ChainError, StorageError):
            self._archive.replace_entry(unpack_entry(self._context.rules, self._archive.read_state(epoch - 1), data))
        self.fetcher.cancel_fetch(epoch)
        self._repaired_epoch = None
        return True

    def _accept_entry(self, epoch: int, data: bytes) -> bool:
        self._downloads[epoch] = data
        self.fetcher.cancel_fetch(epoch)
        self.extend_allowance()  # Entries after a missing one would otherwise fill the window, and block its request.
        self._append_downloads()
        return True

    def _append_downloads(self) -> None:
        previous_epoch = self.state.epoch
        while (epoch := self.state.epoch + 1) in self._downloads:
            try:
                self.append_entry(unpack_entry(self._context.rules, self.state, self._downloads[epoch]))
            except ChainError:
                self._discard_downloads(self._fetches[epoch])
            except StorageError as error:
                self._context.report_storage_error(error)
                break
        self._request_entries()
        if self.state.epoch > previous_epoch:
            self.is_caught_up &= self.state.epoch <= self._context.state.epoch + MAX_URGENT_LAG_EPOCHS
            self.extend_allowance()
            self._on_download()

    def _discard_downloads(self, invalid: Fetch) -> None:
        """Discard all entries from the source of `invalid`. Each further invalid one would cost a round trip."""
        self.fetcher.report_invalid_blob(invalid)
        for epoch in [epoch for epoch in self._downloads if self._fetches[epoch].source == invalid.source]:
            del self._downloads[epoch], self._fetches[epoch]

    def _request_entries(self) -> None:
        plan, first_epoch = self._context.plan, self.state.epoch + 1
        # One peer's claim is worth one request at a time. The block assembler fetches an epoch that is certified.
        claimed_epoch = max(self.reported_epoch, min(self._highest_claim, self.certified_epoch + 1))
        last_epoch = claimed_epoch if claimed_epoch > self.certified_epoch else 0
        # The window grows with each verified entry, so that false claims cause few requests.
        window = MIN_PARALLEL_ENTRY_COUNT + WINDOW_GROWTH * (self.state.epoch - self._context.state.epoch)
        window = max(window, self._trusted_epoch - self.state.epoch)
        epochs = range(first_epoch, last_epoch + 1)[: min(MAX_PARALLEL_ENTRY_COUNT, window)]
        for epoch in [epoch for epoch in self._fetches if not first_epoch <= epoch <= self._highest_claim]:
            del self._fetches[epoch]
            self._downloads.pop(epoch, None)
            self.fetcher.cancel_fetch(epoch)
        for epoch in epochs:
            if epoch not in self._fetches:
                self._fetches[epoch] = Fetch(epoch, plan.entry_bytes, functools.partial(self._accept_entry, epoch))
                self.fetcher.start_fetch(self._fetches[epoch])
