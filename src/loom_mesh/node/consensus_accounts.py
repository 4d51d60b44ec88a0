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


def get_charged_account(message: Message, stated_account: TrafficAccount) -> TrafficAccount:
    """Return the sender's account. A full node still votes, proposes, announces and requests.

    A copy of the broadcast that ends an epoch takes a `stated_account` that is more urgent than CONSENSUS.
    """
    match message:
        case Contribution() | Acknowledgement():
            is_own_vote = isinstance(message, Contribution) and not (message.level or message.needs_acknowledgement)
            account = get_vote_account(message)
            return TrafficAccount.FINALITY if is_own_vote and account is TrafficAccount.DECISION else account
        case Proposal() | BlockTemplate() if get_proposal_account(message) is not TrafficAccount.DECISION:
            return get_proposal_account(message)
        case Proposal() | BlockTemplate() | Certificate():
            return stated_account if stated_account < TrafficAccount.CONSENSUS else TrafficAccount.DECISION
        case ViewStatus():
            return TrafficAccount.FINALITY
        case Announcement() | BroadcastRequest():
            return get_certificate_account(message)
    return stated_account
