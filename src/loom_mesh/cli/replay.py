"""Replay one update from its base checkpoint and beacon-chosen batch. Exit status 1 on a mismatch."""

import argparse

from loom_mesh.audit.verify import replay_update
from loom_mesh.chain.transition import ChainError
from loom_mesh.cli.formatting import create_progress_bar, print_fields
from loom_mesh.cli.options import add_replay_options, parse_count, parse_index
from loom_mesh.cli.resources import select_worker_count
from loom_mesh.cli.sources import bind_learner, open_untrusted_source, require_current_run, select_epoch


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_replay_options(parser)
    parser.add_argument("--epoch", type=parse_count, metavar="N", help="default: the latest with an update")
    parser.add_argument("--group", type=parse_index, default=0, metavar="N", help="replica group (default: 0)")
    parser.add_argument("--sketch", action="store_true", help="check the sketch too, which is the default")


def run_command(arguments: argparse.Namespace) -> int:
    with open_untrusted_source(arguments) as run:
        source = require_current_run(run, arguments.source)
        genesis, epoch, group = source.rules.genesis, select_epoch(source, arguments.epoch), arguments.group
        if epoch == 0:
            raise ValueError(f"{arguments.source} has no finalized epoch to replay")
        if arguments.epoch is None:  # The last blocks of a paused or finished run merge nothing.
            epoch = next((item for item in range(epoch, 0, -1) if source.read_entry(item).manifest), epoch)
        worker_count = arguments.workers or select_worker_count(genesis.config, arguments.device, 1)
        expected, replayed = replay_update(
            source,
            bind_learner(source, arguments, worker_count),
            epoch,
            group,
            worker_count=worker_count,
            track_progress=create_progress_bar,
        )
    if replayed != expected:
        raise ChainError(epoch, f"group {group} replays to {replayed.hex()}, but the chain has {expected.hex()}")
    print_fields([("Update", f"epoch {epoch}, group {group} replays bit-exactly"), ("Commitment", replayed.hex())])
    return 0
