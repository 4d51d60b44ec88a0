from types import SimpleNamespace

from loom_mesh.node import clock


def test_clock_follows_forward_jumps_of_the_wall_clock_and_ignores_backward_ones(monkeypatch):
    readings = SimpleNamespace(monotonic=10, wall=1000)
    monkeypatch.setattr(clock, "time", SimpleNamespace(time=lambda: readings.wall))
    node_clock, times = clock.SuspendAwareClock(SimpleNamespace(time=lambda: readings.monotonic)), []
    for readings.monotonic, readings.wall in [(11, 1001.2), (12, 1602.2), (13, 3.2), (14, 4.2)]:
        times.append(round(node_clock.time(), 3))
    assert times == [11, 612, 613, 614]
