"""Report a running node's phase, votes, traffic and credit, and the reason for a stall or a refusal of credit."""

import argparse
import contextlib
import json

import msgspec

from loom_mesh.api.http_client import ApiError, fetch_json
from loom_mesh.api.status import DATA_ADVICE, NodeStatus, TrainingStatus, describe_loss
from loom_mesh.cli.formatting import format_bytes, format_duration, print_fields
from loom_mesh.cli.options import add_data_directory_option
from loom_mesh.network.interface import NetworkStatus
from loom_mesh.node.data_directory import DataDirectory

TIMEOUT_SECONDS = 10.0
MAX_REFUSAL_LINE_COUNT = 8
LEVEL_DESCRIPTIONS = {
    "public": "public (any peer can connect)",
    "punchable": "punchable (behind a NAT or firewall; most peers can connect)",
    "outbound_only": "outbound-only (only public peers can connect)",
}


def add_node_selection(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("url", nargs="?", metavar="URL", help="default: the API of the node in the data directory")
    add_data_directory_option(parser)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_selection(parser)
    parser.add_argument("--json", action="store_true", help="print the document of /v1/status")


def run_command(arguments: argparse.Namespace) -> int:
    status = fetch_status(arguments.url, DataDirectory(arguments.data_directory))
    if arguments.json:
        print(json.dumps(msgspec.to_builtins(status), indent=2))  # ASCII, so a name cannot control the terminal.
    else:
        print_fields(list_status_fields(status))
    return 0


def fetch_status(url: str | None, directory: DataDirectory) -> NodeStatus:
    """Return the status of the node at `url`, or else of the one that runs in `directory`."""
    if url:
        try:
            return fetch_json(url, "/v1/status", NodeStatus, TIMEOUT_SECONDS)
        except ApiError as error:
            raise ApiError(f"{error}; check that `loom node` is running") from None
    info = directory.read_runtime_info()
    if info is None and directory.is_locked():
        activity = "starting, or cannot write to its disk; see its log"
        with contextlib.suppress(FileNotFoundError):
            if reason := directory.pause_reason_path.read_text(encoding="utf-8"):
                activity = f"paused: {reason}"
        raise ApiError(f"the node in {directory.path} is {activity}")
    if info:
        if info.api_url is None:
            raise ValueError(f"the node in {directory.path} was started with --no-api")
        status = fetch_status(info.api_url, directory)
        if (status.public_key, status.run_id) == (info.public_key, info.run_id):
            return status
    raise ApiError(f"no node is running in {directory.path}; start `loom node`, or pass a URL or --data-directory")


def list_alerts(status: NodeStatus) -> list[tuple[str, str]]:
    dropped_text = f"the inputs of {status.dropped_audit_count} sampled merges were withheld; run `loom verify`"
    abandoned_text = (
        "a sample of epoch {} is unaudited, since its auditors or inputs were absent; `loom verify` checks it"
    )
    return [
        *[("AUDIT ALARM", dropped_text)] * (status.dropped_audit_count > 0),
        *(("AUDIT ALARM", f"a merged update of epoch {epoch} failed replay") for epoch in status.audit_alarm_epochs),
        *(("AUDIT ALARM", text) for text in status.inherited_audit_alarms),
        *(("Audit", abandoned_text.format(epoch)) for epoch in status.abandoned_audit_epochs),
        *(("Warning", warning) for warning in (*status.network.warnings, *status.source_warnings)),
        *(("ALARM", text) for text in status.training.alarms.values()),
        *([("Data", f"{status.data_error}; {DATA_ADVICE}")] if status.data_error else []),
        *([("Upgrade", status.upgrade_notice)] if status.upgrade_notice else []),
    ]


def list_training_fields(training: TrainingStatus) -> list[tuple[str, str]]:
    rate = "" if training.tokens_per_second is None else f", {training.tokens_per_second:,.0f} per second"
    fields = [("Tokens", f"{training.token_count:,}{rate}")]
    if loss := describe_loss(training):
        fields.insert(0, ("Loss", loss))
    if training.merged_share is not None:
        fields.append(("Merged", f"{training.merged_share:.0%} of the recent updates"))
    if training.remaining_seconds is not None:
        fields.append(("Expected end", f"in {format_duration(training.remaining_seconds)}"))
    return fields


def describe_reachability(network: NetworkStatus) -> str:
    if network.ipv4 == "untested":
        return "no peer has tested this node's reachability yet"
    levels = {"IPv4": network.ipv4, "IPv6": network.ipv6}
    return "; ".join(f"{family} {LEVEL_DESCRIPTIONS[level]}" for family, level in levels.items() if level != "none")


def list_refusal_ranges(refusals: dict[int, str]) -> list[str]:
    lines, first_epoch = [], 0
    for epoch, reason in sorted(refusals.items()):
        if refusals.get(epoch - 1) != reason:
            first_epoch = epoch
        if refusals.get(epoch + 1) != reason:
            lines.append(
                f"epochs {first_epoch} to {epoch}: {reason}" if first_epoch < epoch else f"epoch {epoch}: {reason}"
            )
    return lines


def list_unknown_credit(status: NodeStatus) -> list[str]:
    if (first_epoch := status.first_listed_epoch) is None:
        return ["epochs without credit are listed once this node has synced"]
    lines = [f"before epoch {first_epoch}: this node's list starts there; see `loom credits`"] * (first_epoch > 1)
    return lines + list_refusal_ranges(dict.fromkeys(status.unknown_credit_epochs, "skipped by a snapshot"))


def list_status_fields(status: NodeStatus) -> list[tuple[str, object]]:
    registration = f"node {status.node_id}, registered" if status.is_registered else "not registered"
    idle_time = format_duration(status.seconds_since_finalization)
    traffic, cap = status.epoch_traffic_bytes, status.traffic_cap_bytes
    cap_text = f"of {format_bytes(cap)} in this epoch ({traffic / max(1, cap):.0%})"
    votes = f"{status.votes_held} held" if status.votes_held else "count unknown to this node"
    history = f"this node still fetches {'' if status.is_observer else 'its share of '}the old epochs"
    member_labels = ("Votes", "Leader", "Network", "Traffic", "Credited updates") if status.is_observer else ()
    fields: list[tuple[str, object]] = [
        *list_alerts(status),
        ("Node", f"{status.name} ({registration})"),
        ("Run id", status.run_id),
        ("Phase", status.activity),
        ("Finalized", f"epoch {status.finalized_epoch}, {idle_time} ago"),
        ("Hash", status.finalized_hash),
        *list_training_fields(status.training),
        *([("Divergence", f"unknown before epoch {epoch}")] if (epoch := status.training.first_loss_epoch) else []),
        ("Votes", f"{votes}, {status.votes_needed} needed, {status.registry_size} nodes registered"),
        ("Leader", f"node {status.leader_id} in view {status.view}"),
        *[("History", history)] * status.lacks_history,
        ("Network", describe_reachability(status.network)),
        ("Stall", f"for {idle_time}: {status.stall_reason}" if status.stall_reason else "none"),
        ("Traffic", f"{format_bytes(traffic)} {'since the latest epoch' if status.is_window_extended else cap_text}"),
        ("Credited updates", status.credit),
        *(("Not credited", text) for text in list_refusal_ranges(status.credit_refusals)[-MAX_REFUSAL_LINE_COUNT:]),
        *(("Credit unknown", text) for text in list_unknown_credit(status)[-MAX_REFUSAL_LINE_COUNT:]),
    ]
    return [(label, value) for label, value in fields if label not in member_labels]
