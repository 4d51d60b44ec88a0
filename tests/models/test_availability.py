"""An exhaustive model of P1 for one block with a delta, followed by empty blocks. Agreement is assumed.

One hostile node signs everything and serves nothing. Each block can hold any joins and departures that keep the faulty
nodes within f. Honest nodes are symmetric, so a state lists them sorted.
"""

from dataclasses import dataclass
from typing import NamedTuple

import pytest

from loom_mesh.chain.thresholds import compute_quorum

UNREGISTERED, JOINING, MEMBER, LEAVING, REMOVED, STOPPED = range(6)
BLOCK_COUNT = 3


class State(NamedTuple):
    nodes: tuple[tuple[int, bool], ...]  # Each one's role, and whether it holds the delta.
    epoch: int = 0
    is_proposed: bool = False
    faulty_count: int = 1  # The hostile node, and those that have lost their disks. They stay registered.

    def count_nodes(self, *roles):
        return self.faulty_count + sum(role in roles for role, _ in self.nodes)

    def count_tolerated_faults(self, *roles):
        return (self.count_nodes(*roles) - 1) // 3

    def replace_node(self, index, *node):
        return self._replace(nodes=tuple(sorted((*self.nodes[:index], node, *self.nodes[index + 1 :]))))


@dataclass(frozen=True)
class Model:
    honest_count: int
    newcomer_count: int
    bug: str = ""

    def iterate_successors(self, state):
        is_available = state.epoch == 0 or any(has_delta for _, has_delta in state.nodes)
        fault_limit = min(state.count_tolerated_faults(MEMBER, role) for role in (JOINING, LEAVING))
        for index, (role, has_delta) in enumerate(state.nodes):
            if role != STOPPED and is_available:
                yield state.replace_node(index, role, True)
            if role == MEMBER and state.epoch == 0 and state.faulty_count < fault_limit:
                yield state.replace_node(index, STOPPED, False)._replace(faulty_count=state.faulty_count + 1)
            if role in (UNREGISTERED, MEMBER) and not state.is_proposed:  # A joiner can lack the latest delta.
                yield state.replace_node(index, role + 1, has_delta)
        if state.epoch < BLOCK_COUNT and state.faulty_count <= fault_limit:
            yield state._replace(is_proposed=True)
        if state.is_proposed and self.has_quorum(state):
            yield self.finalize_block(state)

    def has_quorum(self, state):
        needs_delta = self.bug != ("vote without the parent's delta" if state.epoch else "vote without the delta")
        vote_count = sum(role in (MEMBER, LEAVING) and has_delta >= needs_delta for role, has_delta in state.nodes)
        return state.faulty_count + vote_count >= compute_quorum(state.count_nodes(MEMBER, LEAVING))

    def finalize_block(self, state):
        roles = {JOINING: MEMBER, LEAVING: STOPPED if self.bug == "stop at removal" else REMOVED, REMOVED: STOPPED}
        nodes = ((roles.get(role, role), has_delta and roles.get(role) != STOPPED) for role, has_delta in state.nodes)
        return State(tuple(sorted(nodes)), state.epoch + 1, False, state.faulty_count)


@pytest.fixture
def is_always_fetchable(iterate_states):
    def search_model(model):
        """Require f + 1 running honest holders, with the f of the smallest registry so far."""
        nodes = ((UNREGISTERED, False),) * model.newcomer_count + ((MEMBER, False),) * model.honest_count

        def iterate_successors(item):
            for state in model.iterate_successors(item[0]):
                yield state, min(item[1], state.count_tolerated_faults(MEMBER, LEAVING))

        last_epoch = 0
        for state, fault_limit in iterate_states((State(nodes), model.honest_count // 3), iterate_successors):
            if state.epoch and sum(has_delta for _, has_delta in state.nodes) <= fault_limit:
                return False
            last_epoch = max(last_epoch, state.epoch)
        assert last_epoch == BLOCK_COUNT
        return True

    return search_model


@pytest.mark.parametrize(("honest_count", "newcomer_count"), [(3, 3), (6, 1), (9, 0)])
def test_rules_keep_a_finalized_delta_fetchable(is_always_fetchable, honest_count, newcomer_count):
    assert is_always_fetchable(Model(honest_count, newcomer_count))


@pytest.mark.parametrize("bug", ["vote without the delta", "vote without the parent's delta", "stop at removal"])
def test_planted_bug_leaves_too_few_holders(is_always_fetchable, bug):
    assert not is_always_fetchable(Model(6, 0, bug))
