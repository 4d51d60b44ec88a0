"""Classifies epochs by their duration: long ones need witnesses, and a slow one leaves no bytes for operations."""

from collections.abc import Iterable

from loom_mesh.chain.state import ChainState
from loom_mesh.overlay.local_state import LocalState

SLOW_EPOCH_FACTOR = 2  # Of the least estimate. Among 4,000 healthy nodes, 99% of the epochs took under 1.6 medians.
EARLIER_ESTIMATE_COUNT = 8  # Operations then wait for at most 15 blocks, and a join is valid for 20.
MIN_LONG_EPOCH_SECONDS = 4  # On fast links, the nominal epoch is shorter than a pause of a busy process.
LARGE_REGISTRY_SIZE, MAX_LONG_EPOCH_FACTOR = 200, 2.5


def is_large_mesh(state: ChainState) -> bool:
    """Return whether a share of its nodes can have more operations at once than several bodies hold."""
    return len(state.registry) > LARGE_REGISTRY_SIZE


def get_long_epoch_seconds(local: LocalState) -> float:
    """A body holds the presences of few suspects, so a large registry waits until churn endangers its quorum."""
    factor = min(MAX_LONG_EPOCH_FACTOR, max(1, len(local.state.registry) / LARGE_REGISTRY_SIZE))
    return factor * max(MIN_LONG_EPOCH_SECONDS, local.plan.nominal_epoch_seconds)


def expects_reports(local: LocalState) -> bool:
    """Return whether a witness, whose estimate of the epoch time can be twice this node's, may sign reports."""
    return 2 * local.timing.epoch_seconds >= get_long_epoch_seconds(local)


def is_slow_epoch(local: LocalState, seconds: float, earlier_estimates: Iterable[float]) -> bool:
    """Return whether an epoch of `seconds` fills the traffic windows of a large mesh.

    None does where long epochs are usual, since their churn needs every body. The estimate follows a lasting change
    sooner than the merges regain their lead. Where the cap is tight, the `earlier_estimates` therefore count too.
    """
    timing, is_large = local.timing, is_large_mesh(local.state)
    max_usual_seconds = min(seconds / SLOW_EPOCH_FACTOR, get_long_epoch_seconds(local))
    estimates = earlier_estimates if local.plan.is_reserve_short(len(local.state.registry)) else ()
    return is_large and timing.is_measured and min((timing.min_epoch_seconds, *estimates)) < max_usual_seconds
