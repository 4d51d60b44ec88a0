"""Witnesses shorten an eviction when epochs are so long that churn would otherwise end the quorum.

Whatever cancels a suspect's misses also goes to the witnesses, so a leader that omits it evicts nobody.
"""

from loom_mesh.chain.absence import SUSPECT_MISS_COUNT, find_cancelled_misses, list_witnesses
from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.records import Absence, Operation
from loom_mesh.chain.state import ChainState
from loom_mesh.membership.epoch_lengths import expects_reports, get_long_epoch_seconds
from loom_mesh.membership.gossip import OperationGossip
from loom_mesh.overlay.local_state import LocalState


def select_witnesses(local: LocalState, state: ChainState, operation: Operation) -> list[int]:
    """Return the witnesses that need `operation`, because they could report a node whose misses it cancels."""
    miss_counts = find_cancelled_misses(state, operation).values() if expects_reports(local) else ()
    return list_witnesses(state.assignments[0]) if max(miss_counts, default=0) + 1 >= SUSPECT_MISS_COUNT else []


def create_absence(local: LocalState, gossip: OperationGossip) -> Absence | None:
    """Return this node's report on the latest block, if it is a witness and `gossip` leaves a suspect."""
    state, node_id = local.state, local.node_id
    suspects = {node for node, count in state.missed_heartbeats.items() if count >= SUSPECT_MISS_COUNT}
    if node_id is None or not suspects or local.timing.epoch_seconds < get_long_epoch_seconds(local):
        return None
    assignment = state.recent[-1].assignment
    if node_id not in list_witnesses(assignment):
        return None
    for operation in gossip.select_held_operations(state):
        suspects -= find_cancelled_misses(state, operation).keys()
    mask = build_mask(index for index, node in enumerate(assignment.registry) if node in suspects)
    return local.sign_operation(Absence(node_id, state.epoch, encode_mask(mask), b"")) if mask else None
