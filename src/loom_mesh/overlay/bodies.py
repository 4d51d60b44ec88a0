"""Rebuilds the body of a block from its outline, which names the operations that the broadcast has spread already.

A node requests what it lacks from the peer that sent the outline. That peer sends each operation as soon as it has it,
so a body that only its leader holds follows the path of the outline.
"""

import functools
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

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

REQUEST_TIMEOUT_HOPS = 4
MAX_REQUEST_COUNT = 4
MAX_RETRY_RECEIVER_COUNT = 3
MAX_REPLY_COUNT = 2  # Of one operation to one peer.
STRANGER_COPY_COUNT = 3  # Of one body, for all peers together that have no edge to this node.
WITHHOLDING_TIMEOUT_HOPS = 12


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
        digest = hash_body(body)
        outline = tuple(derive_operation_id(item, digest) if item in known else item for item in body)
        self.add_outline(epoch, view, digest, outline, None)
        return body

    def add_outline(self, epoch: int, view: int, digest: bytes, outline: Outline, sender: int | None) -> None:
        """The leader of `view` has signed `digest` and `outline`."""
        if (key := (epoch, digest, outline)) in self._bodies:
            return
        ids = [item for item in outline if isinstance(item, bytes)]
        missing_ids: dict[bytes, set[int]] = {operation_id: set() for operation_id in ids}
        named = self._bodies[key] = _NamedBody(epoch, view, digest, outline, missing_ids)
        if len(missing_ids) < len(ids):  # `byte_count` counts each id once, so it would not bound the body.
            missing_ids.clear()
            return
        for operation in (*self.list_known_operations(), *self.list_named_operations()) if missing_ids else ():
            self._insert_operation(named, operation)
        self._complete_body(named)
        if named.missing_ids:
            self._send_request(named, sender, 0)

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
        self._outbox.send_message([node_id], message, TrafficAccount.CONSENSUS)

    def _send_request(self, named: _NamedBody, sender: int | None, attempt: int, asked: Sequence[int] = ()) -> None:
        """Ask the sender of the outline, unless it has failed before. Then alternate with all other sources."""
        if not named.missing_ids:
            self._failed_holders.difference_update(asked if len(asked) == 1 else ())
            return
        self._failed_holders.update(asked if len(asked) == 1 else ())
        if named.epoch <= self._local.state.epoch or attempt >= MAX_REQUEST_COUNT:
            return
        neighbors, timing = self._get_neighbors(), self._local.timing
        candidates = dict.fromkeys([sender, *neighbors.sources, *neighbors.substitutes])
        holders = sorted((node for node in candidates if node is not None), key=self._failed_holders.__contains__)
        receivers = [node for node in holders if node not in asked][: MAX_RETRY_RECEIVER_COUNT if attempt % 2 else 1]
        if not attempt and sender is not None and sender not in neighbors.sources:
            receivers = [sender]  # The outline is climbing, so no source holds more.
        for start in range(0, len(named.missing_ids), MAX_OPERATION_ID_COUNT):
            request = BodyRequest(tuple(named.missing_ids)[start : start + MAX_OPERATION_ID_COUNT])
            self._outbox.send_message(receivers or holders, request, TrafficAccount.CONSENSUS)
        seconds = REQUEST_TIMEOUT_HOPS * timing.hop_seconds
        seconds += self._estimate_upload_seconds() * len(named.missing_ids) / len(named.outline)
        retry = functools.partial(self._send_request, named, sender, attempt + 1, receivers)
        key = named.epoch, named.digest, named.outline
        self._timers.schedule(key, timing.compute_backoff_seconds(seconds, attempt // 2), retry)
