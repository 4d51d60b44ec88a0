"""Argument types and options that several commands share."""

import argparse
import os
import re
import socket
from pathlib import Path

from loom_mesh.network.interface import Address

DEFAULT_API_ADDRESS = "127.0.0.1:8470"
DEFAULT_DATA_DIRECTORY = "~/.loom-mesh"
_RATE_FACTORS = {"": 1, "k": 1e3, "m": 1e6, "g": 1e9}


def parse_path(text: str) -> Path:
    return Path(os.path.expanduser(text))


def parse_index(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} is not an integer of at least 0")
    return int(text)


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not an integer of at least 1")
    return int(text)


def parse_address(text: str) -> Address:
    """Parse HOST:PORT or [IPV6]:PORT. A host name is resolved once, here."""
    match = re.fullmatch(r"(?:\[([^\]]+)\]|([^:\[\]]+)):([0-9]{1,5})", text)
    if not match or int(match[3]) >= 2**16:
        raise argparse.ArgumentTypeError(f"{text!r} is not HOST:PORT or [IPV6]:PORT with a port below 65536")
    try:
        candidates = socket.getaddrinfo(match[1] or match[2], None, type=socket.SOCK_DGRAM)
    except (OSError, UnicodeError) as error:
        raise argparse.ArgumentTypeError(f"cannot resolve the host of {text!r}: {error}") from None
    preferred = min(candidates, key=lambda candidate: candidate[0] != socket.AF_INET)  # More peers reach IPv4.
    return str(preferred[4][0]), int(match[3])


def parse_rate(text: str) -> float:
    """Parse a bit rate such as 20Mbit, and return bytes per second."""
    match = re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) ?([kKmMgG]?)(?:bit(?:/s)?|bps)", text)
    if not match or float(match[1]) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive rate such as 500kbit or 20Mbit")
    return float(match[1]) * _RATE_FACTORS[match[2].lower()] / 8


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def add_data_directory_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data-directory",
        type=parse_path,
        default=os.environ.get("LOOM_DATA_DIRECTORY") or DEFAULT_DATA_DIRECTORY,
        metavar="DIR",
        help=f"holds the node's key and chain (default: $LOOM_DATA_DIRECTORY or {DEFAULT_DATA_DIRECTORY})",
    )


def add_training_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--training-data",
        metavar="LOCATION",
        help="directory or mirror URL of the training data (default: data.location of the genesis)",
    )
    parser.add_argument("--device", default="auto", help="auto, cpu, cuda or numpy; all give the same bits")


def add_source_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("source", metavar="SOURCE", help="a node's URL or data directory")
    parser.add_argument("--run-id", metavar="HEX", help="refuse a source that holds another run")
