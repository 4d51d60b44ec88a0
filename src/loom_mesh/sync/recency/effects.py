"""What the poller reports to the node."""

from dataclasses import dataclass

from loom_mesh.overlay.effects import Effect


@dataclass(frozen=True)
class TipConfirmed(Effect):
    """Enough peers have just confirmed the ledger."""

    is_paused: bool  # This ends a catch-up, and none of them has evidence for the tip, so they start no task.


@dataclass(frozen=True)
class PeerEstimatesReceived(Effect):
    epoch_seconds: list[float]


@dataclass(frozen=True)
class EpochClaimed(Effect):
    transport_key: bytes
    epoch: int


@dataclass(frozen=True)
class IntroductionDue(Effect):
    """The peer stays silent in a pause. If it has lost its ledger, it cannot read this node's datagrams."""

    transport_key: bytes
