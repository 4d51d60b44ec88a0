"""One machine's read-through cache of deltas and tasks.

Every machine applies each delta once. A group's tasks are computed on its two home machines, which keep the residuals
and send only the sketches. If neither answers, this machine computes the task, and first the earlier ones that its
residual needs.
"""

import asyncio
import collections
import contextlib
import functools
import time
from collections.abc import Awaitable, Callable, Coroutine, Hashable, MutableSequence, Sequence
from enum import IntEnum
from typing import Any, TypeVar

from loom_mesh.network.interface import Address
from loom_mesh.testbed.cluster.sharing.evaluator import CHECKPOINT_COUNT, Evaluator
from loom_mesh.testbed.cluster.sharing.framing import encode_frame, read_frame
from loom_mesh.testbed.cluster.sharing.queries import (
    DeltaQuery,
    DeltaResult,
    HomeQuery,
    Query,
    Result,
    TaskQuery,
    TaskResult,
)

HOME_COUNT = 2
MAX_TASK_COUNT = 2**16  # Of the queries, and of the results.
HOME_TIMEOUT_SECONDS = 15.0  # A home machine may get the base later than this one.
POLL_INTERVAL_SECONDS = 0.02

Key = TypeVar("Key")
Value = TypeVar("Value")


class Outcome(IntEnum):
    """How a machine obtained a task's result."""

    COMPUTED = 0
    FETCHED = 1
    MISSED = 2  # No home machine supplied it.


def list_home_machines(group: int, machine_count: int) -> list[int]:
    """The stride is odd and large, so that a failure of adjacent or evenly spaced machines rarely takes both."""
    stride = 3 * machine_count // 8 | 1
    return sorted({(group + index * stride) % machine_count for index in range(HOME_COUNT)})


def _insert_item(items: collections.OrderedDict[Key, Value], key: Key, value: Value, max_count: int) -> None:
    items[key] = value
    items.move_to_end(key)
    if len(items) > max_count:
        items.popitem(last=False)


class ResultCache:
    def __init__(
        self,
        evaluator: Evaluator,
        evaluate_query: Callable[[DeltaQuery | TaskQuery], Awaitable[Result]],
        hosts: Sequence[Address],
        machine_index: int,
        outcome_counts: MutableSequence[int],
    ) -> None:
        self._evaluator, self._evaluate_query, self._outcome_counts = evaluator, evaluate_query, outcome_counts
        self._hosts, self._machine_index = hosts, machine_index
        self._delta_results = collections.OrderedDict[DeltaQuery, DeltaResult]()
        self._task_queries = collections.OrderedDict[bytes, TaskQuery]()
        self._task_results = collections.OrderedDict[bytes, TaskResult]()
        self._running: dict[Hashable, asyncio.Task[Result]] = {}
        self._idle_connections: list[list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = [[] for _ in hosts]

    async def serve_node(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await self._serve_queries(Query, reader, writer)

    async def serve_machine(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await self._serve_queries(TaskQuery, reader, writer)

    async def _serve_queries(self, query_type: Any, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while True:
                writer.write(encode_frame(await self._get_result(await read_frame(reader, query_type))))

    async def _get_result(self, request: Query) -> Result:
        if isinstance(request, DeltaQuery):
            if (result := self._delta_results.get(request)) and result.checkpoint in self._evaluator.checkpoints:
                return result
            return await self._run_once(request, self._apply_delta, request)
        query = request.query if isinstance(request, HomeQuery) else request
        _insert_item(self._task_queries, digest := query.digest, query, MAX_TASK_COUNT)
        if digest in self._task_results:
            return self._task_results[digest]
        homes = list_home_machines(query.group, max(1, len(self._hosts)))
        if isinstance(request, HomeQuery) and self._machine_index not in homes:
            return await self._run_once(request, self._fetch_from_homes, query, homes)
        return await self._run_once(query, self._compute_update, query)

    def _run_once(
        self, key: Hashable, function: Callable[..., Coroutine[None, None, Result]], *arguments: object
    ) -> asyncio.Task[Result]:
        """Concurrent calls with one `key` share one task."""
        if key not in self._running:
            self._running[key] = asyncio.create_task(function(*arguments))
            self._running[key].add_done_callback(functools.partial(self._running.pop, key))
        return self._running[key]

    async def _apply_delta(self, query: DeltaQuery) -> Result:
        if isinstance(result := await self._evaluate_query(query), DeltaResult):
            _insert_item(self._delta_results, query, result, CHECKPOINT_COUNT)
        return result

    async def _compute_update(self, query: TaskQuery) -> Result:
        if query.previous and query.previous not in self._evaluator.residuals:
            if (previous := self._task_queries.get(query.previous)) is None:
                return None
            if not isinstance(result := await self._run_once(previous, self._compute_update, previous), TaskResult):
                return result
        deadline = time.monotonic() + HOME_TIMEOUT_SECONDS
        while query.base not in self._evaluator.checkpoints and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return self._record_result(query, await self._evaluate_query(query), Outcome.COMPUTED)

    async def _fetch_from_homes(self, query: TaskQuery, homes: list[int]) -> Result:
        """Ask all `homes`, so that each of them keeps the group's residual, and take the first result."""
        replies = [self._run_once((home, query), self._fetch_result, query, home) for home in homes]
        for reply in asyncio.as_completed(replies):
            if isinstance(result := await reply, TaskResult):
                return self._record_result(query, result, Outcome.FETCHED)
        self._outcome_counts[Outcome.MISSED] += 1
        return None

    async def _fetch_result(self, query: TaskQuery, home: int) -> Result:
        idle_connections = self._idle_connections[home]
        with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
            async with asyncio.timeout(HOME_TIMEOUT_SECONDS):
                reader, writer = (
                    idle_connections.pop() if idle_connections else await asyncio.open_connection(*self._hosts[home])
                )
                cleanup.callback(writer.close)
                writer.write(encode_frame(query))
                result: Result = await read_frame(reader, Result)
            cleanup.pop_all()
            idle_connections.append((reader, writer))
            return result
        return None

    def _record_result(self, query: TaskQuery, result: Result, outcome: Outcome) -> Result:
        if isinstance(result, TaskResult):
            self._outcome_counts[outcome] += 1
            _insert_item(self._task_results, query.digest, result, MAX_TASK_COUNT)
        return result
