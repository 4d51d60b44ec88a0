"""Selects the messages of a banned node that are still handled: those that prove open credit after a removal."""

from loom_mesh.chain.credit import list_creditable_epochs
from loom_mesh.chain.open_credit import iterate_owned_tasks
from loom_mesh.chain.records import LateProof
from loom_mesh.chain.state import ChainState
from loom_mesh.network.messages import ChunkMessage, Claim, LateProofReport, OperationPush, Poll, PollReply

# From the ban. A task that the node never ran stays open, and must not grant access for good.
PROOF_WINDOW_EPOCHS = 128


def _has_open_credit(state: ChainState, node_id: int) -> bool:
    return state.is_creditable(state.banned[node_id], 0) and (
        any(list_creditable_epochs(state, period, node_id) for period in state.credit_periods)
        or any(iterate_owned_tasks(state, state.get_key_hash(node_id)))
    )


def _is_needed_for_proof(message: object) -> bool:
    """A prover must follow the chain, which names its open tasks and the next leaders."""
    if isinstance(message, OperationPush):
        return isinstance(message.operation, LateProof)
    return isinstance(message, Poll | PollReply | ChunkMessage | Claim | LateProofReport)


class BannedSenderFilter:
    def __init__(self) -> None:
        self._decisions: dict[int, tuple[int, bool]] = {}  # By node id: an epoch, and whether it has open credit then.

    def is_allowed(self, state: ChainState, node_id: int, message: object) -> bool:
        """`state` bans `node_id`."""
        if not _is_needed_for_proof(message) or state.epoch > state.banned[node_id].epoch + PROOF_WINDOW_EPOCHS:
            return False
        if node_id not in self._decisions or self._decisions[node_id][0] != state.epoch:
            self._decisions[node_id] = state.epoch, _has_open_credit(state, node_id)
        return self._decisions[node_id][1]
