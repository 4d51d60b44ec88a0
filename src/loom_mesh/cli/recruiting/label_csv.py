"""Reads the labels of `loom invite --labels` from a spreadsheet's CSV file."""

import csv
import io
from pathlib import Path

from loom_mesh.cli.recruiting.invitation_file import normalize_label

DELIMITERS = ",;\t"


def read_labels(path: Path, column_name: str) -> list[str]:
    """Use the first delimiter with which `column_name` is a header cell and every later row fits that header."""
    try:
        text = path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        raise ValueError(f"{path} is not UTF-8 text (offset {error.start}); save it as 'CSV UTF-8'") from None
    errors = []
    for delimiter in DELIMITERS:
        try:
            if labels := _parse_column(text, delimiter, column_name):
                return labels
        except ValueError as error:
            errors.append(f"{path}, {error}")
    expected = f"a header row with the column {column_name!r} (see --label-column), and then a row for each person"
    raise ValueError(errors[0] if errors else f"{path} has no labels: expected {expected}")


def _parse_column(text: str, delimiter: str, column_name: str) -> list[str]:
    """Return no labels if no row has `column_name`. Titles above the header and empty rows are skipped."""
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    header: list[str] = []
    labels, name = [], column_name.strip().casefold()
    try:
        for row in reader:
            cells = [cell.strip().casefold() for cell in row]
            if not header:
                header = cells if name in cells else []
                if header.count(name) > 1:
                    raise ValueError(f"the header has {header.count(name)} columns named {column_name!r}")
            elif any(cells) and cells != header:
                if not header.index(name) < len(row) <= len(header):
                    raise ValueError(f"the row has {len(row)} cells and the header has {len(header)}; check its quotes")
                labels.append(normalize_label(row[header.index(name)]))
    except (ValueError, csv.Error) as error:
        if header:
            raise ValueError(f"line {reader.line_num}: {error}") from None
    return labels
