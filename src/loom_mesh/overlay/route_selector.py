"""Selects the first receivers of each contribution from what this node has observed. Nodes need not agree on it."""

import math
import statistics
from collections import deque
from collections.abc import Callable, Sequence

from loom_mesh.chain.bitmaps import has_member
from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.vote_tree import CELL_COPY_COUNT, VoteRange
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

    def is_recent_signer(self, node_id: int) -> bool:
        """The others are down, behind, slow or hostile."""
        return any(has_member(bitmap, registry, node_id) for bitmap, registry in self._signers)

    def select_route(self, tree: AggregationTree, parent: VoteRange, signers: Sequence[int]) -> Route:
        """Return where this node sends a contribution of `signers` to `parent`."""
        if tree.vote_tree.is_flat:
            return self._select_flat_route(tree)
        state, candidates, miss_count = self.state, tree.list_candidates(parent), 0
        if tree.has_only_relays:
            return Route(candidates, parent.copy_count)
        if tree.topic.kind == Kind.HEARTBEAT:
            miss_count = statistics.median_low(state.missed_heartbeats.get(node, 0) for node in signers)
            if miss_count:
                self._miss_epochs[parent.level] = state.epoch
            age = state.epoch - state.attendance_epoch  # Heartbeats without a quorum count no miss.
            miss_count = max(
                miss_count, (age > LATE_ATTENDANCE_EPOCHS) + (age > MAX_ATTENDANCE_AGE_EPOCHS and not parent.parent)
            )
        has_missed = (
            miss_count > 0 or state.epoch < self._miss_epochs.get(parent.level, -math.inf) + STANDBY_EPOCH_COUNT
        )
        has_standby = has_missed or tree.vote_tree.is_degraded or (self._is_late() and not parent.parent)
        copy_count = parent.copy_count + has_standby
        fixed_count = len(parent.aggregators)
        if miss_count >= DRAWN_MISS_COUNT:  # The standbys last as long as the aggregators, so they may be hostile too.
            nodes = list(dict.fromkeys((*candidates[:copy_count], *candidates[fixed_count:][:DRAWN_COPY_COUNT])))
            return Route(nodes, len(nodes))
        return extend_route(Route(candidates, copy_count, fixed_count + 1), self.silent_nodes)

    def _select_flat_route(self, tree: AggregationTree) -> Route:
        candidates = tree.list_candidates(tree.vote_tree.root)
        first_nodes = sorted(candidates[:USUAL_AGGREGATOR_COUNT], key=lambda node: not self.is_recent_signer(node))
        is_redundant = self._is_late() and not tree.topic.index
        if tree.topic.kind == Kind.HEARTBEAT:  # Near a bare quorum, lost heartbeats would prevent every eviction.
            is_redundant = self.state.has_many_absent_nodes or self._is_attendance_overdue()
        copy_count = tree.count_max_copies() if is_redundant else CELL_COPY_COUNT
        return Route([*first_nodes, *candidates[USUAL_AGGREGATOR_COUNT:]], copy_count)

    def _is_late(self) -> bool:
        return self.state.epoch - self._late_epoch < REDUNDANT_EPOCH_COUNT

    def _is_attendance_overdue(self) -> bool:
        return self.state.epoch - self.state.attendance_epoch > MAX_ATTENDANCE_AGE_EPOCHS
