"""Follow a node's run until it finishes: print a line per epoch, and optionally write TensorBoard scalars."""

import argparse
import contextlib
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from loom_mesh.api.http_client import ApiError, fetch_json
from loom_mesh.api.metrics import list_training_samples
from loom_mesh.api.status import NodeStatus
from loom_mesh.api.views import LossesView
from loom_mesh.cli.formatting import escape_text, print_warning
from loom_mesh.cli.options import parse_path
from loom_mesh.cli.status import add_node_selection, fetch_status, list_alerts, list_training_fields
from loom_mesh.learning.data.optional_dependency import import_data_dependency
from loom_mesh.node.data_directory import DataDirectory

POLL_INTERVAL_SECONDS = 1.0
RUN_NAME_BYTES = 8


class _ScalarWriter:
    """Writes in the caller's thread. A failed write ends the thread of a `SummaryWriter`, which then blocks forever.

    TensorBoard drops the points at and above the step of each new one, so steps only rise within a run's directory.
    """

    def __init__(self, directory: Path) -> None:
        self._summary = import_data_dependency("tensorboardX.summary", extra="tensorboard")
        self._events = import_data_dependency("tensorboardX.event_file_writer", extra="tensorboard")
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self._writers: dict[str, Any] = {}
        self._next_epochs: Counter[tuple[str, str]] = Counter()  # By run and tag.

    def add_status(self, status: NodeStatus) -> None:
        run_name, loss_epoch = bytes.fromhex(status.run_id)[:RUN_NAME_BYTES].hex(), status.training.loss_epoch or 0
        for name, value, _ in list_training_samples(status):
            is_loss = name == "validation_loss"
            epoch = loss_epoch if is_loss else status.finalized_epoch
            if epoch >= self._next_epochs[run_name, name]:
                if status.is_caught_up:
                    self._add_scalar(run_name, name, value, epoch)
                if status.is_caught_up or is_loss:  # The loss of an old epoch outlasts the catch-up.
                    self._next_epochs[run_name, name] = epoch + 1

    def close(self) -> None:
        for writer in self._writers.values():
            writer.close()

    def _add_scalar(self, run_name: str, name: str, value: float, epoch: int) -> None:
        if run_name not in self._writers:
            (self._directory / run_name).mkdir(exist_ok=True)
            self._writers[run_name] = self._events.EventsWriter(str(self._directory / run_name / "events"))
        writer, summary = self._writers[run_name], self._summary.scalar(name, value)
        writer.write_event(self._events.event_pb2.Event(wall_time=time.time(), step=epoch, summary=summary))
        writer.flush()


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_selection(parser)
    parser.add_argument(
        "--tensorboard", type=parse_path, metavar="DIR", help="write TensorBoard events here, by run id"
    )


def run_command(arguments: argparse.Namespace) -> int:
    with contextlib.ExitStack() as cleanup:
        writer, printed_progress, printed_lines = None, None, set[str]()
        if arguments.tensorboard:
            writer = cleanup.enter_context(contextlib.closing(_ScalarWriter(arguments.tensorboard)))
        for status in _poll_statuses(arguments):
            stall_reason = status.activity if status.phase == "banned" else status.stall_reason
            alerts = {f"{label}: {text}" for label, text in [*list_alerts(status), ("Stall", stall_reason)] if text}
            lines, printed_lines = sorted(alerts - printed_lines), alerts
            if writer:
                writer.add_status(status)
            if printed_progress != (progress := (status.finalized_epoch, _has_final_loss(status))):
                printed_progress = progress
                fields = "; ".join(f"{label.lower()} {text}" for label, text in list_training_fields(status.training))
                lines.append(f"epoch {status.finalized_epoch}: {fields}")
            for line in lines:
                print(escape_text(line), flush=True)
    return 0


def _has_final_loss(status: NodeStatus) -> bool:
    return status.phase == "finished" and status.training.loss_epoch == status.finalized_epoch


def _request_final_loss(url: str | None, directory: DataDirectory, epoch: int) -> None:
    """A node evaluates its latest weights while its curve is polled. Raise ApiError if it cannot."""
    info = None if url else directory.read_runtime_info()
    if not (url := url or (info.api_url if info else None)):
        raise ApiError("the node has stopped")
    curve = fetch_json(url, "/v1/losses", LossesView)
    if curve.error or curve.first_available_epoch > epoch:
        raise ApiError(curve.error or f"the node lacks the weights of {epoch=}")


def _poll_statuses(arguments: argparse.Namespace) -> Iterator[NodeStatus]:
    """Only the first request must succeed, so that a restart or an upgrade does not end the command."""
    directory, has_answered = DataDirectory(arguments.data_directory), True
    yield (status := fetch_status(arguments.url, directory))
    while status.phase != "finished" or status.awaits_successor:
        time.sleep(POLL_INTERVAL_SECONDS)
        try:
            yield (status := fetch_status(arguments.url, directory))
            has_answered = True
        except ApiError as error:
            if has_answered:
                print(escape_text(f"retrying: {error}"), flush=True)
            has_answered = False
    try:
        while status.phase == "finished" and not _has_final_loss(status):
            _request_final_loss(arguments.url, directory, status.finalized_epoch)
            time.sleep(POLL_INTERVAL_SECONDS)
            yield (status := fetch_status(arguments.url, directory))
    except ApiError as error:
        print_warning(f"the loss of the final weights is unknown: {error}")
