"""Write a recent checkpoint as static files. Any HTTP server can serve them to `loom node --weights-from URL`."""

import argparse
import functools
from collections.abc import Generator, Iterator
from pathlib import Path

from tqdm import tqdm

from loom_mesh.api.checkpoint_mirror import FILE_BYTES
from loom_mesh.api.mirror_publication import publish_checkpoint, read_own_manifest
from loom_mesh.audit.run_readers import verify_certified_hashes
from loom_mesh.cli.formatting import print_fields
from loom_mesh.cli.options import add_source_options, parse_index, parse_path
from loom_mesh.cli.sources import open_live_source, select_epoch
from loom_mesh.crypto.blob_tree import read_chunks
from loom_mesh.filesystem.directories import create_directory
from loom_mesh.filesystem.locks import hold_temporary_lock
from loom_mesh.storage.archive import read_required_blob
from loom_mesh.stored_runs.interface import RemoteSource, RunReader

DOWNLOAD_FILE_NAME = ".checkpoint-download"
LOCK_FILE_NAME = ".checkpoint-lock"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument(
        "--output-directory", type=parse_path, required=True, metavar="DIR", help="keeps the previous checkpoint too"
    )
    parser.add_argument(
        "--epoch", type=parse_index, metavar="N", help="default: a URL's latest epoch, or a directory's latest snapshot"
    )


def run_command(arguments: argparse.Namespace) -> int:
    directory = arguments.output_directory
    with open_live_source(arguments.source, arguments.run_id, arguments.trusted_checkpoint) as reader:
        is_authentic = arguments.run_id or not isinstance(reader.source, RemoteSource)  # Anyone can make a successor.
        header, ancestor_run_ids = reader.header, reader.genesis.ancestor_run_ids if is_authentic else ()
        read_own_manifest(directory, header.run_id, ancestor_run_ids)  # It refuses another run before the download.
        epoch = _select_published_epoch(reader, arguments)
        block_hash, root = verify_certified_hashes(reader, epoch)
        create_directory(directory)
        with hold_temporary_lock(directory / LOCK_FILE_NAME):  # Scheduled commands may overlap.
            buffers = _read_checkpoint(reader, epoch, root, download_path := directory / DOWNLOAD_FILE_NAME)
            try:
                publish_checkpoint(directory, header.run_id, epoch, root, header.chunk_bytes, buffers, ancestor_run_ids)
            finally:
                buffers.close()
                download_path.unlink(missing_ok=True)
            for path in directory.glob(f"{DOWNLOAD_FILE_NAME}.*"):  # Of a killed command that had a URL as its source.
                path.unlink()
    checkpoint = f"epoch {epoch}, hash {block_hash.hex()}"
    print_fields([("Run id", header.run_id.hex()), ("Checkpoint", checkpoint), ("Mirror", directory)])
    return 0


def _select_published_epoch(reader: RunReader, arguments: argparse.Namespace) -> int:
    if isinstance(reader.source, RemoteSource):
        epoch = select_epoch(reader, arguments.epoch)
    else:
        snapshot_epochs = reader.source.list_snapshots()
        epoch = max(snapshot_epochs, default=0) if arguments.epoch is None else arguments.epoch
        if epoch not in snapshot_epochs:
            raise ValueError(f"{arguments.source} has snapshots only of epochs {snapshot_epochs}; use the node's URL")
    if not (epoch or reader.header.predecessor):
        raise ValueError("epoch=0 needs no mirror, since every node computes the initial weights")
    return epoch


def _read_checkpoint(reader: RunReader, epoch: int, root: bytes, download_path: Path) -> Generator[bytes, None, None]:
    source, header = reader.source, reader.header
    if isinstance(source, RemoteSource):
        source.download_checkpoint(header, epoch, root, download_path)
        buffers = _read_file(download_path)
    else:
        buffers = read_chunks(root, functools.partial(read_required_blob, source, epoch))
    with tqdm(
        desc="publish", total=header.checkpoint_bytes, unit="B", unit_scale=True, leave=False, disable=None
    ) as bar:
        for buffer in buffers:
            bar.update(len(buffer))
            yield buffer


def _read_file(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        yield from iter(lambda: file.read(FILE_BYTES), b"")
