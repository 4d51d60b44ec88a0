"""Finds a divergence whose lowest loss lies in epochs that the observer has not evaluated.

A source's claim only selects the epoch. The observer verifies and evaluates those weights itself, and only if the
claimed loss would raise the alarm. So one honest source suffices, and no source can cause a false alarm.
"""

import math
from collections.abc import Sequence

from loom_mesh.api.monitor import DIVERGENCE_RATIO
from loom_mesh.api.status import TrainingStatus
from loom_mesh.chain.checkpoints import Tip
from loom_mesh.observer import clock
from loom_mesh.observer.old_weights import OldWeights
from loom_mesh.observer.sources import Source

FAILURE_DELAY_SECONDS = 5.0  # It doubles with each attempt.
MAX_DELAY_SECONDS = 3600.0  # Also after a claim that has proven false.


class LossCheck:
    def __init__(self, sources: Sequence[Source], old_weights: OldWeights) -> None:
        self._sources, self._old_weights, self._min_epoch = sources, old_weights, 0
        self._retry_times, self._delays = dict.fromkeys(sources, -math.inf), dict.fromkeys(sources, 0.0)

    def fetch_claimed_tip(self, training: TrainingStatus, adoption_epoch: int = 0) -> Tip | None:
        """Return weights that the observer should evaluate. This blocks during their download.

        The baseline starts at `adoption_epoch`. A source reports an earlier loss until it has evaluated a later epoch.
        """
        if training.loss is None or "divergence" in training.alarms:
            return None
        for source in sorted(self._sources, key=self._retry_times.__getitem__):
            if not (claim := source.claim) or clock.get_time() < self._retry_times[source]:
                continue
            loss, epoch = claim.training.lowest_loss, claim.training.lowest_loss_epoch or 0
            is_candidate = max(adoption_epoch, self._min_epoch) <= epoch < (training.loss_epoch or 0)
            if loss is not None and DIVERGENCE_RATIO * loss < training.loss and is_candidate:
                if (tip := self._old_weights.download_tip(epoch, [source])) and not epoch:
                    self._min_epoch = 1  # An honest source reports a predecessor's lowest loss for epoch 0.
                    return tip
                delay_seconds = min(max(2 * self._delays[source], FAILURE_DELAY_SECONDS), MAX_DELAY_SECONDS)
                delay_seconds = MAX_DELAY_SECONDS if tip else delay_seconds
                self._delays[source], self._retry_times[source] = delay_seconds, clock.get_time() + delay_seconds
                return tip
        return None
