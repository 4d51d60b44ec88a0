"""Follow a node's run until it finishes: print a line per epoch, and optionally write TensorBoard scalars."""

import argparse
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from loom_mesh.api.http_client import ApiError
from loom_mesh.api.metrics import list_training_samples
from loom_mesh.api.status import NodeStatus
from loom_mesh.cli.formatting import escape_text
from loom_mesh.cli.options import parse_path
from loom_mesh.cli.status import add_node_selection, fetch_status, list_alerts, list_training_fields
from loom_mesh.learning.data.optional_dependency import import_data_dependency
from loom_mesh.node.data_directory import DataDirectory

POLL_INTERVAL_SECONDS = 1.0


class _ScalarWriter:
    """Writes in the caller's thread. A failed write ends the thread of a `SummaryWriter`, which then blocks forever."""

    def __init__(self, directory: Path) -> None:
        self._summary = import_data_dependency("tensorboardX.summary", extra="tensorboard")
        self._events = import_data_dependency("tensorboardX.event_file_writer", extra="tensorboard")
        directory.mkdir(parents=True, exist_ok=True)
        self._writer = self._events.EventsWriter(str(directory / "events"))

    def add_scalar(self, name: str, value: float, epoch: int | None) -> None:
        summary = self._summary.scalar(name, value)
        self._writer.write_event(self._events.event_pb2.Event(wall_time=time.time(), step=epoch, summary=summary))
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_selection(parser)
    parser.add_argument("--tensorboard", type=parse_path, metavar="DIR", help="write event files for TensorBoard here")


def run_command(arguments: argparse.Namespace) -> int:
    with contextlib.ExitStack() as cleanup:
        writer, printed_lines = None, set[str]()
        if arguments.tensorboard:
            writer = cleanup.enter_context(contextlib.closing(_ScalarWriter(arguments.tensorboard)))
        reported_epochs: dict[str, int | None] = {}
        for status in _poll_statuses(arguments):
            stall_reason = status.activity if status.phase == "banned" else status.stall_reason
            alerts = {f"{label}: {text}" for label, text in [*list_alerts(status), ("Stall", stall_reason)] if text}
            lines, printed_lines = sorted(alerts - printed_lines), alerts
            for name, value, _ in list_training_samples(status):
                epoch = status.training.loss_epoch if name == "validation_loss" else status.finalized_epoch
                if writer and reported_epochs.get(name) != epoch:
                    writer.add_scalar(name, value, epoch)
                reported_epochs[name] = epoch
            if reported_epochs.get("summary") != status.finalized_epoch:
                reported_epochs["summary"] = status.finalized_epoch
                fields = "; ".join(f"{label.lower()} {text}" for label, text in list_training_fields(status.training))
                lines.append(f"epoch {status.finalized_epoch}: {fields}")
            for line in lines:
                print(escape_text(line), flush=True)
    return 0


def _poll_statuses(arguments: argparse.Namespace) -> Iterator[NodeStatus]:
    """Only the first request must succeed, so that a restart of the node does not end the command."""
    directory, has_answered = DataDirectory(arguments.data_directory), True
    yield (status := fetch_status(arguments.url, directory))
    while status.phase != "finished":
        time.sleep(POLL_INTERVAL_SECONDS)
        try:
            yield (status := fetch_status(arguments.url, directory))
            has_answered = True
        except ApiError as error:
            if has_answered:
                print(escape_text(f"retrying: {error}"), flush=True)
            has_answered = False
