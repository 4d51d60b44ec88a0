"""Carries Join and Presence operations to the next leader along a tree of the relays.

Nobody knows how many nodes want to register. Each sends its operation to random relays, and a relay forwards only a few
per epoch to its parent. The leader therefore receives about one body of them, however many wait.
"""

from collections import Counter
from collections.abc import Callable

from msgspec.structs import replace

from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.planner import JOIN_BYTES, Plan
from loom_mesh.chain.records import Join, Presence
from loom_mesh.chain.state import ChainState
from loom_mesh.consensus.body_pipeline import BodyPipeline
from loom_mesh.consensus.operation_pool import is_redundant_presence
from loom_mesh.gossip.context import NodeContext

FAN_IN = 6
MAX_FORWARDED_COUNT = 2  # Per epoch, of Joins and of Presences each.
MAX_DEPARTURE_COUNT = 8
PRESENCE_BYTES = 75


def _list_parents(plan: Plan, state: ChainState, node_id: int | None, collectors: list[int]) -> list[int]:
    """Return the nodes to which `node_id` forwards registrations: none if it is no relay."""
    relays = state.assignments[-1].relays
    if node_id not in relays:
        return []
    top_count = max(FAN_IN, plan.body_bytes // (MAX_FORWARDED_COUNT * (JOIN_BYTES + PRESENCE_BYTES)))
    position = relays.index(node_id)
    return collectors if position < top_count else [relays[(position - top_count) // FAN_IN]]


def _get_subject(operation: Join | Presence) -> object:
    return operation.identity if isinstance(operation, Join) else (operation.node_id, operation.is_leaving)


class RegistrationRelay:
    def __init__(
        self,
        context: NodeContext,
        bodies: BodyPipeline,
        send_operation: Callable[[ChainState, list[int], Join | Presence], None],
    ) -> None:
        self._context, self._bodies, self._send_operation = context, bodies, send_operation
        self._editor: tuple[int, StateEditor] | None = None  # With the tip's epoch.
        self._forwarded_counts: Counter[bool] = Counter()  # By whether the operation is a Join.
        self._departures: list[Presence] = []  # Their authors are gone, and cannot repeat them.

    def relay_operation(self, operation: Join | Presence, is_from_author: bool) -> None:
        context, state = self._context, self._context.state
        if is_redundant_presence(state, operation) or not self._enter_epoch().apply_operation(operation):
            return
        if is_from_author and isinstance(operation, Presence) and operation.is_leaving:
            self._departures = [*self._departures, operation][-MAX_DEPARTURE_COUNT:]
        pending = (other for other in self._bodies.list_pending_operations() if isinstance(other, Join | Presence))
        if _get_subject(operation) in map(_get_subject, pending):
            return
        collectors = self._bodies.list_collectors(state)
        parents = _list_parents(context.plan, state, context.node_id, collectors)
        if context.node_id == collectors[0]:
            if operation in self._departures:  # Any other operation is already in the pool.
                self._send_operation(state, collectors, operation)
        elif parents and self._forwarded_counts[isinstance(operation, Join)] < MAX_FORWARDED_COUNT:
            self._forwarded_counts[isinstance(operation, Join)] += 1
            self._send_operation(state, parents, operation)

    def repeat_departures(self) -> None:
        """Call in each epoch. A departure is repeated until the chain holds it or it expires."""
        if self._departures:
            self._enter_epoch()
        elif self._editor and self._editor[0] != self._context.state.epoch:
            self._editor = None  # It holds an old state.

    def _enter_epoch(self) -> StateEditor:
        """Renew the quota if the tip has advanced. Return an editor that rejects invalid and repeated operations."""
        state = self._context.state
        if self._editor is None or self._editor[0] != state.epoch:
            # An author can be one epoch ahead of this node.
            self._editor = state.epoch, self._context.rules.create_editor(replace(state, epoch=state.epoch + 1), ())
            self._forwarded_counts.clear()
            departures, self._departures = self._departures, []
            for departure in departures:
                self.relay_operation(departure, is_from_author=True)
        return self._editor[1]
