"""The hosts, the faults, and the contents of items, which a node may read once it holds the item."""

import random
from collections import Counter

from experiments.overlay.byte_table import MAX_DEGREE, ByteTable
from experiments.overlay.facts import (
    ATTESTATION_BYTES,
    HEADER_BYTES,
    INTRODUCER_COUNT,
    MEAN_OPERATION_BYTES,
    OPERATION_ID_BYTES,
    PROPOSAL_BYTES,
    TEMPLATE_BYTES,
    ChainFacts,
)
from experiments.overlay.layout import PUBLIC, Layout, Member, VoteRange
from experiments.overlay.model import items
from experiments.overlay.model.clock import Clock
from experiments.overlay.model.era import Era
from experiments.overlay.model.exchange import PIPELINE_DEPTH
from experiments.overlay.model.host import Host, create_hosts
from experiments.overlay.model.items import Topic
from experiments.overlay.model.node import Node
from experiments.overlay.model.settings import Settings
from experiments.overlay.plans import STAND_IN, create_facts


class World:
    def __init__(self, settings: Settings) -> None:
        self.settings, self.clock, self.draws = settings, Clock(), random.Random(settings.seed)
        self.facts: ChainFacts = create_facts(
            STAND_IN, settings.node_count, settings.payload_bytes, settings.datagram_bytes
        )
        self.table = ByteTable(self.facts)
        self.part_bytes: int = self.facts.part_bytes[-1]

        self.hosts: list[Host] = create_hosts(settings, self.facts.uplink_bytes_per_second, self.draws)
        self.members: list[Member] = [host.declare_member() for host in self.hosts]
        self.eras: list[Era] = [self._draw_era(1, (settings.era_epoch or 10**6) - 1)]
        if settings.era_epoch:
            self.eras.append(self._draw_era(settings.era_epoch, 10**6))
        self.range_eras: dict[VoteRange, Era] = {item: era for era in self.eras for item in era.layout.ranges}
        self.child_sizes: dict[VoteRange, int] = {
            item: max([len(child.voters) for child in item.children], default=1) for item in self.range_eras
        }
        self.attendances: dict[int, int] = {}  # By epoch: the mask of its heartbeats.
        self.attested_inputs: dict[tuple[int, int], int] = {}  # By epoch and merge. The first version counts.
        self.attestation_times: dict[tuple[int, int], dict[int, float]] = {}  # By epoch and stage, then group.
        self.progress_reports: dict[int, list[tuple[Topic, int]]] = {}  # By epoch: each topic with its signers.
        self.commit_views: dict[int, int] = {}
        self.certificate_times: dict[Topic, float] = {}
        self.item_times: dict[tuple[int, int], list[float]] = {}  # At honest nodes. Bit -1 is the complete delta.
        self.refusals: Counter[str] = Counter()
        self.contact_counts: Counter[int] = Counter()  # By channel.
        self.duplicate_count, self.operation_backlog_bytes = 0, 0.0
        self._blocks: dict[tuple[int, int], int] = {}  # By epoch and view: the mask of the items that it names.
        self._leaders: dict[tuple[int, int], Host] = {}
        self._expected_counts: dict[tuple[VoteRange, int], int] = {}
        self._present_masks: dict[int, int] = {}
        self._operation_counts: Counter[int] = Counter()

    def run(self) -> None:
        settings = self.settings
        self._start_nodes()
        while settings.epoch_count not in self.commit_views and self.clock.now < settings.max_seconds:
            self.clock.run_until(self.clock.now + 1)
        self.clock.run_until(self.clock.now + 10)
        for host in self.hosts:
            if host.node is not None:
                host.node.close_window()

    def list_working_hosts(self) -> list[Host]:
        return [host for host in self.hosts if host.node is not None and not host.is_hostile]

    def get_era(self, epoch: int) -> Era:
        return self.eras[0] if epoch <= self.eras[0].last_epoch else self.eras[-1]

    def get_leader(self, epoch: int, view: int) -> Host:
        """A working node. It acts for the attacker if `get_leader_behavior` says so."""
        if (epoch, view) not in self._leaders:
            self._leaders[epoch, view] = self.draws.choice(self.list_working_hosts())
        return self._leaders[epoch, view]

    def get_leader_behavior(self, epoch: int) -> str:
        return self.settings.leaders if epoch == self.settings.fault_epoch else "honest"

    def get_delta_mask(self, epoch: int) -> int:
        return 0 if epoch < PIPELINE_DEPTH else ((1 << self.facts.delta_part_count) - 1) << items.DELTA

    def get_block(self, epoch: int, view: int) -> int:
        """Return the items that the block of `view` names; for a negative `view`, those of the finalized block."""
        view = self.commit_views[epoch] if view < 0 else view
        if (epoch, view) not in self._blocks:
            self.propose_block(epoch, view, 0)
        return self._blocks[epoch, view]

    def propose_block(self, epoch: int, view: int, mask: int) -> None:
        """A block with a prepare certificate replaces `mask`, as if all nodes had locked it."""
        locked_views = [earlier for earlier in range(view) if (epoch, items.PREPARE, earlier) in self.certificate_times]
        self._blocks[epoch, view] = self._blocks[epoch, locked_views[-1]] if locked_views else mask

    def get_item_bytes(self, host: Host, epoch: int, bit: int) -> int:
        facts = self.facts
        if bit < items.PREPARE_CERTIFICATE:
            is_template = bit < 2 and self.settings.has_template
            operation_count = (self._blocks[epoch, bit // 2] & items.OPERATION_MASK).bit_count()
            return (TEMPLATE_BYTES if is_template else PROPOSAL_BYTES) + OPERATION_ID_BYTES * operation_count
        if bit <= items.COMMIT_CERTIFICATE or bit >= items.PROGRESS:
            return facts.certificate_bytes
        if bit < items.INPUT:
            return ATTESTATION_BYTES
        if bit < items.DELTA:
            return facts.part_bytes[facts.get_merge_stage(self.get_era(epoch).groups[host.index])]
        if bit == items.ATTENDANCE:
            return facts.certificate_bytes * 2 // 3
        return self.part_bytes if bit < items.ATTENDANCE else HEADER_BYTES + MEAN_OPERATION_BYTES

    def count_expected_votes(self, vote_range: VoteRange, epoch: int) -> int:
        if (vote_range, epoch) not in self._expected_counts:
            mask = self._get_present_mask(epoch)
            self._expected_counts[vote_range, epoch] = sum([mask >> index & 1 for index in vote_range.voters])
        return self._expected_counts[vote_range, epoch]

    def get_quota_share(self, epoch: int) -> float:
        present_count = max(1, self._get_present_mask(epoch).bit_count())
        return min(1.0, self.facts.quorum_count / present_count + self.settings.quota_margin)

    def record_item(self, host: Host, epoch: int, bit: int) -> None:
        if not host.is_hostile and bit <= items.COMMIT_CERTIFICATE:
            self.item_times.setdefault((epoch, bit), []).append(self.clock.now)

    def record_attestation(self, topic: Topic, group: int) -> None:
        stage = 0 if topic[1] == items.TASK else 1 + self.facts.get_merge_stage(group)
        self.attestation_times.setdefault((topic[0], stage), {}).setdefault(group, self.clock.now)
        if topic[1] == items.MERGE:
            self.attested_inputs.setdefault((topic[0], group), topic[2])

    def record_certificate(self, topic: Topic) -> None:
        epoch, kind, view = topic
        self.certificate_times.setdefault(topic, self.clock.now)
        if kind == items.COMMIT and epoch not in self.commit_views:
            self.commit_views[epoch] = view
            if epoch + 1 == self.settings.fault_epoch:
                self.clock.schedule(8.0, self._inject_faults)

    def publish_item(self, epoch: int, bit: int) -> None:
        node = self.draws.choice(self.list_working_hosts()).node
        assert node is not None
        node.broadcast.add_item(epoch, bit, True)

    def _get_present_mask(self, epoch: int) -> int:
        """Return the nodes in either of the two latest attendances that the chain holds during `epoch`."""
        if epoch not in self._present_masks:
            epochs = sorted([earlier for earlier in self.attendances if earlier <= epoch - 3])[-2:]
            self._present_masks[epoch] = self.attendances[epochs[0]] | self.attendances[epochs[-1]]
        return self._present_masks[epoch]

    def _draw_era(self, first_epoch: int, last_epoch: int) -> Era:
        order, group_count = self.draws.sample(range(len(self.hosts)), len(self.hosts)), self.facts.group_count
        groups = [order[group::group_count] for group in range(group_count)]
        return Era(Layout(self.table, self.members, groups, self.draws.randbytes(16)), first_epoch, last_epoch)

    def _start_nodes(self) -> None:
        settings = self.settings
        public_hosts = [host for host in self.hosts if host.reachability == PUBLIC]
        for host in self.hosts:
            if host.reachability != PUBLIC:
                host.introducers = self.draws.sample(public_hosts, min(INTRODUCER_COUNT, len(public_hosts)))
            is_stopped = self._may_stop(host) and self.draws.random() < settings.stopped_share
            if not (is_stopped or (host.is_hostile and settings.hostile == "silent")):
                host.session, host.node = 1, Node(self, host, 1)
        self.attendances[-2] = sum([1 << host.index for host in self.list_working_hosts()])
        for host in self.hosts:
            if host.node is not None:
                host.node.start()
        self._publish_operations()

    def _may_stop(self, host: Host) -> bool:
        return not (host.is_hostile or (self.settings.public_count and host.reachability == PUBLIC))

    def _publish_operations(self) -> None:
        """Churn and receipts. An operation belongs to the block after the next, up to that block's `body_bytes`."""
        self.clock.schedule(1.0, self._publish_operations)
        self.operation_backlog_bytes += self.settings.operation_bytes_per_second * self.facts.node_count / 4000 + 20
        epoch = len(self.commit_views) + 3
        count = self._operation_counts[epoch]
        if self.operation_backlog_bytes >= MEAN_OPERATION_BYTES and count < self.facts.max_operation_count - 1:
            self.operation_backlog_bytes -= MEAN_OPERATION_BYTES
            self._operation_counts[epoch] += 1
            self.publish_item(epoch, items.OPERATION + count)

    def _inject_faults(self) -> None:
        settings, working_hosts = self.settings, self.list_working_hosts()
        hosts = [host for host in working_hosts if self._may_stop(host)]
        self.draws.shuffle(hosts)
        honest_count = sum(not host.is_hostile for host in self.hosts)
        crashed_count = round(settings.crashed_share * honest_count)
        if settings.has_bare_quorum:
            crashed_count = len(working_hosts) - self.facts.quorum_count
        for position, host in enumerate(hosts[: crashed_count + round(settings.restarted_share * honest_count)]):
            node = host.node
            assert node is not None
            node.close_window()
            host.node = None
            if position >= crashed_count:
                self.clock.schedule(settings.restart_seconds, self._restart_node, node)

    def _restart_node(self, previous: Node) -> None:
        """It keeps its store and its address, but no credit, standby or drawn neighbor."""
        host = previous.host
        host.session += 1
        node = host.node = Node(self, host, previous.epoch)
        node.broadcast.held, node.consensus.applied_epoch = previous.broadcast.held, previous.consensus.applied_epoch
        node.start()
        node.broadcast.request_announcements(False, node.epoch, MAX_DEGREE)
