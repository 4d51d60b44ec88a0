"""The routing table: for each message, the account of its credit, and its receivers with their sender classes."""

from loom_mesh.chain.exchange_plan import DELTAS_PER_WINDOW
from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.exchange.streams import get_attestation_stream, is_output_stream
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.chunks import (
    FIRST_EXCHANGE_STREAM,
    MERGE_INPUT_STREAM,
    Chunk,
    ChunkAction,
    ChunkKey,
    ChunkRequest,
)
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import (
    Acknowledgement,
    AdmissionRefusal,
    Announcement,
    BlockTemplate,
    BodyRequest,
    BroadcastRequest,
    BroadcastSubscription,
    ChainComparison,
    ChunkMessage,
    Claim,
    Contribution,
    CustodyQuery,
    CustodyReport,
    HistoryMessage,
    InvitationQuery,
    InvitationReport,
    LatenessVote,
    LateProofReport,
    LeaveRequest,
    LossQuery,
    LossReport,
    MembershipMessage,
    OperationAnnouncement,
    OperationPush,
    OperationRequest,
    PieceMessage,
    Poll,
    PollReply,
    ProofDeposit,
    Proposal,
    ResultVote,
    RetiredRunMessage,
    SignatureQuery,
    SignatureReport,
    SlowdownRequest,
    TaskQuery,
    TaskReport,
    TicketProof,
    UnloggedPollReply,
    ViewStatus,
)
from loom_mesh.node.consensus_accounts import get_consensus_account
from loom_mesh.node.late_credit import LateCredit
from loom_mesh.node.later_commits import LaterCommitReceived
from loom_mesh.node.message_router import MessageRouter, create_receiver
from loom_mesh.node.sender_classes import SenderClasses
from loom_mesh.node.services import Services
from loom_mesh.node.signing_guard import SigningGuard

MAX_LAG_EPOCHS = 4  # A node that is further behind has learnt that from polls.
POLLING, MEMBERSHIP = TrafficAccount.POLLING, TrafficAccount.MEMBERSHIP


def create_router(services: Services, signing: SigningGuard, late_credit: LateCredit) -> MessageRouter:
    router, senders = MessageRouter(services), SenderClasses(services)
    _add_consensus_routes(router, senders, services, signing)
    _add_transfer_routes(router, senders, services)
    _add_recency_routes(router, senders, services, signing)
    _add_membership_routes(router, senders, services, late_credit)
    return router


def _add_consensus_routes(
    router: MessageRouter, senders: SenderClasses, services: Services, signing: SigningGuard
) -> None:
    def compare_certificate(node_id: int, certificate: Certificate) -> None:
        peer, epoch_seconds = services.local.get_peer(node_id), services.local.timing.epoch_seconds
        services.forks.handle_comparison(peer, ChainComparison(certificate), epoch_seconds)
        if (
            certificate.topic.kind == Kind.COMMIT
            and 1 < certificate.topic.epoch - services.tip.state.epoch <= MAX_LAG_EPOCHS
        ):
            services.outbox.emit(LaterCommitReceived(node_id, certificate.topic.epoch, certificate.digest))

    consensus = create_receiver(senders.match_account, services.consensus.handle_message)
    router.add_route(Contribution | Acknowledgement | ViewStatus, get_consensus_account, consensus)
    router.add_route(Proposal | BlockTemplate | Announcement | BroadcastRequest, get_consensus_account, consensus)
    router.add_route(BroadcastSubscription | BodyRequest, get_consensus_account, consensus)
    comparison = create_receiver(senders.match_account, compare_certificate)
    router.add_route(Certificate, get_consensus_account, comparison, consensus)
    router.add_route(
        SignatureQuery, None, create_receiver(senders.match_account, services.consensus.answer_signature_query)
    )
    router.add_route(SignatureReport, None, create_receiver(senders.match_any, signing.handle_report))


def _add_transfer_routes(router: MessageRouter, senders: SenderClasses, services: Services) -> None:
    def handle_exchange_message(node_id: int, message: ChunkMessage | ResultVote) -> None:
        services.exchange.handle_message(node_id, message)

    def get_exchange_account(message: ChunkMessage) -> TrafficAccount | None:
        """The parts of all epochs need the same credit, unless they are due. Waiting would fill the next window."""
        if isinstance(message, Chunk) and services.exchange.is_due(message.key):
            return TrafficAccount.FINALITY
        if isinstance(message, ChunkRequest) and services.exchange.is_critical(message.key):
            return TrafficAccount.FINALITY
        is_request = isinstance(message, ChunkRequest) and message.action != ChunkAction.CANCEL
        is_part = isinstance(message, Chunk) and is_output_stream(message.key.stream)
        return TrafficAccount.BLOCK_DATA if is_request or is_part else None

    def get_result_account(vote: ResultVote) -> TrafficAccount | None:
        """A whole slice of the next blocks waits for the votes of a merge, and their collectors fill first."""
        state = services.local.state
        if services.exchange.is_due(ChunkKey(get_attestation_stream(vote.role), vote.epoch)):
            return TrafficAccount.FINALITY
        is_merge = vote.role >= state.assignments[0].era.group_count and vote.epoch <= state.epoch + DELTAS_PER_WINDOW
        if is_merge and services.local.plan.is_reserve_short(len(state.registry)):
            return TrafficAccount.RELAYING
        return TrafficAccount.RETRY if vote.is_retry else None

    def handle_sync_message(peer: Peer, message: ChunkMessage) -> None:
        sync.handle_message(peer.transport_key, message, services.tickets.is_admitted(peer.transport_key))

    def handle_custody_message(peer: Peer, message: CustodyQuery | CustodyReport) -> None:
        sync.handle_custody_message(peer.transport_key, message)

    def handle_retired_message(peer: Peer, message: RetiredRunMessage) -> None:
        sync.handle_retired_message(peer.transport_key, message)

    def handle_slowdown_request(node_id: int, _: SlowdownRequest) -> None:
        sync.backpressure.handle_slowdown_request(services.local.state, node_id)

    sync, exchange = services.sync, create_receiver(senders.match_account, handle_exchange_message)
    merge_auditor = create_receiver(senders.match_account, services.merge_auditor.handle_message)
    router.add_route(ResultVote, get_result_account, exchange)
    router.add_route(ChunkMessage, _get_transfer_account, merge_auditor, condition=_is_merge_input)
    router.add_route(ChunkMessage, get_exchange_account, exchange, condition=_is_exchange_chunk)
    router.add_route(ChunkMessage, _get_transfer_account, create_receiver(senders.match_any, handle_sync_message))
    router.add_route(
        CustodyQuery | CustodyReport,
        _get_transfer_account,
        create_receiver(senders.match_admitted, handle_custody_message),
    )
    router.add_route(
        RetiredRunMessage, _get_transfer_account, create_receiver(senders.match_admitted, handle_retired_message)
    )
    router.add_route(SlowdownRequest, None, create_receiver(senders.match_account, handle_slowdown_request))


def _is_merge_input(message: ChunkMessage) -> bool:
    return message.key.stream == MERGE_INPUT_STREAM


def _is_exchange_chunk(message: ChunkMessage) -> bool:
    return message.key.stream >= FIRST_EXCHANGE_STREAM and not _is_merge_input(message)


def _get_transfer_account(
    message: ChunkMessage | HistoryMessage | PieceMessage | RetiredRunMessage,
) -> TrafficAccount | None:
    match message:
        case RetiredRunMessage() | PieceMessage():
            return _get_transfer_account(message.message)
        case CustodyQuery():
            return MEMBERSHIP
        case ChunkRequest() if message.action != ChunkAction.CANCEL:
            return TrafficAccount.SYNC
    return None


def _add_recency_routes(
    router: MessageRouter, senders: SenderClasses, services: Services, signing: SigningGuard
) -> None:
    def record_applicant(peer: Peer, _: Poll) -> None:
        services.sync.record_applicant(peer.transport_key)

    def record_claim(peer: Peer, poll: Poll) -> None:
        signing.handle_claim(peer, poll.latest_epoch)

    def answer_poll(peer: Peer, poll: Poll) -> None:
        services.poller.handle_poll(peer, poll, services.tickets.is_admitted(peer.transport_key))

    def compare_skip(peer: Peer, comparison: ChainComparison) -> None:
        services.skip_comparison.handle_reply(peer, comparison.certificate)

    def compare_chains(peer: Peer, comparison: ChainComparison) -> None:
        services.forks.handle_comparison(peer, comparison, services.local.timing.epoch_seconds)

    def handle_loss_message(peer: Peer, message: LossQuery | LossReport) -> None:
        services.loss_survey.handle_message(peer, message, services.local.timing.epoch_seconds)

    router.add_route(
        Poll,
        POLLING,
        create_receiver(senders.match_ticket_holder, record_applicant),
        create_receiver(senders.match_admitted, record_claim),
        create_receiver(senders.match_any, answer_poll),
    )
    router.add_route(
        PollReply | UnloggedPollReply, None, create_receiver(senders.match_any, services.poller.handle_reply)
    )
    router.add_route(
        ChainComparison,
        POLLING,
        create_receiver(senders.match_any, compare_skip),
        create_receiver(senders.match_compared, compare_chains),
    )
    router.add_route(LossQuery, POLLING, create_receiver(senders.match_admitted, handle_loss_message))
    router.add_route(LossReport, None, create_receiver(senders.match_admitted, handle_loss_message))


def _add_membership_routes(
    router: MessageRouter, senders: SenderClasses, services: Services, late_credit: LateCredit
) -> None:
    def handle_membership_message(peer: Peer, message: MembershipMessage) -> None:
        services.membership.handle_message(peer.transport_key, message)

    def handle_refusal(peer: Peer, _: AdmissionRefusal) -> None:
        services.reporter.record_refusal()
        late_credit.handle_refusal(peer)

    membership = create_receiver(senders.match_submitter, handle_membership_message)
    router.add_route(OperationPush, None, membership)
    router.add_route(OperationAnnouncement | OperationRequest, MEMBERSHIP, membership)
    router.add_route(LeaveRequest | Claim | LatenessVote, MEMBERSHIP, membership)
    router.add_route(ProofDeposit, MEMBERSHIP, create_receiver(senders.match_account, late_credit.handle_deposit))
    router.add_route(TicketProof, None, create_receiver(senders.match_any, services.tickets.handle_proof))
    router.add_route(AdmissionRefusal, None, create_receiver(senders.match_contact, handle_refusal), membership)
    router.add_route(InvitationQuery, None, create_receiver(senders.match_any, services.tickets.handle_query))
    router.add_route(TaskQuery, None, create_receiver(senders.match_any, services.tickets.handle_task_query))
    router.add_route(InvitationReport | TaskReport, None)  # Only `loom doctor` reads them.
    router.add_route(
        LateProofReport,
        POLLING,
        create_receiver(senders.match_any, late_credit.handle_removed_key_report),
        condition=lambda report: not report.digest,
        accepts_banned=True,
    )
    router.add_route(LateProofReport, POLLING, create_receiver(senders.match_admitted, late_credit.handle_report))
