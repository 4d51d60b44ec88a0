"""What a successor run inherits from the run that it continues."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from loom_mesh import PROTOCOL_VERSION
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.config import MeshConfig, RunConfig
from loom_mesh.chain.genesis import Genesis, InheritedState, Member, Predecessor, create_default_inheritance
from loom_mesh.chain.open_credit import collect_open_tasks
from loom_mesh.chain.records import AdoptWeights, ChangeTraining, ExpiredAccount, Identity, Upgrade, hash_public_key
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import find_upcoming_adoption
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.crypto.signatures import SIGNATURE_BYTES
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.position import continue_reading
from loom_mesh.learning.training_config import TrainingConfig
from loom_mesh.stored_runs.environment import convert_data_config, convert_model_config
from loom_mesh.stored_runs.genesis_2 import records
from loom_mesh.stored_runs.genesis_2.ledger import Ledger

# The other settings of version 2 tuned its learner, and mean something else to the current one.
_KEPT_TRAINING_FIELDS = ("seed", "local_step_count", "sequences_per_step", "learning_rate_scale", "micro_batch_size")


class Inheritance(NamedTuple):
    config: RunConfig
    state: InheritedState
    members: list[Member]  # The default founders.
    predecessor: Predecessor  # Without its `weights_root`.


def inherit_released_run(genesis: records.Genesis, ledger: Ledger) -> Inheritance:
    old = genesis.config
    mesh = {
        name: value for name, value in msgspec.structs.asdict(old.mesh).items() if name in MeshConfig.__struct_fields__
    }
    training = TrainingConfig(**{name: getattr(old.training, name) for name in _KEPT_TRAINING_FIELDS})
    config = RunConfig(
        old.name, convert_model_config(old.model), convert_data_config(old.data), training, MeshConfig(**mesh)
    )
    founders = (ledger.accounts[node_id] for node_id in ledger.registry if node_id not in ledger.banned)
    members = [Member(Identity(*account.identity), account.address, bytes(SIGNATURE_BYTES)) for account in founders]
    accounts = tuple(
        ExpiredAccount(hash_public_key(account.identity[0]), account.credit, node_id in ledger.banned)
        for node_id, account in enumerate(ledger.accounts)
    )
    state = replace(
        create_default_inheritance(config, genesis.admission_key),
        trained_epoch_count=ledger.epoch,
        is_finished=0 < (old.mesh.final_epoch or 0) <= ledger.epoch,
    )
    predecessor = Predecessor(genesis.run_id, ledger.epoch, ledger.block_hash, bytes(DIGEST_BYTES), accounts, state)
    return Inheritance(config, state, members, predecessor)


def inherit_current_run(genesis: Genesis, state: ChainState) -> Inheritance:
    """There are no default founders, since the registry has lost its quorum.

    No block of the successor can name an old epoch, so the migration itself performs an upcoming adoption.
    """
    pending_steering = tuple(
        replace(item, epoch=max(0, item.epoch - state.epoch))
        for item in state.pending_steering
        if not isinstance(item.change, AdoptWeights)
        and not (isinstance(item.change, Upgrade) and item.change.protocol_version <= PROTOCOL_VERSION)
    )
    inherited_state = InheritedState(
        state.authority,
        tuple(replace(item.controls, adoption=None, adoption_epoch=0) for item in state.assignments),
        state.steering_count,
        pending_steering,
        state.trained_epoch_count,
        state.assignments[0].first_sequence_index,
        state.merged_token_count,
        state.is_finished and not state.upgrade,
        collect_open_tasks(genesis.run_id, state).open_tasks,
    )
    predecessor = Predecessor(
        genesis.run_id,
        state.epoch,
        state.block_hash,
        bytes(DIGEST_BYTES),
        tuple(list_all_accounts(state)),
        inherited_state,
        earlier_run_ids=genesis.ancestor_run_ids,
        replaced_run_ids=genesis.predecessor.replaced_run_ids if genesis.predecessor else (),
        adoption=find_upcoming_adoption(state),
    )
    return Inheritance(replace(genesis.config, initial_weights_hash=None), inherited_state, [], predecessor)


def has_same_content(first: DataConfig, second: DataConfig) -> bool:
    return first.source == second.source and replace(first, location=second.location, mirrors=second.mirrors) == second


def replace_config(inheritance: Inheritance, config: RunConfig, is_end_requested: bool = False) -> Inheritance:
    """A steered value stays in force unless `config` changes that setting of the old genesis.

    With `is_end_requested`, an unchanged `final_epoch` also continues a run that steering has ended before it.
    """
    old_config, state = inheritance.config, inheritance.state
    old, new = (create_default_inheritance(item, b"").controls[0] for item in (old_config, config))
    changes: dict[str, object] = {}
    if (new.sequence_count, new.task_seconds) != (old.sequence_count, old.task_seconds):
        changes |= {"sequence_count": new.sequence_count, "task_seconds": new.task_seconds}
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
    return inheritance._replace(config=replace(config, initial_weights_hash=None), state=state)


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
