"""The genesis of a run, the member files that it is built from, and admission tickets. All are stored as JSON."""

import functools
import ipaddress
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Struct, UnsetType

from loom_mesh.crypto.hashing import hash_values
from loom_mesh.stored_runs.genesis_4.chain.config import RunConfig
from loom_mesh.stored_runs.genesis_4.chain.planner import Plan, create_plan
from loom_mesh.stored_runs.genesis_4.chain.reachability import PUBLIC, PUNCHABLE, Reachability
from loom_mesh.stored_runs.genesis_4.chain.records import (
    AdoptWeights,
    ArchivedTasks,
    Authority,
    Digest,
    ExpiredAccount,
    Identity,
    Index,
    LateProof,
    NodeAddress,
    Profile,
    PublicKey,
    Signature,
    Steering,
    Upgrade,
    hash_public_key,
)
from loom_mesh.stored_runs.genesis_4.chain.state import TrainingControls

INITIAL_UPGRADES = {3: Upgrade(1, "0"), 4: Upgrade(2, "0.3.0")}  # By genesis version.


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
    archived_tasks: tuple[ArchivedTasks, ...] | UnsetType = UNSET


def create_default_inheritance(config: RunConfig, admission_key: bytes) -> InheritedState:
    """Return the values of a run that has neither trained nor been steered."""
    controls = TrainingControls(
        config.training.get_sequence_count(),
        final_epoch=config.mesh.final_epoch or 0,
        task_seconds=config.mesh.task_seconds or 0.0,
    )
    return InheritedState(Authority(admission_key, (admission_key,), 1), (controls,))


class Predecessor(Struct, frozen=True, forbid_unknown_fields=True):
    """The run that this one continues."""

    run_id: Digest
    epoch: Index
    block_hash: Digest
    weights_root: Digest  # Of this run's checkpoint 0.
    accounts: tuple[ExpiredAccount, ...]
    # Genesis version 3 lacks the fields below.
    state: InheritedState | UnsetType = UNSET
    earlier_run_ids: tuple[Digest, ...] | UnsetType = UNSET  # Its own predecessors, the latest first.
    adoption: AdoptWeights | UnsetType = UNSET  # If set, the weights are those of its epoch instead of `epoch`.
    replaced_run_ids: tuple[Digest, ...] | UnsetType = UNSET  # Abandoned successors, whose tickets stay valid.
    lowest_loss: float | UnsetType = UNSET  # As the migrating node knew it. Only the divergence alarm uses it.
    late_proofs: tuple[LateProof, ...] | UnsetType = UNSET  # `accounts` includes their credit, and no block does.


class Genesis(Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    config: RunConfig
    plan: Plan
    admission_key: PublicKey
    members: tuple[Member, ...]
    seed: bytes
    version: Literal[3, 4] = 4  # It selects the protocol of the first block.
    predecessor: Predecessor | None = None

    def __post_init__(self) -> None:
        if not self.members or self.plan != create_plan(self.config, len(self.members), self.version):
            raise ValueError("the plan is not the one that the settings and members give, so the genesis is damaged")
        if self.predecessor and self.version > 3:
            banned_hashes = {account.key_hash for account in self.predecessor.accounts if account.is_banned}
            for member in self.members:
                if hash_public_key(member.identity.public_key) in banned_hashes:
                    raise ValueError(f"member {member.identity.name!r} is banned, so it cannot be a founder")

    @functools.cached_property
    def run_id(self) -> bytes:
        """The hash of checkpoint 0. Every signature of the run is bound to it."""
        return hash_values("genesis", self)

    @property
    def inherited_state(self) -> InheritedState:
        if self.predecessor is None or self.predecessor.state is UNSET:
            return create_default_inheritance(self.config, self.admission_key)
        return self.predecessor.state

    @property
    def ancestor_run_ids(self) -> tuple[bytes, ...]:
        """The runs that this one continues, the latest first."""
        return (self.predecessor.run_id, *(self.predecessor.earlier_run_ids or ())) if self.predecessor else ()

    @property
    def ticket_run_ids(self) -> tuple[bytes, ...]:
        """The runs whose tickets admit a node to this one."""
        replaced_run_ids = self.predecessor.replaced_run_ids if self.predecessor else ()
        return self.run_id, *self.ancestor_run_ids, *(replaced_run_ids or ())

    def find_inherited_account(self, public_key: bytes) -> ExpiredAccount | None:
        accounts, key_hash = self.predecessor.accounts if self.predecessor else (), hash_public_key(public_key)
        return next((account for account in accounts if account.key_hash == key_hash), None)

    @functools.cached_property
    def founder_addresses(self) -> dict[bytes, NodeAddress]:
        """By transport key."""
        return {member.identity.transport_key: member.address for member in self.members if member.address}


def is_valid_address(address: NodeAddress | None) -> bool:
    if address is None:
        return True
    try:
        host = ipaddress.ip_address(address[0])
    except ValueError:
        return False
    return not (host.is_multicast or host.is_unspecified or host.is_link_local or "%" in address[0])
