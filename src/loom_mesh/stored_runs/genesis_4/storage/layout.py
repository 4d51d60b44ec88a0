"""The epochs whose states a node has stored."""

STATES_PER_SEGMENT = 8


def list_state_epochs(epoch: int, snapshot_interval_epochs: int) -> list[int]:
    """Return the stored states from which that of `epoch` follows within its segment, the nearest first.

    A state is stored at the start of each segment, and before each recent snapshot.
    """
    step, segment_epochs = snapshot_interval_epochs, STATES_PER_SEGMENT * snapshot_interval_epochs
    start = max(0, (epoch - 1) // segment_epochs * segment_epochs)
    recent_epochs = range(epoch - (epoch + 1) % step, start, -step)
    return sorted({epoch - epoch % segment_epochs, *recent_epochs, start}, reverse=True)
