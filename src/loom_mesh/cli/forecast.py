"""Estimates how fast a run trains and what it costs a volunteer. See journal/time-to-loss.md."""

import math
from typing import NamedTuple

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.exchange_plan import DELTAS_PER_WINDOW
from loom_mesh.chain.planner import SECONDS_PER_DAY, Plan
from loom_mesh.chain.task_sizes import estimate_min_task_seconds, limit_task_sizes
from loom_mesh.cli.speedup_model import count_target_tokens, estimate_token_ratio, list_fixed_seconds
from loom_mesh.learning.hyperparameters import SHARED_BATCH_INTERVAL, count_shared_sequences
from loom_mesh.learning.memory import estimate_memory
from loom_mesh.overlay.timing import TimingEstimator
from loom_mesh.sync.catch_up.server import MIN_LIMITED_SERVER_COUNT

LINK_UTILIZATION = 0.5  # Uneven links, repairs and silent attackers take the rest.
DOWNLINK_UTILIZATION = 0.75  # Concurrent senders overflow its queue, and repeat a third of their bytes.
TRANSFER_FACTOR = 3  # From the release of the sketches until a quorum holds the delta, in roofline epoch times.
QUEUEING_FACTOR = 1.1  # What parts on the same links add to the two vote phases, in roofline epoch times.


class Forecast(NamedTuple):
    task_token_count: int
    task_seconds: float
    fixed_seconds: dict[str, float]  # Per epoch, by cause.
    epoch_limits: dict[str, float]  # The least epoch duration that each resource permits.
    assigned_token_count: int  # Per epoch, of all groups.
    tokens_per_epoch: int  # The same without the shared batch.
    target_token_count: float  # What the mesh needs for the target loss.
    typical_bytes_per_epoch: float  # Sent plus received.
    downlink_bytes_per_second: float

    @property
    def epoch_seconds(self) -> float:
        return max(self.epoch_limits.values())

    @property
    def epochs_per_day(self) -> float:
        return SECONDS_PER_DAY / self.epoch_seconds

    @property
    def tokens_per_second(self) -> float:
        """Of a node, while it trains."""
        return self.task_token_count / self.task_seconds

    @property
    def tokens_per_day(self) -> float:
        return self.epochs_per_day * self.tokens_per_epoch

    @property
    def typical_bytes_per_day(self) -> float:
        return self.epochs_per_day * self.typical_bytes_per_epoch

    @property
    def target_seconds(self) -> float:
        return self.epoch_seconds * self.target_token_count / self.tokens_per_epoch


def _count_task_tokens(
    config: RunConfig, tokens_per_second: float, network_seconds: float, overhead_seconds: float
) -> int:
    """Return the task size once the nodes have measured their speed."""
    mesh, sequence_count, length = config.mesh, config.training.get_sequence_count(), config.model.sequence_length
    if mesh.task_seconds and mesh.max_task_seconds:
        seconds = min(max(network_seconds, estimate_min_task_seconds(config)), mesh.max_task_seconds)
        capacity = max(1, tokens_per_second * (seconds - overhead_seconds) // length)
        configured_count = sequence_count * seconds / mesh.task_seconds
        return length * limit_task_sizes([capacity], configured_count, is_duration_fixed=False)[0]
    if mesh.task_seconds:
        capacity = tokens_per_second * mesh.task_seconds / length
        return length * limit_task_sizes([capacity], sequence_count, is_duration_fixed=True)[0]
    return length * sequence_count


def estimate_run(
    config: RunConfig,
    plan: Plan,
    tokens_per_second: float,
    downlink_bytes_per_second: float | None = None,
) -> Forecast:
    """By default, the downlinks have the rate of the planned uplink."""
    model, mesh, exchange, uplink = config.model, config.mesh, plan.exchange, plan.uplink_bytes_per_second
    downlink = downlink_bytes_per_second or uplink
    timing, link_seconds = TimingEstimator(plan).estimate_timing(), plan.roofline_epoch_seconds / LINK_UTILIZATION
    consensus_seconds = 2 * timing.estimate_phase_seconds(plan.node_count)
    attestation_seconds = 4 * timing.hop_seconds * plan.exchange.topology.round_count
    latency_seconds = TRANSFER_FACTOR * plan.roofline_epoch_seconds + attestation_seconds + consensus_seconds
    limits = {
        "uplinks": link_seconds,
        "downlinks": (exchange.delta_inbound_bytes + exchange.merge_inbound_bytes) / downlink / DOWNLINK_UTILIZATION,
        "consensus": consensus_seconds,
        "transfer latency": latency_seconds / DELTAS_PER_WINDOW,
        "mesh.daily_traffic_bytes": plan.min_epoch_seconds,
    }
    queueing_seconds = QUEUEING_FACTOR * plan.roofline_epoch_seconds
    name = "uplinks" if queueing_seconds > consensus_seconds else "consensus"
    limits[name] = max(limits[name], consensus_seconds + queueing_seconds)
    fixed_seconds = list_fixed_seconds(model, exchange.payload_bytes)
    overhead_seconds = sum(fixed_seconds.values())
    token_count = _count_task_tokens(config, tokens_per_second, max(limits.values()), overhead_seconds)
    task_seconds = token_count / tokens_per_second
    limits["computation"] = task_seconds + overhead_seconds
    limits["mesh.pipeline_depth"] = (limits["computation"] + latency_seconds) / mesh.pipeline_depth
    shared_count = count_shared_sequences(model, config.training) * model.sequence_length
    trained_count = token_count - min(shared_count, token_count - model.sequence_length) // SHARED_BATCH_INTERVAL
    target_count, density = count_target_tokens(model), exchange.payload_bytes / model.parameter_count
    return Forecast(
        task_token_count=token_count,
        task_seconds=task_seconds,
        fixed_seconds=fixed_seconds,
        epoch_limits=limits,
        assigned_token_count=token_count * plan.group_count,
        tokens_per_epoch=trained_count * plan.group_count,
        target_token_count=target_count
        * estimate_token_ratio(plan.group_count, trained_count, density, config.mesh.era_epochs, target_count),
        typical_bytes_per_epoch=2 * plan.roofline_epoch_seconds * uplink,
        downlink_bytes_per_second=downlink,
    )


def estimate_join_seconds(
    config: RunConfig, plan: Plan, forecast: Forecast, downlink_bytes_per_second: float | None = None
) -> float:
    """A newcomer must outrun the deltas with what one cap per epoch, the unused uplinks and its downlink leave."""
    epoch_seconds = forecast.epoch_seconds
    server_bytes = plan.uplink_bytes_per_second * (epoch_seconds - plan.roofline_epoch_seconds)
    if plan.node_count >= MIN_LIMITED_SERVER_COUNT:
        server_bytes = min(server_bytes, plan.max_sync_bytes)
    downlink_bytes = (downlink_bytes_per_second or forecast.downlink_bytes_per_second) * epoch_seconds
    spare_bytes = min(plan.usable_traffic_bytes, plan.node_count * server_bytes, downlink_bytes)
    checkpoint_bytes = estimate_memory(config.model, config.training, config.mesh.pipeline_depth).checkpoint_bytes
    gained_bytes = spare_bytes - plan.exchange.delta_bytes
    return epoch_seconds * checkpoint_bytes / gained_bytes if gained_bytes > 0 else math.inf
