"""The vote tree: aggregation with quota reports, and escalation along each range's list of candidates."""

from typing import TYPE_CHECKING, Final

from experiments.overlay.byte_table import ATTESTATION_RECEIVER_COUNT, MessageClass, get_report_bytes
from experiments.overlay.credit import REPAIR, ROUTINE, VIEW
from experiments.overlay.facts import ATTESTATION_BYTES
from experiments.overlay.layout import VoteRange
from experiments.overlay.model import items
from experiments.overlay.model.host import Host
from experiments.overlay.model.items import Topic, get_certificate_bit
from experiments.overlay.model.messages import Attestation, Contribution
from experiments.overlay.model.port import CONTROL, CREDITED, OFFER, VOTES, Datagram, Edge

if TYPE_CHECKING:
    from experiments.overlay.model.node import Node

OVERDUE_SECONDS: Final = 10.0
ROOT_STAGGER_SECONDS: Final = 5.0
PROGRESS_SECONDS: Final = 3.0  # A root whose count has hardly grown for this long is stalled.
IN_FLIGHT_SECONDS: Final = 4.0
GRANT_TIMEOUT_SECONDS: Final = 3.5
CONTACT_TIMEOUT_SECONDS: Final = 3.0
HEARTBEAT_SECONDS: Final = 7.0  # A parent's grant arrives within this time of the child's own window start.
ATTENDANCE_SECONDS: Final = 3.5  # Per level, after the commit certificate.
ATTESTATION_QUOTA_SHARE: Final = 0.56
FULL_REPORT_COUNT: Final = 2  # Later reports go to two parents in rotation, or a slow phase would exhaust the roots.
MAX_PARENT_COUNT: Final = 4  # Kept beyond the window that needed them.
VOTES_CLASS: Final = int(MessageClass.VOTES)


def add_disjoint(signers: int, aggregates: list[int]) -> int:
    for aggregate in aggregates:
        signers |= 0 if signers & aggregate else aggregate
    return signers


class Upstream:
    """A node's parents in one range, and what it has sent them."""

    def __init__(self, vote_range: VoteRange) -> None:
        self.vote_range = vote_range
        self.parents: list[Host] = []
        self.position = 0  # Of the next candidate.
        self.contributions: dict[tuple[Topic, int], int] = {}  # The signers, by topic and child.
        self.escalation_time = -1000.0
        self.is_searching = False
        self.report_counts: dict[Topic, int] = {}
        self.sent_times: dict[Topic, float] = {}  # Of the latest new signers.
        self.miss_counts: dict[Topic, int] = {}  # The progress reports that lack some of its signers.


class Tally:
    def __init__(self) -> None:
        self.aggregates: dict[int, list[int]] = {}  # By child, the largest first.
        self.signers: dict[int, int] = {}  # By child: a sum of disjoint aggregates. Overlapping ones cannot be added.
        self.count, self.reported_count, self.report_count = 0, 0, 0
        self.has_timer, self.timer_count, self.growth_time = False, 0, 0.0


class ContributionDatagram(Datagram):
    """It leaves with the latest signers, and not at all once a newer one is queued or the topic is decided."""

    def __init__(self, votes: "Votes", upstream: Upstream, edge: Edge, contribution: Contribution, byte_count: int):
        super().__init__(edge.peer, contribution, byte_count, VOTES_CLASS, CONTROL)
        self._votes, self._upstream, self._contribution = votes, upstream, contribution
        self.edge, self.cover, self.epoch = edge, CREDITED, contribution.topic[0] + 1

    def prepare(self) -> bool:
        contribution, topic = self._contribution, self._contribution.topic
        is_latest = self._upstream.contributions.get((topic, contribution.child)) == contribution.signers
        if not (is_latest or contribution.is_repeated):
            return False
        self.urgency = self._votes.get_urgency(topic, contribution.is_repeated)
        return topic[1] == items.COMMIT or not self._votes.is_decided(contribution.vote_range, topic)


class Votes:
    def __init__(self, node: "Node") -> None:
        self.node, self.port, self.world = node, node.port, node.world
        self.children: dict[VoteRange, dict[int, Edge]] = {}  # By the ranges that this node aggregates.
        self._upstreams: dict[VoteRange, Upstream] = {}
        self._tallies: dict[tuple[VoteRange, Topic], Tally] = {}
        self._progress_times: dict[Topic, float] = {}
        self._attested: set[tuple[int, int, int]] = set()  # The epoch, the kind and the group.

    def add_child(self, vote_range: VoteRange, edge: Edge | None) -> None:
        """A standby contacts its own parents when it gets its first child. `edge` is None for this node itself."""
        if vote_range not in self.children:
            self.children[vote_range] = {}
            for parent_range in vote_range.parents:
                self.join_range(parent_range, self.node.host.index in vote_range.aggregators)
        if edge is not None:
            self.children[vote_range][edge.peer.index] = edge
            allowance = self.world.table.get_vote_allowance(vote_range.level, self.world.child_sizes[vote_range])
            self.port.set_allowance(edge, allowance, self.world.range_eras[vote_range].last_epoch)

    def join_range(self, vote_range: VoteRange, has_era_edges: bool) -> None:
        if vote_range in self._upstreams:
            return
        upstream = self._upstreams[vote_range] = Upstream(vote_range)
        upstream.position = len(vote_range.aggregators)
        for index in vote_range.aggregators:
            if has_era_edges or index == self.node.host.index:
                self.add_parent(vote_range, self.world.hosts[index])
            else:
                self.node.paths.send_contact(self.world.hosts[index], VOTES, vote_range)
        if not has_era_edges:
            self.node.start_timer(CONTACT_TIMEOUT_SECONDS, self._replace_silent_parents, upstream, False)

    def add_parent(self, vote_range: VoteRange, parent: Host) -> None:
        upstream = self._upstreams.get(vote_range)
        if upstream is None:
            return
        if parent not in upstream.parents:
            upstream.parents.append(parent)
        if parent is self.node.host:
            self.add_child(vote_range, None)
        else:
            edge = self.port.get_edge(parent, VOTES)
            is_child = edge.credit.allowance.standing_bytes > 0
            allowance = edge.credit.allowance if is_child else self.world.table.get_attestation_allowance()
            self.port.set_allowance(edge, allowance, self.world.range_eras[vote_range].last_epoch)
        for topic, child in list(upstream.contributions):
            if not self.is_decided(vote_range, topic):
                self._send_to_parent(upstream, parent, topic, child, False)

    def start_window(self) -> None:
        """An aggregator's grants are its heartbeats."""
        node, eras = self.node, self.world.range_eras
        self._tallies = {key: tally for key, tally in self._tallies.items() if key[1][0] >= node.epoch - 2}
        self._upstreams = {key: item for key, item in self._upstreams.items() if eras[key].last_epoch >= node.epoch - 1}
        for vote_range, children in self.children.items():
            for edge in children.values() if eras[vote_range].last_epoch >= node.epoch else ():
                node.start_timer(1.0, self.port.send_grant, edge, OFFER)
            if not vote_range.parents and node.epoch > 1:
                delay_seconds = ATTENDANCE_SECONDS * vote_range.level + self.world.draws.uniform(0, 6)
                node.start_timer(delay_seconds, self._publish_attendance, vote_range, node.epoch - 1)
        for upstream in self._upstreams.values():
            contributions = upstream.contributions
            upstream.contributions = {key: value for key, value in contributions.items() if key[0][0] >= node.epoch - 3}
            if len(upstream.parents) > MAX_PARENT_COUNT:
                upstream.parents = self._list_live_parents(upstream)[-MAX_PARENT_COUNT:] or upstream.parents[-1:]
            if eras[upstream.vote_range].last_epoch >= node.epoch:
                node.start_timer(HEARTBEAT_SECONDS, self._replace_silent_parents, upstream, False)

    def cast_vote(self, topic: Topic) -> None:
        index = self.node.host.index
        self._send_contribution(self.world.get_era(topic[0]).layout.cells[index], topic, index, 1 << index)

    def get_urgency(self, topic: Topic, is_repeated: bool) -> int:
        if topic[0] != self.node.epoch:
            return ROUTINE if is_repeated or topic[0] < self.node.epoch else REPAIR
        return REPAIR if topic[1] <= items.MERGE else VIEW

    def is_decided(self, vote_range: VoteRange, topic: Topic) -> bool:
        """Return whether further votes on `topic` are useless, as far as this node knows."""
        epoch, kind, _ = topic
        if epoch < self.node.epoch:
            return True
        if kind > items.MERGE:
            return self.node.broadcast.has_item(epoch, get_certificate_bit(topic)) or self.node.consensus.is_past(topic)
        groups = self.world.get_era(epoch).groups
        group = groups[vote_range.voters[0]]
        if group == groups[self.node.host.index] and self.node.broadcast.has_item(epoch, get_certificate_bit(topic)):
            return True
        return (epoch, kind, group) in self._attested

    def handle_contribution(self, edge: Edge | None, contribution: Contribution) -> None:
        vote_range, topic = contribution.vote_range, contribution.topic
        if vote_range not in self.children or self.node.host.is_hostile:
            return
        if topic[1] <= items.MERGE and self.is_decided(vote_range, topic):
            if contribution.is_repeated and edge is not None and topic[0] >= self.node.epoch:
                self._send_attestation(edge, topic, vote_range)
            return
        tally = self._tallies.get((vote_range, topic))
        if tally is None:
            tally = self._tallies[vote_range, topic] = Tally()
        previous = tally.signers.get(contribution.child, 0)
        if not contribution.signers & ~previous:
            return
        aggregates = [*tally.aggregates.get(contribution.child, []), contribution.signers]
        tally.aggregates[contribution.child] = aggregates = sorted(aggregates, key=int.bit_count, reverse=True)
        signers = max(
            [add_disjoint(first, aggregates) for first in (previous, aggregates[0], contribution.signers)],
            key=int.bit_count,
        )
        added_count = signers.bit_count() - previous.bit_count()
        if added_count > 0:
            tally.signers[contribution.child] = signers
            tally.count += added_count
            self._update_tally(vote_range, topic, tally)

    def handle_attestation(self, attestation: Attestation) -> None:
        epoch, kind, _ = attestation.topic
        self._attested.add((epoch, kind, attestation.group))
        if self.world.get_era(epoch).groups[self.node.host.index] == attestation.group:
            self.node.broadcast.add_item(epoch, get_certificate_bit(attestation.topic))

    def handle_attendance(self, epoch: int) -> None:
        """After one miss of most of the votes that it sent, a node adds a parent."""
        present = self.world.attendances[epoch]
        for upstream in list(self._upstreams.values()):
            for (topic, _), signers in upstream.contributions.items():
                is_heartbeat = topic[0] == epoch and topic[1] == items.COMMIT
                if is_heartbeat and 2 * (signers & present).bit_count() < signers.bit_count():
                    self._escalate(upstream)
                    break

    def handle_progress(self, topic: Topic, present: int) -> None:
        """A node repeats signers that the root lacks. It adds a parent if all are missing, or at the third time."""
        now = self._progress_times[topic] = self.world.clock.now
        for upstream in list(self._upstreams.values()):
            for (sent_topic, child), signers in list(upstream.contributions.items()):
                if sent_topic != topic or now <= upstream.sent_times[topic] + IN_FLIGHT_SECONDS:
                    continue
                remainder = self._find_remainder(upstream, topic, child, present)
                if remainder or signers & ~present:
                    upstream.miss_counts[topic] = upstream.miss_counts.get(topic, 0) + 1
                    is_lost = upstream.miss_counts[topic] > 2 or not signers & present
                    self._retry_contribution(upstream, topic, child, is_lost, remainder)

    def _find_remainder(self, upstream: Upstream, topic: Topic, child: int, present: int) -> int:
        """Return a sum of received aggregates that can be added to `present`, which a larger overlapping one cannot."""
        for vote_range in self.children:
            tally = self._tallies.get((vote_range, topic))
            if tally is not None and child == -1 - vote_range.voters[0] and upstream.vote_range in vote_range.parents:
                aggregates = [signers for values in tally.aggregates.values() for signers in values]
                return add_disjoint(present, aggregates) & ~present
        return 0

    def _list_live_parents(self, upstream: Upstream) -> list[Host]:
        host, heard_time = self.node.host, self.node.window_time - HEARTBEAT_SECONDS
        parents = upstream.parents
        return [item for item in parents if item is host or self.port.get_edge(item, VOTES).heard_time > heard_time]

    def _replace_exhausted_parents(self, upstream: Upstream, topic: Topic) -> None:
        """A standby has a window of its own to spend."""
        host, parents = self.node.host, self._list_live_parents(upstream)
        edges = [self.port.get_edge(parent, VOTES) for parent in parents if parent is not host]
        blocked_count = sum([any(item.urgency <= VIEW for item in edge.blocked) for edge in edges])
        is_needed = blocked_count > 0 and len(parents) - blocked_count < min(upstream.vote_range.level, 2)
        if is_needed and not self.is_decided(upstream.vote_range, topic) and self.node.is_blocked_by(topic):
            self._escalate(upstream)

    def _replace_silent_parents(self, upstream: Upstream, is_continued: bool) -> None:
        if upstream.is_searching and not is_continued:
            return
        upstream.is_searching = len(self._list_live_parents(upstream)) < min(upstream.vote_range.level, 2)
        upstream.is_searching &= upstream.position < 4 * len(upstream.vote_range.aggregators)
        if upstream.is_searching and self._contact_next_candidate(upstream):
            self.node.start_timer(CONTACT_TIMEOUT_SECONDS, self._replace_silent_parents, upstream, True)
        else:
            upstream.is_searching = False

    def _contact_next_candidate(self, upstream: Upstream) -> bool:
        node, vote_range = self.node, upstream.vote_range
        if not node.settings.has_escalation or node.host.is_hostile:
            return False
        candidate = self.world.hosts[vote_range.get_candidate(upstream.position)]
        if candidate is node.host:
            self.add_parent(vote_range, candidate)
        elif not node.paths.send_contact(candidate, VOTES, vote_range):
            return False
        upstream.position += 1
        return True

    def _escalate(self, upstream: Upstream) -> None:
        now = self.world.clock.now
        if now >= upstream.escalation_time + OVERDUE_SECONDS and self._contact_next_candidate(upstream):
            upstream.escalation_time = now

    def _send_contribution(self, vote_range: VoteRange, topic: Topic, child: int, signers: int) -> None:
        upstream = self._upstreams.get(vote_range)
        if upstream is None or self.node.host.is_hostile:
            return
        if (topic, child) not in upstream.contributions:
            self.node.start_timer(OVERDUE_SECONDS, self._repeat_contribution, upstream, topic, child, 0)
        upstream.contributions[topic, child], upstream.sent_times[topic] = signers, self.world.clock.now
        parents = self._list_live_parents(upstream) or upstream.parents
        report_count = upstream.report_counts[topic] = upstream.report_counts.get(topic, 0) + 1
        has_escalated = upstream.escalation_time > self.node.window_time
        if report_count > FULL_REPORT_COUNT and vote_range.level > 1 and len(parents) > 2 and not has_escalated:
            offset = (self.node.host.index + report_count) % len(parents)
            parents = (parents + parents)[offset : offset + 2]
        for parent in parents:
            self._send_to_parent(upstream, parent, topic, child, False)
        if topic[1] > items.MERGE and topic[0] == self.node.epoch:
            self.node.start_timer(GRANT_TIMEOUT_SECONDS, self._replace_exhausted_parents, upstream, topic)

    def _repeat_contribution(self, upstream: Upstream, topic: Topic, child: int, attempt: int) -> None:
        """Without progress reports, the top of the tree is the likeliest fault, so the lower levels wait longer."""
        if self.is_decided(upstream.vote_range, topic) or (topic, child) not in upstream.contributions:
            return
        pause_seconds, has_progress = self.world.facts.pause_seconds, self.node.settings.has_progress
        seconds, quiet_seconds = min(OVERDUE_SECONDS * 1.4**attempt, pause_seconds), OVERDUE_SECONDS / 2
        if topic[1] > items.MERGE and has_progress and upstream.vote_range.parents:
            quiet_seconds = pause_seconds * (2 if upstream.vote_range.level <= 2 else 0.6)
        now = self.world.clock.now
        has_reports = now < self._progress_times.get(topic, -1000.0) + 1.5 * pause_seconds
        if not has_reports and now >= upstream.sent_times[topic] + quiet_seconds:
            self._retry_contribution(upstream, topic, child, attempt > 0, 0)
            attempt += 1
        self.node.start_timer(seconds, self._repeat_contribution, upstream, topic, child, attempt)

    def _retry_contribution(
        self, upstream: Upstream, topic: Topic, child: int, adds_parent: bool, remainder: int
    ) -> None:
        if self.is_decided(upstream.vote_range, topic) or (adds_parent and not self.node.is_blocked_by(topic)):
            return
        parents = self._list_live_parents(upstream) or upstream.parents[-MAX_PARENT_COUNT:]
        for parent in [self.world.draws.choice(parents[:-1]), parents[-1]] if len(parents) > 2 else parents:
            self._send_to_parent(upstream, parent, topic, child, True, remainder)
        if adds_parent:
            self._escalate(upstream)

    def _publish_progress(
        self, vote_range: VoteRange, topic: Topic, tally: Tally, count: int, interval_seconds: float
    ) -> None:
        """`count` is that of the previous call. The interval between two reports grows to the period of a pause."""
        world, now = self.world, self.world.clock.now
        if self.is_decided(vote_range, topic) or not self.node.consensus.is_current(topic):
            return
        is_stalled = tally.count < 1.04 * count and tally.count > 0.75 * world.facts.quorum_count
        if not is_stalled:
            tally.growth_time = now
        aggregators, index = vote_range.aggregators, self.node.host.index
        rank = aggregators.index(index) if index in aggregators else len(aggregators)
        due_time = max(tally.growth_time, self._progress_times.get(topic, -1000.0) + interval_seconds)
        if is_stalled and now >= due_time + rank * ROOT_STAGGER_SECONDS:
            reports = world.progress_reports.setdefault(topic[0], [])
            reports.append((topic, sum(tally.signers.values())))
            self.node.broadcast.add_item(topic[0], items.PROGRESS + len(reports) - 1, True)
        if is_stalled:
            interval_seconds = min(interval_seconds + 0.7, world.facts.pause_seconds)
        seconds = PROGRESS_SECONDS * world.draws.uniform(0.7, 1.3)
        self.node.start_timer(seconds, self._publish_progress, vote_range, topic, tally, tally.count, interval_seconds)

    def _send_to_parent(
        self, upstream: Upstream, parent: Host, topic: Topic, child: int, is_repeated: bool, remainder: int = 0
    ) -> None:
        vote_range, signers = upstream.vote_range, remainder or upstream.contributions[topic, child]
        contribution = Contribution(vote_range, topic, child, signers, is_repeated)
        if parent is self.node.host:
            self.handle_contribution(None, contribution)
            return
        edge, byte_count = self.port.get_edge(parent, VOTES), get_report_bytes(self.world.child_sizes[vote_range])
        if not (is_repeated and edge.blocked):
            self.port.enqueue(ContributionDatagram(self, upstream, edge, contribution, byte_count))

    def _update_tally(self, vote_range: VoteRange, topic: Topic, tally: Tally) -> None:
        """A range reports at its share of a quorum. Any other count leaves on a timer that no vote restarts."""
        node, world, is_attestation = self.node, self.world, topic[1] <= items.MERGE
        if is_attestation and vote_range.level == 2:
            if tally.count >= world.facts.threshold:
                self._publish_attestation(vote_range, topic)
            return
        if not vote_range.parents:
            if not tally.has_timer and node.settings.has_progress and node.settings.has_escalation:
                tally.has_timer = True
                self._publish_progress(vote_range, topic, tally, 0, OVERDUE_SECONDS)
            if tally.count >= world.facts.quorum_count:
                world.record_certificate(topic)
                node.broadcast.add_item(topic[0], get_certificate_bit(topic), True)
            return
        expected_count = world.count_expected_votes(vote_range, node.epoch)
        quota = expected_count * (ATTESTATION_QUOTA_SHARE if is_attestation else world.get_quota_share(node.epoch))
        is_late = topic[0] < node.epoch
        if not is_late and tally.count >= quota > tally.reported_count:
            self._send_report(vote_range, topic, tally, tally.report_count)
        elif not tally.has_timer or 2 * tally.count >= quota > 2 * tally.timer_count:
            tally.has_timer, tally.timer_count = True, tally.count
            seconds = node.settings.report_seconds * 2 ** min(2, max(0, tally.report_count - 1))
            if is_late:
                seconds = max(1.0, node.window_time + ATTENDANCE_SECONDS * vote_range.level - world.clock.now)
            elif tally.count < quota:
                seconds = max(seconds, 2.0 if 2 * tally.count >= quota else 6.0)
            node.start_timer(seconds, self._send_report, vote_range, topic, tally, tally.report_count)

    def _send_report(self, vote_range: VoteRange, topic: Topic, tally: Tally, report_count: int) -> None:
        if report_count != tally.report_count:
            return
        tally.has_timer = False
        if topic[1] != items.COMMIT and self.is_decided(vote_range, topic):
            return
        tally.report_count += 1
        tally.reported_count = tally.count
        parent_range = vote_range.get_parent(topic[2] if topic[1] > items.MERGE else 0)
        self._send_contribution(parent_range, topic, -1 - vote_range.voters[0], sum(tally.signers.values()))

    def _publish_attestation(self, vote_range: VoteRange, topic: Topic) -> None:
        groups = self.world.get_era(topic[0]).groups
        group, heard_time = groups[vote_range.voters[0]], self.world.clock.now - 20
        self.world.record_attestation(topic, group)
        self.handle_attestation(Attestation(topic, group))
        edges = [edge for edge in self.children[vote_range].values() if edge.heard_time > heard_time]
        self.world.draws.shuffle(edges)
        for edge in edges[:ATTESTATION_RECEIVER_COUNT]:
            self._send_attestation(edge, topic, vote_range)

    def _send_attestation(self, edge: Edge, topic: Topic, vote_range: VoteRange) -> None:
        message = Attestation(topic, self.world.get_era(topic[0]).groups[vote_range.voters[0]])
        datagram = self.port.send_message(edge, message, ATTESTATION_BYTES, VOTES_CLASS, CONTROL, CREDITED, REPAIR)
        datagram.epoch = topic[0]

    def _publish_attendance(self, vote_range: VoteRange, epoch: int) -> None:
        """The late commit votes are the heartbeats. The model broadcasts only the first root's attendance."""
        for view in range(3):
            tally = self._tallies.get((vote_range, (epoch, items.COMMIT, view)))
            if tally and tally.count >= self.world.facts.quorum_count and epoch not in self.world.attendances:
                self.world.attendances[epoch] = sum(tally.signers.values())
                self.node.broadcast.add_item(epoch, items.ATTENDANCE)
