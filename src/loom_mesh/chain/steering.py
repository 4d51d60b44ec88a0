"""Signed, numbered changes by the holders of the steering keys. None alters a checkpoint, a threshold or credit."""

import operator
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import asdict, replace

from loom_mesh.chain.absence import EVICTION_MISS_COUNT
from loom_mesh.chain.departures import MIN_REGISTRY_SIZE
from loom_mesh.chain.epoch_records import TrainingControls
from loom_mesh.chain.reachability import is_public
from loom_mesh.chain.records import AdoptWeights, Authority, Block, ChangeTraining, Steering, Upgrade
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.task_sizes import MAX_TASK_SIZE
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.signatures import SignatureScheme

MAX_PENDING_COUNT = 16
READY_PERCENT = 85  # A quorum is then ready even if 15% of the nodes have declared it falsely.
RESTORE_POINT_DENSITY = 16  # A restore point is kept for this many times the largest power of two that divides it.


def build_steering_message(run_id: bytes, steering: Steering) -> bytes:
    return hash_values("steering", run_id, replace(steering, signatures=()))


def explain_refusal(run_id: bytes, scheme: SignatureScheme, state: ChainState, steering: Steering) -> str | None:
    """Return why the block after `state` would skip `steering`, or None if it would accept it."""
    authority, signatures = state.authority, dict(steering.signatures)
    if steering.number != state.steering_count + 1:
        return f"number={steering.number} is out of sequence; the chain expects {state.steering_count + 1}"
    # An immediate change is always accepted, so that a full schedule cannot prevent a pause or a rotation.
    if len(state.pending_steering) >= MAX_PENDING_COUNT and steering.epoch:
        return f"{MAX_PENDING_COUNT} changes are already scheduled"
    if (
        isinstance(change := steering.change, AdoptWeights)
        and (change.source_epoch, change.weights_root) not in state.restore_points
    ):
        return f"source_epoch={change.source_epoch} is no longer a restore point"
    if isinstance(change, Authority) and (change.retired_keys or change.admission_key in authority.retired_keys):
        return "its admission key is retired, and would make the revoked invitations valid again; name the current one"
    if len(signatures) < authority.threshold:
        return f"it has {len(signatures)} signatures, but threshold={authority.threshold}"
    message, keys = build_steering_message(run_id, steering), authority.steering_keys
    for index, signature in signatures.items():
        if index >= len(keys) or not scheme.verify_signature([keys[index]], message, signature):
            return f"the signature of steering key {index} is invalid for this run"
    return None


def schedule_change(state: ChainState, steering: Steering) -> ChainState:
    """An upgrade or an adoption replaces one that is still waiting."""
    replaced_types = {type(steering.change)} & {Upgrade, AdoptWeights}
    pending = [item for item in state.pending_steering if type(item.change) not in replaced_types]
    return replace(state, steering_count=steering.number, pending_steering=(*pending, replace(steering, signatures=())))


def list_ready_nodes(state: ChainState, change: Upgrade | AdoptWeights) -> list[int]:
    """Another protocol than that of an upgrade would derive another successor, so a later one does not count."""

    def is_ready(node_id: int) -> bool:
        profile = state.accounts[node_id].profile
        if isinstance(change, AdoptWeights):
            return profile.prepared_epoch == change.source_epoch
        return 0 < profile.protocol_version == change.protocol_version and node_id not in state.banned

    return list(filter(is_ready, state.registry))


def explain_missing_founders(state: ChainState, upgrade: Upgrade) -> str | None:
    """The ready nodes found the successor. Return why those without misses could not finalize its first block."""
    founders = list_ready_nodes(state, upgrade)
    for item in state.pending_steering:  # The successor starts from the adopted weights.
        if isinstance(item.change, AdoptWeights):
            if state.epoch < state.controls.adoption_epoch or operator.lt(*count_ready_nodes(state, item.change)):
                return f"enough nodes are ready for the adoption of epoch {item.change.source_epoch}"
            if condition := explain_missing_weights(state, founders, item.change.source_epoch):
                return condition
    return _explain_absent_founders(state, founders, founders)


def explain_missing_weights(state: ChainState, founders: Sequence[int], source_epoch: int) -> str | None:
    """Return why the `founders` that hold the weights of `source_epoch` could not start a successor from them."""
    prepared = [node_id for node_id in founders if state.accounts[node_id].profile.prepared_epoch == source_epoch]
    condition = _explain_absent_founders(state, founders, prepared)
    return condition and f"{condition}, counting only those with the adopted weights of epoch {source_epoch}"


def _explain_absent_founders(state: ChainState, founders: Sequence[int], candidates: Sequence[int]) -> str | None:
    present = [node_id for node_id in candidates if node_id not in state.missed_heartbeats]
    if not any(is_public(state.accounts[node_id].profile.reachability) for node_id in present):
        return "a public node is ready and online"
    if len(present) < (quorum := compute_quorum(len(founders))):
        return f"{quorum} of the {len(founders)} ready nodes are online; {len(present)} are"
    return None


def count_ready_nodes(state: ChainState, change: Upgrade | AdoptWeights) -> tuple[int, int]:
    """Return how many registered nodes are ready for `change`, and how many must be."""
    ready_count, node_count = len(list_ready_nodes(state, change)), len(state.registry)
    if node_count <= MIN_REGISTRY_SIZE and max(state.missed_heartbeats.values(), default=0) >= EVICTION_MISS_COUNT:
        return ready_count, compute_quorum(node_count)  # A larger registry would evict the stopped node.
    if isinstance(change, Upgrade):  # A banned node is never ready, and a small registry keeps it.
        node_count = max(1, sum(node_id not in state.banned for node_id in state.registry))
    return ready_count, -(-READY_PERCENT * node_count // 100)


def list_prepared_epochs(state: ChainState) -> list[int]:
    """Return the epochs that more registered nodes declare as stored than an adoption tolerates false declarations."""
    counts = Counter(state.accounts[node_id].profile.prepared_epoch for node_id in state.registry)
    return [epoch for epoch, count in counts.items() if 100 * count > (100 - READY_PERCENT) * len(state.registry)]


def is_due(state: ChainState, steering: Steering) -> bool:
    """Return whether the block after `state` activates `steering`. Training changes only in unassigned epochs."""
    change = steering.change
    if isinstance(change, Upgrade | AdoptWeights) and operator.lt(*count_ready_nodes(state, change)):
        return False
    if isinstance(change, Upgrade) and explain_missing_founders(state, change):
        return False
    is_training = isinstance(change, ChangeTraining | AdoptWeights)
    return steering.epoch <= (state.assignments[-1].epoch if is_training else state.epoch) + 1


def apply_upgrade(state: ChainState) -> ChainState:
    """End the run for the due `state.upgrade`, or assign no task until the audits end. A successor cannot run them."""
    if state.audits.pending:
        *earlier, latest = state.assignments
        return replace(state, upgrade=None, assignments=(*earlier, replace(latest, awaits_upgrade=True)))
    pending = tuple(item for item in state.pending_steering if not isinstance(item.change, Upgrade))
    return replace(state, is_finished=True, pending_steering=pending)


def rotate_keys(current: Authority, change: Authority) -> Authority:
    """The admission key of a scheduled `change` may have been retired since. The current one then stays."""
    if change.admission_key in (current.admission_key, *current.retired_keys):
        return replace(change, admission_key=current.admission_key, retired_keys=current.retired_keys)
    return replace(change, retired_keys=(*current.retired_keys, current.admission_key))


def has_same_signers(first: Authority, second: Authority) -> bool:
    return (set(first.steering_keys), first.threshold) == (set(second.steering_keys), second.threshold)


def has_training_ended(state: ChainState) -> bool:
    """Return whether the weights are final after the block of `state.assignments[0]`, whose operations are applied."""
    controls, (current, *later) = state.controls, state.assignments
    if not controls.final_epoch or any(assignment.has_task for assignment in later):
        return False
    awaits_adoption = controls.adoption_epoch > current.epoch or any(
        isinstance(item.change, AdoptWeights) and item.epoch <= state.assignments[-1].epoch + 1
        for item in state.pending_steering
    )
    has_tasks_left = current.training_epoch + current.has_task <= controls.final_epoch
    return not (has_tasks_left or controls.is_paused or awaits_adoption)


def has_final_weights(state: ChainState) -> bool:
    """Return whether the block of the last task is final too."""
    return has_training_ended(state) and not state.assignments[0].has_task


def find_upcoming_adoption(state: ChainState) -> AdoptWeights | None:
    if state.epoch < state.controls.adoption_epoch:
        return state.controls.adoption
    return next((item.change for item in state.pending_steering if isinstance(item.change, AdoptWeights)), None)


def compute_retention_end(source_epoch: int) -> int:
    """Return the first epoch at which `source_epoch` is no restore point. Their number grows logarithmically."""
    return source_epoch + RESTORE_POINT_DENSITY * (source_epoch & -source_epoch)


def add_restore_point(state: ChainState, block: Block) -> tuple[tuple[int, bytes], ...]:
    kept = (point for point in state.restore_points if block.epoch < compute_retention_end(point[0]))
    return *kept, (block.epoch, block.weights_root)


def change_controls(controls: TrainingControls, change: ChangeTraining) -> TrainingControls:
    if change.task_seconds and controls.task_seconds:  # Their ratio is the speed of a node that has declared none.
        sequence_count = round(controls.sequence_count * change.task_seconds / controls.task_seconds)
        controls = replace(controls, sequence_count=min(max(1, sequence_count), MAX_TASK_SIZE))
    is_sized = change.sequence_count or change.task_seconds
    controls = replace(controls, task_seconds=0.0, max_task_seconds=0.0) if is_sized else controls
    return replace(controls, **{name: value for name, value in asdict(change).items() if value is not None})
