import pytest

from benchmarks.api_check.check import CHECKS, Record

NODES, EPOCH_COUNT, EPOCH_SECONDS, CAP_BYTES = range(4), 8, 10, 1000


def create_requests(node, epoch):
    """Return what an honest node of a fault-free mesh answers during one epoch."""
    accounts = [
        {"node_id": index, "name": f"node{index}", "credit": epoch, "is_registered": True, "is_banned": False}
        for index in NODES
    ]
    status = {"node_id": node, "finalized_epoch": epoch, "finalized_hash": f"hash{epoch}", "received_bytes": 0}
    status |= {"traffic_cap_bytes": CAP_BYTES, "sent_bytes": 0}
    checkpoint = {"hash": f"hash{epoch}", "parent": f"hash{epoch - 1}", "part_digests": ["digest"]}
    bodies = [
        ("status", status | {"phase": "voting"}),
        ("credits", {"epoch": epoch, "nodes": accounts}),
        ("checkpoint", checkpoint | {"certificate": {"signers": "07"}}),
        *((purpose, "digest") for purpose in ("new_part", "old_part", "weights")),
        ("status", status | {"phase": "training"}),
    ]
    request = {"node": node, "epoch": epoch, "path": "/v1/blobs/digest", "code": 200}
    return [
        request | {"purpose": purpose, "body": body, "sent": time, "received": time}
        for time, (purpose, body) in enumerate(bodies, start=epoch * EPOCH_SECONDS)
    ]


def list_failed_checks(requests, faults=(), uplink_bytes_per_second=1):
    record = Record(requests, faults, uplink_bytes_per_second)
    return [name for name, check in CHECKS.items() if list(check(record))]


@pytest.fixture
def requests():
    return [request for epoch in range(EPOCH_COUNT) for node in NODES for request in create_requests(node, epoch)]


@pytest.mark.parametrize(
    ("purpose", "nodes", "change", "expected"),
    [
        ("new_part", [3], "other", []),
        ("new_part", [2], "other", ["P1"]),
        ("old_part", [0, 1], "other", []),
        ("old_part", [0, 1, 2], "other", ["P1"]),
        ("checkpoint", NODES, {"certificate": {"signers": "03"}}, ["P1"]),
        ("checkpoint", [0], {"parent": "other"}, ["P2"]),
        ("weights", [0], "other", ["P2"]),
        ("status", [0], {"finalized_hash": "other"}, ["P2"]),
        ("status", [0], {"finalized_epoch": 3, "finalized_hash": "hash3"}, ["P1"]),
        ("status", [0], {"finalized_epoch": 2, "finalized_hash": "hash2"}, ["P1", "P4"]),
        ("status", [0], {"sent_bytes": CAP_BYTES - 1}, []),
        ("status", [0], {"sent_bytes": CAP_BYTES}, ["P5"]),
    ],
)
def test_altered_answer_fails_its_check(requests, purpose, nodes, change, expected):
    for node in nodes:
        *_, request = (
            item for item in requests if (item["purpose"], item["node"], item["epoch"]) == (purpose, node, 5)
        )
        request["body"] = request["body"] | change if isinstance(change, dict) else change
    assert list_failed_checks(requests) == expected


@pytest.mark.parametrize(("isolated", "expected"), [([0], []), ([0, 1], ["P6"])])
def test_progress_requires_a_connected_quorum(requests, isolated, expected):
    assert list_failed_checks(requests, [{"time": 25, "name": "partition", "isolated": isolated}]) == expected


@pytest.mark.parametrize(("isolated", "is_broken"), [([], True), ([0], True), ([0, 1], False)])
def test_allowance_renews_only_without_a_connected_quorum(requests, isolated, is_broken):
    requests[-1]["body"] |= {"sent_bytes": CAP_BYTES}
    faults = [{"time": 25, "name": "partition", "isolated": isolated}]
    assert ("P5" in list_failed_checks(requests, faults, uplink_bytes_per_second=CAP_BYTES / 5)) is is_broken


@pytest.mark.parametrize(("nodes", "code", "expected"), [([0], 429, []), ([0], 503, ["P1"]), (NODES, 429, ["P1"])])
def test_weights_must_be_served(requests, nodes, code, expected):
    for request in requests:
        if request["purpose"] == "weights" and request["node"] in nodes:
            request["code"] = code
    assert list_failed_checks(requests) == expected
