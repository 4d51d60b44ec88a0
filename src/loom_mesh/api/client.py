"""A client that trusts only a run id. A node can withhold recent epochs from it, but cannot alter any."""

import tempfile
from pathlib import Path

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from loom_mesh.api.remote_node import RemoteNode, open_remote_run
from loom_mesh.api.views import CheckpointView, CreditsView, describe_entry
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.learning.model_config import split_llama_tensors


class MeshClient:
    """A light client. It raises ChainError for data that fails a check.

    Keys that have left the registry can sign a false history. `trusted_checkpoint`, a recent epoch and its hash from
    a source that the caller trusts, excludes a history that forks before it.
    """

    def __init__(self, url: str, run_id: str, trusted_checkpoint: tuple[int, str] | None = None) -> None:
        self._node, self._reader = RemoteNode(url), open_remote_run(url)
        self.genesis, self._header = self._reader.genesis, self._reader.header
        if self._header.run_id.hex() != run_id:
            raise ChainError(0, f"{redact_url(url)} serves run {self._header.run_id.hex()}, expected {run_id=}")
        if trusted_checkpoint:
            self._reader.trust_checkpoint((trusted_checkpoint[0], bytes.fromhex(trusted_checkpoint[1])))
            self._reader.verify_epoch(0)  # This checks the trusted checkpoint.

    def fetch_checkpoint(self, epoch: int | None = None) -> CheckpointView:
        """Return a verified checkpoint, by default the node's latest, which never precedes a verified one."""
        if epoch is None:
            epoch = max(self._reader.read_latest_epoch(), self._reader.verified_epoch)
        if epoch < 0:
            raise ValueError(f"{epoch=} must not be negative")
        if (entry := self._reader.verify_epoch(epoch)) is None:
            return CheckpointView(0, self._header.run_id.hex())
        return msgspec.structs.replace(describe_entry(entry), entry=None)

    def fetch_credits(self) -> CreditsView:
        """Return the credit ledger of the latest verified state."""
        epoch = self.fetch_checkpoint().epoch
        return CreditsView(epoch, self._reader.verify_credits(epoch))

    def download_weights(self, path: str | Path, epoch: int | None = None) -> CheckpointView:
        """Stream a checkpoint to a safetensors file, which appears only if it matches the block's `weights_root`.

        A repeated call resumes the download of the same epoch. Without `epoch`, it selects the latest one again.
        """
        checkpoint = self.fetch_checkpoint(epoch)
        if checkpoint.weights_root:
            weights_root = bytes.fromhex(checkpoint.weights_root)
        elif self._header.predecessor:
            weights_root = self._header.predecessor.weights_root
        else:
            raise ValueError("epoch=0 has no block that certifies its weights; `loom export --epoch 0` computes them")
        self._node.download_checkpoint(self._header, checkpoint.epoch, weights_root, Path(path))
        return checkpoint

    def fetch_weights(self, epoch: int | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the verified model weights by name."""
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "checkpoint.safetensors"
            checkpoint = self.download_weights(path, epoch)
            tensors = safetensors.numpy.load_file(path)
        return dict(self._reader.decode_weights(checkpoint.epoch, bytes.fromhex(checkpoint.hash), tensors).weights)

    def fetch_llama_weights(self, epoch: int | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the verified weights under the tensor names of `loom export`, which `transformers` loads."""
        return split_llama_tensors(self._header.model, self.fetch_weights(epoch))
