"""Bounds the operations that a node forwards in one epoch: about one body, and less of those that climb."""

from collections import Counter, defaultdict
from collections.abc import Hashable

from loom_mesh.chain.absence import find_cancelled_misses
from loom_mesh.chain.records import Absence, Attendance, Departure, Operation, Presence
from loom_mesh.chain.state import ChainState
from loom_mesh.membership.pool import is_redundant_presence
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.neighbors import Neighbors

GUARANTEED_SHARE = 1 / 8  # Of a quota, for each class. The operation that exceeds it still passes.
# In bodies. Under overload, the roots then decide most of what all nodes hold.
TOTAL_QUOTA, ROOTS_CLIMBING_QUOTA, MIN_CLIMBING_QUOTA = 1.0, 1.0, 1 / 6
SUSPECT_CLASS, REDUNDANT_CLASS = "suspect", "redundant"  # Of presences.

RemovalOperation = Attendance | Absence | Departure  # They lower the quorum, so they have quotas of their own.


def classify_operation(state: ChainState, operation: Operation) -> Hashable:
    if isinstance(operation, Presence) and find_cancelled_misses(state, operation):
        return SUSPECT_CLASS
    return REDUNDANT_CLASS if is_redundant_presence(state, operation) else type(operation)


def compute_climbing_quota(local: LocalState, neighbors: Neighbors) -> float:
    if local.node_id in neighbors.roots:
        return ROOTS_CLIMBING_QUOTA / len(neighbors.roots)
    return max(MIN_CLIMBING_QUOTA, ROOTS_CLIMBING_QUOTA * (1 + len(neighbors.children)) / len(local.state.registry))


class Quotas:
    """`climbing_quota` is None for an operation that descends."""

    def __init__(self, body_bytes: int) -> None:
        self._body_bytes = body_bytes
        # By whether they are for a `RemovalOperation` and whether it climbs, and then by class.
        self._spent_bytes = defaultdict[tuple[bool, bool], Counter[Hashable]](Counter)

    def count_bytes(self) -> int:
        """Return those besides the `RemovalOperation`s."""
        return self._spent_bytes[False, False].total()

    def is_full(self, climbing_quota: float | None) -> bool:
        return any(spent.total() >= limit for spent, limit in self._list_limits(False, climbing_quota))

    def has_room(self, state: ChainState, operation: Operation, climbing_quota: float | None) -> bool:
        item_class = classify_operation(state, operation)
        return all(
            spent[item_class] < GUARANTEED_SHARE * limit or (item_class != REDUNDANT_CLASS and spent.total() < limit)
            for spent, limit in self._list_limits(isinstance(operation, RemovalOperation), climbing_quota)
        )

    def add_bytes(self, state: ChainState, operation: Operation, byte_count: int, is_climbing: bool) -> None:
        is_removal, item_class = isinstance(operation, RemovalOperation), classify_operation(state, operation)
        self._spent_bytes[is_removal, False][item_class] += byte_count
        self._spent_bytes[is_removal, True][item_class] += is_climbing * byte_count

    def _list_limits(self, is_removal: bool, climbing_quota: float | None) -> list[tuple[Counter[Hashable], float]]:
        quotas = {False: TOTAL_QUOTA} | ({} if climbing_quota is None else {True: climbing_quota})
        return [(self._spent_bytes[is_removal, key], quota * self._body_bytes) for key, quota in quotas.items()]
