"""Tabulates the operations in the blocks of a run on real processes, by kind and cause.

python -m benchmarks.body_bytes runs/large --first-epoch 50
"""

import argparse
from collections import Counter
from pathlib import Path

import msgspec

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT
from loom_mesh.chain.credit import find_period, locate_attempt
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import LateProof, Presence, Profile, Receipt
from loom_mesh.chain.transition import ChainRules
from loom_mesh.testbed.checker.history import read_history
from loom_mesh.testbed.checker.recorded_chain import build_chain


def describe_presence(state, presence):
    account, miss_count = state.accounts[presence.node_id], state.missed_heartbeats.get(presence.node_id, 0)
    if presence.node_id not in state.registry:
        return "return"
    if presence.nonce not in (b"", account.nonce):
        return "lost vote log"
    if miss_count >= SUSPECT_MISS_COUNT:
        return "suspect"
    names = Profile.__struct_fields__
    changed = [name for name in names if getattr(presence.profile, name) != getattr(account.profile, name)]
    return " and ".join(changed) or ("few misses" if miss_count else "no miss")


def describe_operation(state, operation):
    if isinstance(operation, Presence):
        return describe_presence(state, operation)
    if isinstance(operation, Receipt):
        period = find_period(state.credit_periods, operation.group, operation.last_epoch)
        return f"attempt {locate_attempt(period, state.epoch)[0]}" if period and period.key else "first"
    if isinstance(operation, LateProof):
        return "registered" if state.find_account_id(operation.key_hash) in state.registry else "unregistered"
    return ""


def print_table(rules, blocks):
    """`blocks` yields each body with the state before it."""
    counts, byte_counts, block_count = Counter(), Counter(), 0
    for state, body in blocks:
        editor, block_count = StateEditor(rules.genesis, rules.scheme, state), block_count + 1
        for operation in body:
            cause = describe_operation(state, operation) if editor.apply_operation(operation) else "no effect"
            counts[label := f"{type(operation).__name__} {cause}"] += 1
            byte_counts[label] += len(msgspec.msgpack.encode(operation))
    print("| Operation | Per block | Bytes each | Bytes per block |\n|---|---|---|---|")
    rows = [(label, counts[label], byte_counts[label]) for label in sorted(counts)]
    for label, count, size in (*rows, ("All", counts.total(), byte_counts.total())):
        print(f"| {label} | {count / block_count:.2f} | {size / count:.0f} | {size / block_count:.0f} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", type=Path, nargs="+", help="history files, or directories that hold them")
    parser.add_argument("--first-epoch", type=int, default=1)
    options = parser.parse_args()
    chain = build_chain(history := read_history(options.paths))
    blocks = [(state, entry.body) for state, entry in zip(chain.states, chain.entries, strict=False)]
    print_table(ChainRules(history.genesis), blocks[options.first_epoch - 1 :])


if __name__ == "__main__":
    main()
