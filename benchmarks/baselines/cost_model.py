"""Simulated time: tokens over the node speed, and uploaded bytes over the uplink rate.

Latency, stragglers, packet loss, download limits and the time for the optimizer and the compressor are taken as zero.
"""

import csv
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.baselines.workload import DEFAULT_MODEL

UPLINK_BYTES_PER_SECOND = 20e6 / 8 * DEFAULT_MODEL.parameter_count / 1.3e9
PACKET_OVERHEAD = 1500 / 1472  # IPv4 and UDP headers on full packets.
HIVEMIND_TRAFFIC_PATH = Path(__file__).parent / "results" / "hivemind_traffic.csv"


class Schedule(NamedTuple):
    round_count: int
    training_seconds: float  # Per round.
    upload_bytes: float  # Per peer and round. Every method receives as much as it sends.
    has_overlap: bool

    def compute_elapsed_seconds(self):
        """Return the time at which every peer holds the final weights."""
        phase_seconds = (self.training_seconds, self.upload_bytes / UPLINK_BYTES_PER_SECOND)
        return sum(phase_seconds) + (self.round_count - 1) * (max if self.has_overlap else sum)(phase_seconds)


def create_schedule(settings):
    round_token_count = settings.round_step_count * settings.sequence_count * DEFAULT_MODEL.sequence_length
    training_seconds = round_token_count / settings.tokens_per_second
    match settings.method:
        case "single":
            upload_bytes = 0
        case "sparseloco":  # The density is the largest that the uplink carries during a round.
            upload_bytes = training_seconds * UPLINK_BYTES_PER_SECOND
        case "powersgd":
            upload_bytes = interpolate_hivemind_bytes(settings.peer_count, settings.rank)
    round_count = max(1, round(settings.mebitoken_count * 2**20 / round_token_count))
    return Schedule(round_count, training_seconds, upload_bytes, settings.has_overlap)


def interpolate_hivemind_bytes(peer_count, rank):
    with HIVEMIND_TRAFFIC_PATH.open() as file:
        rows = [row for row in csv.DictReader(file) if int(row["peer_count"]) == peer_count]
    ranks, upload_bytes = ([int(row[column]) for row in rows] for column in ("rank", "upload_bytes"))
    if not rows or not ranks[0] <= rank <= ranks[-1]:
        raise ValueError(f"{HIVEMIND_TRAFFIC_PATH} does not cover {peer_count=} and {rank=}")
    return np.interp(rank, ranks, upload_bytes)
