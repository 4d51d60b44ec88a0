"""Behaviors that omit messages. They keep sending heartbeats, so that they are not evicted."""

from collections.abc import Sequence

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.consensus.hotstuff import VOTE_KINDS
from loom_mesh.network.chunks import Chunk
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import (
    Acknowledgement,
    Contribution,
    Message,
    PollReply,
    Proposal,
)
from loom_mesh.testbed.adversaries.behavior import Behavior, find_attested_digest


class Withholding(Behavior):
    withheld_kinds: tuple[Kind, ...] = ()
    withheld_types: tuple[type, ...] = ()

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        kind = message.topic.kind if isinstance(message, Contribution | Certificate) else None
        kind = Kind.ATTEST if find_attested_digest(message) else kind
        return [] if kind in self.withheld_kinds or isinstance(message, self.withheld_types) else [message]


class WithholdAttestations(Withholding):
    """Neither signs, aggregates nor forwards attestations."""

    withheld_kinds = (Kind.ATTEST,)


class WithholdVotes(Withholding):
    """Neither signs, aggregates nor forwards consensus votes."""

    withheld_kinds = VOTE_KINDS
    is_abstaining = True


class WithholdData(Withholding):
    """Offers slices but never delivers them, and serves no node that is behind."""

    withheld_types = (Chunk, PollReply)


class WithholdBeacon(Withholding):
    """Sends no proposal, and thus no beacon value."""

    withheld_types = (Proposal,)


class WithholdEverything(Withholding):
    """Withholds attestations, votes, credit claims, proposals and data."""

    withheld_kinds = (Kind.ATTEST, *VOTE_KINDS)
    withheld_types = (Proposal, *WithholdData.withheld_types)
    is_abstaining = True


class AttestSelectively(Behavior):
    """Supports only the half of the valid updates that the colluders prefer."""

    def rewrite_outbound(self, peer: Peer, message: Message) -> Sequence[Message | bytes]:
        if found := find_attested_digest(message):
            return [message] * self.draw_shared_integer(2, found)
        return [message]


class DeclareFastLink(WithholdEverything):
    """Declares a fast public link, so that the schedule relies on it, and then withholds everything."""

    declared_uplink_factor = 100

    def handle_tick(self) -> None:
        rate = self.declared_uplink_factor * self.context.plan.uplink_bytes_per_second
        self.core.membership.update_profile(uplink_bytes_per_second=min(int(rate), 2**31 - 1))


class HoardRoles(WithholdVotes):
    """Declares a fast link and sends heartbeats, so that it stays eligible as an aggregator and as a standby.

    It acknowledges every honest contribution, so that the sender tries no further aggregator, and then drops it.
    """

    declared_uplink_factor = DeclareFastLink.declared_uplink_factor

    def accept_inbound(self, peer: Peer, message: Message) -> bool:
        if not isinstance(message, Contribution) or self.is_colluder(peer):
            return True
        if message.topic.kind in VOTE_KINDS:
            signer_count = len(self.context.state.registry)
            self.context.send_to_peer(peer, Acknowledgement(message.topic, message.level, message.index, signer_count))
        return False
