"""When a node collects reference cycles."""

import contextlib
import gc
from types import SimpleNamespace

import pytest

from loom_mesh.node import garbage_collector
from loom_mesh.node.garbage_collector import MAX_INTERVAL_EPOCHS, GarbageCollector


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
