"""What a node reports about itself."""

import re
from typing import TYPE_CHECKING, Literal

from msgspec import Struct, field

from loom_mesh.network.interface import NetworkStatus
from loom_mesh.overlay.progress import OVERDUE_EPOCHS

if TYPE_CHECKING:  # `loom status` starts without numerical libraries.
    from loom_mesh.chain.epoch_records import Assignment

Phase = Literal["syncing", "registering", "training", "exchanging", "voting", "finished", "banned", "observing"]
Alarm = Literal["divergence", "no_merges"]

DATA_ADVICE = "the node retries, and --training-data can name another copy"
STALL_EPOCH_COUNT = OVERDUE_EPOCHS + 1  # The node's own recovery gets an epoch before the status names a cause.
SLOW_TASK_RATIO = 1.2
MAX_IDLE_EPOCH_COUNT = 3  # After more epochs without a task, its measured duration is stale.
ACTIVE_PHASES = ("training", "exchanging", "voting")  # They alternate within every epoch.


class TrainingStatus(Struct, frozen=True):
    """The progress of the whole run. A field is None until this node has measured it."""

    loss: float | None = None  # Nats per held-out token.
    loss_epoch: int | None = None
    token_count: int = 0  # In all merged updates.
    tokens_per_second: float | None = None
    merged_share: float | None = None  # Of the updates of the latest epochs.
    remaining_seconds: float | None = None
    alarms: dict[Alarm, str] = {}
    # From a small sample, while the evaluation of `loss` is overdue on this machine. Its epoch is after `loss_epoch`.
    estimated_loss: float | None = None
    estimated_loss_epoch: int | None = None
    first_loss_epoch: int | None = (
        None  # Of the first evaluation by this node or its peers. Earlier losses are unknown.
    )
    # What the divergence alarm compares with. An observer evaluates that epoch before it relies on the loss.
    lowest_loss: float | None = None
    lowest_loss_epoch: int | None = None


class NodeStatus(Struct, frozen=True):
    name: str
    node_id: int | None
    public_key: str
    run_id: str
    phase: Phase
    finalized_epoch: int
    finalized_hash: str
    is_caught_up: bool
    is_registered: bool
    registry_size: int
    group: int | None
    view: int
    leader_id: int
    votes_held: int  # Most votes on one topic of the current view that this node has seen aggregated.
    votes_needed: int
    stall_reason: str | None
    seconds_since_finalization: float
    sync_target_epoch: int
    sync_eta_seconds: float | None
    epoch_traffic_bytes: int
    traffic_cap_bytes: int
    sent_bytes: int
    received_bytes: int
    payload_bytes: int  # Slice bytes among the sent and received ones.
    credit: int
    credit_refusals: dict[int, str]  # Recent epochs without credit, with the reason.
    pending_audit_count: int
    audit_alarm_epochs: list[int]
    network: NetworkStatus = NetworkStatus()
    has_task: bool = True  # False while the operator has paused the run, and after its final epoch.
    data_error: str | None = None  # Why training data cannot be read at present.
    task_seconds: float = 0.0  # On this machine; 0 without a recent measurement.
    idle_epoch_count: int = 0  # Epochs finalized since this node last ran a task.
    epoch_seconds: float = 0.0
    lacks_history: bool = False  # It has yet to fetch old epochs that it should hold.
    leave_wait_reason: str | None = None  # Why a node that was told to stop is still running.
    dropped_audit_count: int = 0  # Sampled merges whose running mergers served no inputs to a jury.
    abandoned_audit_epochs: tuple[int, ...] = ()  # Of the latest samples that ended without a verdict or such evidence.
    inherited_audit_alarms: tuple[str, ...] = ()  # Of the runs that this one continues.
    first_listed_epoch: int | None = 1  # `credit_refusals` omits earlier epochs, and all if this is None.
    unknown_credit_epochs: list[int] = []  # A snapshot skipped the states that show whether they earned credit.
    is_leaving: bool = False
    is_window_extended: bool = False  # `epoch_traffic_bytes` covers more than one epoch's time, so the cap is higher.
    upgrade_notice: str | None = None  # The staged release, and the one that an upgrade of the run needs.
    is_observer: bool = False  # It has no key, so the fields on votes, traffic and credit are 0.
    source_warnings: tuple[str, ...] = ()  # An observer's sources that fail, or that have shown a fork.
    confirmation_age_seconds: float | None = None  # Since a member last confirmed an observer's epoch as the latest.
    no_task_reason: str | None = None  # Completes "because" while `has_task` is false.
    awaits_late_proofs: bool = False  # Of a finished run. Its credit may be too low until it has its peers' proofs.
    # The `Monitor` adds these.
    awaits_successor: bool = False  # An upgrade has ended the run, and this node will continue in its successor.
    activity: str = ""
    training: TrainingStatus = field(default_factory=TrainingStatus)


def describe_loss(training: TrainingStatus) -> str | None:
    measured = None if training.loss is None else f"{training.loss:.3f} at epoch {training.loss_epoch}"
    if training.estimated_loss is None:
        return measured
    estimate = f"about {training.estimated_loss:.2f} at epoch {training.estimated_loss_epoch}"
    return f"{estimate} ({measured})" if measured else estimate


def explain_missing_task(assignment: "Assignment") -> str | None:
    controls = assignment.controls
    if assignment.has_task:
        return None
    if assignment.awaits_upgrade:
        return "the run settles its audits before an upgrade"
    if controls.is_paused:
        return "the operator has paused the run"
    if assignment.base_epoch < controls.adoption_epoch:
        return "the run returns to earlier weights"
    if 0 < controls.final_epoch < assignment.training_epoch:
        return "the run settles its last credit and audits"
    return "the run is starting"


def summarize_data_error(message: str) -> str:
    """Return what the unauthenticated API may show of `message`, which names local paths and mirrors."""
    codes = ", ".join(sorted(set(re.findall(r"\bHTTP status ([0-9]{3})\b", message))))
    return f"a read has failed{codes and f' with HTTP status {codes}'} (the node's log has the location and the cause)"


def describe_activity(status: NodeStatus) -> str:
    """Complete the sentence "This node is"."""
    if status.leave_wait_reason:
        return f"waiting to leave, because {status.leave_wait_reason}"
    if status.is_leaving:
        return "leaving the mesh"
    match status.phase:
        case "banned":
            return "banned, so it can neither train nor vote; stop it and ask the run's operator"
        case "observing":
            return "observing, without a vote or a task"
        case "syncing" if status.is_observer and status.sync_target_epoch <= status.finalized_epoch:
            return "waiting for a source to confirm the latest epoch"
        case "finished" if status.lacks_history:
            return "finished, but still lacks old epochs; keep the nodes that hold them running"
        case "finished":
            return "finished, and keeps serving the chain"
        case "registering" if status.lacks_history:
            return "registering; it still fetches old epochs, which can delay its admission and its first credit"
        case "registering":
            return "registering; it earns credit once the mesh has admitted it"
        case "syncing" if status.sync_target_epoch <= status.finalized_epoch:
            return "syncing, waiting for peers to confirm the latest epoch"
        case "syncing":
            eta = "" if status.sync_eta_seconds is None else f", about {status.sync_eta_seconds:,.0f} s left"
            return f"syncing to epoch {status.sync_target_epoch}{eta}"
    if not status.has_task:
        return f"only voting, because {status.no_task_reason or 'this epoch has no task'}"
    if status.group is None:
        return "waiting for a group; it votes meanwhile, but earns no credit"
    if status.idle_epoch_count > MAX_IDLE_EPOCH_COUNT:
        return (
            f"waiting to train in group {status.group}; it has run no task for {status.idle_epoch_count} epochs, "
            "and votes meanwhile"
        )
    if status.task_seconds > SLOW_TASK_RATIO * status.epoch_seconds:
        return (
            f"too slow to earn most of the credit of group {status.group}: a task takes {status.task_seconds:.1f} s "
            f"here, and an epoch {status.epoch_seconds:.1f} s"
        )
    return f"{status.phase} in group {status.group}"
