"""Proves this node's results to the chain itself, if receipts have failed or the node cannot wait for them."""

import functools
from collections.abc import Container, Iterable, Iterator, Mapping

from loom_mesh.chain.checkpoints import create_key_commitment
from loom_mesh.chain.credit import (
    MAX_OMITTED_EPOCHS,
    PROOF_ATTEMPT,
    hash_period_results,
    list_creditable_epochs,
    locate_attempt,
)
from loom_mesh.chain.open_credit import (
    CURRENT_RUN,
    count_registered_owners,
    get_window,
    iterate_owned_tasks,
    list_owned_epochs,
    pack_commitments,
    read_commitments,
    read_witnessed_commitments,
)
from loom_mesh.chain.reachability import can_connect
from loom_mesh.chain.records import MAX_PERIOD_EPOCHS, RUN_PREFIX_BYTES, LateProof, OpenTasks, hash_public_key
from loom_mesh.chain.result_proofs import build_late_proof_message, is_proof_expiring, opens_commitment
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState, CreditPeriod
from loom_mesh.crypto.schnorr import create_recoverable_signature, derive_update_scalar
from loom_mesh.membership.claims import TaskResult, list_collectors
from loom_mesh.overlay.local_state import LocalState

MAX_MIGRATED_ROW_COUNT = 256  # The open periods of 64 groups span fewer rows.
# Between the slots of a prover, and between the proofs of a node that trains behind. Open credit outlasts two.
PROOF_INTERVAL_EPOCHS = 24
# A node without broadcast edges sends its proofs to public nodes, whose inbound bytes no quota bounds.
MAX_DIRECT_PROOF_COUNT = 2  # That await a block. The tasks of a leaver usually lie in two rows at most.
MAX_DIRECT_RETRY_EPOCHS = 8

ResultsByRun = Mapping[bytes, Mapping[int, TaskResult]]  # By run id and epoch.


class ProofSchedule:
    """In a large mesh, open credit can expire before a draw admits its proof. So each key has slots that need none."""

    def __init__(self, public_key: bytes) -> None:
        self._offset = int.from_bytes(hash_public_key(public_key))
        self._latest_slot: int | None = None
        self._retry_epochs: dict[LateProof, int] = {}

    def record_direct_send(self, proof: LateProof) -> int:
        """Return the epochs until the next repetition of `proof`. They double with each one."""
        epoch_count = self._retry_epochs.get(proof, 1)
        self._retry_epochs[proof] = min(MAX_DIRECT_RETRY_EPOCHS, 2 * epoch_count)
        return epoch_count

    def try_take_slot(self, epoch: int) -> bool:
        """Return whether a slot has begun since the previous call."""
        previous_slot, self._latest_slot = self._latest_slot, (epoch + self._offset) // PROOF_INTERVAL_EPOCHS
        return previous_slot not in (None, self._latest_slot)

    def select_proofs(self, state: ChainState, proofs: list[LateProof]) -> list[LateProof]:
        """Return those that need no draw: all in a slot, and otherwise those whose tasks the next visit expires."""
        if self.try_take_slot(state.epoch):
            return proofs
        return [proof for proof in proofs if is_proof_expiring(state, proof)]


@functools.lru_cache(maxsize=64)  # A node lists its due proofs several times per epoch.
def create_late_proof(
    key_hash: bytes, epoch: int, result: TaskResult, witnessed_commitments: bytes = b"", partners: bytes = b""
) -> LateProof:
    message = build_late_proof_message(key_hash, witnessed_commitments, partners)
    signature = create_recoverable_signature(derive_update_scalar(result.change_hash), message)
    return LateProof(key_hash, epoch, result.group, b"", signature, witnessed_commitments, partners)


def _witness_commitments(row: OpenTasks, epochs: Iterable[int], results: Mapping[int, TaskResult]) -> bytes:
    """Return those that `row` lacks for `epochs`. A member that stopped at such a task has no other proof."""
    commitments = read_commitments(row)
    missing_epochs = sorted({epoch for epoch in epochs if epoch not in commitments and epoch in results})
    return pack_commitments(
        row,
        {
            epoch: create_key_commitment(epoch, row.group, results[epoch].change_hash)
            for epoch in missing_epochs[-MAX_PERIOD_EPOCHS:]
        },
    )


def _iterate_secrets(results: Mapping[int, TaskResult], row: OpenTasks, epoch: int) -> Iterator[bytes]:
    """An inherited row can commit to the secret of a whole period instead of a change hash."""
    yield results[epoch].change_hash
    epochs = range(row.first_epoch, epoch + 1)
    if row.run_prefix != CURRENT_RUN and all(item in results for item in epochs):
        yield hash_period_results({item: results[item].change_hash for item in epochs}, epochs)


def prove_tasks(
    key_hash: bytes, row: OpenTasks, epochs: list[int], results: Mapping[int, TaskResult]
) -> LateProof | None:
    """Return the proof that covers most of `epochs`. It opens no commitment that `row` keeps only for other tasks."""
    commitments = read_commitments(row)
    proving_epochs = {next((later for later in commitments if later >= epoch), -1) for epoch in epochs}
    proving_epochs |= read_witnessed_commitments(row).keys() & epochs
    proofs = (
        create_late_proof(
            key_hash,
            epoch,
            TaskResult(row.group, secret),
            _witness_commitments(row, (item for item in epochs if item < epoch), results),
        )
        for epoch in sorted(proving_epochs & results.keys(), reverse=True)
        for secret in _iterate_secrets(results, row, epoch)
    )
    return next((proof for proof in proofs if opens_commitment(proof, row)), None)


def iterate_late_proofs(state: ChainState, public_key: bytes, results: ResultsByRun) -> Iterator[LateProof]:
    """Yield one proof for each row of an ended run in which the key has tasks."""
    key_hash, results = hash_public_key(public_key), {key[:RUN_PREFIX_BYTES]: item for key, item in results.items()}
    for row, epochs in iterate_owned_tasks(state, key_hash):
        if proof := prove_tasks(key_hash, row, epochs, results.get(row.run_prefix, {})):
            yield proof


def _list_uncredited_results(local: LocalState, results: Mapping[int, TaskResult]) -> dict[int, CreditPeriod]:
    """Return the period of each uncredited result, by epoch."""
    return {
        epoch: period
        for period in local.state.credit_periods
        for epoch in list_creditable_epochs(local.state, period, local.node_id)
        if epoch in results and results[epoch].group == period.group
    }


def _needs_proof(local: LocalState, period: CreditPeriod) -> bool:
    """A member that can reach none of the first collectors does not wait for their attempts to fail."""
    state, node_id, attempt = local.state, local.node_id, locate_attempt(period, local.state.epoch)[0]
    if not 0 <= attempt < PROOF_ATTEMPT or node_id is None:
        return attempt >= PROOF_ATTEMPT
    reachability = state.accounts[node_id].profile.reachability
    return not any(
        node == node_id or can_connect(reachability, state.accounts[node].profile.reachability)
        for node in list_collectors(state, period, 0)
    )


def iterate_due_proofs(
    local: LocalState,
    results: Mapping[int, TaskResult],
    is_leaving: bool,
    deferred_periods: Container[CreditPeriod] = (),
) -> Iterator[LateProof]:
    """Yield one proof for each row of the current run that can prove an overdue result."""
    state, key_hash = local.state, hash_public_key(local.key.public_key)
    due_groups = {
        epoch: period.group
        for epoch, period in _list_uncredited_results(local, results).items()
        if is_leaving or (_needs_proof(local, period) and period not in deferred_periods)
    }
    for row in state.open_tasks:
        if row.run_prefix == CURRENT_RUN and (key_hash in row.owners or row.group in due_groups.values()):
            epochs = [epoch for epoch, group in due_groups.items() if group == row.group and epoch in get_window(row)]
            if proof := prove_tasks(key_hash, row, epochs + list_owned_epochs(row, key_hash), results):
                yield proof


def list_needed_epochs(state: ChainState, public_key: bytes, run_id: bytes) -> set[int]:
    """Return the epochs of that run whose results can prove an open task of the key."""
    owned = iterate_owned_tasks(state, hash_public_key(public_key))
    rows = (row for row, _ in owned if row.run_prefix == run_id[:RUN_PREFIX_BYTES])
    return {epoch for row in rows for epoch in range(row.first_epoch, max(read_commitments(row)) + 1)}


def estimate_prover_count(state: ChainState) -> int:
    """Count the recent leavers, and the registered members of overdue periods without any receipt."""
    periods = (item for item in state.credit_periods if locate_attempt(item, state.epoch)[0] >= PROOF_ATTEMPT)
    members = {
        node_id
        for period in periods
        for node_id, epoch_mask in zip(period.members, period.credited, strict=True)
        if not (period.key or epoch_mask or node_id in state.removal_epochs)
    }
    return len(members) + sum(state.epoch - epoch < RECENT_EPOCH_COUNT for epoch in state.removal_epochs.values())


def estimate_late_prover_count(state: ChainState) -> int:
    """After a migration, every member of the old run has a proof."""
    inherited_rows = [row for row in state.open_tasks if row.run_prefix != CURRENT_RUN]
    return count_registered_owners(state, inherited_rows[-MAX_MIGRATED_ROW_COUNT:])


def _has_omitted_result(state: ChainState, results: Mapping[int, TaskResult]) -> bool:
    """Return whether no period holds the latest result yet, and the next block can merge its residual."""
    epoch, assignment = max(results, default=-MAX_OMITTED_EPOCHS), state.assignments[0]
    if not assignment.has_task or epoch + MAX_OMITTED_EPOCHS < assignment.epoch or epoch < assignment.era.start_epoch:
        return False
    group = results[epoch].group
    is_merged = any(period.group == group and period.last_epoch >= epoch for period in state.credit_periods)
    return not is_merged and assignment.residual_start_epochs[group] <= epoch


def has_pending_credit(local: LocalState, results: Mapping[int, TaskResult]) -> bool:
    """Return whether a result still awaits its block, a receipt or a proof."""
    state, periods = local.state, _list_uncredited_results(local, results).values()
    return local.node_id not in state.banned and (
        max(results, default=0) > state.epoch
        or _has_omitted_result(state, results)
        or any(locate_attempt(period, state.epoch)[0] < PROOF_ATTEMPT for period in periods)
        or any(iterate_due_proofs(local, results, is_leaving=True))
    )
