"""A node's chain as a `ChainSource`."""

import tempfile
from pathlib import Path

from loom_mesh.errors import ChainError
from loom_mesh.stored_runs.genesis_5.audit.light_client import LightClient
from loom_mesh.stored_runs.genesis_5.chain.checkpoints import Tip
from loom_mesh.stored_runs.genesis_5.chain.light_client import decode_parent_state
from loom_mesh.stored_runs.genesis_5.chain.records import Block, LateProof, LedgerEntry
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState
from loom_mesh.stored_runs.genesis_5.chain.transition import ChainRules
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint, Learner
from loom_mesh.stored_runs.genesis_5.storage.archive import decode_value
from loom_mesh.stored_runs.interface import RemoteSource, RunHeader, TrustedCheckpoint


class RemoteArchive:
    """Blobs match their digests. Entries are not verified here."""

    def __init__(self, rules: ChainRules, header: RunHeader, source: RemoteSource) -> None:
        self.rules, self._header, self._source = rules, header, source
        self.trusted_checkpoint: TrustedCheckpoint | None = None

    def read_latest_epoch(self) -> int:
        return self._source.fetch_latest_epoch()

    def read_entry(self, epoch: int) -> LedgerEntry:
        if (entry := decode_value(self._source.fetch_entry(epoch), LedgerEntry)) is None:
            raise ChainError(epoch, "the block or its certificate is malformed")
        return entry

    def read_parent_state(self, block: Block) -> ChainState:
        return decode_parent_state(block, self._source.fetch_state(block.epoch - 1))

    def read_history_path(self, epoch: int) -> list[bytes]:
        return self._source.fetch_history_path(epoch)

    def read_late_proofs(self) -> list[LateProof]:
        return decode_value(self._source.fetch_late_proofs(), list[LateProof]) or []

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        return self._source.fetch_part(epoch, digest, max(self._header.part_bytes, self._header.chunk_bytes))

    def read_nearest_snapshot(self, learner: Learner, epoch: int) -> Tip:
        predecessor, state = self.rules.genesis.predecessor, self.rules.create_initial_state()
        if epoch:
            entry, state = LightClient(self).read_epoch(epoch)
            weights_root = entry.block.weights_root
        elif predecessor:
            weights_root = predecessor.weights_root
        else:
            return Tip(state, learner.create_initial_checkpoint())
        return Tip(state, self.read_checkpoint(learner, epoch, weights_root))

    def read_checkpoint(self, learner: Learner, epoch: int, weights_root: bytes) -> Checkpoint:
        with tempfile.TemporaryDirectory() as directory:
            return self.download_checkpoint(learner, epoch, weights_root, Path(directory) / "checkpoint")

    def download_checkpoint(self, learner: Learner, epoch: int, weights_root: bytes, path: Path) -> Checkpoint:
        """An interrupted download stays beside the temporary `path`, and a repeated call resumes it."""
        self._source.download_checkpoint(self._header, epoch, weights_root, path)
        try:
            with path.open("rb") as file:
                return learner.deserialize_checkpoint(iter(lambda: file.read(2**20), b""))
        finally:
            path.unlink()
