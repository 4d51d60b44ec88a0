"""Takes this node out of the registry, and decides when it may exit.

No timeout releases a registered leaver, because a stalled run may need its vote to resume, and silence does not show
whether it does. Only the chain releases it, or the reports of the other nodes that the whole mesh is stopping.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from loom_mesh.chain.departures import MIN_REGISTRY_SIZE, DepartureResult, select_departures, select_public_nodes
from loom_mesh.chain.records import (
    Departure,
)
from loom_mesh.chain.registry import count_join_epochs
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.membership.registration import (
    create_departure,
    list_departure_collectors,
)
from loom_mesh.overlay.effects import Effect, Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.progress import Progress
from loom_mesh.overlay.timers import Timers

NO_PUBLIC_NODE_ADVICE = (
    ". The last public node has left, so this node may not learn that the others leave too; if the whole mesh is "
    "stopping, a second signal is safe"
)


class TrainingEnded(Effect):
    """This node is about to exit, so it could not claim the credit of a further task."""


class DepartureEnded(Effect):
    """`Membership.has_left` has become true."""


@dataclass(frozen=True)
class HandOverProofs(Effect):
    """The run has finished, so no block holds the latest proofs."""

    on_done: Callable[[], None]


class Leaver:
    def __init__(
        self,
        outbox: Outbox,
        local: LocalState,
        has_open_credit: Callable[[], bool],
        send_departure: Callable[[Iterable[int], Departure], None],
        can_vote: Callable[[], bool],
    ) -> None:
        """`can_vote` is false if the tip is frozen by this node's own fault, so that its registry proves nothing."""
        self._outbox, self._local, self._timers = outbox, local, Timers(outbox)
        self._has_open_credit, self._send_departure, self._can_vote = has_open_credit, send_departure, can_vote
        self.is_leaving = self.has_left = False
        self.is_released = False  # The registry no longer needs this node.
        self._join_expiry_epoch = -1  # Up to this epoch, an operation that this node has sent can still register it.
        self._leaver_epochs: dict[int, int] = {}  # By node id, the tip's epoch when that node last reported leaving.
        self._staying_count = 0  # Of the registered nodes, while this one leaves.

    def handle_finalization(self, local: LocalState) -> None:
        self._local = local
        if local.node_id in local.state.registry:
            self._join_expiry_epoch = -1
        if self.is_leaving:
            self._continue_leaving()

    def record_registration(self, state: ChainState) -> None:
        """This node has signed a Join or a Presence on `state`."""
        if state.find_node_id(self._local.key.transport_key) not in state.registry:
            self._join_expiry_epoch = state.epoch + count_join_epochs(state)

    def record_intent(self, transport_key: bytes, is_leaving: bool) -> None:
        """A peer has reported whether it leaves."""
        state = self._local.state
        if (node_id := state.find_node_id(transport_key)) is None:
            return
        if is_leaving:
            self._leaver_epochs[node_id] = state.epoch
        else:
            self._leaver_epochs.pop(node_id, None)

    def leave_mesh(self) -> None:
        """`has_left` becomes true once the registry without this node has finalized a block, and its credit is final.

        A released node does not await its credit in a stalled chain. None expires, so it can claim it after a restart.
        """
        state, self.is_leaving = self._local.state, True
        self.is_released = self._is_removed() or (self._local.node_id in state.registry and not self._can_shrink())
        self._staying_count = len(set(state.registry) - {self._local.node_id})
        self._continue_leaving()

    def explain_departure_wait(self) -> str | None:
        if not self.is_leaving or self.has_left or self._local.state.is_finished:
            return None
        if self._local.progress.get_state() == Progress.PAUSED and self._must_stay():
            reason = "it is still registered, and the paused run may need its vote to resume"
            return reason + NO_PUBLIC_NODE_ADVICE * self._have_public_nodes_left()
        if not self._is_needed_for_quorum():
            return None
        if not (
            self._local.state.missed_heartbeats or set(self._local.state.registry) & self._local.state.banned.keys()
        ):
            return "the chain defers it, since most nodes have just left or members reach no other public node"
        return "the quorum needs its vote until the absent nodes have returned or are evicted"

    def _have_public_nodes_left(self) -> bool:
        """That releases no leaver: after a mere restart of such a node, the quorum needs those that are registered."""
        state = self._local.state
        return select_public_nodes(state.accounts, set(state.registry)).issubset(state.retained_leavers)

    def _predict_departure(self) -> DepartureResult:
        state = self._local.state
        leavers = {node_id for node_id in state.registry if node_id == self._local.node_id}
        return select_departures(
            state.accounts,
            set(state.registry),
            leavers,
            {*state.banned, *state.missed_heartbeats},
            len(state.candidates.nodes),
        )

    def _is_needed_for_quorum(self) -> bool:
        return self._local.node_id in self._local.state.registry and not any(self._predict_departure())

    def _can_shrink(self) -> bool:
        return len(self._local.state.registry) > MIN_REGISTRY_SIZE or bool(self._predict_departure().removed)

    def _must_stay(self) -> bool:
        local, state = self._local, self._local.state
        if self.is_released or local.node_id not in state.registry or not (self._can_shrink() and self._can_vote()):
            return False
        if not state.epoch:  # Without an epoch to hand over, it would never learn that the others leave too.
            return False
        # A leaver that restarts cancels its departure with a Presence.
        leavers = (node for node, epoch in self._leaver_epochs.items() if state.accounts[node].presence_epoch < epoch)
        staying = set(state.registry).difference(leavers, state.retained_leavers, [local.node_id])
        return len(staying) >= compute_quorum(MIN_REGISTRY_SIZE)

    def _handle_stall(self) -> None:
        if self._must_stay():
            self._timers.schedule("leave", self._local.timing.epoch_seconds, self._handle_stall)
        else:
            self._finish_leaving()

    def _is_removed(self) -> bool:
        state = self._local.state
        return self._local.node_id not in state.registry and state.epoch > self._join_expiry_epoch

    def _continue_leaving(self) -> None:
        local, state = self._local, self._local.state
        if self.is_released or local.node_id not in state.registry:
            self._outbox.emit(TrainingEnded())
        if state.is_finished:
            self._timers.cancel("leave")
            self._outbox.emit(HandOverProofs(self._finish_leaving))
            return
        if self.is_released and not self._can_await_credit():
            self._finish_leaving()
            return
        timeout = max(0, local.progress.pause_seconds - local.progress.count_idle_seconds())
        self._timers.cancel("leave")
        self._timers.schedule("leave", timeout, self._handle_stall)
        self.is_released |= self._is_removed() or local.node_id in state.retained_leavers
        self._staying_count = min(self._staying_count, len(state.registry) - len(state.retained_leavers))
        if self.is_released or local.node_id not in state.registry:
            return
        index = state.registry.index(local.node_id)
        self._send_departure(list_departure_collectors(state.assignments[-1], index), create_departure(local, index))

    def _can_await_credit(self) -> bool:
        is_mesh_stopping = self._staying_count < compute_quorum(min(MIN_REGISTRY_SIZE, len(self._local.state.registry)))
        return not is_mesh_stopping and self._has_open_credit()

    def _finish_leaving(self) -> None:
        if not self.has_left:
            self.has_left = True
            self._outbox.emit(DepartureEnded())
