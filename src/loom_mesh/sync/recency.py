"""Bounds how far the mesh can have advanced, from the local clock alone.

The arrival of a certificate proves nothing about its age. Two things do: a certificate that holds this node's own vote
was formed after that vote, and a poll was answered after it was sent. From such an observation of one epoch, later
epochs are assumed to take at least `MIN_EPOCH_SHARE` of their usual time.
"""

import math
from collections import deque
from typing import NamedTuple

from loom_mesh.chain.bitmaps import has_member
from loom_mesh.chain.records import Certificate, Topic
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import EPOCHS_PER_LATENCY, compute_deadline_factor

MAX_BASE_LAG_EPOCHS = 2
MIN_EPOCH_SHARE = 0.5
LATENCY_COUNT = 16


class Observation(NamedTuple):
    """`epoch` was not finalized before the local time `time`."""

    epoch: int
    time: float


class Recency:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._observation = self._own_observation = Observation(0, -math.inf)
        self._latencies: deque[float] = deque(maxlen=LATENCY_COUNT)  # An outage inflates the latest estimates.
        self._streak_start_time = 0.0
        self._last_vote: tuple[Topic, float] | None = None

    def estimate_time(self, epoch: int, observation: Observation | None = None) -> float:
        """Return the earliest local time at which the mesh can have finalized `epoch`."""
        known_epoch, time = observation or self._observation
        context = self._context
        # An estimate that is too short must not stop training permanently.
        growth = compute_deadline_factor(context.state.degraded_epoch_count)
        epoch_seconds = growth * min(self._latencies, default=context.timing.expected_seconds) / EPOCHS_PER_LATENCY
        return time + (epoch - known_epoch) * MIN_EPOCH_SHARE * epoch_seconds

    def is_base_current(self, base_epoch: int, observation: Observation | None = None) -> bool:
        return self._context.clock.time() < self.estimate_time(base_epoch + MAX_BASE_LAG_EPOCHS + 1, observation)

    def add_observation(self, observation: Observation) -> None:
        if observation.time > self.estimate_time(observation.epoch):
            self._observation = observation

    def record_latency(self, seconds: float) -> None:
        self._latencies.append(seconds)

    def record_commit_vote(self, topic: Topic) -> None:
        self._last_vote = topic, self._context.clock.time()

    def record_commit_certificate(self, certificate: Certificate) -> None:
        """`certificate` finalizes the successor of the tip."""
        context = self._context
        self.record_latency(context.timing.expected_seconds)
        is_signer = has_member(certificate.aggregate.signers, context.state.registry, context.node_id)
        if not (is_signer and self._last_vote and self._last_vote[0] == certificate.topic):
            return
        observation = Observation(certificate.topic.epoch, self._last_vote[1])
        stale_epoch = observation.epoch + MAX_BASE_LAG_EPOCHS + 1
        if observation.time >= self.estimate_time(stale_epoch, self._own_observation):
            self._streak_start_time = observation.time
        self._own_observation = observation
        # After a pause, late votes can complete second certificates of old epochs. Unless peers confirm the tip,
        # own votes therefore count again only once they have been in certificates for a whole epoch latency.
        has_streak = observation.time - self._streak_start_time > context.timing.latency_seconds
        if has_streak or observation.time < self.estimate_time(stale_epoch):
            self._observation = observation

    def estimate_age(self, epoch: int) -> float:
        """Return the seconds since `epoch` was finalized, as this node reports them to peers."""
        time = max(self.estimate_time(epoch), self.estimate_time(epoch, self._own_observation))
        return max(0.0, self._context.clock.time() - time)
