"""Print each baseline's best speed-up over one tuned node, by dataset and node speed, as a Markdown table."""

import argparse
import tomllib
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.baselines.cost_model import create_schedule
from benchmarks.baselines.settings import Record

TARGETS_PATH = Path(__file__).parents[1] / "targets.toml"
RECORDS_PATH = Path(__file__).parent / "results" / "runs.jsonl"


def compute_single_node_tokens(dataset, loss):
    """Return the tokens after which one tuned node has `loss`, by log-linear interpolation. NaN outside the table."""
    targets = tomllib.loads(TARGETS_PATH.read_text())
    losses, token_counts = targets[dataset]["target_losses"][::-1], targets["token_counts"][::-1]
    return float(np.exp(np.interp(loss, losses, np.log(token_counts), left=np.nan, right=np.nan)))


def compute_speedup(record):
    single_node_tokens = compute_single_node_tokens(record.settings.dataset, record.validation_loss or np.inf)
    elapsed_seconds = create_schedule(record.settings).compute_elapsed_seconds()
    return single_node_tokens / record.settings.tokens_per_second / elapsed_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records_path", type=Path, nargs="?", default=RECORDS_PATH)
    groups = {}
    for record in msgspec.json.Decoder(Record).decode_lines(parser.parse_args().records_path.read_bytes()):
        settings = record.settings
        if settings.method != "single" and np.isfinite(compute_speedup(record)):
            groups.setdefault((settings.dataset, settings.tokens_per_second, settings.method), []).append(record)
    print("| Dataset | Tokens/s | Method | Peers | Loss | Single-node tokens | Speed-up |")
    print("|---" * 7 + "|")
    for (dataset, tokens_per_second, method), records in sorted(groups.items()):
        best = max(records, key=compute_speedup)
        mebitoken_count = compute_single_node_tokens(dataset, best.validation_loss) / 2**20
        print(
            f"| {dataset} | {tokens_per_second:,} | {method} with {best.settings.optimizer} | "
            f"{best.settings.peer_count} | {best.validation_loss} | {mebitoken_count:.1f}M | "
            f"{compute_speedup(best):.2f} |"
        )


if __name__ == "__main__":
    main()
