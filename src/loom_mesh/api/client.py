"""A client that trusts only a run id. A node can withhold recent epochs from it, but cannot alter any."""

import collections
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from loom_mesh.api.http_client import MissingDataError, fetch_json, stream_response
from loom_mesh.api.views import CheckpointView, CreditsView, describe_checkpoint, describe_credits
from loom_mesh.audit.ledger import create_initial_tip, iterate_ledger
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.planner import BYTES_PER_PARAMETER
from loom_mesh.chain.records import LedgerEntry
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.crypto.blob_tree import build_index_blobs
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.learning.interface import Learner
from loom_mesh.learning.model_config import split_llama_tensors
from loom_mesh.learning.weights import view_weights
from loom_mesh.storage.files import open_atomic_file

WEIGHTS_TIMEOUT_SECONDS = 3600.0  # The node may have to apply or restore many deltas before it sends the first byte.


class RemoteArchive:
    """A node's chain over HTTP, as a `ChainSource`. Blobs match their digests; entries are not verified here."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.rules = ChainRules(fetch_json(url, "/v1/genesis", Genesis))

    def read_latest_epoch(self) -> int:
        return fetch_json(self.url, "/v1/checkpoints/latest", CheckpointView).epoch

    def read_entry(self, epoch: int) -> LedgerEntry:
        try:
            view = fetch_json(self.url, f"/v1/checkpoints/{epoch}", CheckpointView)
            return msgspec.msgpack.decode(view.entry or b"", type=LedgerEntry)
        except (MissingDataError, msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ChainError(epoch, f"the block or its certificate is missing or corrupt: {error}") from None

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        plan = self.rules.genesis.plan
        max_bytes = max(plan.delta_part_bytes, plan.chunk_bytes)
        path = f"/v1/checkpoints/{epoch}/parts/{digest.hex()}"
        try:
            blob = b"".join(stream_response(self.url, path, max_bytes, WEIGHTS_TIMEOUT_SECONDS))
        except MissingDataError as error:
            raise ChainError(epoch, f"a delta slice is missing or corrupt: {error}") from None
        if hash_bytes(blob) != digest:
            raise ChainError(epoch, f"the delta slice {digest.hex()} does not match its digest")
        return blob

    def read_nearest_snapshot(self, learner: Learner, epoch: int) -> Tip:
        if epoch == 0:
            return create_initial_tip(self.rules, learner)
        ((entry, state),) = collections.deque(iterate_ledger(self, epoch), maxlen=1)
        with tempfile.TemporaryFile() as file:
            self.copy_weights(epoch, entry.block.weights_root.hex(), file)
            file.seek(0)
            return Tip(state, learner.deserialize_checkpoint(iter(lambda: file.read(2**20), b"")))

    def copy_weights(self, epoch: int, weights_root: str, file: BinaryIO) -> None:
        """Write a checkpoint to `file`, and then raise ChainError unless it hashes to `weights_root`."""
        genesis = self.rules.genesis
        max_bytes = 4 * BYTES_PER_PARAMETER * genesis.config.model.parameter_count + 2**20
        chunks = stream_response(self.url, f"/v1/checkpoints/{epoch}/weights", max_bytes, WEIGHTS_TIMEOUT_SECONDS)
        index_blobs = build_index_blobs(_write_chunks(chunks, file), genesis.plan.chunk_bytes)
        if not index_blobs or hash_bytes(index_blobs[-1]).hex() != weights_root:
            raise ChainError(epoch, f"the weights do not match {weights_root=}")


class MeshClient:
    """Checks every certificate from the genesis on, once, and raises ChainError for data that fails a check.

    Keys that have left the registry can sign a false history. `trusted_checkpoint`, a recent epoch and its hash from
    a source that the caller trusts, excludes a history that forks before it.
    """

    def __init__(self, url: str, run_id: str, trusted_checkpoint: tuple[int, str] | None = None) -> None:
        self._archive = RemoteArchive(url)
        self.genesis = self._archive.rules.genesis
        if self.genesis.run_id.hex() != run_id:
            raise ChainError(0, f"{redact_url(url)} serves run {self.genesis.run_id.hex()}, expected {run_id=}")
        self._state = self._archive.rules.create_initial_state()
        self._checkpoints = [CheckpointView(0, run_id)]
        if trusted_checkpoint:
            epoch, trusted_hash = trusted_checkpoint
            if (actual_hash := self.fetch_checkpoint(epoch).hash) != trusted_hash:
                raise ChainError(epoch, f"{redact_url(url)} has hash {actual_hash}, expected {trusted_hash=}")

    def fetch_checkpoint(self, epoch: int | None = None) -> CheckpointView:
        """Return a verified checkpoint, by default the node's latest."""
        epoch = self._archive.read_latest_epoch() if epoch is None else epoch
        if epoch < 0:
            raise ValueError(f"{epoch=} must not be negative")
        for entry, state in iterate_ledger(self._archive, epoch, self._state):
            self._checkpoints.append(msgspec.structs.replace(describe_checkpoint(entry), entry=None))
            self._state = state
        return self._checkpoints[epoch]

    def fetch_credits(self) -> CreditsView:
        """Return the credit ledger, computed from the verified chain."""
        self.fetch_checkpoint()
        return describe_credits(self._state)

    def download_weights(self, path: str | Path, epoch: int | None = None) -> CheckpointView:
        """Stream a checkpoint to a safetensors file, which appears only if it matches the block's `weights_root`."""
        checkpoint = self.fetch_checkpoint(epoch)
        if checkpoint.weights_root is None:
            raise ValueError("epoch=0 has no block that certifies its weights; `loom export --epoch 0` computes them")
        with open_atomic_file(Path(path)) as file:
            self._archive.copy_weights(checkpoint.epoch, checkpoint.weights_root, file)
        return checkpoint

    def fetch_weights(self, epoch: int | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the verified model weights by name."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "checkpoint.safetensors"
            self.download_weights(path, epoch)
            tensors = safetensors.numpy.load_file(path)
        return dict(view_weights(self.genesis.config.model, tensors))

    def fetch_llama_weights(self, epoch: int | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the verified weights under the tensor names of `loom export`, which `transformers` loads."""
        return split_llama_tensors(self.genesis.config.model, self.fetch_weights(epoch))


def _write_chunks(chunks: Iterator[bytes], file: BinaryIO) -> Iterator[bytes]:
    for chunk in chunks:
        file.write(chunk)
        yield chunk
