"""Routes a message to the consensus instance or session of its epoch, and defers one that is ahead of the tip."""

from collections.abc import Mapping
from typing import Protocol

from loom_mesh.chain.records import Certificate, Kind, Topic
from loom_mesh.consensus.hotstuff import VOTE_KINDS, Consensus
from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.epoch_session import EpochSession
from loom_mesh.network.messages import (
    Announcement,
    Contribution,
    ContributionRequest,
    FloodRequest,
    Proposal,
)

MAX_EARLY_MESSAGES_PER_PEER = 16

EpochMessage = Certificate | Contribution | ContributionRequest | Proposal | Announcement | FloodRequest


class RouterHost(Protocol):
    def get_consensus(self) -> Consensus | None: ...

    def handle_early_message(self, sender: int, lead: int) -> None:
        """A message from `sender` needs `lead` more finalized epochs."""


class EpochRouter:
    def __init__(self, context: NodeContext, sessions: Mapping[int, EpochSession], host: RouterHost) -> None:
        self._context, self._sessions, self._host = context, sessions, host
        self._early_messages: dict[int, list[EpochMessage]] = {}
        self.is_replaying = False

    def clear_early_messages(self) -> None:
        self._early_messages.clear()

    def replay_early_messages(self) -> None:
        """Call when the tip has advanced."""
        consensus, session = self._host.get_consensus(), self._sessions.get(self._context.state.epoch + 1)
        if consensus and session and session.early_proposal:
            consensus.handle_proposal(session.early_proposal, is_forwarded=True)
        early_messages, self._early_messages = self._early_messages, {}
        self.is_replaying = True
        for sender, messages in early_messages.items():
            for message in messages:
                self.route_message(sender, message)
        self.is_replaying = False

    def route_message(self, sender: int, message: EpochMessage) -> None:
        match message:
            case Proposal():
                epoch, is_consensus = message.block.epoch, True
            case _:
                epoch, is_consensus = message.topic.epoch, message.topic.kind in (Kind.PROPOSE, *VOTE_KINDS)
        lead = epoch - self._context.state.epoch - (1 if is_consensus else self._context.config.pipeline_depth)
        if lead == 1 and isinstance(message, Proposal) and message.view == 0 and epoch in self._sessions:
            self._sessions[epoch].relay_early_proposal(message)
            return
        if (
            isinstance(message, Announcement | FloodRequest)
            and epoch in self._sessions
            and (lead <= 0 or message.topic == Topic(Kind.PROPOSE, epoch))
        ):
            self._sessions[epoch].flood.handle_message(sender, message)
            return
        if lead > 0:
            self._defer_message(sender, message, lead)
            return
        consensus = self._host.get_consensus() if is_consensus and lead == 0 else None
        session = None if is_consensus else self._sessions.get(epoch)
        match message:
            case Proposal() if consensus:
                consensus.handle_proposal(message)
            case Contribution() if handler := consensus or session:
                handler.handle_contribution(sender, message)
            case ContributionRequest() if handler := consensus or session:
                if aggregation := handler.find_aggregation(message.topic):
                    aggregation.handle_request(sender, message)
            case Certificate() if consensus:
                consensus.handle_certificate(message)

    def _defer_message(self, sender: int, message: EpochMessage, lead: int) -> None:
        """Keep a message that needs `lead` more finalized epochs."""
        messages = self._early_messages.setdefault(sender, [])
        if lead <= 2 and len(messages) < MAX_EARLY_MESSAGES_PER_PEER:
            messages.append(message)
        self._host.handle_early_message(sender, lead)
