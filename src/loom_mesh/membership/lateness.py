"""Lets a group attest that its task is too large. It takes as many signers as an update, so attackers cannot."""

from loom_mesh.chain.bitmaps import build_mask, encode_mask
from loom_mesh.chain.epoch_records import Assignment
from loom_mesh.chain.records import Aggregate, Lateness
from loom_mesh.chain.task_sizes import get_lateness_topic, is_lateness_due
from loom_mesh.network.messages import LatenessVote
from loom_mesh.overlay.local_state import LocalState


def _find_attested_group(local: LocalState, assignment: Assignment, node_id: int | None) -> int | None:
    """Return the group for which `node_id` attests, if the chain would accept its lateness in that epoch."""
    group = assignment.find_group(node_id)
    is_attester = group is not None and node_id in assignment.era.get_attesters(group)
    return group if group is not None and is_attester and is_lateness_due(local.state, assignment, group) else None


def create_lateness_vote(local: LocalState, assignment: Assignment) -> LatenessVote | None:
    if (group := _find_attested_group(local, assignment, local.node_id)) is None:
        return None
    return LatenessVote(assignment.epoch, local.sign_vote(get_lateness_topic(assignment, group), assignment.task_id))


class LatenessCollector:
    def __init__(self) -> None:
        self._votes: dict[tuple[int, int], dict[int, bytes]] = {}  # By epoch, group and voter; empty if invalid.

    def add_vote(self, local: LocalState, sender: int, vote: LatenessVote) -> Lateness | None:
        """Return the operation if `vote` completes it. Each sender costs one verification per epoch."""
        self._votes = {key: votes for key, votes in self._votes.items() if key[0] >= local.state.epoch}
        assignment = local.state.find_assignment(vote.epoch) if vote.epoch >= local.state.epoch else None
        if assignment is None or (group := _find_attested_group(local, assignment, sender)) is None:
            return None
        votes, era = self._votes.setdefault((vote.epoch, group), {}), assignment.era
        if sender in votes or sum(map(bool, votes.values())) >= era.threshold:
            return None
        topic = get_lateness_topic(assignment, group)
        votes[sender] = vote.signature * local.verifier.verify_vote([sender], topic, assignment.task_id, vote.signature)
        valid_votes = {voter: signature for voter, signature in votes.items() if signature}
        if len(valid_votes) < era.threshold:
            return None
        signers = encode_mask(build_mask(map(era.get_attesters(group).index, valid_votes)))
        signature = local.key.scheme.combine_signatures(list(valid_votes.values()))
        return Lateness(vote.epoch, group, Aggregate(signers, signature))
