"""The urgency of each message of consensus. A window that fills sheds the leaders' views first."""

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import (
    Acknowledgement,
    Announcement,
    BroadcastRequest,
    Contribution,
    Message,
    ViewStatus,
)


def get_vote_account(vote: Contribution | Acknowledgement) -> TrafficAccount:
    kind, view = vote.topic.kind, vote.topic.index
    if kind == Kind.TIMEOUT:
        return TrafficAccount.DECISION if view < VIEWS_PER_ROUND else TrafficAccount.RETRY
    if kind == Kind.COMMIT or (kind, view) == (Kind.PREPARE, VIEWS_PER_ROUND):
        return TrafficAccount.DECISION
    is_retry = isinstance(vote, Acknowledgement) or vote.needs_acknowledgement
    return TrafficAccount.RETRY if is_retry else TrafficAccount.CONSENSUS


def get_certificate_account(message: Certificate | Announcement | BroadcastRequest) -> TrafficAccount:
    if message.topic.kind == Kind.PROPOSE:
        return TrafficAccount.CONSENSUS
    return TrafficAccount.FINALITY if message.topic.kind == Kind.COMMIT else TrafficAccount.DECISION


def find_charged_account(message: Message) -> TrafficAccount | None:
    """Return the sender's account. A full node still votes, announces and requests. Others aggregate and relay."""
    match message:
        case Contribution(level=0, needs_acknowledgement=False) if get_vote_account(message) is TrafficAccount.DECISION:
            return TrafficAccount.FINALITY
        case Contribution() | Acknowledgement():
            return get_vote_account(message)
        case ViewStatus():
            return TrafficAccount.FINALITY
        case Announcement() | BroadcastRequest():
            return get_certificate_account(message)
        case Certificate():
            return TrafficAccount.DECISION
    return None
