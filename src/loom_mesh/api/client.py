"""A client that trusts only a run id. A node can withhold recent epochs from it, but cannot alter any.

Only the status and the losses are unverified.
"""

import contextlib
import tempfile
import threading
import weakref
from collections.abc import Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from loom_mesh.api.http_client import fetch_json
from loom_mesh.api.remote_node import RemoteNode, open_remote_run
from loom_mesh.api.status import NodeStatus
from loom_mesh.api.views import CheckpointView, CreditsView, LossesView, describe_entry
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.dataset import DataLocations, load_tokenizer_definition
from loom_mesh.learning.data.optional_dependency import import_data_dependency
from loom_mesh.learning.data.urls import redact_url
from loom_mesh.learning.export import create_json_files, write_json_files, write_model_files
from loom_mesh.learning.model_config import split_llama_tensors


class MeshClient:
    """A light client. It raises ChainError for data that fails a check. Threads may share it.

    Keys that have left the registry can sign a false history. `trusted_checkpoint`, a recent epoch and its hash from
    a source that the caller trusts, excludes a history that forks before it.

    Nodes do not serve the tokenizer of prepared data. `training_data`, a directory or a mirror's URL, replaces the
    run's `data.location` as its source.
    """

    def __init__(
        self,
        url: str,
        run_id: str,
        trusted_checkpoint: tuple[int, str] | None = None,
        training_data: DataLocations = None,
    ) -> None:
        self._training_data, self._lock = training_data, threading.RLock()  # The reader's verified state is mutable.
        self._node, self._reader = RemoteNode(url), open_remote_run(url)
        self.genesis, self._header = self._reader.genesis, self._reader.header
        self._check_run_id(self._header.run_id.hex(), run_id)
        if trusted_checkpoint:
            self._reader.trust_checkpoint((trusted_checkpoint[0], bytes.fromhex(trusted_checkpoint[1])))
            self._reader.verify_epoch(0)  # This checks the trusted checkpoint.

    def __getstate__(self) -> dict[str, Any]:
        """A copy for another process gets its own lock."""
        return self.__dict__ | {"_lock": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state, _lock=threading.RLock())

    def get_config(self) -> dict[str, Any]:
        """Return the verified configuration of the genesis, without the changes that `loom steer` has made since."""
        return msgspec.json.decode(msgspec.json.encode(self.genesis.config), type=dict[str, Any])

    def fetch_status(self) -> NodeStatus:
        """Return the node's unverified report on itself and on the run."""
        status = fetch_json(self._node.url, "/v1/status", NodeStatus)
        self._check_run_id(status.run_id, self._header.run_id.hex())
        return status

    def fetch_losses(self) -> LossesView:
        """Return the node's unverified validation losses. A later call has more points while `pending_count` > 0."""
        losses = fetch_json(self._node.url, "/v1/losses", LossesView)
        self.fetch_status()  # The curve names no run, and the node may have continued in a successor.
        return losses

    def fetch_checkpoint(self, epoch: int | None = None) -> CheckpointView:
        """Return a verified checkpoint, by default the node's latest, which never precedes a verified one."""
        if epoch is not None and epoch < 0:
            raise ValueError(f"{epoch=} must not be negative")
        with self._lock:
            if epoch is None:
                epoch = max(self._reader.read_latest_epoch(), self._reader.verified_epoch)
                # The node may have continued in a successor, whose epochs count from 0 again.
                served_run_id = fetch_json(self._node.url, "/v1/checkpoints/0", CheckpointView).hash
                self._check_run_id(served_run_id, self._header.run_id.hex())
            entry = self._reader.verify_epoch(epoch)
        if entry is None:
            return CheckpointView(0, self._header.run_id.hex())
        return msgspec.structs.replace(describe_entry(entry), entry=None)

    def fetch_credits(self) -> CreditsView:
        """Return the credit ledger of the latest verified state."""
        with self._lock:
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
        return dict(self._fetch_weight_view(epoch))

    def fetch_llama_weights(self, epoch: int | None = None) -> dict[str, NDArray[np.float32]]:
        """Return the verified weights as NumPy arrays, under the tensor names of `loom export`."""
        return split_llama_tensors(self._header.model, self.fetch_weights(epoch))

    def fetch_model(self, epoch: int | None = None, **options: Any) -> Any:
        """Return the verified checkpoint as a `transformers.LlamaForCausalLM`. `options` go to `from_pretrained`."""
        transformers, json_files = _import_transformers("torch"), self._create_json_files()
        with contextlib.ExitStack() as cleanup:
            # Windows cannot delete a file that the model has mapped.
            directory = cleanup.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
            write_model_files(self._fetch_weight_view(epoch), self._header.model, json_files, Path(directory))
            model = transformers.AutoModelForCausalLM.from_pretrained(directory, **options)
            if "disk" in (getattr(model, "hf_device_map", None) or {}).values():  # It reads the file on demand.
                weakref.finalize(model, cleanup.pop_all().close)
            return model

    def fetch_tokenizer(self) -> Any:
        """Return the run's `transformers` tokenizer, verified by the hash of the training data in the genesis."""
        transformers = _import_transformers()
        with tempfile.TemporaryDirectory() as directory:
            write_json_files(self._create_json_files(), Path(directory))
            return transformers.AutoTokenizer.from_pretrained(directory)

    def _check_run_id(self, served_run_id: str, run_id: str) -> None:
        if served_run_id != run_id:
            url = redact_url(self._node.url)
            raise ChainError(0, f"{url} serves run {repr(served_run_id)[1:-1]}, expected {run_id=}")

    def _fetch_weight_view(self, epoch: int | None) -> Mapping[str, NDArray[np.float32]]:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "checkpoint.safetensors"
            checkpoint = self.download_weights(path, epoch)
            tensors = safetensors.numpy.load_file(path)
        return self._reader.decode_weights(checkpoint.epoch, bytes.fromhex(checkpoint.hash), tensors).weights

    def _create_json_files(self) -> dict[str, object]:
        model, data = self._header.model, self._header.data
        try:
            tokenizer = load_tokenizer_definition(data, model.vocabulary_size, self._training_data)
        except DataError as error:
            error.add_note("In Python, pass the location of the tokenizer as MeshClient(..., training_data=LOCATION).")
            raise
        return create_json_files(model, data, tokenizer)


def _import_transformers(*required_module_names: str) -> ModuleType:
    for module_name in required_module_names:
        import_data_dependency(module_name, extra="transformers")
    return import_data_dependency("transformers", extra="transformers")
