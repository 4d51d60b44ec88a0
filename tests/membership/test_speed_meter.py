from types import SimpleNamespace

import pytest

from loom_mesh.membership.speed_meter import SpeedMeter

ASSIGNMENT = SimpleNamespace(task_seconds=10, settings=SimpleNamespace(get_task_size=lambda group: 10))  # 100 tokens/s.


def list_declarations(speeds, declared_speed):
    """Return the index of the task after which each is made."""
    meter, indices = SpeedMeter(sequence_length=100), []
    for index, speed in enumerate(speeds):
        if result := meter.record_task(ASSIGNMENT, 0, 1000 / speed, declared_speed):
            declared_speed, indices = result, [*indices, index]
    return indices


@pytest.mark.parametrize(
    ("declared_speed", "speed", "expected"),
    [(0, 500, [6]), (100, 120, []), (100, 200, [6]), (200, 50, [6]), (500, 200, []), (20, 50, [])],
)
def test_only_a_first_speed_or_a_change_near_the_pace_is_declared(declared_speed, speed, expected):
    assert list_declarations([speed] * 50, declared_speed) == expected


def test_fluctuating_speed_is_declared_at_growing_intervals():
    assert len(list_declarations(([70] * 8 + [140] * 8) * 32, declared_speed=100)) <= 7
