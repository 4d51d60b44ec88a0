"""Simulates the downloads of a long run of 4,000 nodes in a mesh of a few hundred, and prints how long each stage takes.

python -m benchmarks.downloads scenarios/benchmark-4000.toml --node-count 200 --epochs 130 --shard-count 4

States and entries are padded in transit to their sizes after 700 epochs of 4,000 nodes. Before `SNAPSHOT_EPOCH`, kills
replace founders cheaply. From then on, a node without a store takes a snapshot, as it would in an old run.
"""

import functools
import hashlib
import statistics
from collections import defaultdict

from msgspec.structs import replace

from benchmarks.epoch_time import create_config, parse_options
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.network.chunks import FIRST_EXCHANGE_STREAM, Chunk, ChunkRequest, ChunkStatus
from loom_mesh.sync import chunk_source, downloads, entries, state_download
from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator import endpoint, monitor
from loom_mesh.testbed.simulator.shards import open_simulation

SNAPSHOT_EPOCH = 48
STATE_PADDING_BYTES, ENTRY_PADDING_BYTES, SNAPSHOT_BYTES = 780_000, 3200, 2_700_000  # The last compresses to 1.7 MB.
REPLACEMENTS = ", ".join(
    f'{{kind="kill", at_epoch={epoch}, share=0.13, duration_seconds=30, disk="new_identity"}}' for epoch in (2, 12, 22, 32)
)
REPORT_INTERVAL_EPOCHS = 16
STAGES = ("skipped", "snapshot_selected", "finalized", "live")


def pad_transfers():
    blobs = (hashlib.shake_128(bytes([index])).digest(STATE_CHUNK_BYTES) for index in range(STATE_PADDING_BYTES // 4096))
    padding = {hash_bytes(blob): blob for blob in blobs}
    download, source = state_download.StateDownload, chunk_source.ChunkSource
    fetch_level, handle_level, encode_chunk = download._fetch_level, download._handle_level, source._encode_chunk

    def encode_padded_chunk(self, key):
        if key.digest in padding:
            self._read_state_blobs(key.index - 1)
            return b"\0" + padding[key.digest]
        return encode_chunk(self, key) + bytes(ENTRY_PADDING_BYTES * (key.stream == Stream.ENTRY and is_padded(key.index)))

    def is_padded(epoch):
        return epoch >= SNAPSHOT_EPOCH - 16

    source._encode_chunk = encode_padded_chunk
    download._fetch_level = lambda self, digests, height: fetch_level(self, digests + [*padding] * (not height), height)
    download._handle_level = lambda self, blobs, height: handle_level(self, blobs[: None if height else -len(padding)], height)
    downloads.count_max_entry_bytes = lambda *values: entries.count_max_entry_bytes(*values) + ENTRY_PADDING_BYTES
    downloads.unpack_entry = lambda rules, parent, data: entries.unpack_entry(
        rules, parent, data[: -ENTRY_PADDING_BYTES if is_padded(parent.epoch + 1) else None]
    )


def force_snapshots():
    estimate_saving = Ledger.estimate_skip_saving

    def estimate_old_saving(self, snapshot_epoch):
        is_forced = self.state.epoch == 0 and max(self.trusted_epoch, self.reported_epoch) >= SNAPSHOT_EPOCH
        return 10**8 if is_forced else estimate_saving(self, snapshot_epoch)

    Ledger.estimate_skip_saving = estimate_old_saving


def label_streams():
    classify_payload = endpoint.classify_payload.__wrapped__

    @functools.lru_cache(maxsize=2**14)
    def classify_download(payload):
        label, message = classify_payload(payload)
        if isinstance(message, Chunk | ChunkRequest | ChunkStatus) and message.key.stream < FIRST_EXCHANGE_STREAM:
            label = f"sync {Stream(message.key.stream).name if isinstance(message, Chunk) else label}"
        return label, message

    endpoint.classify_payload = monitor.classify_payload = classify_download


pad_transfers()  # At import, so that they apply to every shard.
force_snapshots()
label_streams()


def print_progress(simulation, first_epoch):
    chain, state = simulation.monitor.chain, simulation.monitor.latest_state
    seconds = (chain[state.epoch].time - chain[first_epoch].time) / max(1, state.epoch - first_epoch)
    founder_count = sum(not state.accounts[node_id].possession_proof for node_id in state.registry)
    running_count = sum(host.is_running for host in simulation.hosts)
    print(
        f"epoch {state.epoch}: {seconds:.1f} s each, {len(state.registry)} registered, {founder_count} founders, "
        f"{running_count} running",
        flush=True,
    )


def print_downloads(simulation):
    start_time, latest, restarts = simulation.monitor.chain[SNAPSHOT_EPOCH].time, {}, defaultdict(list)
    for time, index, name, fields in simulation.monitor.records.events:
        if name == "started" and time > start_time:
            addressing = simulation.hosts[index].link.addressing
            link = "symmetric" if addressing.is_symmetric else "punchable" if addressing.is_outbound_only else "public"
            latest[index] = {"start": time, "end": simulation.scheduler.now - time}
            restarts[link, "stored" if fields["epoch"] else "empty"].append(latest[index])
        elif (stages := latest.get(index)) and "live" not in stages:
            stages.setdefault("live" if fields.get("is_live") else name, time - stages["start"])
    for key, items in sorted(restarts.items()):
        print(*key, len(items), f"starts; seconds to {', '.join(STAGES)}")
        for stages in items:
            end = "" if "live" in stages else f" (observed for {stages.get('stopped', stages['end']):.0f})"
            print("   ", *(f"{stages[name]:5.0f}" if name in stages else "    -" for name in STAGES), end)


def print_windows(simulation):
    records = simulation.monitor.records
    for link, window_sum in sorted(records.window_sums.items()):
        sizes, count = sorted(window_sum.total_bytes), len(window_sum.total_bytes)
        items = window_sum.sent_bytes_by_type.items()
        sent = {name: size // count for name, size in items if name.startswith(("sync", "transport")) and size > 20 * count}
        print(link, f"windows: median {statistics.median(sizes):.0f}, 99% {sizes[99 * count // 100]}, {sizes[-1]}", sent)
    print(len(records.violations), "violations", *records.violations[:4], sep="\n")


def main():
    options = parse_options(__doc__)
    options.set = [f"faults=[{REPLACEMENTS}]", "mesh.snapshot_interval_epochs=16", *options.set]
    config = replace(create_config(options), shard_count=options.shard_count, checkpoint_bytes=SNAPSHOT_BYTES)
    with open_simulation(config) as simulation:
        for epoch in range(0, options.epochs, REPORT_INTERVAL_EPOCHS):
            is_live = simulation.run_to_epoch(min(options.epochs, epoch + REPORT_INTERVAL_EPOCHS))
            print_progress(simulation, max(1, epoch))
            if not is_live:
                break
    print_downloads(simulation)
    print_windows(simulation)


if __name__ == "__main__":
    main()
