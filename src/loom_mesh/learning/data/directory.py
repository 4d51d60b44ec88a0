"""A directory of source files, held in memory, with one token per byte."""

import codecs
import hashlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from loom_mesh.learning.data.config import DataError
from loom_mesh.learning.data.sampling import TokenArray, TokenStreamDataset
from loom_mesh.learning.data.source_files import find_files, read_source_file
from loom_mesh.learning.data.tokenizer import BYTE_SEPARATOR

MAX_DIRECTORY_BYTES = 2**30


def check_encodings(directory: Path, file_suffixes: Sequence[str]) -> None:
    for path in find_files(directory, file_suffixes):
        with path.open("rb") as file:
            if file.read(2) in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE):
                raise DataError(f"{path} is UTF-16 text; save it as UTF-8")


class DirectoryDataset(TokenStreamDataset):
    """Distinct files are concatenated in the order of their hashes, so file names affect neither split."""

    def __init__(self, directory: Path, file_suffixes: Sequence[str]) -> None:
        paths = find_files(directory, file_suffixes)
        byte_count = sum(path.stat().st_size for path in paths)
        if byte_count > MAX_DIRECTORY_BYTES:
            raise DataError(
                f"{directory} has {byte_count} bytes of source files, but data.source='directory' holds at most "
                f"{MAX_DIRECTORY_BYTES} in memory; run `loom data prepare` and set data.source='shards'"
            )
        documents = {hashlib.sha256(content).digest(): content for content in map(read_source_file, paths) if content}
        stream = BYTE_SEPARATOR.encode().join(documents[digest] for digest in sorted(documents))
        super().__init__(len(stream))
        self.content_hash = hashlib.sha256(stream).hexdigest()
        self._tokens = np.frombuffer(stream, dtype=np.uint8)

    def read_windows(self, offsets: list[int], length: int) -> TokenArray:
        return self._tokens[np.add.outer(offsets, np.arange(length))].astype(np.int64)
