"""Runs bare state machines of the overlay, without a transport or a chain. Subclasses model the links."""

import functools
import random
from collections import Counter
from collections.abc import Callable, Sequence

import msgspec

from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.messages import Message
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.overlay.effects import Effect, Outbox, SendMessage, StartTimer
from loom_mesh.testbed.simulator.scheduler import ProcessClock, Scheduler


class OverlayNetwork:
    """`silent_nodes` send nothing. `offline_nodes` neither send nor receive."""

    datagram_bytes, latency_seconds = 1000, 0.05

    def __init__(self, node_count: int, handle_message: Callable[[int, int, Message], None]) -> None:
        """`handle_message` receives the sender, the receiver and the message."""
        self.scheduler, self._handle_message = Scheduler(), handle_message
        self._clock = ProcessClock(self.scheduler)
        self.outboxes = [Outbox(self._clock.time) for _ in range(node_count)]
        self.silent_nodes: set[int] = set()
        self.offline_nodes: set[int] = set()
        self.sent_bytes: Counter[int] = Counter()
        self.received_bytes: Counter[int] = Counter()
        self.sent_messages: list[tuple[int, int, Message]] = []
        self.other_effects: list[Effect] = []

    def schedule_event(self, node_id: int, delay: float, handler: Callable[..., object], *arguments: object) -> None:
        self._clock.call_later(delay, functools.partial(self.run_event, node_id, handler, *arguments))

    def run_event(self, node_id: int, handler: Callable[..., object], *arguments: object) -> None:
        handler(*arguments)
        for effect in self.outboxes[node_id].take_effects():
            if isinstance(effect, StartTimer):
                self.schedule_event(node_id, effect.delay_seconds, effect.handle_expiry)
            elif not isinstance(effect, SendMessage):
                self.other_effects.append(effect)
            elif node_id not in self.silent_nodes and node_id not in self.offline_nodes:
                self._send_message(node_id, effect)

    def _send_message(self, sender: int, effect: SendMessage) -> None:
        byte_count = compute_wire_bytes(len(msgspec.msgpack.encode(effect.message)), self.datagram_bytes)
        for receiver in (node for node in effect.receivers if isinstance(node, int) and node != sender):
            self.sent_bytes[sender] += byte_count
            if (delay := self._draw_delay(sender, byte_count)) is not None and receiver not in self.offline_nodes:
                self.received_bytes[receiver] += byte_count
                self.sent_messages.append((sender, receiver, effect.message))
                self.schedule_event(receiver, delay, self._handle_message, sender, receiver, effect.message)

    def _draw_delay(self, sender: int, byte_count: int) -> float | None:
        """Return None for a lost message."""
        return self.latency_seconds


class HomeLinkNetwork(OverlayNetwork):
    """Each uplink sends one datagram at a time. With the probability `bulk_share`, an idle one finishes a bulk one."""

    datagram_bytes, latency_seconds = 1280, 0.04

    def __init__(
        self,
        uplink_rates: Sequence[float],
        handle_message: Callable[[int, int, Message], None],
        generator: random.Random,
        *,
        bulk_share: float,
        bulk_bytes: int,
        loss_rate: float,
    ) -> None:
        super().__init__(len(uplink_rates), handle_message)
        self._rates, self._random, self._idle_times = uplink_rates, generator, [0.0] * len(uplink_rates)
        self._bulk_share, self._bulk_bytes, self._loss_rate = bulk_share, bulk_bytes, loss_rate

    def _draw_delay(self, sender: int, byte_count: int) -> float | None:
        now, rate, draw = self.scheduler.now, self._rates[sender], self._random.random
        if self._idle_times[sender] < now:
            self._idle_times[sender] = now + (draw() < self._bulk_share) * draw() * self._bulk_bytes / rate
        self._idle_times[sender] += (byte_count + TransportLimits.link_overhead_bytes) / rate
        return self._idle_times[sender] + self.latency_seconds - now if draw() >= self._loss_rate else None
