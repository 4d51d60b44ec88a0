"""A weighted mixture of data sets."""

from collections.abc import Iterable, Sequence

import numpy as np

from loom_mesh.stored_runs.genesis_4.learning.data.position import compute_shares
from loom_mesh.stored_runs.genesis_4.learning.data.sampling import Dataset, Split, TokenArray, generate_random_integers


class MixtureDataset(Dataset):
    """Interleaves the components' orders evenly, so each is used up before it repeats."""

    def __init__(self, components: Sequence[Dataset], weights: Sequence[float]) -> None:
        self._components, self._shares = components, compute_shares(weights)

    def _split_indices(self, indices: Iterable[int]) -> dict[int, dict[int, int]]:
        """Map each component to its rows, and each row to its index in that component's order."""
        selections: dict[int, dict[int, int]] = {}
        for row, index in enumerate(indices):
            for component, share in enumerate(self._shares):
                earlier_count = int(index * share)
                if int((index + 1) * share) > earlier_count:
                    selections.setdefault(component, {})[row] = earlier_count
                    break
                index -= earlier_count
        return selections

    def sample_rows(self, split: Split, seed: bytes, row_count: int, row_length: int) -> TokenArray:
        result = np.empty((row_count, row_length), np.int64)
        for component, rows in self._split_indices(generate_random_integers(seed, row_count).tolist()).items():
            result[list(rows)] = self._components[component].sample_rows(
                split, b"%d/%b" % (component, seed), len(rows), row_length
            )
        return result

    def read_shuffled_rows(self, indices: list[int], seed: bytes, row_length: int) -> TokenArray:
        result = np.empty((len(indices), row_length), np.int64)
        for component, rows in self._split_indices(indices).items():
            result[list(rows)] = self._components[component].read_shuffled_rows(list(rows.values()), seed, row_length)
        return result
