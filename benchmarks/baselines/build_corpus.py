"""Prepare two disjoint corpora of Python source files as shards: `tune` and `report`.

pip install --no-deps --no-compile --target PACKAGES -r benchmarks/baselines/corpus_requirements.txt
python -m benchmarks.baselines.build_corpus PACKAGES .corpus
"""

import argparse
import hashlib
import subprocess
import sys
import tempfile
from pathlib import Path

FILE_SIZE_RANGE = range(1_000, 100_000)  # Larger files are mostly generated tables.


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("package_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    contents = {
        hashlib.sha256(content).hexdigest(): content
        for content in map(Path.read_bytes, arguments.package_directory.rglob("*.py"))
        if len(content) in FILE_SIZE_RANGE
    }
    for corpus_index, corpus_name in enumerate(("tune", "report")):
        with tempfile.TemporaryDirectory() as source_directory:
            # The names shuffle the files, so the validation split at the end of the shards samples every package.
            for digest in sorted(contents)[corpus_index::2]:
                Path(source_directory, f"{digest}.py").write_bytes(contents[digest])
            command = [
                "data",
                "prepare",
                source_directory,
                "--output-directory",
                arguments.output_directory / corpus_name,
            ]
            subprocess.run([sys.executable, "-m", "loom_mesh", *command], check=True)


if __name__ == "__main__":
    main()
