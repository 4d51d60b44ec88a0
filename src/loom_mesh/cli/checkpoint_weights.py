"""Loads the verified weights of one epoch: by download from a node, or by replay of a directory's deltas."""

import argparse
import shutil
from pathlib import Path

import safetensors.numpy

from loom_mesh.audit.run_readers import verify_certified_hashes
from loom_mesh.cli.formatting import create_progress_bar
from loom_mesh.stored_runs.interface import EpochWeights, RemoteSource, ReplayOptions, RunReader


def load_weights(
    reader: RunReader, arguments: argparse.Namespace, epoch: int, download_directory: Path
) -> EpochWeights:
    """The parent of `download_directory` may hold only downloads: those of other epochs and sources are deleted."""
    source, header = reader.source, reader.header
    # A download needs no training data, unlike the deltas.
    if isinstance(source, RemoteSource) and header.checkpoint_bytes and (epoch or header.predecessor):
        block_hash, weights_root = verify_certified_hashes(reader, epoch)
        path = download_directory / f"{epoch}.safetensors"
        if not any(download_directory.glob(f"{path.name}*")):
            shutil.rmtree(download_directory.parent, ignore_errors=True)
        download_directory.mkdir(parents=True, exist_ok=True)
        source.download_checkpoint(header, epoch, weights_root, path)
        tensors = safetensors.numpy.load_file(path)
        path.unlink()
        return reader.decode_weights(epoch, block_hash, tensors)
    return reader.load_weights(epoch, ReplayOptions(arguments.training_data, arguments.device), create_progress_bar)
