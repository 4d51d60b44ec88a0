"""Behaviors that claim an update without running its task."""

from collections.abc import Sequence
from dataclasses import replace

from loom_mesh.learning.interface import Checkpoint, Residual, Task, Update
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Message, ResultVote
from loom_mesh.testbed.adversaries.behavior import Behavior, find_attested_digest


class TrainOnStaleBase(Behavior):
    """Keeps training on the base of its first hostile task."""

    _first_task: tuple[Checkpoint, Task] | None = None

    def replace_training(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        first_base, first_task = self._first_task = self._first_task or (base, task)
        return self.learner.compute_update(first_base, replace(first_task, batch_seed=task.batch_seed), None)


class ResubmitUpdate(Behavior):
    """Submits its first update again in every epoch."""

    _first_update: Update | None = None

    def replace_training(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        self._first_update = self._first_update or self.learner.compute_update(base, task, residual)
        return self._first_update


class CopyUpdate(Behavior):
    """Does not train, signs the digest that it receives from its group, and claims credit with a guessed hash."""

    def initialize_state(self) -> None:
        self._copied_digests: dict[int, bytes] = {}  # By epoch.

    def replace_training(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        return Update(task.batch_seed, (b"",) * task.settings.slice_count, Residual(task.epoch, {}))

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        if found := find_attested_digest(message):
            epoch, role, digest = found
            exchange = self.core.exchange.epochs.get(epoch)
            if (
                exchange
                and role == exchange.assignment.find_group(self.context.node_id)
                and epoch not in self._copied_digests
            ):
                self._copied_digests[epoch] = digest
                self.send_training_vote(exchange, role, digest)
        return True

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        is_guess = isinstance(message, ResultVote) and message.digest != self._copied_digests.get(message.epoch)
        return [] if is_guess else [message]
