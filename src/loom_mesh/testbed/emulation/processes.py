"""Forks children that share the launcher's memory and never outlive it."""

import contextlib
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from multiprocessing.process import BaseProcess
from typing import Any

from loom_mesh.testbed.emulation.linux import bind_lifetime_to_parent

_inherited_value: object


def fork_process(run_child: Callable[[], None]) -> BaseProcess:
    parent_pid = os.getpid()

    def start_child() -> None:
        os.setpgid(0, 0)  # Ctrl-C must reach the launcher alone.
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        bind_lifetime_to_parent(parent_pid)
        run_child()

    process = multiprocessing.get_context("fork").Process(target=start_child, daemon=True)
    process.start()
    return process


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
