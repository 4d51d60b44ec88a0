"""Print each method's shortest simulated time to each target in benchmarks/targets.toml, as a Markdown table."""

import argparse
import math
import tomllib
from pathlib import Path

import msgspec

from benchmarks.baselines.cost_model import STEP_TIMES, Schedule, compute_step_seconds, compute_upload_bytes
from benchmarks.baselines.settings import Record
from loom_mesh.learning.model_config import ModelConfig

TARGETS_PATH = Path(__file__).parents[1] / "targets.toml"
RECORDS_PATH = Path(__file__).parent / "results" / "report.jsonl"


def retime_record(record, speed, node_count, peer_count):
    peer_count = peer_count or record.settings.peer_count
    settings = msgspec.structs.replace(record.settings, speed=speed, node_count=node_count, peer_count=peer_count)
    upload_bytes = round(compute_upload_bytes(settings, ModelConfig().parameter_count))
    return msgspec.structs.replace(record, settings=settings, upload_bytes=upload_bytes)


def is_comparable(settings, trained_peer_count):
    """Return whether a run with `trained_peer_count` peers has a meaningful time under `settings`."""
    node_count = settings.node_count or settings.peer_count
    if trained_peer_count > min(node_count, settings.peer_count) or compute_step_seconds(settings) == math.inf:
        return False
    if settings.method == "choco_local":
        return not settings.node_count
    return (node_count == 1) == (settings.method == "single")


def compute_time_to_target(record, target_loss):
    """Return the simulated seconds until the first evaluated loss at or below `target_loss`, or None."""
    step_seconds = compute_step_seconds(record.settings)
    schedule = Schedule(record.local_step_count, record.upload_bytes, record.settings.overlap, step_seconds)
    for round_count, loss in record.validation_losses.items():
        if loss is not None and loss <= target_loss:
            return schedule.compute_elapsed_seconds(round_count)
    return None


def format_fastest_run(records, target_loss):
    timed_records = [(compute_time_to_target(record, target_loss), record) for record in records]
    reached = [(seconds, record) for seconds, record in timed_records if seconds is not None]
    if not reached:
        return "not reached | | | | "
    seconds, record = min(reached, key=lambda timed_record: timed_record[0])
    traffic_fraction = 2 * record.upload_bytes / (4 * ModelConfig().parameter_count)
    shape = f"{record.settings.peer_count} | {record.settings.round_count} | {record.local_step_count}"
    return f"{seconds:,.0f} | {shape} | {traffic_fraction:.1%}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records_path", type=Path, nargs="?", default=RECORDS_PATH)
    parser.add_argument("--speed", default="busy", choices=STEP_TIMES)
    parser.add_argument("--node-count", type=int, default=0, help="nodes that must all get the checkpoint")
    parser.add_argument(
        "--peer-count", type=int, help="extrapolate: charge smaller runs the traffic of this many peers"
    )
    arguments = parser.parse_args()
    targets = tomllib.loads(TARGETS_PATH.read_text())
    groups = {}
    for record in msgspec.json.Decoder(Record).decode_lines(arguments.records_path.read_bytes()):
        retimed = retime_record(record, arguments.speed, arguments.node_count, arguments.peer_count)
        if is_comparable(retimed.settings, record.settings.peer_count):
            key = (
                record.settings.dataset,
                record.settings.method + " with Muon" * bool(record.settings.muon_rate_factor),
            )
            groups.setdefault(key, []).append(retimed)
    print("| Dataset | Method | Target | Seconds | Peers | Rounds | Local steps | Traffic per round |")
    print("|---" * 8 + "|")
    for (dataset, method), records in sorted(groups.items()):
        for target_loss in targets[dataset]["target_losses"]:
            columns = format_fastest_run(records, target_loss)
            print(f"| {dataset} | {method} | {target_loss:.3f} | {columns} |")


if __name__ == "__main__":
    main()
