"""Verifies single epochs of an untrusted source, in a time that depends on how often the registry was replaced."""

import contextlib
from typing import NamedTuple, NoReturn, Protocol

from loom_mesh.chain.light_client import CertifiedBlock, can_skip_to_block
from loom_mesh.chain.records import Block, LedgerEntry, hash_block
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.crypto.mountain_range import find_leaf, read_leaf_path
from loom_mesh.errors import ChainError, ForkError
from loom_mesh.storage.layout import StorageLayout
from loom_mesh.stored_runs.progress import ProgressLog

PROOF_ATTEMPT_COUNT = 3  # A proof ends at the source's tip, which may precede the verified epoch at first.
_PROGRESS_MESSAGE = (
    "verified up to epoch %d of %d; a node may first have to fetch old epochs from its peers, "
    "which a recent --trusted-checkpoint avoids"
)


class LedgerSource(Protocol):
    """Reads raise ChainError for data that is corrupt or not on disk, and OSError for a failed request."""

    rules: ChainRules
    trusted_checkpoint: tuple[int, bytes] | None  # An epoch and its hash, which the reader knows to be final.

    def read_entry(self, epoch: int) -> LedgerEntry: ...

    def read_parent_state(self, block: Block) -> ChainState:
        """Return the state that hashes to `block.state_root`."""

    def read_history_path(self, epoch: int) -> list[bytes]:
        """Return the inner nodes of the mountain range above the hash of `epoch`."""


class VerifiedEpoch(NamedTuple):
    entry: LedgerEntry
    state: ChainState


class LightClient:
    """Keys that have left the registry can sign a false history. A recent `trusted_checkpoint` excludes it."""

    def __init__(self, source: LedgerSource, verified_state: ChainState | None = None) -> None:
        """`verified_state` replaces the genesis. A trusted checkpoint must not precede it."""
        self._source, self._rules = source, source.rules
        self._layout = StorageLayout(source.rules.genesis.config, source.rules.genesis.plan)
        self._max_followed_count = 2 * source.rules.genesis.config.mesh.snapshot_interval_epochs
        self._state = verified_state or source.rules.create_initial_state()  # The latest verified one.
        self._latest: VerifiedEpoch | None = None
        self._fork_error: ForkError | None = None
        self._probes: dict[int, tuple[LedgerEntry, ChainState]] = {}  # Of the bisection's targets, with their parents.
        epoch, block_hash = source.trusted_checkpoint or (self._state.epoch, self._state.block_hash)
        if epoch > self._state.epoch:
            self._skip_to_epoch(self._read_known_epoch(epoch, block_hash))
        elif block_hash != self._state.block_hash:
            raise ChainError(epoch, f"the hash is {self._state.block_hash.hex()}, expected {block_hash.hex()}")

    @property
    def verified_epoch(self) -> int:
        return self._state.epoch

    def read_state(self, epoch: int) -> ChainState:
        return self.read_epoch(epoch).state if epoch else self._rules.create_initial_state()

    def read_epoch(self, epoch: int) -> VerifiedEpoch:
        """`epoch` must be positive."""
        if self._fork_error:
            raise self._fork_error
        # A bisection returns to the epochs that it has probed, which a node that lacked them has fetched by then.
        target_epochs, progress = [epoch], ProgressLog(_PROGRESS_MESSAGE, epoch)
        self._probes.clear()
        while self._state.epoch < epoch:
            progress.report_epoch(self._state.epoch)
            if (stride := target_epochs[-1] - self._state.epoch) == 0:
                self._probes.pop(target_epochs.pop(), None)
            elif stride <= self._max_followed_count:
                self._follow_entry(self._source.read_entry(self._state.epoch + 1))
            elif not self._try_skip(target_epochs[-1]):
                target_epochs.append(self._select_probe_epoch(stride))
        if self._latest and self._latest.state.epoch == epoch:
            return self._latest
        return self._read_known_epoch(epoch, self.read_block_hash(epoch))

    def read_block_hash(self, epoch: int) -> bytes:
        """`epoch` must not exceed `verified_epoch`."""
        if epoch in (0, self._state.epoch):
            return self._state.block_hash if epoch else self._rules.genesis.run_id
        return self._prove_ancestor(epoch, self._state)[0]

    def read_history_path(self, epoch: int) -> list[bytes]:
        """Return the verified inner nodes above `epoch` in the mountain range of `verified_epoch`."""
        return self._prove_ancestor(epoch, self._state)[1]

    def _select_probe_epoch(self, stride: int) -> int:
        """A node stores the state before each segment. Any other old one costs it up to a segment of transitions."""
        midpoint = self._state.epoch + stride // 2
        starts = (self._layout.find_segment_start(midpoint) + 1 + step for step in (0, self._layout.segment_epochs))
        return next((epoch for epoch in starts if 0 < epoch - self._state.epoch < stride), midpoint)

    def _follow_entry(self, entry: LedgerEntry) -> None:
        block, state = entry.block, self._state
        if block.epoch == state.epoch + 1 and block.parent_hash != state.block_hash and self._is_certified(entry):
            self._report_fork(state.epoch, block.parent_hash, state.block_hash)
        self._advance_state(self._verify_entry(state, entry))

    def _is_certified(self, entry: LedgerEntry) -> bool:
        try:
            parent = self._source.read_parent_state(entry.block)
        except (ChainError, OSError):
            return False
        return can_skip_to_block(self._rules, self._state, parent, CertifiedBlock(entry.block, entry.certificate))

    def _report_fork(self, epoch: int, block_hash: bytes, expected_hash: bytes) -> NoReturn:
        self._fork_error = ForkError(
            epoch,
            f"the source has hash {block_hash.hex()}, expected {expected_hash.hex()}; both are certified, so the run "
            "has forked; report both hashes to its operator",
        )
        raise self._fork_error

    def _advance_state(self, verified: VerifiedEpoch) -> None:
        self._latest, self._state = verified, verified.state

    def _verify_entry(self, parent: ChainState, entry: LedgerEntry) -> VerifiedEpoch:
        self._rules.verify_entry(parent, entry)
        return VerifiedEpoch(entry, self._rules.apply_entry(parent, entry))

    def _read_known_epoch(self, epoch: int, block_hash: bytes) -> VerifiedEpoch:
        entry = self._source.read_entry(epoch)
        if (entry.block.epoch, hash_block(entry.block)) != (epoch, block_hash):
            if entry.block.epoch == epoch <= self._state.epoch and self._is_certified(entry):
                self._report_fork(epoch, hash_block(entry.block), block_hash)
            raise ChainError(epoch, f"the source has hash {hash_block(entry.block).hex()}, expected {block_hash.hex()}")
        return self._verify_entry(self._source.read_parent_state(entry.block), entry)

    def _try_skip(self, epoch: int) -> bool:
        entry, parent = self._probes.pop(epoch) if epoch in self._probes else self._read_probe(epoch)
        can_skip = can_skip_to_block(self._rules, self._state, parent, CertifiedBlock(entry.block, entry.certificate))
        if can_skip:
            self._skip_to_epoch(self._verify_entry(parent, entry))
        else:
            self._probes[epoch] = entry, parent
        return can_skip

    def _read_probe(self, epoch: int) -> tuple[LedgerEntry, ChainState]:
        entry = self._source.read_entry(epoch)
        if entry.block.epoch != epoch:
            raise ChainError(epoch, f"the source returned the block of epoch {entry.block.epoch}")
        return entry, self._source.read_parent_state(entry.block)

    def _skip_to_epoch(self, verified: VerifiedEpoch) -> None:
        known = self._state
        if known.epoch and (ancestor := self._prove_ancestor(known.epoch, verified.state)[0]) != known.block_hash:
            self._report_fork(known.epoch, ancestor, known.block_hash)
        self._advance_state(verified)

    def _prove_ancestor(self, epoch: int, state: ChainState) -> tuple[bytes, list[bytes]]:
        """Return the hash of `epoch` in the history of `state`, and the inner nodes above it."""
        for _ in range(PROOF_ATTEMPT_COUNT):
            nodes = {hash_bytes(node): node for node in self._source.read_history_path(epoch)}
            query = state.history_peaks, state.epoch + 1, epoch, nodes.__getitem__
            with contextlib.suppress(KeyError):
                return find_leaf(*query), read_leaf_path(*query)
            # This raises if the proof is from another history, and waits for a source that is catching up.
            self._read_known_epoch(state.epoch, state.block_hash)
        raise ChainError(epoch, f"the proof that it precedes epoch {state.epoch} is invalid")
