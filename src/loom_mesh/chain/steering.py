"""Signed, numbered changes by the holders of the steering keys. None alters a checkpoint, a threshold or credit."""

from msgspec.structs import asdict, replace

from loom_mesh.chain.config import RunConfig
from loom_mesh.chain.records import ChangeTraining, Steering, Upgrade
from loom_mesh.chain.state import ChainState, TrainingControls
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.crypto.hashing import hash_values
from loom_mesh.crypto.signatures import SignatureScheme

MAX_PENDING_COUNT = 16
UPGRADE_READY_PERCENT = 85
MAX_TASK_SIZE_RATIO = 8  # Between a task size that follows the members' speeds and that of the genesis.
TASK_SIZE_TOLERANCE = 0.15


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
    if len(signatures) < authority.threshold:
        return f"it has {len(signatures)} signatures, but threshold={authority.threshold}"
    message, keys = build_steering_message(run_id, steering), authority.steering_keys
    for index, signature in signatures.items():
        if index >= len(keys) or not scheme.verify_signature([keys[index]], message, signature):
            return f"the signature of steering key {index} is invalid for this run"
    return None


def schedule_change(state: ChainState, steering: Steering) -> ChainState:
    """An upgrade replaces one that is still waiting."""
    is_upgrade = isinstance(steering.change, Upgrade)
    pending = [item for item in state.pending_steering if not (is_upgrade and isinstance(item.change, Upgrade))]
    return replace(state, steering_count=steering.number, pending_steering=(*pending, replace(steering, signatures=())))


def count_ready_nodes(state: ChainState, upgrade: Upgrade) -> int:
    return sum(state.accounts[node].profile.protocol_version >= upgrade.protocol_version for node in state.registry)


def is_due(state: ChainState, steering: Steering) -> bool:
    """Return whether the block after `state` activates `steering`. Training changes only in unassigned epochs."""
    change = steering.change
    if isinstance(change, Upgrade) and 100 * count_ready_nodes(state, change) < UPGRADE_READY_PERCENT * len(
        state.registry
    ):
        return False
    return steering.epoch <= (state.assignments[-1].epoch if isinstance(change, ChangeTraining) else state.epoch) + 1


def change_controls(controls: TrainingControls, change: ChangeTraining) -> TrainingControls:
    controls = replace(controls, task_seconds=0.0) if change.sequence_count else controls
    return replace(controls, **{name: value for name, value in asdict(change).items() if value is not None})


def adapt_task_size(state: ChainState, config: RunConfig) -> TrainingControls:
    """Size the task for the lower quartile of a quorum's declared speeds, which hostile nodes cannot fill."""
    controls, initial_count = state.controls, config.training.get_sequence_count()
    node_ids = state.registry if controls.task_seconds else ()
    speeds = sorted(filter(None, (state.accounts[node_id].profile.tokens_per_second for node_id in node_ids)))
    if len(speeds) < compute_quorum(len(state.registry)):
        return controls
    count = int(speeds[len(speeds) // 4] * controls.task_seconds) // config.model.sequence_length
    count = min(max(count, initial_count // MAX_TASK_SIZE_RATIO, 1), initial_count * MAX_TASK_SIZE_RATIO)
    is_close = abs(count - controls.sequence_count) <= TASK_SIZE_TOLERANCE * controls.sequence_count
    return controls if is_close else replace(controls, sequence_count=count)
