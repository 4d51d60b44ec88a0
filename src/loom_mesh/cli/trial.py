"""Train a configuration on this machine, without a network, and print the losses that a fault-free mesh would reach."""

import argparse
import functools

from msgspec.structs import replace

from loom_mesh.audit.learner_setup import create_learner
from loom_mesh.chain.planner import create_epoch_settings, create_plan
from loom_mesh.cli.formatting import create_progress_bar, format_bytes, format_duration, print_fields
from loom_mesh.cli.options import add_training_options, add_workers_option, parse_count, parse_path
from loom_mesh.cli.resources import select_worker_count
from loom_mesh.cli.run_file import read_run_config
from loom_mesh.learning.offline import OfflineRun, train_offline

REPORT_COUNT = 10


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=parse_path, metavar="CONFIG", help="TOML settings, as for `loom init`")
    parser.add_argument("--epochs", type=parse_count, metavar="N", help="replaces mesh.final_epoch")
    parser.add_argument("--group-count", type=parse_count, metavar="N", help="replaces mesh.group_count")
    parser.add_argument("--node-count", type=parse_count, metavar="N", help="replaces mesh.expected_node_count")
    add_training_options(parser)
    add_workers_option(parser)


def run_command(arguments: argparse.Namespace) -> int:
    config = read_run_config(arguments.config, node_count=arguments.node_count, group_count=arguments.group_count)
    mesh, plan = config.mesh, create_plan(config, config.mesh.expected_node_count or 0)
    if (epoch_count := arguments.epochs or mesh.final_epoch) is None:
        raise ValueError(f"{arguments.config} sets no mesh.final_epoch; set it or pass --epochs")
    settings = replace(create_epoch_settings(config, plan.exchange), final_epoch=epoch_count)
    worker_count = arguments.workers or select_worker_count(config, arguments.device, settings.group_count)
    thread_count = None if worker_count == 1 else 1
    create_own_learner = functools.partial(
        create_learner, config, arguments.training_data, arguments.device, thread_count
    )
    learner, task_token_count = create_own_learner(), config.training.get_task_token_count(config.model)
    print_fields(
        [
            ("Groups", settings.group_count),
            ("Task of each group", f"{task_token_count:,} tokens"),
            ("Payload", format_bytes(plan.exchange.payload_bytes)),
        ]
    )
    print(f"\n{'Epoch':>8} {'Tokens':>16} {'Least mesh time':>16} {'Loss':>8}", flush=True)
    run = OfflineRun(settings, mesh.pipeline_depth, epoch_count, mesh.era_epochs, seed=config.training.seed)
    reported_epochs = {epoch_count * index // REPORT_COUNT for index in range(1, REPORT_COUNT + 1)}
    progress_bar = create_progress_bar("Training", range(1, epoch_count + 1))
    for epoch, checkpoint in zip(progress_bar, train_offline(create_own_learner, run, worker_count), strict=True):
        if epoch in reported_epochs:
            loss = learner.compute_validation_loss(learner.get_weights(checkpoint))
            token_count, seconds = epoch * settings.group_count * task_token_count, epoch * plan.roofline_epoch_seconds
            progress_bar.clear()
            print(f"{epoch:8,} {token_count:16,} {format_duration(seconds):>16} {loss:8.4f}", flush=True)
    return 0
