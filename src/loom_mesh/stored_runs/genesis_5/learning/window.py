"""How far back a group's private state reaches. A replay that starts there with no residual gets the same bits."""

RESIDUAL_WINDOW_EPOCHS = 128  # Each entry of a residual is cleared this often. A power of two.
# All offsets are cleared this often. Every second time, a default era starts and clears them anyway.
OFFSET_WINDOW_EPOCHS = 64


def get_offset_age(epoch: int) -> int:
    """Return how many earlier tasks can be in the offset from which a group starts its task of `epoch`."""
    return (epoch - 1) % OFFSET_WINDOW_EPOCHS


def find_change_start(epoch: int, residual_start_epoch: int) -> int:
    """Return the first epoch whose task affects the `change_hash` of `epoch`."""
    return max(residual_start_epoch, epoch - get_offset_age(epoch))


def find_sketch_start(epoch: int, residual_start_epoch: int) -> int:
    """Return the first epoch whose task affects the sketch and the residual of `epoch`."""
    return find_change_start(epoch + 1 - RESIDUAL_WINDOW_EPOCHS, residual_start_epoch)
