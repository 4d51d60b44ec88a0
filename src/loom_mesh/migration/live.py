"""The inheritance of a run of the live genesis version."""

from collections.abc import Sequence

from msgspec.structs import replace

from loom_mesh.audit.ledger import load_verified_tip
from loom_mesh.audit.live_reader import LiveReader
from loom_mesh.chain.accounts import list_all_accounts
from loom_mesh.chain.genesis import AuditAlarms, Genesis, InheritedState, Predecessor
from loom_mesh.chain.open_credit import collect_open_tasks
from loom_mesh.chain.records import LateProof
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.steering import find_upcoming_adoption
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.migration.archive_source import ArchiveSource
from loom_mesh.migration.interface import Inheritance
from loom_mesh.migration.successor import (
    create_registry_member,
    find_scheduled_adoption,
    list_raised_alarms,
    reschedule_steering,
)


def inherit_current_run(genesis: Genesis, state: ChainState, late_proofs: Sequence[LateProof] = ()) -> Inheritance:
    """`state` includes the credit of `late_proofs`.

    No block of the successor can name an old epoch, so the migration itself performs an upcoming adoption.
    """
    earlier, audits = genesis.predecessor, state.audits
    inherited_state = InheritedState(
        authority=state.authority,
        controls=tuple(replace(item.controls, adoption=None, adoption_epoch=0) for item in state.assignments),
        steering_count=state.steering_count,
        pending_steering=reschedule_steering(state.pending_steering, state.epoch),
        trained_epoch_count=state.trained_epoch_count,
        first_sequence_index=state.assignments[0].first_sequence_index,
        merged_token_count=state.merged_token_count,
        is_finished=state.is_finished and not state.upgrade,
        open_tasks=collect_open_tasks(genesis.run_id, state).open_tasks,
        used_invitations=tuple(sorted(state.used_invitations.items())),
    )
    alarms = AuditAlarms(genesis.run_id, tuple(case.epoch for case in audits.alarms), audits.dropped_count)
    predecessor = Predecessor(
        run_id=genesis.run_id,
        epoch=state.epoch,
        block_hash=state.block_hash,
        weights_root=bytes(DIGEST_BYTES),
        accounts=tuple(list_all_accounts(state)),
        state=inherited_state,
        earlier_run_ids=genesis.ancestor_run_ids,
        earlier_epochs=(earlier.epoch, *earlier.earlier_epochs) if earlier else (),
        adoption=find_upcoming_adoption(state),
        replaced_run_ids=earlier.replaced_run_ids if earlier else (),
        invitation_runs=tuple((run_id, offset + state.epoch) for run_id, offset in genesis.invitation_runs),
        lowest_loss=earlier.lowest_loss if earlier and not state.controls.adoption_epoch else None,
        late_proofs=tuple(late_proofs),
        audit_alarms=list_raised_alarms(*(earlier.audit_alarms if earlier else ()), alarms),
    )
    registry = (state.accounts[node_id] for node_id in state.registry if node_id not in state.banned)
    members = tuple(create_registry_member(item.identity, item.profile, genesis.founder_addresses) for item in registry)
    return Inheritance(
        config=replace(genesis.config, initial_weights_hash=None),
        members=members if state.epoch else genesis.members,
        predecessor=predecessor,
        planned_node_count=genesis.plan.node_count,
        adoption_epoch=state.controls.adoption_epoch,
        unfinished_audit_count=len(audits.pending) + audits.abandoned_count,
        scheduled_adoption=find_scheduled_adoption(state.pending_steering),
    )


class LiveSource(ArchiveSource[LiveReader]):
    def __init__(self, reader: LiveReader) -> None:
        super().__init__(reader, load_verified_tip)

    def derive_inheritance(self, epoch: int) -> Inheritance:
        state = self._reader.verify_state(epoch)
        late_proofs: Sequence[LateProof] = ()
        if state.is_finished:
            state, late_proofs = self._reader.rules.apply_late_proofs(state, self._archive.read_late_proofs())
        return inherit_current_run(self._reader.genesis, state, late_proofs)
