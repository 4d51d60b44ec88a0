"""Write a finalized checkpoint, verified from the genesis, as a Llama model that `transformers` loads."""

import argparse
from collections.abc import Mapping

from loom_mesh.api.client import MeshClient
from loom_mesh.audit.ledger import ChainSource, load_verified_tip
from loom_mesh.cli.formatting import create_progress_bar, print_fields
from loom_mesh.cli.options import add_source_options, add_training_options, parse_index, parse_path
from loom_mesh.cli.sources import open_any_source, select_epoch
from loom_mesh.exact.interface import FloatArray
from loom_mesh.learning.data.urls import is_url
from loom_mesh.learning.export import WEIGHTS_FILE_NAME, export_model, hash_weights_file
from loom_mesh.migration.released_run import ReleasedReplayer, ReleasedRun
from loom_mesh.node.learner_setup import create_learner


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--output-directory", type=parse_path, required=True, metavar="DIR", help="new or empty")
    parser.add_argument("--epoch", type=parse_index, metavar="N", help="default: the source's latest")
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_any_source(arguments.source, arguments.run_id) as source:
        epoch = select_epoch(source, arguments.epoch)
        weights, checkpoint_hash = _load_weights(source, arguments, epoch)
    genesis = source.genesis if isinstance(source, ReleasedRun) else source.rules.genesis
    config = genesis.config
    export_model(weights, config.model, config.data, arguments.output_directory, arguments.training_data)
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


def _load_weights(
    source: ChainSource | ReleasedRun, arguments: argparse.Namespace, epoch: int
) -> tuple[Mapping[str, FloatArray], str]:
    """Return the verified weights of `epoch` and its checkpoint hash."""
    if isinstance(source, ReleasedRun):
        checkpoint_hash = source.load_ledger(epoch).block_hash.hex()
        return ReleasedReplayer(source, arguments.training_data, arguments.device).load_weights(epoch), checkpoint_hash
    if is_url(arguments.source) and epoch > 0:  # A download needs no training data, unlike applying the deltas.
        client = MeshClient(arguments.source, source.rules.genesis.run_id.hex())
        return client.fetch_weights(epoch), client.fetch_checkpoint(epoch).hash
    learner = create_learner(source.rules.genesis.config, arguments.training_data, arguments.device)
    tip = load_verified_tip(source, learner, epoch, create_progress_bar)
    return learner.get_weights(tip.checkpoint), tip.state.block_hash.hex()
