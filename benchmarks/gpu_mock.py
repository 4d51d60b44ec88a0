"""Run `gpu_epoch` without a GPU, on PyTorch's `meta` device. Exit with 1 if streams are used in an unsafe order.

Host memory and host work are real. Device memory, copies and products are counted, without fragmentation. Downloads
return fixed random values, and a stream's work counts as complete only once the host has waited for it.
"""

import contextlib
import dataclasses
import sys
import threading
import traceback
import weakref

import numpy as np
import torch
from triton.runtime.jit import JITFunction

from benchmarks import gpu_epoch
from loom_mesh.audit import learner_setup
from loom_mesh.exact.cuda import backend, matmul
from loom_mesh.learning import factors, local_training

CARD_BYTES, TOKENS_PER_SECOND = 100e9, 5000
ALLOCATING_METHODS = ["new_empty", "new_zeros", "contiguous", "reshape", "__getitem__", "float", "int"]
COMPUTING_METHODS = ["__mul__", "__add__", "__iadd__", "cumsum"]
NOISE = np.random.default_rng(0).normal(0, 20, 2**20 + 7)
TYPED_NOISE = {"int8": NOISE.astype("int8"), "int16": NOISE.astype("int16") * 4, "float32": NOISE.astype("float32")}


class Stream:
    def __init__(self, priority=0):
        self.cuda_stream, self.clock = id(self), {}  # By stream, the count of its operations that precede the next one.

    def wait_stream(self, other):
        with device.lock:
            merge_clocks(self.clock, other.clock)

    def add_operation(self):
        self.clock[self] = self.clock.get(self, 0) + 1
        return self.clock[self]


class Event:
    def __init__(self, blocking):
        self._clock = {}

    def record(self):
        with device.lock:
            self._clock = dict(device.get_stream().clock)

    def synchronize(self):
        with device.lock:
            merge_clocks(device.completed_clock, self._clock)


@dataclasses.dataclass
class Allocation:
    stream: Stream
    byte_count: int
    first_use: tuple  # A stream and its count of operations: the producer, or the previous use of the memory.
    last_uses: dict = dataclasses.field(default_factory=dict)


def merge_clocks(target, source):
    target.update({stream: max(count, target.get(stream, 0)) for stream, count in source.items()})


class Device:
    def __init__(self):
        self.lock, self._thread, self._default_stream = threading.RLock(), threading.local(), Stream()
        self.completed_clock, self._allocations, self.errors = {}, {}, set()
        self.live_bytes = self.peak_bytes = self.limit_bytes = 0

    def get_stream(self):
        return getattr(self._thread, "stream", self._default_stream)

    @contextlib.contextmanager
    def use_stream(self, stream):
        previous, self._thread.stream = self.get_stream(), stream
        try:
            yield
        finally:
            self._thread.stream = previous

    def track_tensor(self, tensor):
        storage, stream = tensor.untyped_storage(), self.get_stream()
        with self.lock:
            if (key := storage._cdata) not in self._allocations:
                self._allocations[key] = Allocation(stream, storage.nbytes(), (stream, stream.add_operation()))
                self.live_bytes += storage.nbytes()
                self.peak_bytes = max(self.peak_bytes, self.live_bytes)
                weakref.finalize(storage, self._free_allocation, key).atexit = False
            return self._allocations[key]

    def record_uses(self, values):
        with self.lock:
            stream = self.get_stream()
            count = stream.add_operation()
            for allocation in (self.track_tensor(item) for item in values if torch.is_tensor(item) and item.is_meta):
                self._check_order(*allocation.first_use, stream, "a tensor is used before it is complete")
                if not allocation.last_uses:
                    allocation.first_use = stream, count
                allocation.last_uses[stream] = count

    def _free_allocation(self, key):
        with self.lock:
            allocation = self._allocations.pop(key)
            self.live_bytes -= allocation.byte_count
            for stream, count in allocation.last_uses.items():
                if stream is not self._default_stream or not is_cancelling():
                    self._check_order(
                        stream, count, allocation.stream, "a tensor is freed while another stream uses it"
                    )

    def _check_order(self, stream, count, later_stream, message):
        if count > max(self.completed_clock.get(stream, 0), later_stream.clock.get(stream, 0)):
            self.errors.add(message + ":\n" + "".join(traceback.format_stack(limit=8)))


device = Device()


def is_cancelling():
    """The queued passes of a cancelled task may read freed weights, since nothing uses their results."""
    return gpu_epoch.is_audit_finished.is_set()


def track_results(owner, name, is_computing=False):
    function = getattr(owner, name)

    def call_function(*arguments, **options):
        result = function(*arguments, **options)
        if torch.is_tensor(result) and result.is_meta:
            device.track_tensor(result)
            if is_computing:
                device.record_uses([*arguments, result])
        return result

    setattr(owner, name, call_function)


def copy_values(target, source, non_blocking=False):
    device.record_uses([target, source])
    if not non_blocking:
        (event := Event(blocking=True)).record()
        event.synchronize()
    if target.is_cpu:
        result = target.numpy().reshape(-1)
        noise = TYPED_NOISE[result.dtype.name]
        for start in range(0, len(result), len(noise)):
            result[start : start + len(noise)] = noise[: len(result) - start]
    return target


def take_elements(values, indices):
    device.record_uses([values, indices, result := values.new_empty(indices.shape)])
    return result


def count_launch(kernel, *arguments, **options):
    device.record_uses(arguments)
    if kernel is matmul.multiply_tile:
        gpu_epoch.counters["TOP"] += 2 * arguments[5].numel() * arguments[8] * arguments[11] * arguments[12] / 1e12


def measure_rms(backend, values, *scales):
    device.record_uses([values])
    return 1.0


class MetaBackend(backend.CudaBackend):
    def download_array(self, values):
        copy_values(torch.empty(1), values)
        return np.ones(values.shape, np.float32)


def main():
    for name in ALLOCATING_METHODS + COMPUTING_METHODS:
        track_results(torch.Tensor, name, name in COMPUTING_METHODS)
    for name in ("zeros", "empty_like"):
        track_results(torch, name)
    torch.Tensor.copy_, torch.Tensor.take, JITFunction.run = copy_values, take_elements, count_launch
    torch.Tensor.__setitem__ = lambda *arguments: device.record_uses(arguments)
    torch.Tensor.is_cuda = property(lambda tensor: tensor.is_meta)
    vars(torch.cuda).update(
        Stream=Stream,
        Event=Event,
        stream=device.use_stream,
        current_stream=device.get_stream,
        mem_get_info=lambda: (CARD_BYTES, CARD_BYTES),
        set_per_process_memory_fraction=lambda share: setattr(device, "limit_bytes", int(share * CARD_BYTES)),
        max_memory_allocated=lambda: device.peak_bytes,
        max_memory_reserved=lambda: float("nan"),
        memory_stats=dict,
    )
    backend.measure_free_bytes = lambda: device.limit_bytes
    factors.measure_rms = local_training.measure_rms = measure_rms
    learner_setup.select_backend, learner_setup.run_self_test = lambda *_: MetaBackend("meta"), lambda backend: None
    gpu_epoch.Node.measure_training_speed = lambda node, sequence_count: TOKENS_PER_SECOND
    gpu_epoch.main()
    print(*device.errors, "Times that involve the device mean nothing here.", sep="\n")
    sys.exit(bool(device.errors))


if __name__ == "__main__":
    main()
