"""CSV on stdout, in which a cell is neither a spreadsheet formula nor a terminal control sequence."""

import csv
import io
import re
import sys
from collections.abc import Iterable, Sequence

from loom_mesh.cli.formatting import escape_text

# A spreadsheet would evaluate a cell that starts here. In many locales, it splits cells at semicolons.
_FORMULA_START = re.compile(r'(?:^|(?<=;))(?=[\s"]*[-=+@])')


def print_csv(header: Sequence[str], rows: Iterable[Sequence[str | int]]) -> None:
    if isinstance(sys.stdout, io.TextIOWrapper) and not sys.stdout.isatty():
        sys.stdout.reconfigure(encoding="utf-8")  # Windows gives a redirection an encoding that lacks most characters.
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(header)
    writer.writerows(map(_format_cell, row) for row in rows)


def _format_cell(value: str | int) -> str:
    return _FORMULA_START.sub("'", escape_text(value)) if isinstance(value, str) else str(value).lower()
