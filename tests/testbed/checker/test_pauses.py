"""P5's allowance renews only while injected faults keep a node from a quorum. Four nodes have a quorum of three."""

import pytest
from msgspec.structs import replace

from loom_mesh.testbed.checker.history import Counters
from loom_mesh.testbed.checker.pauses import PauseTimeline
from loom_mesh.testbed.checker.windows import WindowTracker
from loom_mesh.testbed.simulator.mesh import Mesh
from loom_mesh.testbed.simulator.random_scenarios import create_small_config

NODES = [f"node{index}" for index in range(4)]
FINAL_EPOCH = 9


class ScriptedMesh:
    def __init__(self):
        mesh = Mesh(create_small_config({"final_epoch": FINAL_EPOCH}, node_count=len(NODES)), 0)
        self.state, self.nominal_seconds = mesh.rules.create_initial_state(), mesh.genesis.plan.nominal_epoch_seconds
        self.pauses, self.now = PauseTimeline(mesh.genesis), 0.0
        for node in NODES:
            self.start_node(node, epoch=0)
        self.finalize_epoch(1, NODES)

    def start_node(self, node, epoch=1, has_lost_disk=False, abstained_epochs=()):
        self.pauses.record_start(self.now, node, epoch, has_lost_disk, abstained_epochs.__contains__)

    def stop_nodes(self, nodes):
        for node in nodes:
            self.pauses.record_stop(self.now, node)

    def finalize_epoch(self, epoch, nodes):
        self.pauses.record_state(self.now, replace(self.state, epoch=epoch, is_finished=epoch == FINAL_EPOCH))
        for node in nodes:
            self.pauses.record_finalization(self.now, node, epoch)

    def count_renewals(self, nominal_epoch_count=1.5, node="node0"):
        """Advance the time, and return the renewals that `node` earned meanwhile."""
        start_time, self.now = self.now, self.now + nominal_epoch_count * self.nominal_seconds
        return self.pauses.count_renewals(node, start_time, self.now)


@pytest.fixture
def mesh():
    return ScriptedMesh()


@pytest.mark.parametrize(
    ("stopped_count", "nominal_epoch_count", "expected"),
    [(0, 100, 0), (1, 100, 0), (2, 0.99, 0), (2, 1.01, 1), (2, 3.5, 3)],
)
def test_only_whole_nominal_epochs_without_a_quorum_renew(mesh, stopped_count, nominal_epoch_count, expected):
    mesh.stop_nodes(NODES[len(NODES) - stopped_count :])
    assert mesh.count_renewals(nominal_epoch_count) == expected


def test_short_pause_in_a_slow_epoch_earns_nothing(mesh):
    mesh.stop_nodes(NODES[2:])
    mesh.count_renewals(0.5)
    mesh.start_node("node2")
    mesh.count_renewals(10)
    assert mesh.pauses.count_renewals("node0", 0, mesh.now) == 0


@pytest.mark.parametrize(
    ("kind", "affected_count", "expected"),
    [
        ("partition", 1, [1, 0, 0, 0]),
        ("partition", 2, [1, 1, 1, 1]),
        ("partition", 3, [0, 0, 0, 1]),
        ("suspension", 1, [1, 0, 0, 0]),
        ("suspension", 3, [1, 1, 1, 1]),
        ("full_disk", 1, [0, 0, 0, 0]),
        ("full_disk", 2, [1, 1, 1, 1]),
    ],
)
def test_outage_pauses_only_the_nodes_without_a_quorum(mesh, kind, affected_count, expected):
    mesh.pauses.add_outage(mesh.now, "outage", kind, NODES[:affected_count])
    assert [mesh.count_renewals(node=node) for node in NODES] == expected
    mesh.pauses.remove_outage(mesh.now, "outage")
    assert [mesh.count_renewals(node=node) for node in NODES] == [0, 0, 0, 0]


def test_isolated_node_earns_no_renewal_for_epochs_that_it_will_catch_up_on(mesh):
    mesh.pauses.add_outage(mesh.now, "outage", "partition", NODES[:1])
    for epoch in range(2, 8):
        mesh.count_renewals(0.5)
        mesh.finalize_epoch(epoch, NODES[1:])
    assert mesh.pauses.count_renewals("node0", 0, mesh.now) == 0


@pytest.mark.parametrize(
    ("stopped_nodes", "abstained_epochs", "expected"), [([], (2,), 0), (["node2"], (2,), 1), (["node2"], (3,), 0)]
)
def test_abstention_counts_only_if_it_denies_the_quorum(mesh, stopped_nodes, abstained_epochs, expected):
    mesh.stop_nodes([*stopped_nodes, "node3"])
    mesh.start_node("node3", abstained_epochs=abstained_epochs)
    assert mesh.count_renewals() == expected


def test_pause_lasts_until_a_needed_node_has_resynced(mesh):
    mesh.stop_nodes(["node3"])
    mesh.finalize_epoch(2, NODES[:3])
    mesh.stop_nodes(["node2"])
    mesh.start_node("node3")
    assert mesh.count_renewals() == 1
    mesh.finalize_epoch(2, ["node3"])
    assert mesh.count_renewals() == 0


def test_node_that_lags_without_a_fault_makes_no_pause(mesh):
    mesh.finalize_epoch(2, NODES[:1])
    assert mesh.count_renewals() == 0


def test_node_with_a_lost_disk_cannot_vote_in_the_epoch_in_progress(mesh):
    mesh.stop_nodes(["node3"])
    mesh.start_node("node3", epoch=0, has_lost_disk=True)
    assert mesh.count_renewals(node="node3") == 0
    mesh.finalize_epoch(1, ["node3"])
    mesh.stop_nodes(["node2"])
    assert mesh.count_renewals() == 1
    mesh.finalize_epoch(2, NODES)
    assert mesh.count_renewals() == 0


@pytest.fixture
def tracker(mesh):
    tracker = WindowTracker(mesh.pauses)
    tracker.record_start(mesh.now, "node0", 1, Counters(0, 0))
    return tracker


@pytest.mark.parametrize(
    ("mesh_epoch", "is_live", "ends_window"), [(2, False, True), (3, False, False), (4, True, True), (5, True, False)]
)
def test_window_covers_several_epochs_only_if_the_node_is_behind(mesh, tracker, mesh_epoch, is_live, ends_window):
    mesh.finalize_epoch(mesh_epoch, NODES[1:])
    assert bool(tracker.record_finalization(mesh.now, "node0", 2, is_live, Counters(0, 0), 0)) is ends_window


def test_window_starts_early_only_once_and_only_after_the_mesh_has_finalized(mesh, tracker):
    assert tracker.record_early_start(mesh.now, "node0", 2, Counters(10, 0)) is None
    mesh.finalize_epoch(2, NODES[1:])
    assert tracker.record_early_start(mesh.now, "node0", 2, Counters(20, 0)).charged_bytes == 20
    assert tracker.record_early_start(mesh.now, "node0", 2, Counters(30, 0)) is None
    assert tracker.record_finalization(mesh.now, "node0", 2, True, Counters(40, 0), 0) is None
    mesh.finalize_epoch(3, NODES)
    assert tracker.record_finalization(mesh.now, "node0", 3, True, Counters(50, 0), 0).charged_bytes == 30


def test_allowance_renews_after_the_final_epoch(mesh):
    mesh.finalize_epoch(FINAL_EPOCH, NODES)
    assert mesh.count_renewals(2.5) == 2
