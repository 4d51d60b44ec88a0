"""Derives the genesis of a successor from an inheritance. Every function is pure, so all nodes get the same result."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import (
    AuditAlarms,
    Genesis,
    InheritedState,
    Member,
    Predecessor,
    create_default_inheritance,
    create_genesis,
)
from loom_mesh.chain.open_credit import iterate_owned_tasks, list_owned_epochs
from loom_mesh.chain.planner import PlanError
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import AdoptWeights, ChangeTraining, Identity, NodeAddress, Profile, Steering, Upgrade
from loom_mesh.chain.steering_outcome import explain_futile_schedule
from loom_mesh.chain.transition import ChainRules
from loom_mesh.crypto.signatures import BLS, SIGNATURE_BYTES, SignatureScheme
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.position import continue_reading
from loom_mesh.migration.interface import Inheritance


def derive_successor(
    inheritance: Inheritance, founders: Sequence[Member], keeps_group_count: bool = False, scheme: SignatureScheme = BLS
) -> Genesis:
    """Return a genesis whose `seed` and `predecessor.weights_root` are placeholders.

    Its plan is made for all members, also if they follow a few `founders`. A migration ends a halt, so if the groups
    or the payload no longer fit, it lets each era choose them, unless `keeps_group_count`.
    """
    config, admission_key = inheritance.config, inheritance.state.authority.admission_key
    mesh, node_count = config.mesh, inheritance.node_count
    if mesh.expected_node_count is None and len(founders) < node_count:
        mesh = replace(mesh, expected_node_count=node_count)

    def create_with_mesh(mesh: MeshConfig) -> Genesis:
        return create_genesis(replace(config, mesh=mesh), admission_key, founders, b"", scheme, inheritance.predecessor)

    try:
        return create_with_mesh(mesh)
    except PlanError:
        if keeps_group_count:
            raise
    mesh = replace(mesh, group_count=None)
    try:
        return create_with_mesh(mesh)
    except PlanError:
        return create_with_mesh(replace(mesh, payload_bytes=None, max_payload_bytes=mesh.payload_bytes))


def create_registry_member(identity: Identity, profile: Profile, addresses: Mapping[bytes, NodeAddress]) -> Member:
    """The chain has verified the possession proof. A public node without a known address starts as a punchable one."""
    is_reachable = is_public(profile.reachability)
    return Member(
        identity,
        addresses.get(identity.transport_key) if is_reachable else None,
        bytes(SIGNATURE_BYTES),
        reachability=0 if is_reachable else profile.reachability,
        uplink_bytes_per_second=profile.uplink_bytes_per_second,
        tokens_per_second=profile.tokens_per_second,
    )


def update_addresses(members: Iterable[Member], addresses: Mapping[bytes, NodeAddress]) -> list[Member]:
    """`addresses` are by transport key. A member that has declared itself unreachable gets none."""
    return [
        member
        if member.reachability and not is_public(member.reachability)
        else replace(member, address=addresses.get(member.identity.transport_key, member.address))
        for member in members
    ]


def reschedule_steering(pending_steering: Iterable[Steering], last_epoch: int) -> tuple[Steering, ...]:
    """Return the scheduled changes in the successor's epochs, without those that the migration itself performs."""
    return tuple(
        replace(item, epoch=max(0, item.epoch - last_epoch))
        for item in pending_steering
        if not isinstance(item.change, AdoptWeights)
        and not (isinstance(item.change, Upgrade) and item.change.protocol_version <= PROTOCOL_VERSION)
    )


def find_scheduled_adoption(pending_steering: Iterable[Steering]) -> Steering | None:
    return next((item for item in pending_steering if isinstance(item.change, AdoptWeights)), None)


def omit_unreachable_adoption(successor: Genesis, inheritance: Inheritance) -> Genesis:
    """A scheduled adoption that the end of training precedes must not replace the final weights."""
    predecessor, scheduled = successor.predecessor, inheritance.scheduled_adoption
    assert predecessor is not None
    if scheduled is None or predecessor.epoch < inheritance.adoption_epoch:  # The latter is already activated.
        return successor
    state = ChainRules(successor).create_initial_state()
    rescheduled = replace(scheduled, epoch=scheduled.epoch - predecessor.epoch)
    reasons = explain_futile_schedule(replace(state, pending_steering=(*state.pending_steering, rescheduled)))
    if inheritance.state.is_finished or scheduled.number in reasons:
        return replace(successor, predecessor=replace(predecessor, adoption=None))
    return successor


def settle_adoption(predecessor: Predecessor, scheduled: Steering | None) -> Predecessor:
    """Record the `scheduled` adoption as withdrawn, unless it is the one that `predecessor` performs.

    That skips the epochs whose training it would discard, so the scheduled training changes advance with it.
    """
    if scheduled is None:
        return predecessor
    if scheduled.change != predecessor.adoption:
        return replace(predecessor, withdrawn_steering=(*predecessor.withdrawn_steering, scheduled))
    skipped_count = max(0, scheduled.epoch - predecessor.epoch)
    pending_steering = tuple(
        replace(item, epoch=max(0, item.epoch - skipped_count)) if isinstance(item.change, ChangeTraining) else item
        for item in sorted(predecessor.state.pending_steering, key=lambda item: item.epoch)
    )
    return replace(predecessor, state=replace(predecessor.state, pending_steering=pending_steering))


def withdraw_upgrade(predecessor: Predecessor) -> Predecessor:
    """For a successor with few founders. They alone would be ready enough, and end it before the others follow."""
    state = predecessor.state
    withdrawn = tuple(item for item in state.pending_steering if isinstance(item.change, Upgrade))
    state = replace(state, pending_steering=tuple(item for item in state.pending_steering if item not in withdrawn))
    return replace(predecessor, state=state, withdrawn_steering=(*predecessor.withdrawn_steering, *withdrawn))


def list_raised_alarms(*alarms: AuditAlarms) -> tuple[AuditAlarms, ...]:
    return tuple(item for item in alarms if item.describe_alarms())


def add_replaced_runs(predecessor: Predecessor, run_ids: tuple[bytes, ...]) -> Predecessor:
    """Keep the tickets and invitations of successors that were abandoned before their first block."""
    offsets = dict.fromkeys(run_ids, 0) | dict(predecessor.invitation_runs)
    return replace(predecessor, replaced_run_ids=run_ids, invitation_runs=tuple(offsets.items()))


def preserves_later_state(successor: Genesis, later: Predecessor) -> bool:
    """Return whether `successor` has all training, steering, bans and credit of a later epoch of its predecessor.

    That holds for the empty blocks of a paused run. Credit also counts if its task is still provable.
    """
    assert successor.predecessor is not None
    inherited, state = successor.inherited_state, ChainRules(successor).create_initial_state()
    accounts = {account.key_hash: account for account in successor.predecessor.accounts}
    for account in later.accounts:
        kept = accounts.get(account.key_hash) or replace(account, credit=0, is_banned=False)
        missing_credit = account.credit - kept.credit
        open_tasks = iterate_owned_tasks(state, account.key_hash) if missing_credit > 0 else ()
        if account.is_banned > kept.is_banned or missing_credit > sum(len(epochs) for _, epochs in open_tasks):
            return False
    return (
        0 < inherited.merged_token_count == later.state.merged_token_count  # Genesis version 2 does not count tokens.
        and inherited.steering_count == later.state.steering_count
        and successor.predecessor.adoption is None
    )


def explain_contradiction(claimed: Predecessor, stored: Predecessor) -> str | None:
    """Compare two inheritances of one epoch. Either may have late proofs of tasks that the other lists as open."""
    if claimed.block_hash != stored.block_hash:
        return f"it continues block {claimed.block_hash.hex()}, expected {stored.block_hash.hex()}"
    claimed_accounts = {account.key_hash: account for account in claimed.accounts}
    if len(claimed.accounts) != len(stored.accounts):
        return f"it has {len(claimed.accounts)} accounts, expected {len(stored.accounts)}"
    for expected in stored.accounts:
        account = claimed_accounts.get(key_hash := expected.key_hash)
        if account is None or account.is_banned != expected.is_banned:
            return f"it omits key {key_hash.hex()}, or changes its ban"
        open_tasks = (stored if account.credit > expected.credit else claimed).state.open_tasks
        if (difference := abs(account.credit - expected.credit)) and difference > sum(
            len(list_owned_epochs(row, key_hash)) for row in open_tasks
        ):
            return f"key {key_hash.hex()} has credit={account.credit}, expected {expected.credit}"
    return None


def has_same_content(first: DataConfig, second: DataConfig) -> bool:
    return first.source == second.source and replace(first, location=second.location, mirrors=second.mirrors) == second


def replace_config(inheritance: Inheritance, config: RunConfig, is_end_requested: bool = False) -> Inheritance:
    """A steered value stays in force unless `config` changes that setting of the old genesis.

    With `is_end_requested`, an unchanged `final_epoch` also continues a run that steering has ended before it.
    """
    old_config, state = inheritance.config, inheritance.state
    old, new = (create_default_inheritance(item, b"").controls[0] for item in (old_config, config))
    changes: dict[str, object] = {}
    size_names = ("sequence_count", "task_seconds", "max_task_seconds")
    if any(getattr(new, name) != getattr(old, name) for name in size_names):
        changes |= {name: getattr(new, name) for name in size_names}
    if config.training.learning_rate_scale != old_config.training.learning_rate_scale:
        changes["learning_rate_scale"] = 1.0
    if not has_same_content(config.data, old_config.data):
        data = continue_reading(state.controls[0].data or old_config.data, config.data, state.first_sequence_index)
        changes["data"] = data if data != config.data else None
    else:
        state = _relocate_steered_data(state, old_config.data, config.data)
    is_continued = is_end_requested and state.is_finished and new.final_epoch > state.trained_epoch_count
    if new.final_epoch != old.final_epoch or is_continued:
        if new.final_epoch != state.controls[-1].final_epoch:
            if 0 < new.final_epoch <= state.trained_epoch_count:
                raise ValueError(
                    f"mesh.final_epoch={new.final_epoch} includes the {state.trained_epoch_count} epochs that the run "
                    "has trained, so it must be larger"
                )
            state = replace(state, is_finished=False)
        changes["final_epoch"] = new.final_epoch
    state = replace(state, controls=tuple(replace(controls, **changes) for controls in state.controls))
    predecessor = replace(inheritance.predecessor, state=state)
    return inheritance._replace(config=replace(config, initial_weights_hash=None), predecessor=predecessor)


def _relocate_steered_data(state: InheritedState, old: DataConfig, new: DataConfig) -> InheritedState:
    """Steered and scheduled data at the location of `old` moves with it."""

    def relocate_data(data: DataConfig | None) -> DataConfig | None:
        if data is None or old == new or data.location.rstrip("/") != old.location.rstrip("/"):
            return data
        return replace(
            data, location=new.location, mirrors=new.mirrors if data.mirrors == old.mirrors else data.mirrors
        )

    pending_steering = tuple(
        replace(item, change=replace(item.change, data=relocate_data(item.change.data)))
        if isinstance(item.change, ChangeTraining)
        else item
        for item in state.pending_steering
    )
    controls = tuple(replace(item, data=relocate_data(item.data)) for item in state.controls)
    return replace(state, controls=controls, pending_steering=pending_steering)
