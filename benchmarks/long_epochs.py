"""Simulates a scenario in which chosen epochs last long, and prints their traffic windows by message type.

LONG_EPOCHS=12:45,15:70 python -m benchmarks.long_epochs scenarios/benchmark-4000.toml --node-count 700 --epochs 16
    --set mesh.payload_bytes=7500 --set churn.rate_per_hour=0.6 --shard-count 5

Each item is an epoch and the seconds for which its first leader stays silent while no view expires. The second leader
then finalizes it. These settings give 700 nodes about the load of 4,000. `FAILED_VIEWS` adds other faults, or
replaces the silence. `PROPOSAL_BYTES=1220` pads the proposals of view 1 to the size of an inline body among 4,000.
"""

import os
from types import SimpleNamespace

import msgspec

from benchmarks import failed_views
from benchmarks.failed_views import wrap_method
from loom_mesh.chain import planner
from loom_mesh.consensus.pacemaker import Pacemaker
from loom_mesh.network.messages import Proposal
from loom_mesh.node import message_router, message_sender
from loom_mesh.testbed.simulator.records import Records

LOADED_NODE_COUNT = 4000
ITEMS = [item.split(":") for item in os.environ.get("LONG_EPOCHS", "").split(",") if item]
WAIT_SECONDS = {int(epoch): float(seconds) for epoch, seconds in ITEMS}
PROPOSAL_BYTES = int(os.environ.get("PROPOSAL_BYTES", "0"))
PADDING_MARKER = b"padded"
failed_views.FAULTS.update({(epoch, 0): failed_views.FAULTS.get((epoch, 0), "silent") for epoch in WAIT_SECONDS})


def encode_padded_message(message):
    payload = msgspec.msgpack.encode(message)
    if isinstance(message, Proposal) and message.view == 1 and len(payload) + len(PADDING_MARKER) < PROPOSAL_BYTES:
        return (payload + PADDING_MARKER).ljust(PROPOSAL_BYTES, b"\0")
    return payload


message_sender.msgspec = SimpleNamespace(msgpack=SimpleNamespace(encode=encode_padded_message))


@wrap_method(message_router, "decode_message")
def decode_padded_message(original, payload):
    return original(payload.partition(PADDING_MARKER)[0])


@wrap_method(planner, "_estimate_body_bytes")
def estimate_body_bytes(original, node_count, cap_bytes):
    return original(LOADED_NODE_COUNT, cap_bytes)


@wrap_method(Pacemaker, "_compute_deadline")
def compute_deadline(original, pacemaker):
    seconds = 0 if pacemaker.view else WAIT_SECONDS.get(pacemaker.local.state.epoch + 1, 0)
    return max(original(pacemaker), pacemaker.local.progress.finalization_time + seconds)


@wrap_method(Records, "update_worst_window")
def record_window(original, records, itemized):
    original(records, itemized)
    if itemized.window.epoch in WAIT_SECONDS and itemized.window.epoch_count == 1:
        records.window_sums[f"epoch {itemized.window.epoch}"].add_window(itemized)


if __name__ == "__main__":
    failed_views.main()
