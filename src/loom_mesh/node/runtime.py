"""Runs one node as a process: the core on an asyncio event loop, with a UDP socket, a disk and job threads."""

import asyncio
import contextlib
import logging
import os
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from typing import Any, cast

from loom_mesh.api.checkpoint_mirror import open_mirror
from loom_mesh.api.monitor import Monitor
from loom_mesh.api.server import serve_api
from loom_mesh.api.status import NodeStatus
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.admission import Ticket
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.planner import create_epoch_settings
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.errors import ChainError, MissingRecordError
from loom_mesh.learning.data.config import DataError, DataUnavailableError, find_temporary_outage
from loom_mesh.learning.interface import Learner
from loom_mesh.network.endpoint import Endpoint
from loom_mesh.network.interface import Address, Priority
from loom_mesh.network.record_transfer import is_record_request
from loom_mesh.network.udp import UdpSocket, format_address
from loom_mesh.node.addresses import (
    bind_socket,
    follow_host_names,
    list_resolved_peers,
    select_advertised_address,
    select_listen_address,
)
from loom_mesh.node.clock import SuspendAwareClock
from loom_mesh.node.core import NodeCore
from loom_mesh.node.data_directory import DataDirectory, RuntimeInfo
from loom_mesh.node.environment import Environment, NodeSettings, create_transport_limits
from loom_mesh.node.event_log import EventLog
from loom_mesh.node.first_start import use_vote_log
from loom_mesh.node.garbage_collector import GarbageCollector
from loom_mesh.node.identity import bind_store, find_genesis_member, read_genesis, read_ticket, select_name
from loom_mesh.node.jobs import ThreadJobRunner
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.known_mesh import KnownMeshWriter, add_known_peers, read_known_mesh
from loom_mesh.node.network_setup import create_address_book, read_network_state, start_endpoint
from loom_mesh.node.options import NodeOptions
from loom_mesh.node.retired_archives import open_retired_archives
from loom_mesh.node.steering_inputs import SteeringInputs
from loom_mesh.node.stop_signals import handle_stop_signals
from loom_mesh.node.upgrade_proofs import UpgradeProofs
from loom_mesh.node.upgrade_records import RecordPeers, UpgradeRecordServer
from loom_mesh.node.upgrade_watcher import UpgradeWatcher
from loom_mesh.storage.disk import CorruptStoreError, DiskStore
from loom_mesh.stored_runs.interface import ReplayOptions

logger = logging.getLogger(__name__)

_WAIT_LOG_INTERVAL_SECONDS = 2.0
_LEAVE_TIMEOUT_SECONDS = 3.0
_MIRROR_RETRY_SECONDS = 5.0
_JOB_EXIT_TIMEOUT_SECONDS = 5.0
_REOPEN_DELAY_SECONDS = 1.0
_STATUS_INTERVAL_SECONDS = 1.0
_STATISTICS_INTERVAL_EPOCHS = 16
_GIL_SWITCH_SECONDS = 0.0005  # After each system call, the event loop may wait this long for a job's thread.


class StopReason(Enum):
    SIGNAL = "signal"
    STATUS = "status"  # `NodeComponents.inspect_status` asked for the stop, and no signal followed.
    UPGRADE = "upgrade"  # The directory belongs to the staged release. The node has not left the mesh.


@dataclass(frozen=True)
class NodeComponents:
    """The parts of a node that a caller can supply or observe. Callbacks run on the event loop."""

    rules: ChainRules | None = None  # By default built from the data directory's genesis.
    learner: Learner | None = None  # By default built for the chosen device, after its self-test.
    create_core: Callable[[NodeSettings, Environment], NodeCore] = NodeCore
    create_socket: Callable[[Address], UdpSocket] = UdpSocket
    create_endpoint: type[Endpoint] = Endpoint
    get_wall_time: Callable[[], float] = time.time
    on_event: Callable[[str, dict[str, object]], object] = lambda name, fields: None
    on_started: Callable[[NodeCore], object] = lambda core: None
    # Receives the status every second, and at the end. If it returns True, the node leaves the mesh.
    inspect_status: Callable[[NodeStatus], bool] | None = None
    # Receives the bytes sent and received so far, while the node leaves. If it returns True, the node stops at once.
    is_traffic_exhausted: Callable[[int], bool] = lambda total_bytes: False
    # Called after `is_traffic_exhausted`. If it returns True, the node departs before its handover has ended.
    is_deregistration_due: Callable[[], bool] = lambda: False


def run_node(options: NodeOptions, components: NodeComponents | None = None) -> StopReason:
    """Run a node in the main thread until SIGTERM or SIGINT, then leave the mesh.

    An exception in the core or in a job stops the node and is raised here. Its state on disk stays valid.
    """
    components = components or NodeComponents()
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    directory = DataDirectory(options.data_directory)
    with directory.hold_lock():
        key = NodeKey(read_key_file(directory.key_path))
        rules = components.rules or ChainRules(read_genesis(directory))
        ticket = read_ticket(directory)
        pending_stop: StopReason | None = None  # Of a departure that a damaged store has interrupted.
        damaged_epochs: set[int] = set()  # A new core fetches their records again.
        while True:
            with directory.open_store() as store:
                bind_store(store, rules.genesis)
                process = _NodeProcess(options, components, directory, store, pending_stop)
                try:
                    with use_vote_log(directory, store):
                        return process.run_until_stopped(rules, key, ticket)
                except (CorruptStoreError, ChainError) as error:
                    if isinstance(error, MissingRecordError) and error.epoch not in damaged_epochs:
                        damaged_epochs.add(error.epoch)
                    elif pending_stop or not store.is_corrupt:
                        raise
                    pending_stop = process.get_requested_stop()
                    # Synced writes may be lost, so the core must derive its state from the disk again.
                    logger.warning("%s; reopening it", error)
                    delay_seconds = _REOPEN_DELAY_SECONDS
                except (DataError, DataUnavailableError) as error:
                    # A start can need the manifest, the initial weights and shared batches from a mirror.
                    if pending_stop or not (cause := find_temporary_outage(error)):
                        raise
                    delay_seconds = max(cause.retry_after_seconds, _MIRROR_RETRY_SECONDS)
                    logger.warning("%s; retrying in %.0f s", cause, delay_seconds)
            del process  # It holds a checkpoint.
            time.sleep(delay_seconds)


class _NodeProcess:
    def __init__(
        self,
        options: NodeOptions,
        components: NodeComponents,
        directory: DataDirectory,
        store: DiskStore,
        pending_stop: StopReason | None,
    ) -> None:
        self._known_mesh = read_known_mesh(directory)
        self._options = add_known_peers(options, self._known_mesh)
        self._components = components
        self._directory = directory
        self._store = store
        self._stop_requested, self._is_leaving = asyncio.Event(), False
        self._stop_reason = pending_stop or StopReason.STATUS
        if pending_stop:
            self._stop_requested.set()
        self._failure: BaseException | None = None
        self._has_logged_storage_error = False  # Since the last finalization.
        self._has_new_tip = asyncio.Event()
        self._garbage_collector: GarbageCollector
        self._event_log: EventLog
        self._endpoint: Endpoint
        self._core: NodeCore
        self._steering: SteeringInputs
        self._known_mesh_writer: KnownMeshWriter

    def run_until_stopped(self, rules: ChainRules, key: NodeKey, ticket: Ticket | None) -> StopReason:
        options, components = self._options, self._components
        member = find_genesis_member(rules.genesis, key)
        genesis_address = member.address if member else None
        with contextlib.ExitStack() as cleanup:
            retired_archives = open_retired_archives(self._directory, cleanup)
            # Windows' default loop cannot watch a socket for reading.
            runner = cleanup.enter_context(asyncio.Runner(loop_factory=asyncio.SelectorEventLoop))
            loop = runner.get_loop()
            loop.set_exception_handler(self._handle_exception)
            network_state = read_network_state(self._store)
            listen_address = select_listen_address(options, genesis_address)
            udp_socket = bind_socket(components.create_socket, listen_address, network_state.port)
            cleanup.callback(udp_socket.close)
            settings = NodeSettings(
                key,
                select_name(options, member, key),
                select_advertised_address(options, genesis_address, udp_socket.local_address),
                ticket,
                list_resolved_peers(options.bootstrap_peers),
                options.outbound_only,
                keeps_history=options.keeps_history,
                known_checkpoint=(known.epoch, known.block_hash) if (known := self._known_mesh) else None,
            )
            if settings.advertised_address:
                udp_socket.set_advertised_address(settings.advertised_address)
            learner = components.learner or self._create_learner(rules.genesis)
            self._garbage_collector = cleanup.enter_context(contextlib.closing(GarbageCollector()))
            self._event_log = cleanup.enter_context(contextlib.closing(EventLog(self._directory.event_log_path)))
            self._endpoint = components.create_endpoint(
                loop,
                create_address_book(settings, rules.genesis, network_state, lambda: self._core.ledger.state.peer_table),
                udp_socket,
                lambda peer, payload: self._core.handle_message(peer, payload),
                lambda prefix: self._core.find_transport_keys(prefix),
                create_transport_limits(rules.genesis.plan, options.uplink_bytes_per_second),
                wall_time=components.get_wall_time(),
            )
            cleanup.callback(self._endpoint.close)
            jobs = ThreadJobRunner(loop, options.cpu_share)
            cleanup.callback(jobs.close, _JOB_EXIT_TIMEOUT_SECONDS)
            clock = SuspendAwareClock(loop)
            environment = Environment(
                rules,
                learner,
                self._store,
                clock,
                self._endpoint,
                jobs,
                self._record_event,
                retired_archives=retired_archives,
                snapshot_mirror=open_mirror(options.weights_location, rules.genesis.run_id),
            )
            self._core = components.create_core(settings, environment)
            self._steering = SteeringInputs(self._core, self._directory.steering_path)
            self._known_mesh_writer = KnownMeshWriter(self._directory, environment, self._endpoint)
            runner.run(self._serve_peers(settings, environment, udp_socket))
            runner.close()  # This runs due callbacks once more, so it must precede the closing of what they use.
        if self._failure is not None:
            raise self._failure
        return self._stop_reason

    def get_requested_stop(self) -> StopReason | None:
        return self._stop_reason if self._is_leaving or self._stop_reason == StopReason.SIGNAL else None

    def _create_learner(self, genesis: Genesis) -> Learner:
        options, config = self._options, genesis.config
        machine = options.device, options.thread_count, self._directory.mirror_cache_path
        settings = create_epoch_settings(config, genesis.plan.exchange)
        return create_learner(config, options.data_location, *machine, settings=settings)

    async def _serve_peers(self, settings: NodeSettings, environment: Environment, udp_socket: UdpSocket) -> None:
        async with contextlib.AsyncExitStack() as cleanup:
            api_url, monitor = None, Monitor(self._core, environment.learner, self._core.survey_losses)
            await cleanup.enter_async_context(monitor.follow_tip(self._options.loss_interval_epochs, self._has_new_tip))
            if self._options.api_address is not None:
                options, cache_path = self._options, self._directory.mirror_cache_path
                replay_options = ReplayOptions(options.data_location, options.device, options.thread_count, cache_path)
                server = serve_api(monitor, self._options.api_address, replay_options)
                api_url = f"http://{format_address(await cleanup.enter_async_context(server))}"
            identity = settings.key.public_key.hex(), self._core.archive.rules.genesis.run_id.hex()
            info = RuntimeInfo(os.getpid(), format_address(udp_socket.local_address), api_url, *identity)
            cleanup.enter_context(self._directory.publish_runtime_info(info))
            cleanup.enter_context(handle_stop_signals(self._handle_signal, self._handle_hangup))
            advertised_address = settings.advertised_address and format_address(settings.advertised_address)
            addresses = {"listen_address": info.listen_address, "advertised_address": advertised_address}
            self._record_event("started", {"name": settings.name, "pid": info.pid, "api_url": api_url, **addresses})
            record_server = UpgradeRecordServer(self._directory, self._core, self._endpoint, udp_socket)
            record_peers = RecordPeers(self._endpoint, udp_socket)

            def receive_datagram(data: bytes, address: Address) -> None:
                if not is_record_request(data):
                    record_peers.sender_addresses.append(address)
                    self._endpoint.receive_datagram(data, address)
                elif not record_peers.handle_reply(data, address):
                    record_server.handle_request(data, address)

            udp_socket.start_receiving(asyncio.get_running_loop(), receive_datagram)
            start_endpoint(self._endpoint, settings, environment, udp_socket.local_address[1])
            cleanup.callback(asyncio.create_task(follow_host_names(self._options, self._endpoint)).cancel)
            cleanup.callback(self._core.cancel_jobs)
            watcher = UpgradeWatcher(self._directory, self._core, record_peers)
            proofs = UpgradeProofs(self._directory, self._core, self._endpoint.address_book, record_peers)
            cleanup.callback(asyncio.create_task(proofs.complete_records()).cancel)
            cleanup.callback((upgrade := asyncio.create_task(self._follow_upgrade(watcher))).cancel)
            self._core.start()
            self._components.on_started(self._core)
            if inspect_status := self._components.inspect_status:
                cleanup.callback(lambda: inspect_status(monitor.get_status()))
                while not (self._stop_requested.is_set() or inspect_status(monitor.get_status())):
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(self._stop_requested.wait(), _STATUS_INTERVAL_SECONDS)
            else:
                await self._stop_requested.wait()
            upgrade.cancel()
            if self._failure is None and self._stop_reason != StopReason.UPGRADE:
                await self._leave_mesh()
            self._record_event("stopped", {"error": self._failure and repr(self._failure)})

    async def _follow_upgrade(self, watcher: UpgradeWatcher) -> None:
        try:
            await watcher.wait_for_takeover()
        except Exception as error:
            self._stop_with_failure(error)
        if not self._stop_requested.is_set():
            self._stop_reason = StopReason.UPGRADE
            self._stop_requested.set()

    def _handle_signal(self) -> None:
        """Only a second signal ends a departure, also one that the schedule has started."""
        if self._stop_reason == StopReason.SIGNAL:
            self._stop_requested.set()
        self._handle_hangup()

    def _handle_hangup(self) -> None:
        """A closed terminal starts a departure, but never ends one."""
        self._stop_reason = StopReason.SIGNAL
        if not self._is_leaving:
            self._stop_requested.set()

    async def _leave_mesh(self) -> None:
        self._is_leaving = True
        self._core.leave_mesh()
        self._stop_requested.clear()
        if not self._core.has_left:
            logger.warning("leaving the mesh; this node votes until the chain has removed it. Signal again to stop now")
        await self._await_departure()

    async def _await_departure(self) -> None:
        logged_reason, log_time = None, time.monotonic() + _WAIT_LOG_INTERVAL_SECONDS
        while not (self._core.has_left or self._stop_requested.is_set()):
            if self._components.is_traffic_exhausted(self._endpoint.sent_bytes + self._endpoint.received_bytes):
                logger.warning("--daily-traffic is used up, so the departure is aborted; keep the data directory")
                return
            if self._components.is_deregistration_due():
                self._core.request_deregistration()
            if time.monotonic() >= log_time:
                reason = self._core.get_status().leave_wait_reason
                if reason and reason != logged_reason:
                    logger.warning("waiting to leave, because %s", reason)
                logged_reason, log_time = reason, time.monotonic() + _WAIT_LOG_INTERVAL_SECONDS
            await asyncio.sleep(0.02)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LEAVE_TIMEOUT_SECONDS):
                while self._endpoint.get_queued_bytes(Priority.GOSSIP):
                    await asyncio.sleep(0.02)
        if not (self._core.has_left or self._stop_requested.is_set()):  # It has finalized a further epoch meanwhile.
            await self._await_departure()

    def _record_event(self, name: str, fields: dict[str, object]) -> None:
        self._event_log.record_event(name, fields)
        logger.debug("%s %s", name, fields)
        if name == "storage_error" and not self._has_logged_storage_error:
            self._has_logged_storage_error = True
            logger.warning("%s; the node casts no vote until a retry succeeds", fields["reason"])
        if name == "handed_over" and not fields["holder_count"]:
            logger.warning("no remaining node has confirmed that it holds this node's epochs; keep the data directory")
        elif name == "handed_over" and fields["holder_count"] != fields["expected_count"]:
            logger.warning(
                "only %s of %s expected nodes confirm that they hold this node's epochs; keep the data directory",
                fields["holder_count"],
                fields["expected_count"],
            )
        if name == "late_proofs_kept":
            logger.warning("no remaining node has confirmed this node's late proofs of credit; keep the data directory")
        if name == "fork_detected":
            logger.warning("ALARM: epoch %s has two certified hashes: %s", fields["epoch"], fields["hashes"])
        self._components.on_event(name, fields)
        if self._store.is_corrupt:
            self._stop_with_failure(CorruptStoreError(f"the store in {self._store.directory} is damaged"))
        if name == "finalized":
            self._handle_finalization(cast(int, fields["epoch"]))

    def _handle_finalization(self, epoch: int) -> None:
        asyncio.get_running_loop().call_soon(self._steering.handle_finalization)
        self._has_logged_storage_error = False
        if epoch == self._core.ledger.state.epoch:
            self._known_mesh_writer.record_state(self._core.tip.state)
        asyncio.get_running_loop().call_soon(self._garbage_collector.collect_if_due, epoch)
        self._has_new_tip.set()
        usage = {"cpu_seconds": time.process_time(), "loop_cpu_seconds": time.thread_time()}
        self._record_event("usage", {"epoch": epoch, **usage, "disk_seconds": self._store.write_seconds})
        if epoch % _STATISTICS_INTERVAL_EPOCHS == 0:
            self._record_event("transport", {"epoch": epoch, **self._endpoint.get_statistics()})

    def _handle_exception(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        # The core runs only in plain callbacks. Tasks and transports belong to the HTTP API, which is not essential.
        if "handle" in context and "exception" in context:
            self._stop_with_failure(context["exception"])
        else:
            loop.default_exception_handler(context)

    def _stop_with_failure(self, error: BaseException) -> None:
        self._failure = self._failure or error
        self._endpoint.close()  # A core in an inconsistent state must send nothing more.
        self._stop_requested.set()
