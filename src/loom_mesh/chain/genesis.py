"""The genesis of a run, the member files that it is built from, and admission tickets. All are stored as JSON."""

import functools
import ipaddress
from collections.abc import Sequence
from typing import Annotated, Final, Literal, TypeVar

import msgspec
from msgspec import Struct

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.epoch_records import TrainingControls
from loom_mesh.chain.planner import Plan, create_plan, validate_group_count
from loom_mesh.chain.reachability import PUBLIC, PUNCHABLE, Reachability
from loom_mesh.chain.records import (
    AdoptWeights,
    Authority,
    Digest,
    ExpiredAccount,
    Identity,
    Index,
    LateProof,
    NodeAddress,
    OpenTasks,
    Profile,
    PublicKey,
    Signature,
    Steering,
    build_possession_message,
    hash_public_key,
)
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.keys import NodeKey
from loom_mesh.crypto.signatures import BLS, SignatureScheme

GENESIS_VERSION: Final = 6

StructT = TypeVar("StructT", bound=Struct)


class Member(Struct, frozen=True, forbid_unknown_fields=True):
    """The public half of a node's key file, which a volunteer gives to the operator."""

    identity: Identity
    address: NodeAddress | None
    possession_proof: Signature
    version: Literal[1] = 1
    reachability: Reachability = 0  # By default it follows from `address`.
    uplink_bytes_per_second: Index = 0
    tokens_per_second: Index = 0

    def create_profile(self) -> Profile:
        reachability = self.reachability or (PUBLIC if self.address else PUNCHABLE)
        return Profile(reachability, self.uplink_bytes_per_second, tokens_per_second=self.tokens_per_second)


class InheritedState(Struct, frozen=True, forbid_unknown_fields=True):
    """What the first state of a run takes over, apart from the accounts."""

    authority: Authority
    controls: Annotated[tuple[TrainingControls, ...], msgspec.Meta(min_length=1)]  # By epoch; the last stay in force.
    steering_count: Index = 0
    pending_steering: tuple[Steering, ...] = ()
    trained_epoch_count: Index = 0
    first_sequence_index: int = 0
    merged_token_count: int = 0
    is_finished: bool = False
    open_tasks: tuple[OpenTasks, ...] = ()
    used_invitations: tuple[tuple[bytes, Index], ...] = ()  # As in `ChainState`.


def create_default_inheritance(config: RunConfig, admission_key: bytes) -> InheritedState:
    """Return the values of a run that has neither trained nor been steered."""
    controls = TrainingControls(
        config.training.get_sequence_count(),
        final_epoch=config.mesh.final_epoch or 0,
        task_seconds=config.mesh.task_seconds or 0.0,
        max_task_seconds=config.mesh.max_task_seconds or 0.0,
    )
    return InheritedState(Authority(admission_key, (admission_key,), 1), (controls,))


class AuditAlarms(Struct, frozen=True, forbid_unknown_fields=True):
    """The alarms that an earlier run has raised. They concern the inherited weights too."""

    run_id: Digest
    failed_epochs: tuple[Index, ...] = ()
    withheld_count: Index = 0
    unanswered_count: Index = 0  # Before genesis version 6, a slow auditor also caused such an alarm.

    def describe_alarms(self) -> list[str]:
        texts = [f"a merged update of epoch {epoch} failed replay" for epoch in self.failed_epochs]
        texts += [f"the inputs of {self.withheld_count} sampled merges were withheld"] * bool(self.withheld_count)
        texts += [f"{self.unanswered_count} sampled audits got no verdict"] * bool(self.unanswered_count)
        return [
            f"in an earlier run, {text}; check it with `loom verify --run-id {self.run_id.hex()}`" for text in texts
        ]


class Predecessor(Struct, frozen=True, forbid_unknown_fields=True):
    """The run that this one continues."""

    run_id: Digest
    epoch: Index
    block_hash: Digest
    weights_root: Digest  # Of this run's checkpoint 0.
    accounts: tuple[ExpiredAccount, ...]
    state: InheritedState
    earlier_run_ids: tuple[Digest, ...] = ()  # Its own predecessors, the latest first.
    earlier_epochs: tuple[Index, ...] = ()  # The epochs at which those were continued, as far as they are known.
    adoption: AdoptWeights | None = None  # If set, the weights are those of its epoch instead of `epoch`.
    replaced_run_ids: tuple[Digest, ...] = ()  # Abandoned successors, whose tickets stay valid.
    # The earlier runs whose invitations stay valid, each with the epochs from its start to that of this run.
    invitation_runs: tuple[tuple[Digest, int], ...] = ()
    lowest_loss: float | None = None  # As the migrating node knew it. Only the divergence alarm uses it.
    late_proofs: tuple[LateProof, ...] = ()  # `accounts` includes their credit, and no block does.
    # By transport key, the earlier founders' addresses that `members` lacks. The chain of an upgrade has no others.
    addresses: tuple[tuple[Digest, NodeAddress], ...] = ()
    audit_alarms: tuple[AuditAlarms, ...] = ()  # Of all earlier runs.
    withdrawn_steering: tuple[Steering, ...] = ()  # Scheduled changes that this run cannot perform.
    upgraded_version: Index = 0  # Its genesis version if this run is the successor of its upgrade, and otherwise 0.


def compute_plan_checksum(config: RunConfig, member_count: int, plan: Plan) -> bytes:
    """It detects an edit of a plan or of its inputs without the planner, whose results differ between releases."""
    try:
        return hash_values("plan", config.model, config.training, config.mesh, member_count, plan)
    except OverflowError as error:
        raise ValueError("a value of the plan or the settings exceeds 64 bits, so the genesis is damaged") from error


class Genesis(Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    config: RunConfig
    plan: Plan
    admission_key: PublicKey
    members: tuple[Member, ...]
    seed: bytes
    plan_checksum: Digest
    version: Literal[6] = GENESIS_VERSION
    predecessor: Predecessor | None = None

    def __post_init__(self) -> None:
        if not self.members or self.plan_checksum != compute_plan_checksum(self.config, len(self.members), self.plan):
            raise ValueError("plan_checksum does not match the plan, settings and members, so the genesis is damaged")
        if self.predecessor:
            banned_hashes = {account.key_hash for account in self.predecessor.accounts if account.is_banned}
            for member in self.members:
                if hash_public_key(member.identity.public_key) in banned_hashes:
                    raise ValueError(f"member {member.identity.name!r} is banned, so it cannot be a founder")

    @functools.cached_property
    def run_id(self) -> bytes:
        """The hash of checkpoint 0. Every signature of the run is bound to it."""
        try:
            return hash_values("genesis", self)
        except OverflowError:
            raise ValueError("the genesis is malformed: it has an integer of more than 64 bits") from None

    @property
    def inherited_state(self) -> InheritedState:
        if self.predecessor is None:
            return create_default_inheritance(self.config, self.admission_key)
        return self.predecessor.state

    @property
    def ancestor_run_ids(self) -> tuple[bytes, ...]:
        """The runs that this one continues, the latest first."""
        return (self.predecessor.run_id, *self.predecessor.earlier_run_ids) if self.predecessor else ()

    @property
    def ticket_run_ids(self) -> tuple[bytes, ...]:
        """The runs whose tickets admit a node to this one."""
        replaced_run_ids = self.predecessor.replaced_run_ids if self.predecessor else ()
        return self.run_id, *self.ancestor_run_ids, *replaced_run_ids

    @functools.cached_property
    def invitation_runs(self) -> tuple[tuple[bytes, int], ...]:
        """The runs whose invitations admit a node to this one, each with the offset of its epoch numbers."""
        return (self.run_id, 0), *(self.predecessor.invitation_runs if self.predecessor else ())

    def describe_inherited_alarms(self) -> list[str]:
        alarms = self.predecessor.audit_alarms if self.predecessor else ()
        return [text for item in alarms for text in item.describe_alarms()]

    def find_continued_epoch(self, run_id: bytes) -> int | None:
        """Return the last epoch of the earlier run `run_id` that this one builds on."""
        epochs = (self.predecessor.epoch, *self.predecessor.earlier_epochs) if self.predecessor else ()
        return dict(zip(self.ancestor_run_ids, epochs, strict=False)).get(run_id)

    def find_inherited_account(self, public_key: bytes) -> ExpiredAccount | None:
        accounts, key_hash = self.predecessor.accounts if self.predecessor else (), hash_public_key(public_key)
        return next((account for account in accounts if account.key_hash == key_hash), None)

    @functools.cached_property
    def founder_addresses(self) -> dict[bytes, NodeAddress]:
        """By transport key. They also determine the run's address family, and whether it permits private ones."""
        addresses = {member.identity.transport_key: member.address for member in self.members if member.address}
        return addresses | dict(self.predecessor.addresses if self.predecessor else ())


def is_valid_address(address: NodeAddress | None) -> bool:
    if address is None:
        return True
    try:
        host = ipaddress.ip_address(address[0])
    except ValueError:
        return False
    return not (host.is_multicast or host.is_unspecified or host.is_link_local or "%" in address[0])


def create_member(key: NodeKey, name: str, address: NodeAddress | None) -> Member:
    identity = Identity(key.public_key, key.transport_key, name)
    member = Member(identity, address, key.sign_message(build_possession_message(identity)))
    try:
        return msgspec.json.decode(msgspec.json.encode(member), type=Member)
    except msgspec.ValidationError as error:
        raise ValueError(f"{name=} or {address=} is invalid: {error}") from error


def create_genesis(
    config: RunConfig,
    admission_key: bytes,
    members: Sequence[Member],
    seed: bytes,
    scheme: SignatureScheme = BLS,
    predecessor: Predecessor | None = None,
) -> Genesis:
    keys: set[bytes] = set()
    proven_hashes = {account.key_hash for account in predecessor.accounts} if predecessor else set()
    for member in members:
        identity = member.identity
        message = build_possession_message(identity)
        is_from_registry = not any(member.possession_proof) and hash_public_key(identity.public_key) in proven_hashes
        if not is_from_registry and not scheme.verify_signature(
            [identity.public_key], message, member.possession_proof
        ):
            raise ValueError(f"member {identity.name!r} has an invalid possession_proof")
        if not is_valid_address(member.address):
            raise ValueError(f"member {identity.name!r} has address={member.address}, expected a unicast IP address")
        if identity.public_key in keys or identity.transport_key in keys:
            raise ValueError(f"member {identity.name!r} has the same key as an earlier member")
        keys |= {identity.public_key, identity.transport_key}
    if not (any(member.address for member in members) or (predecessor and predecessor.addresses)):
        raise ValueError(f"none of the {len(members)} members has an address; at least one must be reachable")
    plan = create_plan(config, len(members))
    if predecessor is None:  # The other members of a successor follow its founders.
        validate_group_count(config.mesh, len(members))
    config, plan = _decode_as_stored(config), _decode_as_stored(plan)
    checksum = compute_plan_checksum(config, len(members), plan)
    genesis = Genesis(config, plan, admission_key, tuple(members), seed, checksum, predecessor=predecessor)
    return _decode_as_stored(genesis)


def _decode_as_stored(value: StructT) -> StructT:
    """Decoding validates `value` and converts integers in float fields, so its hash equals that of the stored file."""
    return msgspec.json.decode(msgspec.json.encode(value), type=type(value))
