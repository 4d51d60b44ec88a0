"""Argument types and options that several commands share."""

import argparse
import os
import re
from pathlib import Path

from loom_mesh.network.interface import Address
from loom_mesh.network.udp import parse_address, resolve_address

DEFAULT_DATA_DIRECTORY = "~/.loom-mesh"
_UNIT_FACTORS = {"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12}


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


def parse_socket_address(text: str) -> Address:
    """Parse HOST:PORT or [IPV6]:PORT. A host name is resolved once, here."""
    try:
        address = parse_address(text)
        return resolve_address(address) if address[0] else address
    except (ValueError, OSError) as error:
        raise argparse.ArgumentTypeError(str(error)) from None


def parse_rate(text: str) -> float:
    """Parse a bit rate such as 20Mbit, and return bits per second."""
    match = re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) ?([kKmMgG]?)(?:bit(?:/s)?|bps)", text)
    if not match or float(match[1]) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive rate such as 500kbit or 20Mbit")
    return float(match[1]) * _UNIT_FACTORS[match[2].lower()]


def parse_byte_count(text: str) -> int:
    match = re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) ?([kmgt])b?", text.strip().lower())
    if not match or float(match[1]) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive size such as 500MB or 20GB")
    return round(float(match[1]) * _UNIT_FACTORS[match[2]])


def get_default_data_directory() -> str:
    return os.environ.get("LOOM_DATA_DIRECTORY") or DEFAULT_DATA_DIRECTORY


def add_data_directory_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--data-directory",
        type=parse_path,
        default=get_default_data_directory(),
        metavar="DIR",
        help=f"holds the node's key and chain (default: $LOOM_DATA_DIRECTORY or {DEFAULT_DATA_DIRECTORY})",
    )


def add_data_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--training-data",
        action="append",
        metavar="LOCATION",
        help="directory or mirror URL of the training data (default: its data.location); repeat it for steered data",
    )


def add_training_options(parser: argparse.ArgumentParser) -> None:
    add_data_option(parser)
    parser.add_argument("--device", default="auto", help="auto, cpu, cuda or numpy; all give the same bits")


def add_cpu_share_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--cpu-share", type=float, default=1.0, metavar="SHARE", help="share of the time to train, up to 1"
    )


def add_replay_options(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    add_training_options(parser)
    add_workers_option(parser)


def add_workers_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--workers", type=parse_count, metavar="N", help="training processes (default: one per core, as memory allows)"
    )


def add_source_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("source", metavar="SOURCE", help="a node's URL or data directory")
    parser.add_argument("--run-id", metavar="HEX", help="refuse a source that holds another run")
    add_checkpoint_option(parser)


def add_checkpoint_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--trusted-checkpoint",
        type=parse_checkpoint,
        metavar="EPOCH:HASH",
        help="a recent finalized epoch to verify from (default: the genesis)",
    )


def parse_checkpoint(text: str) -> tuple[int, bytes]:
    if not (match := re.fullmatch("([0-9]{1,9}):([0-9a-fA-F]{64})", text)):
        raise argparse.ArgumentTypeError(f"{text!r} is not an epoch, a colon and 64 hexadecimal digits")
    return int(match[1]), bytes.fromhex(match[2])
