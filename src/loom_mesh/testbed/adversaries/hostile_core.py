"""A node core whose learner, transport, jobs and inbound messages pass through behaviors."""

import dataclasses
import functools
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from loom_mesh.chain.records import Body, Commitment, Equivocation, FalseResult
from loom_mesh.exchange.effects import BodyDue
from loom_mesh.learning.epoch_settings import EpochSettings
from loom_mesh.learning.interface import Checkpoint, Residual, Task, Update, WeightedSlice
from loom_mesh.network.interface import Peer, Priority
from loom_mesh.network.messages import Message, OperationPush, decode_message
from loom_mesh.node.core import NodeCore
from loom_mesh.node.environment import Environment, JobQueue, NodeSettings, Result
from loom_mesh.node.trainer import TaskFinished
from loom_mesh.overlay.effects import Effect
from loom_mesh.testbed.adversaries.behavior import Behavior
from loom_mesh.testbed.adversaries.config import AdversaryConfig
from loom_mesh.testbed.proxy import create_proxy

TICKS_PER_EPOCH = 8


class HostileCore(NodeCore):
    def __init__(
        self,
        settings: NodeSettings,
        environment: Environment,
        config: AdversaryConfig,
        behavior_types: dict[str, type[Behavior]],
    ) -> None:
        self._honest_environment, self._adversary_config = environment, config
        self._list_active_names = functools.lru_cache(maxsize=8)(config.list_active_behaviors)
        learner = create_proxy(environment.learner, compute_update=self._alter_training, merge_slices=self._alter_merge)
        altered_environment = dataclasses.replace(
            environment,
            learner=learner,
            transport=create_proxy(environment.transport, send_message=self._rewrite_outbound),
            jobs=create_proxy(environment.jobs, submit_job=self._filter_job),
        )
        super().__init__(settings, altered_environment)
        self._behaviors = {name: create(self, environment.learner, config) for name, create in behavior_types.items()}
        self._select_honest_body = self.membership.select_body
        self.membership.select_body = self._alter_body  # type: ignore[method-assign]
        self._publish_honest_template = self.consensus.publish_template
        self.consensus.publish_template = self._publish_template  # type: ignore[method-assign]
        self._submit_honest_sketch = self.exchange.submit_sketch
        self.exchange.submit_sketch = self._alter_sketch  # type: ignore[method-assign]
        self._route_honest_effect = self.services.effects.route_effect
        self.services.effects.route_effect = self._route_effect  # type: ignore[method-assign]
        self.services.effects.subscribe(TaskFinished, self._handle_submitted_update)

    def start(self) -> None:
        super().start()
        self._tick_behaviors()

    def handle_message(self, peer: Peer, payload: bytes) -> None:
        message = decode_message(payload)
        if message is None or all(item.accept_inbound(peer, message) for item in self._list_active_behaviors()):
            super().handle_message(peer, payload)

    def _handle_submitted_update(self, task: TaskFinished) -> None:
        if task.is_signable and (exchange := self.exchange.epochs.get(task.epoch)):
            for behavior in self._list_active_behaviors(task.epoch):
                behavior.handle_submitted_update(exchange, task.group, task.update)

    def _is_waiting_for_parent(self, epoch: int) -> bool:
        return epoch > self.tip.state.epoch + 1 and any(
            item.proposes_late for item in self._list_active_behaviors(epoch)
        )

    def _route_effect(self, effect: Effect) -> None:
        """A late leader still signs a template. Without one, its view can fail, and it is then not drawn again."""
        if isinstance(effect, BodyDue) and self._is_waiting_for_parent(effect.epoch):
            self.outbox.call_later(self.local.timing.hop_seconds, functools.partial(self._route_effect, effect))
        else:
            self._route_honest_effect(effect)

    def _publish_template(self, epoch: int, body_digest: bytes) -> None:
        """A behavior that rewrites messages acts on the explicit proposal that follows without a template."""
        behaviors = self._list_active_behaviors(epoch)
        if all(type(item).rewrite_outbound is Behavior.rewrite_outbound for item in behaviors):
            self._publish_honest_template(epoch, body_digest)

    def _alter_sketch(self, epoch: int, group: int, slices: Sequence[bytes], commitment: Commitment) -> None:
        if assignment := self.tip.state.find_assignment(epoch):
            for behavior in self._list_active_behaviors(epoch):
                slices = behavior.alter_committed_sketch(assignment.settings, slices)
        self._submit_honest_sketch(epoch, group, slices, commitment)

    def _alter_body(self, epoch: int) -> Body:
        body = self._select_honest_body(epoch)
        for behavior in self._list_active_behaviors(epoch):
            body = behavior.alter_body(epoch, body)
        return body

    def _list_active_behaviors(self, epoch: int | None = None) -> Sequence[Behavior]:
        names = self._list_active_names(epoch or self.tip.state.epoch + 1)
        return [self._behaviors[name] for name in names]

    def _tick_behaviors(self) -> None:
        for behavior in self._list_active_behaviors():
            behavior.handle_tick()
        self.outbox.call_later(self.local.plan.roofline_epoch_seconds / TICKS_PER_EPOCH, self._tick_behaviors)

    def _alter_training(self, base: Checkpoint, task: Task, residual: Residual | None) -> Update:
        behaviors = self._list_active_behaviors(task.epoch)
        replacement = next(filter(None, (item.replace_training(base, task, residual) for item in behaviors)), None)
        if replacement:
            update = dataclasses.replace(replacement, residual=Residual(task.epoch, {}))
        else:
            update = self._honest_environment.learner.compute_update(base, task, residual)
        for behavior in behaviors:
            update = behavior.alter_update(base, task, update)
        return update

    def _alter_merge(self, settings: EpochSettings, inputs: Sequence[WeightedSlice], is_last_round: bool) -> bytes:
        payload = self._honest_environment.learner.merge_slices(settings, inputs, is_last_round)
        for behavior in self._list_active_behaviors():
            payload = behavior.alter_merged_slice(settings, payload)
        return payload

    def _filter_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        kind = JobQueue.AUDIT if queue.is_audit else queue
        if all(behavior.blocked_queue != kind for behavior in self._list_active_behaviors()):
            self._honest_environment.jobs.submit_job(queue, job, on_done)

    def _reports_colluder(self, message: Message | bytes) -> bool:
        if not (isinstance(message, OperationPush) and isinstance(message.operation, Equivocation | FalseResult)):
            return False
        name = self.tip.state.accounts[message.operation.node_id].identity.name
        return name in (self.settings.name, *self._adversary_config.colluder_names)

    def _rewrite_outbound(self, peer: Peer, payload: bytes, priority: Priority, **options: Any) -> None:
        messages: list[Message | bytes] = [decode_message(payload) or payload]
        if self._reports_colluder(messages[0]):
            return
        for behavior in self._list_active_behaviors():
            messages = [
                rewritten
                for message in messages
                for rewritten in ([message] if isinstance(message, bytes) else behavior.rewrite_outbound(peer, message))
            ]
        for message in messages:
            encoded = message if isinstance(message, bytes) else msgspec.msgpack.encode(message)
            self._honest_environment.transport.send_message(peer, encoded, priority, **options)
