"""Behaviors that claim an update without running its task."""

from collections.abc import Sequence
from dataclasses import replace

from loom_mesh.chain.records import Certificate, Kind, Topic
from loom_mesh.learning.interface import Checkpoint, Residual, Task, Update
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import Contribution, Message
from loom_mesh.testbed.adversaries.behavior import Behavior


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


def _is_training_topic(topic: Topic) -> bool:
    return (topic.kind, topic.index) == (Kind.ATTEST, 0)


class CopyUpdate(Behavior):
    """Does not train, signs the digest that it receives from its group, and claims credit with a guessed hash."""

    def initialize_state(self) -> None:
        self._copied_digests: dict[Topic, bytes] = {}
        self._held_votes: dict[Topic, list[tuple[Peer, Contribution]]] = {}

    def replace_training(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        return Update(task.batch_seed, (b"",) * task.settings.slice_count, Residual(task.epoch, {}))

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        if isinstance(message, Contribution | Certificate) and _is_training_topic(message.topic):
            self._copied_digests[message.topic] = message.digest
            for aggregator, vote in self._held_votes.pop(message.topic, ()):
                self.context.send_to_peer(aggregator, vote)
        return True

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if not (isinstance(message, Contribution) and _is_training_topic(message.topic) and message.level == 0):
            return [message]
        if digest := self._copied_digests.get(message.topic):
            return [self.create_vote(message.topic, digest, message.index)]
        self._held_votes.setdefault(message.topic, []).append((peer, message))
        return []
