"""Bounds how far the mesh can have advanced, from the local clock alone.

The arrival of a certificate proves nothing about its age. Two things do: a certificate that holds this node's own vote
was formed after that vote, and a poll was answered after it was sent. From such an observation of one epoch, later
epochs take at least `MIN_EPOCH_SHARE` of their usual time, because voters wait that long (`consensus.service`).
"""

import math
from typing import NamedTuple

from loom_mesh.overlay.timing import MIN_EPOCH_SHARE, Timing

MAX_BASE_LAG_EPOCHS = 2
MIN_STREAK_EPOCHS = 2


class Observation(NamedTuple):
    """`epoch` was not finalized before the local time `time`."""

    epoch: int
    time: float


class Recency:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._observation = self._own_observation = Observation(0, -math.inf)
        self._streak_start_time = 0.0

    def update_timing(self, timing: Timing) -> None:
        """The first measured durations can show that no pause preceded this node's latest vote."""
        self._timing = timing
        if self._own_observation.time < self.get_expiry_time(self._own_observation.epoch):
            self.add_observation(self._own_observation)

    def estimate_time(self, epoch: int, observation: Observation | None = None) -> float:
        """Return the earliest local time at which the mesh can have finalized `epoch`."""
        known_epoch, time = observation or self._observation
        return time + (epoch - known_epoch) * MIN_EPOCH_SHARE * self._timing.min_epoch_seconds

    def get_expiry_time(self, base_epoch: int, observation: Observation | None = None) -> float:
        """Return the local time from which no task may start on `base_epoch`."""
        return self.estimate_time(base_epoch + MAX_BASE_LAG_EPOCHS + 1, observation)

    def get_observation_time(self) -> float:
        return self._observation.time

    def get_reported_time(self, epoch: int) -> float:
        """Return when `epoch` was finalized, as this node reports it to peers."""
        return max(self.estimate_time(epoch), self.estimate_time(epoch, self._own_observation))

    def add_observation(self, observation: Observation) -> None:
        if observation.time > self.estimate_time(observation.epoch):
            self._observation = observation

    def add_own_vote(self, observation: Observation) -> None:
        """The commit certificate of `observation.epoch` holds a vote that this node cast at `observation.time`."""
        if observation.time >= self.get_expiry_time(observation.epoch, self._own_observation):
            self._streak_start_time = observation.time
        self._own_observation = observation
        # After a pause, late votes can complete second certificates of old epochs. Unless peers confirm the tip,
        # own votes therefore count again only once they have been in certificates for several epoch durations.
        has_streak = observation.time - self._streak_start_time > MIN_STREAK_EPOCHS * self._timing.epoch_seconds
        if has_streak or observation.time < self.get_expiry_time(observation.epoch):
            self._observation = observation
