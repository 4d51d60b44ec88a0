"""Everything that a registered node does for one epoch besides consensus: exchange, body, credit and heartbeat."""

import functools
from collections.abc import Callable, Sequence

from loom_mesh.chain.checkpoints import create_commitment
from loom_mesh.chain.planner import SHORT_MESSAGE_BYTES
from loom_mesh.chain.records import (
    Attendance,
    Body,
    Forgery,
    Kind,
    Operation,
    Topic,
    hash_block,
)
from loom_mesh.chain.state import Assignment
from loom_mesh.chain.transition import hash_body
from loom_mesh.gossip.aggregation import Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.body_transfer import BodyTransfer
from loom_mesh.gossip.broadcast import Flood
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.distribution import Distributor
from loom_mesh.gossip.exchange import Exchange, ExchangeHost
from loom_mesh.gossip.parts import build_attestation, build_result
from loom_mesh.gossip.timing import Timers
from loom_mesh.learning.interface import Update
from loom_mesh.network.messages import Contribution, Keepalive, Proposal

MAX_ATTENDANCE_AGE_EPOCHS = 7
KEEPALIVE_SECONDS = 25  # Below the 30 seconds after which common NATs forget a UDP mapping.
# Shares of the traffic cap for one epoch's repeated keepalives to its sources of parts. They limit only small models.
KEEPALIVE_CAP_SHARE = 0.04
EARLY_KEEPALIVE_CAP_SHARE = 0.01  # Until the previous epoch is final.


class EpochSession:
    def __init__(
        self,
        context: NodeContext,
        node_id: int,
        assignment: Assignment,
        distributor: Distributor,
        host: ExchangeHost,
        take_body: Callable[[int], Body],
    ) -> None:
        """`take_body` empties this node's operation pool into a body for the given epoch."""
        self._context, self.assignment, self._take_body = context, assignment, take_body
        self._timers = Timers(context.clock)
        self.start_time = context.clock.time()
        self.exchange = Exchange(context, assignment, distributor, host)
        self.early_proposal: Proposal | None = None
        self.flood = Flood(context, assignment.registry, assignment.relays)
        self._aggregations: dict[Kind, Aggregation] = {}
        self._create_transfer = functools.partial(
            BodyTransfer, context, assignment, distributor, self.flood.graph, host.handle_delta_progress
        )
        self._body_transfers = [self._create_transfer(0)]  # By view.
        # Near a bare quorum, evictions are urgent, and heartbeats lost at dead aggregators would prevent them.
        self._is_attendance_overdue = assignment.epoch - context.state.attendance_epoch > MAX_ATTENDANCE_AGE_EPOCHS
        self._is_degraded = self._is_attendance_overdue or context.state.has_many_absent_nodes
        self._create_aggregation(Topic(Kind.HEARTBEAT, assignment.epoch), assignment.registry, assignment.relays)
        if not context.timing.has_long_epochs:
            self.send_heartbeat()
        self._keepalive_targets: list[int] = []
        self._keepalive_bytes = 0
        if not context.is_reachable(node_id) and node_id in assignment.registry:
            sources = self.exchange.matching.list_sources(node_id, self.exchange.group)
            sources = [*self.flood.graph.leaf_sources, *self.exchange.flood.graph.leaf_sources, *sources]
            self._keepalive_targets = list(filter(context.is_reachable, dict.fromkeys(sources)))
            self._send_keepalives(self._keepalive_targets)

    @property
    def body(self) -> Body:
        return self._body_transfers[-1].body or self._body_transfers[0].body

    def expect_second_body(self) -> None:
        """In long epochs, the leader of view 1 publishes its own body, so that a failed leader delays no eviction."""
        if self._context.timing.has_long_epochs and len(self._body_transfers) == 1 and not self._timers.is_closed:
            self._body_transfers.append(self._create_transfer(1))

    def publish_body(self, view: int) -> None:
        transfer = self._body_transfers[view]
        is_due = self.assignment.get_leader(view) == self._context.node_id and not transfer.body
        if is_due and (body := self._take_body(self.assignment.epoch)):
            transfer.publish_body(body)

    def select_body(self, view: int, is_empty: bool) -> Body:
        """Return the body of the block that this node proposes in `view`. In long epochs, publish it first."""
        timing = self._context.timing
        if is_empty and not self._context.allows_optional_traffic():
            return ()  # Other nodes' windows are probably too full for a body as well.
        if view == 0:
            self.publish_body(view)
        elif view == 1 and timing.peers_have_long_epochs:
            self.expect_second_body()
            self.publish_body(view)
            return self._body_transfers[view].body
        elif view == 2 and timing.peers_have_long_epochs:
            return self.body
        elif is_empty:
            return ()
        # View 0 may have failed because of its body, so view 1 goes without, unless evictions are urgent.
        return self._body_transfers[0].body if view != 1 or self._is_degraded else ()

    def find_body(self, digest: bytes) -> Body | None:
        return next((item.body for item in self._body_transfers if hash_body(item.body) == digest), None)

    def pursue_body(self, view: int, delay: float) -> None:
        """A block that was first proposed in `view` has a body."""
        if view in (1, 2):
            self.expect_second_body()
            self._body_transfers[-1].pursue_body(delay)
        if view != 1 or self._is_degraded:
            self._body_transfers[0].pursue_body(delay)

    def close(self) -> None:
        self.end_exchange()
        for aggregation in self._aggregations.values():
            aggregation.close()

    def end_exchange(self) -> None:
        """The epoch is finalized. Late heartbeats are still collected."""
        self._timers.close()
        self.exchange.close()
        for transfer in self._body_transfers:
            transfer.close()
        self.flood.stop_requests()

    def send_heartbeat(self) -> None:
        """Sends at most one. In long epochs it follows the commit, so that the next block holds recent heartbeats."""
        self._aggregations[Kind.HEARTBEAT].cast_vote(b"")

    def submit_update(self, group: int, update: Update) -> None:
        exchange = self.exchange
        exchange.submit_result(
            0, build_result(self._context.plan, 0, update.slices, 1 << group, create_commitment(update))
        )

    def find_aggregation(self, topic: Topic) -> Aggregation | None:
        if topic.kind == Kind.ATTEST:
            return self.exchange.find_aggregation(topic)
        return self._aggregations.get(topic.kind)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        kind = contribution.topic.kind
        if kind == Kind.ATTEST:
            self.exchange.handle_contribution(sender, contribution)
        elif contribution.digest:
            return
        elif kind in self._aggregations:
            self._aggregations[kind].handle_contribution(sender, contribution)

    def list_operations(self) -> list[Operation]:
        """Return what this node has collected for the chain."""
        operations: list[Operation] = list(self.exchange.evidence.values())
        if aggregate := self._aggregations[Kind.HEARTBEAT].build_root_aggregate(b""):
            operations.append(Attendance(self.assignment.epoch, aggregate))
        return operations

    def list_training_attestations(self) -> list[Forgery]:
        """Return the records that would name the signers if an audit found one of the epoch's updates invalid."""
        parts = {item.group: part for item, part in self.exchange.parts.items() if item.stage == 0}
        return [Forgery(part.statement, build_attestation(part)) for part in parts.values()]

    def relay_early_proposal(self, proposal: Proposal, is_origin: bool = False) -> None:
        """Forward the first proposal although its parent is not final here yet, and keep it until then."""
        topic, leader = Topic(Kind.PROPOSE, self.assignment.epoch), self.assignment.leader
        if self.early_proposal is None and self._context.verifier.verify_vote(
            [leader], topic, hash_block(proposal.block), proposal.signature
        ):
            self.early_proposal = Proposal(0, proposal.block, proposal.signature, None)
            self.flood.forward_message(self.early_proposal, is_origin)

    def _create_aggregation(
        self, topic: Topic, committee: tuple[int, ...], relays: Sequence[int], secret: bytes = b""
    ) -> Aggregation:
        tree = AggregationTree(len(committee), relays, topic)
        # Nodes that a recent attendance lacks are no aggregators, so retries would only take uplink from catch-up.
        has_retries = self._is_attendance_overdue and topic.kind == Kind.HEARTBEAT
        aggregation = Aggregation(self._context, topic, committee, tree, len(committee), None, secret, has_retries)
        self._aggregations[topic.kind] = aggregation
        return aggregation

    def _send_keepalives(self, node_ids: list[int]) -> None:
        self._context.send_message(node_ids, Keepalive())
        self._timers.schedule("keepalive", KEEPALIVE_SECONDS, self._repeat_keepalives)

    def _repeat_keepalives(self) -> None:
        """The sources of proposals and certificates suffice to vote, since a node requests the parts of a proposal."""
        context = self._context
        is_next = self.assignment.epoch == context.state.epoch + 1
        share = KEEPALIVE_CAP_SHARE if is_next else EARLY_KEEPALIVE_CAP_SHARE
        if self._keepalive_bytes < share * context.plan.traffic_cap_bytes:
            self._keepalive_bytes += SHORT_MESSAGE_BYTES * len(self._keepalive_targets)
            self._send_keepalives(self._keepalive_targets)
        else:
            self._send_keepalives(list(filter(context.is_reachable, self.flood.graph.leaf_sources)) if is_next else [])
