"""Runs an observer as a process: the API on an event loop, and threads that poll and download."""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections.abc import Callable, Sequence

from loom_mesh.api.monitor import Monitor
from loom_mesh.api.server import serve_api
from loom_mesh.api.status import NodeStatus
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.summaries import summarize_genesis
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.transition import ChainRules
from loom_mesh.learning.interface import Learner
from loom_mesh.network.interface import Address
from loom_mesh.network.udp import format_address
from loom_mesh.node.data_directory import DataDirectory, RuntimeInfo
from loom_mesh.node.first_start import mark_keyless_store
from loom_mesh.node.identity import bind_store
from loom_mesh.node.options import NodeOptions
from loom_mesh.node.stop_signals import handle_stop_signals
from loom_mesh.observer.follower import Follower
from loom_mesh.observer.loss_check import LossCheck
from loom_mesh.observer.replica import Replica
from loom_mesh.observer.sources import Source
from loom_mesh.storage.archive import Archive
from loom_mesh.storage.disk import CorruptStoreError, DiskStore
from loom_mesh.stored_runs.interface import TrustedCheckpoint

logger = logging.getLogger(__name__)

_STATUS_INTERVAL_SECONDS = 1.0
_THREAD_EXIT_TIMEOUT_SECONDS = 2.0  # A thread may be waiting for a source. Each of its writes is atomic.


def create_follower(
    archive: Archive,
    learner: Learner,
    urls: Sequence[str],
    trusted_checkpoint: TrustedCheckpoint | None,
    options: NodeOptions,
) -> Follower:
    header = summarize_genesis(archive.rules.genesis)
    names = ["the source"] if len(urls) == 1 else [f"source {index + 1}" for index in range(len(urls))]
    sources = [Source(url, name, archive.rules, header) for url, name in zip(urls, names, strict=True)]
    replica = Replica(archive, learner, options.data_directory, trusted_checkpoint, options.keeps_history)
    return Follower(replica, sources, options.keeps_history, options.loss_interval_epochs)


def serve_observer_api(
    monitor: Monitor, follower: Follower, address: Address
) -> contextlib.AbstractAsyncContextManager[Address]:
    return serve_api(monitor, address, None, follower.is_trusted, follower.old_weights.download_distant_tip)


def run_observer(
    genesis: Genesis,
    urls: Sequence[str],
    trusted_checkpoint: TrustedCheckpoint | None,
    options: NodeOptions,
    inspect_status: Callable[[NodeStatus], None],
) -> None:
    """Run until SIGTERM or SIGINT. The caller holds the lock of the data directory."""
    directory = DataDirectory(options.data_directory)
    machine = options.device, options.thread_count, directory.mirror_cache_path
    learner = create_learner(genesis.config, options.data_location, *machine)
    with directory.open_store() as store:
        bind_store(store, genesis)
        follower = create_follower(Archive(ChainRules(genesis), store), learner, urls, trusted_checkpoint, options)
        mark_keyless_store(directory, store)
        monitor = Monitor(follower, learner, get_gap_end=lambda: follower.gap_end_epoch)
        asyncio.run(_serve_clients(monitor, follower, store, options, inspect_status))


async def _serve_clients(
    monitor: Monitor,
    follower: Follower,
    store: DiskStore,
    options: NodeOptions,
    inspect_status: Callable[[NodeStatus], None],
) -> None:
    stop_requested, failures = asyncio.Event(), list[Exception]()

    def run_loop(loop: Callable[[], None]) -> None:
        try:
            loop()
        except Exception as error:
            failures.append(error)

    def check_losses() -> None:
        loss_check = LossCheck(follower.sources, follower.old_weights)
        while not follower.stop_requested.wait(_STATUS_INTERVAL_SECONDS):
            adoption_epoch = follower.tip.state.controls.adoption_epoch
            if status.is_caught_up and (tip := loss_check.fetch_claimed_tip(status.training, adoption_epoch)):
                asyncio.run_coroutine_threadsafe(monitor.evaluate_old_tip(tip), event_loop).result()
                del tip

    def stop_threads() -> None:
        follower.request_stop()
        deadline = time.monotonic() + _THREAD_EXIT_TIMEOUT_SECONDS
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))

    status, event_loop = monitor.get_status(), asyncio.get_running_loop()
    loops = *follower.list_loops(), check_losses
    threads = [threading.Thread(target=run_loop, args=(loop,), daemon=True) for loop in loops]
    async with contextlib.AsyncExitStack() as cleanup:
        await cleanup.enter_async_context(monitor.follow_tip(options.loss_interval_epochs))
        api_url = None
        if options.api_address is not None:
            address = await cleanup.enter_async_context(serve_observer_api(monitor, follower, options.api_address))
            api_url = f"http://{format_address(address)}"
        logger.info("dashboard: %s", api_url or "disabled")
        info = RuntimeInfo(os.getpid(), "", api_url, "", follower.get_status().run_id)
        cleanup.enter_context(DataDirectory(options.data_directory).publish_runtime_info(info))
        cleanup.enter_context(handle_stop_signals(stop_requested.set))
        for thread in threads:
            thread.start()
        cleanup.callback(stop_threads)
        while not stop_requested.is_set():
            if failures:
                raise failures[0]
            if store.is_corrupt:
                raise CorruptStoreError(f"the store in {store.directory} is corrupt; a restart replaces it")
            inspect_status(status := monitor.get_status())
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop_requested.wait(), _STATUS_INTERVAL_SECONDS)
