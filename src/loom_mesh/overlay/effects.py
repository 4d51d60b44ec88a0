"""How a state machine acts: it queues effects in an `Outbox`, and the node core applies them in order after the event.

Events are the `handle_*` methods of a state machine. A timer, a job or a refused message may call back only into the
state machine that started it. To reach another one, a state machine emits its own subclass of `Effect`.
"""

from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from enum import Enum
from typing import Any, TypeVar

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer, Priority, Timer
from loom_mesh.network.messages import Message

Result = TypeVar("Result")


class JobQueue(Enum):
    """Each queue runs its jobs in order, on its own thread."""

    TRAINING = "training"
    MERGING = "merging"  # Short jobs on the finalization path.
    STORAGE = "storage"  # Synced writes, for which votes wait.
    SNAPSHOT = "snapshot"
    MIRROR = "mirror"  # Requests to a mirror of the weights, which may be slow and must delay no other job.
    DATA = "data"  # Downloads of training data ahead of its use.
    AUDIT = "audit"  # At low priority.
    LATE_AUDIT = "late-audit"  # At the priority of training.
    MERGE_AUDIT = "merge-audit"  # Short jobs, which must not wait for a replay.

    @property
    def is_audit(self) -> bool:
        return self in (JobQueue.AUDIT, JobQueue.LATE_AUDIT, JobQueue.MERGE_AUDIT)


class Effect:
    pass


@dataclass(frozen=True)
class SendMessage(Effect):
    """A copy that lacks its receiver's credit, or that `account` cannot pay for, is refused and never leaves."""

    receivers: tuple[int | Peer, ...]  # Node ids, or peers that may have none.
    message: Message
    account: TrafficAccount
    priority: Priority
    tag: Hashable
    is_charged: bool = False  # The sender has charged `account` already.
    on_refused: Callable[[Any], object] | None = None  # Receives each of `receivers` whose copy was refused.
    reply_bytes: int = 0  # `account` also reserves these for the reply.


@dataclass(frozen=True)
class CancelMessages(Effect):
    tag: Hashable


@dataclass
class StartTimer(Effect):
    delay_seconds: float
    callback: Callable[[], object] | None  # None once it is cancelled.
    running_timer: Timer | None = None  # Of the node's clock. A cancelled one does not wake the process.

    def cancel(self) -> None:
        if self.running_timer:
            self.running_timer.cancel()
        self.callback = self.running_timer = None

    def handle_expiry(self) -> None:
        self.running_timer = None
        if self.callback:
            self.callback()


@dataclass(frozen=True)
class SubmitJob(Effect):
    queue: JobQueue
    job: Callable[[], Any]
    on_done: Callable[[Any], None]


@dataclass(frozen=True)
class WriteValues(Effect):
    """Writes are synced in order, and a failed one is retried."""

    values: Mapping[str, object]
    blobs: Iterable[bytes]
    on_synced: Callable[[], object] | None


@dataclass(frozen=True)
class StorageFailed(Effect):
    error: OSError


@dataclass(frozen=True)
class RecordEvent(Effect):
    name: str
    fields: dict[str, object]


@dataclass(frozen=True)
class IgnoreSender(Effect):
    """`node_id` sent an invalid signature, which no honest node does. Its later messages are dropped unread."""

    node_id: int


class Outbox:
    """It satisfies `Clock`."""

    def __init__(self, get_time: Callable[[], float]) -> None:
        self._get_time = get_time
        self._effects: deque[Effect] = deque()

    def take_effects(self) -> Iterator[Effect]:
        """Remove and yield all effects, including those that are emitted meanwhile."""
        while self._effects:
            yield self._effects.popleft()

    def emit(self, effect: Effect) -> None:
        self._effects.append(effect)

    def time(self) -> float:
        return self._get_time()

    def call_later(self, delay: float, callback: Callable[[], object], /) -> StartTimer:
        timer = StartTimer(delay, callback)
        self.emit(timer)
        return timer

    def send_message(
        self,
        node_ids: Iterable[int],
        message: Message,
        account: TrafficAccount,
        priority: Priority = Priority.CONTROL,
        tag: Hashable = None,
        on_refused: Callable[[int], object] | None = None,
        reply_bytes: int = 0,
    ) -> None:
        """The core skips this node's own id."""
        if receivers := tuple(dict.fromkeys(node_ids)):
            self.emit(SendMessage(receivers, message, account, priority, tag, False, on_refused, reply_bytes))

    def send_to_peer(
        self,
        peer: Peer,
        message: Message,
        account: TrafficAccount,
        priority: Priority = Priority.CONTROL,
        tag: Hashable = None,
        on_refused: Callable[[Peer], object] | None = None,
    ) -> None:
        self.emit(SendMessage((peer,), message, account, priority, tag, on_refused=on_refused))

    def cancel_messages(self, tag: Hashable) -> None:
        self.emit(CancelMessages(tag))

    def submit_job(self, queue: JobQueue, job: Callable[[], Result], on_done: Callable[[Result], None]) -> None:
        self.emit(SubmitJob(queue, job, on_done))

    def write_values(
        self, values: Mapping[str, object], blobs: Iterable[bytes] = (), on_synced: Callable[[], object] | None = None
    ) -> None:
        self.emit(WriteValues(values, blobs, on_synced))

    def call_when_synced(self, callback: Callable[[], object]) -> None:
        self.write_values({}, (), callback)

    def record_event(self, name: str, **fields: object) -> None:
        self.emit(RecordEvent(name, fields))
