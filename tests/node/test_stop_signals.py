import asyncio
import signal
from unittest.mock import Mock

import pytest

from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.options import NodeOptions
from loom_mesh.node.runtime import NodeComponents, StopReason, _NodeProcess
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


def test_first_signal_does_not_abort_a_scheduled_departure(tmp_path):
    process = _NodeProcess(NodeOptions(tmp_path), NodeComponents(), DataDirectory(tmp_path), Mock(), None)
    process._core = Mock(has_left=False)
    process._endpoint = Mock(sent_bytes=0, received_bytes=0, get_queued_bytes=lambda _: 0)

    async def send_signals():
        departure, results = asyncio.create_task(process._leave_mesh()), []
        await asyncio.sleep(0)
        for timeout_seconds in (0.2, 60):
            process._handle_signal()
            await asyncio.wait([departure], timeout=timeout_seconds)
            results.append(departure.done())
        return results

    assert asyncio.run(send_signals()) == [False, True]
    assert process.get_requested_stop() == StopReason.SIGNAL
