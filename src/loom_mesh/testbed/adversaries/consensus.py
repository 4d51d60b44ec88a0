"""Behaviors of leaders, voters and collectors that equivocate or censor."""

import functools
from collections.abc import Sequence

from msgspec.structs import replace

from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.checkpoints import apply_manifest, compute_weights_root
from loom_mesh.chain.records import Attendance, Block, Certificate, Kind, Presence, Topic, hash_block
from loom_mesh.chain.transition import hash_manifest
from loom_mesh.consensus.proposals import expand_proposal
from loom_mesh.exchange.channel import PARENT_GRACE
from loom_mesh.network.chunks import Chunk
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Contribution, Message, OperationPush, Proposal
from loom_mesh.overlay.broadcast import create_announcement
from loom_mesh.testbed.adversaries.behavior import Behavior

DOUBLE_VOTE_RECEIVER_COUNT = 16
VICTIM_DIVISOR = 4  # Heartbeats must still reach a quorum without the victims.


class ProposeEmptyBlock(Behavior):
    """As leader, proposes a valid block without slices and operations."""

    _empty_block: Block | None = None

    def select_block(self, honest_block: Block) -> Block:
        return self._build_empty_block(honest_block)

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        context, state = self.context, self.context.state
        if not isinstance(message, Proposal) or not 0 < message.block.epoch - state.epoch <= len(state.assignments):
            return [message]
        if state.get_assignment(message.block.epoch).get_leader(message.view) != context.node_id:
            return [message]
        if message.block.epoch > state.epoch + 1:  # Another block needs the parent's weights.
            context.clock.call_later(context.timing.hop_seconds, lambda: context.send_to_peer(peer, message))
            return []
        if (block := self.select_block(message.block)) == message.block:
            return [message]
        beacon_signature = context.key.sign_message(build_beacon_message(context.run_id, block.epoch))
        block = replace(block, view=message.view, beacon_signature=beacon_signature)
        signature = context.sign_vote(Topic(Kind.PROPOSE, block.epoch, message.view), hash_block(block))
        return [replace(message, block=block, signature=signature, outline=())]

    def _build_empty_block(self, block: Block) -> Block:
        if self._empty_block is None or self._empty_block.epoch != block.epoch:
            plan = self.context.plan
            manifest = ()
            checkpoint = apply_manifest(self.learner, self.core.tip, manifest, {})
            self._empty_block = replace(
                block,
                body_digest=b"",
                slices=b"",
                manifest_digest=hash_manifest(manifest),
                weights_root=compute_weights_root(self.learner, checkpoint, plan.chunk_bytes),
            )
        return self._empty_block


class Equivocate(ProposeEmptyBlock):
    """As leader, sends two valid blocks to alternate peers. The second one disregards any lock."""

    _sent_count = 0

    def select_block(self, honest_block: Block) -> Block:
        self._sent_count += 1
        if self._sent_count % 2:
            return honest_block
        return (
            replace(honest_block, body_digest=b"") if honest_block.body_digest else super().select_block(honest_block)
        )


class VoteForEveryBlock(Behavior):
    """Casts prepare and commit votes for every proposed or locked block, whatever its lock and earlier votes."""

    def initialize_state(self) -> None:
        self._signed_blocks: set[tuple[int, bytes]] = set()

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        state, node_id = self.context.state, self.context.node_id
        is_lock = isinstance(message, Certificate) and message.topic.kind == Kind.PREPARE
        if isinstance(message, Proposal | Certificate) and (is_lock or isinstance(message, Proposal)):
            digest = hash_block(expand_proposal(message, state)) if isinstance(message, Proposal) else message.digest
            source = create_announcement(message).topic
            if node_id in state.registry and (source.index, digest) not in self._signed_blocks:
                self._signed_blocks.add((source.index, digest))
                for kind in (Kind.PREPARE, Kind.COMMIT):
                    topic = replace(source, kind=kind)
                    vote = self.create_vote(topic, digest, state.registry.index(node_id))
                    self.context.send_message(state.assignments[0].relays[:DOUBLE_VOTE_RECEIVER_COUNT], vote)
        return True


class DelayCertificates(Behavior):
    """As collector or relay, shows each certificate to a few peers at once and to the others much later."""

    _is_releasing = False

    def select_delay(self, peer: Peer, message: Message) -> float | None:
        """Return the delay in roofline epochs, or None to send `message` as usual."""
        return (
            self.draw_shared_integer(4, peer.transport_key, message.topic) if isinstance(message, Certificate) else None
        )

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if self._is_releasing or (delay := self.select_delay(peer, message)) is None:
            return [message]
        release = functools.partial(self._release_message, peer, message)
        self.context.clock.call_later(delay * self.context.plan.roofline_epoch_seconds, release)
        return []

    def _release_message(self, peer: Peer, message: Message) -> None:
        self._is_releasing = True
        self.context.send_to_peer(peer, message)
        self._is_releasing = False


class DelayData(DelayCertificates):
    """Delivers every chunk, but as late as a parent can without being replaced at once."""

    def select_delay(self, peer: Peer, message: Message) -> float | None:
        return PARENT_GRACE if isinstance(message, Chunk) else None


class Censor(Behavior):
    """As collector or leader, discards the signatures and operations of honest nodes."""

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        if isinstance(message, OperationPush):
            return self.filter_operation(peer, message.operation)
        return not isinstance(message, Contribution) or self.is_colluder(peer)


class EvictHonestNodes(Behavior):
    """Omits the heartbeats of a fixed set of victims and, as leader, every operation that would clear them."""

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        if isinstance(message, Contribution) and message.topic.kind == Kind.HEARTBEAT:
            return self.is_colluder(peer) or self.draw_shared_integer(VICTIM_DIVISOR, peer.transport_key) > 0
        if isinstance(message, OperationPush) and isinstance(message.operation, Attendance | Presence):
            return self.filter_operation(peer, message.operation)
        return True
