"""Text for the terminal."""

import re
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from loom_mesh.learning.data.urls import redact_text

if TYPE_CHECKING:
    from tqdm import tqdm

MAX_LISTED_PATH_COUNT = 5
# C0 and C1 codes, line separators, and overrides of the text direction.
_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


def format_bytes(byte_count: float) -> str:
    return _format_decimal(byte_count, "B")


def format_rate(bytes_per_second: float) -> str:
    return _format_decimal(8 * bytes_per_second, "bit/s")


def format_duration(seconds: float) -> str:
    for unit_seconds, unit in ((86_400, "days"), (3600, "h"), (60, "min")):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.1f} {unit}"
    return f"{1000 * seconds:.2g} ms" if 0 < seconds < 0.05 else f"{seconds:.1f} s"


def format_paths(paths: Sequence[Path]) -> str:
    names, other_count = ", ".join(map(str, paths[:MAX_LISTED_PATH_COUNT])), len(paths) - MAX_LISTED_PATH_COUNT
    return f"{names} and {other_count:,} more" if other_count > 0 else names


def describe_error(error: Exception) -> str:
    if isinstance(error, MemoryError):
        return "out of memory; `loom doctor` compares the memory that the run needs with this process's limit"
    return sanitize_message(
        f"{error.filename}: {error.strerror}" if isinstance(error, OSError) and error.filename else str(error)
    )


def sanitize_message(message: str) -> str:
    """Remove passwords, and escape control characters other than line breaks."""
    return "\n".join(map(escape_text, redact_text(message).split("\n")))


def escape_text(text: str) -> str:
    """Escape control characters, so that text from a peer cannot control the terminal."""
    return _CONTROL_CHARACTER.sub(lambda match: ascii(match[0])[1:-1], text)


def print_fields(fields: Iterable[tuple[str, object]]) -> None:
    rows = list(fields)
    width = max(len(label) for label, _ in rows)
    for label, value in rows:
        print(escape_text(f"{label:<{width}}  {value}").rstrip(), flush=True)


def print_warning(message: str) -> None:
    print(f"loom: warning: {escape_text(message)}", file=sys.stderr)


def create_progress_bar(description: str, epochs: range) -> "tqdm[int]":
    from tqdm import tqdm

    return tqdm(epochs, desc=description, unit="epoch", leave=False, disable=None)


def _format_decimal(value: float, unit: str) -> str:
    for scale, prefix in ((1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")):
        if value >= scale:
            return f"{value / scale:.1f} {prefix}{unit}"
    return f"{value:.0f} {unit}"
