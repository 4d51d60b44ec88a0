"""The ranks of the cores that fit the byte limits in an epoch."""

import bisect
import functools
import math
from typing import TypeAlias

from loom_mesh.stored_runs.genesis_2.learner.interface import SketchLayout
from loom_mesh.stored_runs.genesis_2.learner.slice_codec import OVERHEAD_BYTES
from loom_mesh.stored_runs.genesis_2.learner.weight_roles import get_weight_role
from loom_mesh.stored_runs.genesis_4.learning.model_config import ModelConfig

DIRECT_BITS_PER_COEFFICIENT = 0.22
MERGED_BITS_PER_COEFFICIENT = 1.2  # Higher, because each merge quantizes again. Mean over the sketch and the delta.
INITIAL_BITS_PER_COEFFICIENT = {1: 0.95, 2: 0.7}  # By pipeline depth. Early changes are large and need more precision.
RANK_WARMUP_EPOCHS = 8  # The first epoch with the final ranks.
MAX_COEFFICIENT_COUNT = 2**27  # Of all partitions together. It bounds the memory of a direct exchange.
MAX_DENSE_RANK = 1024  # The cost of a dense basis is cubic in its rank.
RANK_MULTIPLE = 32  # The kernels pad products to this size, so large ranks are rounded to it.
MAX_PARTITION_COUNT = 4

CoreShapes: TypeAlias = dict[str, tuple[int, int]]  # By weight: (left rank, right rank)


def _round_dense_rank(rank: float, dimension: int) -> int:
    multiple = RANK_MULTIPLE if rank > 1.75 * RANK_MULTIPLE else 1
    return max(1, min(dimension, MAX_DENSE_RANK, round(rank / multiple) * multiple))


def _get_core_shape(
    model: ModelConfig, name: str, shape: tuple[int, ...], density: float, partition_count: int
) -> tuple[int, int]:
    role = get_weight_role(model, name)
    left_dimension = shape[role.is_transposed] // role.block_count
    size = density * role.density * left_dimension * model.width
    left_dimension //= partition_count if role.is_partitioned else 1
    right_rank = _round_dense_rank(max(math.sqrt(size / role.aspect_ratio), size / left_dimension), model.width)
    if role.has_selection:
        return max(1, min(left_dimension, round(size / right_rank))), right_rank
    return _round_dense_rank(size / right_rank, left_dimension), right_rank


def count_coefficients(model: ModelConfig, shapes: CoreShapes) -> int:
    return sum(math.prod(shape) * get_weight_role(model, name).block_count for name, shape in shapes.items())


@functools.lru_cache(maxsize=64)
def _fit_core_shapes(model: ModelConfig, count_limit: float, partition_count: int) -> CoreShapes:
    shapes = {name: shape for name, shape in model.weight_shapes.items() if len(shape) == 2}
    names = sorted(shapes, key=lambda name: name.rpartition(".")[2])  # Cores of one role are adjacent.

    def get_shapes(numerator: int) -> CoreShapes:
        return {name: _get_core_shape(model, name, shapes[name], numerator / 2**16, partition_count) for name in names}

    return get_shapes(
        bisect.bisect_right(
            range(1, 2**18), count_limit, key=lambda value: count_coefficients(model, get_shapes(value))
        )
    )


def _get_coefficient_limit(layout: SketchLayout, epoch: int, partition_count: int) -> float:
    sketch_bits, delta_bits = (
        8 * (limit - OVERHEAD_BYTES) for limit in (layout.sketch_slice_bytes, layout.delta_slice_bytes)
    )
    bit_count, bits_per_coefficient = delta_bits, DIRECT_BITS_PER_COEFFICIENT
    if not layout.is_direct:
        bit_count = layout.group_count * math.isqrt(sketch_bits * delta_bits)
        bits_per_coefficient = MERGED_BITS_PER_COEFFICIENT
    max_count = max(bit_count / MERGED_BITS_PER_COEFFICIENT, MAX_COEFFICIENT_COUNT / partition_count)
    final_count = min(bit_count / bits_per_coefficient, max_count)
    initial_count = min(final_count, bit_count / INITIAL_BITS_PER_COEFFICIENT[layout.pipeline_depth])
    progress = min(1, max(0, epoch - 1) / (RANK_WARMUP_EPOCHS - 1))
    return initial_count + (final_count - initial_count) * progress * math.sqrt(progress)


def get_partition_count(model: ModelConfig, layout: SketchLayout) -> int:
    """Return the number of disjoint sets of hidden units. Sketches that are merged en route must share their units."""
    return min(layout.group_count, MAX_PARTITION_COUNT, model.hidden_width) if layout.is_direct else 1


def select_core_shapes(model: ModelConfig, layout: SketchLayout, epoch: int, is_union: bool) -> CoreShapes:
    """Return the shapes for one group, or for the union of all groups. No rank exceeds its final value."""
    partition_count, shapes = get_partition_count(model, layout), {}
    epoch_shapes, final_shapes = (
        _fit_core_shapes(model, _get_coefficient_limit(layout, value, partition_count), partition_count)
        for value in (epoch, RANK_WARMUP_EPOCHS)
    )
    for name, shape in epoch_shapes.items():
        left_rank, right_rank = map(min, shape, final_shapes[name])
        factor = partition_count if is_union and get_weight_role(model, name).is_partitioned else 1
        shapes[name] = (left_rank * factor, right_rank)
    return shapes
