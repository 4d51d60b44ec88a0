"""Write a finalized checkpoint, with its certificate, as a Llama model that `transformers` loads."""

import argparse
import os
import shutil
import sys
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from loom_mesh.audit.export_certificate import CERTIFICATE_FILE_NAME
from loom_mesh.cli.checkpoint_weights import load_weights
from loom_mesh.cli.files import write_json
from loom_mesh.cli.formatting import print_fields
from loom_mesh.cli.options import add_source_options, add_training_options, parse_index, parse_path
from loom_mesh.cli.sources import open_untrusted_source, select_epoch
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.output_directory import create_output_directory
from loom_mesh.learning.data.tokenizer_proof import create_tokenizer_proof
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, create_json_files, hash_weights_file, write_model_files
from loom_mesh.stored_runs.interface import RemoteSource, RunReader


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--output-directory", type=parse_path, required=True, metavar="DIR", help="new or empty")
    parser.add_argument("--epoch", type=parse_index, metavar="N", help="default: the source's latest")
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_untrusted_source(arguments) as reader, create_output_directory(arguments.output_directory) as directory:
        run_id, model, data = reader.header.run_id, reader.header.model, reader.header.data
        tokenizer = load_tokenizer_definition(data, model.vocabulary_size, arguments.training_data)
        tokenizer_proof = create_tokenizer_proof(data, arguments.training_data) or UNSET
        # It outlasts a failure, under the lock of `directory`.
        download_directory = (
            directory.with_name("download") / hash_values("source", run_id, os.fsencode(arguments.source))[:8].hex()
        )
        epoch = _select_export_epoch(reader, arguments, download_directory)
        block_hash, weights, create_certificate = load_weights(reader, arguments, epoch, download_directory)
        write_model_files(weights, model, create_json_files(model, data, tokenizer), directory)
        if certificate := create_certificate():
            write_json(directory / CERTIFICATE_FILE_NAME, replace(certificate, tokenizer_proof=tokenizer_proof))
        shutil.rmtree(download_directory.parent, ignore_errors=True)
    weights_hash = hash_weights_file(arguments.output_directory / WEIGHTS_FILE_NAME)
    print_fields(
        [
            ("Run id", run_id.hex()),
            ("Checkpoint", f"epoch {epoch}, hash {block_hash.hex()}"),
            ("Model", arguments.output_directory),
            ("Weights hash", weights_hash),
        ]
    )
    return 0


def _select_export_epoch(reader: RunReader, arguments: argparse.Namespace, download_directory: Path) -> int:
    """A download outlasts many epochs, so without --epoch, an interrupted one continues."""
    if arguments.epoch is None and isinstance(reader.source, RemoteSource):
        for path in download_directory.glob("*.partial"):
            if (epoch := int(path.name.partition(".")[0])) >= (reader.trusted_checkpoint or [0])[0]:
                print(f"loom export: resuming the download of {epoch=}; --epoch selects another", file=sys.stderr)
                return select_epoch(reader, epoch)
    return select_epoch(reader, arguments.epoch)
