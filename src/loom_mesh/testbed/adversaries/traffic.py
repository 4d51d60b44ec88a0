"""Behaviors that send corrupt, misleading or excessive messages, only ever to members of their own run."""

from collections import Counter
from collections.abc import Iterator, Sequence

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import encode_mask
from loom_mesh.chain.records import (
    Aggregate,
    Attendance,
    Body,
    Certificate,
    Kind,
    Operation,
    Presence,
    Topic,
    list_part_digests,
)
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.exchange.streams import get_output_stream
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import (
    MAX_LEASE_LENGTH,
    Chunk,
    ChunkAction,
    ChunkKey,
    ChunkLease,
    ChunkRequest,
    ChunkStatus,
)
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import (
    Contribution,
    Message,
    OperationPush,
    Poll,
    PollReply,
    SlowdownRequest,
    ViewStatus,
)
from loom_mesh.node.environment import create_transport_limits
from loom_mesh.sync.streams import Stream
from loom_mesh.testbed.adversaries.behavior import Behavior, OperationSender
from loom_mesh.testbed.adversaries.mutation import mutate_message

FLOOD_VICTIM_COUNT = 4
MAX_FLOOD_MESSAGES_PER_TICK = 256
DRAINED_SERVERS_PER_TICK = 8
INVALID_MESSAGES_PER_TICK = 16
PADDING_HEADER_BYTES = 8
DRAIN_MESSAGE_BYTES = 800
DRAINED_QUOTA_SHARE = 0.75  # The rest is for headers and for the attacker's usual messages.


class CorruptData(Behavior):
    """Serves snapshot chunks and slices with altered bytes."""

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if isinstance(message, Chunk):
            return [replace(message, data=message.data[:-1] + bytes([sum(message.data[-1:]) ^ 1]))]
        return [message]


class MisreportEpoch(Behavior):
    """Answers a poll at once with a false latest epoch, at or near that of the sender or far ahead."""

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        if not isinstance(message, Poll):
            return True
        epoch = message.latest_epoch + self.context.random.choice((0, 1, 10**6))
        self.context.send_to_peer(peer, PollReply(message.nonce, epoch, 0))
        return False


class RequestSlowdown(Behavior):
    """Asks the registry in every epoch to delay its commit votes, although nobody downloads."""

    _requested_epoch = -1

    def handle_tick(self) -> None:
        if self._requested_epoch < (state := self.context.state).epoch:
            self._requested_epoch = state.epoch
            self.context.send_message(state.registry, SlowdownRequest())


class SendMalformed(Behavior):
    """Precedes each message with a mutated copy, and sends only the mutation of a slice."""

    is_flooding = True

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        max_bytes = create_transport_limits(self.context.plan).max_message_bytes
        mutation = mutate_message(message, self.context.random)[:max_bytes]
        return [mutation] if isinstance(message, Chunk) else [mutation, message]


class SendOversized(Behavior):
    """Pads slices and blobs to the largest message that the transport carries."""

    is_flooding = True

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if not isinstance(message, Chunk):
            return [message]
        max_bytes = create_transport_limits(self.context.plan).max_message_bytes
        padding = bytes(max(0, max_bytes - len(msgspec.msgpack.encode(message)) - PADDING_HEADER_BYTES))
        return [replace(message, data=message.data + padding)]


class Flood(Behavior):
    """Fills its uplink with requests and false offers. All colluders address the same few victims in an epoch."""

    is_flooding = True

    def handle_tick(self) -> None:
        context, state = self.context, self.context.state
        for _ in range(MAX_FLOOD_MESSAGES_PER_TICK):
            if context.transport.get_queued_bytes(Priority.BULK) > context.plan.traffic_cap_bytes // 16:
                return
            output = context.random.choice(state.assignments[0].era.exchange.topology.delta_outputs)
            key = ChunkKey(get_output_stream(output), state.epoch + context.random.randrange(2))
            messages: list[Message] = [
                Poll(0, state.epoch),
                ViewStatus(state.epoch + 1, 0, -1, -1),
                ChunkRequest(ChunkKey(Stream.ENTRY, state.epoch), ChunkAction.SEND),
                ChunkRequest(ChunkKey(Stream.DELTA, state.epoch, state.block_hash), ChunkAction.SEND),
                ChunkRequest(key, ChunkAction.SEND),
                ChunkLease(key, MAX_LEASE_LENGTH),
                ChunkStatus(key, True),
            ]
            victim = context.random.choice(state.assignments[0].relays[:FLOOD_VICTIM_COUNT])
            context.send_message([victim], context.random.choice(messages), Priority.BULK)


class DrainServers(Behavior):
    """Keeps requesting a slice that it holds, to use up the budget with which peers serve nodes that are behind."""

    def handle_tick(self) -> None:
        context = self.context
        for digest in self._list_digests():
            servers = context.random.choices(context.state.assignments[0].relays, k=DRAINED_SERVERS_PER_TICK)
            context.send_message(servers, ChunkRequest(ChunkKey(Stream.DELTA, 2**30, digest), ChunkAction.SEND))

    def _list_digests(self) -> tuple[bytes, ...]:
        epoch = self.context.state.epoch
        return tuple(list_part_digests(self.core.archive.read_entry(epoch).manifest)[:1]) if epoch else ()


class DrainLeases(Behavior):
    """Leases parts of the delta from random nodes, to use up the uploads that they could spare for repairs."""

    def handle_tick(self) -> None:
        context, assignment = self.context, self.context.state.assignments[-1]
        output = context.random.choice(assignment.era.exchange.topology.delta_outputs)
        lease = ChunkLease(ChunkKey(get_output_stream(output), assignment.epoch), MAX_LEASE_LENGTH)
        context.send_message([context.random.choice(assignment.registry)], lease)


class DrainCredit(Behavior):
    """Uses up the credit of a few public nodes with urgent but useless messages, which stay below the flood quota.

    It obeys revocations, so P5 covers its bytes. All colluders address the same victims in an epoch.
    """

    def initialize_state(self) -> None:
        self._window_index, self._sent_bytes = -1, Counter[int]()

    def handle_tick(self) -> None:
        context, transport = self.context, self.context.transport
        if self._window_index != transport.budget.window_index:
            self._window_index, self._sent_bytes = transport.budget.window_index, Counter()
        message = Chunk(ChunkKey(Stream.ENTRY, 0), bytes(DRAIN_MESSAGE_BYTES))
        for victim in context.state.assignments[0].relays[:FLOOD_VICTIM_COUNT]:
            peer = self.core.local.get_peer(victim)
            if (
                self._sent_bytes[victim] + DRAIN_MESSAGE_BYTES <= DRAINED_QUOTA_SHARE * context.plan.peer_quota_bytes
                and transport.get_queued_bytes(Priority.BULK) < DRAIN_MESSAGE_BYTES
                and not transport.is_throttled(peer.transport_key, TrafficAccount.CONSENSUS)
            ):
                self._sent_bytes[victim] += DRAIN_MESSAGE_BYTES
                context.send_message([victim], message, Priority.BULK)


class FillBlockBodies(OperationSender):
    """Submits a valid but needless operation in every epoch, to displace those of honest nodes."""

    def create_operations(self, node_id: int) -> Iterator[Operation]:
        yield self.context.sign_operation(Presence(node_id, self.context.state.epoch, b""))


class SendInvalidSignatures(Behavior):
    """Sends leaders and relays aggregates that fail only the costly last check, and fills its blocks with them."""

    is_flooding = True

    def alter_body(self, epoch: int, body: Body) -> Body:
        attendance = Attendance(epoch, self._create_invalid_aggregate())
        return (attendance,) * (self.context.plan.body_bytes // len(msgspec.msgpack.encode(attendance)) - 1)

    def handle_tick(self) -> None:
        context, state = self.context, self.context.state
        assignment, choose = state.assignments[0], context.random.choice
        for _ in range(INVALID_MESSAGES_PER_TICK if context.node_id in state.registry else 0):
            if context.transport.get_queued_bytes(Priority.CONTROL) > context.transport.uplink_bytes_per_second / 4:
                return
            aggregate, topic = self._create_invalid_aggregate(), Topic(Kind.COMMIT, assignment.epoch)
            index, digest = state.registry.index(context.node_id), context.random.randbytes(DIGEST_BYTES)
            messages: list[Message] = [
                Certificate(topic, digest, aggregate),
                Contribution(topic, digest, 0, index, replace(aggregate, signers=b"\1")),
                OperationPush(Attendance(assignment.epoch, aggregate)),
            ]
            context.send_message(
                [choose((state.next_leader, *assignment.relays[:FLOOD_VICTIM_COUNT]))], choose(messages)
            )

    def _create_invalid_aggregate(self) -> Aggregate:
        signature = self.context.key.sign_message(self.context.random.randbytes(DIGEST_BYTES))
        return Aggregate(encode_mask(2 ** len(self.context.state.registry) - 1), signature)


class ReflectTraffic(DrainServers):
    """Advertises an unused emulated address, and requests slices. The simulator also spoofs its source."""

    is_reflecting = True

    def handle_tick(self) -> None:
        super().handle_tick()
        context, assignment = self.context, self.context.state.assignments[0]
        stream = get_output_stream(context.random.choice(assignment.era.exchange.topology.delta_outputs))
        request = ChunkRequest(ChunkKey(stream, assignment.epoch - 1), ChunkAction.SEND)
        context.send_message([context.random.choice(assignment.relays)], request)
