"""The state transition: pure functions from a state and a block to the next state."""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.admission_ids import derive_admission_id
from loom_mesh.chain.assignment import (
    append_assignment,
    count_merger_misses,
    list_failed_leaders,
    record_omissions,
)
from loom_mesh.chain.audit_cases import advance_audits, list_unsampled_assignments
from loom_mesh.chain.audit_records import AuditState
from loom_mesh.chain.beacon import build_beacon_message, derive_initial_beacon
from loom_mesh.chain.candidates import advance_candidates
from loom_mesh.chain.checkpoints import compute_weights_root
from loom_mesh.chain.credit import advance_periods, is_expired, is_settled
from loom_mesh.chain.epoch_records import MergedEpoch, Roster
from loom_mesh.chain.evidence import retain_past_task
from loom_mesh.chain.genesis import Genesis
from loom_mesh.chain.node_ids import NodeIds
from loom_mesh.chain.open_credit import (
    add_commitments,
    add_period_tasks,
    collect_open_tasks,
    visit_rows,
    void_tasks_of_offenders,
)
from loom_mesh.chain.operations import StateEditor
from loom_mesh.chain.records import (
    Block,
    BlockContent,
    Body,
    ExpiredAccount,
    Kind,
    LateProof,
    LedgerEntry,
    Manifest,
    Topic,
    get_commitments,
    hash_block,
    hash_public_key,
    list_merged_groups,
)
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, Account, ChainState
from loom_mesh.chain.steering import add_restore_point, apply_upgrade, has_training_ended
from loom_mesh.chain.task_sizes import advance_task_feedback
from loom_mesh.chain.thresholds import compute_quorum, has_leader
from loom_mesh.chain.tree_keys import advance_tree_seeds
from loom_mesh.crypto.hashing import hash_bytes, hash_values
from loom_mesh.crypto.mountain_range import append_leaf
from loom_mesh.crypto.signatures import BLS, SignatureScheme
from loom_mesh.errors import ChainError
from loom_mesh.learning.hyperparameters import list_trained_row_counts
from loom_mesh.learning.interface import Checkpoint, Learner


def hash_body(body: Body) -> bytes:
    return hash_bytes(msgspec.msgpack.encode(body)) if body else b""


def hash_manifest(manifest: Manifest) -> bytes:
    return hash_bytes(msgspec.msgpack.encode(manifest))


def _expire_periods(parent: ChainState) -> ChainState:
    """Return the state to which the next block's operations apply. Each credit of theirs then shows in its result."""
    expired = [period for period in parent.credit_periods if is_expired(period, parent.epoch + 1)]
    kept = tuple(period for period in parent.credit_periods if not is_expired(period, parent.epoch + 1))
    return replace(add_period_tasks(parent, expired), credit_periods=kept, proved_tasks=()).inherit_caches(parent)


class ChainRules:
    """The rules of one run."""

    def __init__(self, genesis: Genesis, scheme: SignatureScheme = BLS) -> None:
        self.genesis, self.scheme = genesis, scheme
        self._latest_transition: tuple[ChainState, BlockContent, ChainState] | None = None

    def hash_checkpoint(self, learner: Learner, checkpoint: Checkpoint) -> bytes:
        """Return the `weights_root` of a block with `checkpoint`."""
        return compute_weights_root(learner, checkpoint, self.genesis.plan.chunk_bytes)

    def create_verifier(self, state: ChainState) -> Verifier:
        return Verifier(self.genesis.run_id, self.scheme, state.accounts)

    def create_initial_state(self) -> ChainState:
        genesis, inherited_state = self.genesis, self.genesis.inherited_state
        inherited = {item.key_hash: item for item in genesis.predecessor.accounts} if genesis.predecessor else {}
        key_hashes = [hash_public_key(member.identity.public_key) for member in genesis.members]
        founders = [inherited.pop(key_hash, None) for key_hash in key_hashes]
        admission_ids = [
            derive_admission_id(genesis.run_id, *item, b"") for item in zip(key_hashes, founders, strict=True)
        ]
        buckets: dict[int, list[ExpiredAccount]] = {}
        for key_hash, account in inherited.items():
            buckets.setdefault(key_hash[0], []).append(account)
        state = ChainState(
            epoch=0,
            block_hash=genesis.run_id,
            history_peaks=(genesis.run_id,),
            beacon=derive_initial_beacon(genesis.seed),
            accounts=tuple(
                Account(member.identity, -1, member.create_profile(), admission_id=admission_id)
                for member, admission_id in zip(genesis.members, admission_ids, strict=True)
            ),
            removal_epochs={},
            expired_accounts={index: tuple(bucket) for index, bucket in buckets.items()},
            used_invitations=dict(inherited_state.used_invitations),
            registry=NodeIds(range(len(genesis.members))),
            candidates=Roster((), ()),
            roster_changes=(),
            retained_leavers=(),
            banned={},
            credits=tuple(account.credit if account else 0 for account in founders),
            credit_periods=(),
            merged_token_count=inherited_state.merged_token_count,
            missed_heartbeats={},
            attendance_epoch=0,
            attendance_leaders=(),
            assignments=(),
            next_leader=-1,
            failed_leaders=(),
            recent=(),
            omitting_leaders={},
            merger_miss_counts={},
            audits=AuditState(),
            authority=inherited_state.authority,
            controls=inherited_state.controls[-1],
            steering_count=inherited_state.steering_count,
            pending_steering=inherited_state.pending_steering,
            is_finished=inherited_state.is_finished,
            open_tasks=inherited_state.open_tasks,
        )
        state = replace(state, candidates=state.roster, tree_seeds=advance_tree_seeds(state))
        depth = genesis.config.mesh.pipeline_depth
        for controls in (*inherited_state.controls[-depth:], *(state.controls,) * depth)[:depth]:
            state = replace(state, controls=controls)
            state = append_assignment(genesis, state, state.assignments[-1] if state.assignments else None)
        return state

    def is_valid_header(self, state: ChainState, block: Block) -> bool:
        """Check the fields that need neither the slices nor the weights."""
        if block.epoch != state.epoch + 1 or block.parent_hash != state.block_hash or not block.beacon_signature:
            return False
        if (block.state_root, block.history_root) != (state.state_root, state.history_root):
            return False
        leader = state.assignments[0].get_leader(block.view)
        message = build_beacon_message(self.genesis.run_id, block.epoch)
        return self.create_verifier(state).verify_message([leader], message, block.beacon_signature)

    def verify_entry(self, state: ChainState, entry: LedgerEntry) -> None:
        """Raise ChainError unless a quorum of the registry of `state` finalized `entry` as its successor."""
        block, certificate, epoch = entry.block, entry.certificate, state.epoch + 1
        if block.epoch != epoch or block.parent_hash != state.block_hash:
            raise ChainError(epoch, f"the block does not extend parent {state.block_hash.hex()}")
        if (block.state_root, block.history_root) != (state.state_root, state.history_root):
            raise ChainError(epoch, "the state_root or history_root of the block differs from the computed one")
        if block.body_digest != hash_body(entry.body) or block.manifest_digest != hash_manifest(entry.manifest):
            raise ChainError(epoch, "the body or manifest does not match its digest in the block")
        if (certificate.topic, certificate.digest) != (
            Topic(Kind.COMMIT, epoch, certificate.topic.index),
            hash_block(block),
        ):
            raise ChainError(epoch, "the certificate does not commit this block")
        quorum = compute_quorum(len(state.registry))
        if not self.create_verifier(state).verify_certificate(certificate, state.registry, quorum):
            raise ChainError(epoch, f"the certificate is not a valid signature of {quorum=} registered nodes")

    def _apply_operations(self, state: ChainState, body: Body, view: int) -> ChainState:
        editor = StateEditor(self.genesis, self.scheme, state)
        editor.apply_body(body)
        return editor.build_state(state.assignments[0].get_leader(view) if has_leader(view) else None)

    def apply_bodies(self, state: ChainState, bodies: Iterable[Body]) -> ChainState:
        """Return a state that tells which operations would still apply after blocks with `bodies`."""
        for body in bodies:
            state = self._apply_operations(state, body, 0).inherit_caches(state)
        return state

    def apply_late_proofs(self, state: ChainState, proofs: Iterable[LateProof]) -> tuple[ChainState, list[LateProof]]:
        """Return a finished state with the credit of `proofs`, and those that added any. No block commits to it."""
        editor = StateEditor(self.genesis, self.scheme, collect_open_tasks(self.genesis.run_id, state))
        accepted = list(filter(editor.apply_late_proof, proofs))
        return editor.build_credit_state(), accepted

    def apply_entry(self, parent: ChainState, entry: LedgerEntry) -> ChainState:
        """Return the state after a verified entry."""
        return self.apply_block(parent, BlockContent(entry.block, entry.body, entry.manifest))

    def apply_block(self, parent: ChainState, content: BlockContent) -> ChainState:
        """The latest result is cached, because a node applies a block when it votes and again when it finalizes."""
        cached = self._latest_transition
        if cached is None or cached[0] is not parent or cached[1] != content:
            cached = self._latest_transition = parent, content, self._compute_state(parent, content)
        return cached[2]

    def _compute_state(self, parent: ChainState, content: BlockContent) -> ChainState:
        block, config = content.block, self.genesis.config
        state = advance_candidates(parent, self._apply_operations(_expire_periods(parent), content.body, block.view))
        commitments = tuple(map(get_commitments(content.manifest).get, range(parent.assignments[0].era.group_count)))
        merged = MergedEpoch(parent.assignments[0], commitments)
        merged_groups = set(list_merged_groups(content.manifest))
        periods = advance_periods(state, merged, merged_groups)
        state = void_tasks_of_offenders(parent, replace(state, credit_periods=periods))
        state = add_commitments(
            state, merged.assignment, {group: item for group, item in enumerate(commitments) if item}
        )
        state = retain_past_task(visit_rows(indexed := state.inherit_caches(parent), has_leader(block.view)))
        row_counts = list_trained_row_counts(config.model, config.training, merged.assignment.settings, block.epoch)
        sequence_count = sum(map(row_counts.__getitem__, merged_groups))
        has_ended = has_training_ended(state)
        state = replace(
            state,
            epoch=block.epoch,
            block_hash=hash_block(block),
            history_peaks=append_leaf(parent.history_peaks, block.epoch, hash_block(block)),
            beacon=hash_values("beacon value", parent.beacon, block.beacon_signature),
            assignments=parent.assignments[1:],
            failed_leaders=list_failed_leaders(parent, block.view),
            recent=(*state.recent, merged)[-RECENT_EPOCH_COUNT:],
            omitting_leaders=record_omissions(parent, block, merged_groups),
            merger_miss_counts=count_merger_misses(parent, content.manifest),
            task_feedback=advance_task_feedback(state, content, merged_groups),
            restore_points=add_restore_point(parent, block),
            merged_token_count=parent.merged_token_count + sequence_count * config.model.sequence_length,
        )
        audits = advance_audits(state, config.mesh, block.beacon_signature)
        state = replace(state, audits=audits, tree_seeds=advance_tree_seeds(state))
        has_unsampled_task = any(assignment.has_task for assignment in list_unsampled_assignments(state))
        awaits_audits = state.audits.pending or (has_unsampled_task and state.merged_token_count)
        is_complete = has_ended and not awaits_audits and all(is_settled(period, block.epoch) for period in periods)
        state = append_assignment(self.genesis, replace(state, is_finished=is_complete), parent.assignments[-1])
        return (apply_upgrade(state) if state.upgrade else state).inherit_caches(indexed)
