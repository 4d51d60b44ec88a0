"""Opens the data that a `DataConfig` describes."""

from loom_mesh.stored_runs.environment import TokenStream, open_token_streams
from loom_mesh.stored_runs.genesis_4.learning.data.config import DataConfig
from loom_mesh.stored_runs.genesis_4.learning.data.mixture import MixtureDataset
from loom_mesh.stored_runs.genesis_4.learning.data.sampling import Dataset, TokenArray, TokenStreamDataset
from loom_mesh.stored_runs.genesis_4.learning.data.synthetic import SyntheticDataset
from loom_mesh.stored_runs.interface import ReplayOptions


class _StreamDataset(TokenStreamDataset):
    def __init__(self, stream: TokenStream, config: DataConfig) -> None:
        super().__init__(stream.token_count)
        self._stream, self.row_offset = stream, dict(config.row_offsets or ()).get(stream.content_hash, 0)

    def read_windows(self, offsets: list[int], length: int) -> TokenArray:
        return self._stream.read_windows(offsets, length)


def open_dataset(config: DataConfig, vocabulary_size: int, options: ReplayOptions, is_steered: bool = False) -> Dataset:
    if config.source == "synthetic":
        return SyntheticDataset(config.seed, vocabulary_size)
    datasets = [
        _StreamDataset(item, config) for item in open_token_streams(config, vocabulary_size, options, is_steered)
    ]
    return MixtureDataset(datasets, [item.weight for item in config.mixture]) if config.mixture else datasets[0]
