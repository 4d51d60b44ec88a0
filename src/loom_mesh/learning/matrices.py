"""The model as the learner sees it: unfused matrices, whose rows and columns belong to axes with shared statistics."""

import functools
from typing import NamedTuple

from loom_mesh.learning.model_config import ModelConfig


class Axis(NamedTuple):
    """The inputs or the outputs of a linear layer, with one factor of K-FAC's gradient covariance."""

    name: str
    length: int
    has_basis: bool  # Otherwise only the factor's diagonal is kept.
    is_vocabulary: bool = False


class Matrix(NamedTuple):
    name: str
    role: str  # The last part of the weight's name, or "gain".
    weight_name: str
    first_row: int  # In the weight.
    rows: Axis
    columns: Axis

    @property
    def shape(self) -> tuple[int, int]:
        return self.rows.length, self.columns.length

    @property
    def row_range(self) -> slice:
        return slice(self.first_row, self.first_row + self.rows.length)


def _split_weight(model: ModelConfig, name: str, shape: tuple[int, ...], is_tied: bool) -> list[Matrix]:
    role = name.rpartition(".")[2] if len(shape) == 2 else "gain"
    role = "tied" if role == "embedding" and is_tied else role
    row_counts = {
        "query_key_value": (model.width, *[(shape[0] - model.width) // 2] * 2),
        "gate_up": (model.hidden_width,) * 2,
        "gain": (1,),
    }.get(role, shape[:1])
    columns = Axis(f"{name}/columns", shape[-1], role not in ("down", "gain"))
    has_basis, is_vocabulary = (
        role in ("query_key_value", "attention_output", "down"),
        "." not in name and role != "gain",
    )
    return [
        Matrix(
            f"{name}/{index}",
            role,
            name,
            sum(row_counts[:index]),
            Axis(f"{name}/{index}/rows", row_count, has_basis, is_vocabulary),
            columns,
        )
        for index, row_count in enumerate(row_counts)
    ]


@functools.cache
def split_weights(model: ModelConfig) -> dict[str, list[Matrix]]:
    """Return the matrices of each weight. A norm's gain is a matrix with one row."""
    shapes = model.weight_shapes
    return {name: _split_weight(model, name, shape, "head" not in shapes) for name, shape in shapes.items()}


@functools.cache
def list_matrices(model: ModelConfig) -> list[Matrix]:
    """Return the largest first, so that threads finish at about the same time."""
    matrices = (matrix for parts in split_weights(model).values() for matrix in parts)
    return sorted(matrices, key=lambda matrix: -matrix.rows.length * matrix.columns.length)


def list_axes(model: ModelConfig) -> list[Axis]:
    return list(dict.fromkeys(axis for matrix in list_matrices(model) for axis in (matrix.rows, matrix.columns)))
