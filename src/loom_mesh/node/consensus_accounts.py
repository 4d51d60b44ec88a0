"""The urgency of each message of consensus. A window that fills sheds the views of later leaders first."""

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.thresholds import VIEWS_PER_ROUND
from loom_mesh.consensus.service import ConsensusService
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


class ConsensusAccounts:
    def __init__(self, consensus: ConsensusService) -> None:
        self._consensus = consensus

    def _get_view_account(self, view: int) -> TrafficAccount:
        """A leader's view ends a window sooner than the default block, unless the last one's votes have failed too.

        After a lock, no default block can replace it.
        """
        instance = self._consensus.instance
        if view < VIEWS_PER_ROUND - 1:
            return TrafficAccount.DECISION
        is_promising = instance and (instance.log.lock or all(item.view != 1 for item in instance.list_proposals()))
        return TrafficAccount.DECISION if view < VIEWS_PER_ROUND and is_promising else TrafficAccount.CONSENSUS

    def get_proposal_account(self, message: Proposal | BlockTemplate) -> TrafficAccount:
        return self._get_view_account(message.view if isinstance(message, Proposal) else 0)

    def get_vote_account(self, vote: Contribution | Acknowledgement) -> TrafficAccount:
        kind, view = vote.topic.kind, vote.topic.index
        if kind == Kind.TIMEOUT:
            return TrafficAccount.DECISION if view < VIEWS_PER_ROUND else TrafficAccount.RETRY
        if kind == Kind.COMMIT or (kind, view) == (Kind.PREPARE, VIEWS_PER_ROUND):
            return TrafficAccount.DECISION
        is_retry = isinstance(vote, Acknowledgement) or vote.needs_acknowledgement
        if is_retry:
            return TrafficAccount.RETRY
        return self._get_view_account(view) if kind == Kind.PREPARE else TrafficAccount.CONSENSUS

    def get_certificate_account(self, message: Certificate | Announcement | BroadcastRequest) -> TrafficAccount:
        if message.topic.kind == Kind.PROPOSE:
            return self._get_view_account(message.topic.index)
        return TrafficAccount.FINALITY if message.topic.kind == Kind.COMMIT else TrafficAccount.DECISION

    def find_charged_account(self, message: Message) -> TrafficAccount | None:
        """Return the sender's account. A full node still votes, announces and requests. Others aggregate and relay."""
        match message:
            case Contribution(level=0, needs_acknowledgement=False) if (
                self.get_vote_account(message) is TrafficAccount.DECISION
            ):
                return TrafficAccount.FINALITY
            case Contribution() | Acknowledgement():
                return self.get_vote_account(message)
            case Proposal() | BlockTemplate():
                return self.get_proposal_account(message)
            case ViewStatus():
                return TrafficAccount.FINALITY
            case Announcement() | BroadcastRequest():
                return self.get_certificate_account(message)
            case Certificate():
                return TrafficAccount.DECISION
        return None
