"""The data section of a run's genesis."""

import re
from typing import Literal

import msgspec

from loom_mesh.stored_runs.environment import DataError, is_url

SOURCE_FILE_SUFFIXES = (
    *(".c", ".cc", ".cpp", ".cs", ".css", ".cu", ".go", ".h", ".hpp", ".hs", ".html", ".java", ".jl", ".js", ".jsx"),
    *(".kt", ".lua", ".md", ".ml", ".php", ".pl", ".py", ".pyi", ".r", ".rb", ".rs", ".rst", ".scala", ".sh"),
    *(".sql", ".swift", ".ts", ".tsx", ".txt", ".zig"),
)


def _check_hash_format(name: str, value: str) -> None:
    if value and not re.fullmatch("[0-9a-f]{64}", value):
        raise DataError(f"{name}={value!r} is not 64 lowercase hexadecimal digits")


class MixtureComponent(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    directory: str  # An output directory of `loom data prepare`, directly under `data.location`.
    weight: float  # Relative share of the sequences.
    content_hash: str = ""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"\w[\w .+-]*", self.directory):
            raise DataError(
                f"data.mixture directory={self.directory!r} must be the name of a subdirectory of data.location"
            )
        if not 0 < self.weight <= 1e18:
            raise DataError(f"data.mixture weight={self.weight} of {self.directory!r} must be in (0, 1e18]")
        _check_hash_format("data.mixture content_hash", self.content_hash)


class DataConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # "synthetic": generated from `seed`. "directory": source files as bytes. "shards": output of `loom data prepare`.
    source: Literal["synthetic", "directory", "shards"] = "synthetic"
    # Default directory of the data; for "shards", also the URL of an HTTP mirror. Each node may override it.
    location: str = ""
    # SHA-256 of the data, in hexadecimal. `pin_data_config` computes it. Data is not checked while it is empty.
    content_hash: str = ""
    # "synthetic" only: selects the lexicon and the transition table.
    seed: int = 0
    # "directory" only: files with other suffixes are ignored.
    file_suffixes: tuple[str, ...] = SOURCE_FILE_SUFFIXES
    # "shards" only: URLs of further copies of `location`, which are tried in order when a read fails.
    mirrors: tuple[str, ...] = ()
    # "shards" only: several prepared data sets with one tokenizer. Each has its own hash in place of `content_hash`.
    mixture: tuple[MixtureComponent, ...] = ()
    # Set by the chain when the data changes. By content hash: added to each index into that data set's shuffled order.
    row_offsets: tuple[tuple[str, int], ...] | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if self.source == "synthetic" and (self.location or self.content_hash):
            raise DataError(
                f"data.source='synthetic' takes no data.location={self.location!r} or "
                f"data.content_hash={self.content_hash!r}; set data.source to 'directory' or 'shards'"
            )
        if self.source != "synthetic" and not self.location:
            raise DataError(f"data.source={self.source!r} requires data.location")
        _check_hash_format("data.content_hash", self.content_hash)
        if self.source != "shards" and (self.mirrors or self.mixture):
            raise DataError(f"data.mirrors and data.mixture require data.source='shards', not {self.source!r}")
        if not all(map(is_url, self.mirrors)):
            raise DataError(f"data.mirrors={self.mirrors} must be http:// or https:// URLs")
        if self.mixture and self.content_hash:
            raise DataError("data.mixture takes a content_hash in each component, and no data.content_hash")
        if len({component.directory for component in self.mixture}) < len(self.mixture):
            raise DataError("data.mixture lists a directory twice")
        if not 0 <= self.seed < 2**63:
            raise DataError(f"data.seed={self.seed} is outside [0, 2**63)")
