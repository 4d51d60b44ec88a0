"""Reads the credit of single tasks from a state. No state transition depends on this."""

from collections.abc import Iterator
from typing import Literal

from loom_mesh.chain.bitmaps import select_members
from loom_mesh.chain.credit import locate_attempt
from loom_mesh.chain.open_credit import CURRENT_RUN, iterate_owned_tasks
from loom_mesh.chain.state import ChainState


def iterate_credited_updates(state: ChainState) -> Iterator[tuple[int, int]]:
    """Yield the epoch and node id of each credited update that `state` still holds."""
    for period in state.credit_periods:
        for node_id, epoch_mask in zip(period.members, period.credited, strict=True):
            for epoch in select_members(epoch_mask, period.epochs):
                yield epoch, node_id
    node_ids = {state.get_key_hash(node_id): node_id for node_id in range(len(state.accounts)) if state.proved_tasks}
    yield from ((epoch, node_ids[key_hash]) for key_hash, epoch in state.proved_tasks if key_hash in node_ids)


def get_credit_status(state: ChainState, epoch: int, node_id: int) -> Literal["credited", "pending", "overdue"] | None:
    """It is pending until the first attempt to claim it has ended, and None if `state` does not hold it."""
    for period in state.credit_periods:
        if epoch in period.epochs and node_id in period.members:
            if period.credited[period.members.index(node_id)] >> epoch - period.first_epoch & 1:
                return "credited"
            return "pending" if locate_attempt(period, state.epoch)[0] < 1 else "overdue"
    if (key_hash := state.get_key_hash(node_id), epoch) in state.proved_tasks:
        return "credited"
    owned = iterate_owned_tasks(state, key_hash)
    return "overdue" if any(row.run_prefix == CURRENT_RUN and epoch in epochs for row, epochs in owned) else None
