import asyncio
import signal

import pytest

from loom_mesh.node.stop_signals import handle_stop_signals


@pytest.mark.skipif(not hasattr(signal, "SIGHUP"), reason="the platform has no SIGHUP")
def test_repeated_hangup_is_not_reported_as_a_second_stop_signal():
    async def raise_signals():
        with handle_stop_signals(lambda: calls.append("signal"), lambda: calls.append("hangup")):
            for number in (signal.SIGHUP, signal.SIGHUP, signal.SIGTERM):
                signal.raise_signal(number)
                await asyncio.sleep(0)

    calls, previous_handler = [], signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        asyncio.run(raise_signals())
    finally:
        signal.signal(signal.SIGHUP, previous_handler)
    assert calls == ["hangup", "hangup", "signal"]
