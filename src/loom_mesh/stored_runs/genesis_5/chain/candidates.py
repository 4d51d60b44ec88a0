"""The candidates of all draws: the registry of `LAG_EPOCHS` blocks earlier.

A leader knows its own beacon value, and k colluding leaders in a row know k of them. See journal/frozen-draws.md.
"""

from msgspec.structs import replace

from loom_mesh.stored_runs.genesis_5.chain.caching import cache_latest_call
from loom_mesh.stored_runs.genesis_5.chain.epoch_records import Roster
from loom_mesh.stored_runs.genesis_5.chain.node_ids import toggle_nodes
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState

LAG_EPOCHS = 16


def _toggle_rosters(first: Roster, second: Roster) -> Roster:
    return Roster(*map(toggle_nodes, first, second))


def advance_candidates(parent: ChainState, state: ChainState) -> ChainState:
    changes = (*parent.roster_changes, _toggle_rosters(parent.roster, state.roster))
    candidates = _toggle_rosters(parent.candidates, changes[0]) if len(changes) > LAG_EPOCHS else parent.candidates
    return replace(state, candidates=candidates, roster_changes=changes[-LAG_EPOCHS:])


def select_candidates(state: ChainState) -> Roster:
    """Return the frozen candidates. A list of which no node remains gives way to the current one."""
    return _select_candidates(state.candidates, state.roster)


@cache_latest_call
def _select_candidates(candidates: Roster, roster: Roster) -> Roster:
    pairs = zip(candidates, roster, strict=True)
    nodes, public_nodes = (current if set(current).isdisjoint(frozen) else frozen for frozen, current in pairs)
    return Roster(nodes, public_nodes or nodes)
