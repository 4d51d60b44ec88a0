"""Check a chain from its genesis: every certificate, update, merge and weights root. Exit status 1 on a mismatch."""

import argparse
import time

from loom_mesh.audit.verify import check_snapshots, verify_chain
from loom_mesh.chain.transition import ChainError
from loom_mesh.cli.formatting import create_progress_bar, format_duration, print_fields
from loom_mesh.cli.options import add_replay_options, parse_count
from loom_mesh.cli.resources import select_worker_count
from loom_mesh.cli.sources import bind_learner, open_source, select_epoch
from loom_mesh.storage.archive import Archive


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_replay_options(parser)
    parser.add_argument("--last-epoch", type=parse_count, metavar="N", help="default: the source's latest")


def run_command(arguments: argparse.Namespace) -> int:
    start_time = time.monotonic()
    with open_source(arguments.source, arguments.run_id) as source:
        genesis, last_epoch = source.rules.genesis, select_epoch(source, arguments.last_epoch)
        if last_epoch == 0:
            raise ValueError(f"{arguments.source} has no finalized epoch to verify")
        if isinstance(source, Archive):
            _check_storage(source, last_epoch)
        worker_count = arguments.workers or select_worker_count(
            genesis, arguments.device, last_epoch * genesis.plan.group_count
        )
        with create_progress_bar("Replaying", range(last_epoch)) as progress_bar:
            result = verify_chain(
                source,
                bind_learner(source, arguments, worker_count),
                last_epoch=last_epoch,
                worker_count=worker_count,
                on_epoch=lambda _: progress_bar.update(),
            )
    if result.failures:
        raise ChainError(result.failures[0].epoch, "; ".join(failure.reason for failure in result.failures))
    print_fields(
        [
            ("Run id", genesis.run_id.hex()),
            ("Checkpoint", f"epoch {result.last_epoch}, hash {result.last_hash.hex()}"),
            ("Verified", f"{result.last_epoch} certificates and weights roots"),
            ("Replayed", f"{result.update_count} updates and {result.slice_count} merged slices, bit-exactly"),
            ("Time", f"{format_duration(time.monotonic() - start_time)} with {worker_count=}"),
        ]
    )
    return 0


def _check_storage(archive: Archive, last_epoch: int) -> None:
    for epoch in range(1, last_epoch + 1):
        if digests := archive.list_missing_parts(archive.read_entry(epoch)):
            advice = "if this node synced from a later snapshot, verify its URL or another node's directory"
            raise ChainError(epoch, f"the delta part {digests[0].hex()} is missing or corrupt; {advice}")
    check_snapshots(archive, last_epoch)
