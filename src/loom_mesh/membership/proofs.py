"""Proves this node's results to the chain itself, if receipts have failed or the node cannot wait for them."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from loom_mesh.chain.credit import PROOF_ATTEMPT, locate_attempt
from loom_mesh.chain.records import ResultProof
from loom_mesh.chain.result_proofs import build_proof_message, opens_commitment
from loom_mesh.chain.retained_credit import get_retained_tasks, list_uncredited_epochs
from loom_mesh.chain.state import RECENT_EPOCH_COUNT, ChainState, CreditPeriod
from loom_mesh.crypto.keys import derive_update_key, sign_with_update
from loom_mesh.membership.claims import TaskResult
from loom_mesh.overlay.local_state import LocalState


def _list_uncredited_results(local: LocalState, results: Mapping[int, TaskResult]) -> dict[int, CreditPeriod]:
    """Return the period of each uncredited result, by epoch."""
    return {
        epoch: period
        for period in local.state.credit_periods
        for epoch in list_uncredited_epochs(period, local.node_id)
        if epoch in results and results[epoch].group == period.group
    }


def iterate_due_proofs(local: LocalState, results: Mapping[int, TaskResult], is_leaving: bool) -> Iterator[ResultProof]:
    """Yield the fewest proofs that cover the overdue results. Each opens the latest commitment that it can."""
    state, node_id = local.state, local.node_id
    due_tasks = {
        (period.group, epoch)
        for epoch, period in _list_uncredited_results(local, results).items()
        if is_leaving or locate_attempt(period, state.epoch)[0] >= PROOF_ATTEMPT
    }
    due_tasks |= {(task.group, task.epoch) for task in get_retained_tasks(state, node_id) if not task.is_credited}
    for epoch, (group, _) in sorted(results.items(), reverse=True):
        merged = state.merged_results.get((group, epoch))
        if node_id is None or merged is None:
            continue
        if covered := {task for task in due_tasks if (group, merged.first_epoch) <= task <= (group, epoch)}:
            secret = results[epoch].change_hash
            if opens_commitment(proof := ResultProof(node_id, epoch, group, derive_update_key(secret), b""), merged):
                due_tasks -= covered
                yield replace(proof, signature=sign_with_update(secret, build_proof_message(local.run_id, node_id)))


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


def has_pending_credit(local: LocalState, results: Mapping[int, TaskResult]) -> bool:
    """Return whether a result still awaits its block, a receipt or a proof."""
    state, periods = local.state, _list_uncredited_results(local, results).values()
    return local.node_id not in state.banned and (
        max(results, default=0) > state.epoch
        or any(locate_attempt(period, state.epoch)[0] < PROOF_ATTEMPT for period in periods)
        or any(iterate_due_proofs(local, results, is_leaving=True))
    )
