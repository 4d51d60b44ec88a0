"""Spreads the leader's operations while the epoch trains, off the finalization path.

A large body travels in signed parts, each on its own graph. That shortens each hop, and evens out the uploads.
"""

import functools
import math
from collections.abc import Callable

import msgspec

from loom_mesh.chain.records import Body, Kind, Topic
from loom_mesh.chain.state import Assignment
from loom_mesh.crypto.hashing import hash_bytes
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.distribution import Distributor
from loom_mesh.gossip.flood_graph import DEGREE, FloodGraph
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.messages import BODY_STAGE, ItemId, Part, SignedBody

PART_CAP_SHARE = 1 / 32
HEADER_BYTES = 80


class BodyTransfer:
    def __init__(
        self,
        context: NodeContext,
        assignment: Assignment,
        distributor: Distributor,
        graph: FloodGraph,
        on_complete: Callable[[int], None],
        view: int,
    ) -> None:
        """`on_complete` receives the epoch."""
        self._context, self._assignment, self._distributor = context, assignment, distributor
        self._graph, self._on_complete, self._timers = graph, on_complete, Timers(context.clock)
        max_count = math.ceil(context.plan.body_bytes / (PART_CAP_SHARE * context.plan.traffic_cap_bytes))
        self._part_bytes = math.ceil(context.plan.body_bytes / max_count)
        self._items = [ItemId(assignment.epoch, BODY_STAGE, view, index) for index in range(max_count)]
        self._leader = assignment.get_leader(view)
        self._parts: dict[ItemId, bytes] = {}
        hop_count = math.log(len(assignment.relays), DEGREE)
        self._due_time = (
            context.clock.time() + hop_count * context.plan.body_bytes / context.plan.uplink_bytes_per_second
        )
        self.body: Body = ()
        for item in self._items:
            distributor.expect_item(item, self._part_bytes + HEADER_BYTES, self._accept_part)

    def close(self) -> None:
        self._timers.close()

    def publish_body(self, body: Body) -> None:
        encoded = msgspec.msgpack.encode(body)
        parts = [encoded[start : start + self._part_bytes] for start in range(0, len(encoded), self._part_bytes)]
        for item, data in zip(self._items, parts, strict=False):
            topic = Topic(Kind.BODY, item.epoch, item.part_index, len(parts))
            self._accept_part(SignedBody(item, len(parts), data, self._context.sign_vote(topic, hash_bytes(data))))

    def pursue_body(self, delay: float) -> None:
        """Ask random relays for the missing parts, but not before most relays can hold them."""
        delay = max(delay, self._due_time - self._context.clock.time())
        for item in self._items:
            pursue = functools.partial(self._distributor.pursue_item, item, self._assignment.relays)
            self._timers.schedule(item, delay, pursue)

    def _is_valid_part(self, part: SignedBody) -> bool:
        topic = Topic(Kind.BODY, part.item.epoch, part.item.part_index, part.part_count)
        return (
            part.item.part_index < part.part_count <= len(self._items)
            and len(part.data) <= self._part_bytes
            and self._context.verifier.verify_vote([self._leader], topic, hash_bytes(part.data), part.signature)
        )

    def _accept_part(self, part: Part | SignedBody) -> bool:
        if not (isinstance(part, SignedBody) and self._is_valid_part(part)):
            return False
        for item in self._items[part.part_count :]:
            self._distributor.cancel_download(item)
        self._items = self._items[: part.part_count]
        self._parts[part.item] = part.data
        self._distributor.hold_item(part, len(part.data) + HEADER_BYTES)
        targets = self._graph.list_rotated_targets(DEGREE * part.item.part_index)
        self._distributor.offer_urgently(part.item, targets + self._graph.leaves)
        if all(item in self._parts for item in self._items):
            try:
                self.body = msgspec.msgpack.decode(b"".join(self._parts[item] for item in self._items), type=Body)
            except (msgspec.DecodeError, UnicodeDecodeError):
                return True  # The leader is at fault, not the source.
            self._on_complete(self._assignment.epoch)
        return True
