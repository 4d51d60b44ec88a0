"""Check a chain from its genesis: every certificate, update, merge and weights root. Exit status 1 on a mismatch."""

import argparse
import contextlib
import time

from loom_mesh.audit.export_certificate import CERTIFICATE_FILE_NAME, compute_exported_root, read_certified_hashes
from loom_mesh.audit.export_files import check_export_files
from loom_mesh.audit.ledger import ChainSource
from loom_mesh.audit.light_client import LightClient
from loom_mesh.audit.verify import Verification, check_snapshots, verify_chain
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.transition import ChainError
from loom_mesh.cli.files import read_json
from loom_mesh.cli.formatting import create_progress_bar, format_duration, print_fields
from loom_mesh.cli.options import add_replay_options, parse_count, parse_path
from loom_mesh.cli.resources import select_worker_count
from loom_mesh.cli.sources import (
    bind_learner,
    get_run_id,
    open_any_source,
    open_untrusted_source,
    require_current_run,
    select_epoch,
)
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import load_tokenizer_definition
from loom_mesh.learning.data.tokenizer import TokenizerDefinition
from loom_mesh.learning.data.tokenizer_proof import verify_tokenizer_proof
from loom_mesh.learning.data.urls import is_url, redact_url
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, create_json_files, hash_weights_file
from loom_mesh.learning.exported_weights import load_exported_weights
from loom_mesh.storage.archive import Archive
from loom_mesh.stored_runs.genesis_2.released_run import ReleasedReplayer, ReleasedRun
from loom_mesh.stored_runs.interface import ExportCertificate, ReplayOptions
from loom_mesh.stored_runs.progress import ProgressLog


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_replay_options(parser)
    parser.add_argument("--last-epoch", type=parse_count, metavar="N", help="default: the source's latest")
    parser.add_argument("--model", type=parse_path, metavar="DIR", help="check only that this export is a checkpoint")


def run_command(arguments: argparse.Namespace) -> int:
    if arguments.model:
        return _verify_model(arguments)
    start_time, worker_count = time.monotonic(), 1
    with open_untrusted_source(arguments) as source:
        last_epoch = select_epoch(source, arguments.last_epoch)
        if last_epoch == 0:
            return _verify_finished_successor(source, arguments)
        if isinstance(source, ReleasedRun):
            run_id, result = source.genesis.run_id, _verify_released_run(source, arguments, last_epoch)
        else:
            genesis = source.rules.genesis
            task_count = last_epoch * genesis.plan.group_count
            worker_count = arguments.workers or select_worker_count(genesis.config, arguments.device, task_count)
            run_id, result = genesis.run_id, _verify_run(source, arguments, last_epoch, worker_count)
    print_fields(
        [
            ("Run id", run_id.hex()),
            ("Checkpoint", f"epoch {result.last_epoch}, hash {result.last_hash.hex()}"),
            ("Verified", f"{result.last_epoch} certificates and weights roots"),
            ("Replayed", f"{result.update_count} updates and {result.slice_count} merged slices, bit-exactly"),
            ("Time", f"{format_duration(time.monotonic() - start_time)} with {worker_count=}"),
        ]
    )
    return 0


def _verify_finished_successor(source: ChainSource | ReleasedRun, arguments: argparse.Namespace) -> int:
    """The successor of a finished run never gets a block, so its genesis and its weights are its whole chain."""
    if isinstance(source, ReleasedRun) or not (genesis := source.rules.genesis).inherited_state.is_finished:
        raise ValueError(f"{redact_url(arguments.source)} has no finalized epoch to verify")
    assert genesis.predecessor is not None
    _, weights_root = read_certified_hashes(source, 0)
    learner, predecessor = bind_learner(source, arguments, 1)(), genesis.predecessor
    checkpoint = source.read_nearest_snapshot(learner, 0).checkpoint
    if source.rules.hash_checkpoint(learner, checkpoint) != weights_root:
        raise ChainError(0, f"the weights do not match weights_root={weights_root.hex()}")
    print_fields(
        [
            ("Run id", genesis.run_id.hex()),
            ("Checkpoint", f"epoch 0, hash {genesis.run_id.hex()}"),
            ("Verified", "the weights root of the genesis; the run had finished before its migration"),
            ("Replayed", f"nothing; --run-id {predecessor.run_id.hex()} replays the earlier run"),
        ]
    )
    return 0


def _verify_run(source: ChainSource, arguments: argparse.Namespace, last_epoch: int, worker_count: int) -> Verification:
    if isinstance(source, Archive):
        check_snapshots(source, last_epoch)
    progress_log = ProgressLog("replayed up to epoch %d of %d", last_epoch)  # Without a terminal, there is no bar.
    with create_progress_bar("Replaying", range(last_epoch)) as progress_bar:
        result = verify_chain(
            source,
            bind_learner(source, arguments, worker_count),
            last_epoch=last_epoch,
            worker_count=worker_count,
            on_epoch=progress_log.report_epoch if progress_bar.disable else lambda _: progress_bar.update(),
        )
    if result.failures:
        reason = "; ".join(failure.reason for failure in result.failures)
        raise (result.failures[0].group is None and result.record_error) or ChainError(result.failures[0].epoch, reason)
    if arguments.trusted_checkpoint and LightClient(source).read_state(last_epoch).block_hash != result.last_hash:
        raise ChainError(last_epoch, f"hash {result.last_hash.hex()} is not on the chain of --trusted-checkpoint")
    return result


def _verify_model(arguments: argparse.Namespace) -> int:
    certificate = read_json(arguments.model / CERTIFICATE_FILE_NAME, ExportCertificate)
    if not arguments.run_id and _has_migrated_run(arguments.source, certificate.run_id):
        arguments = argparse.Namespace(**vars(arguments) | {"run_id": certificate.run_id})
    with open_untrusted_source(arguments) as run:
        source = require_current_run(run, arguments.source)
        genesis, epoch = source.rules.genesis, certificate.epoch
        if certificate.run_id in map(bytes.hex, genesis.ancestor_run_ids) and not arguments.run_id:
            raise ValueError(f"the export is of a run that was migrated; pass --run-id {certificate.run_id}")
        block_hash, weights_root = read_certified_hashes(source, select_epoch(source, epoch))
    if (certificate.run_id, certificate.hash) != (genesis.run_id.hex(), block_hash.hex()):
        raise ChainError(epoch, f"the certificate names another run or hash than {block_hash.hex()}")
    weights_hash = hash_weights_file(arguments.model / WEIGHTS_FILE_NAME)
    try:
        weights = load_exported_weights(genesis.config.model, DataConfig("shards", str(arguments.model)), weights_hash)
        if compute_exported_root(genesis, certificate, weights) != weights_root:
            raise ValueError(f"they do not match weights_root={weights_root.hex()}")
    except ValueError as error:
        raise ChainError(epoch, f"{arguments.model} does not hold the weights of this epoch: {error}") from None
    json_files = create_json_files(
        genesis.config.model, genesis.config.data, _load_tokenizer(genesis.config, certificate, arguments)
    )
    try:
        check_export_files(arguments.model, genesis.config.model, json_files)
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
        if get_run_id(default_run).hex() == run_id:
            return False
    with contextlib.suppress(ChainError, FileNotFoundError), open_any_source(location, run_id):
        return True
    return False


def _load_tokenizer(
    config: RunConfig, certificate: ExportCertificate, arguments: argparse.Namespace
) -> TokenizerDefinition:
    if not certificate.tokenizer_proof:
        return load_tokenizer_definition(config.data, config.model.vocabulary_size, arguments.training_data)
    if (tokenizer := verify_tokenizer_proof(config.data, certificate.tokenizer_proof)) is None:
        raise ChainError(certificate.epoch, "the certificate's tokenizer_proof does not match the run's data")
    return tokenizer


def _verify_released_run(run: ReleasedRun, arguments: argparse.Namespace, last_epoch: int) -> Verification:
    epochs = ReleasedReplayer(run, ReplayOptions(arguments.training_data, arguments.device)).replay_epochs(last_epoch)
    result = Verification(last_epoch, run.genesis.run_id)
    for _, replayed in zip(create_progress_bar("Replaying", range(last_epoch)), epochs, strict=True):
        result.last_hash = replayed.block_hash
        result.update_count += replayed.update_count
        result.slice_count += replayed.slice_count
    return result
