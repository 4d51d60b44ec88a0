"""Applies the effects that need the outside world: messages, timers, jobs and the event log."""

import functools
from collections.abc import Callable

from loom_mesh.learning.data.config import DataError, DataUnavailableError
from loom_mesh.node.environment import Environment, JobQueue
from loom_mesh.node.message_router import MessageRouter
from loom_mesh.node.message_sender import MessageSender
from loom_mesh.node.services import Services
from loom_mesh.overlay.effects import CancelMessages, RecordEvent, SendMessage, StartTimer, SubmitJob


class EffectRunner:
    def __init__(
        self, environment: Environment, services: Services, router: MessageRouter, before_event: Callable[[], None]
    ) -> None:
        self._before_event = before_event
        self._environment, self._services = environment, services
        self._outbox, self._sender = services.outbox, MessageSender(services, router)
        self._data_errors: dict[int, str] = {}  # By the `id` of each job that finalization waits for.

    def get_data_error(self) -> str | None:
        return next(iter(self._data_errors.values()), None)

    def apply_effects(self) -> None:
        """Every event ends with this call."""
        environment = self._environment
        for effect in self._outbox.take_effects():
            match effect:
                case SendMessage():
                    self._sender.send_message(effect)
                case StartTimer():
                    if effect.callback:
                        expire = functools.partial(self.run_event, effect.handle_expiry)
                        effect.running_timer = environment.clock.call_later(effect.delay_seconds, expire)
                case RecordEvent(name, fields):
                    environment.record_event(name, fields)
                case SubmitJob():
                    environment.jobs.submit_job(effect.queue, functools.partial(self._run_job, effect), self.run_event)
                case CancelMessages(tag):
                    environment.transport.cancel_messages(tag)
                case _:
                    self._services.effects.route_effect(effect)

    def run_event(self, handler: Callable[[], object]) -> None:
        self._before_event()
        handler()
        self.apply_effects()

    def _run_job(self, effect: SubmitJob) -> Callable[[], object]:
        """Return the event that follows. A job that cannot read its training data runs again later."""
        try:
            return functools.partial(self._finish_job, effect, effect.job())
        except (DataError, DataUnavailableError) as error:
            return functools.partial(self._schedule_retry, effect, str(error), error.retry_after_seconds)

    def _finish_job(self, effect: SubmitJob, result: object) -> None:
        self._data_errors.pop(id(effect), None)
        effect.on_done(result)

    def _schedule_retry(self, effect: SubmitJob, reason: str, delay_seconds: float) -> None:
        if not effect.queue.is_audit and effect.queue not in (JobQueue.DATA, JobQueue.TRAINING, JobQueue.SNAPSHOT):
            self._data_errors[id(effect)] = reason
        self._outbox.call_later(delay_seconds, functools.partial(self._outbox.emit, effect))
