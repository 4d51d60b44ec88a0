"""Decides which operations travel in batches and behind the parts. See journal/deferred-operations.md.

Four fifths of the copies of an operation go to nodes without planned grandchildren. While a large mesh trains and has
many operations, those copies wait, and leaders name the operations later. The quorum's liveness and bans never wait.
"""

from collections.abc import Iterable

from loom_mesh.chain.records import Join, LateProof, Operation, Presence, Receipt
from loom_mesh.chain.state import ChainState
from loom_mesh.membership.routine_rate import is_routine

MIN_DEFERRING_NODE_COUNT = 128
MIN_RECENT_COUNT, RECENT_PHASES = 10, 6  # With fewer operations in this time, a batch would hold about one.
BATCH_PHASES = 1.0  # The last node with grandchildren collects operations for this long.
NAMING_DELAY_PHASES, ANNOUNCEMENT_DELAY_PHASES = 1.5, 2.0  # Added to the ages at which those are due.


def is_deferrable(state: ChainState, operation: Operation) -> bool:
    if isinstance(operation, Presence):
        return operation.node_id not in state.registry or is_routine(state, operation)
    return isinstance(operation, Join | Receipt | LateProof)


def should_defer(state: ChainState, ages_in_phases: Iterable[float]) -> bool:
    """`ages_in_phases` are those of the deferrable operations that this node holds."""
    if len(state.registry) < MIN_DEFERRING_NODE_COUNT or not state.assignments[0].has_task:
        return False
    return sum(age < RECENT_PHASES for age in ages_in_phases) >= MIN_RECENT_COUNT
