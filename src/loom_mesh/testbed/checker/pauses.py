"""Derives from the injected faults when each node was in a pause, the only time in which P5's allowance renews.

A node is in a pause while it cannot exchange datagrams with a quorum of registered nodes that are able to vote, and
after the final epoch. Slow links, slow processors and delayed datagrams never make a pause. Times must not decrease.
"""

import bisect
from collections.abc import Callable, Hashable, Iterable, Set
from typing import NamedTuple

from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.state import ChainState
from loom_mesh.testbed.scenario import OutageKind


def is_quorum(node_count: int, registry_size: int) -> bool:
    """Stated again here, so that the checker does not inherit an error in the product's threshold."""
    return 3 * node_count > 2 * registry_size


class _Outage(NamedTuple):
    kind: OutageKind
    nodes: set[str]  # For a partition, one side. A one-way partition counts as a symmetric one.


class _Interval(NamedTuple):
    start_time: float
    mesh_epoch: int
    paused_nodes: frozenset[str] | None  # None stands for all nodes.


class EpochConditions(NamedTuple):
    """The registered nodes while an epoch was in progress."""

    registry: list[str]
    unavailable_count: int  # The most that were down or cut off at one time.
    stopped_nodes: frozenset[str]  # Those that never ran.


def _split_nodes(nodes: Set[str], sides: Iterable[set[str]]) -> list[Set[str]]:
    """Return the sets of `nodes` that no partition separates."""
    components = [nodes]
    for side in sides:
        components = [part for component in components for part in (component & side, component - side) if part]
    return components


class PauseTimeline:
    def __init__(self, genesis: Genesis) -> None:
        self.mesh_epoch = 0
        self.conditions: dict[int, EpochConditions] = {}  # By epoch.
        self._genesis = genesis
        self._is_finished = False
        self._registry = [member.identity.name for member in genesis.members]
        self._registry_set = frozenset(self._registry)
        self._node_epochs: dict[str, int] = {}  # Of the running nodes.
        self._abstentions: dict[str, Callable[[int], bool]] = {}
        self._abstaining_nodes: set[str] = set()  # In the epoch in progress.
        self._resync_targets: dict[str, int] = {}  # Such a node votes once it has this epoch and `mesh_epoch`.
        self._outages: dict[Hashable, _Outage] = {}
        self._intervals: list[_Interval] = []
        self._change_time: float | None = 0.0  # Of the changes that `_intervals` does not reflect yet.

    def record_start(
        self, time: float, node: str, epoch: int, has_lost_disk: bool, is_abstaining: Callable[[int], bool]
    ) -> None:
        """`epoch` is the one on the node's disk. `is_abstaining` tells whether it withholds its votes in an epoch."""
        self._begin_change(time)
        self._node_epochs[node], self._abstentions[node] = epoch, is_abstaining
        (self._abstaining_nodes.add if is_abstaining(self.mesh_epoch + 1) else self._abstaining_nodes.discard)(node)
        if has_lost_disk and self.mesh_epoch:  # Without its vote log, it must not sign the epoch in progress.
            self._resync_targets[node] = self.mesh_epoch + 1
        self._require_resync([node])

    def record_stop(self, time: float, node: str) -> None:
        self._begin_change(time)
        self._node_epochs.pop(node, None)
        for outage in self._outages.values():
            if outage.kind == "suspension":
                outage.nodes.discard(node)

    def record_state(self, time: float, state: ChainState) -> None:
        """`state` has been finalized by some honest node."""
        if state.epoch > self.mesh_epoch:
            self._begin_change(time)
            self.mesh_epoch = state.epoch
            self._is_finished = state.is_finished
            self._registry = [state.accounts[node_id].identity.name for node_id in state.registry]
            self._registry_set = frozenset(self._registry)
            self._abstaining_nodes = {node for node, test in self._abstentions.items() if test(state.epoch + 1)}

    def record_finalization(self, time: float, node: str, epoch: int) -> None:
        if node in self._node_epochs:
            self._node_epochs[node] = epoch
        if node in self._resync_targets and epoch >= max(self._resync_targets[node], self.mesh_epoch):
            self._begin_change(time)
            del self._resync_targets[node]

    def add_outage(self, time: float, key: Hashable, kind: OutageKind, nodes: Iterable[str]) -> None:
        self._begin_change(time)
        self._outages[key] = _Outage(kind, self._node_epochs.keys() & nodes if kind == "suspension" else set(nodes))

    def remove_outage(self, time: float, key: Hashable) -> None:
        if outage := self._outages.get(key):
            self._begin_change(time)
            affected_nodes = self._find_paused_nodes() if outage.kind == "partition" else outage.nodes
            if outage.kind != "impairment":
                self._require_resync(self._node_epochs if affected_nodes is None else affected_nodes)
            del self._outages[key]

    def is_undisturbed(self, node: str) -> bool:
        return not any(node in outage.nodes or outage.kind == "partition" for outage in self._outages.values())

    def count_renewals(self, node: str, start_time: float, end_time: float) -> int:
        """Count the whole nominal epoch durations that `node` spent in a pause within each epoch of the mesh."""
        self._apply_changes(end_time)
        if end_time - start_time < self._genesis.plan.nominal_epoch_seconds:
            return 0
        paused_seconds: dict[int, float] = {}
        first_index = max(0, bisect.bisect_right(self._intervals, start_time, key=lambda item: item.start_time) - 1)
        for interval in reversed(self._intervals[first_index:]):
            seconds = max(0.0, end_time - max(start_time, interval.start_time))
            if interval.paused_nodes is None or node in interval.paused_nodes:
                paused_seconds[interval.mesh_epoch] = paused_seconds.get(interval.mesh_epoch, 0.0) + seconds
            end_time = min(end_time, interval.start_time)
        return sum(int(seconds / self._genesis.plan.nominal_epoch_seconds) for seconds in paused_seconds.values())

    def _require_resync(self, nodes: Iterable[str]) -> None:
        for node in nodes:
            if self._node_epochs.get(node, self.mesh_epoch) < self.mesh_epoch:
                self._resync_targets.setdefault(node, self.mesh_epoch)

    def _begin_change(self, time: float) -> None:
        self._apply_changes(time)
        self._change_time = time

    def _apply_changes(self, time: float) -> None:
        """Simultaneous changes share one pass over the registry."""
        if self._change_time is not None and self._change_time < time:
            self._intervals.append(_Interval(self._change_time, self.mesh_epoch, self._find_paused_nodes()))
            self._change_time = None
            self._update_conditions()

    def _update_conditions(self) -> None:
        stopped, sides = self._registry_set.difference(self._node_epochs), self._list_node_sets("partition")
        down = stopped.union(*(outage.nodes for outage in self._outages.values() if outage.kind != "partition"))
        sizes = map(len, _split_nodes(self._registry_set - down, sides))
        unavailable_count = len(self._registry) - max(sizes, default=0)
        if known := self.conditions.get(self.mesh_epoch + 1):
            unavailable_count, stopped = max(unavailable_count, known.unavailable_count), stopped & known.stopped_nodes
        self.conditions[self.mesh_epoch + 1] = EpochConditions(self._registry, unavailable_count, stopped)

    def _list_node_sets(self, kind: OutageKind) -> list[set[str]]:
        return [outage.nodes for outage in self._outages.values() if outage.kind == kind]

    def _find_paused_nodes(self) -> frozenset[str] | None:
        if self._is_finished:
            return None
        sides, suspended = self._list_node_sets("partition"), frozenset().union(*self._list_node_sets("suspension"))
        running = set(self._node_epochs)
        non_voters = suspended.union(self._resync_targets, self._abstaining_nodes, *self._list_node_sets("full_disk"))
        for component in _split_nodes(running, sides):
            if is_quorum(len((self._registry_set & component) - non_voters), len(self._registry)):
                return suspended.union(running - component)
        return None
