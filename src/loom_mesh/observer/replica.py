"""Copies verified epochs from a source into a store, in the layout of a node's. Each call blocks."""

import contextlib
import copy
import re
import threading
from pathlib import Path

from loom_mesh.api.http_client import ApiError
from loom_mesh.audit.ledger import check_weights_root, iterate_ledger
from loom_mesh.audit.light_client import LightClient
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.records import LateProof, list_part_digests
from loom_mesh.chain.state import ChainState
from loom_mesh.errors import ChainError
from loom_mesh.learning.interface import Checkpoint, Learner
from loom_mesh.observer.sources import Source
from loom_mesh.storage.archive import LATE_PROOFS_KEY, Archive
from loom_mesh.stored_runs.interface import TrustedCheckpoint

CHECKPOINT_KEY = "trusted_checkpoint"  # The latest one that the stored chain is known to contain.
DELTA_ATTEMPT_COUNT = 3  # After that many failures to get one delta, a step downloads the latest weights instead.
# The downloads of a killed process, except those of weights that the tip needs, which resume.
_ABANDONED_FILE_NAME = re.compile(
    r"(initial-)?weights-(the-source|source-\d+)(\.partial\.lock)?|old-weights-.*source.*"
)


class UntrustedStoreError(ValueError):
    """The stored chain contradicts the trusted checkpoint."""


class Replica:
    """One thread calls `advance_chain`, and other threads may call the other methods.

    As in a node, `state` is the latest verified block, and `tip` the latest one with weights.
    """

    def __init__(
        self,
        archive: Archive,
        learner: Learner,
        download_directory: Path,
        trusted_checkpoint: TrustedCheckpoint | None,
        keeps_history: bool,
    ) -> None:
        self.archive, self._learner, self._download_directory = archive, learner, download_directory
        self._unchecked_checkpoint, self._keeps_history = trusted_checkpoint, keeps_history
        self._late_proofs: dict[Source, list[LateProof]] = {}  # Those of its latest response.
        self._late_proof_lock, self._delta_failure_count = threading.Lock(), 0
        for path in download_directory.glob("*weights-*"):
            if _ABANDONED_FILE_NAME.fullmatch(path.name):
                path.unlink()
        self.state = archive.rules.create_initial_state()
        try:
            self.tip, self.has_weights = archive.read_latest_tip(learner), True
            if epoch := self.tip.state.epoch:
                check_weights_root(archive, learner, archive.read_entry(epoch), self.tip)
        except ChainError:  # The initial weights of a successor must be downloaded.
            self.tip, self.has_weights = Tip(self.state, learner.create_initial_checkpoint()), False
        self.state = self.tip.state
        with contextlib.suppress(ChainError):  # The entries from a corrupt one on are fetched again.
            self.state = max(self.state, archive.read_nearest_state(archive.read_latest_epoch()), key=_get_epoch)
        if trusted_checkpoint and (epoch := trusted_checkpoint[0]) <= self.state.epoch:
            if stored_hash := self.find_block_hash(epoch):
                self._check_stored_hash(stored_hash, trusted_checkpoint)
            elif archive.read_value(CHECKPOINT_KEY, tuple[int, bytes]) == trusted_checkpoint:
                self._unchecked_checkpoint = None

    def is_trusted(self) -> bool:
        """Return False until the stored chain is known to contain the trusted checkpoint."""
        return self._unchecked_checkpoint is None

    def get_required_epoch(self) -> int:
        """Return the epoch that a source must have reached."""
        checkpoint = self._unchecked_checkpoint
        return max(self.state.epoch, checkpoint[0] if checkpoint else 0)

    def get_next_epoch(self) -> int:
        """Return the epoch that a source must have reached for a step of `advance_chain`."""
        is_complete = self.is_trusted() and self.has_weights and self.tip.state.epoch == self.state.epoch
        return self.get_required_epoch() + is_complete

    def find_block_hash(self, epoch: int) -> bytes | None:
        """Return None unless `epoch` is verified and stored."""
        if epoch == 0:
            return self.archive.rules.genesis.run_id
        if epoch >= (state := self.state).epoch:
            return state.block_hash if epoch == state.epoch else None
        return entry.certificate.digest if (entry := self.archive.find_entry(epoch)) else None

    def advance_chain(self, source: Source, claimed_epoch: int) -> None:
        """Take one step towards `claimed_epoch`, which is at least `get_next_epoch()`."""
        lag_epochs, checkpoint = claimed_epoch - self.state.epoch, self._unchecked_checkpoint
        if checkpoint and checkpoint[0] <= self.state.epoch:
            self._check_stored_hash(LightClient(source.archive, self.state).read_block_hash(checkpoint[0]), checkpoint)
        elif checkpoint or lag_epochs > (self.archive.layout.segment_epochs if self.state.epoch else 1):
            self._skip_to_claim(source, claimed_epoch)
        elif self.tip.state.epoch < self.state.epoch or not self.has_weights:
            if self.state.is_finished:  # The credit is then complete as soon as the tip is served.
                with contextlib.suppress(ApiError):
                    self.fetch_late_proofs(source)
            self._advance_weights(source)
        else:
            entry, state = LightClient(source.archive, self.state).read_epoch(self.state.epoch + 1)
            self.archive.write_values(*self.archive.encode_entry(self.state, entry, state))
            self.state = state

    def fetch_late_proofs(self, source: Source) -> None:
        """Add the valid proofs of `source` to the stored ones. The run must be finished."""
        if (proofs := source.archive.read_late_proofs()) == self._late_proofs.get(source, []):
            return
        with self._late_proof_lock:
            stored = self.archive.find_late_proofs()
            _, accepted = self.archive.rules.apply_late_proofs(self.state, [*(stored or ()), *proofs])
            if accepted != stored:
                self.archive.write_values({LATE_PROOFS_KEY: accepted})
        self._late_proofs[source] = proofs

    def download_old_tip(self, source: Source, epoch: int) -> Tip:
        """Return the verified weights of an epoch up to the tip, without storing them."""
        if not epoch:
            return source.archive.read_nearest_snapshot(self._learner, 0)
        entry, state = LightClient(source.archive, self.state).read_epoch(epoch)
        return Tip(state, self._download_checkpoint(source, epoch, entry.block.weights_root, "old-weights"))

    def has_epoch(self, epoch: int) -> bool:
        """Epoch 0 stands for the initial weights."""
        if not epoch:
            return not self.archive.rules.genesis.predecessor or 0 in self.archive.store.list_snapshots()
        entry = self.archive.find_entry(epoch)
        return entry is not None and all(map(self.archive.store.has_blob, list_part_digests(entry.manifest)))

    def fetch_old_epoch(self, source: Source, epoch: int, needs_delta: bool) -> None:
        """Store the proof of `epoch`, and the entries of its segment, from which its state follows."""
        archive, state = self.archive, self.state
        if not epoch:
            if not self.has_epoch(0):
                self._download_tip(source, archive.rules.create_initial_state(), "initial-weights")
            return
        client, start_epoch = LightClient(source.archive, state), archive.layout.find_segment_start(epoch)
        if not all(map(archive.find_entry, range(start_epoch + 1, epoch + 1))) or not self._has_state(start_epoch):
            last_epoch = min(start_epoch + archive.layout.segment_epochs, state.epoch)
            self._store_entries(source, client, start_epoch, last_epoch, is_latest=False)
        try:
            archive.read_history_path(epoch, state)
        except ChainError:
            archive.write_values({}, client.read_history_path(epoch))
        if needs_delta:
            self._fetch_delta(source, epoch)

    def _has_state(self, epoch: int) -> bool:
        return self.archive.find_stored_state(epoch) is not None

    def _check_stored_hash(self, stored_hash: bytes, checkpoint: TrustedCheckpoint) -> None:
        epoch, block_hash = checkpoint
        if stored_hash != block_hash:
            raise UntrustedStoreError(
                f"the stored chain has hash {stored_hash.hex()} at {epoch=}, but --trusted-checkpoint has "
                f"{block_hash.hex()}; if that is right, use another --data-directory and another source"
            )
        self._accept_checkpoint()

    def _accept_checkpoint(self) -> None:
        """The store may lack the checkpoint's entry, so a restart would otherwise need a source for the check."""
        if checkpoint := self._unchecked_checkpoint:
            with contextlib.suppress(OSError):
                self.archive.write_values({CHECKPOINT_KEY: checkpoint})
        self._unchecked_checkpoint = None

    def _skip_to_claim(self, source: Source, epoch: int) -> None:
        remote = copy.copy(source.archive)
        remote.trusted_checkpoint = self._unchecked_checkpoint
        client = LightClient(remote, self.state)
        client.read_epoch(epoch)
        start_epoch = self.archive.layout.find_state_epoch(epoch, epoch)
        self.state = self._store_entries(source, client, start_epoch, epoch, is_latest=True)
        self._accept_checkpoint()

    def _store_entries(
        self, source: Source, client: LightClient, start_epoch: int, last_epoch: int, is_latest: bool
    ) -> ChainState:
        """Departed keys can certify a branch, so nothing is stored unless `client` has the last entry too."""
        archive, parent = self.archive, client.read_state(start_epoch)
        is_skip = is_latest and start_epoch > self.state.epoch
        values, blobs = (archive.encode_skip if is_skip else archive.encode_state)(parent), []
        for entry, state in iterate_ledger(source.archive, last_epoch, parent):
            entry_values, entry_blobs = archive.encode_entry(parent, entry, state, is_latest)
            values.update(entry_values)
            blobs += entry_blobs
            parent = state
        if parent.block_hash != (expected := client.read_block_hash(last_epoch)):
            raise ChainError(last_epoch, f"the source has the hashes {parent.block_hash.hex()} and {expected.hex()}")
        archive.write_values(values, blobs)
        return parent

    def _advance_weights(self, source: Source) -> None:
        archive, tip = self.archive, self.tip
        entry = archive.find_entry(tip.state.epoch + 1)
        is_delta_useless = (
            self._delta_failure_count >= DELTA_ATTEMPT_COUNT or archive.read_first_epoch() > tip.state.epoch
        )
        if not (entry and self.has_weights) or is_delta_useless or tip.state.assignments[0].adoption:
            self._delta_failure_count = 0
            self.tip, self.has_weights = self._download_tip(source, self.state, "weights"), True
            return
        self._delta_failure_count += 1
        self._fetch_delta(source, entry.block.epoch)
        self._delta_failure_count = 0
        tip = archive.advance_tip(self._learner, tip)
        check_weights_root(archive, self._learner, entry, tip)
        self.tip, epoch = tip, tip.state.epoch
        if archive.layout.is_snapshot_due(epoch, 0):
            archive.write_snapshot(self._learner, tip)
        if not self._keeps_history and epoch % archive.layout.segment_epochs == 0:
            self._delete_old_deltas()

    def _download_tip(self, source: Source, state: ChainState, file_name: str) -> Tip:
        weights_root = self.archive.read_weights_root(state.epoch)
        tip = Tip(state, self._download_checkpoint(source, state.epoch, weights_root, file_name))
        (self.archive.write_snapshot if state.epoch else self.archive.replace_snapshot)(self._learner, tip)
        return tip

    def _download_checkpoint(self, source: Source, epoch: int, weights_root: bytes, file_name: str) -> Checkpoint:
        """Each source resumes its own file, so that false bytes of one do not fail the download from another."""
        path = self._download_directory / f"{file_name}-{source.name.replace(' ', '-')}"
        checkpoint = source.archive.download_checkpoint(self._learner, epoch, weights_root, path)
        for partial_path in self._download_directory.glob(f"{file_name}-*source*.partial"):
            partial_path.unlink()
        return checkpoint

    def _fetch_delta(self, source: Source, epoch: int) -> None:
        if digests := self.archive.list_missing_parts(self.archive.read_entry(epoch)):
            self.archive.write_values({}, [source.archive.read_blob(epoch, digest) for digest in digests])

    def _delete_old_deltas(self) -> None:
        """Requests for old epochs bring some back, so each call starts at epoch 1."""
        archive = self.archive
        last_epoch = archive.layout.find_retention_start(self.tip.state.epoch)
        last_epoch = min(last_epoch, max(archive.store.list_snapshots(), default=0))
        entries = filter(None, map(archive.find_entry, range(1, last_epoch + 1)))
        digests = (digest for entry in entries for digest in list_part_digests(entry.manifest))
        archive.store.delete_blobs(filter(archive.store.has_blob, digests))


def _get_epoch(state: ChainState) -> int:
    return state.epoch
