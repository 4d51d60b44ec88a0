"""Print, as CSV, the IP bytes that a real hivemind peer sends in one PowerSGD round, matchmaking included.

Run it in a network namespace of its own, so that the loopback counters hold nothing else:

unshare -n sh -c "ip link set lo up mtu 1500 gso_max_segs 1; python -m benchmarks.baselines.measure_hivemind_traffic"
"""

import argparse
import contextlib
import itertools
import statistics

import numpy as np
import psutil

from benchmarks.baselines.hivemind_averager import HivemindAverager
from benchmarks.baselines.workload import create_layout

ETHERNET_HEADER_BYTES = 14
ROUND_COUNT = 5


def read_sent_bytes():
    counters = psutil.net_io_counters(pernic=True)["lo"]
    return counters.bytes_sent - ETHERNET_HEADER_BYTES * counters.packets_sent


def measure_upload_bytes(layout, peer_count, rank):
    """Return the median over rounds of the mean over peers."""
    vectors = 0.01 * np.random.default_rng(0).standard_normal((peer_count, layout.parameter_count), dtype=np.float32)
    with contextlib.closing(HivemindAverager(layout, peer_count, rank, seed=0)) as averager:
        totals = [read_sent_bytes()]
        for _ in range(ROUND_COUNT):
            averager.average_vectors(vectors)
            totals.append(read_sent_bytes())
    return round(statistics.median(np.diff(totals)) / peer_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peer-counts", type=int, nargs="+", default=[2, 4, 8, 16])
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 4, 16, 64])
    arguments = parser.parse_args()
    print("peer_count,rank,upload_bytes", flush=True)
    for peer_count, rank in itertools.product(arguments.peer_counts, arguments.ranks):
        print(peer_count, rank, measure_upload_bytes(create_layout(), peer_count, rank), sep=",", flush=True)


if __name__ == "__main__":
    main()
