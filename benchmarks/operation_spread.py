"""Runs the gossip of operations alone, on the links of `benchmarks.broadcast_tree`, and prints its bytes and latency.

python -m benchmarks.operation_spread [--node-count 2000] [--body-bytes 3300 --epoch-seconds 21]

Every operation is valid. A drawn leader names those that it considers spread. Parts occupy each uplink in two bursts.
"""

import gc
import itertools
import random
import statistics
from collections import Counter, deque
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np

from benchmarks.broadcast_tree import RATE, Mesh, create_parser
from loom_mesh.chain.byte_table import OPERATION_SHARE
from loom_mesh.chain.records import Aggregate, Departure, LateProof
from loom_mesh.membership import gossip
from loom_mesh.membership.gossip import OperationGossip
from loom_mesh.network.interface import Priority
from loom_mesh.network.limits import TransportLimits
from loom_mesh.network.messages import OperationAnnouncement, OperationPush, OperationRequest
from loom_mesh.network.wire import compute_wire_bytes
from loom_mesh.overlay.bodies import derive_operation_id

# Sizes in bytes, and whether the operation is urgent.
OPERATIONS = [(70, True)] * 3 + [(175, True)] + [(70, False)] * 6 + [(100, False)] * 7 + [(230, False)] * 3
PART_BYTES = 1000
GUARANTEED_BYTES = OPERATION_SHARE * 77_000
RULES = SimpleNamespace(scheme=Mock())
ERA = SimpleNamespace(group_count=64, candidate_count=4000)
ASSIGNMENT = SimpleNamespace(era=ERA, leader=None, get_leader=lambda view: None)


class ModelledGossip(OperationGossip):
    """It has no chain state, so an operation is pending until the model has named it."""

    def __init__(self, mesh, node):
        local = mesh.create_local_state(node)
        outbox, self._mesh = mesh.network.outboxes[node], mesh
        super().__init__(outbox, local, mesh.broadcasts[node], lambda: self._local.state, random.Random(node))

    def is_congested(self):
        return False

    def _get_pending(self):
        return SimpleNamespace(operation_ids=self._mesh.pending_ids)

    def _apply_operation(self, sender_key, operation):
        return True


class Uplink:
    """Sends by priority. Gossip for one receiver shares a datagram while it waits."""

    def __init__(self, mesh, node):
        self._mesh, self._node, self._queues, self._is_sending = mesh, node, [deque() for _ in Priority], False

    def queue_message(self, priority, receiver, message, byte_count):
        """Return the bytes that it adds."""
        waiting = reversed(self._queues[priority]) if priority == Priority.GOSSIP else ()
        last = next((item for item in waiting if item.receiver == receiver), None)
        if last and last.byte_count + byte_count <= self._mesh.network.datagram_bytes:
            last.messages.append(message)
            last.byte_count += byte_count + 2
            return byte_count + 2
        byte_count = compute_wire_bytes(byte_count, self._mesh.network.datagram_bytes)
        self._queues[priority].append(SimpleNamespace(receiver=receiver, messages=[message], byte_count=byte_count))
        if not self._is_sending:
            self._is_sending = True
            self._mesh.network.schedule_event(self._node, 0, self._send_next)
        return byte_count

    def _send_next(self):
        mesh, queue = self._mesh, next(filter(None, self._queues), None)
        self._is_sending = queue is not None
        if queue:
            item, network = queue.popleft(), mesh.network
            seconds = (item.byte_count + TransportLimits.link_overhead_bytes) / mesh.rates[self._node]
            network.schedule_event(self._node, seconds, self._send_next)
            if item.receiver is not None and mesh.random.random() >= mesh.options.loss_rate:
                delay = seconds + network.latency_seconds
                network.schedule_event(item.receiver, delay, mesh.deliver_messages, self._node, item)

    def queue_parts(self, priority, byte_count):
        for _ in range(round(byte_count / PART_BYTES)):
            self.queue_message(priority, None, None, PART_BYTES)


class OperationMesh(Mesh):
    def __init__(self, options):
        super().__init__(options)
        gossip.sort_by_priority = lambda _, operations: operations
        self.pending_ids, self.named_operations, self.holders, self.byte_counts = set(), set(), {}, Counter()
        self.gossips = [ModelledGossip(self, node) for node in self.profiles]
        self.sizes, self.uplinks = {}, [Uplink(self, node) for node in self.profiles]
        self.operations = itertools.cycle(self.random.sample(OPERATIONS, len(OPERATIONS)))
        self.spent_bytes, self.missing_shares, self.naming_seconds = Counter(), [], []
        self._send_message, self.network._send_message = self.network._send_message, self.send_message

    def create_local_state(self, node):
        local = super().create_local_state(node)
        local.timing = replace(local.timing, epoch_seconds=self.options.epoch_seconds)
        local.key.transport_key, local.rules = node.to_bytes(4), RULES
        local.state.registry, local.state.assignments = self.profiles, [ASSIGNMENT]
        local.state.find_node_id = int.from_bytes
        return local

    def send_message(self, sender, effect):
        """A relay spends only its guaranteed bytes."""
        if not isinstance(effect.message, OperationPush | OperationAnnouncement | OperationRequest):
            return self._send_message(sender, effect)
        byte_count = len(msgspec.msgpack.encode(effect.message))
        for receiver in effect.receivers:
            if self.spent_bytes[sender] + byte_count <= GUARANTEED_BYTES:
                added_bytes = self.uplinks[sender].queue_message(effect.priority, receiver, effect.message, byte_count)
                self.spent_bytes[sender] += added_bytes
                self.byte_counts[type(effect.message).__name__] += added_bytes
                self.byte_counts["ahead of parts"] += (effect.priority < Priority.BULK) * added_bytes
            elif effect.on_refused:
                effect.on_refused(receiver)
        return None

    def deliver_messages(self, sender, datagram):
        for message in datagram.messages:
            self.deliver_message(sender, datagram.receiver, message)

    def deliver_message(self, sender, node, message):
        match message:
            case OperationPush(operation):
                self.byte_counts["duplicates" if node in self.holders[operation] else "bodies"] += self.sizes[operation]
                self.holders[operation].setdefault(node, self.scheduler.now)
                if operation not in self.named_operations:
                    self.gossips[node].handle_operation(sender.to_bytes(4), operation)
            case OperationAnnouncement():
                self.gossips[node].handle_announcement(sender, message)
            case OperationRequest():
                self.gossips[node].handle_request(sender, message)
            case _:
                super().deliver_message(sender, node, message)

    def list_running_nodes(self):
        return [node for node in self.profiles if node not in self.silent_nodes and node not in self.stop_epochs]

    def submit_operation(self, node, byte_count, is_urgent):
        data = self.random.randbytes(byte_count - 11)
        operation = Departure(0, Aggregate(b"", data)) if is_urgent else LateProof(b"", 0, 0, b"", data)
        self.sizes[operation] = byte_count
        self.holders[operation] = {node: self.scheduler.now}
        self.gossips[node].submit_operation(operation)

    def name_operations(self):
        nodes = self.list_running_nodes()
        operations = set(self.gossips[self.random.choice(nodes)].list_spread_operations()) - self.named_operations
        self.naming_seconds += [self.scheduler.now - min(self.holders[item].values()) for item in operations]
        self.network.schedule_event(0, 2, self.complete_body, nodes, operations)  # The template's way to a node.

    def complete_body(self, nodes, operations):
        self.named_operations |= operations
        self.pending_ids -= {derive_operation_id(item) for item in operations}
        missing_counts = [sum(node not in self.holders[item] for item in operations) for node in nodes]
        self.missing_shares.append(np.count_nonzero(missing_counts) / len(nodes))
        for item in operations:
            self.byte_counts["body repairs"] += self.sizes[item] * sum(node not in self.holders[item] for node in nodes)

    def run_operation_epoch(self):
        """Return the bytes that each running node has sent."""
        seconds, nodes = self.options.epoch_seconds, self.list_running_nodes()
        self.spent_bytes.clear()
        for node, item in enumerate(self.gossips):
            self.network.run_event(node, item.handle_finalization, self.create_local_state(node), False)
            self.network.run_event(node, item.reconsider_operations)
            for priority in (Priority.URGENT, Priority.BULK):
                byte_count = self.options.part_bytes * self.rates[node] / RATE * self.random.random()
                delay = seconds * self.random.random()
                self.network.schedule_event(node, delay, self.uplinks[node].queue_parts, priority, byte_count)
        for _ in range(round(self.options.body_bytes / statistics.fmean(size for size, _ in OPERATIONS))):
            node, item = self.random.choice(nodes), next(self.operations)
            self.network.schedule_event(node, seconds * self.random.random(), self.submit_operation, node, *item)
        self.network.schedule_event(0, 0.6 * seconds, self.name_operations)
        self.run_epoch(phase_seconds=(seconds - 3) / 2)
        return [self.spent_bytes[node] for node in nodes]


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--body-bytes", type=int, default=1900, help="of the operations of one epoch")
    parser.add_argument("--epoch-seconds", type=float, default=15)
    parser.add_argument("--part-bytes", type=int, default=11_000, help="per epoch, at the mean uplink")
    options = parser.parse_args()
    gc.disable()
    mesh, sent_bytes = OperationMesh(options), []
    for epoch in range(options.epochs):
        if epoch == options.first_epoch:
            for samples in (sent_bytes, mesh.byte_counts, mesh.missing_shares, mesh.naming_seconds):
                samples.clear()
            earlier_operations = set(mesh.holders)
        sent_bytes.append(dict(zip(mesh.list_running_nodes(), mesh.run_operation_epoch(), strict=True)))
    means = np.array([[item[node] for item in sent_bytes] for node in sent_bytes[-1]]).mean(axis=1)
    busy_shares = means / np.array(mesh.rates)[list(sent_bytes[-1])] / options.epoch_seconds
    body_bytes = mesh.byte_counts.pop("bodies")
    print("in bodies:", {name: round(count / body_bytes, 3) for name, count in mesh.byte_counts.items()})
    print("bytes an epoch: mean", round(means.mean()), "quantiles 0.9, 0.99:", np.quantile(means, (0.9, 0.99)).round())
    print("share of the uplink, quantiles 0.75, 0.9, 0.99:", np.quantile(busy_shares, (0.75, 0.9, 0.99)).round(2))
    times = [sorted(mesh.holders[item].values()) for item in mesh.named_operations - earlier_operations]
    seconds = [statistics.median(item[int(share * len(item))] - item[0] for item in times) for share in (0.5, 0.9)]
    print(
        f"seconds to half, 90%: {seconds[0]:.1f}, {seconds[1]:.1f}; until named: "
        f"{statistics.fmean(mesh.naming_seconds):.1f}; nodes that lack part of a body: "
        f"{statistics.fmean(mesh.missing_shares):.0%}"
    )


if __name__ == "__main__":
    main()
