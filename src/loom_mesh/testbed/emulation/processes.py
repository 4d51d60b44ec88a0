"""Forks children that share the launcher's memory and never outlive it."""

import multiprocessing
import os
import signal
from collections.abc import Callable
from multiprocessing.process import BaseProcess

from loom_mesh.testbed.emulation.linux import bind_lifetime_to_parent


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
