"""The learner's shared state and its canonical encoding, which is a safetensors file."""

import json
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from loom_mesh.exact.interface import FloatArray
from loom_mesh.stored_runs.genesis_2.learner.basis import Bases, DenseBasis, Selection, Subspace
from loom_mesh.stored_runs.genesis_2.learner.core_layout import CoreLayout
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

FORMAT_VERSION = "1"
_NUMPY_TYPES = {"I64": "<i8", "I32": "<i4", "F32": "<f4", "I8": "i1"}


@dataclass(frozen=True, eq=False)
class SketchCheckpoint:
    """No array may be modified or contain a negative zero."""

    epoch: int
    weights: Mapping[str, FloatArray]
    bases: Bases  # Those of epoch `epoch + pipeline_depth - 1`.
    overlap: FloatArray  # This epoch's step in the coordinates of `bases`; zero at a pipeline depth of 1.
    # The subspace of epoch `epoch + pipeline_depth`, once derived from the other fields. It is not encoded.
    subspace_cache: list[Subspace] = field(default_factory=list)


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

    def decode_checkpoint(self, encoding: bytes) -> SketchCheckpoint:
        """`encoding` must match a certified `weights_root`."""
        arrays: dict[str, NDArray[Any]] = safetensors.numpy.load(encoding)
        weights = {name: arrays[name] for name in self._weight_names}
        selections = {
            key: Selection(arrays[f"state/{key}/indices"], arrays[f"state/{key}/scales"])
            for key in self._layout.selection_shapes
        }
        steps = zip(self._layout.dense_shapes, arrays["state/basis_steps"].tolist(), strict=True)
        return SketchCheckpoint(
            arrays["state/epoch"].item(),
            weights,
            Bases({key: DenseBasis(arrays[f"state/{key}"], step) for key, step in steps}, selections),
            arrays["state/overlap"],
        )
