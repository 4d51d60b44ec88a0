"""Spreads single operations to all nodes over their tree of the broadcast, so that leaders need no edges.

An operation climbs from its author to the roots, and descends from every node that it passes. Parents and children get
it pushed. The other neighbors get its id later, and request it if a relay has dropped it.

A node forwards an operation only if it still changes the state after all that the node has forwarded before, so
duplicated reports collapse into one. What exceeds its `Quotas` waits for a draw in the next epoch,
so sending first blocks nobody.
"""

import functools
import random
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from loom_mesh.chain.absence import can_count_misses
from loom_mesh.chain.broadcast_trees import Stream
from loom_mesh.chain.credit import RECEIPT_DELAY_EPOCHS, find_period
from loom_mesh.chain.exchange_plan import DATAGRAM_OVERHEAD_BYTES
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import (
    Attendance,
    Body,
    Declaration,
    FalseResult,
    Join,
    Operation,
    Presence,
    QuorumOperation,
    Receipt,
)
from loom_mesh.chain.registry import MAX_PENDING_EPOCHS
from loom_mesh.chain.state import ChainState, CreditPeriod
from loom_mesh.crypto.signatures import FailureCounter
from loom_mesh.membership.epoch_lengths import EARLIER_ESTIMATE_COUNT, is_slow_epoch
from loom_mesh.membership.pool import (
    ARRAY_HEADER_BYTES,
    SHORT_OPERATION_BYTES,
    OperationPool,
    expires_before_block,
    get_subject,
    is_expiring,
    is_worth_clearing,
    measure_coverage,
    needs_prompt_credit,
    sort_by_priority,
)
from loom_mesh.membership.quotas import (
    SUSPECT_CLASS,
    Quotas,
    RemovalOperation,
    classify_operation,
    compute_climbing_quota,
)
from loom_mesh.membership.routine_rate import RoutineRate, compute_routine_weight, is_routine
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import MAX_OPERATION_ID_COUNT, OperationAnnouncement, OperationPush, OperationRequest
from loom_mesh.overlay.bodies import compute_inline_bytes, derive_operation_id, hash_encoded_operation
from loom_mesh.overlay.broadcast import REQUEST_DELAY_HOPS, Broadcast
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.neighbors import Neighbors
from loom_mesh.overlay.timers import Timers

MIN_RECEIPT_GAIN = 1.2  # A period's second collector sends nearly the same receipt. The rest follows in a smaller one.
MAX_REORDERING_COUNT = 2  # For one sender in one epoch.
# Per epoch, the pushes of short urgent operations that precede parts. Presences and removals have this much each.
PRIORITY_ALLOWANCE_BYTES = 1000
CONGESTED_BODY_SHARE = 1 / 3  # Besides an attendance. Full relays have dropped operations, whose repair no cap stops.
UPLOAD_FACTOR = 1.35  # Pushes and replies end at this multiple of one body for each planned child.
REQUEST_TIMEOUT_HOPS = 4
MAX_REQUESTED_COUNT = 24  # From one peer in one epoch.
MAX_SURPLUS_REQUEST_COUNT = 3  # Per epoch, beyond the quotas. Such an operation may have a guaranteed share.
ANNOUNCEMENT_DELAY_EPOCHS = 0.5  # To the subscribers, so that they get few announcements.
AGE_TOLERANCE = 0.8  # An announcement also names the operations that are this close to their due age.
# They bound the time for which a leader holds an operation before it names it.
MAX_SPREAD_EPOCHS, PROMPT_SPREAD_EPOCHS = 0.75, 0.5


@dataclass
class _Forwarded:
    operation: Operation
    byte_count: int
    epoch: int
    time: float
    is_climbing: bool
    is_urgent: bool
    holders: set[int | None]  # The peers that have sent, received or announced it.
    informed: set[int] = field(default_factory=set)  # They got its id, and may request it once.


class _Pending(NamedTuple):
    """The forwarded operations that no known block makes redundant."""

    state: ChainState  # The pending state.
    editor: StateEditor  # That state with these operations.
    operation_ids: set[bytes]


def count_duplicate_epochs(state: ChainState) -> int:
    """After this many blocks, a new version of an operation spreads. In a small mesh, a second copy does too."""
    return 2 if needs_prompt_credit(state) else 3


def _is_urgent(state: ChainState, operation: Operation) -> bool:
    return isinstance(operation, QuorumOperation) and not is_routine(state, operation)


def _can_wait(state: ChainState, operation: Operation) -> bool:
    """Return whether `operation` stays valid for many blocks, and no vote depends on it."""
    is_return = isinstance(operation, Presence) and operation.node_id not in state.registry
    return is_return or isinstance(operation, Join | Receipt | FalseResult) or is_routine(state, operation)


def _is_overdue_receipt(state: ChainState, operation: Operation) -> bool:
    """A small mesh promises prompt credit, so a late receipt does not wait until it has spread."""
    if not (isinstance(operation, Receipt) and needs_prompt_credit(state)):
        return False
    period = find_period(state.credit_periods, operation.group, operation.last_epoch)
    return period is not None and state.epoch >= period.first_epoch + RECEIPT_DELAY_EPOCHS


class OperationGossip:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        broadcast: Broadcast,
        get_pending_state: Callable[[], ChainState],
        generator: random.Random,
    ) -> None:
        """`get_pending_state` returns the state after the bodies that are named but not final."""
        self._outbox, self._local, self._broadcast, self._timers = outbox, local, broadcast, Timers(outbox)
        self._get_pending_state, self._random = get_pending_state, generator
        self._forwarded: dict[bytes, _Forwarded] = {}  # By id.
        self._waiting = OperationPool()  # Not verified: early, beyond a quota, or redundant so far.
        self._scheme = FailureCounter(local.rules.scheme)
        self._pending: _Pending | None = None  # Computed on demand.
        self._quotas, self._uploaded_bytes = Quotas(local.plan.body_bytes), 0
        self._priority_bytes: Counter[bool] = Counter()  # By whether they are for a `RemovalOperation`.
        self._forgers: set[bytes] = set()  # Of this epoch: a relay may have verified under an earlier admission key.
        self._offers: dict[int, dict[bytes, None]] = {}  # The announced ids that this node lacks, by peer.
        self._refused_offers: dict[int, dict[bytes, None]] = {}  # Those whose request the budget has refused.
        self._offer_counts: Counter[int] = Counter()
        self._reordering_counts: Counter[bytes] = Counter()
        self._request_deadlines: dict[bytes, float] = {}
        self._routine_bytes = self._request_count = self._surplus_request_count = 0
        self._finalization_time, self._previous_epoch_seconds = outbox.time(), 0.0
        self._earlier_estimates: deque[float] = deque(maxlen=EARLIER_ESTIMATE_COUNT)  # Of the usual epoch.
        self.has_failed_view = False  # In the open epoch. Full relays may then have dropped its operations.
        self.has_failed_block = False  # Likewise. Nodes may have lacked its operations, and cannot afford a repair.
        self.routine_rate = RoutineRate(local.plan.body_bytes)

    def handle_finalization(self, local: LocalState, has_failed_round: bool) -> None:
        """A default block takes no operations. Those that wait for a leader then neither age nor free any quota."""
        self._local, now = local, self._outbox.time()
        self._previous_epoch_seconds = now - self._finalization_time
        if local.timing.is_measured:
            self._earlier_estimates.append(local.timing.min_epoch_seconds)
        self._finalization_time, self.has_failed_view, self.has_failed_block = now, False, False
        self.routine_rate.record_epoch(self._routine_bytes, self._quotas.count_bytes(), len(local.state.registry))
        self._quotas = Quotas(local.plan.body_bytes)
        if has_failed_round:
            for item in self._list_pending_items():
                if not isinstance(item.operation, RemovalOperation):
                    item.epoch += 1
                    self._charge_quotas(item)
        self._forwarded = self._select_retained_items()
        if self._pending and not self._pending.operation_ids <= self._forwarded.keys():
            self._pending = None
        self._waiting.handle_finalization()
        self._uploaded_bytes = self._routine_bytes = self._request_count = self._surplus_request_count = 0
        self._request_deadlines = {key: time for key, time in self._request_deadlines.items() if time > now}
        self._priority_bytes.clear()
        self._forgers.clear()
        self._offer_counts.clear()
        self._reordering_counts.clear()
        refused_offers, self._refused_offers = self._refused_offers, {}
        for node_id, ids in refused_offers.items():
            self.handle_announcement(node_id, OperationAnnouncement(tuple(ids)))

    def is_congested(self) -> bool:
        """Return whether the previous epoch was slow, or the open one is. Parts and votes then need every byte."""
        seconds = max(self._previous_epoch_seconds, self._outbox.time() - self._finalization_time)
        return is_slow_epoch(self._local, seconds, self._earlier_estimates)

    def must_defer(self, operation: Operation) -> bool:
        return self.is_congested() and _can_wait(self._local.state, operation)

    def _select_retained_items(self) -> dict[bytes, _Forwarded]:
        """An operation that waits for room in a body stays, so that its repetitions do not spread again."""
        state, items = self._local.state, self._forwarded
        old_ids = {key for key, item in items.items() if state.epoch > item.epoch + count_duplicate_epochs(state)}
        if old_ids and not needs_prompt_credit(state):
            pending_ids = old_ids & self._get_pending().operation_ids
            old_ids -= {key for key in pending_ids if state.epoch <= items[key].epoch + MAX_PENDING_EPOCHS}
        return {key: item for key, item in items.items() if key not in old_ids}

    def reconsider_operations(self) -> None:
        """The pending state or the quota has changed. Forward the waiting operations that fit now, in a drawn order."""
        self._waiting.shuffle_senders(self._random)
        senders = {operation: key for key, operation in self._waiting.iterate_operations()}
        for operation in sort_by_priority(self._get_pending_state(), list(senders)) if senders else ():
            if not self._timers.is_scheduled(operation):
                self._forward_operation(senders[operation], operation)
        self._schedule_announcements()

    def list_operations(self) -> list[Operation]:
        waiting = (operation for _, operation in self._waiting.iterate_operations())
        return [*(item.operation for item in self._forwarded.values()), *waiting]

    def list_pending_periods(self) -> tuple[CreditPeriod, ...]:
        """Return the credit periods after the named bodies and the forwarded operations."""
        return self._get_pending().editor.credit_periods

    def list_nameable_operations(self) -> list[Operation]:
        """Return those for which an id in the outline suffices."""
        return self.list_spread_operations() + self._list_named_operations()

    def _list_named_operations(self) -> list[Operation]:
        return [] if self._must_inline_body() else self._broadcast.bodies.list_named_operations()

    def list_spread_operations(self) -> list[Operation]:
        """Return those that nearly all nodes hold. The urgent ones travel faster, and in a small mesh never wait."""
        if self._must_inline_body():
            return []
        timing, is_small, now = self._local.timing, needs_prompt_credit(self._local.state), self._outbox.time()
        max_age = (PROMPT_SPREAD_EPOCHS if is_small else MAX_SPREAD_EPOCHS) * timing.epoch_seconds
        age = min(max_age, 2 * self._get_phase_seconds())
        if self.has_failed_view and not is_small:
            age = max(age, now - self._finalization_time)
        urgent_age = 0 if is_small else min(max_age, self._get_phase_seconds() - 2 * timing.hop_seconds)
        items = self._forwarded.values()
        return [item.operation for item in items if now >= item.time + (urgent_age if item.is_urgent else age)]

    def _must_inline_body(self) -> bool:
        """A backlog that full relays have dropped would otherwise fail every view, and outlast each default block."""
        return self.has_failed_block and not needs_prompt_credit(self._local.state)

    def select_body(self, state: ChainState, epoch: int, declarations: Sequence[Declaration]) -> Body:
        """An operation that has not spread yet lengthens the outline, which only a few are worth."""
        pool, spread = self._collect_waiting(state), self.list_spread_operations()
        must_inline = self._must_inline_body()
        for operation_id, item in self._forwarded.items():
            is_due = item.is_urgent and (must_inline or classify_operation(state, item.operation) == SUSPECT_CLASS)
            if is_due or _is_overdue_receipt(state, item.operation):
                pool.add_operation(operation_id, item.operation)  # It is verified, so no sender answers for it.
        for sender_key, operation in self._waiting.iterate_operations():
            if _is_overdue_receipt(state, operation):  # Its collector's direct copy can exceed this node's quota.
                pool.add_operation(sender_key, operation)
        pool.shuffle_senders(self._random)
        self._random.shuffle(spread)
        spread += self._list_named_operations()  # Their block may have failed.
        spread = [operation for operation in spread if not expires_before_block(state, operation, epoch)]
        inline_bytes = compute_inline_bytes(self._local.plan, len(state.registry), has_attendance=must_inline)
        if self.is_congested():
            max_bytes = CONGESTED_BODY_SHARE * self._local.plan.body_bytes + len(state.registry) / 8
            return pool.select_body(self._local.rules, state, declarations, spread, inline_bytes, max_bytes)
        body = pool.select_body(self._local.rules, state, declarations, spread, inline_bytes)
        return body + self._select_inline_backlog(state, epoch, body) if must_inline else body

    def _select_inline_backlog(self, state: ChainState, epoch: int, body: Body) -> Body:
        """Fill an inline `body` up to the size that any outline may have, so that the longest ones do not grow."""
        rules, plan, pool = self._local.rules, self._local.plan, OperationPool()
        max_bytes = min(plan.body_bytes, compute_inline_bytes(plan, len(state.registry), has_attendance=False))
        for operation_id, item in self._forwarded.items():
            if not (item.is_urgent or expires_before_block(state, item.operation, epoch)):
                pool.add_operation(operation_id, item.operation)
        free_bytes = max_bytes - len(msgspec.msgpack.encode(body)) - ARRAY_HEADER_BYTES
        return pool.select_body(rules, rules.apply_bodies(state, [body]), inline_bytes=free_bytes)

    def select_held_operations(self, state: ChainState) -> Body:
        """Return the body of the quorum's operations that this node would select once they had all spread."""
        operations = [
            item.operation for item in self._forwarded.values() if isinstance(item.operation, QuorumOperation)
        ]
        named = self._broadcast.bodies.list_named_operations()
        return self._collect_waiting(state).select_body(self._local.rules, state, (), [*operations, *named])

    def _collect_waiting(self, state: ChainState) -> OperationPool:
        pool = OperationPool()
        for sender_key, operation in self._waiting.iterate_operations():
            if _is_urgent(state, operation):
                pool.add_operation(sender_key, operation)
        return pool

    def submit_operation(self, operation: Operation, delay_seconds: float = 0) -> None:
        """Spread an operation of this node, unless another node's version arrives within `delay_seconds`."""
        key = self._local.key.transport_key
        self._waiting.add_operation(key, operation)
        if delay_seconds:
            self._timers.schedule(operation, delay_seconds, functools.partial(self._forward_operation, key, operation))
        else:
            self._forward_operation(key, operation)

    def handle_operation(self, sender_key: bytes, operation: Operation) -> None:
        """An operation that a body names needs no forwarding, because the peers that lack it request it.

        Declarations are unsigned, so only a leader may add them.
        """
        if self._broadcast.bodies.handle_operation(operation) or is_expiring(self._local.state, operation):
            return
        if not (isinstance(operation, Declaration) or self._forward_operation(sender_key, operation)):
            self._waiting.add_operation(sender_key, operation)

    def handle_announcement(self, sender: int, announcement: OperationAnnouncement) -> None:
        neighbors = self._get_neighbors()
        if sender not in (*neighbors.sources, *neighbors.subscribers, *neighbors.substitutes):
            return
        for operation_id in announcement.operation_ids:
            if item := self._forwarded.get(operation_id):
                item.holders.add(sender)
            elif self._offer_counts[sender] < MAX_REQUESTED_COUNT:
                self._offer_counts[sender] += 1
                self._offers.setdefault(sender, {})[operation_id] = None
                self._schedule_request(sender, REQUEST_DELAY_HOPS)

    def handle_request(self, sender: int, request: OperationRequest) -> None:
        for item in filter(None, map(self._forwarded.get, request.operation_ids)):
            if (item.is_climbing or self._has_upload_room()) and sender in item.informed and sender not in item.holders:
                self._push_operation(item, [sender])

    def _get_neighbors(self) -> Neighbors:
        return self._broadcast.get_neighbors(Stream.OPERATIONS)

    def _has_upload_room(self) -> bool:
        return self._uploaded_bytes < UPLOAD_FACTOR * self._get_neighbors().fan_out * self._local.plan.body_bytes

    def _get_pending(self) -> _Pending:
        state = self._get_pending_state()
        if self._pending is None or self._pending.state is not state:
            ids = {item.operation: key for key, item in self._forwarded.items()}
            editor = StateEditor(self._local.rules.genesis, self._scheme, state)
            applied = filter(editor.apply_operation, sort_by_priority(state, list(ids)))
            self._pending = _Pending(state, editor, {ids[operation] for operation in applied})
        return self._pending

    def _list_pending_items(self) -> list[_Forwarded]:
        ids = self._get_pending().operation_ids
        return [item for key, item in self._forwarded.items() if key in ids]

    def _apply_operation(self, sender_key: bytes, operation: Operation) -> bool:
        """The forwarded operations must not block one that a leader would prefer, such as a later Attendance."""
        failure_count, state = self._scheme.failure_count, self._get_pending_state()
        if self._get_pending().editor.apply_operation(operation):
            return True
        pending = (item.operation for item in self._list_pending_items())
        order = sort_by_priority(state, [*(item for item in pending if type(item) is type(operation)), operation])
        is_preferred = order[-1] != operation and self._scheme.failure_count == failure_count
        if not is_preferred or self._reordering_counts[sender_key] >= MAX_REORDERING_COUNT:
            return False
        self._reordering_counts[sender_key] += 1
        editor = StateEditor(self._local.rules.genesis, self._scheme, state)
        is_applied = list(map(editor.apply_operation, order[: order.index(operation) + 1]))[-1]
        self._pending = None if is_applied else self._pending
        return is_applied

    def _is_above(self, node_id: int | None) -> bool:
        neighbors = self._get_neighbors()
        return node_id in neighbors.parents or (node_id in neighbors.sources and node_id not in neighbors.subscribers)

    def _forward_operation(self, sender_key: bytes, operation: Operation) -> bool:
        """Return False if `operation` has to wait."""
        if sender_key in self._forgers:
            return True
        local, operation_id = self._local, hash_encoded_operation(data := msgspec.msgpack.encode(operation))
        known, sender = self._forwarded.get(operation_id), local.state.find_node_id(sender_key)
        is_recent = known and local.state.epoch < known.epoch + count_duplicate_epochs(local.state)
        if known and (is_recent or not needs_prompt_credit(local.state)):
            self._record_duplicate(known, sender)
        elif not self._has_recent_version(operation):
            state, is_climbing = self._get_pending_state(), not self._is_above(sender)
            has_room = self._quotas.has_room(state, operation, self._find_climbing_quota(sender))
            if not has_room or (is_climbing and self.must_defer(operation)):
                return False
            pending_ids, failure_count = self._get_pending().operation_ids, self._scheme.failure_count
            if operation_id in pending_ids if known else self._apply_operation(sender_key, operation):
                pending_ids.add(operation_id)
                now, is_urgent = self._outbox.time(), _is_urgent(state, operation)
                item = _Forwarded(operation, len(data), local.state.epoch, now, is_climbing, is_urgent, {sender})
                self._charge_quotas(item)
                is_suspect = sender == local.node_id and classify_operation(state, operation) == SUSPECT_CLASS
                self._spread_operation(operation_id, item, sender, is_suspect)
            elif self._scheme.failure_count > failure_count and sender != local.node_id:
                self._forgers.add(sender_key)
                self._waiting.remove_sender(sender_key)
            else:
                return False
        self._waiting.remove_operation(sender_key, operation)
        return True

    def _charge_quotas(self, item: _Forwarded) -> None:
        state = self._get_pending_state()
        self._quotas.add_bytes(state, item.operation, item.byte_count, item.is_climbing)
        self._routine_bytes += round(item.byte_count * compute_routine_weight(state, item.operation))

    def _find_climbing_quota(self, sender: int | None) -> float | None:
        return None if self._is_above(sender) else compute_climbing_quota(self._local, self._get_neighbors())

    def _record_duplicate(self, item: _Forwarded, sender: int | None) -> None:
        """A hostile source could pass an operation only downward, so that its author's own copy would not climb."""
        item.holders.add(sender)
        if not (item.is_climbing or self._is_above(sender) or sender in self._get_neighbors().subscribers):
            item.is_climbing = True
            self._schedule_announcements([True])

    def _spread_operation(self, operation_id: bytes, item: _Forwarded, sender: int | None, is_suspect: bool) -> None:
        neighbors = self._get_neighbors()
        item.holders.update(node for node, ids in self._offers.items() if operation_id in ids)
        self._forwarded[operation_id] = item
        if item.is_climbing:
            self._push_operation(item, neighbors.parents, is_suspect)
        if self._has_upload_room():
            self._push_operation(item, neighbors.children)
        if sender is not None:
            self._broadcast.record_operation(sender, operation_id in self._request_deadlines)
        self._schedule_announcements()

    def _has_recent_version(self, operation: Operation) -> bool:
        """Return whether a similar operation is spreading, after which `operation` would still be valid."""
        if not isinstance(operation, Presence | Receipt | Attendance):
            return False
        epoch, subject = self._local.state.epoch - count_duplicate_epochs(self._local.state), get_subject(operation)
        state = self._get_pending_state()
        can_wait = not (needs_prompt_credit(state) or classify_operation(state, operation) == SUSPECT_CLASS)
        recent = [item.operation for item in self._list_pending_items() if can_wait or item.epoch > epoch]
        if isinstance(operation, Attendance):
            coverage = measure_coverage(operation)
            rivals = (item for item in recent if isinstance(item, Attendance) and item.epoch == operation.epoch)
            is_best = can_count_misses(state, operation) and all(measure_coverage(item) <= coverage for item in rivals)
            return not (is_best or is_worth_clearing(state, self._get_pending().editor, operation))
        if isinstance(operation, Presence):
            return any(isinstance(item, Presence) and item.node_id == operation.node_id for item in recent)
        return not needs_prompt_credit(self._local.state) and any(
            MIN_RECEIPT_GAIN * measure_coverage(item) > measure_coverage(operation)
            for item in recent
            if get_subject(item) == subject
        )

    def _push_operation(self, item: _Forwarded, node_ids: Iterable[int], is_suspect: bool = False) -> None:
        """`is_suspect`: it cancels this node's own misses. A few short urgent ones pass an uplink that votes fill."""
        receivers, message = [node for node in node_ids if node not in item.holders], OperationPush(item.operation)
        item.holders.update(receivers)
        byte_count, priority = len(receivers) * (DATAGRAM_OVERHEAD_BYTES + item.byte_count), Priority.GOSSIP
        self._uploaded_bytes += byte_count
        is_removal = isinstance(item.operation, RemovalOperation)
        is_eligible = item.is_urgent and item.byte_count <= SHORT_OPERATION_BYTES
        if is_eligible and self._priority_bytes[is_removal] < PRIORITY_ALLOWANCE_BYTES:
            self._priority_bytes[is_removal] += byte_count
            priority = Priority.CONTROL
        self._outbox.send_message(
            receivers,
            message,
            TrafficAccount.MEMBERSHIP,
            Priority.LIVENESS if is_suspect else priority,
            on_refused=functools.partial(self._handle_refused_push, item),
        )

    def _handle_refused_push(self, item: _Forwarded, node_id: int) -> None:
        """A later announcement names the operation, so that `node_id` can request it."""
        item.holders.discard(node_id)
        item.informed.discard(node_id)
        self._uploaded_bytes = max(0, self._uploaded_bytes - DATAGRAM_OVERHEAD_BYTES - item.byte_count)

    def _handle_refused_announcement(self, items: Sequence[_Forwarded], node_id: int) -> None:
        """The next finalization or operation schedules another one."""
        for item in items:
            item.informed.discard(node_id)

    def _get_phase_seconds(self) -> float:
        """An operation is announced at this age, by which the neighbors usually have it from their parents."""
        return self._local.timing.estimate_phase_seconds(len(self._local.state.registry))

    def _schedule_announcements(self, directions: Iterable[bool] = (True, False)) -> None:
        for is_upward in directions if self._forwarded else ():
            batch_seconds = 0 if is_upward else ANNOUNCEMENT_DELAY_EPOCHS * self._local.timing.epoch_seconds
            send = functools.partial(self._send_announcements, is_upward)
            self._timers.schedule(is_upward, max(batch_seconds, self._get_phase_seconds()), send)

    def _send_announcements(self, is_upward: bool) -> None:
        neighbors = self._get_neighbors()
        max_time = self._outbox.time() - AGE_TOLERANCE * self._get_phase_seconds()
        node_ids = neighbors.sources if is_upward else (*neighbors.subscribers, *neighbors.substitutes)
        items = {key: item for key, item in self._forwarded.items() if item.is_climbing or not is_upward}
        if any(item.time > max_time for item in items.values()):
            items = {key: item for key, item in items.items() if item.time <= max_time}
            self._schedule_announcements([is_upward])
        pending_ids = self._get_pending().operation_ids if node_ids and items else ()
        for node_id in node_ids:
            ids = [
                key
                for key, item in items.items()
                if key in pending_ids and node_id not in item.holders and node_id not in item.informed
            ][:MAX_OPERATION_ID_COUNT]
            for operation_id in ids:
                items[operation_id].informed.add(node_id)
            if ids:
                on_refused = functools.partial(self._handle_refused_announcement, [items[key] for key in ids])
                self._outbox.send_message(
                    [node_id],
                    OperationAnnouncement(tuple(ids)),
                    TrafficAccount.MEMBERSHIP,
                    Priority.GOSSIP,
                    None,
                    on_refused,
                )

    def _schedule_request(self, node_id: int, hop_count: float) -> None:
        request = functools.partial(self._send_request, node_id)
        self._timers.schedule(("request", node_id), hop_count * self._local.timing.hop_seconds, request)

    def _send_request(self, node_id: int) -> None:
        """Request each operation from one announcer at a time, and from each at most once."""
        now, offered = self._outbox.time(), [key for key in self._offers.pop(node_id) if key not in self._forwarded]
        waiting_ids = {derive_operation_id(item) for _, item in self._waiting.iterate_operations()} if offered else ()
        offered = [key for key in offered if key not in waiting_ids]
        if self._quotas.is_full(self._find_climbing_quota(node_id)):
            offered = offered[: min(1, MAX_SURPLUS_REQUEST_COUNT - self._surplus_request_count)]
            self._surplus_request_count += len(offered)
        if awaited := [key for key in offered if self._request_deadlines.get(key, now) > now]:
            self._offers[node_id] = dict.fromkeys(awaited)
            self._schedule_request(node_id, REQUEST_TIMEOUT_HOPS)
        max_count = min(MAX_OPERATION_ID_COUNT, max(0, self._count_max_requests() - self._request_count))
        if ids := tuple(key for key in offered if key not in awaited)[:max_count]:
            self._request_count += len(ids)
            deadline = now + REQUEST_TIMEOUT_HOPS * self._local.timing.hop_seconds
            self._request_deadlines.update(dict.fromkeys(ids, deadline))
            on_refused = functools.partial(self._handle_refused_request, ids)
            self._outbox.send_message(
                [node_id], OperationRequest(ids), TrafficAccount.MEMBERSHIP, on_refused=on_refused
            )

    def _count_max_requests(self) -> int:
        """The replies of an epoch take about one body. The quotas cannot ensure that, since they count arrivals."""
        share = CONGESTED_BODY_SHARE if self.is_congested() else 1
        return int(share * self._local.plan.body_bytes / SHORT_OPERATION_BYTES)

    def _handle_refused_request(self, ids: Sequence[bytes], node_id: int) -> None:
        """`node_id` announces each operation once, so its offers stay until the next window."""
        self._request_count -= len(ids)
        for key in ids:
            self._request_deadlines.pop(key, None)
        self._refused_offers.setdefault(node_id, {}).update(dict.fromkeys(ids))
