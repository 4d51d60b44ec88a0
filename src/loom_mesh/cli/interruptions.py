"""Turns the signals that stop a command into KeyboardInterrupt."""

import _thread
import contextlib
import signal
import sys
import threading
from collections.abc import Iterator

_REDELIVERY_SECONDS = 0.05


def is_interruption(error: BaseException | None) -> bool:
    """Numba's dispatcher wraps a KeyboardInterrupt in a SystemError, and some imports wrap it too."""
    return error is not None and (isinstance(error, KeyboardInterrupt) or is_interruption(error.__context__))


@contextlib.contextmanager
def interrupt_on_signal(number: signal.Signals, ignores_repeats: bool = False) -> Iterator[None]:
    """Any exception after the signal counts as its KeyboardInterrupt, which the import of an extension can discard.

    Python also discards an exception in a ctypes callback or a finalizer. The signal is then delivered again.
    """
    interrupt: KeyboardInterrupt | None = None
    previous_hook, cleanup = sys.unraisablehook, contextlib.ExitStack()

    def handle_signal(*_: object) -> None:
        nonlocal interrupt
        interrupt = KeyboardInterrupt()
        if ignores_repeats:
            signal.signal(number, signal.SIG_IGN)
        raise interrupt

    def handle_unraisable(unraisable: "sys.UnraisableHookArgs") -> None:
        if interrupt is None or unraisable.exc_value is not interrupt:
            previous_hook(unraisable)
            return
        signal.signal(number, handle_signal)
        # An immediate delivery would raise within this hook, whose exceptions are discarded too.
        timer = threading.Timer(_REDELIVERY_SECONDS, _thread.interrupt_main, [number])
        cleanup.callback(timer.cancel)
        timer.start()

    sys.unraisablehook = handle_unraisable
    previous_handler = signal.signal(number, handle_signal)
    try:
        yield
    except Exception as error:
        if interrupt:
            raise KeyboardInterrupt from error
        raise
    finally:
        cleanup.close()
        sys.unraisablehook = previous_hook
        signal.signal(number, previous_handler)


def interrupt_unless_ignored(name: str, ignores_repeats: bool = False) -> contextlib.AbstractContextManager[None]:
    """`nohup` ignores SIGHUP, a shell's background job ignores SIGINT, and Windows lacks SIGHUP."""
    number = getattr(signal, name, None)
    is_ignored = number is None or signal.getsignal(number) == signal.SIG_IGN
    return contextlib.nullcontext() if is_ignored else interrupt_on_signal(signal.Signals[name], ignores_repeats)
