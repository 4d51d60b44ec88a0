"""Run one node until Ctrl-C or SIGTERM, then leave the mesh. The first start needs --ticket or --genesis."""

import argparse
import asyncio
import contextlib
import dataclasses
import logging
import queue
from collections.abc import Callable, Iterator
from logging.handlers import QueueHandler, QueueListener

from loom_mesh.api.status import NodeStatus
from loom_mesh.cli.formatting import escape_text
from loom_mesh.cli.node_files import (
    add_node_options,
    check_admission,
    create_node_options,
    list_bootstrap_peers,
    read_run_files,
    store_run_files,
)
from loom_mesh.cli.options import add_training_options, parse_rate, parse_socket_address
from loom_mesh.cli.status import ACTIVE_PHASES, describe_phase
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.network.udp import format_address
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.key_file import read_key_file
from loom_mesh.node.options import DEFAULT_API_ADDRESS

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 1.0
MAX_QUEUED_LINE_COUNT = 10_000  # Later lines are dropped; the event log still has their facts.


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser)
    add_training_options(parser)
    parser.add_argument(
        "--api",
        type=parse_socket_address,
        default=DEFAULT_API_ADDRESS,
        metavar="HOST:PORT",
        help=f"address of the HTTP API and dashboard (default: {format_address(DEFAULT_API_ADDRESS)})",
    )
    parser.add_argument("--no-api", dest="api", action="store_const", const=None, help="serve no HTTP API")
    parser.add_argument("--uplink", type=parse_rate, metavar="RATE", help="such as 20Mbit (default: the run's rate)")
    parser.add_argument(
        "--cpu-share", type=float, default=1.0, metavar="SHARE", help="share of the time to train, up to 1"
    )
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
    with log_in_background(logging.DEBUG if arguments.verbose else logging.INFO):
        return _run_node(arguments)


def _run_node(arguments: argparse.Namespace) -> int:
    directory = DataDirectory(arguments.data_directory.absolute())
    key = NodeKey(read_key_file(directory.key_path))
    with directory.hold_lock():
        files = read_run_files(arguments, directory)
        if files is None:
            raise ValueError(f"{directory.path} holds no run yet; pass --ticket FILE or --genesis FILE")
        check_admission(files, key)
        options = dataclasses.replace(
            create_node_options(arguments, directory, key),
            bootstrap_peers=list_bootstrap_peers(files, arguments.peer),
            api_address=arguments.api,
            uplink_bits_per_second=arguments.uplink,
            cpu_share=arguments.cpu_share,
            thread_count=arguments.threads,
            device=arguments.device,
            data_location=arguments.training_data,
        )
        store_run_files(files, directory)
    logger.info("run %s, id %s", escape_text(files.genesis.config.name), files.genesis.run_id.hex())
    logger.info("secret key: %s", directory.key_path)
    logger.info("loading the data and the chain, and running the self-test")

    from loom_mesh.node.runtime import NodeComponents, run_node

    progress = ProgressLog(key.transport_key)
    components = NodeComponents(
        on_event=progress.log_event, on_started=lambda core: progress.poll_status(core.get_status)
    )
    run_node(options, components)
    logger.info("stopped")
    return 0


class ProgressLog:
    """Logs each fact about a node's progress when it first appears."""

    def __init__(self, transport_key: bytes) -> None:
        self._transport_key = transport_key
        self._logged_keys: set[object] = set()

    def log_event(self, name: str, fields: dict[str, object]) -> None:
        if name == "started":
            advertised = fields["advertised_address"]
            reachability = f"peer address {self._transport_key.hex()}@{advertised}" if advertised else "outbound-only"
            logger.info("listening on UDP %s, %s", fields["listen_address"], reachability)
            if advertised and str(advertised).rpartition(":")[2] != str(fields["listen_address"]).rpartition(":")[2]:
                logger.warning("the ports differ: unless a router forwards %s here, fix --advertise", advertised)
            logger.info("dashboard: %s", fields["api_url"] or "disabled")

    def poll_status(self, get_status: Callable[[], NodeStatus]) -> None:
        self.log_status(get_status())
        asyncio.get_running_loop().call_later(POLL_INTERVAL_SECONDS, self.poll_status, get_status)

    def log_status(self, status: NodeStatus) -> None:
        phase = "active" if status.phase in ACTIVE_PHASES else status.phase
        summary = (
            f"epoch {status.finalized_epoch} {status.finalized_hash[:12]}: {describe_phase(status)}; "
            f"{status.registry_size} nodes; credited updates: {status.credit}"
        )
        notices = [
            f"AUDIT ALARM: a merged update of epoch {epoch} failed replay" for epoch in status.audit_alarm_epochs
        ]
        notices += [f"stalled: {status.stall_reason}"] if status.stall_reason else []
        lines: dict[object, str] = {
            (status.finalized_epoch, phase, phase == "syncing" and status.sync_target_epoch): summary
        }
        lines.update((notice, notice) for notice in notices)
        if phase == "active":  # A reason is logged once while it persists.
            refusals = sorted(status.credit_refusals.items())
            lines.update((reason, f"no credit for epoch {epoch}: {reason}") for epoch, reason in refusals)
        for line_key, line in lines.items():
            if line_key not in self._logged_keys:
                logger.info("%s", line)
        self._logged_keys = set(lines)
