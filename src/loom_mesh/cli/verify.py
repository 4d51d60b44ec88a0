"""Check a chain from its genesis: every certificate, update, merge and weights root. Exit status 1 on a mismatch."""

import argparse
import contextlib
import time

from loom_mesh.api.http_client import ApiError, fetch_json
from loom_mesh.api.status import NodeStatus
from loom_mesh.audit.export_certificate import CERTIFICATE_FILE_NAME
from loom_mesh.audit.export_files import check_export_files
from loom_mesh.audit.run_readers import verify_block_hash, verify_certified_hashes
from loom_mesh.cli.files import read_json
from loom_mesh.cli.formatting import create_progress_bar, format_duration, print_fields, print_warning
from loom_mesh.cli.options import add_replay_options, parse_count, parse_path
from loom_mesh.cli.sources import (
    create_replay_options,
    open_any_source,
    open_untrusted_source,
    select_epoch,
    select_replay_workers,
)
from loom_mesh.errors import ChainError
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.tokenizer import TokenizerDefinition
from loom_mesh.learning.data.tokenizer_proof import verify_tokenizer_proof
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, create_json_files, hash_weights_file
from loom_mesh.learning.exported_weights import load_exported_weights
from loom_mesh.stored_runs.interface import ExportCertificate, ReplaySummary, RunHeader, RunReader
from loom_mesh.stored_runs.progress import ProgressLog


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_replay_options(parser)
    parser.add_argument("--last-epoch", type=parse_count, metavar="N", help="default: the source's latest")
    parser.add_argument("--model", type=parse_path, metavar="DIR", help="check only that this export is a checkpoint")


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.model:
        return _verify_model(arguments)
    start_time = time.monotonic()
    with open_untrusted_source(arguments) as reader:
        last_epoch = select_epoch(reader, arguments.last_epoch)
        if last_epoch == 0:
            return _verify_finished_successor(reader, arguments)
        _warn_of_missing_history(arguments.source)
        worker_count = select_replay_workers(reader, arguments, last_epoch * reader.header.group_count)
        result = _replay_run(reader, arguments, last_epoch, worker_count)
    print_fields(
        [
            ("Run id", reader.header.run_id.hex()),
            ("Checkpoint", f"epoch {last_epoch}, hash {result.block_hash.hex()}"),
            ("Verified", f"{last_epoch} certificates and weights roots"),
            ("Replayed", f"{result.update_count} updates and {result.slice_count} merged slices, bit-exactly"),
            ("Time", f"{format_duration(time.monotonic() - start_time)} with {worker_count=}"),
        ]
    )
    return 0


def _warn_of_missing_history(location: str) -> None:
    with contextlib.suppress(ApiError):  # A node of another release may have another status.
        if is_url(location) and fetch_json(location, "/v1/status", NodeStatus).lacks_history:
            print_warning(
                "this node lacks old epochs, and may fetch only a few per new epoch within its traffic cap; "
                "a founder, or a node or observer with --keep-history, is faster"
            )


def _verify_finished_successor(reader: RunReader, arguments: argparse.Namespace) -> int:
    """The successor of a finished run never gets a block, so its genesis and its weights are its whole chain."""
    header = reader.header
    if not (header.is_finished and header.predecessor):
        raise ValueError(f"{redact_url(arguments.source)} has no finalized epoch to verify")
    reader.load_weights(0, create_replay_options(arguments), create_progress_bar)
    print_fields(
        [
            ("Run id", header.run_id.hex()),
            ("Checkpoint", f"epoch 0, hash {header.run_id.hex()}"),
            ("Verified", "the weights root of the genesis; the run had finished before its migration"),
            ("Replayed", f"nothing; --run-id {header.predecessor.run_id.hex()} replays the earlier run"),
        ]
    )
    return 0


def _replay_run(reader: RunReader, arguments: argparse.Namespace, last_epoch: int, worker_count: int) -> ReplaySummary:
    progress_log = ProgressLog("replayed up to epoch %d of %d", last_epoch)  # Without a terminal, there is no bar.
    with create_progress_bar("Replaying", range(last_epoch)) as progress_bar:
        on_epoch = progress_log.report_epoch if progress_bar.disable else lambda _: progress_bar.update()
        result = reader.replay_epochs(
            last_epoch, create_replay_options(arguments, worker_count), worker_count, on_epoch
        )
    if arguments.trusted_checkpoint and verify_block_hash(reader, last_epoch) != result.block_hash:
        raise ChainError(last_epoch, f"hash {result.block_hash.hex()} is not on the chain of --trusted-checkpoint")
    return result


def _verify_model(arguments: argparse.Namespace) -> int:
    certificate = read_json(arguments.model / CERTIFICATE_FILE_NAME, ExportCertificate)
    if not arguments.run_id and _has_migrated_run(arguments.source, certificate.run_id):
        arguments = argparse.Namespace(**vars(arguments) | {"run_id": certificate.run_id})
    with open_untrusted_source(arguments) as reader:
        header, epoch = reader.header, certificate.epoch
        if certificate.run_id in map(bytes.hex, header.ancestor_run_ids) and not arguments.run_id:
            raise ValueError(f"the export is of a run that was migrated; pass --run-id {certificate.run_id}")
        block_hash, weights_root = verify_certified_hashes(reader, select_epoch(reader, epoch))
    if (certificate.run_id, certificate.hash) != (header.run_id.hex(), block_hash.hex()):
        raise ChainError(epoch, f"the certificate names another run or hash than {block_hash.hex()}")
    weights_hash = hash_weights_file(arguments.model / WEIGHTS_FILE_NAME)
    try:
        weights = load_exported_weights(header.model, DataConfig("shards", str(arguments.model)), weights_hash)
        if reader.compute_exported_root(certificate, weights) != weights_root:
            raise ValueError(f"they do not match weights_root={weights_root.hex()}")
    except ValueError as error:
        raise ChainError(epoch, f"{arguments.model} does not hold the weights of this epoch: {error}") from None
    json_files = create_json_files(header.model, header.data, _load_tokenizer(header, certificate, arguments))
    try:
        check_export_files(arguments.model, header.model, json_files)
    except (ValueError, RecursionError) as error:
        raise ChainError(epoch, f"{arguments.model} is not the export of this epoch: {error}") from None
    checkpoint = f"epoch {epoch}, hash {certificate.hash}"
    print_fields([("Run id", certificate.run_id), ("Checkpoint", checkpoint), ("Weights hash", weights_hash)])
    return 0


def _has_migrated_run(location: str, run_id: str) -> bool:
    """Return whether `location` is a directory that holds `run_id`, but opens another run by default."""
    if is_url(location):
        return False
    with open_any_source(location, None) as default_run:
        if default_run.header.run_id.hex() == run_id:
            return False
    with contextlib.suppress(ChainError, FileNotFoundError), open_any_source(location, run_id):
        return True
    return False


def _load_tokenizer(
    header: RunHeader, certificate: ExportCertificate, arguments: argparse.Namespace
) -> TokenizerDefinition:
    if not certificate.tokenizer_proof:
        return load_tokenizer_definition(header.data, header.model.vocabulary_size, arguments.training_data)
    if (tokenizer := verify_tokenizer_proof(header.data, certificate.tokenizer_proof)) is None:
        raise ChainError(certificate.epoch, "the certificate's tokenizer_proof does not match the run's data")
    return tokenizer
