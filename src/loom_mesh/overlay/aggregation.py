"""Collects a committee's signatures on one topic over redundant trees.

Signatures are only pushed, and only to public nodes, so a voter behind NAT needs no inbound path. A voter or aggregator
that sees no certificate repeats its contribution to further aggregators.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Callable, Container, Iterator, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.bitmaps import decode_mask, encode_mask, select_members
from loom_mesh.chain.records import Aggregate, Certificate, Topic
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import Acknowledgement, Contribution
from loom_mesh.overlay.aggregation_tree import AggregationTree
from loom_mesh.overlay.contribution_sender import USUAL_AGGREGATOR_COUNT, ContributionSender
from loom_mesh.overlay.effects import IgnoreSender, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

MAX_DIGESTS_PER_SENDER = 3
MAX_REPORT_COUNT = 4  # Per range. Later signatures wait for the next retry.
MAX_VERIFICATION_COUNT = 3 * MAX_REPORT_COUNT  # Per sender, range and epoch duration.
# A range reports soon after it holds its share of the threshold, and at once with these fractions of its other members.
# They make up for ranges that fall short. Below its share, a range waits for the last votes.
LOWEST_MARGIN = 0.45
UPPER_MARGIN = 0.2
RETRY_GROWTH = 1.5
MIN_RETRIED_SHARE = 1 / 3  # Of a range.
ACKNOWLEDGEMENT_DELAY = 1.5  # In overdue times after the spread: between the first two retries of a vote.
DEBOUNCE_HOPS = 2.0
DEBOUNCE_GROWTH = 1.6  # Per report.


@dataclass
class _Pool:
    """The best aggregate of each child of one range, for one digest. Masks start at that range."""

    children: dict[int, tuple[int, bytes]] = field(default_factory=dict)
    signer_count: int = 0
    reported_signer_count: int = 0


class Aggregation:
    """With `on_certificate`, it minimizes the time to `threshold` and retries. Without, it maximizes the signers.

    `spread_seconds` is how far apart honest members cast their votes. With `is_redundant`, more copies of a vote leave
    at once. The first copies go to `active_nodes`, if possible. Without `is_persistent`, only votes are repeated, once.
    The nodes of `list_substitutes` aggregate every range, in addition to `relays`.
    """

    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        topic: Topic,
        committee: Sequence[int],
        relays: Sequence[int],
        account: TrafficAccount,
        *,
        spread_seconds: float = 0.0,
        threshold: int = 0,
        on_certificate: Callable[[Certificate], None] | None = None,
        is_redundant: bool = False,
        is_persistent: bool = True,
        active_nodes: Container[int] = (),
        list_substitutes: Callable[[], Sequence[int]] = tuple,
    ) -> None:
        self._list_substitutes = list_substitutes
        self._outbox, self._local, self._topic, self._committee = outbox, local, topic, committee
        self._account, self._spread_seconds = account, spread_seconds
        self._threshold, self._on_certificate = threshold, on_certificate
        self._timers, self._active_nodes = Timers(outbox), active_nodes
        self._pools: dict[tuple[int, int], dict[bytes, _Pool]] = {}
        self._digest_counts: Counter[tuple[int, int, int]] = Counter()
        self._senders: dict[tuple[int, int], ContributionSender] = {}  # By level and index.
        self._has_retries, self._is_redundant, self._is_persistent = bool(on_certificate), is_redundant, is_persistent
        self._has_voted = self._is_complete = False
        self._start_time = outbox.time()
        self._unacknowledged: dict[tuple[int, int, int], int] = {}  # The signer count, by sender, level and index.
        self._report_counts: Counter[tuple[int, int]] = Counter()
        self._verification_counts: Counter[tuple[int, int, int]] = Counter()
        self.tree = AggregationTree(len(committee), relays, topic)

    def close(self) -> None:
        self._timers.close()
        self.stop_retries()

    def stop_retries(self) -> None:
        self._has_retries = False
        for sender in self._senders.values():
            sender.close()

    def cast_vote(self, digest: bytes) -> None:
        if self._timers.is_closed or self._local.node_id not in self._committee:
            return
        if (0, index := self._committee.index(self._local.node_id)) not in self._senders:
            vote = Contribution(
                self._topic, digest, 0, index, Aggregate(b"\1", self._local.sign_vote(self._topic, digest))
            )
            self._start_retries(0, index, lambda: (vote, 1))
            self._get_sender(0, index).send_contribution(vote)
            self._has_voted = True
            self._start_report_retries()

    def handle_acknowledgement(self, node_id: int, message: Acknowledgement) -> bool:
        """Return whether `node_id` was unreachable before."""
        sender = self._senders.get((message.level, message.index))
        return sender is not None and sender.handle_acknowledgement(node_id, message.signer_count)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        tree, level, index, digest = self.tree, contribution.level, contribution.index, contribution.digest
        source = sender, level, index
        if self._is_complete and contribution.needs_acknowledgement and contribution.topic == self._topic:
            self._acknowledge_completion(source)
        if (
            contribution.topic != self._topic
            or self._verification_counts[source] >= MAX_VERIFICATION_COUNT
            or not self._is_child(sender, level, index)
        ):
            return
        self._verification_counts[source] += 1
        self._timers.schedule("verifications", self._local.timing.epoch_seconds, self._verification_counts.clear)
        members, mask = tree.get_range(level, index), decode_mask(contribution.aggregate.signers)
        if mask >> len(members):
            return
        parent = level + 1, tree.get_parent_index(level, index)
        signers = select_members(mask, self._committee[members.start : members.stop])
        mask <<= members.start - tree.get_range(*parent).start
        pool = self._pools.get(parent, {}).get(digest) or _Pool()
        held_mask, held_signature = pool.children.get(index, (0, b""))
        self._unacknowledged[source] = max(mask.bit_count(), held_mask.bit_count())
        if contribution.needs_acknowledgement:
            self._send_acknowledgement(source)
        elif self._has_retries and self._is_persistent:
            self._schedule_acknowledgements()
        if mask & held_mask and mask.bit_count() <= held_mask.bit_count():
            return
        self._digest_counts[source] += not pool.children
        signature = contribution.aggregate.signature
        if self._digest_counts[source] > MAX_DIGESTS_PER_SENDER:
            return
        is_own = sender == self._local.node_id
        if not (is_own or self._local.verifier.verify_vote(signers, self._topic, digest, signature)):
            self._verification_counts[source] = MAX_VERIFICATION_COUNT
            self._outbox.emit(IgnoreSender(sender))
            return
        if held_mask and not mask & held_mask:
            mask, signature = mask | held_mask, self._local.key.scheme.combine_signatures([signature, held_signature])
        pool.children[index] = mask, signature
        pool.signer_count += mask.bit_count() - held_mask.bit_count()
        self._pools.setdefault(parent, {})[digest] = pool
        self._handle_improvement(*parent, digest)

    def count_votes(self) -> int:
        return max((pool.signer_count for pools in self._pools.values() for pool in pools.values()), default=0)

    def build_root_aggregate(self, digest: bytes) -> Aggregate | None:
        """Return all signatures on `digest`, if this node aggregates the whole committee."""
        pool = self._pools.get((self.tree.root_level, 0), {}).get(digest)
        return self._combine_pool(pool) if pool else None

    def _schedule_acknowledgements(self) -> None:
        seconds = self._local.timing.estimate_overdue_seconds(len(self._committee))
        overdue_time = self._start_time + self._spread_seconds + ACKNOWLEDGEMENT_DELAY * seconds
        delay = max(seconds / 2, overdue_time - self._outbox.time())
        if not self._timers.is_scheduled("acknowledgements"):
            self._timers.schedule("acknowledgements", delay, self._acknowledge_contributions)

    def _acknowledge_contributions(self) -> None:
        """Each reply costs less than a third of the retry and the reply that it prevents."""
        for source in list(self._unacknowledged) if self._has_retries else ():
            self._send_acknowledgement(source)

    def _acknowledge_completion(self, source: tuple[int, int, int]) -> None:
        """This node has built the certificate, so it needs no further copy from any range."""
        _, level, index = source
        is_range = level < self.tree.root_level and index < self.tree.count_ranges(level)
        if is_range and self._verification_counts[source] < MAX_VERIFICATION_COUNT:
            self._verification_counts[source] += 1
            self._unacknowledged[source] = len(self._committee)
            self._send_acknowledgement(source)

    def _send_acknowledgement(self, source: tuple[int, int, int]) -> None:
        sender, level, index = source
        reply = Acknowledgement(self._topic, level, index, self._unacknowledged.pop(source))
        if sender == self._local.node_id:
            self.handle_acknowledgement(sender, reply)
        else:
            self._outbox.send_message([sender], reply, self._account)

    def _is_child(self, sender: int, level: int, index: int) -> bool:
        """Return whether `sender` may still report range `index` of `level` to this node."""
        tree, own_id = self.tree, self._local.node_id
        return (
            not self._timers.is_closed
            and level < tree.root_level
            and index < tree.count_ranges(level)
            and (
                sender in (own_id, *tree.list_aggregators(level, index)) if level else sender == self._committee[index]
            )
            and own_id
            in (*tree.list_aggregators(level + 1, tree.get_parent_index(level, index)), *self._list_substitutes())
        )

    def _combine_pool(self, pool: _Pool) -> Aggregate:
        masks, signatures = zip(*pool.children.values(), strict=True)
        return Aggregate(encode_mask(sum(masks)), self._local.key.scheme.combine_signatures(signatures))

    def _handle_improvement(self, level: int, index: int, digest: bytes) -> None:
        pool = self._pools[level, index][digest]
        if level < self.tree.root_level:
            if self._has_voted or pool.signer_count >= MIN_RETRIED_SHARE * len(self.tree.get_range(level, index)):
                self._start_report_retries()
            else:  # A few early voters must not make every aggregator repeat its report to all others.
                self._timers.schedule("retries", self._local.timing.epoch_seconds, self._start_report_retries)
            has_share = pool.signer_count * len(self._committee) >= self._threshold * len(
                self.tree.get_range(level, index)
            )
            # The votes of later views arrive over a longer time, and those views must be cheap.
            if self._report_counts[level, index] < (1 + 2 * has_share if self._topic.index else MAX_REPORT_COUNT):
                report = functools.partial(self._report_range, level, index)
                self._timers.schedule((level, index), self._compute_report_delay(level, index, pool), report)
        elif self._on_certificate and pool.signer_count >= self._threshold:
            self._is_complete = True
            self.close()
            self._on_certificate(Certificate(self._topic, digest, self._combine_pool(pool)))

    def _compute_report_delay(self, level: int, index: int, pool: _Pool) -> float:
        size, hop_seconds = len(self.tree.get_range(level, index)), self._local.timing.hop_seconds
        share = self._threshold * size / len(self._committee) if self._on_certificate else size
        target = share + (LOWEST_MARGIN if level == 1 else UPPER_MARGIN) * (size - share)
        if pool.reported_signer_count < share <= target <= pool.signer_count:
            return 0
        delay = DEBOUNCE_HOPS * hop_seconds * DEBOUNCE_GROWTH ** self._report_counts[level, index]
        return delay if pool.signer_count >= share else delay + self._spread_seconds

    def _build_report(self, level: int, index: int) -> tuple[Contribution, int]:
        digest, pool = max(self._pools[level, index].items(), key=lambda item: item[1].signer_count)
        return Contribution(self._topic, digest, level, index, self._combine_pool(pool)), pool.signer_count

    def _report_range(self, level: int, index: int) -> None:
        report, signer_count = self._build_report(level, index)
        pool = self._pools[level, index][report.digest]
        is_abandoned = self._on_certificate and not self._has_retries  # This node has voted in a later view.
        if signer_count > pool.reported_signer_count and not is_abandoned:
            pool.reported_signer_count = signer_count
            self._report_counts[level, index] += 1
            self._get_sender(level, index).send_contribution(report)

    def _get_sender(self, level: int, index: int) -> ContributionSender:
        if (level, index) not in self._senders:
            nodes = self.tree.list_aggregators(level + 1, self.tree.get_parent_index(level, index))
            nodes[:USUAL_AGGREGATOR_COUNT] = sorted(
                nodes[:USUAL_AGGREGATOR_COUNT], key=lambda node: node not in self._active_nodes
            )
            copy_count = self.tree.max_copy_count if self._is_redundant else self.tree.copy_counts[level + 1]
            self._senders[level, index] = ContributionSender(
                self._outbox, nodes, copy_count, self._send_contribution, self._topic.index, self._is_persistent
            )
        return self._senders[level, index]

    def _start_report_retries(self) -> None:
        for level, index in self._pools:
            if level < self.tree.root_level:
                self._start_retries(level, index, functools.partial(self._build_report, level, index))

    def _start_retries(self, level: int, index: int, get_contribution: Callable[[], tuple[Contribution, int]]) -> None:
        if self._has_retries:
            delays = itertools.islice(self._iterate_retry_delays(level), None if self._is_persistent else level == 0)
            self._get_sender(level, index).start_retries(get_contribution, delays)

    def _iterate_retry_delays(self, level: int) -> Iterator[float]:
        timing = self._local.timing
        seconds = timing.estimate_overdue_seconds(len(self._committee))
        yield self._spread_seconds + (1 + bool(level)) * seconds
        while True:
            yield seconds
            seconds = max(seconds, min(RETRY_GROWTH * seconds, timing.epoch_seconds))

    def _send_contribution(self, contribution: Contribution, aggregators: Sequence[int]) -> None:
        aggregators = list(dict.fromkeys((*aggregators, *self._list_substitutes())))
        node_id = self._local.node_id
        priority = Priority.CONTROL if self._on_certificate else Priority.URGENT
        if not (self._on_certificate or contribution.level) and node_id in self._local.state.missed_heartbeats:
            priority = Priority.LIVENESS
        self._outbox.send_message(aggregators, contribution, self._account, priority)
        if node_id is not None and node_id in aggregators:
            self.handle_contribution(node_id, contribution)
