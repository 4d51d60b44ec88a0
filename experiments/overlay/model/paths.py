"""First contacts, keepalives, and the gradual opening of the next era's paths."""

from typing import TYPE_CHECKING, Final

from experiments.overlay.byte_table import NEW_PATH_BYTES, MessageClass
from experiments.overlay.credit import REPAIR, ROUTINE, VIEW
from experiments.overlay.facts import CONTACT_BYTES, INTRODUCER_COUNT, KEEPALIVE_BYTES, PATH_BYTES, VOTE_BYTES
from experiments.overlay.layout import PUBLIC, VoteRange, can_connect
from experiments.overlay.model.host import Host
from experiments.overlay.model.messages import Contact
from experiments.overlay.model.port import CONTROL, MESH, OFFER, REQUESTED, UNSOLICITED, VOTES, Datagram

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node

KEEPALIVE_SECONDS: Final = 22.0
PATH_ONLY: Final = -1  # In place of a channel.
LOOKUP: Final = 0  # The steps of a contact.
CONNECT: Final = 1
ACCEPT: Final = 2
CONFIRM: Final = 3
PATHS_CLASS: Final = int(MessageClass.PATHS)


def get_urgency(channel: int) -> int:
    return ROUTINE if channel == PATH_ONLY else VIEW if channel == VOTES else REPAIR


class Paths:
    def __init__(self, node: "Node") -> None:
        self.node, self.host = node, node.host
        self.peers: set[int] = set()
        self._accept_times: dict[tuple[int, int, VoteRange | None], float] = {}

    def send_contact(self, target: Host, channel: int, vote_range: VoteRange | None) -> bool:
        """The sender pays for its lookups, and for the replies. Return whether the window had room for that."""
        node, has_path = self.node, target.index in self.peers
        members = node.world.members
        if not can_connect(members[self.host.index], members[target.index]):
            return True
        if not node.port.counter.try_charge(
            PATHS_CLASS, 3 * CONTACT_BYTES if has_path else NEW_PATH_BYTES, get_urgency(channel)
        ):
            node.record_refusal(PATHS_CLASS)
            return False
        node.world.contact_counts[channel] += 1
        if has_path or target.reachability == PUBLIC:
            self._send_step(target, Contact(self.host.index, target.index, channel, vote_range, CONNECT), CONTACT_BYTES)
        for introducer in () if has_path else target.introducers:
            step = CONNECT if introducer is self.host else LOOKUP
            contact = Contact(self.host.index, target.index, channel, vote_range, step)
            self._send_step(target if introducer is self.host else introducer, contact, CONTACT_BYTES)
        return True

    def handle_contact(self, sender: Host, contact: Contact) -> None:
        node, hosts = self.node, self.node.world.hosts
        reply = Contact(contact.origin, contact.target, contact.channel, contact.vote_range, contact.step + 1)
        if contact.step == LOOKUP:
            if not self.host.is_hostile and node.port.counter.try_charge(
                PATHS_CLASS, CONTACT_BYTES, get_urgency(contact.channel)
            ):
                self._send_step(hosts[contact.target], reply, CONTACT_BYTES)
        elif contact.step == CONNECT:
            key, origin = (contact.origin, contact.channel, contact.vote_range), hosts[contact.origin]
            byte_count = CONTACT_BYTES if sender is origin and origin.index in self.peers else PATH_BYTES
            if node.world.clock.now < self._accept_times.get(key, -10.0) + 2:
                return
            if not node.port.counter.try_charge(PATHS_CLASS, 2 * byte_count, get_urgency(contact.channel)):
                node.record_refusal(PATHS_CLASS)
                return
            self._accept_times[key] = node.world.clock.now
            self._open_edge(origin, reply, byte_count)
        elif contact.step == ACCEPT:
            self._open_edge(sender, reply, CONTACT_BYTES if sender.index in self.peers else PATH_BYTES)

    def send_keepalives(self) -> None:
        """They expire after the sender's own router, so the peer pays nothing."""
        node = self.node
        node.start_timer(KEEPALIVE_SECONDS, self.send_keepalives)
        due_time = node.world.clock.now - KEEPALIVE_SECONDS
        edges = node.port.edges.values()
        peers = {edge.peer.index for edge in edges if edge.last_epoch >= node.epoch}
        peers |= node.world.get_era(node.epoch + 1000).peers[self.host.index] & self.peers
        peers -= {edge.peer.index for edge in edges if edge.sent_time > due_time}
        for _ in range(len(peers) + INTRODUCER_COUNT):
            datagram = Datagram(None, None, KEEPALIVE_BYTES, PATHS_CLASS, OFFER)
            datagram.urgency = REPAIR
            node.port.enqueue(datagram)

    def open_next_era(self) -> None:
        """Each path has a window before the era's first exchange. Later windows retry it from alternating ends."""
        node, settings, index = self.node, self.node.settings, self.host.index
        first_epoch = settings.era_epoch - 3 - settings.opening_epoch_count
        if not (settings.era_epoch and first_epoch <= node.epoch <= settings.era_epoch):
            return
        for peer in sorted(node.world.eras[-1].peers[index] - self.peers):
            age = node.epoch - first_epoch - (index + peer) % settings.opening_epoch_count
            is_initiator = (index < peer) == ((index // 2 + peer // 2 + age) % 2 == 0)
            if is_initiator and (0 <= age <= 1 or node.epoch == settings.era_epoch - 3):
                delay_seconds = node.world.draws.uniform(0, 12)
                node.start_timer(delay_seconds, self.send_contact, node.world.hosts[peer], PATH_ONLY, None)

    def _open_edge(self, peer: Host, reply: Contact, byte_count: int) -> None:
        """Both replies carry a grant."""
        node, vote_range = self.node, reply.vote_range
        self.peers.add(peer.index)
        datagram = self._send_step(peer, reply, byte_count)
        if reply.channel == PATH_ONLY:
            return
        edge = datagram.edge = node.port.get_edge(peer, reply.channel)
        if reply.channel == MESH:
            node.broadcast.add_drawn_neighbor(edge)
        elif vote_range is not None and reply.step == ACCEPT:
            node.votes.add_child(vote_range, edge)
            node.port.counter.try_grant(edge.credit, 2 * VOTE_BYTES + node.world.child_sizes[vote_range] // 4 + 2, VIEW)
        elif vote_range is not None:
            node.votes.add_parent(vote_range, peer)

    def _send_step(self, peer: Host, contact: Contact, byte_count: int) -> Datagram:
        priority = OFFER if contact.channel == PATH_ONLY else CONTROL
        datagram = Datagram(peer, contact, byte_count, PATHS_CLASS, priority)
        datagram.is_prepaid, datagram.cover = True, REQUESTED if contact.step >= ACCEPT else UNSOLICITED
        self.node.port.enqueue(datagram)
        return datagram
