"""When a node collects reference cycles."""

import contextlib
import gc
from types import SimpleNamespace

import pytest

from loom_mesh.learning.interface import Checkpoint, Residual, Update
from loom_mesh.node import garbage_collector
from loom_mesh.node.garbage_collector import MAX_INTERVAL_EPOCHS, GarbageCollector
from loom_mesh.testbed.simulator.config import Fault, SimulationConfig
from loom_mesh.testbed.simulator.simulation import Simulation


@pytest.mark.parametrize(("epoch_seconds", "expected_count"), [(240, 4 * MAX_INTERVAL_EPOCHS), (0.1, 4)])
def test_long_epochs_collect_each_time_and_short_ones_at_a_bounded_interval(monkeypatch, epoch_seconds, expected_count):
    epochs, thresholds = [], gc.get_threshold()
    clock = SimpleNamespace(monotonic=lambda: epoch * epoch_seconds)
    monkeypatch.setattr(garbage_collector, "time", clock)
    monkeypatch.setattr(gc, "collect", lambda: epochs.append(epoch))
    with contextlib.closing(GarbageCollector()) as collector:
        for epoch in range(4 * MAX_INTERVAL_EPOCHS + 1):
            collector.collect_if_due(epoch)
    assert len(epochs[1:]) == expected_count
    assert gc.get_threshold() == thresholds


def test_no_reference_cycle_holds_a_checkpoint_or_a_residual_until_the_next_collection():
    faults = (Fault(20, "pause", (0, 1, 2), 120),)
    simulation = Simulation(SimulationConfig(node_count=12, faults=faults))
    with contextlib.ExitStack() as cleanup:
        gc.collect()
        gc.disable()
        cleanup.callback(gc.enable)
        assert simulation.run_to_epoch(16)
        gc.set_debug(gc.DEBUG_SAVEALL)
        cleanup.callback(gc.garbage.clear)
        cleanup.callback(gc.set_debug, 0)
        assert gc.collect()
        referents = gc.get_referents(*gc.garbage)
    assert any(item.entry.certificate.topic.index for item in simulation.monitor.chain.values())
    assert not [type(item) for item in referents if isinstance(item, Checkpoint | Residual | Update)]
