"""The flood graph, the early proposal and the heartbeats of one epoch."""

from collections.abc import Sequence

from loom_mesh.chain.records import (
    Attendance,
    Kind,
    Operation,
    Topic,
    hash_block,
)
from loom_mesh.chain.state import Assignment
from loom_mesh.gossip.aggregation import Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.broadcast import Flood
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.messages import Contribution, Keepalive, Proposal

MAX_ATTENDANCE_AGE_EPOCHS = 7
KEEPALIVE_SECONDS = 25  # Below the 30 seconds after which common NATs forget a UDP mapping.


class EpochSession:
    def __init__(self, context: NodeContext, node_id: int, assignment: Assignment) -> None:
        self._context, self.assignment = context, assignment
        self._timers = Timers(context.clock)
        self.start_time = context.clock.time()
        self.early_proposal: Proposal | None = None
        self.flood = Flood(context, assignment.registry, assignment.relays)
        self._aggregations: dict[Kind, Aggregation] = {}
        # Near a bare quorum, evictions are urgent, and heartbeats lost at dead aggregators would prevent them.
        self._is_attendance_overdue = assignment.epoch - context.state.attendance_epoch > MAX_ATTENDANCE_AGE_EPOCHS
        self._create_aggregation(Topic(Kind.HEARTBEAT, assignment.epoch), assignment.registry, assignment.relays)
        if not context.timing.has_long_epochs:
            self.send_heartbeat()
        if not context.is_reachable(node_id) and node_id in assignment.registry:
            self._send_keepalives()

    def close(self) -> None:
        self.end_exchange()
        for aggregation in self._aggregations.values():
            aggregation.close()

    def end_exchange(self) -> None:
        """The epoch is finalized. Late heartbeats are still collected."""
        self._timers.close()
        self.flood.stop_requests()

    def send_heartbeat(self) -> None:
        """Sends at most one. In long epochs it follows the commit, so that the next block holds recent heartbeats."""
        self._aggregations[Kind.HEARTBEAT].cast_vote(b"")

    def find_aggregation(self, topic: Topic) -> Aggregation | None:
        return self._aggregations.get(topic.kind)

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        if not contribution.digest and (aggregation := self.find_aggregation(contribution.topic)):
            aggregation.handle_contribution(sender, contribution)

    def list_operations(self) -> list[Operation]:
        """Return what this node has collected for the chain."""
        aggregate = self._aggregations[Kind.HEARTBEAT].build_root_aggregate(b"")
        return [Attendance(self.assignment.epoch, aggregate)] if aggregate else []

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

    def _send_keepalives(self) -> None:
        self._context.send_message(filter(self._context.is_reachable, self.flood.graph.leaf_sources), Keepalive())
        self._timers.schedule("keepalive", KEEPALIVE_SECONDS, self._send_keepalives)
