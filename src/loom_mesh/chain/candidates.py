"""The candidates of all draws: the registry of `LAG_EPOCHS` blocks earlier.

A leader knows its own beacon value, and k colluding leaders in a row know k of them. See journal/frozen-draws.md.
"""

from msgspec.structs import replace

from loom_mesh.chain.state import ChainState, Roster

LAG_EPOCHS = 16


def _toggle_nodes(first: Roster, second: Roster) -> Roster:
    return Roster(*(tuple(sorted(set(a) ^ set(b))) if b else a for a, b in zip(first, second, strict=True)))


def advance_candidates(parent: ChainState, state: ChainState) -> ChainState:
    changes = (*parent.roster_changes, _toggle_nodes(parent.roster, state.roster))
    candidates = _toggle_nodes(parent.candidates, changes[0]) if len(changes) > LAG_EPOCHS else parent.candidates
    return replace(state, candidates=candidates, roster_changes=changes[-LAG_EPOCHS:])


def select_candidates(state: ChainState) -> Roster:
    """Return the frozen candidates. A list of which no node remains gives way to the current one."""
    pairs = zip(state.candidates, state.roster, strict=True)
    nodes, public_nodes = (current if set(current).isdisjoint(frozen) else frozen for frozen, current in pairs)
    return Roster(nodes, public_nodes or nodes)
