import ctypes
import signal
import time

import pytest

from loom_mesh.cli.interruptions import interrupt_on_signal


@pytest.mark.parametrize("ignores_repeats", [False, True])
def test_signal_in_a_ctypes_callback_still_interrupts(ignores_repeats):
    callback = ctypes.CFUNCTYPE(None)(lambda: signal.raise_signal(signal.SIGTERM))
    with pytest.raises(KeyboardInterrupt), interrupt_on_signal(signal.SIGTERM, ignores_repeats):
        callback()
        for _ in range(1000):
            time.sleep(0.01)
