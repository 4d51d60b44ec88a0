"""Overlaps a GPU's training passes with copies and with the work on single matrices. Other devices ignore all of it.

The passes run on the default stream, the other kernels on one side stream, and large copies on a stream of their
thread. A tensor changes streams only after the host has waited for its producer, and its last reference outlives the
kernels that use it on the other stream.
"""

import contextlib
import functools
import math
import threading
from collections.abc import Callable, Iterator
from typing import Any

from loom_mesh.exact.interface import Backend

_WORKSPACE_ENTRY_COUNT = 2**26  # A larger matrix has the workspace alone.
_thread_state, _creation_lock = threading.local(), threading.Lock()


class _Workspace:
    """A semaphore that counts matrix entries. Requests are served in turn, so small ones do not starve a large one."""

    def __init__(self) -> None:
        self._free_count, self._queue_lock, self._condition = (
            _WORKSPACE_ENTRY_COUNT,
            threading.Lock(),
            threading.Condition(),
        )

    @contextlib.contextmanager
    def reserve_entries(self, entry_count: int) -> Iterator[None]:
        with self._queue_lock, self._condition:
            self._condition.wait_for(lambda: self._free_count >= entry_count)
            self._free_count -= entry_count
        _thread_state.has_workspace = True
        try:
            yield
        finally:
            _thread_state.has_workspace = False
            with self._condition:
                self._free_count += entry_count
                self._condition.notify()


_workspace = _Workspace()


def _has_streams(backend: Backend) -> bool:
    return backend.name == "cuda" and backend.create_zeros((0,)).is_cuda


@functools.cache
def _get_side_stream() -> Any:
    import torch

    return torch.cuda.Stream(priority=-1)  # type: ignore[no-untyped-call]


def get_stream_id(backend: Backend) -> int:
    if not _has_streams(backend):
        return 0
    import torch

    return int(torch.cuda.current_stream().cuda_stream)


def record_event(backend: Backend) -> Callable[[], None]:
    """Return a function that waits for the kernels and copies that are now queued on the calling thread's stream."""
    if not _has_streams(backend):
        return lambda: None
    import torch

    event = torch.cuda.Event(blocking=True)  # type: ignore[no-untyped-call]  # The default wait occupies a core.
    event.record()
    return event.synchronize


@contextlib.contextmanager
def use_side_stream(backend: Backend) -> Iterator[None]:
    """Queue the calling thread's work on the side stream, and wait for it on exit."""
    if not _has_streams(backend):
        yield
        return
    import torch

    with _creation_lock:
        stream = _get_side_stream()
    with torch.cuda.stream(stream):
        try:
            yield
        finally:
            record_event(backend)()


@contextlib.contextmanager
def use_copy_stream() -> Iterator[None]:
    """Run a blocking copy after the work that the current stream has now, without delaying its later work."""
    import torch

    if not hasattr(_thread_state, "copy_stream"):
        _thread_state.copy_stream = torch.cuda.Stream()  # type: ignore[no-untyped-call]
    _thread_state.copy_stream.wait_stream(torch.cuda.current_stream())
    with torch.cuda.stream(_thread_state.copy_stream):
        yield


def reserve_workspace(backend: Backend, shape: tuple[int, ...]) -> contextlib.AbstractContextManager[None]:
    """Wait until a GPU has memory for the float32 temporaries of a matrix of `shape`. Nested calls do not wait."""
    if backend.name != "cuda" or getattr(_thread_state, "has_workspace", False):
        return contextlib.nullcontext()
    return _workspace.reserve_entries(min(math.prod(shape), _WORKSPACE_ENTRY_COUNT))
