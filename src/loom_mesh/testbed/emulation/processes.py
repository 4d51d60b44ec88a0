"""Forks children that share the launcher's memory and never outlive it."""

import contextlib
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from loom_mesh.testbed.emulation.linux import bind_lifetime_to_parent

_inherited_value: object


class CpuUsage(NamedTuple):
    busy_seconds: float = 0.0
    wait_seconds: float = 0.0  # For which the main thread was ready to run, but had no core.


def read_cpu_usage(process: BaseProcess | psutil.Process | None) -> CpuUsage:
    busy_seconds = wait_seconds = 0.0
    with contextlib.suppress(psutil.Error, OSError):
        if process and getattr(process, "exitcode", None) is None:
            times = psutil.Process(process.pid).cpu_times()
            busy_seconds = times.user + times.system
            wait_seconds = int(Path(f"/proc/{process.pid}/schedstat").read_bytes().split()[1]) / 1e9
    return CpuUsage(round(busy_seconds, 2), round(wait_seconds, 2))


def fork_process(run_child: Callable[[], None], has_children: bool = False) -> BaseProcess:
    parent_pid = os.getpid()

    def start_child() -> None:
        os.setpgid(0, 0)  # Ctrl-C must reach the launcher alone.
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        bind_lifetime_to_parent(parent_pid)
        run_child()

    process = multiprocessing.get_context("fork").Process(target=start_child, daemon=not has_children)
    process.start()
    return process


@contextlib.contextmanager
def run_in_background(run_child: Callable[[], None]) -> Iterator[None]:
    """Wait for the forked child at the end of the block. Raise OSError if it failed."""
    process = fork_process(run_child, has_children=True)
    try:
        yield
        process.join()
    finally:
        process.kill()
    if process.exitcode:
        raise OSError(f"a child process ended with exitcode={process.exitcode}")


@contextlib.contextmanager
def open_fork_pool(value: object, worker_count: int) -> Iterator[Callable[..., Future[Any]]]:
    """Yield `submit(function, *arguments)`. A worker calls `function(value, *arguments)`; `value` is not pickled."""
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(worker_count, context, _start_worker, (value, os.getpid())) as pool:
        try:
            yield lambda *arguments: pool.submit(_call_with_inherited_value, *arguments)
        except BaseException:  # The pool's shutdown would wait for every submitted call.
            for process in list(pool._processes.values()):
                process.kill()
            raise


def _start_worker(value: object, parent_pid: int) -> None:
    global _inherited_value
    _inherited_value = value
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The launcher handles Ctrl-C.
    bind_lifetime_to_parent(parent_pid)


def _call_with_inherited_value(function: Callable[..., object], *arguments: object) -> object:
    return function(_inherited_value, *arguments)
