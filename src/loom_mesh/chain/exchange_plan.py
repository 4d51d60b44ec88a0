"""The exchange of one era, and the bytes that it costs a node."""

import functools
import math

from loom_mesh.chain.records import COMMITMENT_BYTES, PROOF_NODE_BYTES, Record
from loom_mesh.chain.topology import Topology
from loom_mesh.learning.epoch_settings import split_payload

DATAGRAM_BYTES = 1280  # The minimum MTU of IPv6.
DATAGRAM_OVERHEAD_BYTES = 48
PART_HEADER_BYTES = 108  # Upper bound on a part in its message, without payload, proof, contributors and commitments.
MAX_LOAD_FACTOR = 1.5  # A node's scheduled uploads over the mean.
DELTAS_PER_WINDOW = 2  # The next delta can arrive before the current one is final.
MERGES_PER_WINDOW = 1.5  # While the pipeline fills.
MAX_SHORT_PART_BYTES = 2000
MIN_DEEP_TREE_GROUP_COUNT = 16  # A source of the delta supplies about as many nodes as there are groups.
NEIGHBOR_BYTES = 220  # Per window: queries, leases and the upkeep of the path.


def add_datagram_headers(byte_count: int) -> int:
    return byte_count + DATAGRAM_OVERHEAD_BYTES * math.ceil(byte_count / (DATAGRAM_BYTES - DATAGRAM_OVERHEAD_BYTES))


class ExchangePlan(Record, frozen=True, dict=True):
    """The exchange of one era. Byte counts are per node and epoch, at IP level."""

    topology: Topology
    payload_bytes: int  # One sketch plus the delta; in a direct exchange, all sketches.
    relay_factor: float = 1.0  # The nodes that each public node must supply, if others cannot.
    spare_bytes: int = 0  # Further uploads of a node that is not public. Its credit ends them if it has a heavy role.

    @functools.cached_property
    def slice_bytes(self) -> tuple[int, int, int]:
        """Upper bounds on a slice of a sketch, of a partial average and of the delta."""
        topology = self.topology
        return split_payload(self.payload_bytes, topology.group_count, topology.slice_count, topology.round_count)

    @functools.cached_property
    def part_bytes(self) -> tuple[int, ...]:
        """By stage, an upper bound on one output."""
        group_count, slice_count = self.topology.group_count, self.topology.slice_count
        sketch_bytes, *merged_bytes = self.slice_bytes
        sizes = [sketch_bytes + COMMITMENT_BYTES + PROOF_NODE_BYTES * (slice_count - 1).bit_length()]
        sizes += [size + COMMITMENT_BYTES * math.ceil(group_count / slice_count) for size in merged_bytes if size]
        return tuple(add_datagram_headers(size + PART_HEADER_BYTES + group_count // 8) for size in sizes)

    @property
    def delta_bytes(self) -> int:
        """Without headers."""
        return len(self.topology.delta_outputs) * (self.slice_bytes[2] or self.slice_bytes[0])

    @property
    def is_latency_bound(self) -> bool:
        """Return whether the time of a stage follows the hops of deep trees instead of the bytes of each uplink.

        With few groups, parts fill the uplinks and would starve the operations. See journal/delta-latency.md.
        """
        is_deep = self.topology.round_count > 1 and self.topology.group_count >= MIN_DEEP_TREE_GROUP_COUNT
        return is_deep and self.part_bytes[-1] <= MAX_SHORT_PART_BYTES

    @property
    def delta_inbound_bytes(self) -> int:
        return len(self.topology.delta_outputs) * self.part_bytes[-1]

    @property
    def merge_inbound_bytes(self) -> int:
        """For a member of the group with the most merges."""
        topology = self.topology
        sizes = (count * size for count, size in zip(topology.fan_ins, self.part_bytes, strict=False))
        return math.ceil(topology.merge_count / topology.group_count) * max(sizes, default=0)

    def count_max_uploads(self, stage: int) -> int:
        """Return the most scheduled copies that a node sends of the delta, or of the outputs of one earlier role."""
        topology = self.topology
        if stage < topology.round_count:
            mean_count = 1 if stage else topology.slice_count
        else:
            mean_count = topology.slice_count * (1 if stage else max(1, topology.group_count - 1))
        return math.ceil(MAX_LOAD_FACTOR * self.relay_factor * mean_count)

    @property
    def max_upload_bytes(self) -> int:
        topology = self.topology
        sizes = [self.count_max_uploads(stage) * size for stage, size in enumerate(self.part_bytes)]
        extra_merge_count = (topology.merge_count - 1) // topology.group_count
        return sum(sizes) + extra_merge_count * sum(sizes[1:-1])

    @property
    def max_traffic_bytes(self) -> int:
        return (
            DELTAS_PER_WINDOW * self.delta_inbound_bytes
            + int(MERGES_PER_WINDOW * self.merge_inbound_bytes)
            + self.max_upload_bytes
        )

    @property
    def upkeep_bytes(self) -> int:
        """What the parents and children of a merger cost it."""
        topology = self.topology
        return 2 * NEIGHBOR_BYTES * (topology.slice_count + max(topology.fan_ins)) if topology.row_count else 0

    @property
    def exchanged_payload_bytes(self) -> int:
        """The slice bytes that the average node receives, and sends."""
        topology, (sketch_bytes, partial_bytes, _) = self.topology, self.slice_bytes
        row_bytes = partial_bytes * topology.row_count // topology.group_count
        merged_bytes = topology.slice_count * (sketch_bytes + row_bytes) if topology.row_count else 0
        return (merged_bytes + self.delta_bytes) * (topology.group_count - 1) // topology.group_count

    @property
    def mean_transfer_bytes(self) -> float:
        """`exchanged_payload_bytes` with headers."""
        return self.exchanged_payload_bytes * self.delta_inbound_bytes / self.delta_bytes
