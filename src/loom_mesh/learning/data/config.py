"""The data section of a run's genesis."""

import re
from typing import Literal

import msgspec

from loom_mesh.learning.data.urls import is_url

SOURCE_FILE_SUFFIXES = (
    *(".c", ".cc", ".cpp", ".cs", ".css", ".cu", ".go", ".h", ".hpp", ".hs", ".html", ".java", ".jl", ".js", ".jsx"),
    *(".kt", ".lua", ".md", ".ml", ".php", ".pl", ".py", ".pyi", ".r", ".rb", ".rs", ".rst", ".scala", ".sh"),
    *(".sql", ".swift", ".ts", ".tsx", ".txt", ".zig"),
)


class DataError(ValueError):
    """The training data is malformed, or differs from the data that the run was created with."""

    retry_after_seconds = 5.0  # A node tries again, because its next task may read other data.


class DataUnavailableError(OSError):
    """No location gave intact data. The same call may succeed after `retry_after_seconds`."""

    def __init__(self, message: str, retry_after_seconds: float = 0.0, is_temporary: bool = False) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds
        self.is_temporary = is_temporary  # A mirror did not answer, or answered with status 429 or 5xx.


def find_temporary_outage(error: Exception) -> DataUnavailableError | None:
    """Return the outage of a mirror that has caused `error`, if a retry can succeed."""
    cause = error.__cause__ if isinstance(error, DataError) else error
    return cause if isinstance(cause, DataUnavailableError) and cause.is_temporary else None


def _check_hash_format(name: str, value: str) -> None:
    if value and not re.fullmatch("[0-9a-f]{64}", value):
        raise DataError(f"{name}={value!r} is not 64 lowercase hexadecimal digits")


def check_content_hash(location: str, content_hash: str, expected_hash: str) -> None:
    """An empty `expected_hash` accepts any data."""
    if expected_hash and content_hash != expected_hash:
        raise DataError(
            f"the data at {location} has hash {content_hash}, but the run requires "
            f"data.content_hash={expected_hash}; get an unmodified copy from the run's operator"
        )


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
