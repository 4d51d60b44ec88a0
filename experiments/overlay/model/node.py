"""One process: connects the components, and starts and renews the traffic windows."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Final

from experiments.overlay.byte_table import MessageClass
from experiments.overlay.credit import DEFERRED, FINAL
from experiments.overlay.layout import PUBLIC
from experiments.overlay.model import items
from experiments.overlay.model.broadcast import Broadcast
from experiments.overlay.model.clock import Event
from experiments.overlay.model.consensus import Consensus
from experiments.overlay.model.era import Era
from experiments.overlay.model.exchange import PIPELINE_DEPTH, Exchange
from experiments.overlay.model.host import Host
from experiments.overlay.model.items import Topic
from experiments.overlay.model.messages import Attestation, Contact, Contribution, Item, Message, Status
from experiments.overlay.model.paths import Paths
from experiments.overlay.model.port import CREDITED, IDLE, INPUTS, OFFER, VOTES, Datagram, Edge, Port
from experiments.overlay.model.votes import Votes

if TYPE_CHECKING:
    from experiments.overlay.model.world import World

OVERDUE_SECONDS: Final = 28.0
DEGRADED_SECONDS: Final = 40.0  # After a longer window, the next one serves no newcomers.
FIRST_RENEWAL_PERIODS: Final = 3  # Of `pause_seconds`, without a commit certificate.
CATCH_UP_OVERHEAD_BYTES: Final = 130  # Per chunk: its request, its header, and a share of the newcomer's path.
CATCH_UP_CLASS: Final = int(MessageClass.CATCH_UP)


class Timer(Event):
    """It does not survive a restart."""

    def __init__(self, node: "Node", function: Callable[..., object], arguments: tuple[Any, ...]) -> None:
        self._node, self._function, self._arguments = node, function, arguments

    def run(self) -> None:
        if self._node.host.node is self._node:
            self._function(*self._arguments)


class Node:
    def __init__(self, world: "World", host: Host, epoch: int) -> None:
        self.world, self.host, self.settings = world, host, world.settings
        self.is_draining = host.is_hostile and world.settings.hostile == "drain"
        self.epoch = epoch  # In progress: the one after the latest commit certificate.
        self.window_time = world.clock.now
        self._renewal_count, self._era_count, self._is_degraded = 0, 0, False
        self.port: Port = Port(self)
        self.paths: Paths = Paths(self)
        self.broadcast: Broadcast = Broadcast(self)
        self.votes: Votes = Votes(self)
        self.exchange: Exchange = Exchange(self)
        self.consensus: Consensus = Consensus(self)

    def start(self) -> None:
        """The paths of the first era are open already."""
        self.paths.peers |= self.world.eras[0].peers[self.host.index]
        self._start_window(self.epoch)
        if self.host.reachability != PUBLIC:
            self.start_timer(self.world.draws.uniform(0, 22), self.paths.send_keepalives)
        if self.settings.catch_up_bytes_per_second and not self.host.is_hostile:
            self.start_timer(self.world.draws.uniform(0, 5), self._serve_newcomers)
        self.exchange.start_task(PIPELINE_DEPTH)

    def start_timer(self, delay_seconds: float, function: Callable[..., object], *arguments: Any) -> None:
        self.world.clock.schedule_event(delay_seconds, Timer(self, function, arguments))

    def record_refusal(self, message_class: int) -> None:
        if not self.host.is_hostile:
            self.world.refusals[MessageClass(message_class).name] += 1

    def is_overdue(self) -> bool:
        return self.world.clock.now >= self.window_time + OVERDUE_SECONDS

    def is_blocked_by(self, topic: Topic) -> bool:
        """Return whether the lack of the certificate of `topic` justifies a new path."""
        if topic[1] <= items.MERGE:
            return topic[0] <= self.epoch + 1
        return self.consensus.is_current(topic)

    def get_needed_mask(self, epoch: int) -> int:
        if epoch < self.epoch:
            mask = self.world.get_block(epoch, -1) if epoch > self.consensus.applied_epoch else 0
            return mask | (epoch >= self.epoch - 3) << items.ATTENDANCE
        if epoch > self.epoch + PIPELINE_DEPTH:
            return 1 << items.COMMIT_CERTIFICATE
        return ~items.INPUT_MASK | self.exchange.get_repair_mask(epoch)

    def handle_message(self, sender: Host, edge: Edge | None, message: Message) -> None:
        if isinstance(message, Status):
            self.broadcast.handle_status(sender, message)
        elif isinstance(message, Item) and edge is not None:
            if edge.channel == INPUTS:
                self.exchange.record_delivery(message.epoch, message.bit)
            self.broadcast.handle_delivery(edge, message)
        elif isinstance(message, Contribution):
            self.votes.handle_contribution(edge, message)
        elif isinstance(message, Attestation):
            self.votes.handle_attestation(message)
        elif isinstance(message, Contact):
            self.paths.handle_contact(sender, message)

    def handle_item(self, epoch: int, bit: int) -> None:
        if bit == items.COMMIT_CERTIFICATE and epoch >= self.epoch:
            self._is_degraded = self.world.clock.now > self.window_time + DEGRADED_SECONDS
            self.close_window()
            self._start_window(epoch + 1)
        elif bit >= items.PROGRESS:
            topic, signers = self.world.progress_reports[epoch][bit - items.PROGRESS]
            self.votes.handle_progress(topic, signers)
            self.consensus.extend_view(topic)
        elif bit == items.ATTENDANCE:
            self.votes.handle_attendance(epoch)
        elif items.TASK_ATTESTATION <= bit < items.DELTA:
            self.exchange.advance_epoch(epoch)
        else:
            if items.DELTA <= bit < items.ATTENDANCE:
                self.consensus.handle_delta_part(epoch)
            if epoch <= self.epoch:
                self.consensus.advance_views()

    def close_window(self) -> None:
        self.host.close_window(self.epoch, self.world.clock.now - self.window_time, self._renewal_count)

    def _start_window(self, epoch: int) -> None:
        previous_epoch, self.epoch, self.window_time, self._renewal_count = self.epoch, epoch, self.world.clock.now, 0
        for era in self.world.eras[self._era_count :]:
            if era.first_epoch <= epoch + PIPELINE_DEPTH:
                self._era_count += 1
                self._add_era_edges(era)
        self._renew_credit()
        self.broadcast.start_window()
        self.votes.start_window()
        self.paths.open_next_era()
        self.consensus.start_epoch(previous_epoch)
        for later_epoch in range(epoch, epoch + PIPELINE_DEPTH + 1):
            self.exchange.advance_epoch(later_epoch)
        self.start_timer(OVERDUE_SECONDS, self._escalate, epoch, 0)
        self.start_timer(FIRST_RENEWAL_PERIODS * self.world.facts.pause_seconds, self._renew_window, epoch)

    def _add_era_edges(self, era: Era) -> None:
        world, index = self.world, self.host.index
        for peer in sorted(era.layout.neighbors[index], key=lambda peer: -world.members[peer].weight):
            self.broadcast.add_neighbor(world.hosts[peer], era.first_epoch, era.last_epoch)
        for vote_range in era.aggregated_ranges[index]:
            for child in era.layout.list_children(vote_range):
                self.votes.add_child(
                    vote_range, None if child == index else self.port.get_edge(world.hosts[child], VOTES)
                )
        self.votes.join_range(era.layout.cells[index], True)
        for input_edge in era.inbound_edges[index]:
            if input_edge.source != index:
                allowance = world.table.get_input_allowance(world.facts.get_merge_stage(input_edge.merge), 1)
                edge = self.port.get_edge(world.hosts[input_edge.source], INPUTS)
                self.port.set_allowance(edge, allowance, era.last_epoch)
        for input_edge in era.outbound_edges[index]:
            if input_edge.merger != index:
                self.port.get_edge(world.hosts[input_edge.merger], INPUTS).last_epoch = era.last_epoch

    def _renew_credit(self) -> None:
        """Grants on the mesh travel with its statuses, and those on the vote tree are heartbeats."""
        self.port.start_window(self.world.get_era(self.epoch).roles[self.host.index], self._renewal_count > 0)
        for edge in self.port.edges.values():
            if edge.channel == INPUTS and edge.credit.has_unsent_grant:
                self.start_timer(2.0, self.port.send_grant, edge, OFFER)
            for _ in range(20 if self.is_draining and edge.channel != INPUTS else 0):
                self.port.send_message(
                    edge, Message(), 140, edge.credit.message_class, OFFER, CREDITED, FINAL
                ).epoch = self.epoch

    def _renew_window(self, epoch: int) -> None:
        """Availability outranks the cap: a stalled node spends one more allowance in each period of a pause."""
        if epoch == self.epoch:
            self._renewal_count += 1
            self._renew_credit()
            self.start_timer(self.world.facts.pause_seconds, self._renew_window, epoch)

    def _escalate(self, epoch: int, attempt: int) -> None:
        """A lost announcement is the usual cause, so only later attempts draw a neighbor."""
        if epoch != self.epoch or not self.settings.has_escalation or self.host.is_hostile:
            return
        is_isolated = self.broadcast.is_isolated()
        self.broadcast.request_announcements(False, epoch, 4 if is_isolated else 2)
        if is_isolated or (attempt >= 3 and attempt % 2):
            self.broadcast.draw_neighbor(False, epoch)
        seconds = min(12 * 1.5**attempt, self.world.facts.pause_seconds)
        self.start_timer(seconds, self._escalate, epoch, attempt + 1)

    def _serve_newcomers(self) -> None:
        """Relays that do not merge serve the most, and overdue ones nothing. Newcomers are not simulated."""
        chunk_bytes, era = self.settings.datagram_bytes - CATCH_UP_OVERHEAD_BYTES, self.world.get_era(self.epoch)
        share = min(1.2, self.host.weight) * (1.0 if era.is_merger[self.host.index] else 2.2)
        self.start_timer(chunk_bytes / (self.settings.catch_up_bytes_per_second * share), self._serve_newcomers)
        is_due = era.is_relay[self.host.index] and not (self.is_overdue() or self._is_degraded)
        if is_due and self.port.count_queued_bytes(IDLE) < 3 * chunk_bytes:
            datagram = Datagram(None, None, self.settings.datagram_bytes, CATCH_UP_CLASS, IDLE)
            datagram.urgency = DEFERRED
            self.port.enqueue(datagram)
