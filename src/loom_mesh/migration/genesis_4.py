"""The inheritance of a run of genesis version 3 or 4: its frozen state, converted to the live records."""

import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.epoch_records import TrainingControls
from loom_mesh.chain.genesis import AuditAlarms, InheritedState, Member, Predecessor
from loom_mesh.chain.records import (
    AdoptWeights,
    ExpiredAccount,
    Identity,
    LateProof,
    OpenTasks,
    Profile,
    Steering,
)
from loom_mesh.crypto.hashing import DIGEST_BYTES
from loom_mesh.errors import ChainError
from loom_mesh.migration.archive_source import ArchiveSource, convert_authority, convert_record
from loom_mesh.migration.interface import Inheritance
from loom_mesh.migration.successor import (
    create_registry_member,
    find_scheduled_adoption,
    list_raised_alarms,
    reschedule_steering,
)
from loom_mesh.stored_runs.genesis_4.audit.ledger import load_verified_tip
from loom_mesh.stored_runs.genesis_4.chain.accounts import list_all_accounts
from loom_mesh.stored_runs.genesis_4.chain.archived_credit import archive_open_tasks
from loom_mesh.stored_runs.genesis_4.chain.checkpoints import create_commitment_salt, hash_update_key
from loom_mesh.stored_runs.genesis_4.chain.state import ChainState, MergedResult
from loom_mesh.stored_runs.genesis_4.chain.steering import find_upcoming_adoption
from loom_mesh.stored_runs.genesis_4.reader import Genesis4Reader


def count_trained_epochs(state: ChainState, read_state: Callable[[int], ChainState]) -> int:
    """Leave out the blocks after the last task, which pause or settle credit. Protocol 1 counts them as trained."""
    epoch_count = state.trained_epoch_count
    with contextlib.suppress(ChainError):  # A node that has skipped the ledger lacks older states.
        for epoch in () if state.has_protocol_2 else range(state.epoch, 0, -1):
            state = state if state.find_assignment(epoch) else read_state(epoch)
            if (assignment := state.find_assignment(epoch)) is None or assignment.has_task:
                break
            epoch_count -= 1
    return epoch_count


def _collect_open_tasks(run_id: bytes, state: ChainState) -> tuple[OpenTasks, ...]:
    """Return the tasks that a proof can still credit. Under protocol 1, only a period's attested key is a proof."""
    if not state.has_protocol_2:
        results = {
            (period.group, period.last_epoch): MergedResult(
                period.first_epoch, hash_update_key(create_commitment_salt(period.last_epoch, period.group), period.key)
            )
            for period in state.credit_periods
            if period.key
        }
        state = replace(state, merged_results=results)
    return convert_record(archive_open_tasks(run_id, state).archived_tasks, tuple[OpenTasks, ...])


class Genesis4Source(ArchiveSource[Genesis4Reader]):
    def __init__(self, reader: Genesis4Reader) -> None:
        super().__init__(reader, load_verified_tip)

    def derive_inheritance(self, epoch: int) -> Inheritance:
        genesis, state = self._reader.genesis, self._reader.add_late_credit(self._reader.verify_state(epoch))
        earlier, audits, adoption = genesis.predecessor, state.audits, find_upcoming_adoption(state)
        late_proofs = self._archive.read_late_proofs() if state.is_finished else ()
        alarms = AuditAlarms(
            genesis.run_id, tuple(case.epoch for case in audits.alarms), unanswered_count=audits.dropped_count
        )
        predecessor = Predecessor(
            run_id=genesis.run_id,
            epoch=epoch,
            block_hash=state.block_hash,
            weights_root=bytes(DIGEST_BYTES),
            accounts=convert_record(list_all_accounts(state), tuple[ExpiredAccount, ...]),
            state=self._convert_state(state),
            earlier_run_ids=genesis.ancestor_run_ids,
            earlier_epochs=(earlier.epoch,) if earlier else (),
            adoption=convert_record(adoption, AdoptWeights) if adoption else None,
            replaced_run_ids=(earlier.replaced_run_ids or ()) if earlier else (),
            invitation_runs=((genesis.run_id, epoch),),  # It has no record of the invitations that earlier runs used.
            lowest_loss=(earlier.lowest_loss or None) if earlier and not state.controls.adoption_epoch else None,
            late_proofs=convert_record(late_proofs, tuple[LateProof, ...]),
            audit_alarms=list_raised_alarms(alarms),
        )
        return Inheritance(
            config=convert_record(replace(genesis.config, initial_weights_hash=None), RunConfig),
            members=self._list_members(state) if epoch else convert_record(genesis.members, tuple[Member, ...]),
            predecessor=predecessor,
            planned_node_count=genesis.plan.node_count,
            adoption_epoch=state.controls.adoption_epoch,
            scheduled_adoption=find_scheduled_adoption(convert_record(state.pending_steering, tuple[Steering, ...])),
            unfinished_audit_count=len(audits.pending),
        )

    def _convert_state(self, state: ChainState) -> InheritedState:
        controls = [replace(item.controls, adoption=None, adoption_epoch=0) for item in state.assignments]
        pending_steering = convert_record(state.pending_steering, tuple[Steering, ...])
        return InheritedState(
            authority=convert_authority(state.authority, self._reader.genesis.admission_key),
            controls=convert_record(controls, tuple[TrainingControls, ...]),
            steering_count=state.steering_count,
            pending_steering=reschedule_steering(pending_steering, state.epoch),
            trained_epoch_count=count_trained_epochs(state, self._reader.verify_state),
            first_sequence_index=state.assignments[0].first_sequence_index,
            merged_token_count=state.merged_token_count,
            is_finished=state.is_finished,
            open_tasks=_collect_open_tasks(self._reader.genesis.run_id, state),
            used_invitations=tuple(sorted(state.used_invitations.items())),
        )

    def _list_members(self, state: ChainState) -> tuple[Member, ...]:
        members = []
        for account in (state.accounts[node_id] for node_id in state.registry if node_id not in state.banned):
            old, identity = account.profile, convert_record(account.identity, Identity)
            profile = Profile(old.reachability, old.uplink_bytes_per_second, tokens_per_second=old.tokens_per_second)
            members.append(create_registry_member(identity, profile, self._reader.genesis.founder_addresses))
        return tuple(members)
