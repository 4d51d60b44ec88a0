"""The Linux system calls that Python 3.11 does not wrap."""

import contextlib
import ctypes
import os
import signal
import sys
from collections.abc import Iterator

CLONE_NEWNET = 0x40000000
PR_SET_PDEATHSIG = 1


def _call_libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name} failed: {os.strerror(ctypes.get_errno())}")


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def enter_namespace(descriptor: int | None) -> Iterator[None]:
    """Move the calling thread into a network namespace, or into a new one if `descriptor` is None."""
    original = open_current_namespace()
    try:
        if descriptor is None:
            _call_libc("unshare", CLONE_NEWNET)
        else:
            _call_libc("setns", descriptor, CLONE_NEWNET)
        try:
            yield
        finally:
            _call_libc("setns", original, CLONE_NEWNET)
    finally:
        os.close(original)


def bind_lifetime_to_parent(parent_pid: int) -> None:
    """Have the kernel kill this process, even a stopped one, when its parent dies. Other systems lack this call."""
    if sys.platform == "linux":
        _call_libc("prctl", PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)
