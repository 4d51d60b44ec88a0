"""The timeouts of over a third of the registry. One is honest, so they prove that a round has expired."""

from msgspec.structs import replace

from loom_mesh.chain.bitmaps import decode_mask, has_member
from loom_mesh.chain.records import Aggregate, Certificate, Kind, Topic
from loom_mesh.chain.signing import Verifier
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.consensus.voter import Voter

PARTIAL_TIMEOUT_GROUP = 1  # In the topic of a timeout certificate without a quorum.


class PartialTimeout:
    def __init__(self, voter: Voter, registry: tuple[int, ...]) -> None:
        self._voter, self._registry = voter, registry
        self._threshold = len(registry) - compute_quorum(len(registry)) + 1
        self.certificate: Certificate | None = None  # It may be of an earlier round.

    def get_topic(self) -> Topic:
        return Topic(Kind.TIMEOUT, self._voter.log.epoch, self._voter.log.last_view, PARTIAL_TIMEOUT_GROUP)

    def is_held(self) -> bool:
        return self.certificate is not None and self.certificate.topic == self.get_topic()

    def find_certificate(self, node_id: int) -> Certificate | None:
        """Return the evidence that this round has expired, unless `node_id` has signed it."""
        certificate = self.certificate if self.is_held() else None
        return (
            None if certificate and has_member(certificate.aggregate.signers, self._registry, node_id) else certificate
        )

    def build_certificate(self, aggregate: Aggregate | None) -> Certificate | None:
        """Return None if this round has one already, or if `aggregate` has too few signers."""
        if aggregate is None or self.is_held() or decode_mask(aggregate.signers).bit_count() < self._threshold:
            return None
        return Certificate(self.get_topic(), b"", aggregate)

    def verify_certificate(self, verifier: Verifier, certificate: Certificate) -> bool:
        signed = replace(certificate, topic=replace(certificate.topic, group=0))
        return verifier.verify_certificate(signed, self._registry, self._threshold)
