"""Selects the first receivers of each contribution from what this node has observed. Nodes need not agree on it."""

import math
import statistics
from collections import deque
from collections.abc import Callable, Sequence

from loom_mesh.chain.bitmaps import has_member
from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND, compute_quorum
from loom_mesh.chain.vote_tree import CELL_COPY_COUNT, SET_COUNT, VoteRange, VoteTree
from loom_mesh.overlay.aggregation_tree import AggregationTree
from loom_mesh.overlay.contribution_sender import USUAL_AGGREGATOR_COUNT, Route, extend_route

CERTIFICATE_COUNT = 4
REDUNDANT_EPOCH_COUNT = 8  # After a commit phase that needed the later copies of its votes.
LATE_ATTENDANCE_EPOCHS, MAX_ATTENDANCE_AGE_EPOCHS = 4, 6
STANDBY_EPOCH_COUNT = 32  # After a miss. The standby cancels the miss, so it must stay in use without one.
DRAWN_MISS_COUNT = 2  # From here on, a heartbeat also goes to relays that are drawn for the epoch.
DRAWN_COPY_COUNT = 2


class RouteSelector:
    def __init__(self, state: ChainState, list_substitutes: Callable[[], Sequence[int]] = tuple) -> None:
        """The nodes of `list_substitutes` aggregate every range, in addition to its candidates."""
        self.state, self.list_substitutes = state, list_substitutes
        self.silent_nodes: set[int] = set()  # Parents that have not acknowledged a contribution.
        self._signers: deque[tuple[bytes, Sequence[int]]] = deque(maxlen=CERTIFICATE_COUNT)
        self._late_epoch = -math.inf
        self._miss_epochs: dict[int, int] = {}  # By level, the latest in which the signers that it reports had missed.

    def record_certificate(self, certificate: Certificate) -> None:
        self._signers.append((certificate.aggregate.signers, self.state.registry))

    def record_late_commit(self) -> None:
        self._late_epoch = self.state.epoch

    def is_recent_signer(self, node_id: int, view: int = 0) -> bool:
        """The others are down, behind, slow or hostile. After a failed round, only the latest certificate counts."""
        signers = list(self._signers)[-1 if view >= VIEWS_PER_ROUND else 0 :]
        return any(has_member(bitmap, registry, node_id) for bitmap, registry in signers)

    def select_route(self, tree: AggregationTree, parent: VoteRange, signers: Sequence[int]) -> Route:
        """Return where this node sends a contribution of `signers` to `parent`."""
        if tree.starts_with_relays:
            return self._select_relay_route(tree, parent)
        candidates, fixed_count = tree.list_candidates(parent), len(parent.aggregators)
        miss_count = self._count_misses(tree.vote_tree, parent, signers) if tree.topic.kind == Kind.HEARTBEAT else 0
        copy_count = parent.copy_count + (miss_count > 0 or self._needs_standby(tree, parent))
        aggregators, relays = candidates[:fixed_count], candidates[fixed_count:]
        if miss_count >= DRAWN_MISS_COUNT:  # The standbys last as long as the aggregators, so they may be hostile too.
            nodes = list(dict.fromkeys((*candidates[:copy_count], *relays[:DRAWN_COPY_COUNT])))
            return Route(nodes, len(nodes))
        view = tree.topic.index
        # Each drawn relay would get a new path from every child of the range.
        is_dispensable = view <= VIEWS_PER_ROUND and tree.vote_tree.is_dispensable(parent)
        route = Route(candidates, copy_count, fixed_count + (0 if is_dispensable else DRAWN_COPY_COUNT))
        if is_dispensable and view:  # A standby has reserved only the topics of its own set.
            route = route._replace(responsive_count=1)
        is_cut_off = view >= VIEWS_PER_ROUND and self.silent_nodes.issuperset(candidates[: parent.copy_count])
        if self._signers and (self._is_late() or tree.vote_tree.is_degraded or is_cut_off):
            suspects = self._select_suspects(candidates, view)  # Certificates then hold most of the nodes that vote.
            route = route._replace(
                candidates=aggregators + sorted(relays, key=suspects.__contains__), suspects=suspects
            )
        return extend_route(route, self.silent_nodes)

    def _needs_standby(self, tree: AggregationTree, parent: VoteRange) -> bool:
        vote_tree = tree.vote_tree
        has_missed = self.state.epoch < self._miss_epochs.get(parent.level, -math.inf) + STANDBY_EPOCH_COUNT
        has_missed &= tree.topic.kind == Kind.HEARTBEAT or not vote_tree.is_dispensable(parent)
        is_late_root = parent is vote_tree.root and self._is_late()
        is_exposed = vote_tree.has_few_candidates and parent.level > 1
        # An upper standby would carry the reports of both sets through all failed views.
        is_funded = not (tree.topic.index and vote_tree.root.level > 2 and parent.level > 1)
        return has_missed or (is_funded and (is_late_root or vote_tree.is_degraded)) or is_exposed

    def _select_suspects(self, nodes: Sequence[int], view: int) -> set[int]:
        return {node for node in nodes if not self.is_recent_signer(node, view)}

    def _count_misses(self, tree: VoteTree, parent: VoteRange, signers: Sequence[int]) -> int:
        """Return the usual miss count of `signers`. Heartbeats without a quorum count none, so their delay does."""
        if miss_count := statistics.median_low(self.state.missed_heartbeats.get(node, 0) for node in signers):
            self._miss_epochs[parent.level] = self.state.epoch
        age = self.state.epoch - self.state.attendance_epoch - max(0, tree.root.level - 2)  # Deep trees take longer.
        max_age = MAX_ATTENDANCE_AGE_EPOCHS + SET_COUNT * (tree.root.level - parent.level)  # The roots go first.
        blocks_quorum = len(tree.committee) - len(parent.voters) < compute_quorum(len(tree.committee))
        return max(miss_count, (age > LATE_ATTENDANCE_EPOCHS) + (age > max_age and blocks_quorum))

    def _select_relay_route(self, tree: AggregationTree, parent: VoteRange) -> Route:
        candidates, view = tree.list_candidates(parent), tree.topic.index
        sorted_count = len(candidates) if view >= VIEWS_PER_ROUND else USUAL_AGGREGATOR_COUNT
        suspects = self._select_suspects(candidates[:sorted_count], view)
        if len(set(candidates).difference(parent.aggregators, suspects)) < CELL_COPY_COUNT:
            # The window of the only running relay would bound every phase.
            candidates = list(dict.fromkeys(parent.order_aggregators(tree.set_index) + candidates))
        candidates = sorted(candidates[:sorted_count], key=suspects.__contains__) + candidates[sorted_count:]
        is_redundant = self._is_late() and not view
        if tree.topic.kind == Kind.HEARTBEAT:  # Near a bare quorum, lost heartbeats would prevent every eviction.
            is_redundant = self.state.has_many_absent_nodes or self._is_attendance_overdue()
        copy_count = CELL_COPY_COUNT if tree.vote_tree.is_flat else parent.copy_count
        return Route(candidates, tree.count_max_copies() if is_redundant else copy_count, suspects=suspects)

    def _is_late(self) -> bool:
        return self.state.epoch - self._late_epoch < REDUNDANT_EPOCH_COUNT

    def _is_attendance_overdue(self) -> bool:
        return self.state.epoch - self.state.attendance_epoch > MAX_ATTENDANCE_AGE_EPOCHS
