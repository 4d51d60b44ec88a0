"""The checks of founders and training data that `loom init`, `loom steer` and `loom migrate` share."""

from collections.abc import Sequence
from pathlib import Path

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.genesis import Member
from loom_mesh.cli.formatting import format_paths, print_warning
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import (
    DataLocations,
    check_data_fits_model,
    load_tokenizer_definition,
    pin_data_config,
)
from loom_mesh.learning.data.directory import check_encodings
from loom_mesh.learning.data.source_files import find_files
from loom_mesh.learning.data.splits import SplitPath, find_non_training_files, list_split_prefixes
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.network.udp import format_address


def check_distinct_addresses(members: Sequence[Member]) -> None:
    owners = {member.address: member.identity for member in members}
    for member in members:
        if member.address and (owner := owners[member.address]) != member.identity:
            address = format_address(member.address)
            raise ValueError(f"members {member.identity.name!r} and {owner.name!r} both have {address=}")


def pin_usable_data(data: DataConfig, model: ModelConfig) -> DataConfig:
    """Data that does not fit the model must fail here, not on every node."""
    pinned_data = pin_data_config(data, show_progress=True)
    check_data_fits_model(data, model.vocabulary_size, model.sequence_length)  # Pinning has removed the credentials.
    if data.source == "directory":
        check_encodings(directory := Path(pinned_data.location), data.file_suffixes)
        (prefix,), files = list_split_prefixes([directory]), find_files(directory, data.file_suffixes)
        split_paths = [SplitPath(str(path), [*prefix, *path.relative_to(directory).parts]) for path in files]
        if paths := find_non_training_files(lambda: split_paths).evaluation_paths:
            print_warning(
                f"data.source='directory' trains on test or validation splits: {format_paths(paths)}; "
                "`loom data prepare` excludes them"
            )
    return pinned_data


def check_same_tokenizer(data: DataConfig, config: RunConfig, data_location: DataLocations = None) -> None:
    """`data_location` is a copy of `config.data`."""
    size = config.model.vocabulary_size
    if load_tokenizer_definition(data, size) != load_tokenizer_definition(config.data, size, data_location):
        raise ValueError(f"the new data, with data.source={data.source!r}, has another tokenizer than the run")
