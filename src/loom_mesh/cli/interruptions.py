"""Turns the signals that stop a command into KeyboardInterrupt."""

import contextlib
import signal
from collections.abc import Iterator


def is_interruption(error: BaseException | None) -> bool:
    """Numba's dispatcher wraps a KeyboardInterrupt in a SystemError, and some imports wrap it too."""
    return error is not None and (isinstance(error, KeyboardInterrupt) or is_interruption(error.__context__))


@contextlib.contextmanager
def interrupt_on_signal(number: signal.Signals, ignores_repeats: bool = False) -> Iterator[None]:
    """Any exception after the signal counts as its KeyboardInterrupt, which the import of an extension can discard."""
    has_arrived = False

    def handle_signal(*_: object) -> None:
        nonlocal has_arrived
        has_arrived = True
        if ignores_repeats:
            signal.signal(number, signal.SIG_IGN)
        raise KeyboardInterrupt

    previous_handler = signal.signal(number, handle_signal)
    try:
        yield
    except Exception as error:
        if has_arrived:
            raise KeyboardInterrupt from error
        raise
    finally:
        signal.signal(number, previous_handler)


def interrupt_unless_ignored(name: str, ignores_repeats: bool = False) -> contextlib.AbstractContextManager[None]:
    """`nohup` ignores SIGHUP, a shell's background job ignores SIGINT, and Windows lacks SIGHUP."""
    number = getattr(signal, name, None)
    is_ignored = number is None or signal.getsignal(number) == signal.SIG_IGN
    return contextlib.nullcontext() if is_ignored else interrupt_on_signal(signal.Signals[name], ignores_repeats)
