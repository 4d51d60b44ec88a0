"""Replay one update from its base checkpoint and beacon-chosen batch. Exit status 1 on a mismatch."""

import argparse

from loom_mesh.api.remote_node import RemoteNode
from loom_mesh.audit.run_readers import RecentReader
from loom_mesh.cli.formatting import create_progress_bar, print_fields
from loom_mesh.cli.options import add_replay_options, parse_count, parse_index
from loom_mesh.cli.sources import (
    create_replay_options,
    open_untrusted_source,
    select_epoch,
    select_replay_workers,
)

MAX_SEARCHED_EPOCH_COUNT = 16


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_replay_options(parser)
    parser.add_argument("--epoch", type=parse_count, metavar="N", help="default: the latest with an update")
    parser.add_argument("--group", type=parse_index, default=0, metavar="N", help="replica group (default: 0)")
    parser.add_argument("--sketch", action="store_true", help="check the sketch too, which is the default")


def run_command(arguments: argparse.Namespace) -> int:
    with open_untrusted_source(arguments) as reader:
        epoch, group = select_epoch(reader, arguments.epoch), arguments.group
        if epoch == 0:
            raise ValueError(f"{arguments.source} has no finalized epoch to replay")
        if arguments.epoch is None:  # The last blocks of a paused or finished run merge nothing.
            epoch = next((item for item in range(epoch, 0, -1) if reader.read_entry(item).part_digests), epoch)
            recent_epochs = range(epoch, 0, -1)[:MAX_SEARCHED_EPOCH_COUNT]  # A block may merge only other groups.
            epoch = next((item for item in recent_epochs if group in reader.read_entry(item).merged_groups), epoch)
        worker_count = select_replay_workers(reader, arguments, 1)
        options = create_replay_options(arguments, worker_count)
        merging_epoch = reader.find_merging_epoch(epoch, group) if isinstance(reader, RecentReader) else epoch
        # The replay of an earlier release reads the block again, and binds only its parent to the checkpoint.
        entry = reader.verify_epoch(merging_epoch) if reader.trusted_checkpoint else None
        if entry and isinstance(reader.source, RemoteNode):
            reader.source.verified_entries[merging_epoch] = entry.encoded_entry
        replayed = reader.replay_update(merging_epoch, group, options, worker_count, create_progress_bar)
    omission = f" was omitted; its residual passes into epoch {merging_epoch}, which" * (merging_epoch != epoch)
    text = f"epoch {epoch}, group {group}{omission} replays bit-exactly"
    print_fields([("Update", text), ("Commitment", replayed.hex())])
    return 0
