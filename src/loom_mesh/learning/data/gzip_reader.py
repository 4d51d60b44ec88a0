"""Decompresses gzip members. The `gzip` module skips zero bytes between members, and so a member that was zeroed."""

import io
import zlib
from typing import IO, Any

_READ_BYTES = 2**16
_GZIP_WINDOW_BITS = 16 + zlib.MAX_WBITS


class GzipReader(io.RawIOBase):
    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._decompressor = file, zlib.decompressobj(_GZIP_WINDOW_BITS)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        """Fill `buffer`, unless the file ends first. Raise EOFError or zlib.error if it is damaged."""
        byte_count = 0
        while byte_count < len(buffer):
            is_member_complete = self._decompressor.eof
            data = self._decompressor.unused_data if is_member_complete else self._decompressor.unconsumed_tail
            data = data or self._file.read(_READ_BYTES)
            if is_member_complete:
                if not data:
                    break
                self._decompressor = zlib.decompressobj(_GZIP_WINDOW_BITS)
            content = self._decompressor.decompress(data, len(buffer) - byte_count)
            if not (data or content or self._decompressor.eof):
                raise EOFError("the file ended before the end of a gzip member")
            buffer[byte_count : byte_count + len(content)] = content
            byte_count += len(content)
        return byte_count
