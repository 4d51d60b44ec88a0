"""The option `--observe` of `loom node`."""

import argparse
import logging
import math
from collections import deque
from collections.abc import Callable

from loom_mesh.api.http_client import ApiError, DeadlineError, limit_request_time
from loom_mesh.api.status import NodeStatus
from loom_mesh.chain.genesis import Genesis
from loom_mesh.cli.data_locations import store_data_locations
from loom_mesh.cli.files import read_json, write_json
from loom_mesh.cli.formatting import escape_text
from loom_mesh.cli.node_files import add_process_options
from loom_mesh.cli.options import add_checkpoint_option
from loom_mesh.filesystem.directories import create_directory
from loom_mesh.learning.data.urls import create_authorization_headers, is_url, redact_url
from loom_mesh.node.data_directory import DataDirectory
from loom_mesh.node.options import NodeOptions

logger = logging.getLogger(__name__)

FIRST_TURN_SECONDS = 10.0  # Of each source at a first start. It doubles in each round.
_MEMBER_OPTIONS = (
    "ticket invitation name genesis listen advertise outbound_only peer uplink hours daily_traffic weights_from"
)


def add_observer_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--observe",
        action="append",
        metavar="URL",
        help="follow and verify the run --run-id through a node's API, without a key, a vote or a task (repeatable)",
    )
    add_checkpoint_option(parser)


def observe_run(
    arguments: argparse.Namespace, directory: DataDirectory, inspect_status: Callable[[NodeStatus], None]
) -> None:
    from loom_mesh.observer.runtime import run_observer

    _check_arguments(arguments, directory)
    genesis = _read_stored_genesis(arguments, directory) or _fetch_genesis(arguments)
    create_directory(directory.path)
    with directory.hold_lock():
        if not _read_stored_genesis(arguments, directory):
            write_json(directory.genesis_path, genesis)
        if arguments.training_data:
            store_data_locations(directory, arguments.training_data)
        options = add_process_options(NodeOptions(directory.path), arguments)
        logger.info("observing run %s, id %s", escape_text(genesis.config.name), genesis.run_id.hex())
        logger.info("loading the data and the chain, and running the self-test")
        run_observer(genesis, arguments.observe, arguments.trusted_checkpoint, options, inspect_status)


def _check_arguments(arguments: argparse.Namespace, directory: DataDirectory) -> None:
    names = [name for name in _MEMBER_OPTIONS.split() if getattr(arguments, name)]
    for name in names + ["cpu_share"] * (arguments.cpu_share != 1):
        raise ValueError(f"--{name.replace('_', '-')} is for a member of the mesh, and conflicts with --observe")
    for url in arguments.observe:
        if not is_url(url):
            raise ValueError(f"--observe {redact_url(url)!r} is not a node's URL; expected http://HOST:PORT")
        create_authorization_headers(url)  # It rejects a malformed URL.
    if directory.key_path.exists():
        raise ValueError(f"{directory.path} holds a member's key; give the observer another --data-directory")


def _read_stored_genesis(arguments: argparse.Namespace, directory: DataDirectory) -> Genesis | None:
    if not directory.genesis_path.exists():
        return None
    genesis = read_json(directory.genesis_path, Genesis)
    if arguments.run_id and arguments.run_id.lower() != genesis.run_id.hex():
        raise ValueError(
            f"{directory.path} holds run {genesis.run_id.hex()}, but --run-id is {arguments.run_id}; "
            "use another --data-directory"
        )
    return genesis


def _fetch_genesis(arguments: argparse.Namespace) -> Genesis:
    """At a first start, one source must hold the run and the trusted checkpoint, so that a mistake is an error."""
    from loom_mesh.cli.sources import open_live_source

    if not arguments.run_id:
        raise ValueError("the first --observe needs --run-id, because anyone can create a genesis; ask the operator")
    turns = deque((url, FIRST_TURN_SECONDS) for url in arguments.observe)
    while True:
        url, seconds = turns.popleft()
        try:
            with (
                limit_request_time(seconds if turns else math.inf),
                open_live_source(url, arguments.run_id, arguments.trusted_checkpoint) as reader,
            ):
                reader.verify_epoch(0)
                return reader.genesis
        except (ApiError, ValueError) as error:
            if not turns:
                raise
            logger.warning("%s", error)
            if isinstance(error, DeadlineError):
                turns.append((url, 2 * seconds))
