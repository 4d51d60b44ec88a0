"""Scripts for the voter alone. Each line is `input -> the signatures that it releases`."""

import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.consensus.voter import Voter
from loom_mesh.overlay.effects import Outbox

EPOCH = 5
SCRIPTS = {
    "healthy view": """
        prepare 0 a ->
        sync -> PREPARE 0 a
        lock 0 a ->
        commit 0 a ->
        sync -> COMMIT 0 a
    """,
    "one block per view, also after a restart": """
        prepare 0 a; prepare 0 b; sync -> PREPARE 0 a
        restart; prepare 0 b; sync ->
        prepare 0 a; sync -> PREPARE 0 a
    """,
    "a crash before the sync releases nothing": """
        prepare 0 a; restart; sync ->
        prepare 0 b; sync -> PREPARE 0 b
    """,
    "views ascend": """
        prepare 2 a; sync -> PREPARE 2 a
        prepare 1 a; prepare 1 b; sync ->
        prepare 3 b; sync -> PREPARE 3 b
    """,
    "only a higher certificate replaces the lock": """
        lock 1 a; prepare 2 b; sync ->
        lock 0 b; prepare 2 b; sync ->
        lock 2 b; prepare 3 a; sync ->
        prepare 3 b; sync -> PREPARE 3 b
    """,
    "a commit vote syncs its lock": """
        lock 0 a; commit 0 a; sync -> COMMIT 0 a
        restart; prepare 1 b; sync ->
    """,
    "a commit vote needs the lock of its view and block": """
        commit 0 a; sync ->
        lock 0 a; commit 1 a; commit 0 b; sync ->
    """,
    "no commit vote after a vote in a later view": """
        prepare 1 b; sync -> PREPARE 1 b
        lock 0 a; commit 0 a; sync ->
    """,
    "a timeout certificate ends its views": """
        lock 2 a; timeout 2; commit 2 a; prepare 2 a; propose 2; sync ->
        prepare 3 a; sync -> PREPARE 3 a
    """,
    "one proposal per view and one template per epoch": """
        template 5; template 5; propose 0; propose 0; sync -> TEMPLATE 5, PROPOSE 0
        restart; template 5; propose 0; sync ->
        template 6; propose 1; sync -> TEMPLATE 6, PROPOSE 1
    """,
    "no signature without permission": """
        forbid may_sign; template 5; propose 0; prepare 0 a; lock 0 a; commit 0 a; sync ->
        restart; forbid may_commit; prepare 0 a; lock 0 a; commit 0 a; sync -> PREPARE 0 a
    """,
}


class ScriptedVoter:
    def __init__(self):
        self.synced_log, self.signatures = VoteLog(EPOCH), []
        self.run_command("restart")

    def run_command(self, command):
        match [int(word) if word.isdigit() else word for word in command.split()]:
            case ["restart"]:
                self.outbox = Outbox(lambda: 0.0)
                self.voter = Voter(self.outbox, self.synced_log, self.record_vote)
                self.voter.may_sign = True
            case ["sync"]:
                for effect in self.outbox.take_effects():
                    self.synced_log = effect.log
                    effect.on_synced()
            case ["forbid", permission]:
                setattr(self.voter, permission, False)
            case ["prepare", view, block]:
                self.voter.cast_prepare_vote(view, block.encode())
            case ["commit", view, block]:
                self.voter.cast_commit_vote(view, block.encode())
            case ["lock", view, block]:
                self.apply_certificate(Kind.PREPARE, view, block.encode())
            case ["timeout", view]:
                self.apply_certificate(Kind.TIMEOUT, view, b"")
            case ["propose", view]:
                self.voter.reserve_proposal(view, lambda: self.signatures.append(("PROPOSE", view)))
            case ["template", epoch]:
                self.voter.reserve_template(epoch, lambda: self.signatures.append(("TEMPLATE", epoch)))
            case _:
                raise ValueError(f"unknown {command=}")

    def record_vote(self, kind, view, digest):
        self.signatures.append((kind.name, view, digest.decode()))

    def apply_certificate(self, kind, view, digest):
        self.voter.apply_certificate(Certificate(Topic(kind, EPOCH, view), digest, Aggregate(b"", b"")), view)


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_releases_the_expected_signatures(name):
    node = ScriptedVoter()
    for line in SCRIPTS[name].strip().splitlines():
        commands, expected = line.split("->")
        node.signatures.clear()
        for command in commands.split(";"):
            node.run_command(command)
        assert ", ".join(" ".join(map(str, item)) for item in node.signatures) == expected.strip(), line


CERTIFIED_BLOCKS = "abba"  # By view. Two quorums cannot certify different blocks in one view.
COMMANDS = [
    *(f"{kind} {view} {block}" for kind in ("prepare", "commit") for view in range(4) for block in "ab"),
    *(f"lock {view} {block}" for view, block in enumerate(CERTIFIED_BLOCKS)),
    *["timeout 2", "restart", "sync", "sync"],
]


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.lists(st.sampled_from(COMMANDS), min_size=20, max_size=60))
def test_no_sequence_of_inputs_releases_conflicting_votes(commands):
    node = ScriptedVoter()
    for command in [*commands, "sync"]:
        node.run_command(command)
    for (kind, view, block), (later_kind, later_view, later_block) in itertools.combinations(node.signatures, 2):
        assert view <= later_view
        if block != later_block:
            assert (kind, view) != (later_kind, later_view)
            if kind == "COMMIT":
                assert later_block in CERTIFIED_BLOCKS[view + 1 : later_view + 1]
