"""When one aggregator reports one range to its parents.

No range knows when the root will hold a quorum. At that moment its signers scatter binomially around its share, so it
reports at several counts within that scatter, its milestones. The aggregators of a set take them in turns, so a parent
gets all milestones for a fraction of the bytes. Any other count waits for a timer. See journal/vote-latency.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from loom_mesh.chain.vote_tree import VoteRange
from loom_mesh.network.backoff import Backoff

FIRST_SIGMAS, LAST_SIGMAS = -2.75, 2.25  # From the share to the first and the last milestone, in standard deviations.
MILESTONE_EXPONENT = 0.6  # The first report adds the most signers, so it is early. The others lie near the share.
DEBOUNCE_BACKOFF = Backoff()
# In overdue times. After the last milestone, the certificate usually arrives before the timer expires.
DEBOUNCE_DELAY, SURPLUS_DEBOUNCE_DELAY, MAX_DEBOUNCE_DELAY = 1 / 3, 3 / 4, 3
MIN_VOTE_GAIN = 0.15  # Of a range. After view 0, only one aggregator of the set reports fewer late votes.
HEARTBEAT_HOPS_PER_LEVEL = 4
HEARTBEAT_DEBOUNCE_HOPS = 2  # For the other aggregators of a child, which may hold more.
MIN_HEARTBEAT_GAIN = 0.1  # Of a range. Only one aggregator of the set reports fewer late heartbeats.


class RangeProgress(NamedTuple):
    signer_count: int
    has_all_children: bool
    seconds_since_vote: float  # Of this node, or 0 before it.


def list_milestones(expected_count: int, quorum_share: float, milestone_count: int) -> list[int]:
    """Return ascending signer counts of a range in which `expected_count` voters are expected."""
    share, sigma = quorum_share * expected_count, math.sqrt(quorum_share * (1 - quorum_share) * expected_count)
    steps = ((index / (milestone_count - 1)) ** MILESTONE_EXPONENT for index in range(milestone_count))
    counts = (share + sigma * (FIRST_SIGMAS + (LAST_SIGMAS - FIRST_SIGMAS) * step) for step in steps)
    return [max(1, min(round(count), expected_count)) for count in counts]


class VoteReportSchedule:
    """Minimizes the time until the root holds a quorum."""

    def __init__(
        self,
        milestones: Sequence[int],
        turn: int,
        copy_count: int,
        overdue_seconds: float,
        spread_seconds: float,
        min_gain: float = 0,
    ) -> None:
        """This node has `turn` among the `copy_count` aggregators of its set.

        Between milestones, it reports again only for more than `min_gain` further signers.
        """
        self._min_gain = min_gain
        self._turn, self._min_count, self._milestones = turn, milestones[0], milestones[turn::copy_count]
        self._overdue_seconds, self._spread_seconds = overdue_seconds, spread_seconds
        self._debounced_count = self.reported_signer_count = 0

    def compute_delay(self, progress: RangeProgress) -> float:
        signer_count = progress.signer_count
        if self._has_reached_milestone(signer_count):
            return 0
        if self.reported_signer_count and signer_count <= self.reported_signer_count + self._min_gain:
            return math.inf
        factor = SURPLUS_DEBOUNCE_DELAY if signer_count > self._milestones[-1] else DEBOUNCE_DELAY
        first_seconds = factor * self._overdue_seconds * (1 + self._turn)
        max_seconds = MAX_DEBOUNCE_DELAY * self._overdue_seconds
        delay = DEBOUNCE_BACKOFF.compute_delay(first_seconds, self._debounced_count, max_seconds)
        return delay + self._spread_seconds * (signer_count < self._min_count)

    def record_report(self, signer_count: int) -> None:
        self._debounced_count += not self._has_reached_milestone(signer_count)
        self.reported_signer_count = signer_count

    def _has_reached_milestone(self, signer_count: int) -> bool:
        return any(self.reported_signer_count < milestone <= signer_count for milestone in self._milestones)


class HeartbeatReportSchedule:
    """Maximizes the signers. The deadlines of all levels start at the own heartbeat, so their waits do not add up."""

    def __init__(self, vote_range: VoteRange, has_turn: bool, hop_seconds: float, spread_seconds: float) -> None:
        self._expected_count, self._hop_seconds = vote_range.expected_count, hop_seconds
        self._min_gain = 0 if has_turn else MIN_HEARTBEAT_GAIN * vote_range.expected_count
        self._deadline_seconds = spread_seconds + vote_range.level * HEARTBEAT_HOPS_PER_LEVEL * hop_seconds
        self._report_count = self.reported_signer_count = 0

    def compute_delay(self, progress: RangeProgress) -> float:
        debounce_seconds = HEARTBEAT_DEBOUNCE_HOPS * self._hop_seconds
        if self._report_count:
            is_due = progress.signer_count - self.reported_signer_count > self._min_gain
            return DEBOUNCE_BACKOFF.compute_delay(debounce_seconds, self._report_count) if is_due else math.inf
        if progress.signer_count >= self._expected_count:
            return 0
        remaining_seconds = 0 if progress.has_all_children else self._deadline_seconds - progress.seconds_since_vote
        return max(debounce_seconds, remaining_seconds)

    def record_report(self, signer_count: int) -> None:
        self._report_count += 1
        self.reported_signer_count = signer_count


ReportSchedule = VoteReportSchedule | HeartbeatReportSchedule
