"""What the divergence alarm compares with. A node cannot evaluate the checkpoints that it has missed, so it asks peers.

Their reports are unverifiable, and only raise this node's alarm. See journal/bugs/divergence-before-first-start.md.
"""

import math
import random
import statistics

import msgspec
from msgspec.structs import replace

from loom_mesh.network.budget import TrafficAccount
from loom_mesh.network.interface import Peer
from loom_mesh.network.messages import LossQuery, LossReport
from loom_mesh.overlay.effects import Outbox
from loom_mesh.overlay.local_state import LocalState
from loom_mesh.storage.archive import Archive

BASELINE_KEY = "loss_baseline"
REPORT_COUNT = 11  # If a tenth of the members lie, they are a majority with probability 3e-4.
QUERIES_PER_ROUND = 2
MAX_QUERIED_PEER_COUNT = 32
QUERIES_PER_PEER = 3


class LossBaseline(msgspec.Struct, frozen=True):
    """It is stored, so that a restart does not end an alarm."""

    first_epoch: int
    lowest_loss: float  # Of this node's own evaluations.
    adoption_epoch: int  # Adopted weights may have a higher loss, so they start a new baseline.
    lowest_epoch: int = 0  # That of `lowest_loss`.
    peer_reports: tuple[LossReport, ...] = ()  # Of the latest survey that had an answer.
    is_complete: bool = False  # This node has either missed no epoch, or surveyed its peers.

    def combine_losses(self, last_epoch: float = math.inf) -> LossReport:
        """Return the lowest loss up to `last_epoch`. Only the median of the peers counts."""

        def get_loss(report: LossReport) -> float:
            return report.lowest_loss if report.lowest_epoch <= last_epoch else math.inf

        own = LossReport(self.first_epoch, self.lowest_loss, self.adoption_epoch, self.lowest_epoch)
        reports = sorted(self.peer_reports or [own], key=get_loss)
        lowest = min(own, reports[len(reports) // 2], key=get_loss)
        first_epoch = min(self.first_epoch, statistics.median_high(item.first_epoch for item in reports))
        return replace(lowest, first_epoch=first_epoch, lowest_loss=get_loss(lowest))

    def add_loss(self, epoch: int, loss: float) -> "LossBaseline":
        loss, lowest_epoch = min((loss, epoch), (self.lowest_loss, self.lowest_epoch))
        return replace(self, first_epoch=min(epoch, self.first_epoch), lowest_loss=loss, lowest_epoch=lowest_epoch)

    def add_reports(self, reports: list[LossReport]) -> "LossBaseline":
        comparable = tuple(item for item in reports if item.adoption_epoch == self.adoption_epoch)
        return replace(self, peer_reports=comparable or self.peer_reports, is_complete=True)


def read_baseline(archive: Archive) -> LossBaseline | None:
    """A successor run starts with the lowest loss of its predecessor."""
    predecessor = archive.rules.genesis.predecessor
    inherited = LossBaseline(0, predecessor.lowest_loss, 0) if predecessor and predecessor.lowest_loss else None
    return archive.read_value(BASELINE_KEY, LossBaseline) or inherited


class LossSurvey:
    """Asks random members for their baselines, and answers them with the stored one."""

    def __init__(self, outbox: Outbox, archive: Archive) -> None:
        self._outbox, self._archive = outbox, archive
        self._queue: list[Peer] | None = None  # The remaining queries. None between surveys.
        self._reports: dict[bytes, LossReport | None] = {}  # By the transport key of each queried peer.
        self._answer_times: dict[bytes, float] = {}

    def continue_survey(self, local: LocalState) -> list[LossReport] | None:
        """Send the next queries, or return the reports once the survey has ended. The next call starts another."""
        if self._queue is None:
            others = [local.get_peer(node_id) for node_id in local.state.registry if node_id != local.node_id]
            generator = random.Random(local.key.transport_secret + repr(self._outbox.time()).encode())
            self._queue = generator.sample(others, min(len(others), MAX_QUERIED_PEER_COUNT)) * QUERIES_PER_PEER
        reports = list(filter(None, self._reports.values()))
        self._queue = [peer for peer in self._queue if not self._reports.get(peer.transport_key)]
        if len(reports) >= REPORT_COUNT or not self._queue:
            self._queue, self._reports = None, {}
            return reports
        for peer in dict.fromkeys(self._queue[:QUERIES_PER_ROUND]):
            self._queue.remove(peer)
            self._reports[peer.transport_key] = None
            self._outbox.send_to_peer(peer, LossQuery(), TrafficAccount.POLLING)
        return None

    def handle_message(self, peer: Peer, message: LossQuery | LossReport, epoch_seconds: float) -> None:
        """`peer` is admitted."""
        key, now = peer.transport_key, self._outbox.time()
        if isinstance(message, LossReport):
            if key in self._reports:
                self._reports[key] = message
        elif now - self._answer_times.get(key, -math.inf) > epoch_seconds:
            self._answer_times = {item: time for item, time in self._answer_times.items() if now - time < epoch_seconds}
            self._answer_times[key] = now
            if (baseline := read_baseline(self._archive)) and baseline.is_complete:
                self._outbox.send_to_peer(peer, baseline.combine_losses(), TrafficAccount.POLLING)
