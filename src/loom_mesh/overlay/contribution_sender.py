"""Delivers one node's contribution for one range until enough aggregators have acknowledged it.

An aggregator acknowledges what it holds once the certificate is overdue, so it receives each vote about once, however
long a pause lasts. The remaining retries go to nodes that are down or cut off, and slowly to further aggregators.
"""

import functools
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from loom_mesh.network.interface import Clock
from loom_mesh.network.messages import Contribution
from loom_mesh.overlay.timers import Timers

RETRY_COPY_COUNT = 2
MIN_ACKNOWLEDGEMENT_COUNT = 2  # With this many, the missing votes are probably those of other nodes.
MIN_AGGREGATOR_COUNT = 4
ATTEMPTS_PER_UNNEEDED_AGGREGATOR = (2, 6)  # With those acknowledgements, and with `MIN_AGGREGATOR_COUNT` of them.
USUAL_AGGREGATOR_COUNT = 8  # Hostile ones acknowledge too, so later retries slowly add more.
ATTEMPTS_PER_ADDED_AGGREGATOR = 4
ACKNOWLEDGEMENT_ATTEMPT_COUNT = 32  # After these, an acknowledgement expires, since its sender may have restarted.


class ContributionSender:
    def __init__(
        self,
        clock: Clock,
        aggregators: Sequence[int],
        copy_count: int,
        send: Callable[[Contribution, Sequence[int]], None],
        view: int,
        needs_acknowledgement: bool,
    ) -> None:
        """The first `copy_count` of `aggregators` get each contribution that is sent at once."""
        self._timers, self._aggregators, self._copy_count, self._send = Timers(clock), aggregators, copy_count, send
        self._send_numbers: Counter[int] = Counter()  # By aggregator, that of the latest sending.
        self._unanswered_counts: Counter[int] = Counter()
        self._acknowledged_signer_counts: Counter[int] = Counter()
        self._view, self._needs_acknowledgement = view, needs_acknowledgement
        self._get_contribution: Callable[[], tuple[Contribution, int]] | None = None

    def close(self) -> None:
        self._timers.close()

    def send_contribution(self, contribution: Contribution) -> None:
        receivers = self._aggregators[: self._copy_count]
        self._send_numbers |= Counter(receivers)
        self._send(contribution, receivers)

    def start_retries(self, get_contribution: Callable[[], tuple[Contribution, int]], delays: Iterator[float]) -> None:
        """`get_contribution` returns the latest one with its signer count. Only the first call counts."""
        if self._get_contribution is None:
            self._get_contribution = get_contribution
            self._schedule_retry(1, delays)

    def handle_acknowledgement(self, sender: int, signer_count: int) -> bool:
        """Return whether `sender` was unreachable before. Other aggregators may then be back too."""
        unanswered_count = self._unanswered_counts.pop(sender, 0)
        if sender in self._send_numbers:
            self._acknowledged_signer_counts[sender] = signer_count
        if unanswered_count > 1:
            self._unanswered_counts.clear()
            self._send_retry(self._aggregators[:USUAL_AGGREGATOR_COUNT], USUAL_AGGREGATOR_COUNT)
        return unanswered_count > 1

    def _schedule_retry(self, attempt: int, delays: Iterator[float]) -> None:
        if (delay := next(delays, None)) is not None:
            self._timers.schedule("retry", delay, functools.partial(self._handle_timeout, attempt, delays))

    def _handle_timeout(self, attempt: int, delays: Iterator[float]) -> None:
        self._schedule_retry(attempt + 1, delays)
        if attempt % ACKNOWLEDGEMENT_ATTEMPT_COUNT == 0:
            self._acknowledged_signer_counts.clear()
        aggregators = self._aggregators[: self._count_aggregators(attempt)]
        self._send_retry(aggregators, RETRY_COPY_COUNT if self._send_numbers else self._copy_count)

    def _count_aggregators(self, attempt: int) -> int:
        count = USUAL_AGGREGATOR_COUNT + attempt // ATTEMPTS_PER_ADDED_AGGREGATOR
        acknowledgement_count = len(self._acknowledged_signer_counts)
        if acknowledgement_count < MIN_ACKNOWLEDGEMENT_COUNT:
            return count
        # The aggregators of view 0 last for many epochs, so hostile ones must not be able to fail it.
        is_covered = self._view > 0 and acknowledgement_count >= MIN_AGGREGATOR_COUNT
        return min(count, MIN_AGGREGATOR_COUNT + (attempt - 1) // ATTEMPTS_PER_UNNEEDED_AGGREGATOR[is_covered])

    def _send_retry(self, aggregators: Sequence[int], max_count: int) -> None:
        if self._get_contribution and not self._timers.is_closed:
            contribution, signer_count = self._get_contribution()
            receivers = [node for node in aggregators if self._acknowledged_signer_counts[node] < signer_count]
            receivers = sorted(receivers, key=self._send_numbers.__getitem__)[:max_count]
            self._send_numbers |= Counter(dict.fromkeys(receivers, max(self._send_numbers.values(), default=0) + 1))
            self._unanswered_counts.update(receivers if self._needs_acknowledgement else ())
            self._send(replace(contribution, needs_acknowledgement=self._needs_acknowledgement), receivers)
