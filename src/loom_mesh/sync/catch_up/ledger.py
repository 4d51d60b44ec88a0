"""The verified blocks. They are stored ahead of their deltas, because the chain state does not depend on the weights.

A node that needs a snapshot anyway skips to a recent state, unless it has a vote log and that state registers it.
"""

import contextlib
import functools
from collections.abc import Mapping
from dataclasses import dataclass

from loom_mesh.chain.records import LedgerEntry, hash_block
from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError
from loom_mesh.overlay.effects import Effect, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.interface import VOTE_LOG_KEY
from loom_mesh.sync.catch_up.state_sync import StateSync
from loom_mesh.sync.downloads import MAX_PENDING_COUNT, Channel, EntryDownload
from loom_mesh.sync.server_roles import has_many_servers
from loom_mesh.sync.streams import Stream

MIN_PARALLEL_ENTRY_COUNT = 8
WINDOW_GROWTH = 4
MAX_LIVE_LAG_EPOCHS = 2
MAX_REGISTRATION_LAG_EPOCHS = 5
MAX_STATE_GROWTH = 8  # In one skip. It bounds the download that a forged block can cause.
STATE_GROWTH_ALLOWANCE_BYTES = 64 << 10
EXPIRING_TIMEOUT_SHARE = 0.25  # Of the timeout, for a state that peers may have deleted.
IDLE_TIMEOUT_SHARE = 0.125  # After this share of it without a chunk of the state, the skipped entries are fetched too.
ACCOUNT_BYTES = 160  # In the transfer of a state, with a mix of founders and later members.
ACCOUNTS_PER_ENTRY = 2  # This many accounts of a state take the bytes of a small entry.


class UntrustedChainError(ValueError):
    """Peers served a certified chain that contradicts the ticket."""


@dataclass(frozen=True)
class EntryVerified(Effect):
    """Precedes the write of `entry`."""

    parent: ChainState
    entry: LedgerEntry


class EntriesSkipped(Effect):
    """Precedes the write of the new state. The skipped certificates may hold votes that the vote log lacks."""


class LedgerAdvanced(Effect):
    """Downloaded entries are on disk."""


class Ledger:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        archive: Archive,
        channels: Mapping[Stream, Channel],
        trusted_checkpoint: tuple[int, bytes],
        tip_epoch: int,
    ) -> None:
        self._outbox, self._archive, self._rules, self._channels = outbox, archive, local.rules, channels
        self._transport_key = local.key.transport_key
        self.trusted_epoch, self._trusted_hash = trusted_checkpoint
        self._entries = EntryDownload(channels[Stream.ENTRY], local.rules, self._append_downloads)
        self._highest_claim, self._may_skip = 0, True
        self.state_sync: StateSync | None = None
        self._needs_permanent_state = False  # A state has expired during its download.
        self._idle_limit_seconds = 0.0
        self._skip_limit_epoch = 0  # After a failed skip, none passes this epoch.
        self.state, self.first_epoch = local.state, 0  # The entries after `first_epoch` are stored without a gap.
        with contextlib.suppress(ChainError):
            self.state = max(self.state, archive.read_state(archive.read_first_epoch()), key=lambda state: state.epoch)
            self.first_epoch = archive.read_first_epoch()
        with contextlib.suppress(ChainError):  # The entries from a corrupt one on are fetched again.
            while self.state.epoch < archive.read_latest_epoch():
                self.state = local.rules.apply_entry(self.state, archive.read_entry(self.state.epoch + 1))
        self.stored_epoch = self.state.epoch  # The entries up to this one are synced.
        self._committed_epoch = 0  # By consensus, which can lag behind the downloads.
        self._median_claim, self._downloaded_epoch = 0, -1
        self._progress = local.progress
        self._progress.record_entry(self.state.epoch)
        self._stalled_epochs = -1, -1  # `state.epoch` and `certified_epoch` at the latest stall.
        self.tip_epoch = tip_epoch  # It is -1 while the node lacks the initial weights of a successor run.
        self.is_caught_up = False

    @property
    def certified_epoch(self) -> int:
        """The latest epoch whose commit certificate this node has verified."""
        return max(self.state.epoch, self._committed_epoch)

    def record_commit(self, epoch: int) -> None:
        self._committed_epoch = epoch

    @property
    def reported_epoch(self) -> int:
        """The latest finalized epoch according to most peers. It is not verified.

        A third of the polled peers can be hostile, so a node that is caught up believes them only after it has had to
        download its latest entry, or during a stall. They fund that download, which a spent traffic window cannot.
        """
        is_stalled = self._stalled_epochs == (self.state.epoch, self.certified_epoch)
        is_live = self.is_caught_up and self._downloaded_epoch < self.state.epoch and not is_stalled
        return min(self._median_claim, self.certified_epoch) if is_live else self._median_claim

    def has_account(self) -> bool:
        return self.state.find_node_id(self._transport_key) is not None

    def has_trusted_epoch(self) -> bool:
        return self.state.epoch >= self.trusted_epoch

    def estimate_latest_epoch(self) -> int:
        return self.state.epoch if self.is_caught_up else max(self.state.epoch, self.reported_epoch, self.trusted_epoch)

    def estimate_skip_saving(self, snapshot_epoch: int) -> int:
        """Return by how many bytes the entries up to `snapshot_epoch` exceed a state, in a mesh with full bodies."""
        state = self.state
        if not (self._may_skip and has_many_servers(state)):
            return 0
        entry_bytes = self._rules.genesis.plan.body_bytes + len(state.registry) // 8
        return max(0, (snapshot_epoch - state.epoch) * entry_bytes - ACCOUNT_BYTES * len(state.accounts))

    def append_entry(self, entry: LedgerEntry) -> None:
        """Store the verified successor of the latest entry."""
        parent, epoch = self.state, entry.block.epoch
        if epoch == self.trusted_epoch and hash_block(entry.block) != self._trusted_hash:
            raise UntrustedChainError(
                f"epoch {epoch} has hash {hash_block(entry.block).hex()}, but the ticket has "
                f"{self._trusted_hash.hex()}; move the store away and join again through another peer"
            )
        self.state = self._rules.apply_entry(parent, entry)
        self._progress.record_entry(epoch)
        self._outbox.emit(EntryVerified(parent, entry))
        values, blobs = self._archive.encode_entry(parent, entry, self.state)
        self._outbox.write_values(values, blobs, functools.partial(self._handle_synced, epoch))

    def record_claims(self, median_epoch: int, highest_epoch: int) -> None:
        """The epochs are those of the latest few answers to polls."""
        self._median_claim, self._highest_claim = median_epoch, highest_epoch

    def detect_stall(self) -> None:
        """Record a stall if a certified entry is missing or the next one is overdue. A certificate or entry ends it."""
        if self._progress.is_ledger_overdue() or self.certified_epoch > self.state.epoch:
            self._stalled_epochs = self.state.epoch, self.certified_epoch

    def continue_download(self, snapshot_epoch: int, timeout_seconds: float) -> None:
        """`snapshot_epoch` is that of the snapshot which this node will need, or 0 if it will apply every delta."""
        if state_sync := self.state_sync:
            is_expiring = self._archive.layout.is_state_expiring(state_sync.epoch, self.estimate_latest_epoch())
            idle_seconds = self._outbox.time() - state_sync.progress_time
            has_timed_out = idle_seconds > timeout_seconds * (EXPIRING_TIMEOUT_SHARE if is_expiring else 1)
            if state_sync.epoch <= self.state.epoch or self.is_caught_up or has_timed_out:
                self._needs_permanent_state |= has_timed_out and is_expiring
                state_sync.cancel()
                self.state_sync = None
        if snapshot_epoch and self._may_skip and not (self.state_sync or self.is_caught_up):
            self._start_skip(snapshot_epoch)
        self._idle_limit_seconds = IDLE_TIMEOUT_SHARE * timeout_seconds
        self._append_downloads()

    def _start_skip(self, snapshot_epoch: int) -> None:
        layout, latest_epoch, uses_ticket = (
            self._archive.layout,
            self.estimate_latest_epoch(),
            not self.has_trusted_epoch(),
        )
        epoch = layout.find_state_epoch(
            min(snapshot_epoch, self.trusted_epoch if uses_ticket else latest_epoch), latest_epoch
        )
        if self._needs_permanent_state:
            epoch = layout.find_segment_start(epoch + 1)
        if self._skip_limit_epoch > self.state.epoch:
            epoch = min(epoch, layout.find_segment_start(self._skip_limit_epoch))
        if epoch <= self.state.epoch + layout.state_interval_epochs:
            return
        # A large state is old once it has arrived, so each skip would otherwise be followed by another.
        if self.first_epoch and (epoch - self.state.epoch) * ACCOUNTS_PER_ENTRY <= len(self.state.accounts):
            return
        blocks, states = self._channels[Stream.BLOCK], self._channels[Stream.STATE]
        on_done = functools.partial(self._end_skip, epoch)
        self.state_sync = StateSync(self._outbox, self._archive, blocks, states, epoch, on_done)
        if uses_ticket:
            self.state_sync.start_from_descendant(self.trusted_epoch, self._trusted_hash)
        else:
            max_bytes = MAX_STATE_GROWTH * len(self.state.encode_fields()) + STATE_GROWTH_ALLOWANCE_BYTES
            self.state_sync.start_from_registry(self.state, max_bytes)

    def _end_skip(self, epoch: int, state: ChainState | None) -> None:
        self.state_sync = None
        has_vote_log = self._archive.read_value(VOTE_LOG_KEY, list) is not None
        node_id = state.find_node_id(self._transport_key) if state else None
        nonce = self._archive.read_value("recovery_nonce", bytes)
        if state is None:  # Too few trusted nodes signed, or the block was forged.
            self._skip_limit_epoch = (self.state.epoch + epoch) // 2
        elif node_id in state.registry and (has_vote_log or state.accounts[node_id].nonce == nonce):
            self._may_skip = False
        elif epoch > self.state.epoch:
            self.state, self.first_epoch = state, epoch
            self._progress.record_entry(epoch)
            self._outbox.emit(EntriesSkipped())
            self._outbox.record_event("skipped", epoch=epoch)
            self._outbox.write_values(self._archive.encode_skip(state), (), lambda: self._handle_synced(epoch))

    def _handle_synced(self, epoch: int) -> None:
        self.stored_epoch = epoch
        if epoch == self.state.epoch:
            self._append_downloads()

    def _append_downloads(self) -> None:
        previous_epoch = self.state.epoch
        while entry := self._entries.take_successor(self.state):
            self.append_entry(entry)
            self._downloaded_epoch = self.state.epoch
        self._request_entries()
        if self.state.epoch > previous_epoch:
            self.is_caught_up &= self.state.epoch <= self.tip_epoch + MAX_LIVE_LAG_EPOCHS
            self._outbox.call_when_synced(lambda: self._outbox.emit(LedgerAdvanced()))

    def _request_entries(self) -> None:
        # One peer's claim is worth one request at a time. The block assembler fetches an epoch that is certified.
        epoch = max(self.reported_epoch, self.trusted_epoch, min(self._highest_claim, self.certified_epoch + 1))
        if epoch <= self.certified_epoch:
            epoch = 0
        # The window grows with each verified entry, so that false claims cause few requests.
        window = MIN_PARALLEL_ENTRY_COUNT + WINDOW_GROWTH * (self.state.epoch - self.tip_epoch)
        if self.state_sync:  # If it follows a false claim, it must not stop the node.
            is_idle = self._outbox.time() >= self.state_sync.progress_time + self._idle_limit_seconds
            window = int(is_idle or self.has_trusted_epoch())
        last_epoch = min(epoch, self.state.epoch + window, self.stored_epoch + 2 * MAX_PENDING_COUNT)
        self._entries.request_entries(self.state, last_epoch)
