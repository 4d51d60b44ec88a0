"""Tasks, sketches and merges. A merger gets each input from one scheduled source, or else from its group's mesh."""

from typing import TYPE_CHECKING, Final

from experiments.overlay.byte_table import MessageClass
from experiments.overlay.credit import ROUTINE
from experiments.overlay.model import items
from experiments.overlay.model.messages import Item
from experiments.overlay.model.port import BULK, CREDITED, INPUTS

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node

PIPELINE_DEPTH: Final = 3
REPAIR_SECONDS: Final = 3.5  # All three start when a merger holds half of its inputs.
ESCALATION_SECONDS: Final = 12.0
DEADLINE_SECONDS: Final = (16.0, 26.0)  # By stage.
INPUTS_CLASS: Final = int(MessageClass.INPUTS)


class EpochExchange:
    def __init__(self) -> None:
        self.is_task_started, self.is_trained, self.is_sketch_sent, self.is_output_sent = False, False, False, False
        self.has_timers, self.is_past_deadline, self.has_task_vote = False, False, False
        self.signed_mask, self.delivered_mask = 0, 0  # The second has the inputs that their sources have sent.
        self.repair_mask, self.is_receiving = 0, False


class Exchange:
    def __init__(self, node: "Node") -> None:
        self.node, self.world, self.index = node, node.world, node.host.index
        self._epochs: dict[int, EpochExchange] = {}
        self._idle_time = 0.0

    def start_task(self, epoch: int) -> None:
        """This node has computed the base. A slow member's backlog of earlier tasks is not modelled."""
        node = self.node
        if epoch < PIPELINE_DEPTH or node.host.is_hostile or self._get_state(epoch).is_task_started:
            return
        self._get_state(epoch).is_task_started = True
        now, task_seconds = self.world.clock.now, node.settings.task_seconds
        start_time = max(now, self._idle_time)
        self._idle_time = start_time + task_seconds * min(1.0, node.host.task_factor)
        node.start_timer(start_time - now + task_seconds * node.host.task_factor, self._finish_task, epoch)

    def advance_epoch(self, epoch: int) -> None:
        """Send whatever has become possible."""
        node, state = self.node, self._get_state(epoch)
        if epoch < node.epoch or epoch > node.epoch + max(2, node.settings.lead_epoch_count) or node.host.is_hostile:
            return
        if state.is_trained and not state.has_task_vote:
            state.has_task_vote = True
            if not node.broadcast.has_item(epoch, items.TASK_ATTESTATION):
                node.votes.cast_vote((epoch, items.TASK, 0))
        is_sketch_due = state.is_trained and epoch <= node.epoch + node.settings.lead_epoch_count
        if is_sketch_due and not state.is_sketch_sent and node.broadcast.has_item(epoch, items.TASK_ATTESTATION):
            state.is_sketch_sent = True
            self._send_outputs(epoch, 0)
        if self.is_merger(epoch):
            self._advance_merge(epoch, state)

    def get_repair_mask(self, epoch: int) -> int:
        return self._get_state(epoch).repair_mask << items.INPUT

    def record_delivery(self, epoch: int, bit: int) -> None:
        self._get_state(epoch).delivered_mask |= 1 << bit - items.INPUT

    def is_merger(self, epoch: int) -> bool:
        return self.world.get_era(epoch).is_merger[self.index]

    def _get_state(self, epoch: int) -> EpochExchange:
        if epoch not in self._epochs:
            self._epochs[epoch] = EpochExchange()
        return self._epochs[epoch]

    def _finish_task(self, epoch: int) -> None:
        self._get_state(epoch).is_trained = True
        self.advance_epoch(epoch)

    def _get_input_mask(self, epoch: int) -> int:
        return (self.node.broadcast.held.get(epoch, 0) & items.INPUT_MASK) >> items.INPUT

    def _count_inputs(self, epoch: int) -> int:
        return len(self.world.facts.list_producers(self.world.get_era(epoch).groups[self.index]))

    def _advance_merge(self, epoch: int, state: EpochExchange) -> None:
        node, facts, merge = self.node, self.world.facts, self.world.get_era(epoch).groups[self.index]
        mask, input_count, stage = self._get_input_mask(epoch), self._count_inputs(epoch), facts.get_merge_stage(merge)
        is_attested = node.broadcast.has_item(epoch, items.MERGE_ATTESTATION)
        if mask and not state.is_receiving:
            state.is_receiving = True
            self._repair_silent_sources(epoch)
        if not state.has_timers and (2 * mask.bit_count() >= input_count or is_attested):
            state.has_timers = True
            node.start_timer(REPAIR_SECONDS, self._repair_inputs, epoch, False)
            node.start_timer(ESCALATION_SECONDS, self._repair_inputs, epoch, True)
            node.start_timer(DEADLINE_SECONDS[stage], self._pass_deadline, epoch)
        if is_attested:
            attested_mask = self.world.attested_inputs[epoch, merge]
            if mask & attested_mask == attested_mask and not state.is_output_sent:
                state.is_output_sent = True
                if stage or facts.row_count == 1:
                    node.broadcast.add_item(epoch, items.DELTA + merge % facts.slice_count)
                else:
                    self._send_outputs(epoch, 1)
        elif mask != state.signed_mask and (mask.bit_count() == input_count or state.is_past_deadline):
            state.signed_mask = mask
            node.votes.cast_vote((epoch, items.MERGE, mask))

    def _pass_deadline(self, epoch: int) -> None:
        self._get_state(epoch).is_past_deadline = True
        self.advance_epoch(epoch)

    def _repair_silent_sources(self, epoch: int) -> None:
        """A source that sent neither of the two previous inputs is not awaited."""
        if self.node.settings.has_early_repair and epoch > max(PIPELINE_DEPTH, self.world.get_era(epoch).first_epoch):
            delivered_masks = [self._get_state(epoch - age).delivered_mask for age in (1, 2)]
            self._add_repairs(epoch, ~(delivered_masks[0] | delivered_masks[1]))

    def _add_repairs(self, epoch: int, mask: int) -> None:
        state = self._get_state(epoch)
        missing_mask = mask & ((1 << self._count_inputs(epoch)) - 1) & ~self._get_input_mask(epoch)
        if missing_mask & ~state.repair_mask or (missing_mask and epoch == self.node.epoch):
            state.repair_mask |= missing_mask
            self.node.broadcast.announce_missing_inputs(epoch, missing_mask << items.INPUT)

    def _repair_inputs(self, epoch: int, is_overdue: bool) -> None:
        node = self.node
        is_complete = self._get_input_mask(epoch).bit_count() == self._count_inputs(epoch)
        if is_complete or epoch < node.epoch or self._get_state(epoch).is_output_sent:
            return
        self._add_repairs(epoch, -1)
        if is_overdue and node.settings.has_escalation and not node.broadcast.has_item(epoch, items.MERGE_ATTESTATION):
            node.broadcast.request_announcements(True, epoch, 2)
            node.broadcast.draw_neighbor(True, epoch)
            node.start_timer(2.0, node.broadcast.announce_missing_inputs, epoch, self.get_repair_mask(epoch))
            node.start_timer(2 * ESCALATION_SECONDS, self._repair_inputs, epoch, True)

    def _send_outputs(self, epoch: int, stage: int) -> None:
        node, facts, era = self.node, self.world.facts, self.world.get_era(epoch)
        if not facts.row_count and era.is_relay[self.index]:
            for slice_index in range(facts.slice_count):
                node.broadcast.add_item(epoch, items.DELTA + era.groups[self.index] * facts.slice_count + slice_index)
        for input_edge in era.outbound_edges[self.index]:
            if facts.get_merge_stage(input_edge.merge) != stage:
                continue
            item = Item(epoch, items.INPUT + input_edge.input_index)
            if input_edge.merger == self.index:
                self.record_delivery(epoch, item.bit)
                node.broadcast.add_item(epoch, item.bit)
            else:
                edge = node.port.get_edge(self.world.hosts[input_edge.merger], INPUTS)
                node.port.send_message(
                    edge, item, facts.part_bytes[stage], INPUTS_CLASS, BULK, CREDITED, ROUTINE
                ).epoch = epoch
