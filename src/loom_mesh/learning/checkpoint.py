"""The learner's shared state and its canonical encoding, which is a safetensors file.

Model weights have their own names, and all other tensors start with "state/". The header depends only on the run's
settings, so decoding compares it with the expected bytes and parses nothing that a peer supplied.
"""

import json
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.basis import Bases, DenseBasis, Selection, Subspace
from loom_mesh.learning.core_layout import CoreLayout
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.packed_arrays import PackedArrays

FORMAT_VERSION = "1"
_NUMPY_TYPES = {"I64": "<i8", "I32": "<i4", "F32": "<f4", "I8": "i1"}


class CheckpointFormatError(ValueError):
    pass


@dataclass(frozen=True, eq=False)
class SketchCheckpoint:
    """No array may be modified or contain a negative zero."""

    epoch: int
    weights: Mapping[str, FloatArray]  # `PackedArrays`: read one tensor at a time.
    bases: Bases  # Those of epoch `epoch + pipeline_depth - 1`.
    overlap: FloatArray  # This epoch's step in the coordinates of `bases`; zero at a pipeline depth of 1.
    # The subspace of epoch `epoch + pipeline_depth`, once derived from the other fields. It is not encoded.
    subspace_cache: list[Subspace] = field(default_factory=list)


class _ChunkReader:
    def __init__(self, chunks: Iterable[bytes], expected_byte_count: int) -> None:
        self._chunks = (memoryview(chunk) for chunk in chunks if chunk)
        self._expected_byte_count = expected_byte_count
        self._remainder, self._byte_count = memoryview(b""), 0

    def read_array(self, dtype: str, shape: tuple[int, ...]) -> NDArray[Any]:
        array = np.empty(shape, dtype)
        target = array.data.cast("B")
        while target:
            source = self._remainder or next(self._chunks, self._remainder)
            if not (size := min(len(source), len(target))):
                raise CheckpointFormatError(
                    f"checkpoint has {self._byte_count} bytes; expected {self._expected_byte_count}"
                )
            target[:size] = source[:size]
            target, self._remainder, self._byte_count = target[size:], source[size:], self._byte_count + size
        return array

    def verify_end(self) -> None:
        if self._remainder or any(self._chunks):
            raise CheckpointFormatError(f"checkpoint is longer than the expected {self._expected_byte_count} bytes")


class CheckpointCodec:
    def __init__(self, model: ModelConfig, layout: CoreLayout) -> None:
        self._weight_names, self._layout = list(model.weight_shapes), layout
        self._tensors: dict[str, tuple[str, tuple[int, ...]]] = {
            "state/epoch": ("I64", (1,)),
            "state/overlap": ("F32", (layout.vector_length,)),
            "state/basis_steps": ("F32", (len(layout.dense_shapes),)),
            **{f"state/{key}/indices": ("I32", shape[1:]) for key, shape in layout.selection_shapes.items()},
            **{f"state/{key}/scales": ("F32", shape[1:]) for key, shape in layout.selection_shapes.items()},
            **{name: ("F32", shape) for name, shape in model.weight_shapes.items()},
            **{f"state/{key}": ("I8", shape) for key, shape in layout.dense_shapes.items()},
        }
        entries: dict[str, object] = {"__metadata__": {"loom_checkpoint_version": FORMAT_VERSION}}
        offset = 0
        for name, (dtype, shape) in self._tensors.items():
            end = offset + math.prod(shape) * np.dtype(_NUMPY_TYPES[dtype]).itemsize
            entries[name], offset = {"dtype": dtype, "shape": shape, "data_offsets": [offset, end]}, end
        text = json.dumps(entries, separators=(",", ":")).encode()
        text += b" " * (-len(text) % 8)
        self._header = len(text).to_bytes(8, "little") + text
        self.byte_count = len(self._header) + offset

    def encode_checkpoint(self, checkpoint: SketchCheckpoint) -> Iterator[bytes | memoryview]:
        arrays: dict[str, Any] = {
            "state/epoch": [checkpoint.epoch],
            "state/overlap": checkpoint.overlap,
            "state/basis_steps": [checkpoint.bases.dense[key].step for key in self._layout.dense_shapes],
            **{f"state/{key}": basis.levels for key, basis in checkpoint.bases.dense.items()},
        }
        for key, selection in checkpoint.bases.selections.items():
            arrays[f"state/{key}/indices"], arrays[f"state/{key}/scales"] = selection
        yield self._header
        for name, (dtype, _) in self._tensors.items():
            array = arrays[name] if name in arrays else checkpoint.weights[name]
            yield np.ascontiguousarray(array, _NUMPY_TYPES[dtype]).data.cast("B").toreadonly()

    def decode_checkpoint(self, chunks: Iterable[bytes]) -> SketchCheckpoint:
        reader = _ChunkReader(chunks, self.byte_count)
        if reader.read_array("u1", (len(self._header),)).tobytes() != self._header:
            raise CheckpointFormatError(
                f"checkpoint header does not match version {FORMAT_VERSION} and the run's shapes"
            )
        arrays: dict[str, NDArray[Any]] = {}
        weights = PackedArrays({})
        for name, (dtype, shape) in self._tensors.items():
            array = reader.read_array(_NUMPY_TYPES[dtype], shape)
            if not np.isfinite(array).all():
                raise CheckpointFormatError(f"checkpoint tensor {name!r} has values that are not finite")
            (weights if name in self._weight_names else arrays)[name] = array
        reader.verify_end()
        selections = {}
        for key, (dimension, _) in self._layout.selection_shapes.items():
            selections[key] = Selection(arrays[f"state/{key}/indices"], arrays[f"state/{key}/scales"])
            if not 0 <= selections[key].indices.min() <= selections[key].indices.max() < dimension:
                raise CheckpointFormatError(f"checkpoint selection {key!r} has an index outside {dimension=}")
        steps = zip(self._layout.dense_shapes, arrays["state/basis_steps"].tolist(), strict=True)
        return SketchCheckpoint(
            arrays["state/epoch"].item(),
            weights,
            Bases({key: DenseBasis(arrays[f"state/{key}"], step) for key, step in steps}, selections),
            arrays["state/overlap"],
        )
