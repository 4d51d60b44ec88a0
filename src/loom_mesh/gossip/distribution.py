"""Moves large items by offer and request, so that each node downloads each item once and controls its own traffic.

A holder offers an item to its next receiver whenever its uplink is about to run idle: first to its primary receivers,
then to those for which it is a backup. A receiver accepts the first offer. Fast links thus take over from slow and
silent ones without any timeout. A transfer that stalls moves to another source.
"""

import copy
import functools
from collections import Counter, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from loom_mesh.gossip.context import NodeContext
from loom_mesh.gossip.timing import Timers
from loom_mesh.network.interface import Priority
from loom_mesh.network.messages import (
    BODY_STAGE,
    Cancellation,
    ItemId,
    Offer,
    Part,
    Request,
    SignedBody,
    TransferMessage,
)

# Transfers stop at these shares of the traffic cap; the rest is reserved for votes.
BULK_CAP_SHARE = 0.78
DOWNLOAD_CAP_SHARE = 0.86  # Higher, so that a node's uploads cannot keep it from completing its own delta.
LATE_BODY_CAP_SHARE = 0.95  # In long epochs, the body follows the delta, which may have used up the other shares.
# For an epoch whose predecessor is not final yet. If this did not shrink with the payload, sources would be busy with
# that epoch and decline the nodes that still need the predecessor.
PREFETCH_CONTROL_SHARE = 0.1
PREFETCH_PAYLOAD_SHARE = 0.6
FRAMING = 1.07
OFFER_LEAD_HOPS = 1.25  # An offer leaves this long before the uplink runs idle.
BACKUP_OFFER_HOPS = 0.2  # Between backup offers. Most are ignored, but a burst would draw several requests at once.
MAX_BACKLOG_HOPS = 3.0  # With a longer queue, a request is declined and the offer repeated later.
CANCELLATION_HOPS = 4
SILENT_SOURCE_DELAY = 0.4  # Share of the nominal epoch duration for which an unanswered request may still be served.
MAX_UNSOLICITED_REQUESTS = 2  # Per item.
MAX_OFFERED_TRANSFERS = 2  # Per item and receiver, which may have cancelled the first and have no other source.
MAX_OFFERS_PER_SOURCE = 3  # Per item.
MAX_REFUSALS_PER_PEER = 4  # Per epoch. Further unsolicited requests that cannot be served get no answer.
MIN_SOURCE_SPEED = 0.4  # Share of the typical uplink below which a source is replaced, and a node makes no offers.
DISTRUST_EPOCHS = 32
MAX_QUICK_REQUESTS = 6
MAX_RETRY_HOPS = 24
HOLDER_SAMPLE_SIZE = 12


@dataclass
class _Upload:
    message: Part | SignedBody
    size: int
    offered: dict[int, Priority] = field(default_factory=dict)
    served: Counter[int] = field(default_factory=Counter)
    preferred: Sequence[int] = ()


@dataclass
class _Download:
    size: int
    accept: Callable[[Part | SignedBody], bool]  # Verifies and consumes the item.
    offers: list[int] = field(default_factory=list)
    offer_counts: Counter[int] = field(default_factory=Counter)
    holders: Sequence[int] = ()  # Nodes to ask at random once offers are overdue.
    request_count: int = 0
    unsolicited_count: int = 0
    recent_sources: deque[int] = field(default_factory=lambda: deque(maxlen=HOLDER_SAMPLE_SIZE))
    source: int | None = None
    start_time: float = 0
    start_progress: int = 0
    last_progress: int = 0


def _count_payload_bytes(message: Part | SignedBody) -> int:
    return sum(map(len, message.slices)) if isinstance(message, Part) else 0


class Distributor:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._timers = Timers(context.clock)
        self._uploads: dict[ItemId, _Upload] = {}
        self._downloads: dict[ItemId, _Download] = {}
        self._pending_offers: list[tuple[int, ItemId, int]] = []  # Rank, item and receiver.
        self._open_offer: tuple[ItemId, int] | None = None
        self._next_offer_time = 0.0
        self._distrusted: dict[int, int] = {}  # Sources that failed to deliver, with the epoch.
        # By item and source: cancelled downloads, and the time until which their bytes may still arrive.
        self._abandoned: dict[tuple[ItemId, int], tuple[float, _Download]] = {}
        self._refusal_counts: Counter[int] = Counter()
        self._epoch_start_bytes = 0
        self._last_source: int | None = None  # It probably holds the other parts too, and has allowance left.
        self.payload_bytes = 0

    def hold_item(self, message: Part | SignedBody, size: int) -> None:
        self._uploads.setdefault(message.item, _Upload(message, size))
        self.cancel_download(message.item)

    def offer_urgently(self, item: ItemId, receivers: Sequence[int]) -> None:
        self._uploads[item].offered.update(dict.fromkeys(receivers, Priority.URGENT))
        self._context.send_message(receivers, Offer(item))

    def prefer_receivers(self, item: ItemId, receivers: Sequence[int]) -> None:
        """The first request from `receivers` is served before queued transfers, since they pass the item on."""
        self._uploads[item].preferred = receivers

    def queue_offers(self, item: ItemId, receivers_by_rank: Sequence[Sequence[int]]) -> None:
        context = self._context
        if context.transport.uplink_bytes_per_second < MIN_SOURCE_SPEED * context.plan.uplink_bytes_per_second:
            return
        is_reachable = context.is_reachable(context.node_id)
        self._pending_offers += [
            (rank, item, receiver)
            for rank, receivers in enumerate(receivers_by_rank)
            for receiver in receivers
            if is_reachable or context.is_reachable(receiver)
        ]
        self._pending_offers.sort(key=lambda offer: (offer[1].epoch, offer[1].stage, offer[0]))
        self._timers.schedule("offer", 0, self._send_offers)

    def expect_item(self, item: ItemId, size: int, accept: Callable[[Part | SignedBody], bool]) -> None:
        self._downloads[item] = _Download(size, accept)

    def pursue_item(self, item: ItemId, holders: Sequence[int]) -> None:
        """Stop waiting for an offer of an expected item, and ask the reachable nodes `holders` for it."""
        download = self._downloads.get(item)
        if download and len(holders) > len(download.holders) and any(node != self._context.node_id for node in holders):
            download.holders = holders
            self._request_item(item)

    def reset_pursuit(self, item: ItemId) -> None:
        """Forget the backoff of requests that were sent before `item` existed."""
        if download := self._downloads.get(item):
            download.holders, download.unsolicited_count = (), 0

    def can_replace_downloads(self, items: Sequence[ItemId]) -> bool:
        """Return whether none of `items` is under way, and the traffic window has room for the missing ones."""
        downloads = [self._downloads[item] for item in items if item in self._downloads]
        used = self._context.transport.get_window_bytes() + FRAMING * sum(download.size for download in downloads)
        has_room = not downloads or used <= BULK_CAP_SHARE * self._context.plan.traffic_cap_bytes
        return has_room and not any(map(self._get_progress, downloads))

    def count_inbound_bytes(self) -> int:
        """Return the bytes that have not arrived yet, and were requested or belong to the next epoch to finalize."""
        return self._count_abandoned_bytes() + sum(
            max(0, download.size - self._get_progress(download))
            for item, download in self._downloads.items()
            if download.source is not None or item.epoch <= self._context.state.epoch + 1
        )

    def cancel_download(self, item: ItemId) -> None:
        download = self._downloads.pop(item, None)
        self._timers.cancel(item)
        if download:
            self._abandon_transfer(item, download)

    def handle_finalization(self, epoch: int) -> None:
        """Drop what is obsolete, and resume what waited for the new traffic window.

        A third of the nodes may still lack the delta and body of `epoch`, so those stay on offer for one more epoch.
        """
        last_stage = len(self._context.plan.fan_ins)
        self._refusal_counts.clear()
        self._epoch_start_bytes = self._context.count_traffic_bytes()
        for item in [item for item in self._uploads if (item.epoch, item.stage) < (epoch, last_stage)]:
            for receiver in self._uploads.pop(item).served:
                self._context.transport.cancel_messages((item, receiver))
        self._pending_offers = [offer for offer in self._pending_offers if offer[1] in self._uploads]
        self._distrusted = {node: start for node, start in self._distrusted.items() if epoch - start < DISTRUST_EPOCHS}
        for item in [item for item in self._downloads if item.epoch <= epoch]:
            self.cancel_download(item)
        for item, download in self._downloads.items():
            if download.offers:
                self._request_item(item)
        self._send_offers()

    def handle_message(self, sender: int, message: TransferMessage) -> None:
        item = message.item
        download = self._downloads.get(item)
        match message:
            case Offer() if download and sender not in download.offers and sender != download.source:
                download.offer_counts[sender] += 1
                if download.offer_counts[sender] > MAX_OFFERS_PER_SOURCE:
                    return
                download.offers.append(sender)
                if sender not in self._distrusted:
                    self._request_item(item)
                elif download.source is None:
                    self._schedule_request(item, 12)
            case Request():
                self._serve_request(sender, item)
            case Cancellation():
                self._abandoned.pop((item, sender), None)
                self._context.transport.cancel_messages((item, sender))
                if download and download.source == sender:
                    download.source = None
                    self._timers.cancel(item)
                    self._retry_request(item)
            case Part() | SignedBody() if download:
                is_from_source = download.source == sender
                if is_from_source:
                    download.source = None
                if download.accept(message):
                    self.payload_bytes += _count_payload_bytes(message)
                    self._last_source = sender
                    self.cancel_download(item)
                elif is_from_source:
                    self._distrusted[sender] = item.epoch
                    self._request_item(item)

    def _fits_budget(self, item: ItemId, size: int) -> bool:
        """Return whether a transfer leaves room for running transfers and for the epoch that is finalized next."""
        context, transport = self._context, self._context.transport
        next_epoch = context.state.epoch + 1
        reserved = self._count_abandoned_bytes()
        for other, download in self._downloads.items():
            if other.epoch <= next_epoch < item.epoch and download.source is None:
                reserved += 2 * download.size  # This node will also send about as much.
            elif download.source is not None:
                reserved += max(0, download.size - self._get_progress(download))
            elif other.epoch <= next_epoch and item not in self._downloads:
                reserved += download.size
        used = transport.get_window_bytes() + transport.get_queued_bytes(Priority.PREFETCH)
        share = DOWNLOAD_CAP_SHARE if item in self._downloads else BULK_CAP_SHARE
        share -= context.count_withheld_bytes() / context.plan.traffic_cap_bytes
        if item.stage == BODY_STAGE and context.timing.has_long_epochs:
            share = LATE_BODY_CAP_SHARE
        if item.epoch > next_epoch and item.stage != BODY_STAGE:  # A large body needs two epochs to spread.
            if used + FRAMING * (size + reserved) > share * context.plan.traffic_cap_bytes:
                return False  # A window that started early also holds bytes from before the last finalization.
            # The window renews during a pause, but only what that epoch needs may use the new allowance.
            used += context.count_traffic_bytes() - self._epoch_start_bytes - transport.get_window_bytes()
            share = PREFETCH_CONTROL_SHARE + PREFETCH_PAYLOAD_SHARE * context.config.payload_share
        return used + FRAMING * (size + reserved) <= share * context.plan.traffic_cap_bytes

    def _abandon_transfer(self, item: ItemId, download: _Download) -> None:
        context = self._context
        if download.source is not None:
            context.send_message([download.source], Cancellation(item))
            delay = CANCELLATION_HOPS * context.timing.transfer_hop_seconds
            if not self._get_progress(download):
                delay = max(delay, SILENT_SOURCE_DELAY * context.plan.nominal_epoch_seconds)
            delay = context.get_backlog_seconds(Priority.CONTROL) + max(delay, context.round_trips.get_min_timeout())
            self._abandoned[item, download.source] = context.clock.time() + delay, copy.copy(download)
            download.source = None

    def _count_abandoned_bytes(self) -> int:
        now = self._context.clock.time()
        self._abandoned = {key: transfer for key, transfer in self._abandoned.items() if transfer[0] > now}
        return sum(max(0, download.size - self._get_progress(download)) for _, download in self._abandoned.values())

    def _count_elapsed_epochs(self) -> int:
        """Return the usual epoch durations that have passed since the last finalization."""
        return int(self._context.count_idle_epochs())

    def _count_backlog_hops(self) -> float:
        return self._context.get_backlog_seconds(Priority.BULK) / self._context.timing.transfer_hop_seconds

    def _send_offers(self) -> None:
        context, hop_seconds = self._context, self._context.timing.transfer_hop_seconds
        while self._pending_offers:
            now = context.clock.time()
            delay = max((self._count_backlog_hops() - OFFER_LEAD_HOPS) * hop_seconds, self._next_offer_time - now)
            rank, item, receiver = self._pending_offers[0]
            upload = self._uploads[item]
            if delay < hop_seconds / 16 and not self._fits_budget(item, upload.size):
                delay = 4 * hop_seconds
            if delay >= hop_seconds / 16:
                self._timers.schedule("offer", delay, self._send_offers)
                return
            del self._pending_offers[0]
            if receiver in upload.offered or receiver in upload.served:
                continue
            upload.offered[receiver] = Priority.BULK
            context.send_message([receiver], Offer(item))
            wait_hops = BACKUP_OFFER_HOPS if rank else OFFER_LEAD_HOPS
            self._open_offer, self._next_offer_time = (item, receiver), now + wait_hops * hop_seconds

    def _serve_request(self, receiver: int, item: ItemId) -> None:
        upload = self._uploads.get(item)
        if upload is None or not self._may_serve(upload, receiver):
            self._refuse_request(receiver, item)
            return
        priority, state = upload.offered.get(receiver, Priority.BULK), self._context.state
        leads_successor = any(other.leader == receiver and other.epoch > item.epoch for other in state.assignments)
        is_preferred = receiver in upload.preferred or item.epoch <= state.epoch or leads_successor
        if is_preferred and self._context.transport.get_queued_bytes(Priority.URGENT) < upload.size // 2:
            priority, upload.preferred = Priority.URGENT, ()
        is_busy = priority == Priority.BULK and self._count_backlog_hops() > MAX_BACKLOG_HOPS
        if is_busy or not self._fits_budget(item, upload.size):
            if upload.offered.pop(receiver, None) is None:
                self._refuse_request(receiver, item)
            else:
                self._context.send_message([receiver], Cancellation(item))
                self.queue_offers(item, [[receiver]])
            return
        upload.served[receiver] += 1
        self._context.send_message([receiver], upload.message, priority, tag=(item, receiver))
        self.payload_bytes += _count_payload_bytes(upload.message)
        if self._open_offer == (item, receiver):
            self._next_offer_time = 0
            self._send_offers()

    def _may_serve(self, upload: _Upload, receiver: int) -> bool:
        """The limits renew while finalization is overdue, since a bare quorum needs every node to hold the item."""
        factor = 1 + self._count_elapsed_epochs()
        if receiver in upload.offered:
            return upload.served[receiver] < factor * MAX_OFFERED_TRANSFERS
        unsolicited_count = len(upload.served.keys() - set(upload.offered))
        return upload.served[receiver] < factor and unsolicited_count < factor * MAX_UNSOLICITED_REQUESTS

    def _refuse_request(self, receiver: int, item: ItemId) -> None:
        self._refusal_counts[receiver] += 1
        if self._refusal_counts[receiver] <= MAX_REFUSALS_PER_PEER and self._context.allows_optional_traffic():
            self._context.send_message([receiver], Cancellation(item))

    def _schedule_request(self, item: ItemId, hop_count: float) -> None:
        delay = hop_count * self._context.timing.transfer_hop_seconds
        self._timers.schedule(item, delay, functools.partial(self._request_item, item))

    def _retry_request(self, item: ItemId) -> None:
        """Unsolicited requests back off, so that their number per epoch does not grow with the epoch's duration."""
        download, timing = self._downloads[item], self._context.timing
        interval = min(
            MAX_RETRY_HOPS * timing.hop_seconds, (1.5**download.unsolicited_count - 1) * timing.transfer_hop_seconds
        )
        delay = 0 if download.offers else max(0, download.start_time + interval - self._context.clock.time())
        self._timers.schedule(item, delay, functools.partial(self._request_item, item))

    def _request_item(self, item: ItemId) -> None:
        context, download = self._context, self._downloads[item]
        if download.source is not None or not (download.offers or download.holders):
            return
        self._timers.cancel(item)
        if not self._fits_budget(item, download.size):
            self._schedule_request(item, 4)
            return
        if download.offers:
            source = min(download.offers, key=self._distrusted.__contains__)
            download.offers.remove(source)
        else:
            source = self._select_holder(download)
            download.unsolicited_count = min(16, download.unsolicited_count + 1)
        download.recent_sources.append(source)
        transport_key = context.get_peer(source).transport_key
        download.source, download.last_progress = source, 0
        download.start_progress = context.transport.get_inbound_progress(transport_key)
        download.request_count += 1
        context.transport.expect_bytes(transport_key, download.size)
        context.send_message([source], Request(item))
        # On a slow uplink, the request would otherwise time out in this node's own queue.
        queue_seconds = context.get_backlog_seconds(Priority.CONTROL)
        download.start_time = context.clock.time() + queue_seconds
        self._schedule_check(item, queue_seconds)

    def _select_holder(self, download: _Download) -> int:
        context = self._context

        def rank_holder(node: int) -> tuple[bool, int]:
            is_suspect = node in context.state.missed_heartbeats or node in self._distrusted
            return node == context.node_id, download.recent_sources.count(node) + 2 * is_suspect

        source = self._last_source
        if source is not None and source in download.holders and source not in download.recent_sources:
            self._last_source = None
            return source
        sample = context.random.sample(download.holders, min(HOLDER_SAMPLE_SIZE, len(download.holders)))
        return min(sample, key=rank_holder)

    def _get_progress(self, download: _Download) -> int:
        if download.source is None:
            return 0
        transport_key = self._context.get_peer(download.source).transport_key
        return self._context.transport.get_inbound_progress(transport_key) - download.start_progress

    def _schedule_check(self, item: ItemId, queue_seconds: float = 0) -> None:
        delay = queue_seconds + 6 * self._context.timing.transfer_hop_seconds
        self._timers.schedule(item, delay, functools.partial(self._check_transfer, item))

    def _check_transfer(self, item: ItemId) -> None:
        context, download = self._context, self._downloads[item]
        if download.source is None:
            return
        progress, elapsed = self._get_progress(download), context.clock.time() - download.start_time
        is_stalled, download.last_progress = progress == download.last_progress, progress
        sending_seconds = elapsed - 4 * context.timing.transfer_hop_seconds
        expected = MIN_SOURCE_SPEED * context.plan.uplink_bytes_per_second * sending_seconds
        # Switching discards the bytes received so far.
        is_cheap = 2 * progress < download.size
        is_overdue = elapsed > context.timing.transfer_latency_seconds * (0.25 if is_cheap else 0.5)
        # A holder that was asked at random and has neither declined nor sent a byte is probably offline.
        is_overdue |= bool(download.holders) and not progress and download.unsolicited_count <= MAX_QUICK_REQUESTS
        is_slow = (is_stalled or progress < expected) and elapsed > context.round_trips.get_min_timeout()
        if is_slow and (is_overdue or (download.offers and is_cheap)):
            self._distrusted[download.source] = item.epoch
            is_only_source = not (download.offers or download.holders)
            if is_only_source and context.timing.is_compute_bound and download.request_count < MAX_OFFERS_PER_SOURCE:
                download.offers.append(download.source)  # The request may be lost, and holders are asked much later.
            is_repeat = list(download.offers or download.holders[:2]) == [download.source]
            self._abandon_transfer(item, download)
            if is_repeat:  # A request that overtook the cancellation would be cancelled too.
                self._schedule_request(item, 1)
            else:
                self._retry_request(item)
        else:
            self._schedule_check(item)
