"""An exhaustive model of P2: the rules of consensus/voter.py and node/vote_store.py, across a registry change.

Every leader is hostile, hostile nodes sign everything, and messages take any time. Timeouts and unsynced locks only
forbid votes, so the model omits them, and a restart with an intact disk changes nothing. A view without a leader
offers the lock or the default block, which are among the blocks that a hostile leader can offer.

A chain has one letter per block. "a" and "b" hold no operation, and "m" replaces the leavers by the joiners.
An upper-case letter is the same block with the recovery nonce.
"""

import itertools
from dataclasses import dataclass
from typing import NamedTuple

import pytest

from loom_mesh.chain.records import Kind
from loom_mesh.chain.thresholds import compute_quorum

CERTIFIED = "*"  # Replaces the voters once they are a quorum.


class Node(NamedTuple):
    chain: str = ""
    prepared_view: int = -1
    lock_view: int = -1
    lock_block: str = ""
    awaits_nonce: bool = False


class State(NamedTuple):
    nodes: tuple[Node, ...]
    votes: frozenset = frozenset()  # Of ((block, view, kind), voters).
    has_lost_log: bool = False

    def list_certificates(self, kind):
        return [key[:2] for key, voters in self.votes if voters == CERTIFIED and key[2] == kind]


@dataclass(frozen=True)
class Model:
    epoch_count: int = 1
    view_count: int = 1
    letters: str = "ab"
    founders: str = "ABC"  # The honest ones.
    leavers: str = "C"
    joiners: str = "D"
    hostile_count: int = 1
    loses_log: bool = False  # One node gets an empty disk, or skips entries that may hold votes which its log lacks.
    bug: str = ""

    def list_voters(self, block):
        if "m" in (block if self.bug == "block's own registry" else block[:-1]).lower():
            return [name for name in self.founders + self.joiners if name not in self.leavers]
        return self.founders

    def count_required_votes(self, block):
        quorum = compute_quorum(len(self.list_voters(block)) + self.hostile_count)
        return quorum - self.hostile_count - (self.bug == "smaller quorum")

    def may_vote(self, node, kind, view):
        is_unchecked = kind == Kind.COMMIT and self.bug == "commit after a later prepare"
        return is_unchecked or view >= max(node.lock_view, node.prepared_view + (kind == Kind.PREPARE))

    def can_reach_quorum(self, state, key, voters):
        (block, view, kind), count = key, len(voters) + (self.loses_log and not state.has_lost_log)
        for name, node in zip(self.founders + self.joiners, state.nodes, strict=True):
            if name not in voters and name in self.list_voters(block):
                count += len(node.chain) < len(block) - 1 or (
                    node.chain == block[:-1] and self.may_vote(node, kind, view)
                )
        return voters == CERTIFIED or count >= self.count_required_votes(block)

    def replace_node(self, state, index, node, vote=None):
        """Votes that can complete no certificate are dropped, which merges equivalent states."""
        state, votes = state._replace(nodes=(*state.nodes[:index], node, *state.nodes[index + 1 :])), dict(state.votes)
        if vote and votes.get(vote) != CERTIFIED:
            voters = "".join(sorted({*votes.get(vote, ""), (self.founders + self.joiners)[index]}))
            votes[vote] = CERTIFIED if len(voters) >= self.count_required_votes(vote[0]) else voters
        return state._replace(votes=frozenset(item for item in votes.items() if self.can_reach_quorum(state, *item)))

    def iterate_votes(self, state, node, block):
        """Yield each vote on `block` that `node` may cast, with the node after it."""
        lock_views = [view for other, view in state.list_certificates(Kind.PREPARE) if other == block]
        for view in range(self.view_count):
            if view in lock_views:
                if self.may_vote(node, Kind.COMMIT, view):
                    yield node._replace(lock_view=view, lock_block=block), (block, view, Kind.COMMIT)
            elif self.may_vote(node, Kind.PREPARE, view):
                voter, vote = node._replace(prepared_view=view), (block, view, Kind.PREPARE)
                if node.lock_block in ("", block) or self.bug == "no lock":
                    yield voter, vote
                elif higher_views := [other for other in lock_views if node.lock_view < other < view]:
                    yield voter._replace(lock_view=min(higher_views), lock_block=block), vote

    def iterate_successors(self, state):
        for index, (name, node) in enumerate(zip(self.founders + self.joiners, state.nodes, strict=True)):
            for chain, _ in state.list_certificates(Kind.COMMIT):  # A node can skip blocks, and stop at an old one.
                if len(node.chain) < len(chain) < self.epoch_count and chain.startswith(node.chain):
                    synced = Node(chain, awaits_nonce=node.awaits_nonce and chain.islower())
                    yield self.replace_node(state, index, synced)
            if self.loses_log and not state.has_lost_log:
                restarted = Node(awaits_nonce=self.bug != "no nonce")
                yield self.replace_node(state._replace(has_lost_log=True), index, restarted)
            has_nonce = (state.has_lost_log or self.bug == "predictable nonce") and node.chain == node.chain.lower()
            has_nonce &= len(node.chain) + 1 < self.epoch_count  # In the last block it would have no effect.
            for letter in "" if node.awaits_nonce else self.letters + self.letters.upper() * has_nonce:
                if name in self.list_voters(block := node.chain + letter):
                    for voter, vote in self.iterate_votes(state, node, block):
                        yield self.replace_node(state, index, voter, vote)


@pytest.fixture
def can_fork(iterate_states):
    def search_model(model):
        initial_state, max_length = State((Node(),) * len(model.founders + model.joiners)), 0
        for state in iterate_states(initial_state, model.iterate_successors):
            chains = sorted(chain for chain, _ in state.list_certificates(Kind.COMMIT))
            if not all(later.startswith(earlier) for earlier, later in itertools.pairwise(chains)):
                return True
            max_length = max([max_length, *map(len, chains)])
        assert max_length == model.epoch_count
        return False

    return search_model


@pytest.mark.parametrize(
    "model",
    [
        pytest.param(Model(view_count=3), id="three views"),
        pytest.param(Model(view_count=2, loses_log=True), id="lost log"),
        pytest.param(Model(epoch_count=2, letters="am", loses_log=True), id="lost log and registry change"),
        pytest.param(Model(epoch_count=2, letters="am", leavers="ABC", joiners="DEF"), id="all honest nodes replaced"),
    ],
)
def test_rules_permit_no_fork(can_fork, model):
    assert not can_fork(model)


@pytest.mark.slow
@pytest.mark.parametrize(
    "model",
    [
        Model(bug="smaller quorum"),
        Model(view_count=2, bug="no lock"),
        Model(view_count=2, bug="commit after a later prepare"),
        Model(letters="am", bug="block's own registry"),
        Model(loses_log=True, bug="no nonce"),
        Model(epoch_count=2, loses_log=True, bug="predictable nonce"),
    ],
    ids=lambda model: model.bug,
)
def test_planted_bug_permits_a_fork(can_fork, model):
    assert can_fork(model)


def test_departures_that_leave_over_a_third_hostile_permit_a_fork(can_fork):
    assert can_fork(Model(epoch_count=2, letters="am", founders="ABCDE", leavers="CDE", joiners="", hostile_count=2))
