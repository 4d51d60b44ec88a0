"""Tells a file from its copies."""

import ctypes
import os
import struct
import sys
from pathlib import Path

# From statx(2), which the standard library does not expose.
_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_BYTES = 256
_STATX_MASK_AND_BTIME = struct.Struct("=I76xqI")


def read_file_identity(path: Path) -> int | None:
    """Return a number that survives a rename but no copy, or None if `path` is missing. The file must not be written.

    Linux reuses inode numbers at once, so there it is the time of birth, or else of the last change of metadata.
    """
    if not path.exists():
        return None
    if sys.platform != "linux":
        return path.stat().st_ino % 2**63
    statx, buffer = getattr(ctypes.CDLL(None), "statx", None), ctypes.create_string_buffer(_STATX_BYTES)
    if statx:
        statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)  # A failure leaves the mask empty.
    mask, seconds, nanoseconds = _STATX_MASK_AND_BTIME.unpack_from(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else path.stat().st_ctime_ns
