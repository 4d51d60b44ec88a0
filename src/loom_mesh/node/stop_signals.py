"""The requests to stop that a node answers by leaving the mesh: Ctrl-C, SIGTERM and a closed terminal."""

import asyncio
import contextlib
import ctypes
import signal
import sys
import threading
from collections.abc import Callable, Iterator

_CTRL_CLOSE_EVENT = 2  # Logoff and shutdown have higher numbers; Ctrl-C and Ctrl-Break arrive as signals.


@contextlib.contextmanager
def handle_stop_signals(on_signal: Callable[[], None], on_hangup: Callable[[], None] | None = None) -> Iterator[None]:
    """Unlike `loop.add_signal_handler`, this works on Windows, where it takes effect at the loop's next wake-up.

    `on_hangup` replaces `on_signal` for SIGHUP, which one closed terminal can send twice.
    """
    loop, numbers = asyncio.get_running_loop(), [signal.SIGINT, signal.SIGTERM]

    def handle_signal(number: int, _: object) -> None:
        loop.call_soon_threadsafe(on_hangup if on_hangup and signal.Signals(number).name == "SIGHUP" else on_signal)

    with contextlib.ExitStack() as cleanup:
        if sys.platform == "win32":
            numbers.append(signal.SIGBREAK)
            has_left = threading.Event()

            @ctypes.WINFUNCTYPE(ctypes.c_int, ctypes.c_ulong)
            def handle_console_event(event: int) -> bool:
                if event >= _CTRL_CLOSE_EVENT:
                    loop.call_soon_threadsafe(on_signal)
                    has_left.wait()  # Windows ends the process when this returns, or after 5 s.
                return False

            ctypes.windll.kernel32.SetConsoleCtrlHandler(handle_console_event, True)
            cleanup.callback(ctypes.windll.kernel32.SetConsoleCtrlHandler, handle_console_event, False)
            cleanup.callback(has_left.set)
        elif signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # `nohup` ignores it to keep the node running.
            numbers.append(signal.SIGHUP)
        for number in numbers:
            previous_handler = signal.signal(number, handle_signal)
            cleanup.callback(signal.signal, number, previous_handler)
        yield
