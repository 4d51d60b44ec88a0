from datetime import datetime

import pytest

from loom_mesh.node.participation import Participation, parse_hour_ranges


@pytest.mark.parametrize(
    ("text", "expected_hours"),
    [("22-2", [0, 1, 22, 23]), (" 9:30-11:00, 13 - 14 ", [10, 13]), ("0-24", list(range(24))), ("23:00-24:00", [23])],
)
def test_node_runs_only_within_its_hours(tmp_path, text, expected_hours):
    participation = Participation(parse_hour_ranges(text), None, tmp_path / "traffic.json")
    hours = [hour for hour in range(24) if not participation.explain_pause(datetime(2027, 1, 1, hour), 0)]
    assert hours == expected_hours


@pytest.mark.parametrize("text", ["", "9", "9-25", "9:60-10", "1-24:30", "9am-5pm", "7-7"])
def test_invalid_hours_are_refused(text):
    with pytest.raises(ValueError, match=repr(text)):
        parse_hour_ranges(text)


def test_daily_traffic_counts_across_restarts_until_midnight(tmp_path):
    evening, morning, pauses = datetime(2027, 1, 1, 23, 59), datetime(2027, 1, 2), []
    for _ in range(2):
        participation = Participation((), 1000, tmp_path / "traffic.json")
        for total_bytes in (100, 300, 0, 170):
            participation.record_traffic(total_bytes, evening)
        pauses.append(participation.explain_pause(evening, reserve_bytes=100) is not None)
    assert pauses == [False, True]
    assert participation.explain_pause(evening, reserve_bytes=60) is None
    assert participation.explain_pause(morning, reserve_bytes=100) is None


def test_damaged_count_does_not_renew_the_daily_limit(tmp_path):
    path = tmp_path / "traffic.json"
    path.touch()
    participation, now = Participation((), 1000, path), datetime.fromtimestamp(path.stat().st_mtime)
    assert "today's traffic is unknown" in participation.explain_pause(now, 0)
    assert participation.explain_pause(datetime.max, 0) is None


def test_largest_registry_size_counts_across_restarts_until_midnight(tmp_path):
    evening, morning, path = datetime(2027, 1, 1, 23, 59), datetime(2027, 1, 2), tmp_path / "traffic.json"
    participation = Participation((), 1000, path)
    for registry_size in (20, 4):
        participation.record_registry_size(registry_size, evening)
    participation.save_traffic()
    participation = Participation((), 1000, path)
    assert [participation.get_max_registry_size(now) for now in (evening, morning)] == [20, 0]
    assert "a mesh of 20 nodes" in participation.explain_pause(evening, reserve_bytes=1001)
