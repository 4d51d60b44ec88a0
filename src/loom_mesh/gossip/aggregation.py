"""Collects a committee's signatures on one topic over redundant trees. Attestations, votes and credit all use it.

Children push to the first set of aggregators. Retries are pulled from the root down: an aggregator requests only what
it lacks, and only as much as its own traffic window has room for.
"""

import functools
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.bitmaps import decode_mask, encode_mask, select_members
from loom_mesh.chain.planner import SHORT_MESSAGE_BYTES, SIGNED_MESSAGE_BYTES
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.broadcast import estimate_crossing_seconds
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import MIN_LATENCY_SECONDS, Timers, compute_backoff_seconds
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import Contribution, ContributionRequest

MAX_DIGESTS_PER_SENDER = 3
MAX_UNCERTIFIED_ATTEMPTS = 5  # Without a certificate, nothing else ends the retries.
# A range reports at once when it holds its share of the threshold, plus these fractions of its other members.
MARGIN_PER_LEVEL = 0.04  # Makes up for ranges that fall short.
DENSE_MARGIN = 0.7  # In the lowest ranges of a large committee: the slowest are then not needed, and bitmaps compress.
SURPLUS_MARGIN = 0.25  # Beyond this, further votes are reported slowly.
NEAR_SHARE = 0.7  # Below this fraction of its share, a range reports only on request.
DELAY_GROWTH = 1.6  # Per report.
MAX_REPORT_COUNT = 6  # Towards a certificate. Later signatures wait for a request.
MAX_REQUESTS_PER_SENDER = 2  # Per level and attempt.
PROBE_REQUEST_COUNT = 2
# A retry may fill the window to the first share of the cap, or use a quarter of its room below the second.
RETRY_CAP_SHARE = 0.66
REPAIR_CAP_SHARE = 0.8
# In crossings of a busy link.
DEBOUNCE_DELAY = 1.0
DENSE_DELAY = 2.0
SURPLUS_DELAY = 6.0
THIRD_COPY_DELAY = 4.0
COLLECTION_DELAY = 3.0  # Per level, from a request to its reply.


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
        self._vote_requesters: list[int] = []
        self._attempt = 0
        self._collected_counts: dict[tuple[int, int], int] = {}  # The signers of each range at its last retry.
        self._probed_ranges: set[tuple[int, int]] = set()
        # Both concern the current attempt.
        self._request_counts: Counter[tuple[int, int]] = Counter()
        self._collected_ranges: set[tuple[int, int]] = set()
        self._has_retries = has_retries or on_certificate is not None
        self._timers, self._start_time = Timers(context.clock), context.clock.time()

    def close(self) -> None:
        self._timers.close()

    def stop_retries(self) -> None:
        self._has_retries = False
        self._timers.cancel("retry")

    def cast_vote(self, digest: bytes) -> None:
        self._schedule_retry()  # An aggregator need not be in the committee.
        if self._own_vote or self._timers.is_closed or self._context.node_id not in self._committee:
            return
        aggregate = Aggregate(b"\1", self._context.sign_vote(self._topic, digest + self._secret))
        self._own_vote = Contribution(self._topic, digest, 0, self._committee.index(self._context.node_id), aggregate)
        aggregators, root_count = self._list_parents(self._own_vote, 0), self._tree.root_count
        if self._on_certificate and aggregators[root_count:]:
            # The certificate usually arrives before this copy is due.
            send_copy = functools.partial(self._send_contribution, aggregators[root_count:], self._own_vote)
            self._timers.schedule("spare", THIRD_COPY_DELAY * estimate_crossing_seconds(self._context), send_copy)
            aggregators = aggregators[:root_count]
        self._send_contribution(aggregators + self._vote_requesters, self._own_vote)

    def handle_request(self, sender: int, request: ContributionRequest) -> None:
        level, index = request.level, request.index
        if not self._is_edge(self._context.node_id, sender, level, index):
            return
        self._request_counts[sender, level] += 1
        if self._request_counts[sender, level] > MAX_REQUESTS_PER_SENDER:
            return
        if level:
            self._collect_range(level, index)
            delay = COLLECTION_DELAY * (level + 1) * estimate_crossing_seconds(self._context)
            self._timers.schedule((sender, level, index), delay, functools.partial(self._send_reply, sender, request))
        elif self._own_vote:
            self._send_contribution([sender], self._own_vote)
        elif sender not in self._vote_requesters + self._list_parents(request, 0):
            self._vote_requesters.append(sender)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        tree, level, index, digest = self._tree, contribution.level, contribution.index, contribution.digest
        if not self._is_edge(sender, self._context.node_id, level, index):
            return
        members, mask = tree.get_range(level, index), decode_mask(contribution.aggregate.signers)
        if mask >> len(members):
            return
        parent = level + 1, tree.get_parent_index(level, index)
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
        if parent in self._probed_ranges:
            self._collected_ranges.discard(parent)
            self._collect_range(*parent)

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

    def _is_edge(self, child: int | None, parent: int | None, level: int, index: int) -> bool:
        """Return whether `child` may still report range `index` of `level` to `parent`."""
        tree = self._tree
        return (
            not self._timers.is_closed
            and level < tree.root_level
            and index < tree.count_ranges(level)
            and (tree.is_aggregator(child, level, index) if level else child == self._committee[index])
            and tree.is_aggregator(parent, level + 1, tree.get_parent_index(level, index))
        )

    def _get_best_pool(self, level: int, index: int) -> tuple[bytes, _Pool]:
        pools = self._pools.get((level, index), {})
        return max(pools.items(), key=lambda item: item[1].count_signers(), default=(b"", _Pool()))

    def _combine_pool(self, pool: _Pool) -> Aggregate:
        masks, signatures = zip(*pool.children.values(), strict=True)
        return Aggregate(encode_mask(sum(masks)), self._context.key.scheme.combine_signatures(signatures))

    def _handle_improvement(self, level: int, index: int, digest: bytes) -> None:
        pool = self._pools[level, index][digest]
        self._schedule_retry()
        if level == self._tree.root_level:
            if self._on_certificate and pool.count_signers() >= self._threshold:
                self.close()
                self._on_certificate(Certificate(self._topic, digest, self._combine_pool(pool)))
            return
        is_near = pool.count_signers() >= NEAR_SHARE * self._compute_share(level, index)
        may_report = (is_near and pool.flush_count < MAX_REPORT_COUNT) or not self._on_certificate
        if may_report and self._context.node_id in self._tree.list_aggregators(level, index, 0):
            flush = functools.partial(self._flush_range, level, index)
            self._timers.schedule((level, index), self._compute_flush_delay(level, index, pool), flush)

    def _compute_share(self, level: int, index: int) -> float:
        return self._threshold * len(self._tree.get_range(level, index)) / len(self._committee)

    def _compute_flush_delay(self, level: int, index: int, pool: _Pool) -> float:
        count, size = pool.count_signers(), len(self._tree.get_range(level, index))
        share = self._compute_share(level, index)
        is_dense = level == 1 and self._tree.is_expendable(level)
        margin = DENSE_MARGIN if is_dense else MARGIN_PER_LEVEL * (self._tree.root_level - level)
        target, growth = share + margin * (size - share), DELAY_GROWTH ** min(pool.flush_count, MAX_REPORT_COUNT)
        timing, is_heartbeat = self._context.timing, self._topic.kind == Kind.HEARTBEAT  # Those wait for no job.
        max_seconds = min(8 * growth, 16) * (timing.transfer_hop_seconds if is_heartbeat else timing.hop_seconds)
        if count == size or (self._on_certificate and pool.sent_count < target <= count):
            return 0
        if not self._on_certificate:
            return max_seconds
        if is_dense:
            crossing_count = DENSE_DELAY if count > share and pool.sent_count < target else SURPLUS_DELAY
        else:
            crossing_count = (
                DEBOUNCE_DELAY if pool.sent_count < share + SURPLUS_MARGIN * (size - share) else SURPLUS_DELAY
            )
        return min(max_seconds, crossing_count * growth * estimate_crossing_seconds(self._context))

    def _flush_range(self, level: int, index: int) -> None:
        digest, pool = self._get_best_pool(level, index)
        count = pool.count_signers()
        if count <= pool.sent_count:
            return
        report = Contribution(self._topic, digest, level, index, self._combine_pool(pool))
        parents = self._list_parents(report, 0)
        if self._on_certificate and level > 1 and not pool.sent_count < self._compute_share(level, index) <= count:
            # The aggregators of an upper range hold nearly the same votes, so each updates a different parent.
            rank = self._tree.list_aggregators(level, index, 0).index(self._context.node_id or 0)
            parents = [parents[(rank + pool.flush_count) % len(parents)]]
        pool.sent_count, pool.flush_count = count, pool.flush_count + 1
        self._send_contribution(parents, report)

    def _send_reply(self, receiver: int, request: ContributionRequest) -> None:
        digest, pool = self._get_best_pool(request.level, request.index)
        if pool.count_signers() > request.signer_count:
            reply = Contribution(self._topic, digest, request.level, request.index, self._combine_pool(pool))
            self._send_contribution([receiver], reply)

    def _list_parents(self, child: Contribution | ContributionRequest, attempt: int) -> list[int]:
        parent_index = self._tree.get_parent_index(child.level, child.index)
        return self._tree.list_aggregators(child.level + 1, parent_index, attempt)

    def _send_contribution(self, aggregators: Sequence[int], contribution: Contribution) -> None:
        node_id = self._context.node_id
        self._context.send_message(aggregators, contribution)
        if node_id is not None and node_id in aggregators:
            self.handle_contribution(node_id, contribution)

    def _schedule_retry(self) -> None:
        if self._has_retries and (self._on_certificate or self._attempt < MAX_UNCERTIFIED_ATTEMPTS):
            timing = self._context.timing
            needs_transfer = self._topic.kind not in (Kind.COMMIT, Kind.TIMEOUT)
            latency = timing.latency_seconds if needs_transfer else timing.vote_latency_seconds
            delay = max(latency, MIN_LATENCY_SECONDS) * min(0.6, 0.3 + 0.05 * self._attempt)
            if timing.has_long_epochs and self._topic.kind != Kind.ATTEST:  # Other votes wait for no task.
                delay = min(delay, 0.5 * timing.transfer_latency_seconds * 1.5 ** min(self._attempt, 32))
            backoff = compute_backoff_seconds(self._context.plan, self._context.clock.time() - self._start_time)
            self._timers.schedule("retry", max(delay, backoff), self._retry_contributions)

    def _retry_contributions(self) -> None:
        self._schedule_retry()
        if self._topic.index and self._topic.epoch > self._context.state.epoch + 1:
            return  # Most members merge only once the previous epoch has left them the link.
        self._attempt += 1
        self._request_counts.clear()
        self._collected_ranges.clear()
        context, tree = self._context, self._tree
        if self._own_vote and not context.is_reachable(context.node_id):  # Requests may not pass its NAT.
            is_paused = context.clock.time() - self._start_time > context.plan.nominal_epoch_seconds
            # Voters whose attempts differ meet in the first set.
            first_set = self._list_parents(self._own_vote, 0) if is_paused and self._attempt % 2 == 0 else []
            self._send_contribution(first_set + self._list_parents(self._own_vote, self._attempt), self._own_vote)
        # A root whose window allows few requests per attempt needs several attempts, and the first set may be dead.
        signer_count = self._get_best_pool(tree.root_level, 0)[1].count_signers()
        is_gaining = signer_count > self._collected_counts.get((tree.root_level, 0), signer_count)
        if is_gaining or context.node_id in self._list_active_aggregators(tree.root_level, 0):
            self._collect_range(tree.root_level, 0)

    def _list_active_aggregators(self, level: int, index: int) -> list[int]:
        """The first set stays active, so that the gains of all attempts add up there."""
        if level == 0:
            return [self._committee[index]]
        # The first retry replaces only the roots. It usually means that the votes are late, not lost.
        attempts = 0, self._attempt - (level < self._tree.root_level)
        first_set, current_set = (self._tree.list_aggregators(level, index, attempt) for attempt in attempts)
        return [*dict.fromkeys(first_set + current_set)]

    def _collect_range(self, level: int, index: int) -> None:
        """Request the signatures that this node lacks, once per retry."""
        if not self._attempt or self._timers.is_closed or (level, index) in self._collected_ranges:
            return
        self._collected_ranges.add((level, index))
        context, tree, pool = self._context, self._tree, self._get_best_pool(level, index)[1]
        requests = [
            (node_id, ContributionRequest(self._topic, level - 1, child, count))
            for child in tree.list_child_indices(level, index)
            if (count := pool.children.get(child, (0, b""))[0].bit_count()) < len(tree.get_range(level - 1, child))
            for node_id in self._list_active_aggregators(level - 1, child)
        ]
        cap_bytes, used_bytes = context.plan.traffic_cap_bytes, context.transport.get_window_bytes()
        free_bytes = max(0, RETRY_CAP_SHARE * cap_bytes - used_bytes, (REPAIR_CAP_SHARE * cap_bytes - used_bytes) / 4)
        send_seconds = context.timing.epoch_seconds - context.get_backlog_seconds(Priority.CONTROL)
        free_bytes = min(free_bytes, max(0, send_seconds) * context.transport.uplink_bytes_per_second)
        request_bytes = SHORT_MESSAGE_BYTES + SIGNED_MESSAGE_BYTES + len(tree.get_range(level - 1, 0)) // 8
        request_count, signer_count = min(len(requests), int(free_bytes / request_bytes)), pool.count_signers()
        self._probed_ranges.discard((level, index))
        if self._collected_counts.get((level, index)) == signer_count < self._compute_share(level, index) / 2:
            # Most members are unreachable or have no cause to vote. The others are asked once a probe is answered.
            request_count = min(request_count, PROBE_REQUEST_COUNT)
            self._probed_ranges.add((level, index))
        self._collected_counts[level, index] = signer_count
        for node_id, request in context.random.sample(requests, request_count):
            if node_id == context.node_id:
                self.handle_request(node_id, request)
            else:
                context.send_message([node_id], request)
