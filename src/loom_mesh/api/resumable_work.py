"""Answers a request for slow work with status 429 in time, and lets the repeated request take over that work."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, NamedTuple, TypeVar

from loom_mesh.api.restoration import RestorationPendingError

RESPONSE_TIMEOUT_SECONDS = 25.0  # Below the usual timeouts of clients and proxies.
RESUMPTION_TIMEOUT_SECONDS = 10.0  # Work that no request has taken over by then is cancelled.

Result = TypeVar("Result")


class _Work(NamedTuple):
    task: asyncio.Task[Any]
    resources: contextlib.ExitStack  # Closing it cancels the task, and releases what the task has acquired.


class ResumableWork:
    def __init__(self) -> None:
        self._unattended: dict[_Work, tuple[Hashable, asyncio.TimerHandle]] = {}  # With its key and its expiry.

    def close(self) -> None:
        for work in list(self._unattended):
            self._cancel_work(work)

    async def wait_for_result(
        self,
        key: Hashable,
        run_work: Callable[[contextlib.ExitStack], Coroutine[Any, Any, Result]],
        request_resources: contextlib.AsyncExitStack,
    ) -> Result:
        """What `run_work` adds to its stack is held until the response that has its result has been sent."""
        work = next((self._take_over(item) for item, (other, _) in self._unattended.items() if other == key), None)
        if work is None:
            work = _Work(asyncio.create_task(run_work(resources := contextlib.ExitStack())), resources)
            work.task.add_done_callback(lambda task: task.cancelled() or task.exception())  # Nobody may await it.
            resources.callback(work.task.cancel)
        cleanup = request_resources.enter_context(contextlib.ExitStack())
        cleanup.push(work.resources)
        if (await asyncio.wait([work.task], timeout=RESPONSE_TIMEOUT_SECONDS))[0]:
            result: Result = work.task.result()
            return result
        cleanup.pop_all()
        expiry = asyncio.get_running_loop().call_later(RESUMPTION_TIMEOUT_SECONDS, self._cancel_work, work)
        self._unattended[work] = key, expiry
        raise RestorationPendingError("this node still rebuilds that epoch or serves others; repeat the request")

    def _take_over(self, work: _Work) -> _Work:
        self._unattended.pop(work)[1].cancel()
        return work

    def _cancel_work(self, work: _Work) -> None:
        self._take_over(work).resources.close()
