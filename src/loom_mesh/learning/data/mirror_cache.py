"""A bounded disk cache of what mirrors served. Every hit is checked against its hash, so damage is only a miss."""

import contextlib
import hashlib
from pathlib import Path

from loom_mesh.learning.data.shard_format import BLOCK_BYTES

SLOT_COUNT = 2**16  # 256 MiB


class MirrorCache:
    """A block replaces the one in the slot that its hash selects. A manifest gets a file of its own."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _locate_content(self, digest: bytes, is_block: bool) -> tuple[Path, int]:
        if not is_block:
            return self._directory / digest.hex(), 0
        return self._directory / "blocks-v1", int.from_bytes(digest[:4]) % SLOT_COUNT * BLOCK_BYTES

    def read_content(self, digest: bytes, block_length: int | None) -> bytes | None:
        path, offset = self._locate_content(digest, block_length is not None)
        with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
            file.seek(offset)
            if hashlib.sha256(content := file.read(block_length or -1)).digest() == digest:
                return content
        return None

    def write_content(self, content: bytes, is_block: bool) -> None:
        path, offset = self._locate_content(hashlib.sha256(content).digest(), is_block)
        with contextlib.suppress(OSError):
            self._directory.mkdir(exist_ok=True)
            path.touch()
            with path.open("r+b", buffering=0) as file:
                file.seek(offset)
                file.write(content)
