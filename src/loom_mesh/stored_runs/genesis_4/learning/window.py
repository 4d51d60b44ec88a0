"""How far back a group's private state reaches. A replay that starts there with no residual gets the same bits."""

RESIDUAL_WINDOW_EPOCHS = 128  # Each entry of a residual is cleared this often. A power of two.
OFFSET_WINDOW_EPOCHS = 64  # A group's offset is cleared this often.
_GROUP_STRIDE = 27  # Spreads the groups' resets over the window.


def get_offset_age(epoch: int, group: int) -> int:
    """Return how many earlier tasks can be in the offset from which `group` starts its task of `epoch`."""
    return (epoch + _GROUP_STRIDE * group) % OFFSET_WINDOW_EPOCHS


def find_change_start(epoch: int, group: int, residual_start_epoch: int) -> int:
    """Return the first epoch whose task affects the `change_hash` of `epoch`."""
    return max(residual_start_epoch, epoch - get_offset_age(epoch, group))


def find_sketch_start(epoch: int, group: int, residual_start_epoch: int) -> int:
    """Return the first epoch whose task affects the sketch and the residual of `epoch`."""
    return find_change_start(epoch + 1 - RESIDUAL_WINDOW_EPOCHS, group, residual_start_epoch)
