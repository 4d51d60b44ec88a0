"""The options `--genesis` and `--run-id`, which name a genesis as a file or a URL."""

import argparse
from urllib.parse import urlsplit

from loom_mesh.api.http_client import fetch_json
from loom_mesh.chain.genesis import GENESIS_VERSION, Genesis
from loom_mesh.cli.files import read_json
from loom_mesh.cli.options import parse_path
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.node.data_directory import GenesisHeader, read_genesis_header

FIRST_RELEASED_VERSION = 2  # A member file or a ticket that is passed by mistake has version 1.
SUCCESSOR_OPTIONS = "--genesis URL --run-id ID"


def add_genesis_options(parser: argparse.ArgumentParser, purpose: str) -> None:
    parser.add_argument(
        "--genesis", metavar="SOURCE", help=f"{purpose}: a file, a node's URL, or a URL that ends in .json"
    )
    parser.add_argument("--run-id", metavar="HEX", help="refuse a --genesis of another run; a URL needs it")


def is_earlier_version(version: int) -> bool:
    return FIRST_RELEASED_VERSION <= version < GENESIS_VERSION


def get_genesis_route(url: str) -> str:
    """`url` is that of a JSON file, or of a node's API."""
    return "" if urlsplit(url).path.endswith(".json") else "/v1/genesis"


def read_named_genesis(arguments: argparse.Namespace, stored: Genesis | None = None) -> Genesis | None:
    """If `--run-id` names the `stored` genesis, a restart does not depend on the URL."""
    location, run_id = arguments.genesis, arguments.run_id and arguments.run_id.lower()
    if not location:
        if run_id:
            raise ValueError("--run-id needs --genesis")
        return None
    if stored and stored.run_id.hex() == run_id:
        return stored
    if not is_url(location):
        if is_earlier_version(read_genesis_header(path := parse_path(location)).version):
            raise ValueError(
                f"{path} is a genesis of an earlier release; pass that of its successor, from the operator"
            )
        genesis = read_json(path, Genesis)
    elif run_id:
        genesis = fetch_json(location, get_genesis_route(location), Genesis)
    else:
        raise ValueError("--genesis with a URL needs --run-id, because anyone can create a genesis; ask the operator")
    if run_id and genesis.run_id.hex() != run_id:
        raise ValueError(f"{redact_url(location)} has the genesis of run {genesis.run_id.hex()}, expected {run_id=}")
    return genesis


def omit_earlier_genesis(arguments: argparse.Namespace, stored: GenesisHeader) -> None:
    """After an upgrade, the command of a service still names a run that the `stored` one continues."""
    location, run_id = arguments.genesis, arguments.run_id
    if location and not (run_id or is_url(location)):
        is_earlier = is_earlier_version(read_genesis_header(path := parse_path(location)).version)
        run_id = None if is_earlier else read_json(path, Genesis).run_id.hex()
    if not run_id or run_id.lower() in map(bytes.hex, stored.ancestor_run_ids):
        arguments.genesis = arguments.run_id = None
