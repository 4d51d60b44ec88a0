"""What consensus asks of the node. It knows nothing of deltas, bodies or storage."""

from collections.abc import Callable
from dataclasses import dataclass

from loom_mesh.chain.records import Block, Certificate, Operation
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.network.messages import BlockTemplate
from loom_mesh.overlay.effects import Effect
from loom_mesh.overlay.timing import PhaseSeconds


class BlockEffect(Effect):
    """Concerns a block of the epoch after the tip."""


@dataclass(frozen=True)
class AddBlock(BlockEffect):
    block: Block


@dataclass(frozen=True)
class ApplyHeldDelta(BlockEffect):
    """Compute the checkpoint that an honest leader is about to propose."""

    on_applied: Callable[[], None]


@dataclass(frozen=True)
class DeriveBlock(Effect):
    """Build the block of `template` once its body and the complete delta have arrived."""

    template: BlockTemplate
    on_derived: Callable[[Block], None]


@dataclass(frozen=True)
class BuildBlock(BlockEffect):
    view: int  # A view without a leader gives the default block.
    is_empty: bool  # Such a block has no delta.
    on_built: Callable[[Block], None]


@dataclass(frozen=True)
class CheckBlock(BlockEffect):
    """`on_checked` receives the block once its data is verified and synced, or None if it is invalid."""

    block: Block
    on_checked: Callable[[Block | None], None]


@dataclass(frozen=True)
class FetchBlock(BlockEffect):
    """As `CheckBlock`, for a block whose attestations a quorum has verified."""

    certificate: Certificate
    on_fetched: Callable[[Block | None], None]


@dataclass(frozen=True)
class WriteVoteLog(Effect):
    log: VoteLog
    on_synced: Callable[[], None]


@dataclass(frozen=True)
class SubmitOperation(Effect):
    operation: Operation


@dataclass(frozen=True)
class ViewEntered(Effect):
    view: int


@dataclass(frozen=True)
class BlockLocked(Effect):
    """A block of `epoch` has a prepare or a commit certificate. This node may still lack its data."""

    epoch: int


@dataclass(frozen=True)
class BlockCommitted(Effect):
    certificate: Certificate
    is_live: bool  # False if the certificate arrived before this node had finalized its parent.
    phase_seconds: PhaseSeconds | None  # None unless view 0 succeeded.


@dataclass(frozen=True)
class PeerAhead(Effect):
    """`node_id` seems to have finalized an epoch that this node has not."""

    node_id: int
