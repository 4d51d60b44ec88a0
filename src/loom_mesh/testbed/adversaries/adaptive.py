"""Leaders that compute the effect of each possible block before they propose one."""

import functools
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from loom_mesh.chain.beacon import build_beacon_message
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.records import Aggregate, Attendance, Block, BlockContent, Body, Operation
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.chain.transition import hash_body
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Message, Proposal
from loom_mesh.testbed.adversaries.behavior import OperationSender
from loom_mesh.testbed.adversaries.consensus import EvictHonestNodes, ProposeEmptyBlock

SCORED_RELAY_COUNT = 8
MAX_OMITTED_COUNT = 24
SIBLING_LEAD_HOPS = 2
MAX_RECEIVER_COUNT = 64


class SteerDraws(EvictHonestNodes, OperationSender):
    """Omits the heartbeats whose absence gives colluders the most roles, and otherwise those of fixed victims.

    As leader it knows its beacon value, and selects its body last. It also offers such heartbeats to honest leaders.
    """

    proposes_late = True

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        self.config.heartbeats.record_message(message)
        return super().accept_inbound(peer, message)

    def create_operations(self, node_id: int) -> Iterator[Operation]:
        yield from self._create_body(())

    def alter_body(self, epoch: int, body: Body) -> Body:
        if not 1 < epoch == self.context.state.epoch + 1:
            return self._create_body(())
        scores: dict[Body, list[int]] = {}
        for role_index in range(2):
            omitted: list[int] = []
            for _ in range(min(MAX_OMITTED_COUNT, len(self.context.state.registry) // 3 + 1)):
                state = self.predict_state(body := self._create_body(omitted))
                latest = state.assignments[-1]
                roles = (state.next_leader, latest.leader), latest.relays[:SCORED_RELAY_COUNT]
                honest_nodes = list(map(self._list_honest_nodes, roles))
                scores[body] = list(map(len, honest_nodes))
                if not (remaining := [node_id for node_id in honest_nodes[role_index] if node_id not in omitted]):
                    break
                omitted.append(remaining[0])
        return min(scores, key=scores.__getitem__)

    def _list_honest_nodes(self, node_ids: Iterable[int]) -> list[int]:
        accounts = self.context.state.accounts
        return [node_id for node_id in node_ids if accounts[node_id].identity.name not in self.config.colluder_names]

    def predict_state(self, body: Body) -> ChainState:
        context, state = self.context, self.context.state
        entry, epoch = self.core.archive.read_entry(state.epoch), state.epoch + 1
        signature = context.key.sign_message(build_beacon_message(context.run_id, epoch))
        block = replace(entry.block, epoch=epoch, view=0, beacon_signature=signature, body_digest=hash_body(body))
        return context.rules.apply_block(state, BlockContent(block, body, entry.manifest))

    def _create_body(self, omitted: Iterable[int]) -> Body:
        """Return the newest possible Attendance with a bare quorum, or an empty body."""
        state = self.context.state
        victims = self._list_honest_nodes((*state.roster.public_nodes, *state.registry))
        victims.sort(key=lambda node_id: -state.missed_heartbeats.get(node_id, 0))
        ranks = {node_id: rank for rank, node_id in enumerate(dict.fromkeys((*omitted, *victims)))}
        for epoch, signatures in sorted(self.config.heartbeats.signatures.items(), reverse=True):
            registry = assignment.registry if (assignment := state.find_assignment(epoch)) else ()
            signers = [(index, node_id) for index, node_id in enumerate(registry) if index in signatures]
            if len(signers) >= (quorum := compute_quorum(len(registry))):
                order = sorted((ranks.get(node_id, len(ranks)), index) for index, node_id in signers)
                indices = [index for _, index in order[-quorum:]]
                signature = self.context.key.scheme.combine_signatures([signatures[index] for index in indices])
                return (Attendance(epoch, Aggregate(encode_mask(build_mask(indices)), signature)),)
        return ()


class ProposeSiblings(ProposeEmptyBlock):
    """As leader, first shows one group a valid sibling of its block, so that they start a task on the wrong base."""

    _sibling_epoch = 0
    _is_sending = False

    def select_block(self, honest_block: Block) -> Block:
        return super().select_block(honest_block) if honest_block.slices else replace(honest_block, body_digest=b"")

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if self._is_sending or not isinstance(message, Proposal):
            return [message]
        siblings, context, state = super().rewrite_outbound(peer, message), self.context, self.context.state
        if siblings == [message]:
            return siblings
        if siblings and isinstance(siblings[0], Proposal) and self._sibling_epoch < message.block.epoch:
            self._sibling_epoch, registry = message.block.epoch, state.registry
            victims = state.assignments[-1].era.groups[0][: len(registry) - compute_quorum(len(registry))]
            self._send_proposal(victims, siblings[0])
            send = functools.partial(self._send_proposal, sorted(set(registry) - set(victims)), message)
            context.clock.call_later(SIBLING_LEAD_HOPS * context.timing.hop_seconds, send)
        return []

    def _send_proposal(self, node_ids: Sequence[int], proposal: Proposal) -> None:
        self._is_sending = True
        self.context.send_message(node_ids[:MAX_RECEIVER_COUNT], proposal)
        self._is_sending = False
