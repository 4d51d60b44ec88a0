"""Shows the target of a skip to other peers than its source. Their fork detectors reply.

A disputed skip fails, so the ledger tries a shorter one, and at last follows entries, each of which needs a quorum.
A false dispute thus costs only time.
"""

import functools
import random
from collections.abc import Sequence

from loom_mesh.chain.records import Certificate
from loom_mesh.chain.state import ChainState
from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import ChainComparison
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.overlay.timers import Timers
from loom_mesh.sync.catch_up.state_sync import CompareCertificate
from loom_mesh.sync.peers import MAX_RESPONSIVE_PEERS, insert_bounded

PEER_COUNT = 6
PEERS_PER_DISPUTE = 3
ATTEMPT_COUNT = 2
RETRY_HOPS = 4
MIN_RETRY_SECONDS = 0.5


class SkipComparison:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox, self._timers = outbox, Timers(outbox)
        self._responsive_keys: dict[bytes, None] = {}
        self._request: CompareCertificate | None = None
        self._peers: Sequence[Peer] = ()
        self._agreements: dict[Peer, bool] = {}

    def record_response(self, transport_key: bytes) -> None:
        insert_bounded(self._responsive_keys, transport_key, None, MAX_RESPONSIVE_PEERS)

    def start(self, local: LocalState, trusted: ChainState, contacts: list[bytes], request: CompareCertificate) -> None:
        """Peers that have answered a poll come first, since those of `trusted` may all have left."""
        generator = random.Random(local.key.transport_secret + request.certificate.digest)
        groups = list(self._responsive_keys), contacts[:PEER_COUNT], list(trusted.peer_table.public_node_keys)
        keys = dict.fromkeys(key for group in groups for key in generator.sample(group, len(group)))
        self._peers = [Peer(key) for key in keys if key not in (request.source, local.key.transport_key)][:PEER_COUNT]
        self._request, self._agreements = request, {}
        self._timers.cancel("retry")
        retry_seconds = max(MIN_RETRY_SECONDS, RETRY_HOPS * local.timing.hop_seconds)
        self._send_certificate(request.certificate, retry_seconds, ATTEMPT_COUNT if self._peers else 0)

    def handle_reply(self, peer: Peer, certificate: Certificate) -> None:
        if self._request and peer in self._peers:
            own = self._request.certificate
            if certificate.topic.epoch in (own.topic.epoch, own.topic.epoch + 1) and certificate.digest != own.digest:
                self._agreements[peer] = certificate.topic.epoch > own.topic.epoch
            agreement_count = sum(self._agreements.values())
            if PEERS_PER_DISPUTE * (len(self._peers) - agreement_count) < len(self._peers):
                self._finish(is_accepted=True)
            elif PEERS_PER_DISPUTE * (len(self._agreements) - agreement_count) >= len(self._peers):
                self._outbox.record_event("skip_disputed", epoch=own.topic.epoch, hash=own.digest.hex())
                self._finish(is_accepted=False)

    def _send_certificate(self, certificate: Certificate, retry_seconds: float, remaining_count: int) -> None:
        if not remaining_count:
            self._finish(is_accepted=True)
            return
        # A peer that agrees continues this bisection with the next epoch's certificate, and any other returns its own.
        message = ChainComparison(certificate, certificate.topic.epoch - 1, certificate.topic.epoch + 1)
        for peer in (peer for peer in self._peers if peer not in self._agreements):
            self._outbox.send_to_peer(peer, message, TrafficAccount.POLLING)
        retry = functools.partial(self._send_certificate, certificate, retry_seconds, remaining_count - 1)
        self._timers.schedule("retry", retry_seconds, retry)

    def _finish(self, is_accepted: bool) -> None:
        request, self._request = self._request, None
        self._timers.cancel("retry")
        if request:
            request.on_compared(is_accepted)
