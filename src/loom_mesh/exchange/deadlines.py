"""Decides how long one epoch waits for the outputs of a stage. See journal/exchange-deadlines.md.

A deadline depends only on events and durations that all members of a group observe alike. A group with a fixed task
size can only be awaited. One whose tasks are sized gets a smaller task after an omission, so a minority of such groups
is awaited only while that costs the others less than the omission.
"""

import math
from collections.abc import Collection

from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.pace import get_pace_seconds
from loom_mesh.chain.state import RECENT_EPOCH_COUNT
from loom_mesh.exchange.channel import MIN_WAIT_TASKS, Channel
from loom_mesh.overlay.timing import HOP_BYTES, PROPAGATION_SECONDS

MIN_PROMPT_OMISSION_GROUP_COUNT = 8  # With fewer groups, one that a block has omitted is awaited once more.
TASKS_PER_PENDING_SHARE = 3  # Waiting pays in proportion to the updates that are at stake.
SIZED_TASKS_PER_SHARE = 2  # The same, beyond the planned time. At 1, the wait would cost as much as the omission.
STAGE_WAIT_HOPS = 12  # For a vote timeout and a round of queries.
UNLIKELY_WAIT_SHARE = 0.4  # Of a stage's transfer time.
USUAL_TRANSFER_SHARE = 0.6  # Of the same: the time without repairs.
PLANNED_EPOCH_TASKS = 1.1  # A group is on time if the epoch lasts at most this many planned task durations.
MAX_PLAN_ERROR = 1.5  # Beyond this factor, the measured task duration replaces the planned one.
MIN_GRACE_HOPS = 4  # Nodes finalize a block at different times.
MAX_EARLY_MISSING_SHARE = 1 / 4
MIN_EMPTY_WAIT_PACES = 3  # For links that are slower than planned.
# Of `Channel.delta_delay_ratio`: the first merges ended about at the parent's block, or only started then.
LATE_RATIO, DEFERRED_RATIO = 1.25, 2.5
JOINING_RESERVE_SHARE = 0.3  # Of the threshold. So many reserves replace a fifth of the usual mergers.
DEADLINE_GROWTH = 1.25  # Per empty block. The state has only `RECENT_EPOCH_COUNT` blocks, which bounds it.


class Deadlines:
    def __init__(self, channel: Channel, assignment: Assignment) -> None:
        self._channel, self._assignment, self._topology = channel, assignment, assignment.era.exchange.topology
        self.start_time = math.inf  # Of the epoch's transfers, as far as this node knows.
        self.release_time = math.inf  # Of the sketches.
        self.attested_mask = 0  # The groups that are known to have finished their task.
        self.announced_outputs: set[int] = set()  # Their parents claim that they exist.

    def estimate_transfer_seconds(self) -> float:
        """Return the time in which the outputs of a stage are attested and delivered, repairs included."""
        timing, delta_bytes = self._channel.local.timing, self._assignment.era.exchange.delta_inbound_bytes
        return STAGE_WAIT_HOPS * timing.hop_seconds + timing.estimate_transfer_seconds(delta_bytes)

    def compute_planned_transfer_seconds(self) -> float:
        """Like `estimate_transfer_seconds`, but equal at all nodes, and independent of any congestion."""
        local = self._channel.local
        byte_count = (STAGE_WAIT_HOPS + 1) * (HOP_BYTES + len(local.state.registry) / 8)
        byte_count += self._assignment.era.exchange.delta_inbound_bytes
        return (STAGE_WAIT_HOPS + 1) * PROPAGATION_SECONDS + byte_count / local.plan.uplink_bytes_per_second

    def estimate_stage_seconds(self, outputs: range) -> float:
        """The `outputs` of a merge may have waited for their own inputs."""
        return self._get_growth_factor() * (self._get_stage(outputs) + 1) * self.estimate_transfer_seconds()

    def _get_growth_factor(self) -> float:
        """A restart explains `pipeline_depth` empty blocks. Further ones show that the waits may be too short."""
        return DEADLINE_GROWTH ** max(0, self._channel.empty_block_count - self._channel.local.config.pipeline_depth)

    def estimate_idle_seconds(self) -> float:
        """Return the time without activity after which no further part of the delta is expected."""
        outputs = self._topology.delta_outputs
        return self._estimate_task_seconds(outputs) + self.estimate_stage_seconds(outputs)

    def compute_empty_deadline(self) -> float:
        """Return when a node that holds no part of the delta stops waiting for an epoch with sized tasks.

        No node votes for an empty block earlier, so all must agree on it. It therefore ignores the measured hops and
        the progress of the exchange, and covers the longest waits of all stages.
        """
        local, round_count = self._channel.local, self._topology.round_count
        stage_seconds, task_seconds = self.compute_planned_transfer_seconds(), self._get_task_seconds()
        seconds = self._limit_wait((1 + TASKS_PER_PENDING_SHARE / 2) * task_seconds)
        seconds += (round_count / 2 + (round_count > 0)) * task_seconds + (round_count + 1) * stage_seconds
        seconds = max(seconds, MIN_EMPTY_WAIT_PACES * get_pace_seconds(local.state))
        return self._channel.finalization_time + self._get_growth_factor() * seconds

    def _get_task_seconds(self) -> float:
        """All nodes share the planned duration. The shortest sample includes the fewest waits of a slow epoch."""
        channel, planned_seconds = self._channel, self._assignment.task_seconds
        if not planned_seconds:
            return channel.task_seconds
        measured_seconds = min(channel.task_samples, default=channel.local.timing.task_seconds)
        return max(planned_seconds, measured_seconds / MAX_PLAN_ERROR)

    def is_pending(self, output: int) -> bool:
        """Return whether `output` is a sketch whose repair should wait, because its group may still train.

        Two rounds leave no time for that, and each merge needs most of its members to hold all inputs.
        """
        role = self._topology.get_role(output)
        is_known = output in self.announced_outputs or self.attested_mask >> role & 1
        return not (is_known or self._topology.get_stage(role) or self._topology.round_count > 1)

    def list_unlikely_outputs(self, outputs: Collection[int]) -> set[int]:
        return {output for output in outputs if self._is_failing(self._topology.get_role(output))}

    def compute_unlikely_deadline(self, outputs: range, progress_time: float) -> float:
        """Return the end of the wait if only unlikely ones of `outputs` are missing since `progress_time`.

        A merge that is ahead of its plan keeps waiting. Otherwise a group that sends later than the others would
        stay unlikely for good.
        """
        wait_seconds = UNLIKELY_WAIT_SHARE * self.estimate_stage_seconds(outputs)
        is_merged = self._get_stage(outputs) > 0  # The other merges of that stage have already waited for the tasks.
        deadline = progress_time + max(0 if is_merged else self._estimate_task_seconds(outputs), wait_seconds)
        lead = self._assignment.epoch - self._channel.local.state.epoch
        if lead <= 1 or outputs == self._topology.delta_outputs:
            return deadline
        planned_seconds = lead * self._assignment.task_seconds - self._estimate_remaining_seconds()
        earliest_time = self._channel.finalization_time + max(wait_seconds, planned_seconds)
        return max(deadline, earliest_time) if self._channel.is_in_window(self._assignment.epoch) else math.inf

    def compute_deadline(
        self, outputs: range, missing: Collection[int], start_time: float, progress_time: float
    ) -> float:
        """The first of `outputs` appeared at `start_time`, and the latest at `progress_time`."""
        channel, stage, stage_seconds = self._channel, self._get_stage(outputs), self.estimate_stage_seconds(outputs)
        block_time, lead = channel.finalization_time, self._assignment.epoch - channel.local.state.epoch
        is_early = channel.is_in_window(self._assignment.epoch) and self._may_merge_early(outputs, missing)
        if self.is_late_minority(outputs, missing) and (lead <= 1 or is_early):
            transfer_seconds = stage_seconds * (1 if self._is_network_slow() else USUAL_TRANSFER_SHARE)
            merge_time = block_time + self._estimate_grace_seconds(outputs, max(1, lead))
            if lead > 1 or self._is_network_slow():  # Senders may have deferred the input until that block.
                progress_time = max(progress_time, block_time)
            return max(merge_time + transfer_seconds * (stage > 0), progress_time + transfer_seconds)
        if lead > 1:  # Senders may have deferred the input.
            return math.inf
        if stage:  # The mergers have waited for tasks since then, and their receivers must not repeat that wait.
            start_time = min(start_time, self.start_time, block_time + self._get_task_seconds())
        task_deadline = max(start_time, block_time) + self._estimate_task_seconds(outputs)
        return max(task_deadline, max(progress_time, block_time) + stage_seconds)

    def compute_early_deadline(self, outputs: range, missing: Collection[int], evidence_time: float) -> float:
        """Return when a first merge of two rounds omits a few late groups, or infinity unless the mesh is healthy.

        Half of the `outputs` had arrived at `evidence_time`. A second of waiting costs as much as two omissions, but
        an input that is in transit at the deadline splits the votes. See journal/late-groups.md.
        """
        channel, is_first_merge = self._channel, self._topology.round_count > 1 and not self._get_stage(outputs)
        if not (is_first_merge and self.is_late_minority(outputs, missing) and self._may_merge_early(outputs, missing)):
            return math.inf
        if self._is_network_slow():
            return math.inf
        lead = self._assignment.epoch - channel.local.state.epoch
        planned_time = channel.finalization_time + self._estimate_planned_seconds(lead)
        wait_seconds = USUAL_TRANSFER_SHARE * self.estimate_stage_seconds(outputs)
        return max(planned_time, max(evidence_time, self.release_time) + wait_seconds)

    def compute_reserve_time(self, role: int, reserve_rank: int, departure_time: float) -> float:
        """Return when a reserve joins the merge `role` unless it is attested. The sketches left at `departure_time`."""
        channel, transfer_seconds = self._channel, self.estimate_transfer_seconds()
        is_needed = reserve_rank < math.ceil(JOINING_RESERVE_SHARE * self._assignment.era.threshold)
        # Behind a late delta, full windows delay every merge, and further mergers would only fill more.
        if not (is_needed and channel.is_in_window(self._assignment.epoch)) or channel.delta_delay_ratio > LATE_RATIO:
            return math.inf
        planned_seconds = self._estimate_planned_seconds(self._assignment.epoch - channel.local.state.epoch)
        block_time = channel.finalization_time + max(planned_seconds, transfer_seconds / 2)  # Inputs may be deferred.
        transfer_count = self._topology.get_stage(role) - 1 / 2
        return max(departure_time + transfer_seconds, block_time) + transfer_count * transfer_seconds

    def is_late_minority(self, outputs: range, missing: Collection[int]) -> bool:
        """Return whether tasks are sized, most `outputs` have arrived, and nothing shows that the others exist."""
        return (
            self._assignment.task_seconds > 0
            and 2 * len(missing) < len(outputs)
            and self.announced_outputs.isdisjoint(missing)
            and not any(self.attested_mask >> self._topology.get_role(output) & 1 for output in missing)
        )

    def _may_merge_early(self, outputs: range, missing: Collection[int]) -> bool:
        """With two rounds, a merge is due before the previous block. Full windows would explain `missing` inputs."""
        channel, is_merge = self._channel, outputs != self._topology.delta_outputs
        is_few = len(missing) <= max(1, MAX_EARLY_MISSING_SHARE * len(outputs))
        return is_merge and is_few and channel.has_room(0) and not channel.is_epoch_slow()

    def _is_network_slow(self) -> bool:
        """After an epoch that outlasted the tasks, a missing input is probably in transit, and would split votes."""
        return (
            self._topology.round_count > 0
            and self._channel.latest_epoch_seconds > MAX_PLAN_ERROR * self._get_task_seconds()
        )

    def _estimate_grace_seconds(self, outputs: range, lead: int) -> float:
        """Return the time from the block `lead` epochs earlier until the mergers omit a minority of the sketches."""
        topology, timing, task_seconds = self._topology, self._channel.local.timing, self._get_task_seconds()
        pending_share = len(set(self._list_pending_groups(outputs))) / topology.group_count
        extra_seconds = max(SIZED_TASKS_PER_SHARE * pending_share * task_seconds, MIN_GRACE_HOPS * timing.hop_seconds)
        return lead * self._limit_wait((max(0, self._estimate_planned_seconds(lead)) + extra_seconds) / lead)

    def _estimate_planned_seconds(self, lead: int) -> float:
        """Return the time from the block `lead` epochs earlier until the first merges are due."""
        return lead * PLANNED_EPOCH_TASKS * self._get_task_seconds() - self._estimate_remaining_seconds()

    def _estimate_remaining_seconds(self) -> float:
        """Return the time from the first merges to their block."""
        local = self._channel.local
        vote_seconds = 2 * local.timing.estimate_phase_seconds(len(local.state.registry))
        return self._topology.round_count * self.estimate_transfer_seconds() + vote_seconds

    def _estimate_task_seconds(self, outputs: range) -> float:
        """Return how long `outputs` may wait for groups that still train.

        A group of the previous block had finished that task before the block was final, so it needs one more.
        """
        pending, task_seconds = self._list_pending_groups(outputs), self._get_task_seconds()
        pending_share = len(pending) / len(self._list_sketches(outputs))
        if all(map(self._is_failing, set(pending))):
            return pending_share * task_seconds
        wait_seconds = (1 + TASKS_PER_PENDING_SHARE * min(pending_share, 1 / 2)) * task_seconds
        return self._get_stage(outputs) / 2 * task_seconds + self._limit_wait(wait_seconds)

    def _limit_wait(self, seconds: float) -> float:
        return min(seconds, max(MIN_WAIT_TASKS * self._get_task_seconds(), self._channel.max_wait_seconds))

    def _get_stage(self, outputs: range) -> int:
        return self._topology.get_stage(self._topology.get_role(outputs[0]))

    def _list_sketches(self, outputs: range) -> range:
        topology = self._topology
        return range(topology.group_count * topology.slice_count) if self._get_stage(outputs) else outputs

    def _list_pending_groups(self, outputs: range) -> list[int]:
        """Return the group of each sketch slice for `outputs` that is not known to exist."""
        topology, sketches = self._topology, self._list_sketches(outputs)
        groups = range(topology.group_count) if self._get_stage(outputs) else map(topology.get_role, outputs)
        return [
            group
            for group in dict.fromkeys(group for group in groups if not self.attested_mask >> group & 1)
            for output in topology.list_outputs(group)
            if output in sketches and output not in self.announced_outputs
        ]

    def _is_failing(self, role: int) -> bool:
        """Return whether the latest blocks lack the output of `role`, and no remedy is expected to apply yet.

        An empty block lacks every role's output, so it is no evidence against any of them.
        """
        if self._channel.empty_block_count:
            return False
        state, assignment, group_count = self._channel.local.state, self._assignment, self._topology.group_count
        latest, min_count = state.assignments[-1], 1 + (group_count < MIN_PROMPT_OMISSION_GROUP_COUNT)
        if latest.era.start_epoch != assignment.era.start_epoch:
            latest = assignment
        if (merge := role - group_count) >= 0:
            is_replaced = latest.mergers[merge] != assignment.mergers[merge]
            miss_count = state.merger_miss_counts.get(merge, 0)
            return is_replaced or (assignment.epoch == state.epoch + 1 and miss_count >= min_count)
        start_epoch = assignment.residual_start_epochs[role]
        # One slice carries the commitment, so a block that lacks it may have merged the group in other slices.
        if not (role in state.omitting_leaders or latest.residual_start_epochs[role] > state.epoch - min_count):
            return False
        if assignment.task_seconds and self._is_omitted_lately(role, 2 if min_count == 1 else RECENT_EPOCH_COUNT):
            return True
        min_count = 2 if assignment.task_seconds else min_count  # The wait for a sized task is short.
        epochs = range(start_epoch, assignment.epoch + 1)  # A later era may have fewer groups.
        blocks = [item.commitments for item in state.recent[-min_count:] if item.assignment.epoch in epochs]
        return sum(not block[role] and any(block) for block in blocks) == min_count

    def _is_omitted_lately(self, group: int, block_count: int) -> bool:
        """Return whether the latest `block_count` blocks of this era merged only other groups, despite any reset."""
        start_epoch, recent = self._assignment.era.start_epoch, self._channel.local.state.recent[-block_count:]
        blocks = (item.commitments for item in recent if item.assignment.era.start_epoch == start_epoch)
        return sum(any(block) and not block[group] for block in blocks) == block_count
