"""Checks a record of record.py against P1, P2 and P4 to P6. It shares no code with the product.

All nodes must be honest. `loom verify URL` checks P3 and the signatures.
"""

import argparse
import bisect
import itertools
import json
import statistics
import sys
from collections import Counter, defaultdict
from pathlib import Path

MAX_BASE_LAG_EPOCHS = 2
POLL_MARGIN_SECONDS = 2  # The client sees an event up to this much later than it happens.


class Record:
    def __init__(self, requests, faults, uplink_bytes_per_second):
        self.uplink_bytes_per_second = uplink_bytes_per_second
        self.requests, self.faults = sorted(requests, key=lambda request: request["received"]), faults
        self.statuses = defaultdict(list)  # By node.
        self.epoch_times = []  # When the client first saw each epoch.
        for request in self.select_answers("status"):
            self.statuses[request["node"]].append(request["body"] | {key: request[key] for key in ("sent", "received")})
            self.epoch_times += [request["received"]] * (request["body"]["finalized_epoch"] + 1 - len(self.epoch_times))
        nodes = {statuses[-1]["node_id"]: node for node, statuses in self.statuses.items()}
        self.credits = {answer["body"]["epoch"]: answer["body"]["nodes"] for answer in self.select_answers("credits")}
        self.registries = {
            epoch: [nodes[account["node_id"]] for account in accounts if account["is_registered"]]
            for epoch, accounts in self.credits.items()
        }
        self.checkpoints = {answer["epoch"]: answer["body"] for answer in self.select_answers("checkpoint")}

    def select_requests(self, purpose):
        return [request for request in self.requests if request["purpose"] == purpose]

    def select_answers(self, purpose):
        return [request for request in self.select_requests(purpose) if request["code"] == 200]

    def find_latest_epoch(self, time):
        return bisect.bisect_right(self.epoch_times, time) - 1

    def find_nearest_registry(self, epoch):
        return self.registries[min(self.registries, key=lambda known_epoch: abs(known_epoch - epoch))]

    def has_lost_disk(self, node, start_time, end_time):
        return any(node in fault.get("emptied", ()) and start_time < fault["time"] < end_time for fault in self.faults)

    def count_connected_nodes(self, registry, start_time, end_time):
        """Count the nodes that answered in the interval, on the larger side of a partition that covers all of it."""
        running = {
            node for node in registry if any(start_time <= status["sent"] <= end_time for status in self.statuses[node])
        }
        latest_fault = next((fault for fault in reversed(self.faults) if fault["time"] < end_time), None)
        isolated = set(latest_fault.get("isolated", ()) if latest_fault and latest_fault["time"] < start_time else ())
        return max(len(running & isolated), len(running - isolated))

    def measure_pause(self, start_time, end_time):
        """Return the seconds without a connected quorum, in whole poll margins. A slow epoch is no pause."""
        paused_seconds = 0
        for offset in range(POLL_MARGIN_SECONDS, int(end_time - start_time) + 1, POLL_MARGIN_SECONDS):
            time = start_time + offset
            registry = self.find_nearest_registry(self.find_latest_epoch(time))
            if not is_quorum(self.count_connected_nodes(registry, time - POLL_MARGIN_SECONDS, time), registry):
                paused_seconds += POLL_MARGIN_SECONDS
        return paused_seconds


def is_quorum(node_count, registry):
    return 3 * node_count > 2 * len(registry)


def list_part_outcomes(record, purpose):
    """Return, by epoch and node, whether the node served the whole delta. Nodes that did not answer are left out."""
    outcomes = defaultdict(dict)
    for request in record.select_requests(purpose):
        if request["code"]:
            nodes, is_served = outcomes[request["epoch"]], request["path"] == f"/v1/blobs/{request['body']}"
            nodes[request["node"]] = nodes.get(request["node"], True) and is_served
    return outcomes


def check_durability(record):
    new_parts, old_parts = (list_part_outcomes(record, purpose) for purpose in ("new_part", "old_part"))
    for epoch in range(1, len(record.epoch_times) - 1):  # The recording may end before all nodes have the last one.
        checkpoint = record.checkpoints[epoch]
        registry = record.find_nearest_registry(epoch - 1)
        mask = int.from_bytes(bytes.fromhex(checkpoint["certificate"]["signers"]), "little")
        if epoch - 1 in record.registries:
            signers = [node for index, node in enumerate(registry) if mask >> index & 1]
            if not is_quorum(len(signers), registry):
                yield f"{epoch=} has {len(signers)} signers of {len(registry)}"
            if failed_signers := [node for node in signers if new_parts[epoch].get(node) is False]:
                yield f"{failed_signers=} did not serve the delta of {epoch=}"
        holder_count = sum(old_parts[epoch].values())
        if any(checkpoint["part_digests"]) and holder_count <= (len(registry) - 1) // 3:
            yield f"{epoch=} has {holder_count=} at the end, of {len(registry)} registered nodes"
    if not record.select_answers("weights"):
        yield "no node served any weights"
    for request in record.select_requests("weights"):
        node, epoch, code = request["node"], request["epoch"], request["code"]
        reported_epochs = [
            item["finalized_epoch"] for item in record.statuses[node] if item["received"] < request["sent"]
        ]
        if (
            code in (404, 503)
            and epoch <= max(reported_epochs, default=0)
            and not record.has_lost_disk(node, 0, request["received"])
        ):
            yield f"{node=} with an intact disk answered {code=} for the weights of {epoch=}"
    for node, statuses in record.statuses.items():
        for earlier, later in itertools.pairwise(statuses):
            epochs = earlier["finalized_epoch"], later["finalized_epoch"]
            if epochs[1] < epochs[0] and not record.has_lost_disk(node, earlier["sent"], later["received"]):
                yield f"{node=} with an intact disk reported {epochs=} in this order"


def check_single_chain(record):
    values = defaultdict(set)
    for answer in record.select_answers("status"):
        values["hash", answer["body"]["finalized_epoch"]].add(answer["body"]["finalized_hash"])
    for answer in record.select_answers("checkpoint"):
        values["hash", answer["epoch"]].add(answer["body"]["hash"])
        values["hash", answer["epoch"] - 1].add(answer["body"]["parent"])
    for answer in record.select_answers("weights"):
        values["weights", answer["epoch"]].add(answer["body"])
    for answer in record.select_answers("credits"):
        values["credits", answer["body"]["epoch"]].add(json.dumps(answer["body"]))
    for (subject, epoch), distinct_values in values.items():
        if len(distinct_values) > 1:
            yield f"{epoch=} has {len(distinct_values)} different answers for {subject=}"


def check_base_freshness(record):
    """Polls show only the tasks that start after one status and still run at the next."""
    for node, statuses in record.statuses.items():
        for earlier, later in itertools.pairwise(statuses):
            epoch, latest_epoch = later["finalized_epoch"], record.find_latest_epoch(earlier["sent"])
            if earlier["phase"] != later["phase"] == "training" and latest_epoch - epoch > MAX_BASE_LAG_EPOCHS:
                yield f"{node=} started a task at {epoch=}, with {latest_epoch=}"


def list_traffic_shares(record):
    """Yield each window's share of its allowance, by the node's own meter. Bytes between two windows are missed."""
    for node, statuses in record.statuses.items():
        for epoch, group in itertools.groupby(statuses, lambda status: status["finalized_epoch"]):
            window = list(group)
            totals = [status["sent_bytes"] + status["received_bytes"] for status in window]
            byte_count = sum(max(0, later - earlier) for earlier, later in itertools.pairwise(totals))
            cap_bytes = window[0]["traffic_cap_bytes"]
            paused_seconds = (
                record.measure_pause(window[0]["sent"], window[-1]["received"]) if byte_count >= cap_bytes else 0
            )
            gap = record.find_latest_epoch(window[-1]["received"]) - epoch
            renewal_count = int(paused_seconds * record.uplink_bytes_per_second / cap_bytes)
            yield byte_count / (cap_bytes * (max(1, gap) + renewal_count)), node, epoch


def check_traffic(record):
    for share, node, epoch in list_traffic_shares(record):
        if share >= 1:
            yield f"{node=} used {share:.1%} of its allowance after {epoch=}"


def check_pause_and_resumption(record):
    for epoch, (start_time, end_time) in enumerate(itertools.pairwise(record.epoch_times), start=1):
        if registry := record.registries.get(epoch - 1):
            connected_count = record.count_connected_nodes(registry, start_time - POLL_MARGIN_SECONDS, end_time)
            if not is_quorum(connected_count, registry):
                yield f"{epoch=} began and ended with {connected_count=} of {len(registry)}"
    if record.faults and record.epoch_times[-1] < record.faults[-1]["time"]:
        yield f"no epoch was finalized after {record.faults[-1]['name']!r}"


def check_answers(record):
    for request in record.requests:
        if request["code"] not in (None, 200, 404, 429, 503):
            yield f"{request['path']} of node {request['node']} returned status {request['code']}"
    for (_, earlier), (epoch, later) in itertools.pairwise(sorted(record.credits.items())):
        for before, after in zip(earlier, later, strict=False):
            if after["credit"] < before["credit"] or after["is_banned"] > before["is_banned"]:
                yield f"{after['name']} lost credit or was banned in {epoch=}"


CHECKS = {
    "P1": check_durability,
    "P2": check_single_chain,
    "P4": check_base_freshness,
    "P5": check_traffic,
    "P6": check_pause_and_resumption,
    "API": check_answers,
}


def print_timeline(record):
    print("| Start, s | Event | Connected | Length, s | Epochs | First after, s | Epoch durations, s |")
    print("|---|---|---|---|---|---|---|")
    events = [{"time": record.epoch_times[1], "name": "start"}, *record.faults, {"time": record.requests[-1]["sent"]}]
    for event, successor in itertools.pairwise(events):
        start_time, end_time = event["time"], successor["time"]
        times = [time for time in record.epoch_times if start_time < time <= end_time]
        durations = [later - earlier for earlier, later in itertools.pairwise(times)]
        middle_time = (start_time + end_time) / 2
        registry = record.find_nearest_registry(record.find_latest_epoch(middle_time))
        cells = [
            f"{start_time - record.epoch_times[0]:.0f}",
            event["name"],
            f"{record.count_connected_nodes(registry, middle_time, middle_time + POLL_MARGIN_SECONDS)}/{len(registry)}",
            f"{end_time - start_time:.0f}",
            len(times),
            f"{times[0] - start_time:.1f}" if times else "",
            f"median {statistics.median(durations):.1f}, longest {max(durations):.1f}" if durations else "",
        ]
        print("|", " | ".join(map(str, cells)), "|")


def read_json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "faults",
        type=Path,
        help="JSON Lines, one per fault or repair: `time` on the client's clock, `name`, and optionally the node "
        "indices `isolated` until the next line or `emptied` at that time",
    )
    parser.add_argument("--uplink-bits-per-second", type=float, required=True, help="as in the genesis")
    arguments = parser.parse_args()
    requests, faults = read_json_lines(arguments.record), read_json_lines(arguments.faults)
    record = Record(requests, faults, arguments.uplink_bits_per_second / 8)
    print_timeline(record)
    codes = Counter(request["code"] for request in requests)
    print(f"{len(record.epoch_times) - 1} epochs; requests by status: {dict(codes)}")
    print(f"Largest share of a traffic allowance: {max(list_traffic_shares(record))[0]:.1%}")
    violations = {name: list(check(record)) for name, check in CHECKS.items()}
    for name, found in violations.items():
        print(name, f"BROKEN {len(found)} times: {'; '.join(found[:5])}" if found else "kept")
    return int(any(violations.values()))


if __name__ == "__main__":
    sys.exit(main())
