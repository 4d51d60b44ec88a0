"""Holds the large tensors of checkpoints and residuals within fixed budgets: on the GPU, on the host, or in a file.

Each tier is one region, whose extents are reused. So the process neither exceeds a budget nor faults pages in again.
The file takes only what fits nowhere else. See journal/gpu-memory.md.
"""

import bisect
import collections
import contextlib
import math
import mmap
import tempfile
import threading
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from loom_mesh.exact.elementwise import allocate_tensor, copy_tensor, download_tensor, get_dtype, upload_tensor
from loom_mesh.exact.interface import Backend, Tensor
from loom_mesh.exact.streams import get_stream_id, record_event, use_side_stream

# Returns a `StoredTensor` or a NumPy array with the values of a tensor or an array, which must not change afterwards.
StoreTensor: TypeAlias = Callable[[Tensor], Any]

_ALIGNMENT_BYTES = 512
_MAX_FILE_BYTES = 2**50
_CACHED_TENSOR_COUNT = 6


class ExtentAllocator:
    """Best fit, so a tensor takes the extent of its predecessor, and the end of the region is used last."""

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes, self.peak_bytes = capacity_bytes, 0  # The peak is the largest end of an extent.
        self._free_extents = [(0, capacity_bytes)]  # Sorted pairs of a start and an end.
        self._released_extents: collections.deque[tuple[int, int]] = collections.deque()
        self._lock = threading.Lock()

    def allocate_extent(self, byte_count: int) -> tuple[int, int] | None:
        byte_count += -byte_count % _ALIGNMENT_BYTES
        with self._lock:
            while self._released_extents:
                self._merge_extent(*self._released_extents.popleft())
            lengths = ((end - start, index) for index, (start, end) in enumerate(self._free_extents))
            if not (best := min((item for item in lengths if item[0] >= byte_count), default=None)):
                return None
            length, index = best
            start, end = self._free_extents[index]
            self._free_extents[index : index + 1] = [(start + byte_count, end)] * (length > byte_count)
            self.peak_bytes = max(self.peak_bytes, start + byte_count)
            return start, start + byte_count

    def bind_extent(self, extent: tuple[int, int], owner: object) -> None:
        """Release `extent` with `owner`. The garbage collector may do so while this thread holds the lock."""
        weakref.finalize(owner, self._released_extents.append, extent)

    def _merge_extent(self, start: int, end: int) -> None:
        extents, index = self._free_extents, bisect.bisect(self._free_extents, (start, end))
        if index < len(extents) and extents[index][0] == end:
            end = extents.pop(index)[1]
        if index and extents[index - 1][1] == start:
            index -= 1
            start = extents.pop(index)[0]
        extents.insert(index, (start, end))


class StoredTensor(ABC):
    """An immutable tensor. NumPy and pickle read it as an array."""

    def __init__(self, store: "TensorStore", shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.store, self.shape, self.dtype = store, shape, dtype

    @abstractmethod
    def load_values(self) -> Tensor:
        """Return the values in the memory of the store's backend. The caller must not modify them."""

    def read_array(self) -> NDArray[Any]:
        with use_side_stream(self.store.backend):
            return download_tensor(self.load_values())

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.array(self.read_array(), dtype, copy=copy or None)

    def __reduce__(self) -> tuple[Any, ...]:
        return np.asarray, (self.read_array(),)


class _DeviceTensor(StoredTensor):
    """Both copies are complete on return, since any stream may reuse the extent."""

    def __init__(self, store: "TensorStore", values: Tensor, buffer: Tensor) -> None:
        super().__init__(store, tuple(values.shape), get_dtype(values))
        self._values = buffer.view(allocate_tensor(store.backend, (0,), self.dtype.name).dtype).reshape(self.shape)
        copy_tensor(values, self._values)
        record_event(store.backend)()

    def load_values(self) -> Tensor:
        result = allocate_tensor(self.store.backend, self.shape, self.dtype.name)
        copy_tensor(self._values, result)
        record_event(self.store.backend)()
        return result


class _HostTensor(StoredTensor):
    def __init__(self, store: "TensorStore", values: Tensor, array: NDArray[Any]) -> None:
        super().__init__(store, tuple(values.shape), array.dtype)
        self._array = array.reshape(self.shape)
        copy_tensor(values, self._array)

    def load_values(self) -> Tensor:
        return upload_tensor(self.store.backend, self._array)

    def read_array(self) -> NDArray[Any]:
        return self._array


class _FileTensor(StoredTensor):
    def __init__(self, store: "TensorStore", values: Tensor, file: IO[bytes], position: int) -> None:
        super().__init__(store, tuple(values.shape), get_dtype(values))
        self._file, self._position = file, position

    def write_array(self, array: NDArray[Any]) -> None:
        self._transfer_bytes(self._file.write, np.ascontiguousarray(array))

    def load_values(self) -> Tensor:
        return upload_tensor(self.store.backend, self.read_array())

    def read_array(self) -> NDArray[Any]:
        array = np.empty(self.shape, self.dtype)
        self._transfer_bytes(self._file.readinto, array)  # type: ignore[attr-defined]
        return array

    def _transfer_bytes(self, transfer: Callable[[memoryview], int], array: NDArray[Any]) -> None:
        remainder = array.data.cast("B")
        with self.store.file_lock:
            self._file.seek(self._position)
            while remainder:
                if not (byte_count := transfer(remainder)):
                    raise OSError(f"the overflow file ends {len(remainder)} bytes before the end of a tensor")
                remainder = remainder[byte_count:]


class TensorStore:
    """A region is created at its first use. The file has no name, so it disappears with the process."""

    def __init__(self, backend: Backend, device_bytes: int, host_bytes: int, directory: Path | None = None) -> None:
        self.backend, self._directory = backend, directory
        self.device_extents, self.host_extents = ExtentAllocator(device_bytes), ExtentAllocator(host_bytes)
        self.file_extents, self.file_lock = ExtentAllocator(_MAX_FILE_BYTES), threading.Lock()
        self.written_file_bytes = 0
        self._regions: dict[str, Any] = {}
        self._cache: dict[tuple[int, int], tuple[weakref.ref[StoredTensor], Tensor]] = {}
        self._lock = threading.Lock()

    def store_tensor(self, values: Tensor) -> Any:
        """See `StoreTensor`. The memory in which `values` are is preferred."""
        if not (byte_count := math.prod(values.shape) * get_dtype(values).itemsize):
            return download_tensor(values)
        tiers = [self._store_on_device, self._store_on_host][:: -1 if isinstance(values, np.ndarray) else 1]
        for store_values in (*tiers, self._store_in_file):
            if (stored := store_values(values, byte_count)) is not None:
                return stored
        return download_tensor(values)  # The disk is full or read-only, and swap space may still help.

    def load_cached_tensor(self, stored: StoredTensor) -> Tensor:
        """Like `load_values`, for tensors that are used several times in succession."""
        key = get_stream_id(self.backend), id(stored)
        with self._lock:
            entry = self._cache.pop(key, None)
        if entry is None or entry[0]() is not stored:
            entry = weakref.ref(stored), stored.load_values()
        with self._lock:
            self._cache[key] = entry
            if len(self._cache) > _CACHED_TENSOR_COUNT:
                del self._cache[next(iter(self._cache))]
        return entry[1]

    def _get_region(self, name: str, create_region: Callable[[], Any]) -> Any:
        with self._lock:
            if name not in self._regions:
                self._regions[name] = create_region()
            return self._regions[name]

    def _create_device_region(self) -> Tensor:
        region = allocate_tensor(self.backend, (self.device_extents.capacity_bytes,), "uint8")
        record_event(self.backend)()  # Queued kernels may still use this memory.
        return region

    def _create_host_region(self) -> mmap.mmap:
        options = {"flags": mmap.MAP_PRIVATE} if hasattr(mmap, "MAP_PRIVATE") else {}
        region = mmap.mmap(-1, self.host_extents.capacity_bytes, **options)
        with contextlib.suppress(AttributeError, OSError):  # Only some Linux kernels have huge pages.
            region.madvise(mmap.MADV_HUGEPAGE)
        return region

    def _create_file(self) -> IO[bytes]:
        if self._directory:
            self._directory.mkdir(exist_ok=True)
        file = tempfile.TemporaryFile(buffering=0, dir=self._directory)  # noqa: SIM115
        weakref.finalize(self, file.close)
        return file

    def _store_on_device(self, values: Tensor, byte_count: int) -> StoredTensor | None:
        if not (extent := self.device_extents.allocate_extent(byte_count)):
            return None
        region = self._get_region("device", self._create_device_region)
        stored = _DeviceTensor(self, values, region[extent[0] : extent[0] + byte_count])
        self.device_extents.bind_extent(extent, stored)
        return stored

    def _store_on_host(self, values: Tensor, byte_count: int) -> StoredTensor | None:
        if not (extent := self.host_extents.allocate_extent(byte_count)):
            return None
        region = self._get_region("host", self._create_host_region)
        array = np.frombuffer(region, get_dtype(values), math.prod(values.shape), extent[0])
        self.host_extents.bind_extent(extent, array)  # It is the base of every view that `read_array` returns.
        return _HostTensor(self, values, array)

    def _store_in_file(self, values: Tensor, byte_count: int) -> StoredTensor | None:
        with contextlib.suppress(OSError):
            file = self._get_region("file", self._create_file)
            if extent := self.file_extents.allocate_extent(byte_count):
                stored = _FileTensor(self, values, file, extent[0])
                self.file_extents.bind_extent(extent, stored)
                stored.write_array(download_tensor(values))
                self.written_file_bytes += byte_count
                return stored
        return None


def load_tensor(backend: Backend, values: Any, *, is_reused: bool = False) -> Tensor:
    """Return a stored tensor, an array or a tensor in the backend's memory. The caller must not modify the result."""
    if isinstance(values, StoredTensor):
        if values.store.backend is backend:
            return values.store.load_cached_tensor(values) if is_reused else values.load_values()
        values = values.read_array()
    return upload_tensor(backend, values) if isinstance(values, np.ndarray) else values
