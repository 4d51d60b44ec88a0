"""The data section of a run's genesis."""

import re
from typing import Literal

import msgspec

SOURCE_FILE_SUFFIXES = (
    *(".c", ".cc", ".cpp", ".cs", ".css", ".cu", ".go", ".h", ".hpp", ".hs", ".html", ".java", ".jl", ".js", ".jsx"),
    *(".kt", ".lua", ".md", ".ml", ".php", ".pl", ".py", ".pyi", ".r", ".rb", ".rs", ".rst", ".scala", ".sh"),
    *(".sql", ".swift", ".ts", ".tsx", ".txt", ".zig"),
)


class DataError(ValueError):
    """The training data is malformed, or differs from the data that the run was created with."""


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

    def __post_init__(self) -> None:
        if self.source == "synthetic" and (self.location or self.content_hash):
            raise DataError(
                f"data.source='synthetic' takes no data.location={self.location!r} or "
                f"data.content_hash={self.content_hash!r}; set data.source to 'directory' or 'shards'"
            )
        if self.source != "synthetic" and not self.location:
            raise DataError(f"data.source={self.source!r} requires data.location")
        if self.content_hash and not re.fullmatch("[0-9a-f]{64}", self.content_hash):
            raise DataError(f"data.content_hash={self.content_hash!r} is not 64 lowercase hexadecimal digits")
        if not 0 <= self.seed < 2**63:
            raise DataError(f"data.seed={self.seed} is outside [0, 2**63)")

    def check_content_hash(self, location: str, content_hash: str) -> None:
        if self.content_hash and content_hash != self.content_hash:
            raise DataError(
                f"the data at {location} has hash {content_hash}, but the run requires "
                f"data.content_hash={self.content_hash}; get an unmodified copy from the run's operator"
            )
