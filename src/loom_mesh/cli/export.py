"""Write a finalized checkpoint, with its certificate, as a Llama model that `transformers` loads."""

import argparse
import os
import shutil
import sys
from pathlib import Path

import safetensors.numpy
from msgspec import UNSET
from msgspec.structs import replace

from loom_mesh.api.client import RemoteArchive
from loom_mesh.audit.export_certificate import CERTIFICATE_FILE_NAME, create_export_certificate, read_certified_hashes
from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.audit.ledger import ChainSource, load_verified_tip
from loom_mesh.audit.run_readers import create_run_reader
from loom_mesh.cli.files import write_json
from loom_mesh.cli.formatting import create_progress_bar, print_fields
from loom_mesh.cli.options import add_source_options, add_training_options, parse_index, parse_path
from loom_mesh.cli.sources import open_untrusted_source, select_epoch
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.output_directory import create_output_directory
from loom_mesh.learning.data.tokenizer_proof import create_tokenizer_proof
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, create_json_files, hash_weights_file, write_model_files
from loom_mesh.learning.interface import Checkpoint
from loom_mesh.learning.weights import view_weights
from loom_mesh.storage.memory import MemoryStore
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedReplayer, ReleasedRun
from loom_mesh.stored_runs.interface import ReplayOptions


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--output-directory", type=parse_path, required=True, metavar="DIR", help="new or empty")
    parser.add_argument("--epoch", type=parse_index, metavar="N", help="default: the source's latest")
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_untrusted_source(arguments) as source, create_output_directory(arguments.output_directory) as directory:
        genesis = source.genesis if isinstance(source, ReleasedRun) else source.rules.genesis
        config, certificate = create_run_reader(genesis, MemoryStore()).header, None
        tokenizer = load_tokenizer_definition(config.data, config.model.vocabulary_size, arguments.training_data)
        tokenizer_proof = create_tokenizer_proof(config.data, arguments.training_data) or UNSET
        # It outlasts a failure, under the lock of `directory`.
        download_directory = (
            directory.with_name("download")
            / hash_values("source", genesis.run_id, os.fsencode(arguments.source))[:8].hex()
        )
        epoch = _select_export_epoch(source, arguments, download_directory)
        if isinstance(source, ReleasedRun):
            checkpoint_hash = source.load_ledger(epoch).block_hash.hex()
            weights = ReleasedReplayer(source, ReplayOptions(arguments.training_data, arguments.device)).load_weights(
                epoch
            )
        else:
            checkpoint, checkpoint_hash = _load_checkpoint(source, arguments, epoch, download_directory)
            weights = view_weights(config.model, checkpoint.tensors)
            if epoch or source.rules.genesis.predecessor:  # The run id of a successor certifies its first weights.
                certificate = create_export_certificate(source.rules.genesis, checkpoint, checkpoint_hash)
        write_model_files(weights, config.model, create_json_files(config.model, config.data, tokenizer), directory)
        if certificate:
            write_json(directory / CERTIFICATE_FILE_NAME, replace(certificate, tokenizer_proof=tokenizer_proof))
        shutil.rmtree(download_directory.parent, ignore_errors=True)
    weights_hash = hash_weights_file(arguments.output_directory / WEIGHTS_FILE_NAME)
    print_fields(
        [
            ("Run id", genesis.run_id.hex()),
            ("Checkpoint", f"epoch {epoch}, hash {checkpoint_hash}"),
            ("Model", arguments.output_directory),
            ("Weights hash", weights_hash),
        ]
    )
    return 0


def _select_export_epoch(
    source: ChainSource | ReleasedRun, arguments: argparse.Namespace, download_directory: Path
) -> int:
    """A download outlasts many epochs, so without --epoch, an interrupted one continues."""
    if arguments.epoch is None and isinstance(source, RemoteArchive):
        for path in download_directory.glob("*.partial"):
            if (epoch := int(path.name.partition(".")[0])) >= (source.trusted_checkpoint or [0])[0]:
                print(f"loom export: resuming the download of {epoch=}; --epoch selects another", file=sys.stderr)
                return select_epoch(source, epoch)
    return select_epoch(source, arguments.epoch)


def _load_checkpoint(
    source: ChainSource, arguments: argparse.Namespace, epoch: int, download_directory: Path
) -> tuple[Checkpoint, str]:
    """Return the verified checkpoint of `epoch` and its hash."""
    # A download needs no training data, unlike the deltas.
    if isinstance(source, RemoteArchive) and (epoch or source.rules.genesis.predecessor):
        block_hash, weights_root = read_certified_hashes(source, epoch)
        path = download_directory / f"{epoch}.safetensors"
        if not any(download_directory.glob(f"{path.name}*")):
            shutil.rmtree(download_directory.parent, ignore_errors=True)
        download_directory.mkdir(parents=True, exist_ok=True)
        source.download_checkpoint(epoch, weights_root, path)
        tensors = safetensors.numpy.load_file(path)
        path.unlink()
        return Checkpoint(epoch, tensors), block_hash.hex()
    learner = create_learner(source.rules.genesis.config, arguments.training_data, arguments.device)
    tip = load_verified_tip(source, learner, epoch, create_progress_bar)
    return tip.checkpoint, tip.state.block_hash.hex()
