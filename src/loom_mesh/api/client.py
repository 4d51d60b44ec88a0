"""A client that trusts only a run id. A node can withhold recent epochs from it, but cannot alter any."""

import glob
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from loom_mesh.api.http_client import ApiError, fetch_json, stream_response
from loom_mesh.api.views import CheckpointView, CreditsView, describe_checkpoint, describe_credits
from loom_mesh.audit.ledger import add_late_credit
from loom_mesh.audit.light_client import LightClient
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.light_client import decode_parent_state
from loom_mesh.chain.records import Block, LateProof, LedgerEntry
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.transition import ChainError, ChainRules
from loom_mesh.crypto.blob_tree import build_index_blobs
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.learning.checkpoint import CheckpointCodec
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.learning.interface import Checkpoint, Learner
from loom_mesh.learning.model_config import split_llama_tensors
from loom_mesh.learning.weights import view_weights
from loom_mesh.storage.archive import decode_value
from loom_mesh.storage.files import sync_file

MAX_STATE_BYTES = 256 << 20
MAX_PROOF_BYTES = 4096
WEIGHTS_TIMEOUT_SECONDS = 3600.0  # The node may have to apply or restore many deltas before it sends the first byte.


class RemoteArchive:
    """A node's chain over HTTP, as a `ChainSource`. Blobs match their digests; entries are not verified here."""

    def __init__(self, url: str, rules: ChainRules | None = None) -> None:
        self.url = url
        self.rules = rules or ChainRules(fetch_json(url, "/v1/genesis", Genesis))
        self.trusted_checkpoint: tuple[int, bytes] | None = None

    def read_latest_epoch(self) -> int:
        return fetch_json(self.url, "/v1/checkpoints/latest", CheckpointView).epoch

    def read_entry(self, epoch: int) -> LedgerEntry:
        view = fetch_json(self.url, f"/v1/checkpoints/{epoch}", CheckpointView, WEIGHTS_TIMEOUT_SECONDS)
        if (entry := decode_value(view.entry or b"", LedgerEntry)) is None:
            raise ChainError(epoch, "the block or its certificate is malformed")
        return entry

    def read_parent_state(self, block: Block) -> ChainState:
        return decode_parent_state(block, self._fetch_bytes(block.epoch - 1, "state", MAX_STATE_BYTES))

    def read_history_path(self, epoch: int) -> list[bytes]:
        return decode_value(self._fetch_bytes(epoch, "proof", MAX_PROOF_BYTES), list[bytes]) or []

    def read_late_proofs(self) -> list[LateProof]:
        data = b"".join(stream_response(self.url, "/v1/late-proofs", MAX_STATE_BYTES, WEIGHTS_TIMEOUT_SECONDS))
        return decode_value(data, list[LateProof]) or []

    def _fetch_bytes(self, epoch: int, route: str, max_bytes: int) -> bytes:
        path = f"/v1/checkpoints/{epoch}/{route}"
        return b"".join(stream_response(self.url, path, max_bytes, WEIGHTS_TIMEOUT_SECONDS))

    def read_blob(self, epoch: int, digest: bytes) -> bytes:
        plan = self.rules.genesis.plan
        blob = self._fetch_bytes(epoch, f"parts/{digest.hex()}", max(plan.delta_part_bytes, plan.chunk_bytes))
        if hash_bytes(blob) != digest:
            raise ChainError(epoch, f"the delta slice {digest.hex()} does not match its digest")
        return blob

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
            self.download_checkpoint(epoch, weights_root, path := Path(directory) / "checkpoint")
            with path.open("rb") as file:
                return learner.deserialize_checkpoint(_read_chunks(file))

    def download_checkpoint(self, epoch: int, weights_root: bytes, path: Path) -> None:
        """Create `path` only if the download hashes to `weights_root`. A repeated call resumes an interrupted one."""
        genesis, partial_path = self.rules.genesis, path.with_name(f"{path.name}.{weights_root[:8].hex()}.partial")
        byte_count = CheckpointCodec(genesis.config.model, genesis.config.mesh.pipeline_depth).byte_count
        for stale_path in set(path.parent.glob(f"{glob.escape(path.name)}.{'[0-9a-f]' * 16}.partial")) - {partial_path}:
            stale_path.unlink(missing_ok=True)
        try:
            with partial_path.open("a+b") as file:
                route = f"/v1/checkpoints/{epoch}/weights?offset={file.tell()}"
                file.writelines(stream_response(self.url, route, byte_count + 2**20, WEIGHTS_TIMEOUT_SECONDS))
                sync_file(file)
                file.seek(0)
                index_blobs = build_index_blobs(_read_chunks(file), genesis.plan.chunk_bytes)
        except ApiError:
            if not 0 < partial_path.stat().st_size <= byte_count:
                partial_path.unlink()
            raise
        if not index_blobs or hash_bytes(index_blobs[-1]) != weights_root:
            partial_path.unlink()
            raise ChainError(epoch, f"the weights do not match weights_root={weights_root.hex()!r}")
        partial_path.replace(path)


class MeshClient:
    """A light client. It raises ChainError for data that fails a check.

    Keys that have left the registry can sign a false history. `trusted_checkpoint`, a recent epoch and its hash from
    a source that the caller trusts, excludes a history that forks before it.
    """

    def __init__(self, url: str, run_id: str, trusted_checkpoint: tuple[int, str] | None = None) -> None:
        self._archive = RemoteArchive(url)
        self.genesis = self._archive.rules.genesis
        if self.genesis.run_id.hex() != run_id:
            raise ChainError(0, f"{redact_url(url)} serves run {self.genesis.run_id.hex()}, expected {run_id=}")
        if trusted_checkpoint:
            self._archive.trusted_checkpoint = trusted_checkpoint[0], bytes.fromhex(trusted_checkpoint[1])
        self._client = LightClient(self._archive)

    def fetch_checkpoint(self, epoch: int | None = None) -> CheckpointView:
        """Return a verified checkpoint, by default the node's latest, which never precedes a verified one."""
        if epoch is None:
            epoch = max(self._archive.read_latest_epoch(), self._client.verified_epoch)
        if epoch < 0:
            raise ValueError(f"{epoch=} must not be negative")
        if epoch == 0:
            return CheckpointView(0, self.genesis.run_id.hex())
        return msgspec.structs.replace(describe_checkpoint(self._client.read_epoch(epoch).entry), entry=None)

    def fetch_credits(self) -> CreditsView:
        """Return the credit ledger of the latest verified state."""
        return describe_credits(add_late_credit(self._archive, self._client.read_state(self.fetch_checkpoint().epoch)))

    def download_weights(self, path: str | Path, epoch: int | None = None) -> CheckpointView:
        """Stream a checkpoint to a safetensors file, which appears only if it matches the block's `weights_root`.

        A repeated call resumes the download of the same epoch. Without `epoch`, it selects the latest one again.
        """
        checkpoint = self.fetch_checkpoint(epoch)
        if checkpoint.weights_root:
            weights_root = bytes.fromhex(checkpoint.weights_root)
        elif self.genesis.predecessor:
            weights_root = self.genesis.predecessor.weights_root
        else:
            raise ValueError("epoch=0 has no block that certifies its weights; `loom export --epoch 0` computes them")
        self._archive.download_checkpoint(checkpoint.epoch, weights_root, Path(path))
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


def _read_chunks(file: BinaryIO) -> Iterator[bytes]:
    return iter(lambda: file.read(2**20), b"")
