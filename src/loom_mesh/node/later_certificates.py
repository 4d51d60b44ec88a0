"""Detects that the mesh has finalized another block before this node has applied the previous one."""

from dataclasses import dataclass

from loom_mesh.chain.records import Certificate, Kind
from loom_mesh.chain.thresholds import compute_quorum
from loom_mesh.node.services import Services
from loom_mesh.overlay.effects import Effect


@dataclass(frozen=True)
class EarlyCertificateReceived(Effect):
    """It is for the second epoch after the tip, so only the next tip can verify it."""

    sender: int
    certificate: Certificate


class LaterCertificates:
    """A process that was paused finds several epochs in its socket's buffer, and the first looks on time."""

    def __init__(self, services: Services) -> None:
        self._services = services
        self._certificates: dict[int, Certificate] = {}  # By sender.
        services.effects.subscribe(EarlyCertificateReceived, self._store_certificate)

    def _store_certificate(self, effect: EarlyCertificateReceived) -> None:
        if effect.certificate.topic.kind == Kind.COMMIT and not effect.certificate.topic.group:
            self._certificates[effect.sender] = effect.certificate

    def check_successor(self) -> bool:
        """Call once for each new tip. Return whether its successor is final already."""
        certificates, self._certificates, local = self._certificates, {}, self._services.local
        registry = local.state.registry
        return any(
            item.topic.epoch == local.state.epoch + 1
            and local.verifier.verify_certificate(item, registry, compute_quorum(len(registry)))
            for item in certificates.values()
        )
