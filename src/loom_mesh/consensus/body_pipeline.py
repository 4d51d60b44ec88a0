"""Tracks the bodies that are published but not final, and the leaders that still accept operations.

In short epochs, a body is published when its epoch opens, because it needs much of an epoch to spread. An operation is
then final in the third block after its submission. In long epochs, it is published when its block is built, and an
operation is final in the next block.
"""

import math
from collections.abc import Mapping

from loom_mesh.chain.records import Body
from loom_mesh.chain.state import ChainState
from loom_mesh.consensus.operation_pool import OperationPool
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.epoch_session import EpochSession


class BodyPipeline:
    def __init__(self, context: NodeContext, sessions: Mapping[int, EpochSession]) -> None:
        self._context, self._sessions = context, sessions
        self.pool = OperationPool(context.rules)

    def list_pending_operations(self, end_epoch: float = math.inf) -> Body:
        """Return the operations of the bodies that are published but not final."""
        sessions = [
            session for epoch, session in self._sessions.items() if self._context.state.epoch < epoch < end_epoch
        ]
        return tuple(operation for session in sessions for operation in session.body)

    def list_collectors(self, state: ChainState) -> list[int]:
        """Return the leaders to which operations are sent."""
        published = {epoch for epoch, session in self._sessions.items() if session.body}
        leaders = [
            item.get_leader(view) for item in state.assignments if item.epoch not in published for view in (0, 1)
        ]
        return leaders if leaders and self._context.timing.has_long_epochs else [state.next_leader]

    def take_body(self, epoch: int) -> Body:
        body = self.pool.select_body(self._context.state, self.list_pending_operations(epoch))
        self.pool.clear()
        return body

    def clear_unused_pool(self) -> None:
        """Call when the tip has advanced."""
        context, state = self._context, self._context.state
        if context.node_id not in (state.next_leader, *self.list_collectors(state)):
            self.pool.clear()
