"""Records and checks the HTTP answers of a few honest nodes on each machine of `loom cluster run`.

It shares no code with the product, and needs root to enter the nodes' network namespaces.

python benchmarks/api_check/sample.py record OUTPUT_DIRECTORY/history-0.jsonl NODE_DIRECTORY record-0.jsonl
python benchmarks/api_check/sample.py check record-*.jsonl
"""

import argparse
import contextlib
import ctypes
import hashlib
import http.client
import json
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

POLL_INTERVAL_SECONDS = 1
TIMEOUT_SECONDS = 2
SLOT_COUNT = 3
CLONE_NEWNET = 0x40000000


def send_request(directory, path):
    """Return the status code, and the JSON body or the SHA-256 of another. The code is None after a failure."""
    try:
        runtime = json.loads((directory / "runtime.json").read_text())
        with Path(f"/proc/{runtime['pid']}/ns/net").open("rb") as namespace:
            if ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET):
                sys.exit(f"cannot enter the network namespace of {directory}")
        address = runtime["api_url"].removeprefix("http://")
        with contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as connection:
            connection.request("GET", path)
            response = connection.getresponse()
            data, is_json = response.read(), "json" in response.getheader("Content-Type", "")
        return response.status, json.loads(data) if is_json else hashlib.sha256(data).hexdigest()
    except (OSError, http.client.HTTPException):
        return None, None


def poll_node(directory, previous_epoch):
    """Yield the answers for the status and for a new latest epoch."""
    code, status = send_request(directory, "/v1/status")
    if code != 200:
        yield {"purpose": "status", "code": code}
        return
    epoch, is_current = status["finalized_epoch"], status["is_caught_up"]
    yield {"purpose": "status", "code": code, "epoch": epoch, "hash": status["finalized_hash"]}
    if epoch and epoch != previous_epoch and is_current:
        code, checkpoint = send_request(directory, f"/v1/checkpoints/{epoch}")
        fields = {name: checkpoint[name] for name in ("epoch", "hash", "parent")} if code == 200 else {}
        yield {"purpose": "checkpoint", "code": code, **fields}
        for digest in filter(None, checkpoint["part_digests"]) if fields else ():
            code, body = send_request(directory, f"/v1/blobs/{digest}")
            yield {"purpose": "part", "code": code, "epoch": epoch, "is_intact": body == digest}


def record_answers(history_path, node_directory, record_path):
    """End when the launcher compresses its history."""
    while not history_path.exists():
        time.sleep(POLL_INTERVAL_SECONDS)
    starts, epochs, pending, disk_loss_counts = {}, {}, b"", Counter()
    with history_path.open("rb") as history, record_path.open("a", buffering=1) as record:
        while history_path.exists():
            *lines, pending = (pending + history.read()).split(b"\n")
            for start in (json.loads(line) for line in lines if line.startswith(b'{"type":"NodeStarted"')):
                disk_loss_counts[start["node"]] += start["disk"] != "intact"
                if not start["is_hostile"] and (start["slot"] in starts or len(starts) < SLOT_COUNT):
                    starts[start["slot"]] = start["node"]
            for name in starts.values():
                for answer in poll_node(node_directory / name, epochs.get(name)):
                    epochs[name] = answer.get("epoch")
                    fields = {"time": round(time.time(), 2), "node": name, "disk": disk_loss_counts[name], **answer}
                    print(json.dumps(fields), file=record)
            time.sleep(POLL_INTERVAL_SECONDS)


def list_violations(answers):
    hashes, latest_epochs = defaultdict(set), {}
    for answer in answers:
        if answer["code"] not in ((None, 200) if answer["purpose"] == "part" else (None, 200, 429, 503)):
            yield f"unexpected status code: {answer}"
        if answer["code"] != 200:
            continue
        if answer.get("is_intact") is False:
            yield f"damaged part: {answer}"
        for epoch, name in ((answer["epoch"], "hash"), (answer["epoch"] - 1, "parent")):
            hashes[epoch].update([answer[name]] if name in answer else [])
        if answer["epoch"] < latest_epochs.get(disk := (answer["node"], answer["disk"]), 0):
            yield f"rollback from epoch {latest_epochs[disk]} on an intact disk: {answer}"
        latest_epochs[disk] = answer["epoch"]
    yield from (f"{epoch=} has the hashes {values}" for epoch, values in hashes.items() if len(values) > 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=("record", "check"))
    parser.add_argument("paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.action == "record":
        return record_answers(*arguments.paths)
    answers = [json.loads(line) for path in arguments.paths for line in path.read_text().splitlines()]
    violations = list(list_violations(answers))
    print(dict(Counter((answer["purpose"], answer["code"]) for answer in answers)), *violations[:20], sep="\n")
    print(
        f"{len(answers)} requests to {len({answer['node'] for answer in answers})} nodes, {len(violations)} violations"
    )
    return bool(violations) or not any(answer["code"] == 200 for answer in answers)


if __name__ == "__main__":
    sys.exit(main())
