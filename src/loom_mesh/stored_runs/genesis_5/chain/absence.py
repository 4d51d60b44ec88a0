"""Decides which registered nodes are evicted for absence.

The heartbeats of a quorum count one miss for every other node. A leader selects them, so an eviction takes either many
misses under distinct leaders, or few misses and the reports of drawn witnesses, who sign only if epochs are long.

In a large mesh, about half of the blocks hold no new attendance. A suspect sends a `Presence`, which their leaders
could have included, so the next attendance that lacks it counts those blocks too. See journal/eviction-time.md.
"""

from collections import Counter
from collections.abc import KeysView, Mapping

from msgspec.structs import replace

from loom_mesh.stored_runs.genesis_5.chain.assignment import count_required_leaders
from loom_mesh.stored_runs.genesis_5.chain.bitmaps import decode_mask, select_members
from loom_mesh.stored_runs.genesis_5.chain.caching import cache_recent_calls
from loom_mesh.stored_runs.genesis_5.chain.epoch_records import Assignment
from loom_mesh.stored_runs.genesis_5.chain.records import (
    Absence,
    Attendance,
    Certificate,
    Kind,
    Topic,
)
from loom_mesh.stored_runs.genesis_5.chain.signing import Verifier, build_operation_message
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState
from loom_mesh.stored_runs.genesis_5.chain.thresholds import compute_quorum

EVICTION_MISS_COUNT = 12
EVICTION_LEADER_COUNT = 8
SUSPECT_MISS_COUNT = 3  # Witnesses report such a node, and one more miss then evicts it.
MAX_UNCOUNTED_BLOCK_COUNT = 3  # In a row. An eviction without witnesses therefore takes at least six attendances.
WITNESS_COUNT = 10
WITNESS_THRESHOLD = 6
MAX_REPORT_AGE_EPOCHS = 2
MAX_ATTENDANCE_LEADER_COUNT = 64
CACHED_ATTENDANCE_COUNT = 32  # A node orders and applies each pending one several times per epoch.
MAX_CLEARING_COUNT = 2  # Attendances in a block that only cancel misses. More could displace the one that counts them.


def list_witnesses(assignment: Assignment) -> list[int]:
    """They report on the state after the block of `assignment`. The first ones are also its backup leaders."""
    return list(dict.fromkeys(map(assignment.get_leader, range(1, WITNESS_COUNT + 1))))


def can_count_misses(state: ChainState, attendance: Attendance) -> bool:
    """That takes a quorum. Any heartbeats can cancel misses, since hostile aggregators may hold the only quorum."""
    assignment = state.find_assignment(attendance.epoch)
    if assignment is None or attendance.epoch <= state.attendance_epoch:
        return False
    return decode_mask(attendance.aggregate.signers).bit_count() >= compute_quorum(len(assignment.registry))


def count_due_misses(state: ChainState, miss_count: int) -> int:
    """Return `miss_count` plus the blocks since the latest counted attendance that are misses if the next one is."""
    return miss_count + (miss_count >= SUSPECT_MISS_COUNT) * len(state.uncounted_leaders)


@cache_recent_calls(CACHED_ATTENDANCE_COUNT)
def _select_missing_nodes(registry: tuple[int, ...], attendance: Attendance) -> KeysView[int]:
    """Return them in ascending order."""
    mask = ~decode_mask(attendance.aggregate.signers) % (1 << len(registry))
    return dict.fromkeys(select_members(mask, registry)).keys()


def _select_cancelled_misses(
    miss_counts: Mapping[int, int], assignment: Assignment, attendance: Attendance, age: int
) -> dict[int, int]:
    """A heartbeat from before a node's first miss says nothing about its absence."""
    missing, min_count = _select_missing_nodes(assignment.registry, attendance), max(0, age) + 1
    return {
        node_id: count
        for node_id, count in miss_counts.items()
        if count >= min_count and node_id not in missing and node_id in assignment.registry
    }


class AbsenceEditor:
    """Each `apply_*` method returns whether its operation is valid and changed the state."""

    def __init__(self, verifier: Verifier, state: ChainState) -> None:
        """`verifier.accounts` follows the edits of the registry."""
        self._verifier, self._state = verifier, state
        self._missed = dict(state.missed_heartbeats)
        self._attendance_epoch, self._clearing_count = state.attendance_epoch, 0
        self._reports: set[tuple[int, int]] = set()  # Epoch and witness.
        self._report_counts: Counter[tuple[int, int]] = Counter()  # By epoch and suspect.
        self._confirmed_suspects: set[int] = set()

    def apply_attendance(self, attendance: Attendance) -> bool:
        state, epoch = self._state, attendance.epoch
        if (assignment := state.find_assignment(epoch)) is None:
            return False
        # The misses never outnumber the blocks, so an eviction takes the blocks of several leaders.
        counts_misses = self._attendance_epoch == state.attendance_epoch and can_count_misses(state, attendance)
        cancelled = _select_cancelled_misses(self._missed, assignment, attendance, self._attendance_epoch - epoch)
        if not (counts_misses or (cancelled and self._clearing_count < MAX_CLEARING_COUNT)):
            return False
        certificate = Certificate(Topic(Kind.HEARTBEAT, epoch), b"", attendance.aggregate)
        if attendance not in assignment.verified_attendances:
            if not self._verifier.verify_certificate(certificate, assignment.registry, 1):
                return False
            assignment.verified_attendances.add(attendance)
        self._missed = {node_id: count for node_id, count in self._missed.items() if node_id not in cancelled}
        self._clearing_count += not counts_misses
        if counts_misses:
            self._attendance_epoch = epoch
            for node_id in _select_missing_nodes(assignment.registry, attendance):
                if self._verifier.accounts[node_id].presence_epoch < epoch:
                    self._missed[node_id] = count_due_misses(state, self._missed.get(node_id, 0)) + 1
        return True

    def apply_absence(self, absence: Absence) -> bool:
        """Only the reports of one epoch in one block add up, so hostile witnesses cannot accumulate theirs."""
        state, epoch, witness = self._state, absence.epoch, absence.node_id
        age, assignment = state.epoch - epoch, state.find_assignment(epoch)
        if not (assignment and 0 <= age <= MAX_REPORT_AGE_EPOCHS and witness in list_witnesses(assignment)):
            return False
        suspects = [
            node_id
            for node_id in select_members(decode_mask(absence.suspects), assignment.registry)
            if state.missed_heartbeats.get(node_id, 0) >= SUSPECT_MISS_COUNT + age and node_id in self._missed
        ]
        message = build_operation_message(self._verifier.run_id, absence)
        if (
            (epoch, witness) in self._reports
            or 8 * len(absence.suspects) >= len(assignment.registry) + 8
            or self._confirmed_suspects.issuperset(suspects)
            or not self._verifier.verify_message([witness], message, absence.signature)
        ):
            return False
        self._reports.add((epoch, witness))
        self._report_counts.update((epoch, node_id) for node_id in suspects)
        threshold = count_required_leaders(state, WITNESS_THRESHOLD)
        self._confirmed_suspects.update(node for node in suspects if self._report_counts[epoch, node] >= threshold)
        return True

    def cancel_misses(self, node_id: int) -> None:
        self._missed.pop(node_id, None)

    def list_nodes_with_misses(self, min_count: int = 1) -> list[int]:
        return [node_id for node_id, count in self._missed.items() if count >= min_count]

    def list_absent_nodes(self, leader: int | None) -> list[int]:
        """Return the nodes that a block of `leader` may evict, the longest absent first."""
        overdue = sorted((-count, node_id) for node_id, count in self._missed.items() if count > SUSPECT_MISS_COUNT)
        leader_count = count_required_leaders(self._state, EVICTION_LEADER_COUNT) if overdue else 0
        leaders, _ = self._list_leaders(leader)
        return [
            node_id
            for _, node_id in overdue
            if node_id in self._confirmed_suspects
            or ((count := self._missed[node_id]) >= EVICTION_MISS_COUNT and len(set(leaders[:count])) >= leader_count)
        ]

    def build_state(self, state: ChainState, leader: int | None) -> ChainState:
        """Return `state`, which has the edited registry, with the edited misses."""
        registry, (attendance_leaders, uncounted_leaders) = set(state.registry), self._list_leaders(leader)
        return replace(
            state,
            missed_heartbeats={node_id: count for node_id, count in self._missed.items() if node_id in registry},
            attendance_epoch=self._attendance_epoch,
            attendance_leaders=attendance_leaders,
            uncounted_leaders=uncounted_leaders,
        )

    def _list_leaders(self, leader: int | None) -> tuple[tuple[int, ...], tuple[int, ...]]:
        """Return the `attendance_leaders` and the `uncounted_leaders` after a block of `leader`."""
        state, current = self._state, () if leader is None else (leader,)
        if self._attendance_epoch > state.attendance_epoch:
            return (*current, *state.uncounted_leaders, *state.attendance_leaders)[:MAX_ATTENDANCE_LEADER_COUNT], ()
        return state.attendance_leaders, (*current, *state.uncounted_leaders)[:MAX_UNCOUNTED_BLOCK_COUNT]
