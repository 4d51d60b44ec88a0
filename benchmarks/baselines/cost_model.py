"""Simulated time: measured seconds per training step, plus uploaded bytes over the uplink rate.

Latency, stragglers, packet loss, download limits and the time to compress are all taken as zero.
"""

import bisect
import csv
import math
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.baselines.compression import TOP_K_BLOCK_SIZE, compute_dense_bytes, compute_top_k_bytes

UPLINK_BYTES_PER_SECOND = 15_400 / 8
PACKET_OVERHEAD = 1500 / 1472  # IPv4 and UDP headers on full packets.
# Seconds on one core for the default model: per step, per sequence, and Muon's extra per step. measure_step_time.py
# prints them. "idle" is the rate for which the oldest stored runs were scheduled. Muon was not timed in PyTorch.
STEP_TIMES = {"idle": (0.003, 0.003, 0.006), "busy": (0.002, 0.0031, 0.01), "pytorch": (0.005, 0.0214, math.inf)}
# The two machines of docs/performance.md, with all 32 virtual cores busy. No stored run was tuned for them.
STEP_TIMES |= {"zen5": (0.0008, 0.0049, 0.006), "zen3": (0.008, 0.0144, 0.029)}
HIVEMIND_TRAFFIC_PATH = Path(__file__).parent / "results" / "hivemind_traffic.csv"


class Schedule(NamedTuple):
    local_step_count: int
    upload_bytes: int  # Per peer and round. Every method receives as much as it sends.
    overlap: bool
    step_seconds: float

    def compute_elapsed_seconds(self, round_count):
        """Return the time at which every peer holds the result of the first `round_count` rounds."""
        phase_seconds = (self.local_step_count * self.step_seconds, self.upload_bytes / UPLINK_BYTES_PER_SECOND)
        return sum(phase_seconds) + (round_count - 1) * (max if self.overlap else sum)(phase_seconds)


def compute_step_seconds(settings):
    step_seconds, sequence_seconds, muon_seconds = STEP_TIMES[settings.speed]
    return (
        step_seconds + sequence_seconds * settings.sequence_count + (muon_seconds if settings.muon_rate_factor else 0)
    )


def resolve_density(settings, parameter_count):
    """Replace a density of 0 by the largest at which an upload takes no longer than an overlapped round."""
    if settings.density or settings.method not in ("sparseloco", "choco", "choco_local"):
        return settings
    counts = range(2, TOP_K_BLOCK_SIZE // 2)
    candidates = [msgspec.structs.replace(settings, density=count / TOP_K_BLOCK_SIZE) for count in counts]
    byte_limit = UPLINK_BYTES_PER_SECOND * settings.duration_seconds / (settings.round_count + 1)
    index = bisect.bisect(candidates, byte_limit, key=lambda each: compute_upload_bytes(each, parameter_count))
    return candidates[max(0, index - 1)]


def create_schedule(settings, parameter_count, sequence_length):
    """Choose the largest local step count that `settings.token_count` and `settings.duration_seconds` allow."""
    upload_bytes = round(compute_upload_bytes(settings, parameter_count))
    link_seconds, step_seconds = upload_bytes / UPLINK_BYTES_PER_SECOND, compute_step_seconds(settings)
    duration_seconds, round_count = settings.duration_seconds or math.inf, settings.round_count
    if settings.overlap:
        compute_seconds = min(
            (duration_seconds - link_seconds) / round_count, duration_seconds - round_count * link_seconds
        )
    else:
        compute_seconds = duration_seconds / round_count - link_seconds
    token_limit = (settings.token_count or math.inf) / (round_count * settings.sequence_count * sequence_length)
    local_step_count = int(min(compute_seconds / step_seconds, token_limit))
    if local_step_count < 1:
        raise ValueError(f"{duration_seconds=} leaves no time to train with {round_count=} and {link_seconds=:.1f}")
    return Schedule(local_step_count, upload_bytes, settings.overlap, step_seconds)


def compute_upload_bytes(settings, parameter_count):
    """Return what the busiest node sends in one round, if all `node_count` nodes share the relaying evenly.

    Relaying a dense or low-rank average then takes no more than a peer already sends, but sparse messages do not add.
    """
    peer_count = settings.peer_count
    relayed_count = peer_count * (1 - 1 / max(1, settings.node_count))
    match settings.method:
        case "single":
            return 0
        case "diloco":  # Reduce-scatter and all-gather.
            return PACKET_OVERHEAD * 2 * (peer_count - 1) / peer_count * compute_dense_bytes(parameter_count, settings)
        case "sparseloco":  # Each message goes to every other peer.
            return PACKET_OVERHEAD * max(peer_count - 1, relayed_count) * compute_top_k_bytes(parameter_count, settings)
        case "choco" | "choco_local":  # A ring.
            message_count = max(min(2, peer_count - 1), relayed_count)
            return PACKET_OVERHEAD * message_count * compute_top_k_bytes(parameter_count, settings)
        case "powersgd" | "powersgd_gradients":
            return interpolate_hivemind_bytes(peer_count, settings.rank)


def interpolate_hivemind_bytes(peer_count, rank):
    with HIVEMIND_TRAFFIC_PATH.open() as file:
        rows = [row for row in csv.DictReader(file) if int(row["peer_count"]) == peer_count]
    ranks, upload_bytes = ([int(row[column]) for row in rows] for column in ("rank", "upload_bytes"))
    if not rows or not ranks[0] <= rank <= ranks[-1]:
        raise ValueError(f"{HIVEMIND_TRAFFIC_PATH} does not cover {peer_count=} and {rank=}")
    return np.interp(rank, ranks, upload_bytes)
