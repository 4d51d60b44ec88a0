"""The messages and timers of one epoch's views. Blocks have no hashes here, so the model says nothing about safety."""

from typing import TYPE_CHECKING, Final

from experiments.overlay.model import items
from experiments.overlay.model.exchange import PIPELINE_DEPTH
from experiments.overlay.model.items import Topic

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node

TEMPLATE_TIMEOUT_SECONDS: Final = 16.0
DELTA_TIMEOUT_SECONDS: Final = 60.0
VIEW_TIMEOUT_SECONDS: Final = 35.0  # From a node's prepare vote.
MAX_EXTENSION_COUNT: Final = 4
LAST_VIEW: Final = 2


class Consensus:
    def __init__(self, node: "Node") -> None:
        self.node, self.world = node, node.world
        self.applied_epoch = 0  # The latest finalized epoch whose data this node holds, with all earlier ones.
        self._view, self._prepared_view, self._committed_view = 0, -1, -1
        self._has_timed_out, self._has_proposed, self._is_delta_overdue = False, False, False
        self._extension_time = 0.0
        self._delta_times: dict[int, float] = {}  # By epoch: when the complete delta is applied.

    def start_epoch(self, previous_epoch: int) -> None:
        """A node that has cast no commit vote sends one now, as its heartbeat."""
        node, epoch = self.node, self.node.epoch
        if epoch > 1 and (previous_epoch < epoch - 1 or self._committed_view != self.world.commit_views[epoch - 1]):
            node.votes.cast_vote((epoch - 1, items.COMMIT, self.world.commit_views[epoch - 1]))
        self._view, self._prepared_view, self._committed_view = 0, -1, -1
        self._has_timed_out, self._has_proposed, self._is_delta_overdue = False, False, False
        node.start_timer(TEMPLATE_TIMEOUT_SECONDS, self._check_template, epoch)
        node.start_timer(DELTA_TIMEOUT_SECONDS, self._check_delta, epoch)
        self.advance_views()

    def is_past(self, topic: Topic) -> bool:
        """Return whether this node stops collecting `topic`, because its view failed or a later round has begun."""
        epoch, kind, view = topic
        if kind == items.TIMEOUT or view == LAST_VIEW or epoch != self.node.epoch:
            return False
        return self._view == LAST_VIEW or (kind == items.PREPARE and self._has_equivocation(view))

    def extend_view(self, topic: Topic) -> None:
        """A view with a lock, or with nearly a quorum, ends later, since the next one would need the same repairs."""
        if topic[0] == self.node.epoch and topic[2] == self._view:
            self._extension_time = self.world.clock.now + VIEW_TIMEOUT_SECONDS

    def is_current(self, topic: Topic) -> bool:
        return topic[1] == items.TIMEOUT or topic[2] >= self._view

    def handle_delta_part(self, epoch: int) -> None:
        if epoch not in self._delta_times and self._holds_items(epoch, self.world.get_delta_mask(epoch)):
            seconds = self.node.settings.apply_seconds * self.world.draws.uniform(0.5, 1.5)
            self._delta_times[epoch] = self.world.clock.now + seconds
            self.world.record_item(self.node.host, epoch, -1)

    def advance_views(self) -> None:
        node, world, epoch = self.node, self.world, self.node.epoch
        while self.applied_epoch + 1 < epoch and self._holds_block(self.applied_epoch + 1, -1):
            self.applied_epoch += 1
            node.exchange.start_task(self.applied_epoch + PIPELINE_DEPTH)
        if node.host.is_hostile:
            return
        held = node.broadcast.held.get(epoch, 0)
        if held >> items.TIMEOUT_CERTIFICATE & 1 or held >> items.PREPARE_CERTIFICATE + LAST_VIEW & 1:
            self._view = LAST_VIEW
        elif self._has_equivocation(self._view):
            self._end_view(epoch, self._view)
        view = self._view
        if view < LAST_VIEW and not self._has_proposed and world.get_leader(epoch, view) is node.host:
            self._propose_block(epoch, view)
        has_block = view == LAST_VIEW or (held >> items.PROPOSAL + 2 * view & 3) > 0
        if (
            self._prepared_view < view
            and has_block
            and self.applied_epoch == epoch - 1
            and self._holds_block(epoch, view)
        ):
            self._prepared_view = view
            seconds = max(0.0, self._delta_times.get(epoch, 0.0) - world.clock.now)
            seconds += node.settings.validation_seconds * world.draws.uniform(0.5, 1.5)
            node.start_timer(seconds, self._cast_prepare_vote, epoch, view)
        for certified_view in range(max(self._prepared_view, self._committed_view + 1), LAST_VIEW + 1):
            is_certified = held >> items.PREPARE_CERTIFICATE + certified_view & 1
            if is_certified and self.applied_epoch == epoch - 1 and self._holds_block(epoch, certified_view):
                self._committed_view = certified_view
                self.extend_view((epoch, items.COMMIT, certified_view))
                self._cast_commit_vote(epoch, certified_view)

    def _has_equivocation(self, view: int) -> bool:
        return view < LAST_VIEW and self.node.broadcast.held.get(self.node.epoch, 0) >> 2 * view & 3 == 3

    def _holds_items(self, epoch: int, mask: int) -> bool:
        return self.node.broadcast.held.get(epoch, 0) & mask == mask

    def _holds_block(self, epoch: int, view: int) -> bool:
        """A negative `view` stands for the finalized block."""
        return self._holds_items(epoch, self.world.get_block(epoch, view))

    def _propose_block(self, epoch: int, view: int) -> None:
        """View 0 names the whole delta. The leader of view 1 waits until that is overdue, and names its own parts."""
        node, world, delta_mask = self.node, self.world, self.world.get_delta_mask(epoch)
        held = node.broadcast.held.get(epoch, 0)
        if view and not (self._is_delta_overdue or self._holds_items(epoch, delta_mask)):
            return
        self._has_proposed = True
        operation_mask = held & items.OPERATION_MASK & ~(1 << items.ATTENDANCE)
        world.propose_block(epoch, view, operation_mask | (held & delta_mask if view else delta_mask))
        behavior = world.get_leader_behavior(epoch)
        if behavior != "silent":
            node.broadcast.add_item(epoch, items.PROPOSAL + 2 * view, True)
        if behavior == "equivocate":
            world.publish_item(epoch, items.PROPOSAL + 2 * view + 1)

    def _cast_prepare_vote(self, epoch: int, view: int) -> None:
        node = self.node
        if epoch == node.epoch and not self.is_past((epoch, items.PREPARE, view)):
            if self.world.get_leader_behavior(epoch) != "equivocate" or view == LAST_VIEW or node.host.index % 2:
                node.votes.cast_vote((epoch, items.PREPARE, view))
            node.exchange.start_task(epoch + PIPELINE_DEPTH)
            node.start_timer(VIEW_TIMEOUT_SECONDS, self._check_view, epoch, view, MAX_EXTENSION_COUNT)

    def _cast_commit_vote(self, epoch: int, view: int) -> None:
        """With `leaders="lock"`, half of the nodes act as if the certificate had come after their next vote."""
        if self.world.get_leader_behavior(epoch) != "lock" or view == LAST_VIEW or self.node.host.index % 2:
            self.node.votes.cast_vote((epoch, items.COMMIT, view))

    def _check_view(self, epoch: int, view: int, extension_count: int) -> None:
        seconds = self._extension_time - self.world.clock.now
        if extension_count and seconds > 1:
            self.node.start_timer(seconds, self._check_view, epoch, view, extension_count - 1)
        else:
            self._end_view(epoch, view)

    def _check_template(self, epoch: int) -> None:
        if not self.node.broadcast.held.get(epoch, 0) & 3:
            self._end_view(epoch, 0)

    def _check_delta(self, epoch: int) -> None:
        if epoch == self.node.epoch:
            self._is_delta_overdue = True
            if self._prepared_view < 0:
                self._end_view(epoch, 0)
            self.advance_views()

    def _check_proposal(self, epoch: int) -> None:
        """The leader of view 1 may be waiting for the delta."""
        if epoch == self.node.epoch and self._prepared_view < 1:
            is_complete = self._holds_items(epoch, self.world.get_delta_mask(epoch))
            seconds = self.node.window_time + DELTA_TIMEOUT_SECONDS + TEMPLATE_TIMEOUT_SECONDS - self.world.clock.now
            self.node.start_timer(0.0 if is_complete else max(0.0, seconds), self._end_view, epoch, 1)

    def _end_view(self, epoch: int, view: int) -> None:
        node = self.node
        if epoch != node.epoch or view != self._view or node.host.is_hostile:
            return
        if view == 0:
            self._view, self._has_proposed = 1, False
            node.start_timer(TEMPLATE_TIMEOUT_SECONDS, self._check_proposal, epoch)
            self.advance_views()
        elif view == 1 and not self._has_timed_out:
            self._has_timed_out = True
            node.votes.cast_vote((epoch, items.TIMEOUT, 1))
