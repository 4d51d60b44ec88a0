"""Runs a machine's `ResultCache` and its workers in processes of their own, which no fault pauses or kills."""

import asyncio
import contextlib
import math
import os
import shutil
import socket
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from multiprocessing.sharedctypes import RawArray
from pathlib import Path
from typing import Any, cast

from loom_mesh.learning.interface import Learner
from loom_mesh.network.interface import Address
from loom_mesh.testbed.cluster.sharing.cache import HOME_COUNT, Outcome, ResultCache
from loom_mesh.testbed.cluster.sharing.evaluator import Evaluator
from loom_mesh.testbed.cluster.sharing.queries import DeltaQuery, Result, TaskQuery
from loom_mesh.testbed.emulation.processes import fork_process, open_fork_pool

RESIDUALS_PER_GROUP = 8  # Members that started their replay at different epochs have different residuals.
MIN_RESIDUAL_COUNT = 64
DELTA_WORKER_COUNT = 2
CLEANUP_INTERVAL_SECONDS = 1.0
NICENESS = -10  # Many nodes wait for each result.
BACKLOG = 4096


class ResultService:
    """Create it before the nodes are forked. The other `hosts` reach it through `listener`."""

    def __init__(
        self,
        learner: Learner,
        chunk_bytes: int,
        directory: Path,
        group_count: int,
        worker_count: int,
        hosts: Sequence[Address] = (),
        machine_index: int = 0,
        listener: socket.socket | None = None,
    ) -> None:
        home_group_count = min(group_count, math.ceil(HOME_COUNT * group_count / max(1, len(hosts))))
        residual_count = MIN_RESIDUAL_COUNT + RESIDUALS_PER_GROUP * home_group_count
        self.evaluator = Evaluator(learner, chunk_bytes, directory, residual_count)
        self.outcome_counts = cast(list[int], RawArray("q", len(Outcome)))
        self._worker_count = min(worker_count, 2 * home_group_count)
        self._hosts, self._machine_index, self._machine_socket = hosts, machine_index, listener
        with contextlib.ExitStack() as resources, contextlib.ExitStack() as sockets:
            resources.callback(shutil.rmtree, directory, ignore_errors=True)
            # Unlike an abstract socket, a path is reachable from every network namespace. It must be short.
            self.socket_path = f"{resources.enter_context(tempfile.TemporaryDirectory())}/results"
            self._node_socket = sockets.enter_context(socket.socket(socket.AF_UNIX))
            self._node_socket.bind(self.socket_path)
            self._node_socket.listen(BACKLOG)
            self.process = fork_process(self._run_service, has_children=True)
            resources.callback(self.process.join)
            resources.callback(self.process.kill)
            self._resources = resources.pop_all()

    def close(self) -> None:
        self._resources.close()

    def _run_service(self) -> None:
        with contextlib.suppress(PermissionError):
            os.nice(NICENESS)
        with (
            open_fork_pool(self.evaluator, DELTA_WORKER_COUNT) as submit_delta,
            open_fork_pool(self.evaluator, self._worker_count) as submit_task,
        ):
            for submit in submit_delta, submit_task:  # The first call forks the workers, which must hold no connection.
                submit(id).result()
            asyncio.run(self._serve_queries(submit_delta, submit_task))

    async def _serve_queries(
        self, submit_delta: Callable[..., Future[Any]], submit_task: Callable[..., Future[Any]]
    ) -> None:
        def evaluate_query(query: DeltaQuery | TaskQuery) -> asyncio.Future[Result]:
            submit = submit_delta if isinstance(query, DeltaQuery) else submit_task
            return asyncio.wrap_future(submit(Evaluator.evaluate_query, query))

        cache = ResultCache(self.evaluator, evaluate_query, self._hosts, self._machine_index, self.outcome_counts)
        await asyncio.start_unix_server(cache.serve_node, sock=self._node_socket, backlog=BACKLOG)
        if self._machine_socket:
            await asyncio.start_server(cache.serve_machine, sock=self._machine_socket, backlog=BACKLOG)
        while True:
            await asyncio.sleep(CLEANUP_INTERVAL_SECONDS)
            self.evaluator.checkpoints.delete_unused_files()
            self.evaluator.residuals.delete_unused_files()
