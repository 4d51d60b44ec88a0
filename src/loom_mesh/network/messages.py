"""The messages that nodes exchange. The genesis gives their version, and transport keys are bound to it."""

from enum import IntEnum
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta

from loom_mesh.chain.records import (
    Aggregate,
    Block,
    Certificate,
    Departure,
    Digest,
    EpochMask,
    Index,
    InvitationProof,
    KeyHash,
    Kind,
    LateProof,
    Operation,
    OptionalDigest,
    OptionalSignature,
    PublicKey,
    Record,
    SchnorrSignature,
    Signature,
    Topic,
)
from loom_mesh.network.chunks import Chunk, ChunkLease, ChunkRequest, ChunkStatus

FINGERPRINT_BYTES = 4
OPERATION_ID_BYTES = 6
MAX_OPERATION_ID_COUNT = 128
CLAIM_PROOF_BYTES = 8
LATE_DIGEST_BYTES = 8
MAX_REPORTED_PROOF_COUNT = 8
MAX_EPOCH_RANGE_COUNT = 16
MAX_REPORTED_VOTE_COUNT = 4

EpochRanges: TypeAlias = Annotated[tuple[tuple[Index, Index], ...], Meta(max_length=MAX_EPOCH_RANGE_COUNT)]
OperationId: TypeAlias = Annotated[bytes, Meta(min_length=OPERATION_ID_BYTES, max_length=OPERATION_ID_BYTES)]
OperationIds: TypeAlias = Annotated[tuple[OperationId, ...], Meta(max_length=MAX_OPERATION_ID_COUNT)]
Outline: TypeAlias = tuple[OperationId | Operation, ...]  # A body with ids in place of the operations that have spread.


class Contribution(Record, frozen=True, tag=1):
    """Signatures from range `index` at `level` of an aggregation tree. The bitmap starts at that range.

    A report above level 0 may leave out a block's `digest` that its sender has sent to the receiver before.
    """

    topic: Topic
    digest: OptionalDigest
    level: Index
    index: Index
    aggregate: Aggregate
    needs_acknowledgement: bool = False


class Acknowledgement(Record, frozen=True, tag=21):
    """Answers a retry. The sender holds `signer_count` signatures of that range on that digest."""

    topic: Topic
    level: Index
    index: Index
    signer_count: Index


class BlockTemplate(Record, frozen=True, tag=25):
    """The choices of the leader of view 0. With its parent and the complete delta, they determine the block."""

    epoch: Index
    beacon_signature: Signature
    body_digest: OptionalDigest
    signature: Signature
    outline: Outline = ()


class Proposal(Record, frozen=True, tag=2):
    view: Index
    block: Block
    signature: Signature
    outline: Outline = ()


class ResultVote(Record, frozen=True, tag=3):
    """A member's signature on the result of a role in the exchange."""

    epoch: Index
    role: Index
    digest: Digest
    signature: Signature
    is_retry: bool = False


class LatenessVote(Record, frozen=True, tag=112):
    """A member's signature for the `Lateness` of its group."""

    epoch: Index
    signature: Signature


class OperationPush(Record, frozen=True, tag=8):
    operation: Operation


class OperationAnnouncement(Record, frozen=True, tag=26):
    operation_ids: OperationIds


class OperationRequest(Record, frozen=True, tag=27):
    """Asks for announced operations."""

    operation_ids: OperationIds


class BodyRequest(Record, frozen=True, tag=28):
    """Asks for operations of an outline."""

    operation_ids: OperationIds


class LeaveRequest(Record, frozen=True, tag=90):
    """One node's signature, for a collector to aggregate."""

    departure: Departure


class Claim(Record, frozen=True, tag=91):
    """Proves to a collector of a credit period that the sender computed the updates in `epoch_mask`."""

    last_epoch: Index
    epoch_mask: EpochMask
    proof: Annotated[bytes, Meta(max_length=CLAIM_PROOF_BYTES)]
    vote: OptionalSignature  # On the period's key, from an attester that has all results.


class LateProofReport(Record, frozen=True, tag=62):
    """Between the nodes of a finished run. `digest` covers the tasks for which the sender knows no proof.

    A removed key sends one without a digest, in any run.
    """

    digest: Annotated[bytes, Meta(max_length=LATE_DIGEST_BYTES)]
    proofs: Annotated[tuple[LateProof, ...], Meta(max_length=MAX_REPORTED_PROOF_COUNT)]
    remaining_reply_count: Annotated[int, Meta(ge=0, le=2)]
    is_leaving: bool = False  # The receiver then replies to an equal digest too.


class ProofDeposit(Record, frozen=True, omit_defaults=True, tag=65):
    """The fields of a `LateProof`, which the receiver keeps in case its owner loses its store."""

    epoch: Index
    group: Index
    signature: SchnorrSignature
    key_hash: KeyHash | None = None  # Of the owner, unless that is the sender.


class LossQuery(Record, frozen=True, tag=63):
    """Asks for a `LossReport`."""


class LossReport(Record, frozen=True, tag=64):
    """The lowest validation loss that the sender knows of, from `first_epoch` on."""

    first_epoch: Index
    lowest_loss: Annotated[float, Meta(ge=0)]
    adoption_epoch: Index  # Of the latest adoption of weights.
    lowest_epoch: Index = 0  # That of `lowest_loss`.


class Poll(Record, frozen=True, tag=9):
    """Asks for the receiver's latest epoch."""

    nonce: Index
    latest_epoch: Index


class PollReply(Record, frozen=True, tag=10):
    nonce: Index
    latest_epoch: Index
    age_milliseconds: Index | None  # Upper bound on the time since `latest_epoch` was finalized, if one is known.
    epoch_milliseconds: Index = 0  # The usual interval between two finalizations, or a longer task.


class UnloggedPollReply(PollReply, frozen=True, tag=82):
    """From a member without a vote log, which may have signed later epochs than `latest_epoch`."""


class ChainComparison(Record, frozen=True, tag=41):
    """A commit certificate of the sender, and what it knows about the two chains. 0 means that it knows no epoch."""

    certificate: Certificate
    common_epoch: Index = 0
    differing_epoch: Index = 0


class AdmissionRefusal(Record, frozen=True, tag=92):
    """Answers an invalid TicketProof."""


class InvitationQuery(Record, frozen=True, tag=100):
    """From `loom doctor`, under a one-time key. The fields are those of the node which it checks."""

    invitation: InvitationProof | None  # None for a ticket.
    public_key: PublicKey
    transport_key: Digest
    admission: OptionalSignature


class InvitationReport(Record, frozen=True, tag=101):
    is_used: bool  # Or revoked.
    has_account: bool
    is_admitted: bool
    is_run_finished: bool = False


class TaskQuery(Record, frozen=True, tag=110):
    """From `loom doctor`, under a one-time key."""


class TaskReport(Record, frozen=True, tag=111):
    sequence_count: Index  # Of the mean task.
    epoch_milliseconds: Index


class SlowdownRequest(Record, frozen=True, tag=93):
    """Asks for longer epochs, because the chain outruns a download that only the sender can serve."""


class TicketProof(Record, frozen=True, tag=32):
    public_key: PublicKey
    admission: OptionalSignature
    invitation: InvitationProof | None = None
    signature: OptionalSignature = b""  # By the node over its own keys. It suffices for an expired account.


class CustodyQuery(Record, frozen=True, tag=45):
    """Asks which of these half-open ranges of epochs the receiver holds. For a leaver, it fetches the others."""

    is_leaving: bool
    entries: EpochRanges
    deltas: EpochRanges


class CustodyReport(Record, frozen=True, tag=46):
    is_leaving: bool
    entries: EpochRanges
    deltas: EpochRanges


class DeliveryMode(IntEnum):
    NONE = 0
    ANNOUNCE = 1
    PUSH = 2


class BroadcastSubscription(Record, frozen=True, tag=22):
    """Sets how a relay passes the proposals and certificates of `epoch` and later ones to the sender."""

    mode: DeliveryMode
    epoch: Index
    operation_mode: DeliveryMode = DeliveryMode.NONE


class BroadcastRequest(Record, frozen=True, tag=23):
    """Asks for an announced message."""

    topic: Topic


class ViewStatus(Record, frozen=True, tag=24):
    """Asks for the proposal and the certificates of `epoch` that the sender lacks."""

    epoch: Index
    view: Index
    proposal_view: Annotated[int, Meta(ge=-1)]
    lock_view: Annotated[int, Meta(ge=-1)]
    has_template: bool = False


class SignedVote(Record, frozen=True):
    topic: Topic
    digest: Digest
    signature: Signature


class LoggedViews(Record, frozen=True):
    """How far a vote log records its node's signatures."""

    epoch: Index = 0
    proposed_view: int = -1
    prepared_view: int = -1
    lock_view: int = -1
    template_epoch: Index = 0

    def lacks_signature(self, topic: Topic) -> bool:
        if topic.kind == Kind.PROPOSE and topic.group:
            return topic.epoch > max(self.template_epoch, self.epoch - 1)
        views = {Kind.PROPOSE: self.proposed_view, Kind.PREPARE: self.prepared_view, Kind.COMMIT: self.lock_view}
        return topic.kind in views and (topic.epoch, topic.index) > (self.epoch, views[topic.kind])


class SignatureQuery(Record, frozen=True, tag=80):
    """Asks for the sender's own signatures that its vote log lacks. `epoch` is its open one."""

    epoch: Index
    logged: LoggedViews


class SignatureReport(Record, frozen=True, omit_defaults=True, tag=81):
    view: Index  # Of the sender in the queried epoch, or the first of the next round once it has signed a timeout.
    # The receiver's latest template, proposal, prepare vote and commit vote, as far as its log lacks them.
    votes: Annotated[tuple[SignedVote, ...], Meta(max_length=MAX_REPORTED_VOTE_COUNT)]
    latest_epoch: Index = 0
    has_restarted: bool = False  # Since the queried epoch opened, so the sender may have lost votes.
    certificate: Certificate | None = None  # The commit of the queried epoch, or else a lock that the log lacks.
    is_requested: bool = True  # Otherwise only `votes` has a meaning.


class Announcement(Record, frozen=True, tag=20):
    """The sender holds the certificate or proposal of `topic`."""

    topic: Topic
    fingerprint: Annotated[bytes, Meta(max_length=FINGERPRINT_BYTES)] = b""  # A prefix of a proposed block's hash.


ChunkMessage: TypeAlias = ChunkRequest | ChunkLease | ChunkStatus | Chunk
SyncMessage: TypeAlias = TicketProof | ChunkMessage
CustodyMessage: TypeAlias = CustodyQuery | CustodyReport
HistoryMessage: TypeAlias = ChunkRequest | ChunkStatus | Chunk | CustodyMessage


class PieceMessage(Record, frozen=True, tag=95):
    """Concerns a later piece of the chunk that `message` names. See sync/history/pieces.py."""

    piece_index: Index
    message: ChunkRequest | ChunkStatus | Chunk


class RetiredRunMessage(Record, frozen=True, tag=85):
    """Concerns a run that this one continues. `index` is 0 for the direct predecessor."""

    index: Index
    message: HistoryMessage | PieceMessage


MembershipMessage: TypeAlias = (
    OperationPush | OperationAnnouncement | OperationRequest | LeaveRequest | Claim | LatenessVote | AdmissionRefusal
)
BroadcastMessage: TypeAlias = Certificate | Proposal | BlockTemplate
ConsensusMessage: TypeAlias = (
    BroadcastMessage
    | Contribution
    | Acknowledgement
    | Announcement
    | BroadcastSubscription
    | BroadcastRequest
    | BodyRequest
    | ViewStatus
)
Message: TypeAlias = (
    ConsensusMessage
    | ResultVote
    | MembershipMessage
    | Poll
    | PollReply
    | SlowdownRequest
    | LateProofReport
    | ProofDeposit
    | LossQuery
    | LossReport
    | InvitationQuery
    | InvitationReport
    | TaskQuery
    | TaskReport
    | UnloggedPollReply
    | ChainComparison
    | SignatureQuery
    | SignatureReport
    | SyncMessage
    | CustodyMessage
    | RetiredRunMessage
)

_DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def decode_message(payload: bytes) -> Message | None:
    """Return None for a malformed payload."""
    try:
        return _DECODER.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
