"""Collects a committee's signatures on one topic over redundant trees. Attestations, votes and credit all use it."""

import functools
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.bitmaps import decode_mask, encode_mask, select_members
from loom_mesh.chain.records import Aggregate, Certificate, Topic
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.broadcast import estimate_crossing_seconds
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers, compute_backoff_seconds
from loom_mesh.network.messages import Contribution

MAX_DIGESTS_PER_SENDER = 3
MAX_UNCERTIFIED_ATTEMPTS = 5  # Without a certificate, nothing else ends the retries.
# A range reports at once when it holds its share of the threshold, plus these fractions of its other members.
MARGIN_PER_LEVEL = 0.04  # Makes up for ranges that fall short.
DENSE_MARGIN = 0.7  # In the lowest ranges of a large committee: the slowest are then not needed, and bitmaps compress.
SURPLUS_MARGIN = 0.25  # Beyond this, further votes are reported slowly.
NEAR_SHARE = 0.7
DELAY_GROWTH = 1.6  # Per report.
MAX_DELAY_EXPONENT = 64  # Each retry is a report, so a long pause would overflow the power.
# In crossings of a busy link.
DEBOUNCE_DELAY = 1.0
DENSE_DELAY = 2.0
SURPLUS_DELAY = 6.0
THIRD_COPY_DELAY = 4.0


@dataclass
class _Pool:
    """The best aggregate of each child of one range, for one digest. Masks start at that range."""

    children: dict[int, tuple[int, bytes]] = field(default_factory=dict)
    sent_count: int = 0
    flush_count: int = 0

    def count_signers(self) -> int:
        return sum(mask.bit_count() for mask, _ in self.children.values())


class Aggregation:
    """With `on_certificate`, it minimizes the time to `threshold` and retries. Without, it maximizes the signers.

    `secret` is signed along with the digest but never sent, so only nodes that know it can contribute.
    """

    def __init__(
        self,
        context: NodeContext,
        topic: Topic,
        committee: Sequence[int],
        tree: AggregationTree,
        threshold: int,
        on_certificate: Callable[[Certificate], None] | None = None,
        secret: bytes = b"",
        has_retries: bool = False,
    ) -> None:
        self._context, self._topic, self._committee, self._tree = context, topic, committee, tree
        self._threshold, self._on_certificate, self._secret = threshold, on_certificate, secret
        self._pools: dict[tuple[int, int], dict[bytes, _Pool]] = {}
        self._digest_counts: Counter[tuple[int, int]] = Counter()
        self._own_vote: Contribution | None = None
        self._attempt = 0
        self._has_retries = has_retries or on_certificate is not None
        self._timers, self._start_time = Timers(context.clock), context.clock.time()

    def close(self) -> None:
        self._timers.close()

    def cast_vote(self, digest: bytes) -> None:
        if self._own_vote or self._timers.is_closed or self._context.node_id not in self._committee:
            return
        aggregate = Aggregate(b"\1", self._context.sign_vote(self._topic, digest + self._secret))
        self._own_vote = Contribution(self._topic, digest, 0, self._committee.index(self._context.node_id), aggregate)
        self._schedule_retry()
        self._send_to_parents(self._own_vote)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        tree, level, index, digest = self._tree, contribution.level, contribution.index, contribution.digest
        if self._timers.is_closed or level >= tree.root_level or index >= tree.count_ranges(level):
            return
        parent = level + 1, tree.get_parent_index(level, index)
        members, mask = tree.get_range(level, index), decode_mask(contribution.aggregate.signers)
        is_from_child = tree.is_aggregator(sender, level, index) if level else sender == self._committee[index]
        if mask >> len(members) or not is_from_child or not tree.is_aggregator(self._context.node_id, *parent):
            return
        signers = select_members(mask, self._committee[members.start : members.stop])
        mask <<= members.start - tree.get_range(*parent).start
        pool = self._pools.get(parent, {}).get(digest, _Pool())
        held_mask, held_signature = pool.children.get(index, (0, b""))
        if mask & held_mask and mask.bit_count() <= held_mask.bit_count():
            return
        if not pool.children:
            self._digest_counts[sender, level] += 1
            if self._digest_counts[sender, level] > MAX_DIGESTS_PER_SENDER:
                return
        signature = contribution.aggregate.signature
        is_own = sender == self._context.node_id
        if not (is_own or self._context.verifier.verify_vote(signers, self._topic, digest + self._secret, signature)):
            return
        if held_mask and not mask & held_mask:
            mask, signature = mask | held_mask, self._context.key.scheme.combine_signatures([signature, held_signature])
        pool.children[index] = mask, signature
        self._pools.setdefault(parent, {})[digest] = pool
        self._handle_improvement(*parent, digest)

    def count_votes(self) -> int:
        return max((pool.count_signers() for pools in self._pools.values() for pool in pools.values()), default=0)

    def build_root_aggregate(self, digest: bytes) -> Aggregate | None:
        """Return all signatures on `digest`, if this node aggregates the whole committee."""
        pool = self._pools.get((self._tree.root_level, 0), {}).get(digest)
        return self._combine_pool(pool) if pool else None

    def list_single_votes(self) -> list[tuple[int, bytes, bytes]]:
        """Return the signer, digest and signature of the unaggregated votes that this node holds."""
        return [
            (self._committee[index], digest, signature)
            for (level, _), pools in self._pools.items()
            if level == 1
            for digest, pool in pools.items()
            for index, (_, signature) in pool.children.items()
        ]

    def _combine_pool(self, pool: _Pool) -> Aggregate:
        masks, signatures = zip(*pool.children.values(), strict=True)
        return Aggregate(encode_mask(sum(masks)), self._context.key.scheme.combine_signatures(signatures))

    def _handle_improvement(self, level: int, index: int, digest: bytes) -> None:
        pool = self._pools[level, index][digest]
        if level == self._tree.root_level:
            if self._on_certificate and pool.count_signers() >= self._threshold:
                self.close()
                self._on_certificate(Certificate(self._topic, digest, self._combine_pool(pool)))
            return
        flush = functools.partial(self._flush_range, level, index)
        self._timers.schedule((level, index), self._compute_flush_delay(level, index, pool), flush)
        self._schedule_retry()

    def _compute_flush_delay(self, level: int, index: int, pool: _Pool) -> float:
        count, size = pool.count_signers(), len(self._tree.get_range(level, index))
        share = self._threshold * size / len(self._committee)
        is_dense = level == 1 and self._tree.is_expendable(level)
        margin = DENSE_MARGIN if is_dense else MARGIN_PER_LEVEL * (self._tree.root_level - level)
        target, growth = share + margin * (size - share), DELAY_GROWTH ** min(pool.flush_count, MAX_DELAY_EXPONENT)
        max_seconds = min(8 * growth, 16) * self._context.timing.hop_seconds
        if count == size or (self._on_certificate and pool.sent_count < target <= count):
            return 0
        if not self._on_certificate or count < NEAR_SHARE * share:
            return max_seconds
        if is_dense:
            crossing_count = DENSE_DELAY if count > share and pool.sent_count < target else SURPLUS_DELAY
        else:
            crossing_count = (
                DEBOUNCE_DELAY if pool.sent_count < share + SURPLUS_MARGIN * (size - share) else SURPLUS_DELAY
            )
        return min(max_seconds, crossing_count * growth * estimate_crossing_seconds(self._context))

    def _flush_range(self, level: int, index: int, is_retry: bool = False) -> None:
        digest, pool = max(self._pools[level, index].items(), key=lambda item: item[1].count_signers())
        if pool.count_signers() > pool.sent_count:
            pool.sent_count = pool.count_signers()
            pool.flush_count += 1
            self._send_to_parents(Contribution(self._topic, digest, level, index, self._combine_pool(pool)), is_retry)

    def _send_to_parents(self, contribution: Contribution, is_retry: bool = False) -> None:
        parent = contribution.level + 1, self._tree.get_parent_index(contribution.level, contribution.index)
        aggregators = self._tree.list_aggregators(*parent, self._attempt)
        if self._attempt and not is_retry:  # The other children may not have retried yet.
            aggregators = [*dict.fromkeys(self._tree.list_aggregators(*parent, 0) + aggregators)]
        if self._on_certificate and self._attempt == contribution.level == 0 and aggregators[self._tree.root_count :]:
            # The certificate usually arrives before this copy is due.
            send_copy = functools.partial(self._send_contribution, aggregators[self._tree.root_count :], contribution)
            self._timers.schedule("spare", THIRD_COPY_DELAY * estimate_crossing_seconds(self._context), send_copy)
            aggregators = aggregators[: self._tree.root_count]
        self._send_contribution(aggregators, contribution)

    def _send_contribution(self, aggregators: Sequence[int], contribution: Contribution) -> None:
        node_id = self._context.node_id
        self._context.send_message(aggregators, contribution)
        if node_id is not None and node_id in aggregators:
            self.handle_contribution(node_id, contribution)

    def _schedule_retry(self) -> None:
        if self._has_retries and (self._on_certificate or self._attempt < MAX_UNCERTIFIED_ATTEMPTS):
            delay = self._context.timing.latency_seconds * min(0.6, 0.3 + 0.05 * self._attempt)
            backoff = compute_backoff_seconds(self._context.plan, self._context.clock.time() - self._start_time)
            self._timers.schedule("retry", max(delay, backoff), self._retry_contributions)

    def _retry_contributions(self) -> None:
        self._schedule_retry()
        if self._topic.index and self._topic.epoch > self._context.state.epoch + 1:
            return  # Most members merge only once the previous epoch has left them the link.
        self._attempt += 1
        if self._own_vote:
            self._send_to_parents(self._own_vote, is_retry=True)
        for (level, index), pools in list(self._pools.items()):
            # Only this attempt's aggregators repeat themselves, so the traffic of a retry does not grow.
            is_current = self._context.node_id in self._tree.list_aggregators(level, index, self._attempt)
            if level < self._tree.root_level and (is_current or self._attempt == 1):
                for pool in pools.values():
                    pool.sent_count = 0
                self._flush_range(level, index, is_retry=True)
