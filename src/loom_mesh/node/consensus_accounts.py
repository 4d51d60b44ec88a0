"""The urgency of each message of consensus. A window that fills sheds retries first, and then heartbeats."""

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import (
    Acknowledgement,
    Announcement,
    BlockTemplate,
    BroadcastRequest,
    ConsensusMessage,
    Contribution,
    Message,
    Proposal,
    ViewStatus,
)


def _get_vote_account(vote: Contribution | Acknowledgement) -> TrafficAccount:
    """A refused view costs more than its votes, because the window then lasts until a later round."""
    kind, is_retry = vote.topic.kind, isinstance(vote, Acknowledgement) or vote.needs_acknowledgement
    if kind == Kind.HEARTBEAT:
        return TrafficAccount.RETRY if is_retry else TrafficAccount.CONSENSUS
    is_expendable = kind == Kind.PREPARE and vote.topic.index != VIEWS_PER_ROUND
    return TrafficAccount.RETRY if is_retry and is_expendable else TrafficAccount.DECISION


def get_consensus_account(message: ConsensusMessage) -> TrafficAccount:
    """Return the account for which the sender of `message` needs the receiver's credit."""
    match message:
        case Contribution() | Acknowledgement():
            return _get_vote_account(message)
        case Proposal() | BlockTemplate() | ViewStatus():  # A status is as urgent as the lock that answers it.
            return TrafficAccount.DECISION
        case Certificate(topic=topic) | Announcement(topic=topic) | BroadcastRequest(topic=topic):
            return TrafficAccount.FINALITY if topic.kind == Kind.COMMIT else TrafficAccount.DECISION
    return TrafficAccount.CONSENSUS


def get_charged_account(
    message: Message, credit_account: TrafficAccount, stated_account: TrafficAccount
) -> TrafficAccount:
    """Return the sender's account. For a message of consensus it follows from `credit_account`.

    A full node still sends its own vote and its status. A copy of the broadcast that ends an epoch takes a
    `stated_account` that is more urgent than CONSENSUS, and so does its announcement.
    """
    match message:
        case Contribution(level=0, needs_acknowledgement=False) | ViewStatus():
            return TrafficAccount.FINALITY if credit_account is TrafficAccount.DECISION else credit_account
        case Proposal() | BlockTemplate() | Certificate() if credit_account <= TrafficAccount.DECISION:
            return stated_account if stated_account < TrafficAccount.CONSENSUS else TrafficAccount.DECISION
        case Announcement() if stated_account < TrafficAccount.CONSENSUS:
            return max(credit_account, stated_account)
    return credit_account if isinstance(message, ConsensusMessage) else stated_account
