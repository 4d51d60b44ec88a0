"""The pace: an epoch duration on which the chain agrees, as the median of its latest leaders' declarations.

Voters let any two or more consecutive epochs take `MIN_EPOCH_SHARE` of their pace (`consensus.pacing`), and no node
assumes a longer time when it confirms a base (`sync.recency`). A false declaration can thus cost time, but not P4.
"""

import statistics

from loom_mesh.chain.records import MAX_PACE_MILLISECONDS, PaceDeclaration
from loom_mesh.chain.state import ChainState

DECLARATION_COUNT = 7
MIN_DECLARATION_COUNT = 3  # Fewer do not limit the next one, since one leader may have chosen their median.
MAX_PACE_RATIO = 2  # Of a stored declaration to the pace before it, or the inverse.
MAX_UNDECLARED_DEVIATION = 0.1


def get_pace_seconds(state: ChainState) -> float:
    """Return 0 while the chain has no pace."""
    declarations = state.pace_declarations
    return statistics.median_low(declarations) / 1000 if declarations else 0.0


def get_max_recent_pace_seconds(state: ChainState) -> float:
    """Return an upper bound for the pace of `state` and of its two predecessors, which share five declarations."""
    declarations = state.pace_declarations
    if len(declarations) == DECLARATION_COUNT:
        return sorted(declarations)[-2] / 1000
    counts = range(1, len(declarations) + 1)[-3:]
    return max((statistics.median_low(declarations[:count]) for count in counts), default=0) / 1000


def _has_task_grown(state: ChainState) -> bool:
    """Return whether a recent epoch had no task, or a far smaller one than the next epoch."""
    assignments = *(merged.assignment for merged in state.recent), state.assignments[0]
    sizes = [item.has_task * item.settings.sequence_count for item in assignments]
    return sizes[-1] > MAX_PACE_RATIO * min(sizes)


def append_declaration(state: ChainState, declaration: PaceDeclaration) -> tuple[int, ...]:
    milliseconds = declaration.milliseconds
    if len(state.pace_declarations) >= MIN_DECLARATION_COUNT:
        pace = round(1000 * get_pace_seconds(state))
        max_milliseconds = MAX_PACE_MILLISECONDS if _has_task_grown(state) else pace * MAX_PACE_RATIO
        milliseconds = min(max(milliseconds, pace // MAX_PACE_RATIO), max_milliseconds)
    return (*state.pace_declarations, milliseconds)[-DECLARATION_COUNT:]


def create_declarations(state: ChainState, measured_seconds: float) -> tuple[PaceDeclaration, ...]:
    """Return a leader's declaration, unless it has measured nothing or the chain already agrees with it."""
    milliseconds = min(round(1000 * measured_seconds), MAX_PACE_MILLISECONDS)
    close_count = sum(
        abs(declared - milliseconds) <= MAX_UNDECLARED_DEVIATION * milliseconds for declared in state.pace_declarations
    )
    is_due = milliseconds and close_count < DECLARATION_COUNT
    return (PaceDeclaration(milliseconds),) if is_due else ()
