"""Write a finalized checkpoint, verified from the genesis, as a Llama model that `transformers` loads."""

import argparse

from msgspec.structs import replace

from loom_mesh.audit.ledger import load_verified_tip
from loom_mesh.cli.formatting import create_progress_bar, print_fields
from loom_mesh.cli.options import add_source_options, add_training_options, parse_index, parse_path
from loom_mesh.cli.sources import open_source, select_epoch
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.export import export_model
from loom_mesh.node.learner_setup import create_learner


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_source_options(parser)
    parser.add_argument("--output-directory", type=parse_path, required=True, metavar="DIR", help="new or empty")
    parser.add_argument("--epoch", type=parse_index, metavar="N", help="default: the source's latest")
    add_training_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    with open_source(arguments.source, arguments.run_id) as source:
        genesis, epoch = source.rules.genesis, select_epoch(source, arguments.epoch)
        # Applying deltas reads no training data, so this learner gets the built-in dataset.
        learner = create_learner(
            replace(genesis, config=replace(genesis.config, data=DataConfig())), None, arguments.device
        )
        tip = load_verified_tip(source, learner, epoch, create_progress_bar)
    config = genesis.config
    export_model(tip.checkpoint.weights, config.model, config.data, arguments.output_directory, arguments.training_data)
    print_fields(
        [
            ("Run id", genesis.run_id.hex()),
            ("Checkpoint", f"epoch {epoch}, hash {tip.state.block_hash.hex()}"),
            ("Model", arguments.output_directory),
        ]
    )
    return 0
