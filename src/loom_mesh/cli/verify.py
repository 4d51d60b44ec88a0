"""Check a chain from its genesis: every certificate, update, merge and weights root. Exit status 1 on a mismatch."""

import argparse
import time

from loom_mesh.audit.ledger import ChainSource
from loom_mesh.audit.verify import Failure, check_snapshots, verify_chain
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
            check_snapshots(source, last_epoch)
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
            raise _create_error(source, result.failures)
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


def _create_error(source: ChainSource, failures: list[Failure]) -> ChainError:
    epoch, reasons = failures[0].epoch, [failure.reason for failure in failures]
    if isinstance(source, Archive) and source.list_missing_parts(source.read_entry(epoch)):
        reasons.append("if this node synced from a later snapshot, verify its URL or another node's directory")
    return ChainError(epoch, "; ".join(reasons))
