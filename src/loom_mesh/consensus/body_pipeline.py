"""Decides when a leader publishes its block's body, and thus which leaders still accept operations.

In short epochs, a body is published when its epoch opens, because it needs much of an epoch to spread. An operation is
then final in the third block after its submission. In long epochs, it is published once the delta is ready, and an
operation is final in the next block.
"""

from collections.abc import Mapping

from loom_mesh.chain.records import Body
from loom_mesh.chain.state import ChainState
from loom_mesh.consensus.operation_pool import OperationPool
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.epoch_session import EpochSession

SUBMISSION_DELAY = 0.15  # Share of the epoch latency.
MAX_SUBMISSION_DELAY = 0.6  # Share of the transfer latency.


class BodyPipeline:
    def __init__(self, context: NodeContext, sessions: Mapping[int, EpochSession]) -> None:
        self._context, self._sessions = context, sessions
        self._published_epoch = 0  # The latest one for which this node has selected a late body.
        self.pool = OperationPool(context.rules)

    def list_pending_operations(self) -> Body:
        """Return the operations of the bodies that are published but not final."""
        sessions = [session for epoch, session in self._sessions.items() if epoch > self._context.state.epoch]
        return tuple(operation for session in sessions for operation in session.body)

    def list_collectors(self, state: ChainState) -> list[int]:
        """Return the leaders to which operations are sent."""
        published = {epoch for epoch, session in self._sessions.items() if session.body}
        leaders = [item.leader for item in state.assignments if item.epoch not in published]
        return leaders if leaders and self._context.timing.has_long_epochs else [state.next_leader]

    def get_submission_delay(self) -> float:
        """Return the seconds from a finalization until the heartbeats and any early body have usually arrived."""
        timing = self._context.timing
        return min(SUBMISSION_DELAY * timing.latency_seconds, MAX_SUBMISSION_DELAY * timing.transfer_latency_seconds)

    def publish_early_body(self, session: EpochSession) -> None:
        """Call when `session` opens."""
        if not self._context.timing.has_long_epochs:
            self._publish_body(session)

    def publish_late_body(self, session: EpochSession) -> None:
        """Call before the first block of `session` is built."""
        if self._context.timing.has_long_epochs and self._published_epoch < session.assignment.epoch:
            self._published_epoch = session.assignment.epoch
            self._publish_body(session)

    def clear_unused_pool(self) -> None:
        """Call when the tip has advanced."""
        context, state = self._context, self._context.state
        if context.node_id not in (state.next_leader, *self.list_collectors(state)):
            self.pool.clear()

    def _publish_body(self, session: EpochSession) -> None:
        if session.assignment.leader == self._context.node_id and not session.body:
            body = self.pool.select_body(self._context.state, self.list_pending_operations())
            self.pool.clear()
            if body:
                session.body_transfer.publish_body(body)
