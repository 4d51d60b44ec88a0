"""The settings of a hostile node."""

import itertools
from collections.abc import Collection
from typing import Annotated

from msgspec import Meta, Struct, field

from loom_mesh.chain.beacon import draw_integer
from loom_mesh.chain.records import Kind
from loom_mesh.chain.state import RECENT_EPOCH_COUNT
from loom_mesh.network.messages import Contribution, Message

ACTIVITY_RESOLUTION = 10**6


class HeartbeatLog(Struct):
    """The single heartbeats that a hostile node has seen. In the simulator, it sees all that any node sends."""

    signatures: dict[int, dict[int, bytes]] = field(default_factory=dict)  # By epoch and index in its registry.

    def record_message(self, message: Message | None) -> None:
        if isinstance(message, Contribution) and message.topic.kind == Kind.HEARTBEAT and not message.level:
            self.signatures.setdefault(message.topic.epoch, {})[message.index] = message.aggregate.signature
            self.signatures.pop(message.topic.epoch - RECENT_EPOCH_COUNT, None)


class AttackPhase(Struct, frozen=True, forbid_unknown_fields=True):
    start_epoch: Annotated[int, Meta(ge=0)]
    behaviors: tuple[str, ...]


class AdversaryConfig(Struct, frozen=True, forbid_unknown_fields=True):
    behaviors: tuple[str, ...] = ("forge",)  # The node runs all of them.
    seed: int = 0  # Nodes with one seed forge the same bytes and are active in the same epochs.
    start_epoch: Annotated[int, Meta(ge=0)] = 1
    active_fraction: Annotated[float, Meta(ge=0, le=1)] = 1.0  # Share of the epochs in which the node deviates.
    colluder_names: Collection[str] = ()  # All hostile nodes.
    phases: tuple[AttackPhase, ...] = ()  # Each replaces `behaviors` from its start.
    heartbeats: HeartbeatLog = field(default_factory=HeartbeatLog)

    def list_all_behaviors(self) -> list[str]:
        return list(dict.fromkeys(itertools.chain(self.behaviors, *(phase.behaviors for phase in self.phases))))

    def list_active_behaviors(self, epoch: int) -> tuple[str, ...]:
        draw = draw_integer(ACTIVITY_RESOLUTION, "activity", self.seed, epoch) / ACTIVITY_RESOLUTION
        if epoch < self.start_epoch or draw >= self.active_fraction:
            return ()
        started = [phase for phase in self.phases if phase.start_epoch <= epoch]
        return max(started, key=lambda phase: phase.start_epoch).behaviors if started else self.behaviors
