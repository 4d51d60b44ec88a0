"""The bytes of one traffic window by duty, message class and view, and the planner's sum for the worst role.

A role is a set of duties. Each class alone can spend its entries of view 0. The rest of the cap is a pool, in which
the entries of later views are reserved for consensus.
"""

import itertools
from collections import Counter
from collections.abc import Sequence
from enum import Enum, IntEnum
from typing import Final, NamedTuple

from experiments.overlay.facts import (
    ATTESTATION_BYTES,
    CONTACT_BYTES,
    HEADER_BYTES,
    INTRODUCER_COUNT,
    OPERATION_ID_BYTES,
    PATH_BYTES,
    PROPOSAL_BYTES,
    STATUS_BYTES,
    VOTE_BYTES,
    ChainFacts,
    divide_up,
)

VIEW_COUNT: Final = 3  # Two leaders, then the timeout certificate and the default block.
PHASE_COUNTS: Final = (2, 2, 3)  # By view: the votes of one node.
REPORT_COUNTS: Final = (4, 2, 3)  # By view: the aggregates of one aggregator to one parent.
UPPER_SPARE_COUNT: Final = 4  # Further aggregates above the groups, for a slow phase or an escalation.
ATTESTATION_REPORT_COUNT: Final = 3
ATTESTATION_RECEIVER_COUNT: Final = 4
FAN_IN: Final = 8  # Of a cell.
UPPER_FAN_IN: Final = 4  # With 8, one slow phase or a few hostile children exhaust a root's window.
CELL_COPY_COUNT: Final = 2  # A cell with a voter behind a symmetric NAT has one more.
COPY_COUNT: Final = 3
ROOT_COPY_COUNT: Final = 4
MAX_DEGREE: Final = 10
AGGREGATOR_MAX_DEGREE: Final = 7  # Above the cells.
STATUS_COUNTS: Final = (9, 2, 2)  # By view, on one mesh edge.
MAX_SOURCE_LOADS: Final = (3, 2)  # By stage: a source's scheduled parts over the mean of its group.
SLACK_BYTES: Final = 4500  # No charge may use them. They are for first contacts, and for the probes of a stall.
NEW_PATH_BYTES: Final = INTRODUCER_COUNT * CONTACT_BYTES + 2 * PATH_BYTES
GUARANTEED_PATH_COUNT: Final = 2
MIN_SEPARATED_NODE_COUNT: Final = 48  # A smaller registry has so few nodes that an aggregator can have two ranges.


class MessageClass(IntEnum):
    UNSOLICITED = 0  # Received without credit: grants, probes and first contacts.
    STATUS = 1  # Announcements, requests, and the grants that this node sends.
    COMMIT = 2  # The download of the commit certificate, which starts the next window.
    CONSENSUS = 3  # Downloads of proposals and other certificates.
    VOTES = 4  # Votes and aggregates, including those of attestations.
    RELAY = 5  # Uploads of proposals, certificates and attestations.
    BLOCK_DATA = 6  # Downloads of the delta, operations and attestations.
    INPUTS = 7  # Sketches and partial averages.
    PATHS = 8  # Keepalives and new paths.
    UPLOADS = 9  # Of the delta, operations and repaired inputs.
    CATCH_UP = 10


class Duty(Enum):
    MEMBER = "member"
    RELAY = "relay"  # Uploads bulk data. All nodes but the aggregators above the cells have it.
    NEIGHBOR = "neighbor"  # Once per mesh edge.
    SKETCH_SOURCE = "sketch source"  # Once per scheduled part, like the next.
    PARTIAL_SOURCE = "partial source"
    MERGER = "merger"
    CELL = "cell"
    GROUP = "group"
    UPPER = "upper"  # An aggregator above the groups, in the tree of view 0.
    LATER_UPPER = "later upper"  # The same in the tree of all later views.


SOURCE_DUTIES: Final = (Duty.SKETCH_SOURCE, Duty.PARTIAL_SOURCE)  # By stage.


class Entry(NamedTuple):
    duty: Duty
    message_class: MessageClass
    view: int
    sent_bytes: int
    received_bytes: int


class EdgeAllowance(NamedTuple):
    """What a receiver grants on one edge in one window."""

    standing_bytes: int  # At the start of the window.
    reserved_bytes: int  # Granted in addition to urgent probes, from the reserve for failed views.
    max_bytes: int  # With all probes.


NO_ALLOWANCE: Final = EdgeAllowance(0, 0, 0)


class RoleBytes(NamedTuple):
    name: str
    class_bytes: list[int]  # Of view 0, indexed by `MessageClass`.
    reserve_bytes: int  # Of all later views.

    @property
    def total_bytes(self) -> int:
        return sum(self.class_bytes) + self.reserve_bytes + SLACK_BYTES


def get_report_bytes(member_count: int) -> int:
    return VOTE_BYTES + divide_up(member_count, 8)


def list_upper_fan_ins(group_count: int) -> list[int]:
    """Return the most child ranges of each level above the groups. The last level is the root."""
    fan_ins = []
    while group_count > UPPER_FAN_IN:
        range_count = divide_up(group_count, UPPER_FAN_IN)
        fan_ins.append(divide_up(group_count, range_count))
        group_count = range_count
    return [*fan_ins, group_count]


class ByteTable:
    def __init__(self, facts: ChainFacts) -> None:
        self.facts = facts
        self.entries: list[Entry] = []
        self._add_member_entries()
        self._add_exchange_entries()
        self._add_aggregator_entries()

    def sum_role(self, duties: Sequence[Duty]) -> RoleBytes:
        """A repeated duty counts each time."""
        class_bytes, reserve_bytes, counts = [0] * len(MessageClass), 0, Counter(duties)
        for entry in self.entries:
            byte_count = counts.get(entry.duty, 0) * (entry.sent_bytes + entry.received_bytes)
            if entry.view:
                reserve_bytes += byte_count
            else:
                class_bytes[entry.message_class] += byte_count
        return RoleBytes(" + ".join(duty.value for duty in counts), class_bytes, reserve_bytes)

    def list_roles(self) -> list[tuple[Duty, ...]]:
        """Return the largest sets of duties that `layout.Layout` assigns if enough nodes can aggregate."""
        relay = (Duty.MEMBER, Duty.RELAY, Duty.MERGER) + (Duty.NEIGHBOR,) * MAX_DEGREE
        upper_duties = (Duty.GROUP, Duty.UPPER, Duty.LATER_UPPER)
        if self.facts.node_count < MIN_SEPARATED_NODE_COUNT:
            member = (Duty.MEMBER,) + (Duty.NEIGHBOR,) * MAX_DEGREE
            pairs = itertools.combinations_with_replacement((Duty.CELL, *upper_duties), 2)
            return [(*(relay if pair == (Duty.CELL, Duty.CELL) else member), *pair) for pair in pairs]
        source = tuple(
            duty for stage, duty in enumerate(SOURCE_DUTIES) for _ in range(self.count_max_source_parts(stage))
        )
        aggregator = (Duty.MEMBER,) + (Duty.NEIGHBOR,) * AGGREGATOR_MAX_DEGREE
        return [relay + source, (*relay, Duty.CELL), *((*aggregator, duty) for duty in upper_duties)]

    def find_worst_role(self) -> RoleBytes:
        return max(map(self.sum_role, self.list_roles()), key=lambda role: role.total_bytes)

    def validate(self) -> None:
        role = self.find_worst_role()
        if role.total_bytes > self.facts.cap_bytes:
            raise ValueError(
                f"the role {role.name!r} needs {role.total_bytes} bytes per epoch, which exceeds "
                f"cap_bytes={self.facts.cap_bytes}; reduce the payload or body_bytes"
            )

    def get_mesh_allowance(self) -> EdgeAllowance:
        return EdgeAllowance(
            *(count * STATUS_BYTES for count in (STATUS_COUNTS[0], 3 * sum(STATUS_COUNTS[1:]), 3 * sum(STATUS_COUNTS)))
        )

    def get_push_allowance(self) -> EdgeAllowance:
        return EdgeAllowance(2 * self.facts.certificate_bytes, 0, 2 * self.facts.certificate_bytes)

    def get_input_allowance(self, stage: int, part_count: int) -> EdgeAllowance:
        """Probes can fund the parts of further epochs, or one late part would delay all later ones."""
        byte_count = part_count * self.facts.part_bytes[stage]
        return EdgeAllowance(byte_count, byte_count, 3 * byte_count)

    def get_vote_allowance(self, level: int, child_member_count: int) -> EdgeAllowance:
        """`level` is that of the receiver's range: 1 for a cell, 2 for a group."""
        counts = PHASE_COUNTS if level == 1 else REPORT_COUNTS
        attestation_count = 2 if level == 1 else ATTESTATION_REPORT_COUNT if level == 2 else 0
        message_bytes = get_report_bytes(child_member_count)
        return EdgeAllowance(
            (counts[0] + attestation_count) * message_bytes,
            (sum(counts[1:]) + (1 if level <= 2 else UPPER_SPARE_COUNT)) * message_bytes,
            2 * (sum(counts) + attestation_count) * message_bytes,
        )

    def get_attestation_allowance(self) -> EdgeAllowance:
        """For the attestations that an aggregator returns to a child."""
        return EdgeAllowance(0, 2 * ATTESTATION_BYTES, 6 * ATTESTATION_BYTES)

    def count_max_source_parts(self, stage: int) -> int:
        facts = self.facts
        merges_per_group = divide_up(facts.merge_count, facts.group_count)
        return MAX_SOURCE_LOADS[stage] * (merges_per_group if stage else facts.slice_count)

    def _add_entry(self, duty: Duty, message_class: MessageClass, view: int, sent: int, received: int) -> None:
        self.entries.append(Entry(duty, message_class, view, sent, received))

    def _add_edges(self, duty: Duty, inbound_count: int, outbound_count: int) -> None:
        """An inbound edge costs one grant and one probe, and an outbound edge the grant that it receives."""
        self._add_entry(duty, MessageClass.STATUS, 0, inbound_count * HEADER_BYTES, 0)
        self._add_entry(duty, MessageClass.UNSOLICITED, 0, 0, (inbound_count + outbound_count) * HEADER_BYTES)

    def _add_member_entries(self) -> None:
        facts, member = self.facts, Duty.MEMBER
        certificate_bytes, copy_count = facts.certificate_bytes, CELL_COPY_COUNT + 1
        proposal_bytes = PROPOSAL_BYTES + OPERATION_ID_BYTES * facts.max_operation_count
        self._add_edges(Duty.NEIGHBOR, 1, 1)
        self._add_edges(member, 1, copy_count)

        self._add_entry(member, MessageClass.PATHS, 0, GUARANTEED_PATH_COUNT * NEW_PATH_BYTES, 0)
        self._add_entry(member, MessageClass.COMMIT, 0, 4 * STATUS_BYTES, 2 * certificate_bytes)
        self._add_entry(member, MessageClass.VOTES, 0, 2 * copy_count * VOTE_BYTES, 0)
        for view, status_count in enumerate(STATUS_COUNTS):
            status_bytes = status_count * STATUS_BYTES
            self._add_entry(Duty.NEIGHBOR, MessageClass.STATUS, view, status_bytes // 2, status_bytes)
            # A leader's view has two proposals or one proposal and a lock. The last view has two certificates.
            byte_count = certificate_bytes + (certificate_bytes if view == VIEW_COUNT - 1 else proposal_bytes)
            self._add_entry(member, MessageClass.CONSENSUS, view, 0, byte_count)
            self._add_entry(member, MessageClass.RELAY, view, byte_count + (view == 0) * certificate_bytes, 0)
            self._add_entry(member, MessageClass.VOTES, view, PHASE_COUNTS[view] * copy_count * VOTE_BYTES, 0)
        data_bytes = facts.delta_part_count * facts.part_bytes[-1] + facts.body_bytes
        data_bytes += HEADER_BYTES * facts.max_operation_count
        self._add_entry(member, MessageClass.BLOCK_DATA, 0, 0, data_bytes + 2 * ATTESTATION_BYTES)
        self._add_entry(Duty.RELAY, MessageClass.UPLOADS, 0, data_bytes // 2, 0)

    def _add_exchange_entries(self) -> None:
        facts = self.facts
        self._add_entry(Duty.RELAY, MessageClass.CATCH_UP, 0, facts.catch_up_bytes // 2, 0)
        if not facts.row_count:
            return
        merges_per_group = divide_up(facts.merge_count, facts.group_count)
        inputs = [
            (len(facts.list_producers(merge)), facts.get_merge_stage(merge)) for merge in range(facts.merge_count)
        ]
        byte_count = max(count * facts.part_bytes[stage] for count, stage in inputs)
        self._add_entry(Duty.MERGER, MessageClass.INPUTS, 0, 0, merges_per_group * byte_count)
        self._add_edges(Duty.MERGER, merges_per_group * max(count for count, _ in inputs), 0)
        for stage, part_bytes in enumerate(facts.part_bytes[:-1]):
            self._add_entry(SOURCE_DUTIES[stage], MessageClass.INPUTS, 0, part_bytes, 0)
            self._add_edges(SOURCE_DUTIES[stage], 0, 1)

    def _add_aggregator_entries(self) -> None:
        facts, votes = self.facts, MessageClass.VOTES
        cell_count = divide_up(facts.group_size, FAN_IN)
        child_count = cell_count * CELL_COPY_COUNT + min(cell_count, 3)
        cell_bytes, group_bytes = get_report_bytes(FAN_IN), get_report_bytes(facts.group_size)
        fan_ins = list_upper_fan_ins(facts.group_count)
        parent_count = ROOT_COPY_COUNT if len(fan_ins) == 1 else COPY_COUNT
        self._add_edges(Duty.CELL, FAN_IN, COPY_COUNT)
        self._add_edges(Duty.GROUP, child_count, 2 * parent_count)
        attestation_bytes = ATTESTATION_REPORT_COUNT * cell_bytes
        self._add_entry(Duty.CELL, votes, 0, COPY_COUNT * attestation_bytes, 2 * FAN_IN * get_report_bytes(1))
        returned_bytes = 2 * ATTESTATION_RECEIVER_COUNT * ATTESTATION_BYTES
        self._add_entry(Duty.GROUP, votes, 0, returned_bytes, child_count * attestation_bytes)
        # One entry covers all levels above the groups: the most children, and the largest bitmaps.
        upper_count, range_size = COPY_COUNT * max(fan_ins), facts.group_size
        for fan_in in fan_ins[:-1]:
            range_size *= fan_in
        upper_bytes = get_report_bytes(range_size)
        for duty in (Duty.UPPER, Duty.LATER_UPPER):
            self._add_edges(duty, upper_count, ROOT_COPY_COUNT)
            spare_bytes = UPPER_SPARE_COUNT * upper_bytes * (len(fan_ins) > 1)
            self._add_entry(duty, votes, 1, ROOT_COPY_COUNT * spare_bytes, upper_count * spare_bytes)
        for view, count in enumerate(REPORT_COUNTS):
            voter_bytes = PHASE_COUNTS[view] * FAN_IN * get_report_bytes(1)
            self._add_entry(Duty.CELL, votes, view, count * COPY_COUNT * cell_bytes, voter_bytes)
            self._add_entry(
                Duty.GROUP, votes, view, count * parent_count * group_bytes, count * child_count * cell_bytes
            )
            sent_bytes = count * ROOT_COPY_COUNT * upper_bytes * (len(fan_ins) > 1)
            duty = Duty.LATER_UPPER if view else Duty.UPPER
            self._add_entry(duty, votes, view, sent_bytes, count * upper_count * upper_bytes)
