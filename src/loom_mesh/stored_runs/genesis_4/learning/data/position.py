"""Which rows of each data set a run has read. The chain's rules use this module, so it imports no NumPy."""

from collections import Counter
from collections.abc import Sequence
from fractions import Fraction

from msgspec import UNSET
from msgspec.structs import replace

from loom_mesh.stored_runs.genesis_4.learning.data.config import DataConfig


def compute_shares(weights: Sequence[float]) -> list[Fraction]:
    """Return each component's share of the indices that the earlier components leave."""
    fractions = list(map(Fraction, weights))
    return [weight / sum(fractions[index:]) for index, weight in enumerate(fractions)]


def _count_rows(data: DataConfig, sequence_count: int) -> dict[str, int]:
    """Return, by content hash, how many of the first `sequence_count` sequences each data set supplies."""
    counts = {}
    for item, share in zip(data.mixture, compute_shares([item.weight for item in data.mixture]), strict=True):
        counts[item.content_hash] = count = int(sequence_count * share)
        sequence_count -= count
    return counts or {data.content_hash: sequence_count}


def continue_reading(previous: DataConfig, data: DataConfig, sequence_index: int) -> DataConfig:
    """Return `data`, with each data set continuing at `sequence_index` where `previous` has left it."""
    offsets = Counter(dict(previous.row_offsets or ()))
    offsets.update(_count_rows(previous, sequence_index))
    offsets.subtract(_count_rows(data, sequence_index))
    return replace(data, row_offsets=tuple(sorted(item for item in offsets.items() if all(item))) or UNSET)
