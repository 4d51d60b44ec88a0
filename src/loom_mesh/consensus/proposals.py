"""The blocks that the leaders of one epoch have offered, by view."""

import msgspec
from msgspec.structs import replace

from loom_mesh.chain.records import Block, hash_block
from loom_mesh.chain.state import ChainState
from loom_mesh.chain.thresholds import has_leader
from loom_mesh.consensus.vote_log import VoteLog
from loom_mesh.network.messages import BlockTemplate, Proposal
from loom_mesh.overlay.bodies import compute_max_inline_bytes, count_inline_bytes
from loom_mesh.overlay.broadcast import get_signed_content
from loom_mesh.overlay.effects import IgnoreSender, Outbox
from loom_mesh.overlay.local_state import LocalState


def verify_proposal(outbox: Outbox, local: LocalState, sender: int, proposal: Proposal | BlockTemplate) -> bool:
    """Check the outline's size and the leader's signature, for an epoch that `local.state` assigns."""
    topic, digest = get_signed_content(proposal)
    leader = local.state.get_assignment(topic.epoch).get_leader(topic.index)
    is_valid = len(msgspec.msgpack.encode(proposal.outline)) <= local.plan.body_bytes
    is_valid &= count_inline_bytes(proposal.outline) <= compute_max_inline_bytes(local, topic.epoch)
    is_valid = is_valid and local.verifier.verify_vote([leader], topic, digest, proposal.signature)
    if not is_valid:
        outbox.emit(IgnoreSender(sender))
    return is_valid


def expand_proposal(proposal: Proposal, parent: ChainState) -> Block:
    """Return the proposed block with the fields that every voter knows already."""
    block = proposal.block
    if block.parent_hash:
        return block
    return replace(block, parent_hash=parent.block_hash, state_root=parent.state_root, history_root=parent.history_root)


class ProposalTable:
    def __init__(self, parent: ChainState) -> None:
        self._parent = parent
        self.by_view: dict[int, Proposal] = {}
        self.rejected_views: set[int] = set()
        self.equivocated_views: set[int] = set()
        self.template: BlockTemplate | None = None
        self.derived_block: Block | None = None  # That of `template`.
        # With two rounds of merges, an honest leader signs it by the parent's block. A proposal in its place would race
        # that of the second leader, and gets votes only if the delta is incomplete.
        assignment = parent.assignments[0]
        self.is_template_due = assignment.has_task and assignment.era.exchange.topology.round_count > 1

    def find_proposal(self, view: int) -> Proposal | None:
        return None if view in self.rejected_views else self.by_view.get(view)

    def find_block(self, view: int) -> Block | None:
        if view in self.equivocated_views or (view == 0 and self.is_template_due):
            return None
        if view == 0 and self.derived_block:
            return self.derived_block
        return expand_proposal(proposal, self._parent) if (proposal := self.find_proposal(view)) else None

    def is_first_view_split(self) -> bool:
        """Return whether the leader's proposal omits a part that has arrived. Each node votes for its earlier block."""
        proposal = self.by_view.get(0)
        return proposal is not None and self.derived_block not in (None, expand_proposal(proposal, self._parent))

    def find_active_view(self, log: VoteLog, open_view: int) -> int | None:
        """Return the latest view up to `open_view` with a block for which `log` permits a vote."""
        for view in range(open_view, log.view - 1, -1):
            block = self.find_block(view)
            if (block and log.permits_block(hash_block(block))) or view == log.lock_view or not has_leader(view):
                return view
        return None
