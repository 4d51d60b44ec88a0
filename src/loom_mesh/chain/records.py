"""The records that make up the chain. All are encoded as MessagePack arrays, and decoding checks every bound."""

import functools
from enum import IntEnum
from typing import Annotated, Literal, NamedTuple, TypeAlias

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask
from loom_mesh.chain.config import TaskSeconds
from loom_mesh.chain.reachability import PUBLIC, Reachability
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.schnorr import recover_transport_key
from loom_mesh.learning.data.config import DataConfig

MAX_BITMAP_BYTES = 4096
MAX_PACE_MILLISECONDS = 86_400_000
RECOVERY_NONCE_BYTES = 8
# Both are truncated digests of values that honest nodes fix, so only second preimages matter.
COMMITMENT_BYTES = 8
PROOF_NODE_BYTES = 16
ADMISSION_ID_BYTES = 8
KEY_HASH_BYTES = 16
INVITATION_ID_BYTES = 8
RUN_PREFIX_BYTES = 8
MAX_PERIOD_EPOCHS = 40
MAX_TALLY_LENGTH = 24
MAX_PARTNER_COUNT, PARTNER_TAG_BYTES = 128, 4
MAX_STEERING_KEY_COUNT = 7
MAX_MERGE_INPUT_COUNT = 16

Index: TypeAlias = Annotated[int, Meta(ge=0, lt=2**31)]
Digest: TypeAlias = Annotated[bytes, Meta(min_length=32, max_length=32)]
OptionalDigest: TypeAlias = Annotated[bytes, Meta(max_length=32)]
Signature: TypeAlias = Annotated[bytes, Meta(min_length=48, max_length=48)]
OptionalSignature: TypeAlias = Annotated[bytes, Meta(max_length=48)]
Ed25519Signature: TypeAlias = Annotated[bytes, Meta(max_length=64)]
SchnorrSignature: TypeAlias = Annotated[bytes, Meta(max_length=64)]  # See `crypto.schnorr`.
NodeName: TypeAlias = Annotated[str, Meta(max_length=32)]
KeyHash: TypeAlias = Annotated[bytes, Meta(min_length=KEY_HASH_BYTES, max_length=KEY_HASH_BYTES)]
EpochMask: TypeAlias = Annotated[
    int, Meta(ge=0, lt=2**MAX_PERIOD_EPOCHS)
]  # Bit i stands for epoch i of a credit period.
EpochRange: TypeAlias = Annotated[
    tuple[Index, ...], Meta(min_length=3, max_length=8 * MAX_BITMAP_BYTES)
]  # The start and the stop of consecutive epochs, followed by the members that have computed their updates.
PublicKey: TypeAlias = Annotated[bytes, Meta(min_length=96, max_length=96)]
Bitmap: TypeAlias = Annotated[bytes, Meta(max_length=MAX_BITMAP_BYTES)]
Commitment: TypeAlias = Annotated[
    bytes, Meta(max_length=COMMITMENT_BYTES)
]  # Identifies one group's update in one epoch.
ShortDigest: TypeAlias = Annotated[bytes, Meta(max_length=PROOF_NODE_BYTES)]
RecoveryNonce: TypeAlias = Annotated[bytes, Meta(max_length=RECOVERY_NONCE_BYTES)]
NodeAddress: TypeAlias = tuple[Annotated[str, Meta(max_length=45)], Annotated[int, Meta(gt=0, lt=2**16)]]


class Record(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    pass


class Identity(Record, frozen=True):
    public_key: PublicKey
    transport_key: Digest
    name: NodeName


class Profile(Record, frozen=True):
    """What a node declares about its machine. A hostile node's profile is only a claim."""

    reachability: Reachability = PUBLIC
    uplink_bytes_per_second: Index = 0  # 0 stands for the planned rate.
    protocol_version: Index = 0  # Of the later release that the node has staged, if any.
    tokens_per_second: Index = 0  # 0 until the node has measured it, and in a run with a fixed task size.
    prepared_epoch: Index = 0  # The node has stored the weights of this epoch for an adoption.
    lacks_history: bool = False  # The node has not yet fetched its share of the old ledger.


class Kind(IntEnum):
    ATTEST = 0
    PROPOSE = 1
    PREPARE = 2
    COMMIT = 3
    TIMEOUT = 4
    HEARTBEAT = 5
    CREDIT = 6
    LEAVE = 8
    LATENESS = 12


class Topic(Record, frozen=True):
    """What a signature is about. `index` is the view in consensus, and the role of a merge in an attestation."""

    kind: Kind
    epoch: Index
    index: Index = 0
    group: Index = 0


class Aggregate(Record, frozen=True):
    signers: Bitmap  # Bit i stands for member i of the committee: the registry or a group.
    signature: Signature


class Certificate(Record, frozen=True, tag=0):
    topic: Topic
    digest: OptionalDigest
    aggregate: Aggregate


class Statement(Record, frozen=True):
    """The result of one role in the exchange: a group's training, or a merge."""

    output_root: OptionalDigest
    contributors: Bitmap  # Groups whose sketches the output averages.
    commitments: Annotated[bytes, Meta(max_length=256 * COMMITMENT_BYTES)]  # Those of some contributors, concatenated.
    input_root: ShortDigest = b""  # Of a merge: the Merkle root over the statements of its inputs.


class SliceEntry(Record, frozen=True):
    """One part of the delta: a merged slice, or in a direct exchange one slice of one sketch."""

    slice_index: Index
    digest: Digest
    contributors: Bitmap
    commitments: tuple[tuple[Index, Commitment], ...]  # Each with its group.
    input_root: ShortDigest = b""  # See `Statement`.


Manifest: TypeAlias = tuple[SliceEntry, ...]


Offence = Literal["equivocation", "false_result", "false_accusation", "forgery", "removal"]


class ExpiredBan(Record, frozen=True):
    """Tells people who was banned and why. No rule reads it."""

    offence: Offence
    epoch: Index  # Of the run in which the key was banned.
    identity: Identity | None = None  # None if the key had no account then.


class ExpiredAccount(Record, frozen=True):
    """What remains of an account whose node id was reused. Its key gets the credit back with a Join."""

    key_hash: KeyHash
    credit: Index
    is_banned: bool
    admission_id: Annotated[bytes, Meta(max_length=ADMISSION_ID_BYTES)] = b""  # Empty before genesis version 5.
    ban: ExpiredBan | None = None  # Also None for a ban before genesis version 6.


class InvitationProof(Record, frozen=True):
    public_key: Digest
    expiry_epoch: Index
    signature: Ed25519Signature  # Under `public_key`, over the joiner's keys.

    @property
    def invitation_id(self) -> bytes:
        return self.public_key[:INVITATION_ID_BYTES]


class Join(Record, frozen=True, tag=0):
    """See `chain.joins`."""

    public_key: PublicKey
    name: NodeName
    signature: Signature  # It proves possession of the key, and admission unless the account has expired.
    transport_signature: SchnorrSignature  # Over all other fields. It yields the transport key, which nobody can copy.
    profile: Profile = Profile()
    nonce: RecoveryNonce = b""  # From a node without a vote log. A block that holds it is newer than that loss.
    epoch: Index = 0  # The latest that the joiner knew. The Join expires, so that nobody can replay it.
    invitation: InvitationProof | None = None

    @property
    def identity(self) -> Identity:
        """Its `transport_key` is empty if `transport_signature` is malformed."""
        return Identity(self.public_key, recover_transport_key(hash_join(self), self.transport_signature), self.name)


class Presence(Record, frozen=True, tag=1):
    """A known node registers again, changes its profile, or cancels its eviction or departure."""

    node_id: Index
    epoch: Index
    signature: Signature
    profile: Profile = Profile()
    nonce: RecoveryNonce = b""


class Departure(Record, frozen=True, tag=8):
    """The aggregated signatures of leaving nodes, over the registry of the assignment of `epoch`."""

    epoch: Index
    aggregate: Aggregate


class Attendance(Record, frozen=True, tag=2):
    """The aggregated heartbeats of one epoch."""

    epoch: Index
    aggregate: Aggregate


class Absence(Record, frozen=True, tag=10):
    """A witness of `epoch` has received nothing that cancels the misses of `suspects`."""

    node_id: Index
    epoch: Index
    suspects: Bitmap  # Over the registry of the assignment of `epoch`.
    signature: Signature


class Tally(Record, frozen=True):
    """Members are indices in the period's `members`, and epochs are offsets from its `first_epoch`."""

    complete_members: Bitmap  # They have computed every update.
    ranges: Annotated[tuple[EpochRange, ...], Meta(max_length=MAX_TALLY_LENGTH)] = ()


class Receipt(Record, frozen=True, tag=3):
    """A collector lists the members that proved to it which updates of a credit period they computed."""

    last_epoch: Index
    group: Index
    tally: Tally
    signature: SchnorrSignature  # Under the period's key, which that of a first receipt yields.
    # Only the first receipt has these. The attestation covers the key and the commitments of `uncommitted_epochs`.
    attestation: Aggregate | None = None
    commitments: Annotated[bytes, Meta(max_length=MAX_PERIOD_EPOCHS * COMMITMENT_BYTES)] = b""


class OpenTasks(Record, frozen=True):
    """A row of the table of open credit: tasks of one group, of which each affects the results of the later ones."""

    run_prefix: bytes  # Of the id of the run that assigned them. Empty until that run has ended.
    group: Index
    first_epoch: Index
    commitments: bytes  # This field and the next ones are packed tables; see `chain.open_credit`.
    owners: bytes
    visit_counts: bytes = b""
    witnessed_commitments: bytes = b""  # Of omitted updates. Only one member has vouched for each.


class LateProof(Record, frozen=True, omit_defaults=True, tag=62):
    """A member opens the commitment of a merged update, and signs under its key; see `chain.result_proofs`."""

    key_hash: KeyHash
    epoch: Index
    group: Index
    key: OptionalDigest  # Empty, since `signature` yields it. A proof of genesis 4 or 5 has it, and Ed25519.
    signature: SchnorrSignature
    # Packed as in a row: those of its earlier tasks that the chain lacks, for members that stopped at one of them.
    witnessed_commitments: Annotated[bytes, Meta(max_length=MAX_PERIOD_EPOCHS * COMMITMENT_BYTES)] = b""
    # Tags of the further owners of an inherited row whose proofs the author has verified.
    partners: Annotated[bytes, Meta(max_length=MAX_PARTNER_COUNT * PARTNER_TAG_BYTES)] = b""


class Equivocation(Record, frozen=True, tag=4):
    node_id: Index
    topic: Topic
    digests: tuple[Digest, Digest]
    signatures: tuple[Signature, Signature]


class FalseResult(Record, frozen=True, tag=5):
    """A node signed another training result than the one that its group attested."""

    node_id: Index
    digest: Digest
    signature: Signature
    attestation: Certificate


class Mismatch(Record, frozen=True):
    """An update or a merge that fails replay."""

    epoch: Index
    task_id: Digest
    commitment: ShortDigest  # The update's, or the false statement's `hash_merge_input`. Empty if nobody is identified.


class SketchOpening(Record, frozen=True):
    """The sketches that a first-round merge has named. It is verified against the `input_root` in the manifest."""

    leaves: Annotated[bytes, Meta(max_length=MAX_MERGE_INPUT_COUNT * PROOF_NODE_BYTES)]  # Concatenated.
    statement: Statement | None = None  # With two rounds: the merge's own, and its proof as an input of the second.
    proof: Annotated[bytes, Meta(max_length=MAX_MERGE_INPUT_COUNT * PROOF_NODE_BYTES)] = b""


class MissingInputs(IntEnum):
    """Why a `Verdict` on a merge has no result."""

    NONE = 0
    UNSERVED = 1  # Its author is a juror, and the mergers have not sent it the inputs.
    MERGER_FAULT = 2  # Its author is a merger that may have lost them in a restart, or that lacks the bandwidth.
    CONTRADICTED = 3  # Its author is a juror, and the sketches that the contributors have attested give another result.


class Verdict(Record, frozen=True, tag=6):
    node_id: Index
    epoch: Index
    role: Index  # See `AuditCase.role`.
    mismatch: Mismatch | None  # The earliest one of the case.
    signature: Signature
    opening: SketchOpening | None = None  # Of a valid merge. The audits of its contributors read it from the ledger.
    missing_inputs: MissingInputs = MissingInputs.NONE


class Forgery(Record, frozen=True, tag=7):
    """The attestation of a result. It bans its signers if a jury has found that result invalid.

    It also supplies a commitment that the manifest of a recent block lacks.
    """

    statement: Statement
    attestation: Certificate


class ChangeTraining(Record, frozen=True, tag=0):
    """None keeps a value."""

    sequence_count: Annotated[int, Meta(gt=0, le=2**20)] | None = None
    learning_rate_scale: Annotated[float, Meta(ge=1e-3, le=10)] | None = None
    final_epoch: Index | None = None  # 0: the run has no end.
    is_paused: bool | None = None
    task_seconds: TaskSeconds | None = None
    data: DataConfig | None = None

    def __post_init__(self) -> None:
        if self.sequence_count and self.task_seconds:
            raise ValueError("sequence_count conflicts with task_seconds; set one")
        data = self.data
        if (
            data
            and data.source != "synthetic"
            and not all([item.content_hash for item in data.mixture] or [data.content_hash])
        ):
            raise ValueError("data without a content_hash cannot be replayed")


class RemoveKey(Record, frozen=True, tag=1):
    """Bans a node, or revokes the ticket of a key that has not joined."""

    key_hash: KeyHash


class RevokeInvitation(Record, frozen=True, tag=2):
    invitation_id: Annotated[bytes, Meta(min_length=INVITATION_ID_BYTES, max_length=INVITATION_ID_BYTES)]
    expiry_epoch: Index


class Authority(Record, frozen=True, tag=3, omit_defaults=True):
    """A new admission key revokes all unused tickets and invitations."""

    admission_key: PublicKey
    steering_keys: Annotated[tuple[PublicKey, ...], Meta(max_length=MAX_STEERING_KEY_COUNT)]
    threshold: int
    retired_keys: tuple[PublicKey, ...] = ()  # Earlier admission keys. Only the chain's state sets them.

    def __post_init__(self) -> None:
        if not 0 < self.threshold <= len(set(self.steering_keys)) == len(self.steering_keys):
            raise ValueError(f"threshold={self.threshold} must be from 1 to the number of steering keys, all distinct")


class Upgrade(Record, frozen=True, tag=4):
    """The block that activates it is the last of its run."""

    protocol_version: Index
    release: Annotated[str, Meta(pattern=r"^[0-9A-Za-z.+]{1,32}\Z")]  # The first version of loom-mesh that has it.


class AdoptWeights(Record, frozen=True, tag=5):
    """A later block continues from the weights and optimizer state of `source_epoch`. The chain still only grows."""

    source_epoch: Index
    weights_root: Digest
    url: Annotated[str, Meta(max_length=200)] = ""  # Of a node's API, for nodes that have no snapshot that old.


Change: TypeAlias = ChangeTraining | AdoptWeights | RemoveKey | RevokeInvitation | Authority | Upgrade


class Steering(Record, frozen=True, tag=9):
    number: Index  # From 1, without gaps.
    epoch: Index  # The change takes effect there, or as soon after as it can.
    change: Change
    signatures: Annotated[tuple[tuple[Index, Signature], ...], Meta(max_length=MAX_STEERING_KEY_COUNT)] = ()  # By key.


class PaceDeclaration(Record, frozen=True, tag=40):
    """The estimate of a short epoch by the leader that selects the body; see `chain.pace`."""

    milliseconds: Annotated[int, Meta(gt=0, le=MAX_PACE_MILLISECONDS)]


class TaskDeclaration(Record, frozen=True, tag=41):
    """The measurement of the leader that selects the body; see `chain.task_sizes`."""

    milliseconds: Annotated[int, Meta(ge=0, le=MAX_PACE_MILLISECONDS)]  # How long a task should last.


class Lateness(Record, frozen=True, tag=42):
    """A threshold of a group's attesters state that its tasks up to `epoch` took longer than planned."""

    epoch: Index
    group: Index
    aggregate: Aggregate


Declaration: TypeAlias = PaceDeclaration | TaskDeclaration  # Unsigned, so only a body's author can add one.
QuorumOperation: TypeAlias = Presence | Departure | Attendance | Absence  # They keep a quorum of the registry running.
Operation: TypeAlias = (
    QuorumOperation
    | Join
    | Receipt
    | LateProof
    | Equivocation
    | FalseResult
    | Verdict
    | Forgery
    | Steering
    | Lateness
    | Declaration
)
Body: TypeAlias = tuple[Operation, ...]


class Block(Record, frozen=True):
    epoch: Index
    view: Index  # The view in which the block was first proposed.
    parent_hash: OptionalDigest  # A proposal omits it and the two roots that follow from it.
    beacon_signature: OptionalSignature  # Empty in the default block.
    body_digest: OptionalDigest  # Empty if the block has no operations.
    slices: Bitmap  # The version of each possible part of the delta, with zeros for absent ones. Empty if all are.
    manifest_digest: Digest
    weights_root: Digest  # Root of the blob tree over the serialized checkpoint.
    state_root: OptionalDigest  # Of the state after the parent block, whose registry certifies this one.
    history_root: OptionalDigest  # Of the mountain range over the hashes of all earlier epochs, from epoch 0.


class LedgerEntry(Record, frozen=True):
    """A finalized block with everything but the payloads of its slices."""

    block: Block
    certificate: Certificate
    body: Body
    manifest: Manifest


class BlockContent(NamedTuple):
    """What determines the state after a block, whether it is finalized or only proposed."""

    block: Block
    body: Body
    manifest: Manifest


def hash_join(join: Join) -> bytes:
    return hash_values("join fields", replace(join, transport_signature=b""))


def build_possession_message(identity: Identity) -> bytes:
    return hash_values("possession", identity)


@functools.lru_cache(maxsize=2**16)
def hash_public_key(public_key: bytes) -> bytes:
    return hash_values("public key", public_key)[:KEY_HASH_BYTES]


def hash_block(block: Block) -> bytes:
    """Return the checkpoint hash of the block's epoch. It is also the digest of the block as a blob."""
    return hash_bytes(msgspec.msgpack.encode(block))


def list_part_digests(manifest: Manifest) -> list[bytes]:
    """Return the digests of the blobs that make up the delta."""
    return [entry.digest for entry in manifest]


def get_commitments(manifest: Manifest) -> dict[int, Commitment]:
    """Return the commitment of each merged group."""
    return {group: commitment for entry in manifest for group, commitment in entry.commitments}


def list_merged_groups(manifest: Manifest) -> tuple[int, ...]:
    """Return the groups that contribute to at least one slice."""
    masks = {decode_mask(item.contributors) for item in manifest}
    groups = range(max(masks, default=0).bit_length())
    return tuple(group for group in groups if any(mask >> group & 1 for mask in masks))


def hash_statement(statement: Statement) -> bytes:
    return hash_values("statement", statement)


def hash_merge_input(statement: Statement) -> bytes:
    """Return the leaf that stands for `statement` below an `input_root`."""
    return hash_statement(statement)[:PROOF_NODE_BYTES]
