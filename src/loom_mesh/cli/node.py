"""Run one node until Ctrl-C or SIGTERM. The first start needs --invitation, --ticket, --genesis or --observe."""

import argparse
import contextlib
import dataclasses
import datetime
import errno
import gc
import logging
import math
import queue
import time
from collections.abc import Callable, Iterator
from logging.handlers import QueueHandler, QueueListener

from loom_mesh.api.status import ACTIVE_PHASES, NodeStatus, describe_loss
from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli.data_locations import store_data_locations
from loom_mesh.cli.formatting import escape_text, format_bytes
from loom_mesh.cli.genesis_option import omit_earlier_genesis
from loom_mesh.cli.interruptions import interrupt_unless_ignored, is_interruption
from loom_mesh.cli.invitation_line import (
    add_invitation_options,
    omit_deleted_inputs,
    read_invitation,
    redeem_invitation,
)
from loom_mesh.cli.node_files import (
    add_node_options,
    add_process_options,
    check_admission,
    create_node_options,
    list_bootstrap_peers,
    read_run_files,
    store_member_address,
    store_run_files,
)
from loom_mesh.cli.observe import add_observer_options, observe_run
from loom_mesh.cli.options import (
    add_cpu_share_option,
    add_training_options,
    parse_byte_count,
    parse_index,
    parse_rate,
    parse_socket_address,
)
from loom_mesh.cli.status import list_alerts
from loom_mesh.cli.takeover import find_later_executable, replace_process
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.exact.backends import explain_unused_gpu, release_device_memory, resolve_device
from loom_mesh.network.udp import format_address
from loom_mesh.node.data_directory import DataDirectory, publish_file
from loom_mesh.node.disk_reserve import create_reserve, is_disk_full
from loom_mesh.node.first_start import transfer_generated_log
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.options import DEFAULT_API_ADDRESS, NodeOptions
from loom_mesh.node.participation import DepartureReserves, Participation, compute_departure_reserves, parse_hour_ranges
from loom_mesh.storage.interface import StorageError

logger = logging.getLogger(__name__)

PAUSE_POLL_SECONDS = 1.0
MIRROR_LOG_INTERVAL_SECONDS = 5.0
LEAVE_EPOCH_COUNT = 16  # Traffic caps reserved for a departure that is not deferred, up to half of the daily limit.
MIN_DAILY_EPOCH_COUNT = 8  # The smallest daily limit, in traffic caps.
MAX_QUEUED_LINE_COUNT = 10_000  # Later lines are dropped; the event log still has their facts.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)
    add_invitation_options(parser)
    add_observer_options(parser)
    add_training_options(parser)
    parser.add_argument(
        "--api",
        type=parse_socket_address,
        default=DEFAULT_API_ADDRESS,
        metavar="HOST:PORT",
        help=f"address of the HTTP API and dashboard (default: {format_address(DEFAULT_API_ADDRESS)})",
    )
    parser.add_argument("--no-api", dest="api", action="store_const", const=None, help="serve no HTTP API")
    parser.add_argument(
        "--uplink", type=parse_rate, metavar="RATE", help="such as 20Mbit (default: up to twice the run's rate)"
    )
    add_cpu_share_option(parser)
    parser.add_argument("--hours", metavar="RANGES", help="take part only at these local times, such as 22:00-07:00")
    parser.add_argument(
        "--daily-traffic",
        type=parse_byte_count,
        metavar="SIZE",
        help="most bytes sent plus received a day, such as 50GB",
    )
    parser.add_argument(
        "--loss-interval",
        type=parse_index,
        default=8,
        metavar="EPOCHS",
        help="between two evaluations of the validation loss; 0 for none (default: %(default)s)",
    )
    parser.add_argument(
        "--weights-from",
        metavar="LOCATION",
        help="URL or directory with the output of `loom publish`; the node verifies it, and falls back to its peers",
    )
    parser.add_argument("--keep-history", action="store_true", help="fetch and keep every old epoch")
    parser.add_argument("--verbose", action="store_true", help="log every protocol event")


@contextlib.contextmanager
def log_in_background(level: int) -> Iterator[None]:
    """Write the log from a thread, so that a terminal or pipe that accepts no output cannot block the node."""
    records: queue.Queue[logging.LogRecord] = queue.Queue()
    handler, listener = QueueHandler(records), QueueListener(records, logging.StreamHandler())
    handler.setFormatter(logging.Formatter("%(asctime)s %(message)s", "%H:%M:%S"))
    handler.addFilter(lambda record: records.qsize() < MAX_QUEUED_LINE_COUNT)
    logging.getLogger().addHandler(handler)
    logging.getLogger("loom_mesh").setLevel(level)
    logging.captureWarnings(True)
    listener.start()
    try:
        yield
    finally:
        logging.getLogger().removeHandler(handler)
        listener.stop()


def run_command(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory.absolute())
    while not (executable := find_later_executable(directory)):
        with (
            log_in_background(logging.DEBUG if arguments.verbose else logging.INFO),
            interrupt_unless_ignored("SIGHUP", ignores_repeats=True),  # One closed terminal can send it twice.
        ):
            if arguments.observe:
                with _accept_interruption():
                    observe_run(arguments, directory, ProgressLog(b"").log_status)
                logger.info("stopped")
                return 0
            if not _run_node(arguments, directory):
                return 0
    return replace_process(executable, arguments.command_line)


@contextlib.contextmanager
def _accept_interruption() -> Iterator[None]:
    """A signal during a pause or the start is a regular stop too."""
    try:
        yield
    except (KeyboardInterrupt, Exception) as error:
        if not is_interruption(error):
            raise


def _run_node(arguments: argparse.Namespace, directory: DataDirectory) -> bool:
    """Return whether an upgrade has handed `directory` to the staged release."""
    if arguments.trusted_checkpoint:
        raise ValueError("--trusted-checkpoint needs --observe; a member's ticket or invitation holds its checkpoint")
    omit_deleted_inputs(arguments, directory)
    invitation = read_invitation(arguments, directory)
    key = NodeKey(read_key_file(directory.key_path))
    hour_ranges = () if arguments.hours is None else parse_hour_ranges(arguments.hours)
    participation = Participation(hour_ranges, arguments.daily_traffic, directory.path / "traffic.json")
    with directory.hold_lock():
        if directory.active_release_path.exists() and directory.genesis_path.exists():
            from loom_mesh.cli.migration.upgrade import complete_upgrade

            complete_upgrade(directory, key, argparse.Namespace(**vars(arguments) | {"genesis": None, "run_id": None}))
            omit_earlier_genesis(arguments, directory.read_genesis_header())
        files = read_run_files(arguments, directory)
        files = redeem_invitation(invitation, key, files) if invitation else files
        if files is None:
            raise ValueError(
                f"{directory.path} holds no run yet; pass --ticket FILE or --genesis FILE, or --invitation LINE"
            )
        check_admission(files, key)
        peers = list_bootstrap_peers(files, arguments.peer, has_started=directory.event_log_path.exists())
        options = dataclasses.replace(create_node_options(arguments, directory, key), bootstrap_peers=peers)
        options = add_process_options(options, arguments)
        transfer_generated_log(directory, files.genesis)
        store_run_files(files, directory)
        if options.advertised_address:
            store_member_address(directory, options.advertised_address)
    logger.info("run %s, id %s", escape_text(files.genesis.config.name), files.genesis.run_id.hex())
    logger.info("secret key: %s", directory.key_path)
    if arguments.device == "auto" and (explanation := explain_unused_gpu()):
        logger.warning("%s", explanation)
    cap_bytes, limit_bytes = files.genesis.plan.traffic_cap_bytes, arguments.daily_traffic or math.inf
    if limit_bytes < (min_limit_bytes := MIN_DAILY_EPOCH_COUNT * cap_bytes):
        raise ValueError(f"--daily-traffic must be at least {format_bytes(min_limit_bytes)} for this run")
    reserve_bytes = int(min(LEAVE_EPOCH_COUNT * cap_bytes, limit_bytes / 2))

    def store_options(_: object) -> None:
        if arguments.training_data:
            store_data_locations(directory, arguments.training_data)

    now = datetime.datetime.now()
    reserves = compute_departure_reserves(reserve_bytes, cap_bytes, participation.get_max_registry_size(now))
    if participation.explain_pause(now, reserves.handover_bytes) and not directory.data_locations_path.exists():
        store_options(None)  # A service may take over before the pause ends.
    with _accept_interruption():
        progress = ProgressLog(key.transport_key)
        if _run_when_allowed(options, participation, reserve_bytes, cap_bytes, progress, store_options, files.genesis):
            logger.info("starting the staged release")
            return True
    logger.info("stopped")
    return False


def _check_memory(genesis: Genesis, device: str, has_started: bool) -> None:
    """A member's restart only warns, since the shortage may be brief, and the mesh counts on its votes."""
    from loom_mesh.cli import resources

    is_sufficient, text = resources.check_memory(genesis, resolve_device(device))
    if not is_sufficient:
        message = f"too little memory for this run: {text}; {resources.MEMORY_REMEDY}"
        if not has_started:
            raise ValueError(message)
        logger.warning("%s", message)


def _run_when_allowed(
    options: NodeOptions,
    participation: Participation,
    reserve_bytes: int,
    cap_bytes: int,
    progress: "ProgressLog",
    on_started: Callable[[object], None],
    genesis: Genesis,
) -> bool:
    """Run the node, and leave the mesh for each pause of `participation`. Return whether an upgrade stopped it."""
    from loom_mesh.node.runtime import NodeComponents, StopReason, run_node

    directory = DataDirectory(options.data_directory)

    def explain_full_disk() -> str | None:
        path = next(filter(is_disk_full, (directory.path, directory.store_path)), None)
        return f"the disk of {path} is full; the node starts once it has free space" if path else None

    def compute_reserves(now: datetime.datetime) -> DepartureReserves:
        return compute_departure_reserves(reserve_bytes, cap_bytes, participation.get_max_registry_size(now))

    def explain_pause() -> str | None:
        return participation.explain_pause(now := datetime.datetime.now(), compute_reserves(now).handover_bytes)

    def inspect_status(status: NodeStatus) -> bool:
        progress.log_status(status)
        participation.record_traffic(status.sent_bytes + status.received_bytes, now := datetime.datetime.now())
        if status.phase != "syncing":
            participation.record_registry_size(status.registry_size, now)
        return explain_pause() is not None

    def is_traffic_exhausted(total_bytes: int) -> bool:
        participation.record_traffic(total_bytes, now := datetime.datetime.now())
        return participation.is_traffic_exhausted(now, compute_reserves(now).stop_bytes)

    def is_deregistration_due() -> bool:
        now = datetime.datetime.now()
        return participation.is_traffic_exhausted(now, compute_reserves(now).deregistration_bytes)

    components = NodeComponents(
        on_event=progress.log_event,
        on_started=on_started,
        inspect_status=inspect_status,
        is_traffic_exhausted=is_traffic_exhausted,
        is_deregistration_due=is_deregistration_due,
    )
    while True:
        _wait_while_paused(directory, explain_pause)
        _check_memory(genesis, options.device, has_started=directory.event_log_path.exists())
        create_reserve(directory.reserve_path)
        logger.info("loading the data and the chain, and running the self-test")
        try:
            if (reason := run_node(options, components)) is not StopReason.STATUS:
                return reason is StopReason.UPGRADE
        except OSError as error:
            if not ((isinstance(error, StorageError) or error.errno == errno.ENOSPC) and explain_full_disk()):
                raise
            logger.warning("%s", error)
            if directory.reserve_path.exists():
                directory.reserve_path.unlink()
            else:
                _wait_while_paused(directory, explain_full_disk)
        finally:
            participation.save_traffic()


def _wait_while_paused(directory: DataDirectory, explain_pause: Callable[[], str | None]) -> None:
    with directory.hold_lock():
        for path in (directory.runtime_info_path, directory.pause_reason_path):  # A killed node leaves them behind.
            with contextlib.suppress(OSError):
                path.unlink()
        while reason := explain_pause():
            with publish_file(directory.pause_reason_path, reason.encode()):
                logger.info("paused: %s", reason)
                gc.collect()
                release_device_memory()
                while explain_pause() == reason:
                    time.sleep(PAUSE_POLL_SECONDS)


class ProgressLog:
    """Logs each fact about a node's progress when it first appears."""

    def __init__(self, transport_key: bytes) -> None:
        self._transport_key = transport_key
        self._logged_keys: set[object] = set()
        self._mirror_log_time = -math.inf
        self._refusal_epoch, self._refusal_reason = 0, ""

    def log_event(self, name: str, fields: dict[str, object]) -> None:
        if name == "admission_refused":
            logger.warning("this node cannot join: %s; ask the run's operator", fields["reason"])
        if name == "mirror_failed":
            logger.warning("--weights-from failed, so peers supply the weights: %s", escape_text(str(fields["reason"])))
        if name == "snapshot_selected":
            logger.info("downloading the weights of epoch %s", fields["epoch"])
        if name == "mirror_progress" and (fields["percent"] == 100 or time.monotonic() >= self._mirror_log_time):
            self._mirror_log_time = time.monotonic() + MIRROR_LOG_INTERVAL_SECONDS
            logger.info("--weights-from: %s%% of epoch %s is verified and stored", fields["percent"], fields["epoch"])
        if name == "started":
            advertised = fields["advertised_address"]
            reachability = (
                f"peer address {self._transport_key.hex()}@{advertised}" if advertised else "no address advertised"
            )
            logger.info("listening on UDP %s, %s", fields["listen_address"], reachability)
            if advertised and str(advertised).rpartition(":")[2] != str(fields["listen_address"]).rpartition(":")[2]:
                logger.warning("the ports differ: unless a router forwards %s here, fix --advertise", advertised)
            logger.info("dashboard: %s", fields["api_url"] or "disabled")

    def log_status(self, status: NodeStatus) -> None:
        phase = "active" if status.phase in ACTIVE_PHASES else status.phase
        summary = (
            f"epoch {status.finalized_epoch} {status.finalized_hash[:12]}: {status.activity}; "
            f"{status.registry_size} nodes"
            + ("" if status.is_observer else f"; credited updates: {status.credit}")
            + (f"; loss {loss}" if (loss := describe_loss(status.training)) else "")
        )
        notices = [f"{label}: {text}" for label, text in list_alerts(status)]
        notices += [f"stalled: {status.stall_reason}"] if status.stall_reason else []
        lines: dict[object, str] = {
            (status.finalized_epoch, phase, phase == "syncing" and status.sync_target_epoch): summary
        }
        lines.update((notice, notice) for notice in notices)
        for line_key, line in lines.items():
            if line_key not in self._logged_keys:
                logger.info("%s", line)
        self._logged_keys = set(lines)
        if phase == "active":
            self._log_refusal(*max(status.credit_refusals.items(), default=(0, "")))

    def _log_refusal(self, epoch: int, reason: str) -> None:
        """A reason is logged once while it persists. A late credit uncovers earlier epochs, which are not repeated."""
        if epoch > self._refusal_epoch and reason != self._refusal_reason:
            logger.info("no credit for epoch %s: %s", epoch, reason)
        self._refusal_epoch, self._refusal_reason = max(epoch, self._refusal_epoch), reason
