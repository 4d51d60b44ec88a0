"""An event loop on which no timer can overtake work, however slow the machine is."""

import asyncio
import selectors


class _IdleTimeSelector(selectors.DefaultSelector):
    idle_seconds = 0.0

    def select(self, timeout=None):
        if not (events := super().select(timeout)):
            self.idle_seconds += timeout or 0
        return events


class _IdleTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__(_IdleTimeSelector())

    def time(self):
        return self._selector.idle_seconds

    def run_in_executor(self, executor, function, *arguments):
        async def run_job():
            return function(*arguments)

        return self.create_task(run_job())


def run_in_idle_time(coroutine):
    """Like `asyncio.run`, but executor jobs run on the loop's thread, and its clock advances only while it is idle."""
    with asyncio.Runner(loop_factory=_IdleTimeLoop) as runner:
        return runner.run(coroutine)
