"""Checks a record of HTTP requests against the promises that hold at any speed. It imports no code of the product.

Each check yields its violations. All nodes must be honest.
"""

import base64
import hashlib
import itertools
import json
import re
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

from msgspec import msgpack
from pyblst import BlstP1Element, BlstP2Element, final_verify, miller_loop

State = namedtuple(
    "State",
    "epoch block_hash history_peaks beacon accounts removal_epochs expired_accounts used_invitations registry "
    "candidates roster_changes retained_leavers banned credits credit_periods merged_token_count missed_heartbeats "
    "attendance_epoch attendance_leaders assignments next_leader failed_leaders recent",
)
Block = namedtuple(
    "Block", "epoch view parent_hash beacon body_digest slices manifest_digest weights_root state_root history_root"
)
CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
G2_GENERATOR = bytes.fromhex(
    "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
    "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
)


def hash_bytes(data):
    return hashlib.sha256(data).digest()


def compute_tree_root(data, chunk_bytes):
    digests = [hash_bytes(data[start : start + chunk_bytes]) for start in range(0, len(data), chunk_bytes)]
    fan_out = (chunk_bytes - 1) // 32
    for height in itertools.count(1):
        starts = range(0, len(digests), fan_out)
        digests = [hash_bytes(bytes([height]) + b"".join(digests[start : start + fan_out])) for start in starts]
        if len(digests) == 1:
            return digests[0]


def get_node_index(state, node_id):
    return int(state.accounts[node_id][0][2].removeprefix("node"))


class Record:
    def __init__(self, directory):
        self.directory = directory = Path(directory)
        lines = [json.loads(line) for line in (directory / "record.jsonl").read_text().splitlines() if line[-1] == "}"]
        self.lines = defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
        self.start_time, self.plan = lines[0]["time"], json.loads((directory / "genesis.json").read_text())["plan"]
        self.answers, self.statuses = defaultdict(list), defaultdict(list)
        for request in self.lines["request"]:
            path, _, request["query"] = request["path"].partition("?")
            parts = path.split("/")
            is_checkpoint = path.startswith("/v1/checkpoints")
            request["route"] = (
                (parts[4] if parts[4:] else "checkpoint") if is_checkpoint else parts[min(2, len(parts) - 1)]
            )
            request["epoch"] = parts[3] if is_checkpoint else request["query"].removeprefix("epoch=")
            if request["code"] == 200:
                self.answers[request["route"]].append(request)
        for answer in self.answers["status"]:
            self.statuses[answer["node"]].append(answer | json.loads(answer["text"]))
        self.entries, self.states = {}, {}
        for answer in self.list_distinct_answers("checkpoint"):
            if (view := json.loads(self.read_body(answer)))["entry"]:
                self.entries[view["epoch"]] = msgpack.decode(base64.b64decode(view["entry"]))
        self.blocks = {epoch: Block(*entry[0]) for epoch, entry in self.entries.items()}
        for answer in self.list_distinct_answers("state"):
            state = State(*msgpack.decode(self.read_body(answer))[: len(State._fields)])
            self.states[state.epoch] = state
        self.events = {}
        for path in directory.glob("node*/events.jsonl"):
            events = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
            self.events[int(path.parent.name[4:])] = events
        self.credit_epochs = {}  # By node and task epoch, the first state that shows the credit.
        for epoch, state in sorted(self.states.items()):
            for _, first_epoch, last_epoch, _, members, _, _, masks, *_ in state.credit_periods:
                for node_id, mask in zip(members, masks, strict=False):
                    for task_epoch in range(first_epoch, last_epoch + 1):
                        if mask >> task_epoch - first_epoch & 1:
                            self.credit_epochs.setdefault((get_node_index(state, node_id), task_epoch), epoch)

    def read_body(self, answer):
        return (self.directory / "bodies" / answer["digest"]).read_bytes()

    def list_distinct_answers(self, route):
        return {(answer["path"], answer["digest"]): answer for answer in self.answers[route]}.values()

    def has_disk_fault(self, node, start_time, end_time):
        return any(item["node"] == node and start_time <= item["time"] <= end_time for item in self.lines["disk_fault"])

    def describe_request(self, request):
        return f"t={request['sent'] - self.start_time:.1f} node {request['node']} {request['path'][:50]}"


def check_single_chain(record):
    hashes = defaultdict(set)
    for status in itertools.chain(*record.statuses.values()):
        hashes[status["finalized_epoch"]].add(status["finalized_hash"])
    for event in itertools.chain(*record.events.values()):
        if event["event"] == "finalized":
            hashes[event["epoch"]].add(event["hash"])
    for answer in record.list_distinct_answers("checkpoint"):
        view = json.loads(record.read_body(answer))
        hashes[view["epoch"]].add(view["hash"])
        if answer["epoch"] not in ("latest", str(view["epoch"])):
            yield f"{record.describe_request(answer)} returned epoch {view['epoch']}"
    for epoch, block in record.blocks.items():
        hashes[epoch].add(hash_bytes(msgpack.encode(tuple(block))).hex())
        hashes[epoch - 1].add(block.parent_hash.hex())
    for epoch, state in record.states.items():
        hashes[epoch].add(state.block_hash.hex())
    yield from (f"{epoch=} has hashes {values}" for epoch, values in hashes.items() if len(values) > 1)


def check_certificates(record):
    run_id = bytes.fromhex(next(iter(record.statuses.values()))[0]["run_id"])
    for epoch, (block, certificate, *_) in record.entries.items():
        if state := record.states.get(epoch - 1):
            _, topic, digest, (bitmap, signature) = certificate
            mask = int.from_bytes(bitmap, "little")
            signers = [node_id for index, node_id in enumerate(state.registry) if mask >> index & 1]
            keys = [BlstP2Element.uncompress(state.accounts[node_id][0][0]) for node_id in signers]
            point = BlstP1Element.hash_to_group(
                hash_bytes(msgpack.encode(("vote", run_id, topic, digest))), CIPHERSUITE
            )
            left = miller_loop(BlstP1Element.uncompress(signature), BlstP2Element.uncompress(G2_GENERATOR))
            is_valid = final_verify(left, miller_loop(point, sum(keys, BlstP2Element())))
            is_commit = topic[:2] == [3, epoch] and digest == hash_bytes(msgpack.encode(block))
            if not (is_valid and is_commit and 3 * len(signers) > 2 * len(state.registry)):
                yield f"{epoch=}: {is_valid=} {is_commit=} {signers=} of {state.registry}"


def check_rollback(record):
    for node, statuses in record.statuses.items():
        for earlier, later in itertools.pairwise(statuses):
            is_rollback = later["finalized_epoch"] < earlier["finalized_epoch"] and later["sent"] > earlier["time"]
            if is_rollback and not record.has_disk_fault(node, earlier["sent"], later["time"]):
                yield f"{record.describe_request(later)} is before epoch {earlier['finalized_epoch']}"


def check_bodies(record):
    """Weights, parts and states must match the certified blocks."""
    weights, chunk_bytes = {}, record.plan["chunk_bytes"]
    roots = {block.weights_root for block in record.blocks.values()}
    for answer in sorted(record.list_distinct_answers("weights"), key=lambda answer: answer["query"]):
        body, epoch = record.read_body(answer), answer["epoch"]
        if answer["query"]:
            is_valid = epoch not in weights or weights[epoch][int(answer["query"][7:]) :] == body
        elif epoch == "latest":
            is_valid = compute_tree_root(body, chunk_bytes) in roots or record.find_latest_epoch(answer["time"]) == 0
        else:
            weights[epoch], block = body, record.blocks.get(int(epoch))
            is_valid = not block or compute_tree_root(body, chunk_bytes) == block.weights_root
        if not is_valid:
            yield f"{record.describe_request(answer)} returned other weights"
    for answer in [*record.answers["parts"], *record.answers["blobs"]]:
        if not answer["path"].endswith(answer["digest"]):
            yield f"{record.describe_request(answer)} does not match its digest"
    for answer in record.list_distinct_answers("state"):
        epoch = msgpack.decode(body := record.read_body(answer))[0]
        block = record.blocks.get(epoch + 1)
        if answer["epoch"] not in ("latest", str(epoch)) or (
            block and block.state_root != compute_tree_root(body, 4096)
        ):
            yield f"{record.describe_request(answer)} does not match the next block's state_root"


def check_proofs(record):
    """A proof must be the path from its epoch up the tree of the certified block hashes."""
    digests = []
    while block := record.blocks.get(len(digests) + 1):
        digests.append(block.parent_hash)
    levels = []
    while len(digests) > 1:
        levels.append([msgpack.encode(("mountain", *pair)) for pair in zip(digests[::2], digests[1::2], strict=False)])
        digests = list(map(hash_bytes, levels[-1]))
    for answer in record.list_distinct_answers("proof"):
        if answer["epoch"] != "latest":
            path = msgpack.decode(record.read_body(answer))[::-1]
            if (int(answer["epoch"]) >> len(path)) & 1:  # A right child always has a parent.
                yield f"{record.describe_request(answer)} ends below its peak"
            for level, (node, expected) in enumerate(zip(path, levels, strict=False), start=1):
                if (index := int(answer["epoch"]) >> level) < len(expected) and node != expected[index]:
                    yield f"{record.describe_request(answer)} differs at {level=}"


def check_reported_state(record):
    for status in itertools.chain(*record.statuses.values()):
        if state := record.states.get(status["finalized_epoch"]):
            node_id = next(
                (i for i, item in enumerate(state.accounts) if item[0][0].hex() == status["public_key"]), None
            )
            expected = (
                node_id,
                node_id in state.registry,
                len(state.registry),
                0 if node_id is None else state.credits[node_id],
            )
            if (
                actual := (status["node_id"], status["is_registered"], status["registry_size"], status["credit"])
            ) != expected:
                yield f"{record.describe_request(status)}: {actual=} {expected=}"
    for answer in record.list_distinct_answers("credits"):
        view = json.loads(record.read_body(answer))
        if (state := record.states.get(view["epoch"])) and [node["credit"] for node in view["nodes"]] != state.credits:
            yield f"{record.describe_request(answer)} differs from the state"


def check_credit_ledger(record):
    """Credit never falls, never exceeds the credited tasks, and no honest key is banned."""
    credits, task_counts = {}, Counter(node for node, _ in record.credit_epochs)
    for epoch, state in sorted(record.states.items()):
        for node_id, credit in enumerate(state.credits):
            if credit < credits.get(node := get_node_index(state, node_id), 0):
                yield f"{node=} fell from {credits[node]} to {credit} at {epoch=}"
            credits[node] = credit
    if banned := record.states[max(record.states)].banned:
        yield f"honest nodes are banned: {banned}"
    for node, events in record.events.items():
        finished = {event["epoch"] for event in events if event["event"] == "task_finished"}
        if not task_counts[node] <= credits.get(node, 0) <= len(finished):
            yield f"{node=} has credit {credits.get(node)} for {len(finished)} tasks, {task_counts[node]} in receipts"
        if epochs := [epoch for other, epoch in record.credit_epochs if other == node and epoch not in finished]:
            yield f"{node=} has credit for {epochs=} that it did not compute"


def check_errors(record):
    for request in record.lines["request"]:
        code, text = request["code"], request.get("text", "")
        if code not in (None, 200, 404, 429, 503) or (code not in (None, 200) and "error" not in json.loads(text)):
            yield f"{record.describe_request(request)}: {code} {text[:100]}"
    for answer in record.answers["metrics"]:
        samples = [line for line in answer["text"].splitlines() if not line.startswith("#")]
        names = {line.split()[0] for line in samples if re.fullmatch(r'\w+({\w+="\w+"})? -?[0-9.e+-]+', line)}
        if (
            len(names) < len(samples)
            or not {"loom_stalled", "loom_divergence_alarm", "loom_no_merges_alarm", "loom_audit_alarms"} <= names
        ):
            yield f"{record.describe_request(answer)} is malformed"


def check_denials(record):
    """Status 404 says that an epoch does not exist, so the node must not have reported it before."""
    for request in record.lines["request"]:
        if request["code"] == 404 and request["epoch"].isdigit():
            earlier = [item for item in record.statuses[request["node"]] if item["time"] < request["sent"]]
            if any(status["finalized_epoch"] >= int(request["epoch"]) for status in earlier):
                yield f"{record.describe_request(request)}: {request['text']}"


CHECKS = [
    check_single_chain,
    check_certificates,
    check_rollback,
    check_bodies,
    check_proofs,
    check_reported_state,
    check_credit_ledger,
    check_errors,
    check_denials,
]


def list_violations(record):
    return {check.__name__: violations[:5] for check in CHECKS if (violations := list(check(record)))}
