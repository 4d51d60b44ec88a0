"""Rebuilds the body of a block from its outline, which names the operations that the broadcast has spread already.

A node requests what it lacks from the peer that sent the outline. That peer sends each operation as soon as it has it,
so a body that only its leader holds follows the path of the outline.
"""

import functools
import math
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec

from loom_mesh.chain.byte_table import PROPOSAL_BYTES
from loom_mesh.chain.planner import Plan
from loom_mesh.chain.records import Body, Operation
from loom_mesh.chain.transition import hash_body
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import (
    MAX_OPERATION_ID_COUNT,
    OPERATION_ID_BYTES,
    BodyRequest,
    OperationPush,
    Outline,
)
from loom_mesh.overlay.effects import Effect, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.neighbors import Neighbors
from loom_mesh.overlay.timers import Timers
from loom_mesh.overlay.timing import HOP_BYTES, PROPAGATION_SECONDS

REQUEST_TIMEOUT_HOPS = 4
MAX_REQUEST_COUNT = 4
MAX_RETRY_RECEIVER_COUNT = 3
MAX_REPLY_COUNT = 2  # Of one operation to one peer.
STRANGER_COPY_COUNT = 3  # Of one body, for all peers together that have no edge to this node.
WITHHOLDING_TIMEOUT_HOPS = 12
MAX_INLINE_HOPS = 0.5  # The planned upload time that the operations in an outline may add to each of its copies.
MAX_DEFERRED_ATTENDANCE_EPOCHS = 12
DECLARATION_BYTES = 32  # Of a leader's own declarations, which no other node holds.


@dataclass(frozen=True)
class BodyCompleted(Effect):
    """This node holds the body that a leader of `epoch` has named."""

    epoch: int
    body: Body


def derive_operation_id(operation: Operation, salt: bytes = b"") -> bytes:
    """An outline uses its body's digest as `salt`, so that no author can prepare two operations with one id."""
    return hash_encoded_operation(msgspec.msgpack.encode(operation), salt)


def hash_encoded_operation(data: bytes, salt: bytes = b"") -> bytes:
    return hash_bytes(salt + data)[:OPERATION_ID_BYTES]


def compute_inline_bytes(plan: Plan, node_count: int, has_attendance: bool) -> int:
    """Return the room in an outline for operations that have not spread. No measured delay can raise it."""
    hop_bytes = HOP_BYTES + node_count / 8 + PROPAGATION_SECONDS * plan.uplink_bytes_per_second
    return int(MAX_INLINE_HOPS * hop_bytes + has_attendance * node_count / 8)


def compute_max_inline_bytes(local: LocalState, epoch: int) -> int:
    """Return the limit on the whole operations in an outline for `epoch`, which `local.state` must assign."""
    node_count = len(local.state.get_assignment(epoch).registry)
    return min(local.plan.body_bytes, compute_inline_bytes(local.plan, node_count, True) + DECLARATION_BYTES)


def may_inline_late(local: LocalState) -> bool:
    """Return whether the outlines of views 1 and 2 may contain operations. The relays of a large mesh lack the room.

    Its urgent operations wait for the next block, unless the attendance is long overdue.
    """
    state = local.state
    is_urgent = state.epoch > state.attendance_epoch + MAX_DEFERRED_ATTENDANCE_EPOCHS
    return is_urgent or not local.plan.is_reserve_short(len(state.registry))


def count_inline_bytes(outline: Outline) -> int:
    return sum(len(msgspec.msgpack.encode(item)) for item in outline if not isinstance(item, bytes))


@dataclass
class _NamedBody:
    epoch: int
    view: int
    digest: bytes
    outline: Outline
    missing_ids: dict[bytes, set[int]]  # Each with the peers that wait for its operation.
    operations: dict[bytes, Operation] = field(default_factory=dict)  # By id.
    body: Body | None = None
    byte_count: int = 0
    stranger_bytes: int = 0
    request_count: int = 0  # Of those that have left this node.
    tried_holders: Counter[int] = field(default_factory=Counter)
    awaited_holders: list[int] = field(default_factory=list)
    reply_counts: Counter[tuple[int, bytes]] = field(default_factory=Counter)


class BodyTransfer:
    def __init__(self, outbox: Outbox, local: LocalState, get_neighbors: Callable[[], Neighbors]) -> None:
        self._outbox, self._local, self._get_neighbors, self._timers = outbox, local, get_neighbors, Timers(outbox)
        self._bodies: dict[tuple[int, bytes, Outline], _NamedBody] = {}
        self._failed_holders: set[int] = set()  # They have left the latest request to them unanswered.
        self.list_known_operations: Callable[[], Iterable[Operation]] = tuple
        self.list_spread_operations: Callable[[], Iterable[Operation]] = tuple  # An outline contains the others whole.

    def handle_finalization(self, local: LocalState) -> None:
        """The bodies of the finalized epoch are still served."""
        self._local = local
        self._failed_holders.intersection_update(self._get_neighbors().sources)
        self._bodies = {key: item for key, item in self._bodies.items() if item.epoch >= local.state.epoch}

    def find_body(self, digest: bytes) -> Body | None:
        return next((item.body for item in self._list_complete_bodies(digest)), None) if digest else ()

    def has_outline(self, digest: bytes) -> bool:
        return any(item.digest == digest for item in self._bodies.values())

    def has_earlier_outline(self, epoch: int, view: int) -> bool:
        return any(item.epoch == epoch and item.view < view for item in self._bodies.values())

    def get_outline(self, digest: bytes) -> Outline:
        """Return an empty one for a body that this node lacks. Its block is then locked, and can be downloaded."""
        return next((item.outline for item in self._list_complete_bodies(digest)), ())

    def list_named_operations(self) -> list[Operation]:
        return [operation for item in self._bodies.values() for operation in item.operations.values()]

    def provide_body(self, epoch: int, view: int, select_body: Callable[[int], Body]) -> Body:
        """Return the body for this node's block in `view`. Only the first call selects it."""
        for item in self._bodies.values():
            if (item.epoch, item.view) == (epoch, view) and item.body is not None:
                return item.body
        body, known = select_body(epoch), set(self.list_spread_operations())
        if view and not may_inline_late(self._local):
            body = tuple(filter(known.__contains__, body))
        digest, free_bytes = hash_body(body), compute_max_inline_bytes(self._local, epoch)
        outline: Outline = ()
        for operation in body:
            is_inline = operation not in known and count_inline_bytes((operation,)) <= free_bytes
            outline += (operation if is_inline else derive_operation_id(operation, digest),)
            free_bytes -= count_inline_bytes(outline[-1:])
        self.add_outline(epoch, view, digest, outline, None, body)
        return body

    def add_outline(
        self, epoch: int, view: int, digest: bytes, outline: Outline, sender: int | None, own_body: Body = ()
    ) -> None:
        """The leader of `view` has signed `digest` and `outline`. If this node is that leader, it has `own_body`."""
        if (key := (epoch, digest, outline)) in self._bodies:
            return
        ids = [item for item in outline if isinstance(item, bytes)]
        missing_ids: dict[bytes, set[int]] = {operation_id: set() for operation_id in ids}
        named = self._bodies[key] = _NamedBody(epoch, view, digest, outline, missing_ids)
        if len(missing_ids) < len(ids):  # `byte_count` counts each id once, so it would not bound the body.
            missing_ids.clear()
            return
        for operation in (
            (*own_body, *self.list_known_operations(), *self.list_named_operations()) if missing_ids else ()
        ):
            self._insert_operation(named, operation)
        self._complete_body(named)
        if named.missing_ids:
            self._send_request(named, sender)

    def handle_operation(self, operation: Operation) -> bool:
        """Return whether an open body names `operation`. It need not be valid, since a block skips invalid ones."""
        for named in self._bodies.values():
            if self._insert_operation(named, operation):
                self._complete_body(named)
        open_bodies = (item for item in self._bodies.values() if item.epoch > self._local.state.epoch)
        return any(derive_operation_id(operation, item.digest) in item.outline for item in open_bodies)

    def handle_request(self, sender: int, request: BodyRequest) -> None:
        for operation_id in request.operation_ids:
            for named in self._bodies.values():
                if operation_id in named.operations:
                    self._send_operation(named, operation_id, sender)
                    break
                if operation_id in named.missing_ids:
                    named.missing_ids[operation_id].add(sender)

    def estimate_proposal_bytes(self) -> int:
        """Return the size of an honest proposal whose outline has no room left for whole operations."""
        return PROPOSAL_BYTES + compute_max_inline_bytes(self._local, self._local.state.epoch + 1)

    def estimate_timeout_seconds(self) -> float:
        """Return the time after its outline by which a body has reached nearly all nodes, repairs included."""
        timing, local = self._local.timing, self._local
        seconds = timing.estimate_phase_seconds(len(local.state.registry))
        return seconds + WITHHOLDING_TIMEOUT_HOPS * timing.hop_seconds + self._estimate_upload_seconds()

    def _estimate_upload_seconds(self) -> float:
        return STRANGER_COPY_COUNT * self._local.plan.body_bytes / self._local.timing.uplink_bytes_per_second

    def _list_complete_bodies(self, digest: bytes) -> list[_NamedBody]:
        return [item for item in reversed(self._bodies.values()) if item.digest == digest and item.body is not None]

    def _insert_operation(self, named: _NamedBody, operation: Operation) -> bool:
        if not named.missing_ids:
            return False
        operation_id = derive_operation_id(operation, named.digest)
        if operation_id not in named.missing_ids:
            return False
        named.byte_count += len(msgspec.msgpack.encode(operation))
        if named.byte_count > self._local.plan.body_bytes:
            named.missing_ids.clear()
            return False
        named.operations[operation_id] = operation
        for node_id in sorted(named.missing_ids.pop(operation_id)):
            self._send_operation(named, operation_id, node_id)
        return True

    def _complete_body(self, named: _NamedBody) -> None:
        if named.missing_ids or named.byte_count > self._local.plan.body_bytes:
            return
        body = tuple(named.operations[item] if isinstance(item, bytes) else item for item in named.outline)
        if hash_body(body) == named.digest and len(msgspec.msgpack.encode(body)) <= self._local.plan.body_bytes:
            named.body = body
            self._outbox.emit(BodyCompleted(named.epoch, body))

    def _send_operation(self, named: _NamedBody, operation_id: bytes, node_id: int) -> None:
        message = OperationPush(named.operations[operation_id])
        if named.reply_counts[node_id, operation_id] >= MAX_REPLY_COUNT:
            return
        neighbors = self._get_neighbors()
        if node_id not in (*neighbors.roots, *neighbors.sources, *neighbors.children):
            if named.stranger_bytes >= STRANGER_COPY_COUNT * self._local.plan.body_bytes:
                return
            named.stranger_bytes += len(msgspec.msgpack.encode(message))
        named.reply_counts[node_id, operation_id] += 1
        on_refused = functools.partial(self._handle_refused_reply, named, operation_id)
        self._outbox.send_message([node_id], message, TrafficAccount.CONSENSUS, on_refused=on_refused)

    def _handle_refused_reply(self, named: _NamedBody, operation_id: bytes, node_id: int) -> None:
        named.reply_counts[node_id, operation_id] -= 1

    def _send_request(self, named: _NamedBody, sender: int | None) -> None:
        """Ask the sender of the outline, unless it has failed before, and then the sources."""
        if len(named.awaited_holders) == 1:
            (self._failed_holders.add if named.missing_ids else self._failed_holders.discard)(*named.awaited_holders)
        if not named.missing_ids or named.epoch <= self._local.state.epoch or named.request_count >= MAX_REQUEST_COUNT:
            return
        holders, timing = self._select_holders(named, sender), self._local.timing
        named.tried_holders.update(holders)
        named.awaited_holders, named.request_count = holders, named.request_count + 1
        missing_share = len(named.missing_ids) / len(named.outline)
        for start in range(0, len(named.missing_ids), MAX_OPERATION_ID_COUNT):
            self._outbox.send_message(
                holders,
                BodyRequest(tuple(named.missing_ids)[start : start + MAX_OPERATION_ID_COUNT]),
                TrafficAccount.CONSENSUS,
                on_refused=functools.partial(self._handle_refused_request, named),
                reply_bytes=math.ceil(len(holders) * missing_share * (self._local.plan.body_bytes - named.byte_count)),
            )
        seconds = REQUEST_TIMEOUT_HOPS * timing.hop_seconds + self._estimate_upload_seconds() * missing_share
        seconds = timing.compute_backoff_seconds(seconds, (named.request_count - 1) // 2)
        key = named.epoch, named.digest, named.outline
        self._timers.schedule(key, seconds, functools.partial(self._send_request, named, sender))

    def _select_holders(self, named: _NamedBody, sender: int | None) -> list[int]:
        """Every second request goes to several, as long as their replies together are no more than one body."""
        neighbors, tried = self._get_neighbors(), named.tried_holders
        if not tried and sender is not None and sender not in neighbors.sources:
            return [sender]  # The outline is climbing, so no source holds more.
        holders = [
            node for node in dict.fromkeys([sender, *neighbors.sources, *neighbors.substitutes]) if node is not None
        ]
        holders.sort(key=lambda node: (tried[node], node in self._failed_holders))
        max_count = min(MAX_RETRY_RECEIVER_COUNT, len(named.outline) // len(named.missing_ids))
        return [node for node in holders if tried[node] == tried[holders[0]]][
            : max_count if named.request_count % 2 else 1
        ]

    def _handle_refused_request(self, named: _NamedBody, holder: int) -> None:
        """`holder` has not failed. An attempt that reached nobody counts only once a later view has another body."""
        if holder in named.awaited_holders:
            named.awaited_holders.remove(holder)
            is_replaced = any(item.epoch == named.epoch and item.view > named.view for item in self._bodies.values())
            named.request_count -= not (named.awaited_holders or is_replaced)
