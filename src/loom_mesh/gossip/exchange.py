"""One node's part in turning the groups' sketches of one epoch into the delta.

At each stage a group's members compute the same result, sign it once, and offer its parts when it is attested. They
need no agreement on a merge's inputs: an attested input reaches all of them, and one without an attestation reaches
none. Each member therefore merges when it holds all inputs, or those that it holds at the deadline.
"""

import functools
import itertools
import math
from collections.abc import Callable, Sequence
from typing import Protocol

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.records import Certificate, FalseResult, Kind, Topic, hash_statement
from loom_mesh.chain.state import Assignment
from loom_mesh.chain.topology import get_part_index, list_partners
from loom_mesh.gossip.aggregation import Aggregation
from loom_mesh.gossip.aggregation_tree import AggregationTree
from loom_mesh.gossip.broadcast import Flood
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.distribution import Distributor
from loom_mesh.gossip.matching import Matching
from loom_mesh.gossip.parts import StageResult, get_part_size, verify_part
from loom_mesh.gossip.timing import Timers, compute_deadline_factor
from loom_mesh.network.messages import Contribution, ItemId, Part, SignedBody

# Shares of the epoch latency. Unsolicited requests start this long after a stage's first output has arrived
# and the previous epoch is final.
PURSUIT_DELAY = 0.35
# From the start of those requests:
INPUT_DEADLINE = 0.35
DELTA_DEADLINE = 0.55
INTERRUPTED_DEADLINE = 0.125  # From the start of an exchange that a restart has interrupted.
OWN_OUTPUT_DELAY = 0.2  # From an attestation. A member that needs longer for the result fetches it instead.
LATE_VOTE_DELAY = 0.05  # From an attestation. A member that signs even later has missed it.
SPREAD_DEADLINE = 4  # In transfer latencies, from the time at which all slices are known to exist.
COLLECTION_DELAY = 1.25  # In submission delays.
CATCH_UP_EPOCH_COUNT = 4
LEADER_SOURCE_COUNT = 5


class ExchangeHost(Protocol):
    def start_merge(self, group: int, inputs: Sequence[Part], on_done: Callable[[StageResult], None]) -> None: ...

    def is_training(self, epoch: int) -> bool:
        """Return whether this node is on course to finish the task of `epoch`."""

    def estimate_task_seconds(self, epoch: int) -> float:
        """Return the time until this node finishes the task of `epoch`; infinity if it is not training for it."""

    def handle_delta_progress(self, epoch: int) -> None:
        """A slice of the delta has arrived, or the wait for them has ended."""


class Exchange:
    def __init__(
        self, context: NodeContext, assignment: Assignment, distributor: Distributor, host: ExchangeHost
    ) -> None:
        self._context, self._assignment, self._distributor, self._host = context, assignment, distributor, host
        self._epoch, self._last_stage = assignment.epoch, len(context.plan.fan_ins)
        self._timers = Timers(context.clock)
        self._earliest_end_time = -math.inf
        self.end_time = math.inf  # Of the wait for the delta.
        self.matching = Matching(assignment, context.plan.parts_per_slice)
        self.group = assignment.find_group(context.node_id)
        self.members = () if self.group is None else assignment.groups[self.group]
        self._attesters = () if self.group is None else assignment.era.get_attesters(self.group)
        self.group_relays = list(filter(set(self.members).__contains__, reversed(assignment.relays)))
        self.flood = Flood(context, self.members, self.group_relays)
        self.parts: dict[ItemId, Part] = {}
        self.is_delta_ready = False
        self.evidence: dict[int, FalseResult] = {}
        self._results: dict[int, StageResult] = {}
        self._attestations: dict[int, Certificate] = {}
        self._late_vote_time = math.inf
        self._late_voters: set[int] = set()
        self._closed_stages: set[int] = set()  # Stages whose outputs are no longer needed as inputs.
        self._attested_groups: set[int] = set()  # Those whose slice of the delta is known to exist.
        self._aggregations = [self._create_aggregation(stage) for stage in range(self._last_stage + 1) if self.members]
        # Element s lists the outputs of stage s that this node needs.
        self._inputs = [self._list_inputs(stage) for stage in range(self._last_stage + 1)]
        for items in self._inputs:
            for item in items:
                distributor.expect_item(item, get_part_size(context.plan, item.stage), self._accept_part)
        # After a restart of all nodes, none has the residual to train for the epochs that were in flight.
        is_new_era = assignment.era.start_epoch > context.start_epoch + context.config.pipeline_depth
        self.is_interrupted = context.is_recently_restarted(assignment.base_epoch) and not is_new_era
        interrupted_share = INTERRUPTED_DEADLINE * context.timing.expected_seconds / context.timing.latency_seconds
        self._idle_share = interrupted_share if self.is_interrupted else 1
        # A node that registered after the assignment gets no offers, but a bare quorum needs its timeout vote.
        is_unmatched = context.timing.has_long_epochs and context.node_id not in assignment.registry
        if not assignment.has_task:
            self._idle_share = INTERRUPTED_DEADLINE
        if is_unmatched:
            self._idle_share = min(self._idle_share, DELTA_DEADLINE)
        self._restart_idle_timer(self._idle_share if self.members or self.is_interrupted or is_unmatched else 2)

    def close(self) -> None:
        self._timers.close()
        for aggregation in self._aggregations:
            aggregation.close()

    def start_deadlines(self, previous_end_time: float) -> None:
        """The previous epoch is finalized. Until now it had priority on all links, so nothing could be overdue."""
        context = self._context
        self._earliest_end_time = min(previous_end_time, context.clock.time()) + context.plan.min_epoch_seconds
        if context.plan.min_epoch_seconds and context.state.epoch <= context.catch_up_epoch + CATCH_UP_EPOCH_COUNT:
            # Where votes fill the links, a part takes a whole epoch, and a node that is behind would stay behind.
            part_seconds = context.plan.delta_part_bytes / context.plan.uplink_bytes_per_second
            self._earliest_end_time = max(self._earliest_end_time, context.clock.time() + 2 * part_seconds)
        if self._waits_for_operations():
            self._earliest_end_time = context.clock.time() + COLLECTION_DELAY * context.timing.submission_seconds
        for item in filter(self.parts.__contains__, self._inputs[-1]):
            self._record_slice(item.group)
        for stage, items in enumerate(self._inputs):
            if any(item in self.parts for item in items):
                self._schedule_deadlines(stage)
        if not (self.is_delta_ready or self._timers.is_scheduled("idle")):
            self._restart_idle_timer(min(self._idle_share, PURSUIT_DELAY + DELTA_DEADLINE))

    def list_delta_slices(self) -> list[list[Part]]:
        """Return the parts of each slice, or none of them if one is missing or belongs to another attested merge."""
        plan = self._context.plan
        slices: list[list[Part]] = [[] for _ in range(plan.group_count)]
        for item in filter(self.parts.__contains__, self._inputs[-1]):
            slices[item.group].append(self.parts[item])
        return [
            parts if sum(part.statement == parts[0].statement for part in parts) == plan.parts_per_slice else []
            for parts in slices
        ]

    def has_spread_failed(self) -> bool:
        """Return whether a slice that exists has not reached this node within `SPREAD_DEADLINE`."""
        has_deadline = len(self._attested_groups) == self._context.plan.group_count
        return has_deadline and not (self._timers.is_scheduled("spread") or all(self.list_delta_slices()))

    def pursue_delta(self, slice_mask: int, delay: float) -> None:
        """A block names these slices, so they exist."""
        items = [item for item in self._inputs[-1] if slice_mask >> item.group & 1]
        for item in items:
            self._record_slice(item.group)
        self._timers.schedule("delta", delay, functools.partial(self._pursue_items, items))

    def abandon_delta(self) -> bool:
        """Stop downloading the delta, so that it can be fetched by digest. Return False if it is too early."""
        if not self._distributor.can_replace_downloads(self._inputs[-1]):
            return False
        self._close_stages(self._last_stage + 1)
        return True

    def submit_result(self, stage: int, result: StageResult) -> None:
        self._results[stage] = result
        is_last_merge = stage == self._last_stage > 0
        self._restart_idle_timer(DELTA_DEADLINE if is_last_merge and self._context.timing.has_long_epochs else 1.5)
        self._aggregations[stage].cast_vote(hash_statement(result.statement))
        self._publish_result(stage)

    def find_aggregation(self, topic: Topic) -> Aggregation | None:
        is_known = topic.group == self.group and topic.index <= self._last_stage
        return self._aggregations[topic.index] if is_known else None

    def handle_contribution(self, sender: int, contribution: Contribution) -> None:
        if aggregation := self.find_aggregation(contribution.topic):
            aggregation.handle_contribution(sender, contribution)
            if contribution.topic.index == contribution.level == 0:
                self._check_vote(sender, contribution.digest, contribution.aggregate.signature)
                self._answer_late_vote(sender)

    def handle_attestation(self, attestation: Certificate) -> None:
        stage = attestation.topic.index
        if (
            attestation.topic.group == self.group
            and stage <= self._last_stage
            and stage not in self._attestations
            and self._context.verifier.verify_attestation(self._assignment, attestation)
        ):
            self._accept_attestation(attestation, is_origin=False)

    def _create_aggregation(self, stage: int) -> Aggregation:
        topic = Topic(Kind.ATTEST, self._epoch, stage, self.group or 0)
        tree = AggregationTree(len(self._attesters), self.group_relays, topic)
        threshold, task_id = self._assignment.era.threshold, self._assignment.task_id
        return Aggregation(self._context, topic, self._attesters, tree, threshold, self._accept_attestation, task_id)

    def _list_inputs(self, stage: int) -> list[ItemId]:
        plan, fan_ins = self._context.plan, self._context.plan.fan_ins
        if stage == self._last_stage:
            indices = itertools.product(range(plan.group_count), range(plan.parts_per_slice))
            return [ItemId(self._epoch, stage, group, part_index) for group, part_index in indices]
        if self.group is None:
            return []
        part_index = get_part_index(fan_ins, stage + 1, self.group)
        return [
            ItemId(self._epoch, stage, group, part_index) for group in list_partners(fan_ins, stage + 1, self.group)
        ]

    def _waits_for_operations(self) -> bool:
        """After a slow epoch, the next delta is ready at once. A long task leaves time to collect heartbeats first."""
        return self._context.timing.has_long_epochs and self._context.timing.is_compute_bound

    def _get_deadline(self, latency_share: float) -> float:
        context = self._context
        return (
            latency_share * context.timing.latency_seconds * compute_deadline_factor(context.state.degraded_epoch_count)
        )

    def _check_vote(self, node_id: int, digest: bytes, signature: bytes) -> None:
        attestation = self._attestations.get(0)
        if (
            attestation
            and digest != attestation.digest
            and len(digest) == len(attestation.digest)
            and node_id not in self.evidence
            and self._context.verifier.verify_vote(
                [node_id], attestation.topic, digest + self._assignment.task_id, signature
            )
        ):
            self.evidence[node_id] = FalseResult(node_id, digest, signature, attestation)

    def _answer_late_vote(self, sender: int) -> None:
        """Without the attestation, a member that started late would download its own sketch instead of serving it."""
        is_late = self._context.clock.time() > self._late_vote_time and not self._timers.is_closed
        if is_late and sender in self._attesters and sender not in self._late_voters:
            self._late_voters.add(sender)
            if self._context.allows_optional_traffic():
                self._context.send_message([sender], self._attestations[0])

    def _accept_attestation(self, attestation: Certificate, is_origin: bool = True) -> None:
        stage = attestation.topic.index
        self._attestations[stage] = attestation
        self._aggregations[stage].close()
        self.flood.forward_message(attestation, is_origin)
        self._context.record_event("attested", epoch=self._epoch, stage=stage)
        if stage == 0:
            self._late_vote_time = self._context.clock.time() + LATE_VOTE_DELAY * self._context.timing.latency_seconds
            for vote in self._aggregations[0].list_single_votes():
                self._check_vote(*vote)
        self._publish_result(stage)
        delay = OWN_OUTPUT_DELAY * self._context.timing.latency_seconds
        if stage in self._results or (stage == 0 and self._host.estimate_task_seconds(self._epoch) > delay):
            delay = 0
        self._timers.schedule(("own", stage), delay, functools.partial(self._fetch_own_output, stage))

    def _fetch_own_output(self, stage: int) -> None:
        """Take the group's output from another member, if this node has not computed it."""
        self._close_stages(stage)
        if stage == self._last_stage:
            self._record_slice(self.group or 0)
        for item in self._inputs[stage]:
            if item.group == self.group:
                self._distributor.pursue_item(item, self.group_relays)

    def _close_stages(self, stage_count: int) -> None:
        for stage in range(stage_count):
            self._closed_stages.add(stage)
            for item in self._inputs[stage]:
                self._distributor.cancel_download(item)

    def _publish_result(self, stage: int) -> None:
        result, attestation = self._results.get(stage), self._attestations.get(stage)
        if result and attestation and attestation.digest == hash_statement(result.statement):
            for index in self._rotate_indices(len(result.parts), stage):
                item = ItemId(self._epoch, stage, attestation.topic.group, index)
                self._add_part(
                    Part(item, result.statement, attestation.aggregate, result.proofs[index], result.parts[index])
                )

    def _rotate_indices(self, count: int, stage: int) -> list[int]:
        """Groups serve their partners in different orders, so that all partners receive at the same rate."""
        own = self._inputs[stage][0].part_index if stage < self._last_stage else self.group or 0
        return [(own + 1 + offset) % count for offset in range(count)]

    def _offer_part(self, item: ItemId, node_id: int) -> None:
        plan, leader = self._context.plan, self._assignment.leader
        if item.stage < self._last_stage:
            targets = [list_partners(plan.fan_ins, item.stage + 1, item.group)[item.part_index]]
        else:
            targets = self._rotate_indices(plan.group_count, item.stage)
            # The leader gets the delta first, so that its proposal travels while the others still receive.
            sources = self.group_relays[: max(LEADER_SOURCE_COUNT, 2 * plan.parts_per_slice)]
            if node_id in sources[item.part_index :: plan.parts_per_slice]:
                self._distributor.offer_urgently(item, [leader])
        self._distributor.prefer_receivers(item, self.members)
        for target in targets:
            receivers = self.matching.list_receivers(node_id, item, target, item.stage == self._last_stage)
            self._distributor.queue_offers(item, receivers)

    def _accept_part(self, part: Part | SignedBody) -> bool:
        context = self._context
        if not (isinstance(part, Part) and verify_part(context.verifier, context.plan, self._assignment, part)):
            return False
        self._add_part(part)
        return True

    def _add_part(self, part: Part) -> None:
        item, stage = part.item, part.item.stage
        if item in self.parts or self._timers.is_closed:
            return
        self.parts[item] = part
        self._distributor.hold_item(part, get_part_size(self._context.plan, stage))
        if item.group == self.group and self._context.node_id is not None:
            self._offer_part(item, self._context.node_id)
        if item not in self._inputs[stage]:
            return
        self._restart_idle_timer(2)
        self._schedule_deadlines(stage)
        if stage == self._last_stage:
            self._record_slice(item.group)
            self._host.handle_delta_progress(self._epoch)

    def _record_slice(self, group: int) -> None:
        """The slice of `group` exists, so the wait for its offers need not allow for a long task."""
        timing, is_next = self._context.timing, self._epoch == self._context.state.epoch + 1
        if timing.has_long_epochs and is_next and group not in self._attested_groups:
            self._attested_groups.add(group)
            items = [item for item in self._inputs[-1] if item.group == group]
            for item in items:
                self._distributor.reset_pursuit(item)
            pursue = functools.partial(self._pursue_items, items)
            self._timers.schedule(("slice", group), timing.transfer_latency_seconds, pursue)
            if len(self._attested_groups) == self._context.plan.group_count:
                # If the holders have no traffic allowance left, only the next view can end the epoch.
                delay = SPREAD_DEADLINE * timing.transfer_latency_seconds
                factor = compute_deadline_factor(self._context.state.degraded_epoch_count)
                self._timers.schedule("spread", delay * factor, self._end_wait)

    def _schedule_deadlines(self, stage: int) -> None:
        missing = [item.group for item in self._inputs[stage] if item not in self.parts]
        if stage == self._last_stage > 0:
            # A group whose sketch reached no other group is unlikely to attest a slice.
            masks = [
                decode_mask(part.statement.contributors) for part in self.parts.values() if part.item.stage == stage
            ]
            missing = [group for group in missing if any(mask >> group & 1 for mask in masks)]
        elif self._context.state.degraded_epoch_count:
            missing = list(filter(self._can_attest, missing))
        proceed = self._end_wait if stage == self._last_stage else functools.partial(self._merge_outputs, stage)
        is_next = self._epoch == self._context.state.epoch + 1
        if not missing and (is_next or not (self._context.plan.min_epoch_seconds or self._waits_for_operations())):
            delay = max(0.0, self._earliest_end_time - self._context.clock.time())
            self._timers.schedule(("deadline", stage), delay if stage == self._last_stage else 0, proceed)
        elif is_next:
            # With long tasks, a missing slice usually does not exist yet, so one part serves as a probe.
            is_probe = self._context.timing.has_long_epochs and stage == self._last_stage
            items = [item for item in self._inputs[stage] if not (is_probe and item.part_index)]
            pursue = functools.partial(self._pursue_items, items)
            self._timers.schedule(("pursuit", stage), PURSUIT_DELAY * self._context.timing.latency_seconds, pursue)
            share = DELTA_DEADLINE if stage == self._last_stage else INPUT_DEADLINE
            self._timers.schedule(("deadline", stage), self._get_deadline(PURSUIT_DELAY + share), proceed)

    def _can_attest(self, group: int) -> bool:
        """Return False if `group` seems to have too few working attesters, and none of its parts has arrived."""
        era, state = self._assignment.era, self._context.state
        present_count = sum(node_id not in state.missed_heartbeats for node_id in era.get_attesters(group))
        # Long tasks leave no time to recompute a residual, so a group that has failed stays so until the next era.
        commitments = state.recent[-1].commitments if era.start_epoch <= state.epoch and not self._last_stage else ()
        has_failed = any(commitments) and not commitments[group]
        is_expected = present_count >= era.threshold and not (has_failed and self._context.timing.has_long_epochs)
        return is_expected or any(item.group == group for item in self.parts)

    def _pursue_items(self, items: Sequence[ItemId]) -> None:
        """Most nodes hold a delta that is overdue here, and its groups may have no traffic allowance left."""
        for item in items:
            holders: Sequence[int] = self._assignment.relays
            if item.stage < self._last_stage:
                holders = list(filter(self._context.is_reachable, self._assignment.groups[item.group]))
            self._distributor.pursue_item(item, holders)

    def _merge_outputs(self, stage: int) -> None:
        if stage not in self._closed_stages and self.group is not None:
            self._close_stages(stage + 1)
            inputs = [self.parts[item] for item in self._inputs[stage] if item in self.parts]
            self._host.start_merge(self.group, inputs, functools.partial(self.submit_result, stage + 1))

    def _restart_idle_timer(self, latency_share: float) -> None:
        self._timers.cancel("idle")
        self._timers.schedule("idle", self._get_deadline(latency_share), self._handle_idle_timeout)

    def _handle_idle_timeout(self) -> None:
        """While the previous epoch is open, transfers may not have begun, so `start_deadlines` restarts the timer."""
        if self._host.is_training(self._epoch):
            self._restart_idle_timer(self._idle_share)
        elif self._epoch == self._context.state.epoch + 1 or (self.is_interrupted and not self._waits_for_operations()):
            self._end_wait()

    def _end_wait(self) -> None:
        if not self.is_delta_ready:
            self.is_delta_ready, self.end_time = True, self._context.clock.time()
            slice_count = sum(map(bool, self.list_delta_slices()))
            self._context.record_event("delta_ready", epoch=self._epoch, slice_count=slice_count)
            self._host.handle_delta_progress(self._epoch)
