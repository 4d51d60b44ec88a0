"""Bounds how far the mesh can have advanced, from the local clock alone.

The arrival of a certificate proves nothing about its age. Two things do: a certificate that holds this node's own vote
was formed after that vote, and a poll was answered after it was sent. From such an observation of one epoch, later
epochs take at least `MIN_EPOCH_SHARE` of the chain's pace, because voters wait that long (`consensus.pacing`).
"""

import math
from typing import NamedTuple

from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.chain.state import ChainState
from loom_mesh.overlay.timing import MIN_EPOCH_SHARE, Timing
from loom_mesh.sync.peers import insert_bounded

MAX_BASE_LAG_EPOCHS = 2
MIN_STREAK_EPOCHS = 2
MAX_PACED_EPOCHS = 16  # An observation says nothing about later epochs.
MAX_UNPACED_EPOCHS = 4  # The error of this node's own estimate adds up with each epoch.


class Observation(NamedTuple):
    """`epoch` was not finalized before the local time `time`."""

    epoch: int
    time: float


class Recency:
    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._observation = self._own_observation = Observation(0, -math.inf)
        self._streak_start_time = 0.0
        self.max_unpaced_seconds = math.inf  # Bounds this node's own estimate until the chain has a pace.
        self._paces: dict[int, float] = {}  # By epoch, the pace of its parent.

    def record_state(self, state: ChainState) -> None:
        """`state` is the tip. A chain without a pace leaves only this node's own estimate."""
        insert_bounded(self._paces, state.epoch + 1, get_pace_seconds(state), MAX_PACED_EPOCHS)

    def update_timing(self, timing: Timing) -> None:
        """The first measured durations can show that no pause preceded this node's latest vote."""
        self._timing = timing
        if self._own_observation.time < self.get_expiry_time(self._own_observation.epoch):
            self.add_observation(self._own_observation)

    def estimate_time(self, epoch: int, observation: Observation | None = None) -> float:
        """Return the earliest local time at which the mesh can have finalized `epoch`."""
        known_epoch, time = observation or self._observation
        own_seconds, tip_pace = self._timing.min_epoch_seconds, next(reversed(self._paces.values()), 0.0)
        if epoch < known_epoch:  # A peer that receives this time adds no more than is subtracted here.
            return time - (known_epoch - epoch) * MIN_EPOCH_SHARE * (tip_pace or own_seconds)
        paces = [self._paces.get(item, tip_pace) for item in range(known_epoch + 1, epoch + 1)[:MAX_PACED_EPOCHS]]
        unpaced_seconds = min(paces.count(0.0), MAX_UNPACED_EPOCHS) * min(
            own_seconds, tip_pace or self.max_unpaced_seconds
        )
        return time + MIN_EPOCH_SHARE * (unpaced_seconds + sum(min(own_seconds, pace) for pace in paces))

    def get_expiry_time(self, base_epoch: int, observation: Observation | None = None) -> float:
        """Return the local time from which no task may start on `base_epoch`."""
        observation, epoch = observation or self._observation, base_epoch + MAX_BASE_LAG_EPOCHS + 1
        # A single epoch can be arbitrarily short.
        return observation.time if epoch == observation.epoch + 1 else self.estimate_time(epoch, observation)

    def get_observation_time(self) -> float:
        return self._observation.time

    def get_reported_time(self, epoch: int) -> float:
        """Return when `epoch` was finalized, as this node reports it to peers."""
        return max(self.estimate_time(epoch), self.estimate_time(epoch, self._own_observation))

    def add_observation(self, observation: Observation) -> None:
        if observation.time > self.estimate_time(observation.epoch):
            self._observation = observation

    def discard_observations(self) -> None:
        self._observation = self._own_observation = Observation(0, -math.inf)

    def discard_initial_observation(self) -> None:
        if not self._observation.epoch:
            self._observation = Observation(0, -math.inf)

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
