"""The one broadcast: neighbors announce masks of items, and a node requests each item from one of them."""

from typing import TYPE_CHECKING, Final

from experiments.overlay.byte_table import NO_ALLOWANCE, MessageClass
from experiments.overlay.credit import EARLY_UPLOAD, FINAL, REPAIR, ROUTINE, UPLOAD, VIEW
from experiments.overlay.facts import HEADER_BYTES, OPERATION_ID_BYTES, STATUS_BYTES
from experiments.overlay.model import items
from experiments.overlay.model.host import Host
from experiments.overlay.model.items import list_bits
from experiments.overlay.model.messages import Item, Status
from experiments.overlay.model.port import (
    BULK,
    BULK_OFFER,
    CONTROL,
    CREDITED,
    MESH,
    OFFER,
    PUSH,
    REQUESTED,
    STATUS_CLASS,
    UNSOLICITED,
    Datagram,
    Edge,
)

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node

RETAINED_EPOCH_COUNT: Final = 6
DRAWN_EPOCH_COUNT: Final = 8  # The lifetime of a drawn neighbor. Each node draws one in that many epochs.
MAX_DRAWN_COUNT: Final = 5
MAX_MISS_COUNT: Final = 2
MIN_LIVE_NEIGHBOR_COUNT: Final = 3
PUSH_WAIT_SECONDS: Final = 0.7
SUSPECT_WAIT_SECONDS: Final = 3.0  # For another holder, if the announcer has missed a request and delivered nothing.
OPERATION_DELAY_SECONDS: Final = 6.0
SLOW_WEIGHT: Final = 0.65
NO_PRIORITY: Final = 9
RELAY_CLASS: Final = int(MessageClass.RELAY)
UPLOADS_CLASS: Final = int(MessageClass.UPLOADS)


class Neighbor:
    def __init__(self, edge: Edge, first_epoch: int) -> None:
        self.edge, self.first_epoch = edge, first_epoch
        self.held: dict[int, int] = {}  # By epoch: its items, as far as this node knows.
        self.offered: dict[int, int] = {}  # The part of those that this node may request.
        self.announced: dict[int, int] = {}
        self.served: dict[int, int] = {}
        self.missing_inputs: dict[int, int] = {}
        self.status = Status()
        self.queued_priority = NO_PRIORITY
        self.miss_count, self.bulk_request_count = 0, 0
        self.has_delivered = False  # One that only misses requests is offered nothing but commit certificates.


class StatusDatagram(Datagram):
    """All announcements, requests and refusals that wait for one neighbor leave together.

    One that announces or requests a commit certificate needs no credit, since that starts the next window.
    """

    def __init__(self, broadcast: "Broadcast", neighbor: Neighbor, priority: int) -> None:
        super().__init__(neighbor.edge.peer, None, HEADER_BYTES, STATUS_CLASS, priority)
        self._broadcast, self._neighbor, self.edge, self.cover = broadcast, neighbor, neighbor.edge, CREDITED

    def prepare(self) -> bool:
        neighbor, status = self._neighbor, self._neighbor.status
        if neighbor.queued_priority != self.priority:
            return False
        status.masks, byte_count = self._broadcast.list_offers(neighbor)
        self.message, self.byte_count = (
            status,
            HEADER_BYTES + byte_count + 2 * len(status.requests + status.refusals + status.missing_inputs),
        )
        if self.byte_count == HEADER_BYTES and not status.needs_masks:
            neighbor.queued_priority = NO_PRIORITY
            return False
        broadcast, urgencies = self._broadcast, [REPAIR if status.needs_masks or status.refusals else ROUTINE]
        for epoch, bit in status.requests:
            urgencies.append(broadcast.get_urgency(epoch, 1 << bit))
        for epoch, mask in status.masks:
            urgencies.append(
                broadcast.get_urgency(epoch, mask & ~neighbor.announced.get(epoch, 0) & ~neighbor.held.get(epoch, 0))
            )
        self.urgency, self.cover, self.message_class = min(urgencies), CREDITED, STATUS_CLASS
        if self.urgency == FINAL and not broadcast.port.can_send(neighbor.edge, STATUS_CLASS, self.byte_count, VIEW):
            self.cover = UNSOLICITED
            if any(bit == items.COMMIT_CERTIFICATE for _, bit in status.requests):
                self.message_class = int(MessageClass.COMMIT)
        return True

    def record_drop(self) -> None:
        self._neighbor.queued_priority = NO_PRIORITY

    def record_departure(self) -> None:
        neighbor = self._neighbor
        for epoch, mask in neighbor.status.masks:
            neighbor.announced[epoch] = mask
        neighbor.status, neighbor.queued_priority = Status(), NO_PRIORITY
        if self.priority == OFFER and self.urgency <= VIEW:
            self._broadcast.hold_bulk_data()


class Broadcast:
    def __init__(self, node: "Node") -> None:
        self.node, self.port, self.world = node, node.port, node.world
        self.held: dict[int, int] = {}  # By epoch.
        self.neighbors: dict[int, Neighbor] = {}
        self._offerable: dict[int, int] = {}
        self._pending: dict[int, int] = {}  # Requested, or awaited from the push parent.
        self._requests: dict[int, Neighbor] = {}
        self._push_parent: Edge | None = None
        self._draw_count = 0
        self._is_flush_scheduled = False

    def has_item(self, epoch: int, bit: int) -> bool:
        return bool(self.held.get(epoch, 0) >> bit & 1)

    def get_urgency(self, epoch: int, mask: int) -> int:
        """Return that of announcing or downloading the most urgent item in `mask`."""
        if mask >> items.COMMIT_CERTIFICATE & 1:
            return FINAL
        if mask & items.CONSENSUS_MASK and epoch >= self.node.epoch:
            return VIEW
        return REPAIR if epoch <= self.node.epoch else ROUTINE

    def add_neighbor(self, peer: Host, first_epoch: int, last_epoch: int) -> Neighbor:
        edge = self.port.get_edge(peer, MESH)
        self.port.set_allowance(edge, self.world.table.get_mesh_allowance(), last_epoch)
        neighbor = self.neighbors.setdefault(peer.index, Neighbor(edge, first_epoch))
        neighbor.first_epoch = min(neighbor.first_epoch, first_epoch)
        return neighbor

    def add_drawn_neighbor(self, edge: Edge) -> None:
        """It replaces the least recently heard of the drawn neighbors, if those are too many."""
        drawn = [(item.edge.heard_time, index) for index, item in self.neighbors.items() if item.first_epoch == 0]
        if len(drawn) >= MAX_DRAWN_COUNT and edge.peer.index not in self.neighbors:
            self.port.close_edge(self.neighbors.pop(min(drawn)[1]).edge)
        neighbor = self.add_neighbor(edge.peer, 0, self.node.epoch + DRAWN_EPOCH_COUNT)
        self.port.counter.try_grant(edge.credit, edge.credit.allowance.standing_bytes, REPAIR)
        self.node.start_timer(0.5, self._queue_status, neighbor, OFFER)

    def draw_neighbor(self, is_in_group: bool, epoch: int) -> None:
        node, layout = self.node, self.world.get_era(epoch).layout
        self._draw_count += 1
        peer = layout.draw_neighbor(node.host.index, f"{node.epoch} {self._draw_count}".encode(), is_in_group)
        if peer != node.host.index and peer not in self.neighbors:
            node.paths.send_contact(self.world.hosts[peer], MESH, None)

    def is_isolated(self) -> bool:
        heard_time = self.node.window_time - 15
        neighbors = self.neighbors.values()
        live_count = sum(item.edge.heard_time > heard_time and item.miss_count == 0 for item in neighbors)
        return live_count < MIN_LIVE_NEIGHBOR_COUNT

    def start_window(self) -> None:
        node, self._draw_count = self.node, 0
        for epoch in [epoch for epoch in self._offerable if epoch < node.epoch - RETAINED_EPOCH_COUNT]:
            del self._offerable[epoch]
        self.neighbors = {key: item for key, item in self.neighbors.items() if item.edge.last_epoch >= node.epoch - 1}
        neighbors = [item for item in self.neighbors.values() if item.edge.last_epoch >= node.epoch]
        heard_time = self.world.clock.now - 60
        is_isolated = node.epoch > 1 and self.is_isolated()
        if node.settings.has_escalation and (is_isolated or (node.epoch + node.host.index) % DRAWN_EPOCH_COUNT == 0):
            node.start_timer(self.world.draws.uniform(3, 10), self.draw_neighbor, False, node.epoch)
        for neighbor in neighbors:
            self._request_items(neighbor)
            if neighbor.edge.heard_time > heard_time:
                self._queue_status(neighbor, BULK_OFFER)
        if self._push_parent is not None and self._push_parent.credit.has_unsent_grant:
            self.port.send_grant(self._push_parent, OFFER)

    def request_announcements(self, is_in_group: bool, epoch: int, neighbor_count: int) -> None:
        """This node is overdue. It gives each neighbor that missed a request one more."""
        groups = self.world.get_era(epoch).layout.group_indices
        group = groups[self.node.host.index]
        neighbors = [item for index, item in self.neighbors.items() if not is_in_group or groups[index] == group]
        for neighbor in neighbors:
            if neighbor.has_delivered or self.is_isolated():
                neighbor.edge.credit.allowance = self.world.table.get_mesh_allowance()
                neighbor.miss_count = min(neighbor.miss_count, MAX_MISS_COUNT - 1)
                self._request_items(neighbor)
        for neighbor in self.world.draws.sample(neighbors, min(neighbor_count, len(neighbors))):
            neighbor.status.needs_masks = True
            self._queue_status(neighbor, OFFER)

    def announce_missing_inputs(self, epoch: int, mask: int) -> None:
        """The group's other mergers then announce those of `mask` that they hold."""
        era = self.world.get_era(epoch)
        for index, neighbor in self.neighbors.items():
            if era.groups[index] == era.groups[self.node.host.index] and era.is_merger[index]:
                neighbor.status.missing_inputs.append((epoch, mask))
                self._queue_status(neighbor, OFFER)
                self._request_items(neighbor)

    def hold_bulk_data(self) -> None:
        """Requests follow an announcement, and would otherwise wait for a whole bulk datagram."""
        self.port.hold_time = self.world.clock.now + self.node.settings.hold_seconds

    def add_item(self, epoch: int, bit: int, is_origin: bool = False) -> None:
        node = self.node
        if self.has_item(epoch, bit):
            return
        self.held[epoch] = self.held.get(epoch, 0) | 1 << bit
        self.world.record_item(node.host, epoch, bit)
        if items.PREPARE_CERTIFICATE <= bit <= items.COMMIT_CERTIFICATE and not node.host.is_hostile:
            self._push_certificate(epoch, bit)
        if bit == items.PROPOSAL:
            self._push_template(epoch)
        is_slow = node.host.weight < SLOW_WEIGHT and not is_origin and node.settings.slow_delay_seconds > 0
        if is_slow and bit <= items.COMMIT_CERTIFICATE:
            node.start_timer(node.settings.slow_delay_seconds, self._announce_item, epoch, bit)
        else:
            self._announce_item(epoch, bit)
        node.handle_item(epoch, bit)

    def list_offers(self, neighbor: Neighbor) -> tuple[list[tuple[int, int]], int]:
        """Return the masks that have news for `neighbor`, and their size."""
        masks, byte_count = [], 0
        for epoch, offerable in self._offerable.items():
            held, announced = neighbor.held.get(epoch, 0), neighbor.announced.get(epoch, 0)
            if not offerable & ~(announced | held):
                continue
            mask = offerable & self._get_scope(neighbor, epoch)
            news = mask & ~(announced | held)
            if news & items.BLOCK_DATA_MASK and not self._may_upload(epoch):
                mask &= ~items.BLOCK_DATA_MASK | announced
                news &= ~items.BLOCK_DATA_MASK
            if news:
                masks.append((epoch, mask))
                byte_count += 4 + OPERATION_ID_BYTES * (news & items.OPERATION_MASK).bit_count()
        return masks, byte_count

    def handle_status(self, sender: Host, status: Status) -> None:
        neighbor = self.neighbors.get(sender.index)
        if neighbor is None:
            return
        for epoch, mask in status.masks:
            if self.node.is_draining:
                neighbor.status.requests += [(epoch, bit) for bit in list_bits(mask & ~neighbor.held.get(epoch, 0))]
                self._queue_status(neighbor, CONTROL)
            neighbor.held[epoch] = neighbor.held.get(epoch, 0) | mask
            neighbor.offered[epoch] = mask

        for epoch, mask in status.missing_inputs:
            neighbor.missing_inputs[epoch] = mask
            self._queue_status(neighbor, OFFER)
        if status.needs_masks:
            neighbor.announced.clear()
            neighbor.served.clear()
            self._queue_status(neighbor, OFFER)
        for epoch, bit in status.refusals:
            self._end_request(epoch, bit, neighbor, True)
        for epoch, bit in status.requests if not self.node.host.is_hostile else ():
            self._serve_item(neighbor, epoch, bit)
        if status.masks:
            self._request_items(neighbor)

    def handle_delivery(self, edge: Edge, item: Item) -> None:
        epoch, bit, neighbor = item.epoch, item.bit, self.neighbors.get(edge.peer.index)
        if neighbor is not None:
            neighbor.held[epoch], neighbor.miss_count = neighbor.held.get(epoch, 0) | 1 << bit, 0
            neighbor.has_delivered = True
        is_new = not self.has_item(epoch, bit)
        if edge.channel == MESH and neighbor is not None:
            self._close_request(epoch, bit, neighbor, False)
            if is_new and bit == items.COMMIT_CERTIFICATE and self.node.settings.has_push:
                self._subscribe(edge.peer)
        self.world.duplicate_count += not is_new
        self.add_item(epoch, bit)
        if neighbor is not None:
            self._request_items(neighbor)

    def _get_upload_urgency(self, epoch: int, bit: int) -> int:
        """The reserve for failed views pays for two copies of each proposal and certificate."""
        if bit <= items.COMMIT_CERTIFICATE:
            served_count = sum([item.served.get(epoch, 0) >> bit & 1 for item in self.neighbors.values()])
            return VIEW if served_count < 2 else REPAIR
        if not items.is_bulk(bit):
            return REPAIR
        if bit < items.DELTA:
            return self.get_urgency(epoch, 1 << bit)
        return EARLY_UPLOAD if epoch > self.node.epoch else REPAIR if self.node.is_overdue() else UPLOAD

    def _may_upload(self, epoch: int) -> bool:
        """An aggregator above the cells keeps its link free for votes, except for the data of finalized epochs."""
        node = self.node
        if (
            epoch >= node.epoch
            and not self.world.get_era(node.epoch).is_relay[node.host.index]
            and not node.is_overdue()
        ):
            return False
        return self.port.counter.has_room(
            UPLOADS_CLASS, self.world.part_bytes, self._get_upload_urgency(epoch, items.DELTA)
        )

    def _get_scope(self, neighbor: Neighbor, epoch: int) -> int:
        if not neighbor.first_epoch <= epoch <= neighbor.edge.last_epoch:
            return 0
        if neighbor.miss_count >= MAX_MISS_COUNT and not neighbor.has_delivered:
            return 1 << items.COMMIT_CERTIFICATE
        era, index, peer = self.world.get_era(epoch), self.node.host.index, neighbor.edge.peer.index
        if era.groups[index] != era.groups[peer] or epoch < self.node.epoch:
            return items.GLOBAL_MASK
        return ~items.INPUT_MASK | neighbor.missing_inputs.get(epoch, 0)

    def _announce_item(self, epoch: int, bit: int) -> None:
        self._offerable[epoch] = self._offerable.get(epoch, 0) | 1 << bit
        if items.ATTENDANCE <= bit < items.PROGRESS:
            if not self._is_flush_scheduled:
                self._is_flush_scheduled = True
                self.node.start_timer(OPERATION_DELAY_SECONDS, self._flush_announcements)
            return
        for neighbor in self.neighbors.values():
            is_news = not neighbor.held.get(epoch, 0) >> bit & 1
            if is_news and self._get_scope(neighbor, epoch) >> bit & 1:
                self._queue_status(neighbor, BULK_OFFER if bit >= items.DELTA and items.is_bulk(bit) else OFFER)

    def _flush_announcements(self) -> None:
        """Operations are announced with other items, or at most this late."""
        self._is_flush_scheduled = False
        for neighbor in self.neighbors.values():
            self._queue_status(neighbor, BULK_OFFER)

    def _queue_status(self, neighbor: Neighbor, priority: int) -> None:
        if priority < neighbor.queued_priority or neighbor.edge.blocked:
            neighbor.queued_priority, neighbor.edge.blocked = min(priority, neighbor.queued_priority), []
            self.port.enqueue(StatusDatagram(self, neighbor, neighbor.queued_priority))

    def _subscribe(self, peer: Host) -> None:
        """Credit on the push channel is the subscription."""
        if self._push_parent is not None:
            self._push_parent.credit.allowance = NO_ALLOWANCE
        self._push_parent = self.port.get_edge(peer, PUSH)
        self.port.set_allowance(self._push_parent, self.world.table.get_push_allowance(), 10**6)

    def _push_certificate(self, epoch: int, bit: int) -> None:
        byte_count, port = self.world.facts.certificate_bytes, self.port
        for index, neighbor in self.neighbors.items():
            edge = port.edges.get(4 * index + PUSH)
            if edge is None or edge.credit.available_bytes < byte_count:
                continue
            is_busy = port.count_queued_bytes(CONTROL) > self.node.host.rate
            if (
                is_busy
                or neighbor.held.get(epoch, 0) >> bit & 1
                or not port.counter.has_room(RELAY_CLASS, byte_count, REPAIR)
            ):
                edge.credit.release_credit()
                port.send_grant(edge, OFFER)
            else:
                port.send_message(edge, Item(epoch, bit), byte_count, RELAY_CLASS, CONTROL, CREDITED, REPAIR).epoch = (
                    epoch + 1
                )
                neighbor.announced[epoch] = neighbor.announced.get(epoch, 0) | 1 << bit

    def _push_template(self, epoch: int) -> None:
        """It is hardly larger than an announcement and a request, so the fastest neighbors get it on mesh credit."""
        node, byte_count = self.node, self.world.get_item_bytes(self.node.host, epoch, items.PROPOSAL)
        neighbors = [
            item
            for item in self.neighbors.values()
            if not item.held.get(epoch, 0) & 1
            and item.edge.heard_time > self.world.clock.now - 20
            and self.port.can_send(item.edge, RELAY_CLASS, byte_count + 2 * STATUS_BYTES, ROUTINE)
        ]
        push_count = round(node.settings.template_push_count * min(1.5, node.host.weight)) * (not node.host.is_hostile)
        for neighbor in neighbors[:push_count]:
            item = Item(epoch, items.PROPOSAL)
            self.port.send_message(neighbor.edge, item, byte_count, RELAY_CLASS, CONTROL, CREDITED, ROUTINE)
            neighbor.announced[epoch] = neighbor.announced.get(epoch, 0) | 1

    def _serve_item(self, neighbor: Neighbor, epoch: int, bit: int) -> None:
        """A neighbor gets each item once, unless it is overdue. A busy node refuses, and offers it again when idle."""
        port, is_urgent = self.port, not items.is_bulk(bit)
        if (neighbor.served.get(epoch, 0) | neighbor.held.get(epoch, 0)) >> bit & 1 or not self.has_item(epoch, bit):
            return
        byte_count = self.world.get_item_bytes(self.node.host, epoch, bit)
        priority, message_class = (CONTROL, RELAY_CLASS) if is_urgent else (BULK, UPLOADS_CLASS)
        queued_bytes = port.count_queued_bytes(priority)
        is_idle = queued_bytes <= self.node.host.rate * (0.8 if is_urgent else 2.0)
        urgency = self._get_upload_urgency(epoch, bit)
        if is_idle and port.counter.has_room(message_class, queued_bytes + byte_count, urgency):
            neighbor.served[epoch] = neighbor.served.get(epoch, 0) | 1 << bit
            port.send_message(neighbor.edge, Item(epoch, bit), byte_count, message_class, priority, REQUESTED, urgency)
            return
        neighbor.status.refusals.append((epoch, bit))
        self._queue_status(neighbor, CONTROL)
        if is_idle:
            self.node.record_refusal(message_class)
        self.node.start_timer(12.0 if is_idle else 3.0, self._repeat_offer, neighbor, epoch, bit)

    def _repeat_offer(self, neighbor: Neighbor, epoch: int, bit: int) -> None:
        neighbor.announced[epoch] = neighbor.announced.get(epoch, 0) & ~(1 << bit)
        self._queue_status(neighbor, BULK_OFFER)

    def _request_items(self, neighbor: Neighbor) -> None:
        node = self.node
        if neighbor.miss_count >= MAX_MISS_COUNT:
            return
        for epoch in sorted(neighbor.offered):
            mask = neighbor.offered[epoch]
            mask &= ~self.held.get(epoch, 0)
            if not mask:
                del neighbor.offered[epoch]
                continue
            bits = list_bits(mask & node.get_needed_mask(epoch))
            if mask & items.BLOCK_DATA_MASK:
                self.world.draws.shuffle(bits)
            for bit in bits:
                self._request_item(neighbor, epoch, bit, True)

    def _request_item(self, neighbor: Neighbor, epoch: int, bit: int, may_await_push: bool) -> None:
        node, parent = self.node, self._push_parent
        is_part = items.INPUT <= bit < items.ATTENDANCE
        is_unproven = not neighbor.has_delivered and neighbor in self._requests.values()
        if is_unproven or (is_part and neighbor.bulk_request_count) or (self._pending.get(epoch, 0) >> bit & 1):
            return
        byte_count = self.world.get_item_bytes(node.host, epoch, bit)
        is_certificate = items.PREPARE_CERTIFICATE <= bit <= items.COMMIT_CERTIFICATE
        is_subscribed = parent is not None and parent.credit.outstanding_bytes >= byte_count
        is_suspect = neighbor.miss_count > 0 and not neighbor.has_delivered
        if may_await_push and ((is_certificate and is_subscribed) or is_suspect):
            self._pending[epoch] = self._pending.get(epoch, 0) | 1 << bit
            node.start_timer(
                SUSPECT_WAIT_SECONDS if is_suspect else PUSH_WAIT_SECONDS, self._request_from_best_holder, epoch, bit
            )
            return
        message_class = self._get_download_class(bit)
        counter, urgency = self.port.counter, self.get_urgency(epoch, 1 << bit)
        missing_count = (self.world.get_delta_mask(node.epoch) & ~self.held.get(node.epoch, 0)).bit_count()
        reserved_bytes = missing_count * self.world.part_bytes * (bit >= items.DELTA)
        has_room = urgency < ROUTINE or counter.has_room(message_class, byte_count + reserved_bytes, urgency)
        if not (has_room and counter.try_request(1024 * epoch + bit, message_class, byte_count, urgency)):
            node.record_refusal(message_class)
            return
        self._pending[epoch] = self._pending.get(epoch, 0) | 1 << bit
        self._requests[1024 * epoch + bit] = neighbor
        neighbor.bulk_request_count += is_part
        neighbor.status.requests.append((epoch, bit))
        self._queue_status(neighbor, CONTROL)
        node.start_timer(6.0 if items.is_bulk(bit) else 2.5, self._end_request, epoch, bit, neighbor, False)

    def _get_download_class(self, bit: int) -> int:
        if bit <= items.COMMIT_CERTIFICATE:
            return int(MessageClass.COMMIT if bit == items.COMMIT_CERTIFICATE else MessageClass.CONSENSUS)
        return int(MessageClass.INPUTS if items.INPUT <= bit < items.DELTA else MessageClass.BLOCK_DATA)

    def _close_request(self, epoch: int, bit: int, neighbor: Neighbor, is_refused: bool) -> bool:
        if self._requests.get(1024 * epoch + bit) is not neighbor:
            return False
        del self._requests[1024 * epoch + bit]
        self.port.counter.end_request(1024 * epoch + bit, is_refused)
        self._pending[epoch] &= ~(1 << bit)
        neighbor.bulk_request_count -= items.INPUT <= bit < items.ATTENDANCE
        return True

    def _end_request(self, epoch: int, bit: int, neighbor: Neighbor, is_refused: bool) -> None:
        if self._requests.get(1024 * epoch + bit) is neighbor and (epoch, bit) in neighbor.status.requests:
            neighbor.status.requests.remove((epoch, bit))  # It has not left, so no reply can come.
            is_refused = True
        if self._close_request(epoch, bit, neighbor, is_refused):
            neighbor.miss_count += not is_refused
            if neighbor.miss_count >= MAX_MISS_COUNT and not neighbor.has_delivered and not self.is_isolated():
                neighbor.edge.credit.allowance = NO_ALLOWANCE
            neighbor.offered[epoch] = neighbor.offered.get(epoch, 0) & ~(1 << bit)
            self._request_from_best_holder(epoch, bit)
            self._request_items(neighbor)

    def _request_from_best_holder(self, epoch: int, bit: int) -> None:
        self._pending[epoch] &= ~(1 << bit)
        if self.has_item(epoch, bit):
            return
        holders = [
            (neighbor.miss_count, -self.world.members[index].weight, index)
            for index, neighbor in self.neighbors.items()
            if neighbor.offered.get(epoch, 0) >> bit & 1 and neighbor.miss_count < MAX_MISS_COUNT
        ]
        for _, _, index in sorted(holders):
            self._request_item(self.neighbors[index], epoch, bit, False)
