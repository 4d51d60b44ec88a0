"""The scenario and the design options of one run. The command line has one flag per field."""

from dataclasses import dataclass

from experiments.overlay.plans import CATCH_UP_BYTES_PER_SECOND, OPERATION_BYTES_PER_SECOND


@dataclass(frozen=True)
class Settings:
    seed: int = 1
    node_count: int = 4000
    payload_bytes: int = 6000
    epoch_count: int = 8
    max_seconds: float = 1500.0
    task_seconds: float = 15.0  # Of the member at the 70th percentile of task durations.
    validation_seconds: float = 0.5  # Mean time to check a proposal and sync the vote, once the delta is applied.
    apply_seconds: float = 1.5  # Mean time to apply a complete delta.
    loss_rate: float = 0.01
    public_count: int = 0  # If positive, only this many nodes are public, and all of them are honest.
    symmetric_share: float = 0.2  # Of the nodes behind NAT.
    hostile_share: float = 0.1
    hostile: str = "silent"  # Or "accept" (grants and announces, delivers nothing), or "drain" (also wastes credit).
    stopped_share: float = 0.025  # From the start; the chain's attendance shows it.
    fault_epoch: int = 5  # The faults below begin when the mesh starts this epoch.
    crashed_share: float = 0.0
    has_bare_quorum: bool = False  # Honest nodes crash until exactly a quorum runs.
    restarted_share: float = 0.0  # They lose all credit state, and return after `restart_seconds`.
    restart_seconds: float = 30.0
    leaders: str = "honest"  # Of `fault_epoch`; or "silent", "equivocate", or "lock" (both views lock, none commits).
    era_epoch: int = 0  # If positive, the first epoch of a second era.
    opening_epoch_count: int = 8  # The windows over which the paths of the second era open.

    # Design options; journal/lean-overlay.md has the measured gains.
    lead_epoch_count: int = 2  # The exchange may run this many epochs ahead of consensus.
    datagram_bytes: int = 1280  # Of bulk data.
    has_push: bool = True  # A node subscribes to the certificates of one neighbor.
    has_template: bool = True  # View 0 proposes a template, not a whole block.
    template_push_count: int = 1  # The neighbors to which a node with the planned uplink pushes the template.
    hold_seconds: float = 0.4  # After announcing a proposal or certificate, a node starts no bulk datagram.
    slow_delay_seconds: float = 1.5  # Slow nodes announce proposals and certificates later.
    quota_margin: float = 0.04
    report_seconds: float = 1.5
    has_early_repair: bool = True  # A merger does not wait for a source that was silent twice.
    has_progress: bool = True  # A stalled root broadcasts its aggregate, so that only the missing voters escalate.
    has_escalation: bool = True
    catch_up_bytes_per_second: int = CATCH_UP_BYTES_PER_SECOND
    operation_bytes_per_second: int = OPERATION_BYTES_PER_SECOND  # Of churn at 4,000 nodes.
