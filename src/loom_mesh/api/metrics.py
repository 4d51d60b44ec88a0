"""A node's metrics in the Prometheus text format. No label holds text from a peer."""

from typing import get_args

from loom_mesh.api.status import NodeStatus, Phase
from loom_mesh.chain.state import ChainState

METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"


def list_training_samples(status: NodeStatus) -> list[tuple[str, float, str]]:
    """Return the name, value and description of each figure of the whole run that has been measured."""
    training = status.training
    samples = [
        ("validation_loss", training.loss, "Nats per held-out token of a recent checkpoint."),
        ("trained_tokens_total", training.token_count, "Tokens in all merged updates."),
        ("tokens_per_second", training.tokens_per_second, "Tokens in merged updates, over recent epochs."),
        ("merged_share", training.merged_share, "Share of the recent updates that were merged."),
        ("remaining_seconds", training.remaining_seconds, "Expected time until the final epoch."),
        ("divergence_alarm", int("divergence" in training.alarms), "1 if the loss is far above its lowest value."),
        ("no_merges_alarm", int("no_merges" in training.alarms), "1 if the latest blocks merged no update."),
        ("registered_nodes", status.registry_size, "Nodes in the registry."),
    ]
    return [(name, value, description) for name, value, description in samples if value is not None]


def format_metrics(status: NodeStatus, state: ChainState) -> str:
    expired_ban_count = sum(account.is_banned for bucket in state.expired_accounts.values() for account in bucket)
    samples: list[tuple[str, float, str]] = [
        ("finalized_epoch", status.finalized_epoch, "Latest finalized epoch on this node."),
        ("sync_target_epoch", status.sync_target_epoch, "Latest epoch that this node knows to be finalized."),
        ("finalization_age_seconds", status.seconds_since_finalization, "Time since the latest finalization."),
        ("caught_up", int(status.is_caught_up), "1 if this node has caught up with the mesh."),
        ("registered", int(status.is_registered), "1 if this node is in the registry."),
        ("stalled", int(status.stall_reason is not None or status.phase == "banned"), "1 in a stall, or after a ban."),
        ("source_warnings", len(status.source_warnings), "An observer's sources that fail or disagree."),
        ("view", status.view, "Consensus view of the epoch in progress."),
        ("votes_held", status.votes_held, "Most votes seen on one topic of the current view."),
        ("votes_needed", status.votes_needed, "Size of a quorum."),
        *list_training_samples(status),
        ("data_error", int(status.data_error is not None), "1 if the training data cannot be read."),
        ("banned_nodes", len(state.banned) + expired_ban_count, "Nodes that the chain has banned."),
        ("epoch_traffic_bytes", status.epoch_traffic_bytes, "IP bytes sent and received in the epoch in progress."),
        ("traffic_cap_bytes", status.traffic_cap_bytes, "Traffic cap per epoch."),
        ("sent_bytes_total", status.sent_bytes, "IP bytes sent to peers."),
        ("received_bytes_total", status.received_bytes, "IP bytes received from peers."),
        ("payload_bytes_total", status.payload_bytes, "Sketch and delta bytes sent and received."),
        ("credited_updates_total", status.credit, "Updates credited to this node."),
        ("pending_audits", status.pending_audit_count, "Audits without a verdict."),
        ("passed_audits_total", state.audits.passed_count, "Audits that confirmed an update."),
        ("abandoned_audits_total", state.audits.abandoned_count, "Audits that ended without a verdict or an alarm."),
        (
            "audit_alarms",
            len((*status.audit_alarm_epochs, *status.inherited_audit_alarms)) + status.dropped_audit_count,
            "Failed and dropped audits.",
        ),
    ]
    lines = ["# HELP loom_phase 1 for the current phase of this node.", "# TYPE loom_phase gauge"]
    lines += [f'loom_phase{{phase="{phase}"}} {int(phase == status.phase)}' for phase in get_args(Phase)]
    for name, value, description in samples:
        metric_type = "counter" if name.endswith("_total") else "gauge"
        lines += [f"# HELP loom_{name} {description}", f"# TYPE loom_{name} {metric_type}", f"loom_{name} {value}"]
    return "\n".join(lines) + "\n"
