"""Connects the poller to the components that prompt its polls, or that act on the epochs which peers claim."""

from loom_mesh.consensus.effects import PeerAhead
from loom_mesh.network.interface import Peer
from loom_mesh.node.registrar import Registrar
from loom_mesh.node.services import Services
from loom_mesh.node.signing_guard import SigningGuard
from loom_mesh.sync.catch_up.state_sync import CompareCertificate
from loom_mesh.sync.recency.effects import EpochClaimed, IntroductionDue


def subscribe_recency_effects(services: Services, signing: SigningGuard, registrar: Registrar) -> None:
    def handle_claim(claim: EpochClaimed) -> None:
        key, peer = claim.transport_key, Peer(claim.transport_key)
        services.tickets.handle_claim(peer, claim.epoch, services.ledger.state)
        services.skip_comparison.record_response(key)
        services.sync.handle_claim(key, claim.epoch)
        signing.handle_claim(peer, claim.epoch)
        services.forks.handle_claim(peer, claim.epoch, services.local.timing.epoch_seconds)
        registrar.submit_catch_up_presence()

    def compare_certificate(request: CompareCertificate) -> None:
        contacts = services.transport.list_contacts()
        services.skip_comparison.start(services.local, services.ledger.state, contacts, request)

    def schedule_poll(effect: PeerAhead) -> None:
        services.poller.schedule_poll(services.local.get_peer(effect.node_id))

    def send_introduction(effect: IntroductionDue) -> None:
        if services.settings.ticket:  # Every ledger names the founders.
            services.transport.send_introduction(effect.transport_key)

    services.effects.subscribe(EpochClaimed, handle_claim)
    services.effects.subscribe(CompareCertificate, compare_certificate)
    services.effects.subscribe(PeerAhead, schedule_poll)
    services.effects.subscribe(IntroductionDue, send_introduction)
