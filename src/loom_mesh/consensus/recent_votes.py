"""The votes that members have sent to this node in recent epochs. They expose double votes and rolled-back vote logs.

The transport authenticates each sender, so a signature is verified only once it conflicts with another.
"""

from loom_mesh.chain.records import Equivocation, Kind, Topic
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.consensus.effects import SubmitOperation
from loom_mesh.network.messages import Contribution, SignedVote
from loom_mesh.overlay.effects import IgnoreSender, Outbox
from loom_mesh.overlay.local_state import LocalState

RETAINED_EPOCH_COUNT = 16


class RecentVotes:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._votes: dict[int, dict[int, dict[Topic, SignedVote]]] = {}  # By epoch and sender.
        self._conflicting_senders: set[int] = set()  # In the current epoch.

    def handle_finalization(self, epoch: int) -> None:
        self._votes = {key: votes for key, votes in self._votes.items() if key > epoch - RETAINED_EPOCH_COUNT}
        self._conflicting_senders.clear()

    def record_contribution(self, local: LocalState, sender: int, contribution: Contribution, view: int) -> None:
        """`view` is this node's view in the epoch after `local.state`. It bounds the topics that are stored."""
        topic, lead = contribution.topic, contribution.topic.epoch - local.state.epoch - 1
        is_vote = contribution.level == 0 and topic.kind in (Kind.PREPARE, Kind.COMMIT) and not topic.group
        if not (is_vote and -RETAINED_EPOCH_COUNT <= lead <= 1 and len(contribution.digest) == len(local.run_id)):
            return
        votes = self._votes.setdefault(topic.epoch, {}).setdefault(sender, {})
        vote = SignedVote(topic, contribution.digest, contribution.aggregate.signature)
        if (known := votes.get(topic)) is None:
            if topic.index <= VIEWS_PER_ROUND + (view if lead == 0 else 0):
                votes[topic] = vote
        elif known.digest != vote.digest and sender not in self._conflicting_senders:
            self._conflicting_senders.add(sender)
            self._report_conflict(local, sender, *sorted((known, vote), key=lambda item: item.digest))

    def list_votes(self, sender: int) -> list[SignedVote]:
        return [vote for votes in self._votes.values() for vote in votes.get(sender, {}).values()]

    def _report_conflict(self, local: LocalState, sender: int, first: SignedVote, second: SignedVote) -> None:
        digests, signatures = (first.digest, second.digest), (first.signature, second.signature)
        verify_vote = local.verifier.verify_vote
        if all(verify_vote([sender], vote.topic, vote.digest, vote.signature) for vote in (first, second)):
            self._outbox.emit(SubmitOperation(Equivocation(sender, first.topic, digests, signatures)))
        else:
            self._outbox.emit(IgnoreSender(sender))
