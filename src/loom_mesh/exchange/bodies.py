"""Spreads the operations of one epoch's block, usually before the block is proposed."""

import functools
from collections.abc import Callable

import msgspec

from loom_mesh.chain.records import Body, Index, Kind, Record, Signature, Topic
from loom_mesh.chain.schedule import ROOT_COUNT, Tree
from loom_mesh.chain.state import Assignment
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.exchange.channel import BODY_STREAM, Channel, decode_chunk
from loom_mesh.network.chunks import ChunkKey
from loom_mesh.overlay.effects import IgnoreSender
from loom_mesh.overlay.timers import Timers

HEADER_BYTES = 64
VERSION_BYTES = 8
TIMEOUT_HOPS = 12
MAX_UNNAMED_VIEW = 2  # The body of a later view is accepted only once a block names it.


class SignedBody(Record, frozen=True):
    view: Index
    operations: bytes
    signature: Signature


class BodyTransfer:
    def __init__(self, channel: Channel, assignment: Assignment, tree: Tree, on_body: Callable[[], None]) -> None:
        self._channel, self._assignment, self._on_body = channel, assignment, on_body
        max_bytes = channel.local.plan.body_bytes + HEADER_BYTES
        self._route = channel.add_route(BODY_STREAM, assignment.epoch, tree, max_bytes)
        self._timers = Timers(channel.outbox)
        self._bodies: dict[bytes, Body] = {}  # By digest.
        self._named_digest = b""
        self._max_unnamed_view = 0  # Until the first body is overdue. A later leader could otherwise pre-empt it.
        channel.expect_chunk(self._route, self._accept_body)

    @property
    def body(self) -> Body | None:
        """The first body that has arrived."""
        return next(iter(self._bodies.values()), None)

    def close(self) -> None:
        self._timers.close()
        self._channel.resolver.cancel_fetch(self._route.key)
        self._cancel_request()

    def find_body(self, digest: bytes) -> Body | None:
        return self._bodies.get(digest) if digest else ()

    def provide_body(self, view: int, select_body: Callable[[int], Body]) -> Body:
        """Return the body for this node's block in `view`: one that has spread already, or a new one for the epoch."""
        if self.body or (self.body is not None and view < MAX_UNNAMED_VIEW):
            return self.body
        body = select_body(self._assignment.epoch)
        channel, route, operations = self._channel, self._route, msgspec.msgpack.encode(body)
        self._cancel_request()
        self._named_digest = hash_bytes(operations)
        signature = channel.local.sign_vote(Topic(Kind.BODY, self._assignment.epoch, view), self._named_digest)
        signed = SignedBody(view, operations, signature)
        neighbors = [parent for parent, _ in channel.list_parents()]
        receivers = dict.fromkeys(channel.select_peers(route.tree.sources, ROOT_COUNT) + neighbors)
        channel.send_chunk(list(receivers)[:ROOT_COUNT], route.key, signed)
        self._accept_body(channel.node_id, msgspec.msgpack.encode(signed))
        return body

    def estimate_timeout_seconds(self) -> float:
        """Return the time after its publication by which a body has reached nearly all nodes, repairs included."""
        channel = self._channel
        return (
            channel.estimate_arrival_seconds(self._route, self._route.tree.end_time)
            + TIMEOUT_HOPS * channel.local.timing.hop_seconds
        )

    def expect_body(self) -> None:
        """The leader should be publishing its body now."""
        if self.body is None:
            self._timers.schedule("first", self._channel.estimate_overdue_seconds(self._route), self._fetch_first_body)

    def _fetch_first_body(self) -> None:
        self._max_unnamed_view = MAX_UNNAMED_VIEW
        self._channel.fetch_chunk(self._route, self._accept_body)

    def request_body(self, digest: bytes, view: int, is_overdue: bool) -> None:
        """The leader of `view` has named the body `digest` in a block."""
        if digest != self._named_digest:
            self._cancel_request()
            self._named_digest = digest
        accept, leader = functools.partial(self._accept_body, expected_digest=digest), self._assignment.get_leader(view)
        fetch = functools.partial(self._channel.fetch_chunk, self._route, accept, digest[:VERSION_BYTES], leader)
        self._timers.schedule(
            "request", 0 if is_overdue else self._channel.estimate_overdue_seconds(self._route) / 2, fetch
        )

    def _cancel_request(self) -> None:
        if self._named_digest:
            self._timers.cancel("request")
            key = ChunkKey(BODY_STREAM, self._assignment.epoch, self._named_digest[:VERSION_BYTES])
            self._channel.resolver.cancel_fetch(key)

    def _accept_body(self, sender: int, data: bytes, expected_digest: bytes | None = None) -> bool:
        if (signed := decode_chunk(data, SignedBody)) is None:
            return False
        digest, topic = hash_bytes(signed.operations), Topic(Kind.BODY, self._assignment.epoch, signed.view)
        leader = self._assignment.get_leader(signed.view)
        if (
            expected_digest not in (None, digest)
            or len(signed.operations) > self._channel.local.plan.body_bytes
            or (signed.view > self._max_unnamed_view and digest != self._named_digest)
        ):
            return False
        if not self._channel.local.verifier.verify_vote([leader], topic, digest, signed.signature):
            self._channel.outbox.emit(IgnoreSender(sender))
            return False
        if (body := decode_chunk(signed.operations, Body)) is None or msgspec.msgpack.encode(body) != signed.operations:
            return False
        if digest not in self._bodies:
            self._bodies[digest] = body
            self._timers.cancel("first")
            self._channel.publish_chunk(self._route, data, sender, digest[:VERSION_BYTES])
            if expected_digest:
                self._channel.resolver.cancel_fetch(self._route.key)
            elif digest == self._named_digest:
                self._cancel_request()
            self._on_body()
        return True
