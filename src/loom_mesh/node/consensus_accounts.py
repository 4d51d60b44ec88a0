"""The urgency of each message of consensus. A window that fills sheds retries and later rounds first."""

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.messages import (
    Acknowledgement,
    Announcement,
    BlockTemplate,
    BroadcastRequest,
    Contribution,
    Message,
    Proposal,
    ViewStatus,
)


def _get_view_account(view: int) -> TrafficAccount:
    """A refused view costs more than its votes, because the window then lasts until the default block."""
    return TrafficAccount.DECISION if view <= VIEWS_PER_ROUND else TrafficAccount.CONSENSUS


def get_proposal_account(message: Proposal | BlockTemplate) -> TrafficAccount:
    return _get_view_account(message.view if isinstance(message, Proposal) else 0)


def get_vote_account(vote: Contribution | Acknowledgement) -> TrafficAccount:
    kind, view = vote.topic.kind, vote.topic.index
    if kind == Kind.TIMEOUT:
        return TrafficAccount.DECISION if view < VIEWS_PER_ROUND else TrafficAccount.RETRY
    if kind == Kind.COMMIT or (kind, view) == (Kind.PREPARE, VIEWS_PER_ROUND):
        return TrafficAccount.DECISION
    if isinstance(vote, Acknowledgement) or vote.needs_acknowledgement:
        return TrafficAccount.RETRY
    return _get_view_account(view) if kind == Kind.PREPARE else TrafficAccount.CONSENSUS


def get_certificate_account(message: Certificate | Announcement | BroadcastRequest) -> TrafficAccount:
    if message.topic.kind == Kind.PROPOSE:
        return _get_view_account(message.topic.index)
    return TrafficAccount.FINALITY if message.topic.kind == Kind.COMMIT else TrafficAccount.DECISION


def find_charged_account(message: Message) -> TrafficAccount | None:
    """Return the sender's account. A full node still votes, announces and requests. Others aggregate and relay."""
    match message:
        case Contribution() | Acknowledgement():
            is_own_vote = isinstance(message, Contribution) and not (message.level or message.needs_acknowledgement)
            account = get_vote_account(message)
            return TrafficAccount.FINALITY if is_own_vote and account is TrafficAccount.DECISION else account
        case Proposal() | BlockTemplate():
            return get_proposal_account(message)
        case ViewStatus():
            return TrafficAccount.FINALITY
        case Announcement() | BroadcastRequest():
            return get_certificate_account(message)
        case Certificate():
            return TrafficAccount.DECISION
    return None
