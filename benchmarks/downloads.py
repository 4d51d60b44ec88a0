"""Simulates the downloads of an old mesh of 4,000 nodes in a young, small one, and prints how each stage fares.

python -m benchmarks.downloads scenarios/benchmark-4000.toml --node-count 128 --epochs 60

A tenth as many newcomers as founders start together, and take a snapshot. States and entries are padded in transit to
their sizes after 700 epochs. A third of the founders seem to have left until a newcomer has skipped to a recent state.
"""

import functools
import hashlib
import statistics

from msgspec.structs import replace

from benchmarks.epoch_time import create_config, parse_options
from loom_mesh.chain.state import STATE_CHUNK_BYTES
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.network.budget import TrafficBudget
from loom_mesh.network.chunks import FIRST_EXCHANGE_STREAM, Chunk, ChunkRequest, ChunkStatus
from loom_mesh.sync import chunk_source, downloads, entries, state_download
from loom_mesh.sync.catch_up.ledger import Ledger
from loom_mesh.sync.sources import SourceSelector
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.simulator import endpoint, monitor
from loom_mesh.testbed.simulator.shards import open_simulation

JOIN_EPOCH = 17
STATE_PADDING_BYTES, ENTRY_PADDING_BYTES, SNAPSHOT_BYTES = 780_000, 3200, 2_700_000  # The last compresses to 1.7 MB.
SETTINGS = [f'faults=[{{kind="join", at_epoch={JOIN_EPOCH}, share=0.1}}]', "mesh.snapshot_interval_epochs=8"]
OPERATION_BYTES = 6000  # By this much, the windows of 4,000 nodes are fuller.
REPORT_INTERVAL_EPOCHS = 10
STAGES = ("skipped", "snapshot_selected", "finalized", "live")


def pad_transfers():
    blobs = (
        hashlib.shake_128(bytes([index])).digest(STATE_CHUNK_BYTES) for index in range(STATE_PADDING_BYTES // 4096)
    )
    padding = {hash_bytes(blob): blob for blob in blobs}
    download, source = state_download.StateDownload, chunk_source.ChunkSource
    fetch_level, handle_level, encode_chunk = download._fetch_level, download._handle_level, source._encode_chunk

    def encode_padded_chunk(self, key):
        if key.digest in padding:
            self._read_state_blobs(key.index - 1)
            return b"\0" + padding[key.digest]
        return encode_chunk(self, key) + bytes(ENTRY_PADDING_BYTES * (key.stream == Stream.ENTRY))

    source._encode_chunk = encode_padded_chunk
    download._fetch_level = lambda self, digests, height: fetch_level(self, digests + [*padding] * (not height), height)
    download._handle_level = lambda self, blobs, height: handle_level(
        self, blobs[: None if height else -len(padding)], height
    )
    downloads.count_max_entry_bytes = lambda *values: entries.count_max_entry_bytes(*values) + ENTRY_PADDING_BYTES
    downloads.unpack_entry = lambda rules, parent, data: entries.unpack_entry(
        rules, parent, data[:-ENTRY_PADDING_BYTES]
    )


def force_snapshots():
    estimate_saving = Ledger.estimate_skip_saving

    def estimate_old_saving(self, snapshot_epoch):
        is_forced = self.trusted_epoch and not self.first_epoch
        return 10**8 if is_forced else estimate_saving(self, snapshot_epoch)

    Ledger.estimate_skip_saving, list_sources = estimate_old_saving, SourceSelector.list_ledger_sources
    SourceSelector.list_ledger_sources = lambda self, state, _: list_sources(self, state, state.epoch < JOIN_EPOCH - 2)


def reduce_spare_bytes():
    count_spare_bytes = TrafficBudget.count_spare_bytes
    TrafficBudget.count_spare_bytes = lambda self: count_spare_bytes(self) - OPERATION_BYTES


def label_streams():
    classify_payload = endpoint.classify_payload.__wrapped__

    @functools.lru_cache(maxsize=2**14)
    def classify_download(payload):
        label, message = classify_payload(payload)
        if isinstance(message, Chunk | ChunkRequest | ChunkStatus) and message.key.stream < FIRST_EXCHANGE_STREAM:
            label = f"sync {Stream(message.key.stream).name if isinstance(message, Chunk) else label}"
        return label, message

    endpoint.classify_payload = monitor.classify_payload = classify_download


def hide_departed_founders(simulation):
    hosts, deliver_datagram = simulation.hosts, simulation.network.deliver_datagram

    def is_hidden(newcomer, founder):
        if not (newcomer.settings.ticket and newcomer.process and founder.index % 3 == 0):
            return False
        is_bootstrap_peer = founder.settings.key.transport_key in dict(newcomer.settings.bootstrap_peers)
        return not (newcomer.process.core.ledger.first_epoch or is_bootstrap_peer)

    def deliver_visible_datagram(index, time, data, source_index, *addresses):
        if not (is_hidden(hosts[index], hosts[source_index]) or is_hidden(hosts[source_index], hosts[index])):
            deliver_datagram(index, time, data, source_index, *addresses)

    simulation.network.deliver_datagram = deliver_visible_datagram


def list_newcomers(simulation):
    return sorted(
        (host for host in simulation.hosts if host.settings.ticket and not host.adversary), key=get_link_class
    )


def get_link_class(host):
    addressing = host.link.addressing
    return "symmetric" if addressing.is_symmetric else "punchable" if addressing.is_outbound_only else "public"


def print_progress(simulation, first_epoch):
    chain, state = simulation.monitor.chain, simulation.monitor.latest_state
    seconds = (chain[state.epoch].time - chain[first_epoch].time) / max(1, state.epoch - first_epoch)
    sizes = (f"{get_link_class(host)[:3]} {host.link.received_bytes // 1000}" for host in list_newcomers(simulation))
    print(f"epoch {state.epoch}: {seconds:.1f} s each, {len(state.registry)} registered; kB:", *sizes, flush=True)


def print_downloads(simulation):
    print(f"link, sent kB, received kB, seconds to {', '.join(STAGES)}")
    for host in list_newcomers(simulation):
        events, times = [event for event in simulation.monitor.records.events if event.host_index == host.index], {}
        for time, _, name, fields in events:
            times.setdefault("live" if fields.get("is_live") else name, time - events[0].time)
        cells = (f"{times[name]:5.0f}" if name in times else "    -" for name in STAGES)
        print(f"{get_link_class(host):9} {host.link.sent_bytes // 1000:5} {host.link.received_bytes // 1000:5}", *cells)


def print_windows(simulation):
    records = simulation.monitor.records
    for link, window_sum in sorted(records.window_sums.items()):
        sizes, count = sorted(window_sum.total_bytes), len(window_sum.total_bytes)
        items = window_sum.sent_bytes_by_type.items()
        sent = {
            name: size // count for name, size in items if name.startswith(("sync", "transport")) and size > 20 * count
        }
        print(
            link, f"windows: median {statistics.median(sizes):.0f}, 99% {sizes[99 * count // 100]}, {sizes[-1]}", sent
        )
    print(len(records.violations), "violations", *records.violations[:4], sep="\n")


def main():
    options = parse_options(__doc__)
    options.set = [*SETTINGS, "churn.rate_per_hour=0", "cpu.task_seconds=19", *options.set]
    for patch in (pad_transfers, force_snapshots, reduce_spare_bytes, label_streams):
        patch()
    with open_simulation(replace(create_config(options), checkpoint_bytes=SNAPSHOT_BYTES)) as simulation:
        hide_departed_founders(simulation)
        for epoch in range(0, options.epochs, REPORT_INTERVAL_EPOCHS):
            is_live = simulation.run_to_epoch(min(options.epochs, epoch + REPORT_INTERVAL_EPOCHS))
            print_progress(simulation, max(1, epoch))
            if not is_live:
                break
    print_downloads(simulation)
    print_windows(simulation)


if __name__ == "__main__":
    main()
