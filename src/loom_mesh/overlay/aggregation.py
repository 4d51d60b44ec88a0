"""Collects a committee's signatures on one topic over redundant trees.

Signatures are only pushed, and only to public nodes, so a voter behind NAT needs no inbound path. A voter or aggregator
that sees no certificate repeats its contribution, with exponential backoff, to the next set of aggregators.
"""

import functools
import itertools
from collections import Counter
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field

from loom_mesh.chain.bitmaps import decode_mask, encode_mask, select_members
from loom_mesh.chain.records import Aggregate, Certificate, Topic
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import Contribution
from loom_mesh.overlay.aggregation_tree import FIRST_COPY_COUNT, SET_COUNT, AggregationTree
from loom_mesh.overlay.effects import IgnoreSender, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers

MAX_DIGESTS_PER_SENDER = 3
MAX_REPORT_COUNT = 4  # Per range and attempt. Later signatures wait for the next attempt.
MAX_VERIFICATION_COUNT = 3 * MAX_REPORT_COUNT  # Per sender, range and attempt.
RECURRING_SET_COUNT = 3
# A range reports soon after it holds its share of the threshold, and at once with these fractions of its other members.
# They make up for ranges that fall short. Below its share, a range waits for the last votes.
LOWEST_MARGIN = 0.45
UPPER_MARGIN = 0.2
DEBOUNCE_HOPS = 2.0
DEBOUNCE_GROWTH = 1.6  # Per report.


def select_set_index(attempt: int) -> int:
    """The first sets recur, so that nodes whose attempt counts differ soon reach the same aggregator."""
    cycle, position = divmod(attempt, RECURRING_SET_COUNT + 1)
    return position if position < RECURRING_SET_COUNT else position + cycle % (SET_COUNT - RECURRING_SET_COUNT)


@dataclass
class _Pool:
    """The best aggregate of each child of one range, for one digest. Masks start at that range."""

    children: dict[int, tuple[int, bytes]] = field(default_factory=dict)
    signer_count: int = 0
    reported_signer_count: int = 0


class Aggregation:
    """With `on_certificate`, it minimizes the time to `threshold` and retries. Without, it maximizes the signers.

    `spread_seconds` is how far apart honest members cast their votes. `secret` is signed along with the digest but
    never sent, so only nodes that know it can contribute. With `is_redundant`, every copy of a vote leaves at once.
    Otherwise the first copies go to `active_nodes`, if possible.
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
        secret: bytes = b"",
        has_retries: bool = True,
        is_redundant: bool = False,
        active_nodes: Container[int] = (),
    ) -> None:
        self._outbox, self._local, self._topic, self._committee = outbox, local, topic, committee
        self._account, self._spread_seconds, self._secret = account, spread_seconds, secret
        self._threshold, self._on_certificate = threshold, on_certificate
        self._timers, self._active_nodes = Timers(outbox), active_nodes
        self._pools: dict[tuple[int, int], dict[bytes, _Pool]] = {}
        self._digest_counts: Counter[tuple[int, int, int]] = Counter()
        self._own_vote: Contribution | None = None
        self._has_retries, self._attempt, self._is_redundant = has_retries and bool(on_certificate), 0, is_redundant
        # Both concern the current attempt.
        self._report_counts: Counter[tuple[int, int]] = Counter()
        self._verification_counts: Counter[tuple[int, int, int]] = Counter()
        self.tree = AggregationTree(len(committee), relays, topic)

    def close(self) -> None:
        self._timers.close()

    def stop_retries(self) -> None:
        self._has_retries = False
        self._timers.cancel("retry")
        self._timers.cancel("copies")

    def cast_vote(self, digest: bytes) -> None:
        node_id = self._local.node_id
        if not (self._own_vote or self._timers.is_closed) and node_id in self._committee:
            aggregate = Aggregate(b"\1", self._local.sign_vote(self._topic, digest + self._secret))
            self._own_vote = Contribution(self._topic, digest, 0, self._committee.index(node_id), aggregate)
            self._schedule_retry()
            self._send_vote(self._own_vote)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        tree, level, index, digest = self.tree, contribution.level, contribution.index, contribution.digest
        source = sender, level, index
        if (
            contribution.topic != self._topic
            or self._verification_counts[source] >= MAX_VERIFICATION_COUNT
            or not self._is_child(sender, level, index)
        ):
            return
        members, mask = tree.get_range(level, index), decode_mask(contribution.aggregate.signers)
        if mask >> len(members):
            return
        parent = level + 1, tree.get_parent_index(level, index)
        signers = select_members(mask, self._committee[members.start : members.stop])
        mask <<= members.start - tree.get_range(*parent).start
        pool = self._pools.get(parent, {}).get(digest) or _Pool()
        held_mask, held_signature = pool.children.get(index, (0, b""))
        if mask & held_mask and mask.bit_count() <= held_mask.bit_count():
            return
        self._digest_counts[source] += not pool.children
        signature = contribution.aggregate.signature
        if self._digest_counts[source] > MAX_DIGESTS_PER_SENDER:
            return
        self._verification_counts[source] += 1
        is_own = sender == self._local.node_id
        if not (is_own or self._local.verifier.verify_vote(signers, self._topic, digest + self._secret, signature)):
            self._verification_counts[source] = MAX_VERIFICATION_COUNT
            if not self._secret:  # An honest sender can hold another secret.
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

    def _is_child(self, sender: int, level: int, index: int) -> bool:
        """Return whether `sender` may still report range `index` of `level` to this node."""
        tree = self.tree
        return (
            not self._timers.is_closed
            and level < tree.root_level
            and index < tree.count_ranges(level)
            and (tree.is_aggregator(sender, level, index) if level else sender == self._committee[index])
            and tree.is_aggregator(self._local.node_id, level + 1, tree.get_parent_index(level, index))
        )

    def _combine_pool(self, pool: _Pool) -> Aggregate:
        masks, signatures = zip(*pool.children.values(), strict=True)
        return Aggregate(encode_mask(sum(masks)), self._local.key.scheme.combine_signatures(signatures))

    def _handle_improvement(self, level: int, index: int, digest: bytes) -> None:
        pool = self._pools[level, index][digest]
        if level < self.tree.root_level:
            if self._local.node_id not in self._committee:
                self._schedule_retry()
            if self._report_counts[level, index] < MAX_REPORT_COUNT:
                report = functools.partial(self._report_range, level, index)
                self._timers.schedule((level, index), self._compute_report_delay(level, index, pool), report)
        elif self._on_certificate and pool.signer_count >= self._threshold:
            self.close()
            self._on_certificate(Certificate(self._topic, digest, self._combine_pool(pool)))

    def _compute_report_delay(self, level: int, index: int, pool: _Pool) -> float:
        size, hop_seconds = len(self.tree.get_range(level, index)), self._local.timing.hop_seconds
        is_timely = self._on_certificate and self._attempt <= 1  # Later attempts usually fall into a pause.
        share = self._threshold * size / len(self._committee) if is_timely else size
        target = share + (LOWEST_MARGIN if level == 1 else UPPER_MARGIN) * (size - share)
        if pool.reported_signer_count < share <= target <= pool.signer_count:
            return 0
        delay = DEBOUNCE_HOPS * hop_seconds * DEBOUNCE_GROWTH ** self._report_counts[level, index]
        return delay if pool.signer_count >= share else delay + self._spread_seconds

    def _report_range(self, level: int, index: int) -> None:
        digest, pool = max(self._pools[level, index].items(), key=lambda item: item[1].signer_count)
        if pool.signer_count > pool.reported_signer_count:
            pool.reported_signer_count = pool.signer_count
            self._report_counts[level, index] += 1
            report = Contribution(self._topic, digest, level, index, self._combine_pool(pool))
            self._send_contribution(report, self._list_parents(report))

    def _list_aggregators(self, level: int, index: int, set_index: int) -> list[int]:
        """A set with too few active nodes is completed from the following sets."""
        nodes = self.tree.list_aggregators(level, index, set_index)
        missing_count = max(0, FIRST_COPY_COUNT - sum(node in self._active_nodes for node in nodes))
        substitutes = (
            node
            for later_index in range(set_index + 1, min(SET_COUNT, set_index + RECURRING_SET_COUNT))
            for node in self.tree.list_aggregators(level, index, later_index)
            if node in self._active_nodes and node not in nodes
        )
        return [*nodes, *itertools.islice(substitutes, missing_count)]

    def _list_parents(self, child: Contribution) -> list[int]:
        tree, node_id, set_indices = self.tree, self._local.node_id, [select_set_index(self._attempt)]
        list_set = functools.partial(
            self._list_aggregators, child.level + 1, tree.get_parent_index(child.level, child.index)
        )
        parents = []
        if child.level and self._on_certificate:
            sets = {
                index: self._list_aggregators(child.level, child.index, index)
                for index in [*set_indices, *range(SET_COUNT)]
            }
            set_indices = [next(index for index, nodes in sets.items() if node_id in nodes)]
            if self._attempt > 1:  # A bare quorum needs every range, so the gains of all attempts must add up.
                rank = sets[set_indices[0]].index(node_id or 0) + self._attempt // (RECURRING_SET_COUNT + 1)
                parents = [nodes[rank % len(nodes)] for nodes in map(list_set, range(RECURRING_SET_COUNT))]
        return [node for index in set_indices for node in list_set(index)] + parents

    def _send_contribution(self, contribution: Contribution, aggregators: Sequence[int]) -> None:
        node_id = self._local.node_id
        priority = Priority.CONTROL if self._on_certificate else Priority.URGENT
        if not (self._on_certificate or contribution.level) and node_id in self._local.state.missed_heartbeats:
            priority = Priority.LIVENESS
        self._outbox.send_message(aggregators, contribution, self._account, priority)
        if node_id is not None and node_id in aggregators:
            self.handle_contribution(node_id, contribution)

    def _send_vote(self, vote: Contribution) -> None:
        """The certificate usually arrives before the other copies are due."""
        aggregators = sorted(self._list_parents(vote), key=lambda node: node not in self._active_nodes)
        first_set = self.tree.list_aggregators(1, self.tree.get_parent_index(0, vote.index), 0)
        if self._attempt == 1 and (fresh := [node for node in aggregators if node not in first_set]):
            aggregators = fresh  # With few relays the sets overlap.
        count = len(aggregators) if self._is_redundant else FIRST_COPY_COUNT
        if self._on_certificate:
            send_copies = functools.partial(self._send_contribution, vote, aggregators[count:])
            self._timers.schedule("copies", self._estimate_delay(1), send_copies)
        self._send_contribution(vote, aggregators[:count])

    def _estimate_delay(self, send_count: int) -> float:
        """Return the time by which `send_count` sendings of this attempt should have produced the certificate."""
        timing = self._local.timing
        overdue_seconds = timing.estimate_overdue_seconds(len(self._committee))
        attempt_seconds = timing.compute_backoff_seconds(2 * overdue_seconds, max(0, self._attempt - 1))
        return (0 if self._attempt else self._spread_seconds) + send_count * attempt_seconds / 2

    def _schedule_retry(self) -> None:
        if self._has_retries:
            self._timers.schedule("retry", self._estimate_delay(2), self._retry_contributions)

    def _retry_contributions(self) -> None:
        self._attempt += 1
        set_index = select_set_index(self._attempt)
        self._report_counts.clear()
        self._verification_counts.clear()
        self._schedule_retry()
        for (level, index), pools in list(self._pools.items()):
            if level < self.tree.root_level:
                for pool in pools.values():
                    pool.reported_signer_count = 0
                if self._local.node_id in self._list_aggregators(level, index, set_index):
                    delay = 2 * self._local.timing.hop_seconds
                    self._timers.schedule((level, index), delay, functools.partial(self._report_range, level, index))
        if self._own_vote:
            self._send_vote(self._own_vote)
