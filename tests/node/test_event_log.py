import json
from contextlib import closing

from loom_mesh.node.event_log import EventLog


def read_events(path):
    return [json.loads(line) for line in path.read_bytes().splitlines()]


def test_log_keeps_the_latest_events_in_two_bounded_files(tmp_path):
    with closing(EventLog(tmp_path / "events.jsonl", max_file_bytes=1000)) as log:
        for epoch in range(100):
            log.record_event("finalized", {"epoch": epoch, "hash": b"\x01\xff"})
    current_path, previous_path = sorted(tmp_path.iterdir())
    events = read_events(previous_path) + read_events(current_path)
    assert max(current_path.stat().st_size, previous_path.stat().st_size) <= 1000
    assert [event["epoch"] for event in events] == list(range(100 - len(events), 100))
    assert events[0]["hash"] == "01ff"


def test_incomplete_last_line_is_removed_on_open(tmp_path):
    path = tmp_path / "events.jsonl"
    path.write_bytes(b'{"event":"stopped"}\n{"event":"fin')
    with closing(EventLog(path)) as log:
        log.record_event("started", {})
    assert [event["event"] for event in read_events(path)] == ["stopped", "started"]
