"""Estimates how fast a run trains and what it costs a volunteer. See journal/exchange-planning.md."""

import math
from typing import NamedTuple

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.planner import DELTAS_PER_WINDOW, SECONDS_PER_DAY, Plan
from loom_mesh.chain.task_sizes import APPLY_SECONDS_PER_PARAMETER, estimate_min_task_seconds, limit_task_size
from loom_mesh.learning.memory import estimate_memory
from loom_mesh.overlay.timing import TimingEstimator
from loom_mesh.sync.catch_up.server import MIN_LIMITED_SERVER_COUNT

DEFAULT_TOKENS_PER_SECOND = 5000  # One GPU on the 1.3B model.
OVERHEAD_SECONDS_PER_PARAMETER = 2 * APPLY_SECONDS_PER_PARAMETER  # Sketching, applying and hashing.
LINK_UTILIZATION = 0.5  # Uneven links, repairs and silent attackers take the rest.
TRANSFER_FACTOR = 3  # From the release of the sketches until a quorum holds the delta, in roofline epoch times.
QUEUEING_FACTOR = 1.6  # What parts on the same links add to the two vote phases, in roofline epoch times.


class Forecast(NamedTuple):
    task_token_count: int
    task_seconds: float
    epoch_limits: dict[str, float]  # The least epoch duration that each resource permits.
    tokens_per_epoch: int
    typical_bytes_per_epoch: float  # Sent plus received.
    downlink_bytes_per_second: float  # Of a newcomer.
    join_seconds: float

    @property
    def epoch_seconds(self) -> float:
        return max(self.epoch_limits.values())

    @property
    def epochs_per_day(self) -> float:
        return SECONDS_PER_DAY / self.epoch_seconds


def _count_task_tokens(
    config: RunConfig, tokens_per_second: float, network_seconds: float, overhead_seconds: float
) -> int:
    """Return the task size once the nodes have measured their speed."""
    mesh, sequence_count, length = config.mesh, config.training.get_sequence_count(), config.model.sequence_length
    if mesh.task_seconds and mesh.max_task_seconds:
        seconds = min(max(network_seconds, estimate_min_task_seconds(config)), mesh.max_task_seconds)
        capacity = tokens_per_second * (seconds - overhead_seconds) // length
        return length * limit_task_size(capacity, sequence_count * seconds / mesh.task_seconds)
    if mesh.task_seconds:
        return length * limit_task_size(tokens_per_second * mesh.task_seconds / length, sequence_count)
    return length * sequence_count


def estimate_run(
    config: RunConfig,
    plan: Plan,
    tokens_per_second: float = DEFAULT_TOKENS_PER_SECOND,
    downlink_bytes_per_second: float | None = None,
) -> Forecast:
    """By default, a newcomer's downlink has the rate of the planned uplink."""
    mesh, uplink = config.mesh, plan.uplink_bytes_per_second
    downlink = downlink_bytes_per_second or uplink
    timing, link_seconds = TimingEstimator(plan).estimate_timing(), plan.roofline_epoch_seconds / LINK_UTILIZATION
    consensus_seconds = 2 * timing.estimate_phase_seconds(plan.node_count)
    attestation_seconds = 4 * timing.hop_seconds * plan.exchange.topology.round_count
    latency_seconds = TRANSFER_FACTOR * plan.roofline_epoch_seconds + attestation_seconds + consensus_seconds
    limits = {
        "uplinks": link_seconds,
        "consensus": consensus_seconds,
        "transfer latency": latency_seconds / DELTAS_PER_WINDOW,
        "mesh.daily_traffic_bytes": plan.min_epoch_seconds,
    }
    queueing_seconds = QUEUEING_FACTOR * plan.roofline_epoch_seconds
    name = "uplinks" if queueing_seconds > consensus_seconds else "consensus"
    limits[name] = max(limits[name], consensus_seconds + queueing_seconds)
    overhead_seconds = OVERHEAD_SECONDS_PER_PARAMETER * config.model.parameter_count
    token_count = _count_task_tokens(config, tokens_per_second, max(limits.values()), overhead_seconds)
    task_seconds = token_count / tokens_per_second
    limits["computation"] = task_seconds + overhead_seconds
    limits["mesh.pipeline_depth"] = (limits["computation"] + latency_seconds) / mesh.pipeline_depth
    # A newcomer gets what one traffic cap leaves per epoch, from the unused uplinks and through its own downlink.
    # It must outrun the deltas.
    epoch_seconds, sent_bytes = max(limits.values()), plan.roofline_epoch_seconds * uplink
    server_bytes = uplink * epoch_seconds - sent_bytes
    if plan.node_count >= MIN_LIMITED_SERVER_COUNT:
        server_bytes = min(server_bytes, plan.max_sync_bytes)
    spare_bytes = min(plan.usable_traffic_bytes, plan.node_count * server_bytes, downlink * epoch_seconds)
    checkpoint_bytes = estimate_memory(config.model, config.training, mesh.pipeline_depth).checkpoint_bytes
    gained_bytes = spare_bytes - plan.exchange.delta_bytes
    join_seconds = epoch_seconds * checkpoint_bytes / gained_bytes if gained_bytes > 0 else math.inf
    tokens_per_epoch = token_count * plan.group_count
    return Forecast(token_count, task_seconds, limits, tokens_per_epoch, 2 * sent_bytes, downlink, join_seconds)
