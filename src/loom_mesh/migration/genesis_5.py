"""The inheritance of a run of genesis version 5: its frozen state, converted to the live records."""

from collections.abc import Sequence

from msgspec.structs import replace

from loom_mesh.chain import records
from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.epoch_records import TrainingControls
from loom_mesh.chain.genesis import AuditAlarms, InheritedState, Member, Predecessor
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.migration.archive_source import ArchiveSource, convert_authority, convert_record
from loom_mesh.migration.interface import Inheritance
from loom_mesh.migration.successor import (
    create_registry_member,
    find_scheduled_adoption,
    list_raised_alarms,
    reschedule_steering,
)
from loom_mesh.stored_runs.genesis_5.audit.ledger import load_verified_tip
from loom_mesh.stored_runs.genesis_5.chain.accounts import list_all_accounts
from loom_mesh.stored_runs.genesis_5.chain.genesis import Genesis
from loom_mesh.stored_runs.genesis_5.chain.open_credit import collect_open_tasks
from loom_mesh.stored_runs.genesis_5.chain.records import LateProof
from loom_mesh.stored_runs.genesis_5.chain.state import ChainState
from loom_mesh.stored_runs.genesis_5.chain.steering import find_upcoming_adoption
from loom_mesh.stored_runs.genesis_5.reader import Genesis5Reader


def inherit_genesis_5(genesis: Genesis, state: ChainState, late_proofs: Sequence[LateProof] = ()) -> Inheritance:
    """`state` includes the credit of `late_proofs`."""
    earlier, audits, adoption = genesis.predecessor, state.audits, find_upcoming_adoption(state)
    alarms = AuditAlarms(
        genesis.run_id, tuple(case.epoch for case in audits.alarms), unanswered_count=audits.dropped_count
    )
    predecessor = Predecessor(
        run_id=genesis.run_id,
        epoch=state.epoch,
        block_hash=state.block_hash,
        weights_root=bytes(DIGEST_BYTES),
        accounts=convert_record(list_all_accounts(state), tuple[records.ExpiredAccount, ...]),
        state=_convert_state(genesis, state),
        earlier_run_ids=genesis.ancestor_run_ids,
        earlier_epochs=(earlier.epoch, *earlier.earlier_epochs) if earlier else (),
        adoption=convert_record(adoption, records.AdoptWeights) if adoption else None,
        replaced_run_ids=earlier.replaced_run_ids if earlier else (),
        invitation_runs=tuple((run_id, offset + state.epoch) for run_id, offset in genesis.invitation_runs),
        lowest_loss=earlier.lowest_loss if earlier and not state.controls.adoption_epoch else None,
        late_proofs=convert_record(late_proofs, tuple[records.LateProof, ...]),
        audit_alarms=list_raised_alarms(alarms),
    )
    return Inheritance(
        config=convert_record(replace(genesis.config, initial_weights_hash=None), RunConfig),
        members=_list_members(genesis, state) if state.epoch else convert_record(genesis.members, tuple[Member, ...]),
        predecessor=predecessor,
        planned_node_count=genesis.plan.node_count,
        adoption_epoch=state.controls.adoption_epoch,
        scheduled_adoption=find_scheduled_adoption(
            convert_record(state.pending_steering, tuple[records.Steering, ...])
        ),
        unfinished_audit_count=len(audits.pending) + len(audits.abandoned_epochs),
    )


def _convert_state(genesis: Genesis, state: ChainState) -> InheritedState:
    controls = [replace(item.controls, adoption=None, adoption_epoch=0) for item in state.assignments]
    pending_steering = convert_record(state.pending_steering, tuple[records.Steering, ...])
    return InheritedState(
        authority=convert_authority(state.authority, genesis.admission_key),
        controls=convert_record(controls, tuple[TrainingControls, ...]),
        steering_count=state.steering_count,
        pending_steering=reschedule_steering(pending_steering, state.epoch),
        trained_epoch_count=state.trained_epoch_count,
        first_sequence_index=state.assignments[0].first_sequence_index,
        merged_token_count=state.merged_token_count,
        is_finished=state.is_finished and not state.upgrade,
        open_tasks=convert_record(collect_open_tasks(genesis.run_id, state).open_tasks, tuple[records.OpenTasks, ...]),
        used_invitations=tuple(sorted(state.used_invitations.items())),
    )


def _list_members(genesis: Genesis, state: ChainState) -> tuple[Member, ...]:
    return tuple(
        create_registry_member(
            convert_record(account.identity, records.Identity),
            convert_record(account.profile, records.Profile),
            genesis.founder_addresses,
        )
        for account in (state.accounts[node_id] for node_id in state.registry if node_id not in state.banned)
    )


class Genesis5Source(ArchiveSource[Genesis5Reader]):
    def __init__(self, reader: Genesis5Reader) -> None:
        super().__init__(reader, load_verified_tip)

    def derive_inheritance(self, epoch: int) -> Inheritance:
        state = self._reader.add_late_credit(self._reader.verify_state(epoch))
        late_proofs = self._archive.read_late_proofs() if state.is_finished else ()
        return inherit_genesis_5(self._reader.genesis, state, late_proofs)
