"""Tells a file from its copies."""

import ctypes
import os
import struct
import sys
import zlib
from pathlib import Path

# From statx(2), which the standard library does not expose.
_AT_FDCWD = -100
_STATX_BTIME = 0x800
_STATX_BYTES = 256
_STATX_MASK_AND_BTIME = struct.Struct("=I76xqI")
_MAX_HANDLE_BYTES = 128  # From name_to_handle_at(2).


def read_file_identity(path: Path) -> int | None:
    """Return a number that survives a rename but no copy, or None if `path` is missing.

    Linux reuses inode numbers at once, so there it is the time of birth, or else a checksum of the file handle, which
    includes the inode's generation. The ctime is unsuitable, since rename, chown and chmod change it.
    """
    try:
        inode = path.stat().st_ino % 2**63
    except FileNotFoundError:
        return None
    if sys.platform != "linux":
        return inode
    libc = ctypes.CDLL(None)
    statx, buffer = getattr(libc, "statx", None), ctypes.create_string_buffer(_STATX_BYTES)
    if statx:
        statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)  # A failure leaves the mask empty.
    mask, seconds, nanoseconds = _STATX_MASK_AND_BTIME.unpack_from(buffer)
    if mask & _STATX_BTIME:
        return int(seconds * 10**9 + nanoseconds)
    handle = ctypes.create_string_buffer(struct.pack(f"=Ii{_MAX_HANDLE_BYTES}x", _MAX_HANDLE_BYTES, 0))
    if libc.name_to_handle_at(_AT_FDCWD, os.fsencode(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0:
        return zlib.crc32(handle.raw)
    return inode
