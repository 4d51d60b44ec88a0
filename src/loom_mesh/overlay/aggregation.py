"""Collects a committee's signatures on one topic along the vote tree.

Signatures are only pushed upwards. `report_schedule` decides when a range reports.
"""

import bisect
import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask, encode_mask, select_members
from loom_mesh.chain.planner import MIN_LARGE_MESH_NODE_COUNT
from loom_mesh.chain.records import Aggregate, Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.chain.vote_tree import MAX_CELL_SIZE, SET_COUNT, VoteRange
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import Acknowledgement, Contribution
from loom_mesh.overlay.aggregation_tree import AggregationTree
from loom_mesh.overlay.contribution_sender import ContributionSender
from loom_mesh.overlay.effects import IgnoreSender, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.report_schedule import (
    MIN_VOTE_GAIN,
    HeartbeatReportSchedule,
    RangeProgress,
    ReportSchedule,
    VoteReportSchedule,
    list_milestones,
)
from loom_mesh.overlay.route_selector import RouteSelector
from loom_mesh.overlay.timers import Timers

MAX_DIGESTS_PER_SENDER = 3
MAX_VERIFICATION_COUNT = 12  # Per sender, range and epoch duration.
RETRY_GROWTH = 1.5
MIN_RETRIED_SHARE = 1 / 3  # Of a range.
# In overdue times after the spread. The few children of the root escalate first, since that opens few paths.
FLAT_RETRY_DELAY, TOP_RETRY_DELAY, LOWER_RETRY_DELAY, DISPENSABLE_RETRY_DELAY = 1.0, 1.5, 2.5, 6.0
FLAT_ACKNOWLEDGEMENT_DELAY = 1.5  # Between the first two retries of a vote.
ACKNOWLEDGEMENT_SPREAD_SHARE, FAILOVER_SPREAD_SHARE = 0.5, 0.7  # Nodes differ in their estimates of the spread.
REPLY_HOPS = 4


@dataclass
class _Pool:
    """The best aggregate of each child of one range, for one digest. Masks start at that range."""

    children: dict[int, tuple[int, bytes]] = field(default_factory=dict)
    signer_count: int = 0


def _may_omit_digest(contribution: Contribution) -> bool:
    """A vote keeps it for `RecentVotes`, and a retry because the earlier reports may have been lost."""
    is_for_block = contribution.topic.kind in (Kind.PREPARE, Kind.COMMIT)
    return is_for_block and contribution.level > 0 and not contribution.needs_acknowledgement


class Aggregation:
    """With `on_certificate`, it minimizes the time to `threshold` and retries. Without, it maximizes the signers.

    `spread_seconds` is how far apart honest members cast their votes. Without `is_persistent`, nothing is
    acknowledged or repeated, except that a vote goes to further relays once if the tree starts with them.
    """

    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        tree: AggregationTree,
        routes: RouteSelector,
        *,
        spread_seconds: float = 0.0,
        threshold: int = 0,
        on_certificate: Callable[[Certificate], None] | None = None,
        is_persistent: bool = True,
    ) -> None:
        self._outbox, self._local, self._topic, self.tree, self._routes = outbox, local, tree.topic, tree, routes
        self._vote_tree, self._committee = tree.vote_tree, tree.vote_tree.committee
        self._spread_seconds, self._threshold, self._on_certificate = spread_seconds, threshold, on_certificate
        self._overdue_seconds = local.timing.estimate_overdue_seconds(len(self._committee))
        self._timers = Timers(outbox)
        self._pools: dict[VoteRange, dict[bytes, _Pool]] = {}
        self._digest_counts: Counter[tuple[int, int, int]] = Counter()
        self._senders: dict[tuple[int, int], ContributionSender] = {}  # By level and index.
        self._has_retries, self._is_persistent = bool(on_certificate), is_persistent
        self._vote_time, self._is_complete = math.inf, False
        self._start_time = outbox.time()
        self._unacknowledged: dict[tuple[int, int, int], int] = {}  # The signer count, by sender, level and index.
        self._acknowledged_children: dict[int, None] = {}
        self.asked_nodes: set[int] = set()  # They have got a repeated vote of this node.
        self._sent_digests: dict[int, bytes] = {}  # By aggregator, that of the latest report to it.
        self._schedules: dict[VoteRange, ReportSchedule] = {}
        self._verification_counts: Counter[tuple[int, int, int]] = Counter()

    @property
    def has_voted(self) -> bool:
        return self._vote_time < math.inf

    def close(self) -> None:
        self._timers.close()
        self.stop_retries()

    def stop_retries(self) -> None:
        self._has_retries = False
        for sender in self._senders.values():
            sender.close()

    def cast_vote(self, digest: bytes) -> None:
        node_id = self._local.node_id
        if self._timers.is_closed or self.has_voted or node_id is None or node_id not in self._vote_tree.indices:
            return
        index, signature = bisect.bisect_left(self._committee, node_id), self._local.sign_vote(self._topic, digest)
        vote, cell = (
            Contribution(self._topic, digest, 0, index, Aggregate(b"\1", signature)),
            self._vote_tree.cells[node_id],
        )
        sender = self._senders[0, index] = self._create_sender(cell, [node_id], lambda: (vote, 1))
        self._vote_time = self._outbox.time()
        self._start_retries(sender, cell, is_vote=True)
        self._send_latest(sender)
        self._schedule_report_retries()

    def handle_acknowledgement(self, node_id: int, message: Acknowledgement) -> bool:
        """Return whether `node_id` was unreachable before."""
        sender = self._senders.get((message.level, message.index))
        return sender is not None and sender.handle_acknowledgement(node_id, message.signer_count)

    def handle_peer_restart(self, node_id: int) -> None:
        for sender in list(self._senders.values()):
            sender.handle_peer_restart(node_id)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        level, index = contribution.level, contribution.index
        source, parent = (sender, level, index), self.tree.find_parent(level, index)
        if (
            not parent
            or contribution.topic != self._topic
            or self._verification_counts[source] >= MAX_VERIFICATION_COUNT
        ):
            return
        if self._is_complete and contribution.needs_acknowledgement:  # It needs no further copy from any range.
            self._verification_counts[source] += 1
            self._unacknowledged[source] = len(self._committee)
            self._send_acknowledgement(source)
        if self._timers.is_closed or not (mask := self._decode_signers(sender, contribution, parent)):
            return
        if (digest := self._find_digest(contribution, parent)) is None:
            return
        self._verification_counts[source] += 1
        self._timers.schedule("verifications", self._local.timing.epoch_seconds, self._verification_counts.clear)
        pool = self._pools.get(parent, {}).get(digest) or _Pool()
        held_mask, held_signature = pool.children.get(index, (0, b""))
        self._unacknowledged[source] = max(mask.bit_count(), held_mask.bit_count())
        if contribution.needs_acknowledgement or sender == self._local.node_id:
            self._send_acknowledgement(source)
        elif self._has_retries:
            self._schedule_acknowledgement(source)
        if mask & held_mask and mask.bit_count() <= held_mask.bit_count():
            return
        self._digest_counts[source] += not pool.children
        signature, signers = contribution.aggregate.signature, self._list_signers(parent, mask)
        if self._digest_counts[source] > MAX_DIGESTS_PER_SENDER:
            return
        is_own = sender == self._local.node_id
        if not (is_own or self._local.verifier.verify_vote(signers, self._topic, digest, signature)):
            self._timers.cancel(source)
            if digest == contribution.digest:  # An honest sender may have omitted another one.
                self._verification_counts[source] = MAX_VERIFICATION_COUNT
                self._outbox.emit(IgnoreSender(sender))
            return
        if held_mask and not mask & held_mask:
            mask, signature = mask | held_mask, self._local.key.scheme.combine_signatures([signature, held_signature])
        pool.children[index] = mask, signature
        pool.signer_count += mask.bit_count() - held_mask.bit_count()
        self._pools.setdefault(parent, {})[digest] = pool
        self._handle_improvement(parent, digest)

    def list_acknowledged_children(self) -> list[int]:
        """They repeat nothing to this node, so it does not learn whether they get the certificate."""
        return list(self._acknowledged_children)

    def count_votes(self) -> int:
        return max((pool.signer_count for pools in self._pools.values() for pool in pools.values()), default=0)

    def build_root_aggregate(self, digest: bytes) -> Aggregate | None:
        """Return all signatures on `digest`, if this node aggregates the whole committee."""
        pool = self._pools.get(self._vote_tree.root, {}).get(digest)
        return self._combine_pool(self._vote_tree.root, pool) if pool else None

    # As a parent

    def _decode_signers(self, sender: int, contribution: Contribution, parent: VoteRange) -> int:
        """Return the signers as a mask of `parent`, or 0 unless `sender` may report them to this node."""
        own_id, index, mask = self._local.node_id, contribution.index, decode_mask(contribution.aggregate.signers)
        if own_id not in self.tree.list_candidates(parent) and own_id not in self._routes.list_substitutes():
            return 0
        if contribution.level == 0:
            is_valid = mask == 1 and sender == self._committee[index]
            return 1 << self._vote_tree.indices[sender] - parent.span.start if is_valid else 0
        child = self._vote_tree.levels[contribution.level][index]
        is_valid = (sender == own_id or sender in self.tree.list_candidates(child)) and not mask & ~child.voter_mask
        return mask << child.span.start - parent.span.start if is_valid else 0

    def _find_digest(self, contribution: Contribution, parent: VoteRange) -> bytes | None:
        """A report that omits its block's digest stands for the one with the most signers of its range so far."""
        if contribution.digest or not _may_omit_digest(contribution):
            return contribution.digest
        ranks = {
            digest: (pool.children.get(contribution.index, (0, b""))[0].bit_count(), pool.signer_count)
            for digest, pool in self._pools.get(parent, {}).items()
        }
        return max(ranks, key=ranks.__getitem__, default=None)

    def _list_signers(self, vote_range: VoteRange, mask: int) -> list[int]:
        return sorted(select_members(mask, self._vote_tree.voters[vote_range.span.start : vote_range.span.stop]))

    def _schedule_acknowledgement(self, source: tuple[int, int, int]) -> None:
        """Each reply costs less than a third of the retry and the reply that it prevents."""
        delay = self._overdue_seconds + ACKNOWLEDGEMENT_SPREAD_SHARE * self._spread_seconds
        if self.tree.starts_with_relays:
            overdue_time = self._start_time + self._spread_seconds + FLAT_ACKNOWLEDGEMENT_DELAY * self._overdue_seconds
            delay = max(self._overdue_seconds / 2, overdue_time - self._outbox.time())
        if self._is_persistent:
            self._timers.schedule(source, delay, functools.partial(self._acknowledge_unless_abandoned, source))

    def _acknowledge_unless_abandoned(self, source: tuple[int, int, int]) -> None:
        if self._has_retries:
            self._send_acknowledgement(source)

    def _send_acknowledgement(self, source: tuple[int, int, int]) -> None:
        self._timers.cancel(source)
        sender, level, index = source
        reply = Acknowledgement(self._topic, level, index, self._unacknowledged.pop(source))
        if sender == self._local.node_id:
            self.handle_acknowledgement(sender, reply)
        else:
            self._acknowledged_children[sender] = None
            self._outbox.send_message([sender], reply, TrafficAccount.CONSENSUS)

    def _combine_pool(self, vote_range: VoteRange, pool: _Pool) -> Aggregate:
        masks, signatures = zip(*pool.children.values(), strict=True)
        mask = sum(masks) if vote_range.parent else self._vote_tree.convert_root_mask(sum(masks))
        return Aggregate(encode_mask(mask), self._local.key.scheme.combine_signatures(signatures))

    def _handle_improvement(self, vote_range: VoteRange, digest: bytes) -> None:
        pool = self._pools[vote_range][digest]
        if vote_range.parent:
            if pool.signer_count >= MIN_RETRIED_SHARE * len(vote_range.voters):
                self._start_report_retries()
            else:
                self._schedule_report_retries()
            has_all_children = len(pool.children) == len(vote_range.children)
            progress = RangeProgress(pool.signer_count, has_all_children, max(0, self._outbox.time() - self._vote_time))
            if (delay := self._get_schedule(vote_range).compute_delay(progress)) < math.inf:
                self._timers.schedule(vote_range, delay, functools.partial(self._report_range, vote_range))
        elif self._on_certificate and pool.signer_count >= self._threshold:
            self._is_complete = True
            self.close()
            self._on_certificate(Certificate(self._topic, digest, self._combine_pool(vote_range, pool)))

    # As a child

    def _get_schedule(self, vote_range: VoteRange) -> ReportSchedule:
        if vote_range not in self._schedules:
            self._schedules[vote_range] = self._create_schedule(vote_range)
        return self._schedules[vote_range]

    def _create_schedule(self, vote_range: VoteRange) -> ReportSchedule:
        candidates, node_id, topic = self.tree.list_candidates(vote_range), self._local.node_id, self._topic
        position, copy_count = candidates.index(node_id) if node_id in candidates else 0, vote_range.copy_count
        if not self._on_certificate:
            has_turn = position >= copy_count or position == topic.epoch // SET_COUNT % copy_count
            return HeartbeatReportSchedule(vote_range, has_turn, self._local.timing.hop_seconds, self._spread_seconds)
        quorum_share = min(1, self._threshold / max(1, self._vote_tree.root.expected_count))
        milestones = list_milestones(vote_range.expected_count, quorum_share, vote_range.count_milestones(topic.index))
        turn = position % copy_count
        # Where a quorum needs most votes, the retries of a large range deliver the rest.
        is_sparing = len(vote_range.voters) > MAX_CELL_SIZE if self._vote_tree.is_degraded else topic.index > 0
        is_sparing &= len(self._committee) >= MIN_LARGE_MESH_NODE_COUNT
        min_gain = (
            (is_sparing and turn > 0 and topic.index <= VIEWS_PER_ROUND) * MIN_VOTE_GAIN * vote_range.expected_count
        )
        return VoteReportSchedule(milestones, turn, copy_count, self._overdue_seconds, self._spread_seconds, min_gain)

    def _select_pool(self, vote_range: VoteRange) -> tuple[bytes, _Pool]:
        return max(self._pools[vote_range].items(), key=lambda item: item[1].signer_count)

    def _build_report(self, vote_range: VoteRange) -> tuple[Contribution, int]:
        digest, pool = self._select_pool(vote_range)
        aggregate = self._combine_pool(vote_range, pool)
        return Contribution(self._topic, digest, vote_range.level, vote_range.index, aggregate), pool.signer_count

    def _report_range(self, vote_range: VoteRange) -> None:
        (_, pool), schedule = self._select_pool(vote_range), self._get_schedule(vote_range)
        is_abandoned = self._on_certificate and not self._has_retries  # This node has voted in a later view.
        if vote_range.parent and pool.signer_count > schedule.reported_signer_count and not is_abandoned:
            schedule.record_report(pool.signer_count)
            self._send_latest(self._get_report_sender(vote_range, vote_range.parent))

    def _get_report_sender(self, vote_range: VoteRange, parent: VoteRange) -> ContributionSender:
        if (key := (vote_range.level, vote_range.index)) not in self._senders:
            mask = sum(mask for mask, _ in self._select_pool(vote_range)[1].children.values())
            build_report = functools.partial(self._build_report, vote_range)
            self._senders[key] = self._create_sender(parent, self._list_signers(vote_range, mask), build_report)
        return self._senders[key]

    def _create_sender(
        self, parent: VoteRange, signers: Sequence[int], get_contribution: Callable[[], tuple[Contribution, int]]
    ) -> ContributionSender:
        route = self._routes.select_route(self.tree, parent, signers)
        return ContributionSender(
            self._outbox,
            route,
            self._routes.silent_nodes,
            get_contribution,
            self._send_contribution,
            self._topic.index,
            self._is_persistent,
            self._overdue_seconds,
        )

    def _send_latest(self, sender: ContributionSender) -> None:
        sender.send_contribution()
        if self._has_retries and self._is_persistent:
            delay = self._overdue_seconds + FAILOVER_SPREAD_SHARE * self._spread_seconds
            sender.await_acknowledgements(delay, REPLY_HOPS * self._local.timing.hop_seconds)

    def _schedule_report_retries(self) -> None:
        """A few early voters, even with this node, must not make every aggregator repeat its report to all others."""
        if self._pools and self._has_retries:
            delay = self._spread_seconds / 2 if self.has_voted else self._local.timing.epoch_seconds
            self._timers.schedule("retries", delay, self._start_report_retries)

    def _start_report_retries(self) -> None:
        for vote_range in self._pools if self._has_retries else ():
            if parent := vote_range.parent:
                self._start_retries(self._get_report_sender(vote_range, parent), parent, is_vote=False)

    def _start_retries(self, sender: ContributionSender, parent: VoteRange, is_vote: bool) -> None:
        if self._has_retries:
            retry_count = None if self._is_persistent else int(is_vote and self.tree.starts_with_relays)
            sender.start_retries(itertools.islice(self._iterate_retry_delays(parent), retry_count))

    def _iterate_retry_delays(self, parent: VoteRange) -> Iterator[float]:
        seconds = self._overdue_seconds
        factor = LOWER_RETRY_DELAY if parent.parent else TOP_RETRY_DELAY if parent.children else FLAT_RETRY_DELAY
        if self._topic.index <= VIEWS_PER_ROUND and self._vote_tree.is_dispensable(parent):
            factor = DISPENSABLE_RETRY_DELAY
        yield self._spread_seconds + factor * seconds
        max_seconds = self._local.timing.epoch_seconds
        if parent.children:  # One node can report several ranges, and a pause renews its window only once per period.
            max_seconds = max(max_seconds, self._local.plan.nominal_epoch_seconds / 2)
        while True:
            yield seconds
            seconds = max(seconds, min(RETRY_GROWTH * seconds, max_seconds))

    def _send_contribution(
        self, contribution: Contribution, aggregators: Sequence[int], on_refused: Callable[[int], None]
    ) -> None:
        aggregators = list(dict.fromkeys((*aggregators, *self._routes.list_substitutes())))
        node_id = self._local.node_id
        priority = Priority.CONTROL  # Behind operations or parts, a heartbeat would miss its cell's report.
        if not (self._on_certificate or contribution.level) and node_id in self._local.state.missed_heartbeats:
            priority = Priority.LIVENESS
        if contribution.needs_acknowledgement and not contribution.level:
            self.asked_nodes.update(aggregators)

        def handle_refusal(aggregator: int) -> None:
            self._sent_digests.pop(aggregator, None)
            on_refused(aggregator)

        message = self._omit_known_digest(contribution, aggregators)
        self._outbox.send_message(aggregators, message, TrafficAccount.CONSENSUS, priority, on_refused=handle_refusal)
        if node_id is not None and node_id in aggregators:
            self.handle_contribution(node_id, contribution)

    def _omit_known_digest(self, contribution: Contribution, aggregators: Sequence[int]) -> Contribution:
        """The digest is a fifth of a report."""
        if not _may_omit_digest(contribution):
            return contribution
        sent_digests = dict.fromkeys(aggregators, contribution.digest)
        is_known = sent_digests.items() <= self._sent_digests.items()
        self._sent_digests |= sent_digests
        return replace(contribution, digest=b"") if is_known else contribution
