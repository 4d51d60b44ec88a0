"""Links the weights of an exported model to a block, without the optimizer state that `weights_root` also covers."""

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.crypto.blob_tree import Buffer, build_index_over_digests, split_chunks
from loom_mesh.crypto.hashing import DIGEST_BYTES, hash_bytes
from loom_mesh.exact.interface import FloatArray
from loom_mesh.stored_runs.genesis_4.learning.matrices import list_matrices
from loom_mesh.stored_runs.genesis_5.chain.genesis import Genesis
from loom_mesh.stored_runs.genesis_5.learning.checkpoint import CheckpointCodec, list_tensor_types
from loom_mesh.stored_runs.genesis_5.learning.interface import Checkpoint
from loom_mesh.stored_runs.interface import ExportCertificate


def create_export_certificate(genesis: Genesis, checkpoint: Checkpoint, block_hash: str) -> ExportCertificate:
    units = [checkpoint.tensors[f"{matrix.name}/units"] for matrix in list_matrices(genesis.config.model)]
    remainders = tuple(
        np.frombuffer(chunk, np.uint8)[~mask].tobytes() if mask.any() else hash_bytes(chunk)
        for chunk, mask in zip(_split_checkpoint(genesis, checkpoint), _iterate_weight_masks(genesis), strict=True)
    )
    encoded_units = np.concatenate(units).astype("<f4").tobytes()
    return ExportCertificate(genesis.run_id.hex(), checkpoint.epoch, block_hash, encoded_units, remainders)


def compute_exported_root(genesis: Genesis, certificate: ExportCertificate, weights: Mapping[str, FloatArray]) -> bytes:
    """Return the `weights_root` of the checkpoint with `weights`. Raises ValueError if no checkpoint has them."""
    tensors: dict[str, NDArray[Any]] = {}
    remaining_units = np.frombuffer(certificate.units, "<f4")[:, None]
    for matrix in list_matrices(genesis.config.model):
        units, remaining_units = np.split(remaining_units, [matrix.rows.length])
        values = weights[matrix.weight_name].reshape(-1, matrix.columns.length)[matrix.row_range]
        with np.errstate(all="ignore"):
            codes = (values / units).astype(np.int16)
            if not np.array_equal(codes * units, values):
                raise ValueError(f"weight {matrix.weight_name!r} is not on the certified grid")
        tensors |= {f"{matrix.name}/codes": codes, f"{matrix.name}/units": units}
    chunks, digests = _split_checkpoint(genesis, _pad_checkpoint(genesis, tensors)), []
    for chunk, mask, remainder in zip(chunks, _iterate_weight_masks(genesis), certificate.remainders, strict=True):
        if mask.any():
            restored = np.frombuffer(chunk, np.uint8).copy()
            restored[~mask] = np.frombuffer(remainder, np.uint8)
            remainder = hash_bytes(restored.data)
        if len(remainder) != DIGEST_BYTES:
            raise ValueError(f"a digest in the certificate has {len(remainder)} bytes, expected {DIGEST_BYTES}")
        digests.append(remainder)
    return hash_bytes(build_index_over_digests(digests, genesis.plan.chunk_bytes)[-1])


def _split_checkpoint(genesis: Genesis, checkpoint: Checkpoint) -> Iterator[Buffer]:
    codec = CheckpointCodec(genesis.config.model, genesis.config.mesh.pipeline_depth)
    return split_chunks(codec.encode_checkpoint(checkpoint), genesis.plan.chunk_bytes)


def _pad_checkpoint(genesis: Genesis, tensors: Mapping[str, Any]) -> Checkpoint:
    types = list_tensor_types(genesis.config.model, genesis.config.mesh.pipeline_depth)
    return Checkpoint(0, {name: np.broadcast_to(tensors.get(name, 0), shape) for name, (_, shape) in types.items()})


def _iterate_weight_masks(genesis: Genesis) -> Iterator[NDArray[np.bool_]]:
    """Yield, per chunk, which of its bytes encode weights. No byte of the markers is zero."""
    markers = {"codes": np.int16(-1), "units": np.frombuffer(b"????", "<f4")}
    matrices = list_matrices(genesis.config.model)
    tensors = {f"{matrix.name}/{kind}": marker for matrix in matrices for kind, marker in markers.items()}
    marked, blank = (_split_checkpoint(genesis, _pad_checkpoint(genesis, values)) for values in (tensors, {}))
    for chunks in zip(marked, blank, strict=True):
        yield np.frombuffer(chunks[0], np.uint8) != np.frombuffer(chunks[1], np.uint8)
