"""Copy two disjoint sets of Python source files from installed packages: `tune` and `report`."""

import argparse
import hashlib
import importlib.util
from pathlib import Path

from loom_mesh.learning.data.source_files import find_files, read_source_file

PACKAGE_NAMES = ("torch", "sympy", "numba", "numpy", "networkx", "mypy", "hypothesis", "_pytest", "pyarrow", "jinja2")
CORPUS_BYTES = 25_000_000
FILE_SIZE_RANGE = range(1_000, 100_000)  # Larger files are mostly generated tables.


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    output_directory = parser.parse_args().output_directory
    contents = {}
    for package_name in PACKAGE_NAMES:
        package_directory = Path(importlib.util.find_spec(package_name).origin).parent
        for content in map(read_source_file, find_files(package_directory, [".py"])):
            if len(content) in FILE_SIZE_RANGE:
                contents[hashlib.sha256(content).hexdigest()] = content
    for corpus_index, corpus_name in enumerate(("tune", "report")):
        (output_directory / corpus_name).mkdir(parents=True)
        byte_count = 0
        for digest in sorted(contents)[corpus_index::2]:
            if byte_count < CORPUS_BYTES:
                byte_count += (output_directory / corpus_name / f"{digest[:16]}.py").write_bytes(contents[digest])
        print(f"{corpus_name}: {byte_count} bytes")


if __name__ == "__main__":
    main()
